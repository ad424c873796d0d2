package io.seglog.replication.recovery;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.EventLoop;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StorageSettings;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Bounds the chunks that the recoveries of one data loop have in memory. A chunk holds a slot from
 * its request until the disk that it was copied to has synced it.
 */
final class TailTransfers {
  private static final int CACHE_DIVISOR = 8;
  private static final int MIN_SLOT_COUNT = 8;
  private static final int MAX_SLOT_COUNT = 128;

  private record Transfer(int brokerId, Runnable task, Consumer<Failure> failureHandler) {}

  private final EventLoop eventLoop;
  private final SegmentStore store;
  private final int slotCount;
  private final Queue<Transfer> waitingTransfers = new ArrayDeque<>();
  private int runningCount;

  /** The chunks that other brokers' recoveries have written here, and that are not durable. */
  private long receivedBytes;

  TailTransfers(DataLoopContext loop) {
    eventLoop = loop.environment().eventLoop();
    store = loop.store();
    long cacheBytes = loop.settings().getValue(StorageSettings.CACHE_BYTES) / loop.loopCount();
    slotCount =
        Math.clamp(
            cacheBytes / CACHE_DIVISOR / LocalTails.CHUNK_BYTES, MIN_SLOT_COUNT, MAX_SLOT_COUNT);
    store.addCommitListener(this::failTransfersIfHung);
  }

  /**
   * Runs {@code task} once a slot is free, possibly inline, and the task must release that slot.
   * {@code failureHandler} runs instead if the local disk or {@code brokerId} stalls meanwhile.
   */
  void acquireSlot(int brokerId, Runnable task, Consumer<Failure> failureHandler) {
    if (runningCount < slotCount) {
      runningCount++;
      task.run();
    } else {
      waitingTransfers.add(new Transfer(brokerId, task, failureHandler));
      failTransfersIfHung();
    }
  }

  void releaseSlot() {
    Transfer next = waitingTransfers.poll();
    if (next == null) {
      runningCount--;
    } else {
      eventLoop.execute(next.task);
    }
  }

  /** Keeps a silent broker from occupying the slots for one timeout after another. */
  void reportFailure(int brokerId, Failure failure) {
    if (failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.UNREACHABLE) {
      failWaitingTransfers(transfer -> transfer.brokerId == brokerId, failure);
    }
  }

  /** Returns whether a chunk from another broker's recovery may be written now. */
  boolean canReceiveChunk() {
    return receivedBytes < (long) slotCount * LocalTails.CHUNK_BYTES;
  }

  /** Counts a chunk that was just written until it is durable. */
  void recordReceivedChunk(int sizeBytes) {
    receivedBytes += sizeBytes;
    store.awaitDurability(_ -> receivedBytes -= sizeBytes);
  }

  private void failTransfersIfHung() {
    if (!waitingTransfers.isEmpty() && store.getHealth() == SegmentStore.Health.HUNG) {
      failWaitingTransfers(
          _ -> true, Failures.create(ErrorCode.STORAGE_FAILED, "store has health=HUNG"));
    }
  }

  private void failWaitingTransfers(Predicate<Transfer> filter, Failure failure) {
    waitingTransfers.stream()
        .filter(filter)
        .forEach(transfer -> eventLoop.execute(() -> transfer.failureHandler.accept(failure)));
    waitingTransfers.removeIf(filter);
  }
}
