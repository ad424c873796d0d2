package io.seglog.server.operations;

import io.seglog.runtime.Clock;
import io.seglog.server.Broker;
import java.util.Arrays;

/**
 * Measures how long a write waits for the data loops and their disks, or for its commit. A broker
 * whose network is saturated shows only the latter.
 */
final class WriteDelayProbe {
  /** The median of this many samples ignores a garbage collection or one slow sync. */
  private static final int SAMPLE_COUNT = 5;

  /** At a lower rate, a few uncommitted batches would look like a long queue. */
  private static final long MIN_BYTES_PER_SECOND = 1 << 20;

  private final Broker broker;
  private final Clock clock;
  private final long[] delayNanos = new long[SAMPLE_COUNT];
  private int sampleIndex;
  private long startNanos;
  private boolean running;

  WriteDelayProbe(Broker broker) {
    this.broker = broker;
    clock = broker.controlLoop().environment().clock();
  }

  /** Starts the next sample, and returns the median of the latest ones. */
  long sampleDelayNanos(long leaderBytesPerSecond) {
    if (running) {
      addSample(/* commitDelayNanos= */ 0);
    } else {
      running = true;
      startNanos = clock.getNanoTime();
      broker.<Long>queryDataLoops(
          (loop, done) -> {
            long waitingBytes = loop.replication().getWaitingBytes();
            loop.context().store().awaitDurability(_ -> done.accept(waitingBytes));
          },
          waitingBytesByLoop -> {
            running = false;
            // Little's law.
            double bytes = waitingBytesByLoop.stream().mapToDouble(Long::doubleValue).sum();
            addSample(
                (long)
                    (1e9 * bytes / (double) Math.max(MIN_BYTES_PER_SECOND, leaderBytesPerSecond)));
          });
    }
    return Arrays.stream(delayNanos).sorted().toArray()[SAMPLE_COUNT / 2];
  }

  private void addSample(long commitDelayNanos) {
    delayNanos[sampleIndex] = Math.max(commitDelayNanos, clock.getNanoTime() - startNanos);
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
  }
}
