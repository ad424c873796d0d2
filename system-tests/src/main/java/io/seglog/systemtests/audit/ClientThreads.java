package io.seglog.systemtests.audit;

import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Client threads that stop together. An exception that ends one is recorded as a violation. */
final class ClientThreads implements AutoCloseable {
  static final Duration STEP_INTERVAL = Duration.ofMillis(10);

  private final Recorder recorder;
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean running = true;
  private volatile long resumptionNanos = System.nanoTime();

  ClientThreads(Recorder recorder) {
    this.recorder = recorder;
  }

  static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Runs {@code body} with the argument {@code client} on a thread of that name. */
  void startClient(String client, Consumer<String> body) {
    threads.add(
        Thread.ofPlatform()
            .name(client)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> recorder.addFailure(client, failure))
            .start(() -> body.accept(client)));
  }

  /** Repeats {@code step} until closed, and records each failure that is not retryable. */
  void repeatStep(Runnable step) {
    while (running) {
      try {
        step.run();
      } catch (RuntimeException e) {
        if (FailureType.classifyFailure(unwrapFailure(e)) != FailureType.RETRYABLE) {
          recorder.addFailure(Thread.currentThread().getName(), e);
        }
      }
      LockSupport.parkNanos(Math.max(STEP_INTERVAL.toNanos(), resumptionNanos - System.nanoTime()));
    }
  }

  /** Delays the next step of each thread until {@code duration} has passed. */
  void suspendSteps(Duration duration) {
    resumptionNanos = System.nanoTime() + duration.toNanos();
  }

  @Override
  public void close() {
    running = false;
    for (Thread thread : threads) {
      TestCluster.waitUntil(thread.getName() + " has stopped", () -> !thread.isAlive());
    }
  }
}
