package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.network.Connection;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Restores request order among the responses of one connection, and counts what is in flight. */
final class ResponseQueue {
  private static final int MAX_CALL_COUNT = 64;
  private static final int MAX_SIZE_BYTES = 8 << 20;

  /** The position of one response. Its size is that of the request, then that of the response. */
  static final class Slot {
    private final MemoryBudget.Reservation reservation;
    private MemoryBudget.@Nullable Reservation smallProduceReservation;
    private int sizeBytes;
    private boolean complete;
    private @Nullable ByteBuf frame;
    private @Nullable Runnable deferredTask;

    private Slot(MemoryBudget.Reservation reservation) {
      this.reservation = reservation;
    }

    MemoryBudget.Reservation getReservation() {
      return reservation;
    }

    /** Takes ownership of a reservation that lasts until the request is complete. */
    void setSmallProduceReservation(MemoryBudget.Reservation smallProduceReservation) {
      this.smallProduceReservation = smallProduceReservation;
    }

    /** Frees the memory of the request, and reserves {@code responseBytes} instead. */
    void releaseRequest(int responseBytes) {
      reservation.resize(responseBytes);
      if (smallProduceReservation != null) {
        smallProduceReservation.release();
      }
    }

    void shrinkReservation(long maxBytes) {
      if (!complete) {
        reservation.resize(Math.clamp(maxBytes, 0, reservation.getSizeBytes()));
      }
    }
  }

  private final Connection connection;
  private final ArrayDeque<Slot> slots = new ArrayDeque<>(2);
  private long sizeBytes;
  private boolean exceedsBudget;
  private boolean closed;

  ResponseQueue(Connection connection) {
    this.connection = connection;
  }

  Slot reserveSlot(int requestSizeBytes, MemoryBudget.Reservation reservation) {
    var slot = new Slot(reservation);
    resizeSlot(slot, requestSizeBytes);
    slots.add(slot);
    return slot;
  }

  /** Makes the queue full until the next request and all earlier ones are answered. */
  void markOverBudget() {
    exceedsBudget = true;
  }

  /** Runs {@code task} once a response in {@code slot} would be sent or discarded at once. */
  void deferTask(Slot slot, Runnable task) {
    slot.deferredTask = task;
    startDeferredTask();
  }

  void startDeferredTask() {
    Slot first = slots.peekFirst();
    if (first != null && first.deferredTask != null && (closed || connection.isWritable())) {
      Runnable task = first.deferredTask;
      first.deferredTask = null;
      task.run();
    }
  }

  void close() {
    closed = true;
    startDeferredTask();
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

    slot.releaseRequest(slot.sizeBytes);
    while (!slots.isEmpty() && slots.getFirst().complete) {
      Slot first = slots.removeFirst();
      resizeSlot(first, 0);
      first.reservation.release();
      if (first.frame != null) {
        connection.sendFrame(first.frame);
      }
    }
    exceedsBudget &= !slots.isEmpty();
    startDeferredTask();
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  boolean isFull() {
    return exceedsBudget || slots.size() >= MAX_CALL_COUNT || sizeBytes >= MAX_SIZE_BYTES;
  }

  private void resizeSlot(Slot slot, int slotSizeBytes) {
    sizeBytes += slotSizeBytes - slot.sizeBytes;
    slot.sizeBytes = slotSizeBytes;
  }
}
