package io.seglog.protocol;

import java.security.GeneralSecurityException;
import java.util.List;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** Derives the salted password of SCRAM from the unchanged UTF-8 bytes, as Kafka's clients do. */
public final class SaltedPasswords {
  public static final List<String> MECHANISM_NAMES = List.of("SCRAM-SHA-256", "SCRAM-SHA-512");

  private SaltedPasswords() {}

  /** {@code mechanismName} is one of {@link #MECHANISM_NAMES}. */
  public static byte[] deriveKey(
      String mechanismName, String password, byte[] salt, int iterationCount) {
    int keyBits = Integer.parseInt(mechanismName.substring(mechanismName.lastIndexOf('-') + 1));
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + keyBits)
          .generateSecret(new PBEKeySpec(password.toCharArray(), salt, iterationCount, keyBits))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK provides PBKDF2 for mechanism=" + mechanismName, e);
    }
  }
}
