package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.network.Connection;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Restores request order among the responses of one connection, and counts what is in flight. */
final class ResponseQueue {
  private static final int MAX_CALL_COUNT = 64;
  private static final int MAX_SIZE_BYTES = 8 << 20;

  /** The position of one response. Its size is that of the request, then that of the response. */
  static final class Slot {
    private int sizeBytes;
    private boolean complete;
    private @Nullable ByteBuf frame;
  }

  private final Connection connection;
  private final ArrayDeque<Slot> slots = new ArrayDeque<>(2);
  private long sizeBytes;

  ResponseQueue(Connection connection) {
    this.connection = connection;
  }

  Slot reserveSlot(int requestSizeBytes) {
    var slot = new Slot();
    resizeSlot(slot, requestSizeBytes);
    slots.add(slot);
    return slot;
  }

  /** Takes ownership of {@code frame}, and sends each response that no longer follows a gap. */
  void completeSlot(Slot slot, @Nullable ByteBuf frame) {
    if (slot.complete) {
      throw new AssertionError(
          "a request from " + connection.getRemoteAddress() + " completed twice");
    }
    slot.complete = true;
    slot.frame = frame;
    resizeSlot(slot, frame == null ? 0 : frame.readableBytes());
    while (!slots.isEmpty() && slots.getFirst().complete) {
      Slot first = slots.removeFirst();
      resizeSlot(first, 0);
      if (first.frame != null) {
        connection.sendFrame(first.frame);
      }
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  boolean isFull() {
    return slots.size() >= MAX_CALL_COUNT || sizeBytes >= MAX_SIZE_BYTES;
  }

  private void resizeSlot(Slot slot, int slotSizeBytes) {
    sizeBytes += slotSizeBytes - slot.sizeBytes;
    slot.sizeBytes = slotSizeBytes;
  }
}
