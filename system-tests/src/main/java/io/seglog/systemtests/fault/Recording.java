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
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The history and the event counts of one run. Thread-safe. */
final class Recording {
  private static final Logger LOG = LoggerFactory.getLogger(Recording.class);
  private static final Duration MIN_LOGGED_WAIT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final History history = new History();
  private final long creationNanos = System.nanoTime();
  private final Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

  private Runnable processCheck = () -> {};

  /** Runs {@code check} during every wait, so that a broker's exit is not reported as a stall. */
  void setProcessCheck(Runnable check) {
    processCheck = check;
  }

  History getHistory() {
    return history;
  }

  Map<String, Long> getEventCounts() {
    return eventCounts;
  }

  void countEvent(String name) {
    eventCounts.merge(name.toLowerCase(Locale.ROOT), 1L, Long::sum);
  }

  /** Runs {@code task} on one of {@code threads}, and records its exception. */
  void startThread(Executor threads, Runnable task) {
    threads.execute(() -> {
      try {
        task.run();
      } catch (RuntimeException e) {
        recordException(e);
      }
    });
  }

  void recordException(Throwable cause) {
    history.addViolation(cause);
  }

  /**
   * Waits until {@code lagFinder} describes no reader. The backlog grows with the run, so readers
   * get as long again as the run has lasted, but the usual timeout to advance at all.
   */
  void awaitReaders(Supplier<Optional<String>> lagFinder) {
    long deadlineNanos =
        System.nanoTime()
            + Math.max(TestCluster.TIMEOUT.toNanos(), System.nanoTime() - creationNanos);
    for (Optional<String> lag = lagFinder.get(); lag.isPresent(); lag = lagFinder.get()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        history.addViolation(Violation.Kind.UNAVAILABLE, "slower than the producers: " + lag.get());
      }
      String description = lag.get();
      awaitAbsence(() -> lagFinder.get().filter(description::equals));
    }
  }

  /** Waits until {@code problemFinder} finds nothing. Throws at the timeout or any violation. */
  void awaitAbsence(Supplier<Optional<String>> problemFinder) {
    long startNanos = System.nanoTime();
    var problem = new AtomicReference<>("a reply");
    BooleanSupplier condition =
        () -> {
          processCheck.run();
          Optional<String> currentProblem = problemFinder.get();
          currentProblem.ifPresent(problem::set);
          return currentProblem.isEmpty() || history.hasViolations();
        };
    if (!Polling.waitUntil(TestCluster.TIMEOUT, POLL_INTERVAL, condition)) {
      history.addViolation(
          Violation.Kind.UNAVAILABLE,
          "no progress within timeout=" + TestCluster.TIMEOUT + ": " + problem);
    }
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    if (elapsed.compareTo(MIN_LOGGED_WAIT) > 0) {
      LOG.info("Waited {} s: {}", elapsed.toSeconds(), problem);
    }
    if (history.hasViolations()) {
      throw new AssertionError("the history has violations");
    }
  }
}
