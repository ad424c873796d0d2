package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.Polling;
import io.seglog.history.History;
import io.seglog.history.Violation;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The history and the event counts of one run. Thread-safe. */
final class Recording {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final History history = new History();
  private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

  History getHistory() {
    return history;
  }

  Map<String, Long> getEventCounts() {
    return eventCounts;
  }

  void countEvent(String name) {
    eventCounts.merge(name.toLowerCase(Locale.ROOT), 1L, Long::sum);
  }

  void recordException(Throwable cause) {
    history.addViolation(cause);
  }

  /** Waits until {@code problemFinder} finds nothing. Throws at the timeout or any violation. */
  void awaitAbsence(Supplier<Optional<String>> problemFinder) {
    var problem = new AtomicReference<Optional<String>>(Optional.empty());
    BooleanSupplier condition =
        () -> {
          Optional<String> currentProblem = problemFinder.get();
          problem.set(currentProblem);
          return currentProblem.isEmpty() || history.hasViolations();
        };
    if (!Polling.waitUntil(TestCluster.TIMEOUT, POLL_INTERVAL, condition)) {
      history.addViolation(
          Violation.Kind.UNAVAILABLE,
          "no progress within timeout=" + TestCluster.TIMEOUT + ": " + problem);
    }
    if (history.hasViolations()) {
      throw new AssertionError("the history has violations");
    }
  }
}
