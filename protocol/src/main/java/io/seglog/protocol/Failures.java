package io.seglog.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;

/** Creates and classifies {@link Failure} values. */
public final class Failures {
  private static final int FIRST_DEFINITE_CODE = 100;
  private static final int MAX_QUOTED_LENGTH = 300;

  private Failures() {}

  public static Failure create(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  public static Failure createOverloaded(String message, int retryDelayMillis) {
    return create(ErrorCode.OVERLOADED, message).toBuilder()
        .setRetryDelayMillis(retryDelayMillis)
        .build();
  }

  public static boolean isRetryable(Failure failure) {
    return failure.getCodeValue() < FIRST_DEFINITE_CODE;
  }

  /** Returns whether the failed attempt may have taken effect. */
  public static boolean isOutcomeUnknown(Failure failure) {
    return failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns whether a call has failed because of its connection, and not by an answer. */
  public static boolean isLinkFailure(Failure failure) {
    return isOutcomeUnknown(failure)
        || failure.getCode() == ErrorCode.UNREACHABLE
        || failure.getCode() == ErrorCode.CONNECTION_REFUSED;
  }

  public static String formatFailure(Failure failure) {
    return failure.getCode() + ": " + failure.getMessage();
  }

  /** Quotes, escapes and truncates a user's text for an error message or a log line. */
  public static String quoteText(String text) {
    String prefix =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return '"' + TextFormat.escapeBytes(ByteString.copyFromUtf8(prefix)) + '"';
  }
}
