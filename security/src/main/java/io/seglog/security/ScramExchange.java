package io.seglog.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.seglog.protocol.Result;
import io.seglog.security.policy.ScramVerifier;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM authentication (RFC 5802), without channel binding. */
public final class ScramExchange {
  private static final int NONCE_BYTES = 24;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>[ny],(?:a=(?<role>[^,]+))?,)(?<bare>n=(?<name>[^,]+),r=(?<nonce>[^,]++)(?!.*,m=)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<signed>c=(?<header>[^,]+),r=(?<nonce>[^,]++)(?!.*,m=)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=|[A-Za-z0-9+/]{86}==)");

  private record Challenge(
      String name, ScramVerifier verifier, String encodedHeader, String nonce, String transcript) {}

  private final Authenticator authenticator;
  private final ScramMechanism mechanism;
  private @Nullable Challenge challenge;
  private @Nullable Login login;

  ScramExchange(Authenticator authenticator, ScramMechanism mechanism) {
    this.authenticator = authenticator;
    this.mechanism = mechanism;
  }

  /** Returns the answer to the client's next message. After a failure, close the connection. */
  public Result<String> answerMessage(String message) {
    if (login != null) {
      return authenticator.refusePeer("the SCRAM exchange has already ended");
    }
    return challenge == null ? answerFirstMessage(message) : answerFinalMessage(challenge, message);
  }

  /** Returns null until the client has proved that it knows the password. */
  public @Nullable Login getLogin() {
    return login;
  }

  private Result<String> answerFirstMessage(String message) {
    Matcher fields = CLIENT_FIRST.matcher(message);
    if (!fields.matches()
        || (fields.group("role") != null && !fields.group("role").equals(fields.group("name")))) {
      return authenticator.refusePeer("the first SCRAM message is invalid");
    }
    ScramVerifier verifier = authenticator.getVerifier(fields.group("name"), mechanism);
    String nonce =
        fields.group("nonce")
            + HexFormat.of().formatHex(ScramFunctions.salt(NONCE_BYTES, new SecureRandom()));
    String answer = "r=" + nonce + ",s=" + verifier.salt() + ",i=" + verifier.iterationCount();
    challenge =
        new Challenge(
            fields.group("name"),
            verifier,
            Base64.getEncoder().encodeToString(fields.group("header").getBytes(UTF_8)),
            nonce,
            fields.group("bare") + "," + answer);
    return Result.ofValue(answer);
  }

  private Result<String> answerFinalMessage(Challenge sent, String message) {
    Matcher fields = CLIENT_FINAL.matcher(message);
    // Older versions of librdkafka repeat their own nonce before the combined one.
    if (!fields.matches()
        || !fields.group("header").equals(sent.encodedHeader)
        || !fields.group("nonce").endsWith(sent.nonce)) {
      return authenticator.refusePeer("the final SCRAM message is invalid");
    }
    String signature =
        sent.verifier.verifyProof(
            Base64.getDecoder().decode(fields.group("proof")),
            sent.transcript + "," + fields.group("signed"));
    Result<Login> result =
        authenticator.finishPasswordLogin(sent.name, signature == null ? null : sent.verifier);
    if (result.isSuccess()) {
      login = result.getValue();
    }
    return result.map(_ -> "v=" + signature);
  }
}
