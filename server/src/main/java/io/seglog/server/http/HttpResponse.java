package io.seglog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;

/** A complete response. */
record HttpResponse(int status, String contentType, ByteString body) {
  static HttpResponse ofText(int status, String text) {
    return new HttpResponse(
        status, "text/plain; charset=utf-8", ByteString.copyFrom(text + "\n", UTF_8));
  }

  static HttpResponse ofFailure(Failure failure) {
    int status =
        switch (failure.getCode()) {
          case UNKNOWN_TOPIC, UNKNOWN_RANGE, UNKNOWN_GROUP -> 404;
          case AUTHENTICATION_FAILED -> 401;
          case NOT_AUTHORIZED -> 403;
          default -> Failures.isRetryable(failure) ? 503 : 400;
        };
    return ofText(status, failure.getMessage());
  }
}
