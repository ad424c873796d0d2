package io.seglog.security;

import io.seglog.protocol.Result;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The server's side of one SASL authentication. */
public interface SaslExchange {
  /** {@code login} is null if the client must send another message. */
  record Answer(String text, @Nullable Login login) {}

  /**
   * Never blocks. {@code callback} runs once, inline or on another thread. After a failure, close
   * the connection; {@code OVERLOADED} means that the credential may be valid.
   */
  void answerMessage(String message, Consumer<Result<Answer>> callback);
}
