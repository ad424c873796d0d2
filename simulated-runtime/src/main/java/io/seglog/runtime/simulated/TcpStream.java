package io.seglog.runtime.simulated;

import io.seglog.runtime.network.Connection;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One direction of a connection: the frames in the two kernels' buffers and on the link. */
final class TcpStream {
  private static final int WINDOW_BYTES = 256 << 10;
  private static final long MIN_RETRANSMISSION_NANOS = 200_000_000;
  private static final long MAX_RETRANSMISSION_NANOS = 3_200_000_000L;
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(15);

  /** A frame, or the end of the stream if {@code payload} is null. */
  @SuppressWarnings("ArrayRecordComponent") // Payloads are compared by identity.
  private record Packet(long arrivalNanos, byte @Nullable [] payload) {}

  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final SimulatedConnection sender;
  private final SimulatedConnection receiver;
  private final boolean towardListener;
  private final Queue<Packet> packetsInTransit = new ArrayDeque<>(2);
  private final Queue<byte[]> receivedFrames = new ArrayDeque<>(2);
  private long unreadBytes;

  /** The packet that passes, or has last passed, a narrow link. */
  private @Nullable Packet transferredPacket;

  private long stalledNanos;
  private boolean arrivalScheduled;
  private boolean senderPoweredOff;
  private boolean ended;

  TcpStream(
      Simulator simulator,
      SimulatedConnection sender,
      SimulatedConnection receiver,
      boolean towardListener) {
    this.towardListener = towardListener;
    this.simulator = simulator;
    this.sender = sender;
    this.receiver = receiver;
    network = simulator.getNetwork();
  }

  /** Removes and sends as many of {@code frames} as the window allows; returns their size. */
  long sendFrames(Queue<byte[]> frames) {
    long previousBytes = unreadBytes;
    long latencyNanos = drawLatencyNanos();
    if (network.drawLoss(sender.getMachine(), receiver.getMachine())) {
      latencyNanos += MIN_RETRANSMISSION_NANOS;
    }
    while (!frames.isEmpty() && unreadBytes < WINDOW_BYTES) {
      byte[] payload = frames.remove();
      unreadBytes += Connection.LENGTH_PREFIX_BYTES + payload.length;
      sendPacket(latencyNanos + getReceiverInterface().getQueueNanos(), payload);
    }
    if (!frames.isEmpty() && receiver.isClosed()) {
      // A zero-window probe, which is retransmitted until the receiver's kernel resets it.
      scheduleArrival(latencyNanos);
    }
    return unreadBytes - previousBytes;
  }

  void sendEndOfStream() {
    senderPoweredOff = !sender.getMachine().isPowered();
    sendPacket(drawLatencyNanos(), null);
  }

  /** Stops retransmissions. Packets that are already on an open link still arrive. */
  void markSenderPoweredOff() {
    senderPoweredOff = true;
    if (stalledNanos > 0) {
      packetsInTransit.clear();
    }
    // The opposite stream may be blocked on a zero window, and must start probing.
    receiver.requestFlush();
  }

  /** Replaces the packets in transit with the end of the stream. */
  void injectReset() {
    packetsInTransit.clear();
    sendEndOfStream();
  }

  byte @Nullable [] peekFrame() {
    return receivedFrames.peek();
  }

  byte @Nullable [] pollFrame() {
    byte[] payload = receivedFrames.poll();
    if (payload != null) {
      unreadBytes -= Connection.LENGTH_PREFIX_BYTES + payload.length;
      sender.requestFlush();
    }
    return payload;
  }

  boolean isAtEnd() {
    return ended && receivedFrames.isEmpty();
  }

  long getUnreadBytes() {
    return unreadBytes;
  }

  private NetworkInterface getReceiverInterface() {
    return receiver.getMachine().getNetworkInterface();
  }

  private long drawLatencyNanos() {
    return network.drawLatencyNanos(sender.getMachine(), receiver.getMachine());
  }

  private void sendPacket(long latencyNanos, byte @Nullable [] payload) {
    packetsInTransit.add(new Packet(simulator.getNanoTime() + latencyNanos, payload));
    scheduleArrival(latencyNanos);
  }

  private void scheduleArrival(long delayNanos) {
    if (!arrivalScheduled) {
      arrivalScheduled = true;
      simulator.scheduleNanos(delayNanos, this::handleArrival);
    }
  }

  void handleArrival() {
    arrivalScheduled = false;
    boolean reachable =
        (towardListener
                ? network.isListeningPortReachable(sender.getMachine(), receiver.getMachine())
                : network.isReachable(sender.getMachine(), receiver.getMachine()))
            && !isDropped(packetsInTransit.peek());
    if (reachable && !receiver.isClosed()) {
      receivePackets();
    } else if (senderPoweredOff
        || stalledNanos > STALL_TIMEOUT_NANOS
        || (sender.isClosed() && receiver.isClosed())) {
      packetsInTransit.clear();
      sender.abortConnection();
    } else if (reachable) {
      // The receiver's kernel answers data for a closed socket with a reset.
      packetsInTransit.clear();
      receiver.sendEndOfStream();
    } else {
      long delayNanos =
          Math.clamp(stalledNanos, MIN_RETRANSMISSION_NANOS, MAX_RETRANSMISSION_NANOS);
      stalledNanos += delayNanos;
      scheduleArrival(delayNanos);
    }
  }

  private boolean isDropped(@Nullable Packet packet) {
    byte[] payload = packet == null ? null : packet.payload();
    return !network.allowsTcpFrame(
        sender.getMachine(), receiver.getMachine(), payload == null ? 0 : payload.length);
  }

  private void receivePackets() {
    stalledNanos = 0;
    Packet packet;
    while ((packet = packetsInTransit.peek()) != null) {
      if (packet.arrivalNanos() > simulator.getNanoTime()) {
        scheduleArrival(packet.arrivalNanos() - simulator.getNanoTime());
        break;
      }
      if (isDropped(packet)) {
        scheduleArrival(MIN_RETRANSMISSION_NANOS);
        break;
      }
      byte[] payload = packet.payload();
      if (payload != null
          && getReceiverInterface().isNarrow()
          && !packet.equals(transferredPacket)) {
        transferredPacket = packet;
        arrivalScheduled = true;
        getReceiverInterface().transferFrame(this, payload.length);
        break;
      }
      packetsInTransit.remove();
      if (packet.payload() == null) {
        ended = true;
      } else if (!ended) {
        receivedFrames.add(packet.payload());
      }
    }
    receiver.requestDelivery();
  }
}
