package io.seglog.security;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Clock;
import io.seglog.security.SaslExchange.Answer;
import io.seglog.security.oauth.TokenVerifier;
import io.seglog.security.policy.ScramVerifier;
import io.seglog.security.policy.TokenPrincipals;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SASL mechanisms of Kafka clients. PLAIN and OAUTHBEARER each have a worker thread. */
public final class SaslMechanisms {
  public static final String OAUTHBEARER = "OAUTHBEARER";

  /** Bounds a token together with the rest of its message. */
  public static final int MAX_MESSAGE_BYTES = 16 << 10;

  private static final String PLAIN = "PLAIN";
  private static final int QUEUE_CAPACITY = 1024;

  private final @Nullable TokenVerifier tokenVerifier;
  private final Clock clock;
  private final LoginQueue passwordQueue;
  private final LoginQueue tokenQueue;
  private final List<String> names = new ArrayList<>(ScramVerifier.MECHANISM_NAMES);

  /** {@code tokenVerifier} is null if OAuth is off. */
  SaslMechanisms(
      @Nullable TokenVerifier tokenVerifier, Clock clock, Function<String, Executor> createWorker) {
    this.tokenVerifier = tokenVerifier;
    this.clock = clock;
    passwordQueue = new LoginQueue(createWorker.apply("security-passwords"), QUEUE_CAPACITY);
    tokenQueue = new LoginQueue(createWorker.apply("security-tokens"), QUEUE_CAPACITY);
    names.add(PLAIN);
    if (tokenVerifier != null) {
      names.add(OAUTHBEARER);
    }
  }

  public List<String> listNames() {
    return List.copyOf(names);
  }

  public Result<SaslExchange> startExchange(String name, Authenticator peer) {
    TokenVerifier verifier = tokenVerifier;
    if (name.equals(PLAIN)) {
      return Result.ofValue(
          (message, callback) -> checkPassword(peer, message, answerLogin(callback)));
    } else if (name.equals(OAUTHBEARER) && verifier != null) {
      return Result.ofValue(
          (message, callback) -> checkToken(verifier, peer, message, answerLogin(callback)));
    } else if (!names.contains(name)) {
      return peer.refusePeer(
          "SASL mechanism %s is not one of %s".formatted(Failures.quoteText(name), names));
    }
    return peer.startScram(name)
        .map(scram ->
            (message, callback) ->
                callback.accept(
                    scram.answerMessage(message).map(text -> new Answer(text, scram.getLogin()))));
  }

  private void checkPassword(Authenticator peer, String message, Consumer<Result<Login>> callback) {
    SaslCredential credential = SaslCredential.parsePlain(message);
    if (credential == null) {
      callback.accept(peer.refusePeer("the PLAIN message is invalid"));
    } else if (!credential.permitsName(credential.userName())) {
      callback.accept(peer.refusePeer("the authorization id differs from the user name"));
    } else {
      createExecutor(passwordQueue, peer, callback)
          .execute(() ->
              callback.accept(
                  peer.authenticatePassword(credential.userName(), credential.secret())));
    }
  }

  /**
   * A refusal skips the error challenge of RFC 7628, which KafkaJS would take for a success.
   * Kafka's response has an error code of its own.
   */
  private void checkToken(
      TokenVerifier verifier,
      Authenticator peer,
      String message,
      Consumer<Result<Login>> callback) {
    SaslCredential credential = SaslCredential.parseBearer(message);
    if (credential == null) {
      callback.accept(peer.refusePeer("the OAUTHBEARER message is invalid"));
    } else {
      verifier.verifyToken(
          credential.secret(),
          createExecutor(tokenQueue, peer, callback),
          token -> callback.accept(finishTokenLogin(peer, credential, token)));
    }
  }

  private Result<Login> finishTokenLogin(
      Authenticator peer, SaslCredential credential, Result<TokenVerifier.Token> result) {
    if (result.isFailure()) {
      String reason = result.getFailure().getMessage();
      return result.hasErrorCode(ErrorCode.OVERLOADED)
          ? peer.deferPeer(reason)
          : peer.refusePeer(reason);
    }
    TokenVerifier.Token token = result.getValue();
    if (!TokenPrincipals.isValidSubject(token.subject())) {
      return peer.refusePeer(
          "the token's principal claim must have " + TokenPrincipals.SUBJECT_FORM);
    }
    if (!credential.permitsName(token.subject())) {
      return peer.refusePeer("the authorization id differs from the token's principal claim");
    }
    // Without the skew, requests that backpressure delays precede the end of the session.
    long lifetimeMillis =
        Math.max(
            token.lifetime().minus(token.clockSkew()).toMillis(),
            Math.ceilDiv(token.lifetime().toMillis(), 2));
    return peer.finishTokenLogin(
        TokenPrincipals.PREFIX + token.subject(),
        token.isKeyListed(),
        new Login.Expiry(lifetimeMillis, clock.getNanoTime() + token.lifetime().toNanos()));
  }

  private static Executor createExecutor(
      LoginQueue queue, Authenticator peer, Consumer<Result<Login>> callback) {
    return check ->
        queue.submitCheck(
            peer.getHost(),
            check,
            () -> callback.accept(peer.deferPeer(QUEUE_CAPACITY + " logins are waiting")));
  }

  private static Consumer<Result<Login>> answerLogin(Consumer<Result<Answer>> callback) {
    return result -> callback.accept(result.map(login -> new Answer("", login)));
  }
}
