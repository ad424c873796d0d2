package io.seglog.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.MessageType;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.network.SharedBuffer;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Collects the entries that are written during one loop iteration into one one-way message. */
public final class MessageBatcher {
  /** A frame takes no further entry at this size, so that the peer can start processing it. */
  private static final int FULL_FRAME_BYTES = 96 << 10;

  private static final int MIN_CAPACITY_BYTES = 256;
  private static final int MAX_INITIAL_CAPACITY_BYTES = 120 << 10;

  private final RpcChannel channel;
  private final MessageType type;
  private final CoalescedTask sendTask;
  private @Nullable ByteBuf frame;
  private int capacityBytes = MIN_CAPACITY_BYTES;

  /** {@code sendExecutor} runs on the loop of {@code channel}, and decides when a frame ends. */
  public MessageBatcher(Executor sendExecutor, RpcChannel channel, MessageType type) {
    this.channel = channel;
    this.type = type;
    sendTask = new CoalescedTask(sendExecutor, this::sendFrame);
  }

  /** Returns the frame to which the caller appends one entry before it calls this object again. */
  public ByteBuf beginEntry() {
    if (frame != null && frame.writerIndex() >= FULL_FRAME_BYTES) {
      sendFrame();
    }
    if (frame == null) {
      sendTask.requestRun();
      frame = channel.allocateMessage(type, capacityBytes);
    }
    return frame;
  }

  /**
   * Continues the entry of {@link #beginEntry} with the readable bytes of {@code source}. If they
   * are added by reference, that sends the frame.
   */
  public void endEntry(ByteBuf source) {
    ByteBuf extendedFrame = SharedBuffer.appendToFrame(Objects.requireNonNull(frame), source);
    if (SharedBuffer.isReferenceable(source)) {
      frame = null;
      channel.sendMessage(extendedFrame);
    }
  }

  public int getAllocatedBytes() {
    return frame == null ? 0 : frame.capacity();
  }

  /** Sends the entries so far, without waiting for the executor. */
  public void sendFrame() {
    ByteBuf completeFrame = frame;
    if (completeFrame != null) {
      frame = null;
      // Growing a frame copies it, so the next one starts with room for the recent peak.
      long peakBytes = Math.max(2L * completeFrame.writerIndex(), capacityBytes * 3L / 4);
      capacityBytes = Math.clamp(peakBytes, MIN_CAPACITY_BYTES, MAX_INITIAL_CAPACITY_BYTES);
      channel.sendMessage(completeFrame);
    }
  }
}
