package io.seglog.server.operations;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Clock;
import io.seglog.server.Broker;
import java.util.Arrays;

/** Measures how long the data loops and their disks make a write wait. */
final class WriteDelayProbe {
  /** The median of this many samples ignores a garbage collection or one slow sync. */
  private static final int SAMPLE_COUNT = 5;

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
  long sampleDelayNanos() {
    if (running) {
      addSample();
    } else {
      running = true;
      startNanos = clock.getNanoTime();
      broker.<Result<Empty>>queryDataLoops(
          (loop, done) -> loop.context().store().awaitDurability(done),
          _ -> {
            running = false;
            addSample();
          });
    }
    return Arrays.stream(delayNanos).sorted().toArray()[SAMPLE_COUNT / 2];
  }

  private void addSample() {
    delayNanos[sampleIndex] = clock.getNanoTime() - startNanos;
    sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
  }
}
