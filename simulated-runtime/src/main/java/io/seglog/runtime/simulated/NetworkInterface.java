package io.seglog.runtime.simulated;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The link between one machine and the network, which may lose packets or be narrow. */
public final class NetworkInterface {
  /** A full queue drops packets, so TCP's senders keep it at about this length. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private double lossProbability;
  private long inboundBytesPerSecond;
  private long queueEndNanos;

  /** Sets the loss of packets in each direction. TCP retransmits after its minimum timeout. */
  public void setLossProbability(double lossProbability) {
    this.lossProbability = lossProbability;
  }

  /** Limits the TCP bytes that the machine receives. 0 removes the limit. */
  public void setInboundBytesPerSecond(long inboundBytesPerSecond) {
    this.inboundBytesPerSecond = inboundBytesPerSecond;
  }

  boolean drawLoss(RandomGenerator random) {
    return lossProbability > 0 && random.nextDouble() < lossProbability;
  }

  /**
   * Returns the time for which an inbound frame waits. Streams share the link fairly, so one with a
   * small backlog waits for at most a full queue.
   */
  long enqueueFrame(long nowNanos, int sizeBytes, long streamBacklogBytes) {
    if (inboundBytesPerSecond == 0) {
      return 0;
    }
    long queueNanos = Math.max(0, queueEndNanos - nowNanos) + computeTransferNanos(sizeBytes);
    queueEndNanos = nowNanos + queueNanos;
    boolean isBulk = computeTransferNanos(streamBacklogBytes) > MAX_QUEUE_NANOS / 10;
    return isBulk ? queueNanos : Math.min(queueNanos, MAX_QUEUE_NANOS);
  }

  private long computeTransferNanos(long sizeBytes) {
    return TimeUnit.SECONDS.toNanos(sizeBytes) / inboundBytesPerSecond;
  }
}
