package io.seglog.cli.launcher;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions in other processes. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    return waitUntil(timeout, POLL_INTERVAL, condition);
  }

  /** Polls an expensive {@code condition} at a chosen interval. */
  public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        return false;
      }
      try {
        Thread.sleep(interval);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new LauncherException("the wait was interrupted", e);
      }
    }
    return true;
  }
}
