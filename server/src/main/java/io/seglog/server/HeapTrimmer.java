package io.seglog.server;

import io.seglog.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Returns the heap that a burst has left behind to the operating system. The serial collector grows
 * its old generation to the maximum before it collects it, and shrinks it only in that collection.
 */
public final class HeapTrimmer {
  /** The system property with the heap size in bytes above which a broker trims its heap. */
  public static final String THRESHOLD_PROPERTY = "seglog.heap.trim.bytes";

  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Slower growth per check means that the burst, which a pause would prolong, has ended. */
  private static final long MAX_SETTLED_GROWTH_BYTES = 4 << 20;

  private final long minThresholdBytes;
  private final LongSupplier heapBytes;
  private final Runnable collector;
  private long thresholdBytes;
  private long previousHeapBytes;

  HeapTrimmer(long minThresholdBytes, LongSupplier heapBytes, Runnable collector) {
    this.minThresholdBytes = minThresholdBytes;
    this.heapBytes = heapBytes;
    this.collector = collector;
    thresholdBytes = minThresholdBytes;
  }

  /** Draws the interval, so that brokers do not all pause at once after the same fault. */
  void startChecks(Environment environment) {
    long intervalNanos =
        environment.random().nextLong(MIN_CHECK_INTERVAL_NANOS, 3 * MIN_CHECK_INTERVAL_NANOS);
    environment.eventLoop().scheduleRepeating(intervalNanos, this::checkHeap);
  }

  void checkHeap() {
    long currentBytes = heapBytes.getAsLong();
    if (currentBytes > thresholdBytes
        && currentBytes - previousHeapBytes < MAX_SETTLED_GROWTH_BYTES) {
      collector.run();
      currentBytes = heapBytes.getAsLong();
      thresholdBytes = Math.max(minThresholdBytes, currentBytes * 3 / 2);
    }
    previousHeapBytes = currentBytes;
  }
}
