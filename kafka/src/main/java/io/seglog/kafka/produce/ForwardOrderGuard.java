package io.seglog.kafka.produce;

import io.seglog.protocol.RangeId;
import io.seglog.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delays the batches with {@code acks=0} that a producer sends to a range's leader while another
 * broker still forwards its earlier ones. Confined to one loop.
 *
 * <p>Such batches have no sequence, so a producer is known only by its host and client id. If
 * several producers share those, the delay ends once a forwarded batch is newer than a delayed one,
 * or at a time limit, and is not repeated while the forwarding lasts.
 */
final class ForwardOrderGuard {
  /**
   * A backlog has ended after this time without a pending batch, plus its age up to the maximum.
   */
  private static final long MIN_IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Shorter than the time for which a stopping broker waits for a delayed batch. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Covers the network's delays, which the age of a forwarded batch omits. */
  private static final long AGE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Key(RangeId rangeId, long writerKey) {}

  private final Environment environment;
  private final Map<Key, Backlog> backlogsByKey = new HashMap<>();

  ForwardOrderGuard(Environment environment) {
    this.environment = environment;
  }

  /** Records the arrival of a batch that its producer sent at most {@code maxAgeNanos} ago. */
  Backlog recordForwardedBatch(RangeId rangeId, long writerKey, long maxAgeNanos) {
    Backlog backlog = backlogsByKey.computeIfAbsent(new Key(rangeId, writerKey), Backlog::new);
    backlog.recordArrival(maxAgeNanos);
    return backlog;
  }

  /** Returns the backlog that a direct batch must await, or null. */
  @Nullable Backlog findBacklog(RangeId rangeId, long writerKey) {
    Backlog backlog = backlogsByKey.get(new Key(rangeId, writerKey));
    return backlog == null || backlog.released ? null : backlog;
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  /** The batches of one writer and range that other brokers are forwarding. */
  final class Backlog {
    private final Key key;
    private final Queue<Runnable> delayedAppends = new ArrayDeque<>(0);
    private long progressNanos = getNanoTime();
    private int pendingCount;
    private long idleTimeoutNanos;
    private long delayStartNanos;
    private boolean released;

    private Backlog(Key key) {
      this.key = key;
      environment.eventLoop().schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }

    /** Call this once for each forwarded batch, when its forwarder learns the result. */
    void recordResponse() {
      pendingCount--;
      progressNanos = getNanoTime();
    }

    void delayAppend(Runnable append) {
      if (delayedAppends.isEmpty()) {
        delayStartNanos = getNanoTime();
      }
      delayedAppends.add(append);
    }

    private void recordArrival(long maxAgeNanos) {
      pendingCount++;
      idleTimeoutNanos = Math.min(MIN_IDLE_NANOS + maxAgeNanos, MAX_IDLE_NANOS);
      releaseAppendsAfter(maxAgeNanos + AGE_MARGIN_NANOS);
    }

    private void checkProgress() {
      if (pendingCount == 0 && getNanoTime() - progressNanos >= idleTimeoutNanos) {
        releaseAppendsAfter(0);
        backlogsByKey.remove(key);
      } else {
        releaseAppendsAfter(MAX_DELAY_NANOS);
        environment.eventLoop().schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
      }
    }

    private void releaseAppendsAfter(long delayNanos) {
      if (delayedAppends.isEmpty() || getNanoTime() - delayStartNanos < delayNanos) {
        return;
      }
      // A result may add a batch inline, which must follow the remaining ones.
      while (!delayedAppends.isEmpty()) {
        delayedAppends.remove().run();
      }
      released = true;
    }
  }
}
