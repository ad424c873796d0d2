package io.seglog.security.policy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.seglog.protocol.SaltedPasswords;
import io.seglog.protocol.message.AccessCredential;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a broker stores to check a password. The salt and the keys are in Base64. */
public record ScramVerifier(
    ScramMechanism mechanism, int iterationCount, String salt, String storedKey, String serverKey) {
  public static final List<String> MECHANISM_NAMES = SaltedPasswords.MECHANISM_NAMES;
  static final int SALT_BYTES = 16;
  private static final int MAX_SALT_BYTES = 256;

  /** The default of Kafka. A client repeats the iterations for each connection. */
  private static final int ITERATION_COUNT = 4096;

  private static final Pattern ENCODED_FORM =
      Pattern.compile("(SCRAM-SHA-(?:256|512))\\$([1-9]\\d{3,4}):([^$:]+)\\$([^$:]+):([^$:]+)");

  /** Returns a verifier that no password matches, with a salt taken from {@code saltSource}. */
  public static ScramVerifier createUnmatchable(ScramMechanism mechanism, byte[] saltSource) {
    String key = encodeBytes(new byte[getKeySizeBytes(mechanism)]);
    return new ScramVerifier(
        mechanism, ITERATION_COUNT, encodeBytes(Arrays.copyOf(saltSource, SALT_BYTES)), key, key);
  }

  /** Derives the keys from what Kafka's admin clients send, which is as secret as a password. */
  public static ScramVerifier fromSaltedPassword(
      String mechanismName, int iterationCount, byte[] salt, byte[] saltedPassword) {
    ScramMechanism mechanism = ScramMechanism.byName(mechanismName);
    int keySizeBytes = getKeySizeBytes(mechanism);
    if (salt.length == 0 || salt.length > MAX_SALT_BYTES || saltedPassword.length != keySizeBytes) {
      throw new IllegalArgumentException(
          "the salt has %d bytes and the salted password %d; expected 1 to %d, and %d"
              .formatted(salt.length, saltedPassword.length, MAX_SALT_BYTES, keySizeBytes));
    }
    return deriveKeys(mechanism, iterationCount, salt, saltedPassword);
  }

  public AccessCredential toCredential() {
    return AccessCredential.newBuilder()
        .setMechanism(mechanism.getName())
        .setVerifier(formatVerifier())
        .build();
  }

  public boolean matchesPassword(String password) {
    // HMAC pads its key with zeros, so a password would match itself followed by NUL.
    return !password.isEmpty()
        && password.indexOf(0) < 0
        && MessageDigest.isEqual(
            decodeBytes(storedKey),
            decodeBytes(
                deriveVerifier(mechanism, iterationCount, decodeBytes(salt), password).storedKey));
  }

  /** Returns the server's signature in Base64 if {@code proof} is right, and otherwise null. */
  public @Nullable String verifyProof(byte[] proof, String authMessage) {
    return proof.length == getKeySizeBytes(mechanism)
            && ScramFunctions.verifyClientProof(
                mechanism, proof, decodeBytes(storedKey), authMessage)
        ? encodeBytes(
            ScramFunctions.serverSignature(mechanism, decodeBytes(serverKey), authMessage))
        : null;
  }

  /** Omits the keys. */
  @Override
  public String toString() {
    return mechanism.getName();
  }

  static ScramVerifier fromPassword(ScramMechanism mechanism, byte[] salt, String password) {
    if (!isPortable(password)) {
      throw new IllegalArgumentException(
          "the password must not be empty, start or end with a space, or have control characters or"
              + " characters that Unicode normalization changes");
    }
    return deriveVerifier(mechanism, ITERATION_COUNT, salt, password);
  }

  /** Parses the form of RFC 5803. An error never quotes {@code text}. */
  static ScramVerifier parseVerifier(String text) {
    Matcher fields = ENCODED_FORM.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "expected \"certificate\" or the output of: seglog credential NAME");
    }
    ScramMechanism mechanism = ScramMechanism.byName(fields.group(1));
    int keySizeBytes = getKeySizeBytes(mechanism);
    if (decodeBytes(fields.group(3)).length == 0
        || decodeBytes(fields.group(4)).length != keySizeBytes
        || decodeBytes(fields.group(5)).length != keySizeBytes) {
      throw new IllegalArgumentException("the " + mechanism.getName() + " credential is truncated");
    }
    return new ScramVerifier(
        mechanism,
        Integer.parseInt(fields.group(2)),
        fields.group(3),
        fields.group(4),
        fields.group(5));
  }

  String formatVerifier() {
    return mechanism.getName()
        + "$"
        + iterationCount
        + ":"
        + salt
        + "$"
        + storedKey
        + ":"
        + serverKey;
  }

  /** Kafka clients skip SASLprep, so only a password that it leaves unchanged works everywhere. */
  private static boolean isPortable(String password) {
    try {
      return !password.isEmpty()
          && password.equals(
              new String(StringPreparation.SASL_PREPARATION.normalize(password.toCharArray()))
                  .strip());
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return false;
    }
  }

  private static ScramVerifier deriveVerifier(
      ScramMechanism mechanism, int iterationCount, byte[] salt, String password) {
    byte[] saltedPassword =
        SaltedPasswords.deriveKey(mechanism.getName(), password, salt, iterationCount);
    return deriveKeys(mechanism, iterationCount, salt, saltedPassword);
  }

  private static ScramVerifier deriveKeys(
      ScramMechanism mechanism, int iterationCount, byte[] salt, byte[] saltedPassword) {
    return new ScramVerifier(
        mechanism,
        iterationCount,
        encodeBytes(salt),
        encodeBytes(
            ScramFunctions.storedKey(
                mechanism, ScramFunctions.clientKey(mechanism, saltedPassword))),
        encodeBytes(ScramFunctions.serverKey(mechanism, saltedPassword)));
  }

  private static int getKeySizeBytes(ScramMechanism mechanism) {
    return ScramFunctions.hash(mechanism, new byte[0]).length;
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static byte[] decodeBytes(String text) {
    return Base64.getDecoder().decode(text);
  }
}
