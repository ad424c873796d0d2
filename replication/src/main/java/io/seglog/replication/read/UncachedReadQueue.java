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
  private static final int MIN_WINDOW_SIZE = 4;
  private static final int MAX_WINDOW_SIZE = 32;

  private final SequencedSet<R> waitingReaders = new LinkedHashSet<>();
  private int reservedReadCount;
  private int windowSize = MIN_WINDOW_SIZE;

  /** Reserves a read. At the limit, queues {@code reader} instead and returns false. */
  public boolean tryReserveRead(R reader) {
    if (reservedReadCount >= windowSize) {
      addReader(reader);
      return false;
    }
    reservedReadCount++;
    return true;
  }

  /** Returns one read's share of the bytes that four reads of {@code maxReadBytes} would take. */
  public int computeReadBytes(int maxReadBytes) {
    return maxReadBytes / (windowSize / MIN_WINDOW_SIZE);
  }

  /** Allows more reads while they are small, because round trips then limit a catch-up. */
  public void adaptWindow(int sizeBytes, int maxReadBytes) {
    int shareBytes = computeReadBytes(maxReadBytes);
    if (sizeBytes < shareBytes / 4) {
      windowSize = Math.min(MAX_WINDOW_SIZE, 2 * windowSize);
    } else if (sizeBytes > shareBytes * 3 / 4) {
      windowSize = Math.max(MIN_WINDOW_SIZE, windowSize / 2);
    }
  }

  public boolean hasReservedReads() {
    return reservedReadCount > 0;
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
    for (int freeCount = windowSize - reservedReadCount;
        freeCount > 0 && !waitingReaders.isEmpty() && canRead.getAsBoolean();
        freeCount--) {
      action.accept(waitingReaders.removeFirst());
    }
  }
}
