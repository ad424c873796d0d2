package io.seglog.simulation.workload;

import io.seglog.history.Violation;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.cluster.ClusterAccess;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the outcome and latency of each client operation against the current faults. */
public final class OperationMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(OperationMonitor.class);

  static final String APPEND = "append";

  /** A running operation. */
  interface Completion {
    void recordOutcome(@Nullable Failure failure);
  }

  private final ClusterAccess cluster;
  private final Map<Long, String> runningOperations = new LinkedHashMap<>();
  private Predicate<String> availableTopics = _ -> false;
  private Duration maxLatency = Duration.ZERO;
  private long operationCount;
  private long firstCheckedOperationId;

  OperationMonitor(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  /** Requires an answer within {@code maxLatency} for new operations on the selected names. */
  public void requireAvailability(Predicate<String> topicNames, Duration maxLatency) {
    availableTopics = topicNames;
    this.maxLatency = maxLatency;
    firstCheckedOperationId = operationCount;
  }

  public Optional<String> findRunningOperation() {
    return runningOperations.values().stream().findFirst();
  }

  Completion beginOperation(String operationName, WorkloadTopic topic) {
    long operationId = operationCount++;
    long startNanos = cluster.getNanoTime();
    String description = operationName + " on topic=" + topic.getName();
    runningOperations.put(operationId, description);
    return failure -> {
      if (runningOperations.remove(operationId) == null) {
        addViolation(Violation.Kind.UNEXPECTED_FAILURE, description + " completed twice");
      }
      Duration latency = Duration.ofNanos(cluster.getNanoTime() - startNanos);
      String outcome = failure == null ? "success" : Failures.formatFailure(failure);
      LOG.debug("{} ended after {} with {}", description, latency, outcome);
      boolean answered = failure == null || !Failures.isRetryable(failure);
      cluster.countEvent(operationName + (answered ? "_answers" : "_failures"));
      if (failure != null && answered) {
        checkDefiniteFailure(description, topic, failure);
      }
      // A concurrent delete can leave the outcome of an append unknown without any fault.
      boolean failed =
          failure != null
              && !answered
              && (topic.hasFixedId()
                  || !operationName.equals(APPEND)
                  || failure.getCode() != ErrorCode.OUTCOME_UNKNOWN);
      if ((failed || latency.compareTo(maxLatency) > 0)
          && operationId >= firstCheckedOperationId
          && availableTopics.test(topic.getName())) {
        addViolation(
            Violation.Kind.UNAVAILABLE,
            description + " ended after " + latency + " with " + outcome);
      }
    };
  }

  /** Valid operations fail for good only because a topic was deleted or created concurrently. */
  void checkDefiniteFailure(String description, WorkloadTopic topic, Failure failure) {
    if (failure.getCode() == ErrorCode.UNKNOWN_TOPIC) {
      topic.getHistory().recordUnknownTopic();
    } else if (failure.getCode() != ErrorCode.TOPIC_EXISTS) {
      addViolation(
          Violation.Kind.UNEXPECTED_FAILURE,
          description + " failed with " + Failures.formatFailure(failure));
    }
  }

  private void addViolation(Violation.Kind kind, String message) {
    cluster.getHistory().addViolation(kind, message);
  }
}
