package io.seglog.replication.read;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Bounds the reads that miss the tail cache, and thus their buffers, for one client session on one
 * data loop. The session's other readers wait in order of arrival.
 */
public final class UncachedReadQueue<R> {
  private static final int MAX_RESERVED_READ_COUNT = 4;

  private final SequencedSet<R> waitingReaders = new LinkedHashSet<>();
  private int reservedReadCount;

  /** Reserves a read. At the limit, queues {@code reader} instead and returns false. */
  public boolean tryReserveRead(R reader) {
    if (reservedReadCount == MAX_RESERVED_READ_COUNT) {
      addReader(reader);
      return false;
    }
    reservedReadCount++;
    return true;
  }

  public void releaseRead() {
    reservedReadCount--;
  }

  public void addReader(R reader) {
    waitingReaders.add(reader);
  }

  public void removeReader(R reader) {
    waitingReaders.remove(reader);
  }

  public boolean isEmpty() {
    return waitingReaders.isEmpty();
  }

  /** Dequeues one reader per free reservation, as long as {@code canRead} holds. */
  public void wakeReaders(BooleanSupplier canRead, Consumer<R> action) {
    for (int freeCount = MAX_RESERVED_READ_COUNT - reservedReadCount;
        freeCount > 0 && !waitingReaders.isEmpty() && canRead.getAsBoolean();
        freeCount--) {
      action.accept(waitingReaders.removeFirst());
    }
  }
}
