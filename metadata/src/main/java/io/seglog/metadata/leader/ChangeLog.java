package io.seglog.metadata.leader;

import io.seglog.metadata.state.TimeOrderedTable;
import java.util.function.LongSupplier;

/** The latest times at which keys were used, and by which sessions, in bounded memory. */
final class ChangeLog {
  /** Precedes every time, and does not overflow in a subtraction. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int ENTRY_SIZE_BYTES = TimeOrderedTable.estimateRowBytes(2);

  /** {@code otherNanos} is the latest use by a session other than {@code sessionId}. */
  record Entry(long sessionId, long nanos, long otherNanos) {
    private static final Entry NONE = new Entry(0, NEVER, NEVER);

    private long getOtherUseNanos(long excludedSessionId) {
      return sessionId == excludedSessionId ? otherNanos : nanos;
    }

    private Entry mergeUses(Entry other) {
      return other.nanos < nanos
          ? other.mergeUses(this)
          : new Entry(
              other.sessionId,
              other.nanos,
              Math.max(other.otherNanos, getOtherUseNanos(other.sessionId)));
    }
  }

  /** The values of a row are {@code sessionId} and {@code otherNanos}. */
  private final TimeOrderedTable entries = new TimeOrderedTable(2);

  private final LongSupplier maxSizeBytes;

  /** The uses that the log does not hold, of any key. Session 0 is no client's connection. */
  private Entry horizon = new Entry(0, 0, 0);

  ChangeLog(LongSupplier maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  long getSizeBytes() {
    return entries.getSizeBytes();
  }

  /** Records a use at {@code nanos}, which is not negative. */
  void recordUse(long key, long sessionId, long nanos) {
    Entry entry = getUses(key).mergeUses(new Entry(sessionId, nanos, NEVER));
    entries.putRow(key, entry.nanos, entry.sessionId, entry.otherNanos);
    while (entries.getRowCount()
        > Math.clamp(maxSizeBytes.getAsLong() / ENTRY_SIZE_BYTES, 1, MAX_ENTRY_COUNT)) {
      horizon = horizon.mergeUses(readEntry(0));
      entries.removeRow(0);
    }
  }

  /** Records that any key may have had uses until {@code nowNanos}. */
  void raiseHorizon(long nowNanos) {
    horizon = new Entry(0, nowNanos, nowNanos);
  }

  /** Returns a time that no use of {@code key} follows. */
  long getLatestUseNanos(long key) {
    return Math.max(getUses(key).nanos(), horizon.nanos());
  }

  Entry getUses(long key) {
    int row = entries.findRow(key);
    return row == TimeOrderedTable.ABSENT ? Entry.NONE : readEntry(row);
  }

  /**
   * Returns the latest recorded use by a session other than {@code sessionId}, or {@link #NEVER}.
   */
  long getKnownUseNanos(long key, long sessionId) {
    return getUses(key).getOtherUseNanos(sessionId);
  }

  /** Returns the time until which other sessions may have had uses that the log does not hold. */
  long getHorizonNanos(long sessionId) {
    return horizon.getOtherUseNanos(sessionId);
  }

  private Entry readEntry(int row) {
    return new Entry(entries.getValue(row, 0), entries.getTime(row), entries.getValue(row, 1));
  }
}
