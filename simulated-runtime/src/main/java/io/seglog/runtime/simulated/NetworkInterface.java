package io.seglog.runtime.simulated;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The link between one machine and the network, which may lose packets or be narrow. */
public final class NetworkInterface {
  /** A full queue drops packets, so TCP's senders keep it at about this length. */
  private static final long MAX_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final int PACKET_BYTES = 1500;

  /** The rest of the first frame of {@code stream}. */
  private record Transfer(TcpStream stream, int remainingBytes) {}

  private final Simulator simulator;
  private final Queue<Transfer> transfers = new ArrayDeque<>();
  private double lossProbability;
  private long inboundBytesPerSecond;

  NetworkInterface(Simulator simulator) {
    this.simulator = simulator;
  }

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

  boolean isNarrow() {
    return inboundBytesPerSecond > 0;
  }

  /** Returns the latency that the queue of the streams with a backlog adds to every frame. */
  long getQueueNanos() {
    return isNarrow()
        ? Math.min(
            MAX_QUEUE_NANOS,
            computeTransferNanos(
                transfers.stream().mapToLong(transfer -> transfer.stream.getUnreadBytes()).sum()))
        : 0;
  }

  /** Streams take turns packet by packet, so they share the rate and together never exceed it. */
  void transferFrame(TcpStream stream, int sizeBytes) {
    transfers.add(new Transfer(stream, sizeBytes));
    if (transfers.size() == 1) {
      transferNextPacket();
    }
  }

  private void transferNextPacket() {
    int sizeBytes = Math.min(PACKET_BYTES, transfers.element().remainingBytes);
    simulator.scheduleNanos(
        isNarrow() ? computeTransferNanos(sizeBytes) : 0,
        () -> {
          Transfer transfer = transfers.element();
          if (transfer.remainingBytes > sizeBytes) {
            transfers.add(new Transfer(transfer.stream, transfer.remainingBytes - sizeBytes));
          } else {
            transfer.stream.handleArrival();
          }
          transfers.remove();
          if (!transfers.isEmpty()) {
            transferNextPacket();
          }
        });
  }

  private long computeTransferNanos(long sizeBytes) {
    return TimeUnit.SECONDS.toNanos(sizeBytes) / inboundBytesPerSecond;
  }
}
