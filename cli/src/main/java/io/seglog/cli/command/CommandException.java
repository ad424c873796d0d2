package io.seglog.cli.command;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.List;

/** Ends a command with a message for the user and an exit status. */
public final class CommandException extends RuntimeException {
  public static final int FAILURE_STATUS = 1;
  public static final int USAGE_STATUS = 2;

  /** {@code EX_TEMPFAIL} of {@code sysexits.h}. */
  public static final int RETRYABLE_STATUS = 75;

  private static final long serialVersionUID = 1;

  private final int exitStatus;

  public CommandException(int exitStatus, String message) {
    super(message);
    this.exitStatus = exitStatus;
  }

  /** Describes {@code failure} after {@code messagePrefix}, and names the user's next step. */
  public static CommandException fromFailure(String messagePrefix, Failure failure) {
    return new CommandException(
        Failures.isRetryable(failure) ? RETRYABLE_STATUS : FAILURE_STATUS,
        (messagePrefix + Failures.formatFailure(failure) + "\n" + getNextStep(failure)).strip());
  }

  static CommandException createIncompleteOutput(String reason) {
    return new CommandException(
        RETRYABLE_STATUS,
        "the output is incomplete, because %s; see: seglog cluster status".formatted(reason));
  }

  static void requireCompleteOutput(List<String> problems) {
    if (!problems.isEmpty()) {
      throw createIncompleteOutput(String.join(", and ", problems));
    }
  }

  public int getExitStatus() {
    return exitStatus;
  }

  private static String getNextStep(Failure failure) {
    if (failure.getCode() == ErrorCode.DISK_FULL) {
      return "`seglog cluster status` names the full brokers.";
    }
    if (Failures.isRetryable(failure)) {
      return "Check the cluster with `seglog cluster status` and that --bootstrap names a native"
          + " port, not a Kafka port, then retry."
          + (Failures.isOutcomeUnknown(failure)
              ? " A requested change may have taken effect."
              : "");
    }
    return switch (failure.getCode()) {
      case UNKNOWN_TOPIC ->
          "List the topics with `seglog topic list`, or create one with `seglog topic create`.";
      case TOPIC_EXISTS -> "Change it with `seglog topic alter`, or pass --if-not-exists.";
      case BATCH_TOO_LARGE ->
          "Raise the limit with `seglog topic alter TOPIC --config max.message.bytes=N`.";
      case OFFSET_OUT_OF_RANGE -> "Show the valid offsets with `seglog topic offsets TOPIC`.";
      case STORAGE_QUOTA_EXCEEDED -> "Find the largest topics with `seglog usage --prefix PREFIX`.";
      case UNKNOWN_RANGE -> "Show the ranges with `seglog topic describe TOPIC`.";
      case AUTHENTICATION_FAILED ->
          "Check the credentials and the tls.ca in the file of --client-config.";
      case NOT_AUTHORIZED -> "Ask the cluster's operator for a rule in access.conf.";
      case UNKNOWN_TRANSACTIONAL_ID, INVALID_TRANSACTION_STATE ->
          "List the open transactions with `seglog transaction list`.";
      case UNKNOWN_BROKER -> "List the brokers with `seglog broker list`.";
      default -> "";
    };
  }
}
