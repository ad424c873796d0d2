package io.seglog.runtime.simulated;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The link between one machine and the network, which may lose packets or be narrow. */
public final class NetworkInterface {
  /** A full queue drops packets, so TCP's senders keep it at about this length. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final Map<TcpStream, Long> backlogEndNanosByStream = new HashMap<>();
  private double lossProbability;
  private long inboundBytesPerSecond;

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
   * Returns the time for which an inbound frame of {@code stream} waits. The streams with a backlog
   * share the link equally, and each frame waits at least for the queue that they keep filled. A
   * waiting frame keeps its share when another stream starts, so the sum can exceed the rate then.
   */
  long enqueueFrame(long nowNanos, int sizeBytes, TcpStream stream) {
    if (inboundBytesPerSecond == 0) {
      return 0;
    }
    backlogEndNanosByStream.values().removeIf(endNanos -> endNanos <= nowNanos);
    long startNanos = backlogEndNanosByStream.computeIfAbsent(stream, _ -> nowNanos);
    long endNanos = startNanos + computeTransferNanos(sizeBytes) * backlogEndNanosByStream.size();
    backlogEndNanosByStream.put(stream, endNanos);
    long queueNanos = Collections.max(backlogEndNanosByStream.values()) - nowNanos;
    return Math.max(endNanos - nowNanos, Math.min(queueNanos, MAX_QUEUE_NANOS));
  }

  private long computeTransferNanos(long sizeBytes) {
    return TimeUnit.SECONDS.toNanos(sizeBytes) / inboundBytesPerSecond;
  }
}
