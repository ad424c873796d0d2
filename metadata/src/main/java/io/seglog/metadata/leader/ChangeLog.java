package io.seglog.metadata.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The latest times at which keys were used, and by which sessions, in bounded memory. */
final class ChangeLog {
  /** Precedes every time, and does not overflow in a subtraction. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final int MAX_ENTRY_COUNT = 4096;

  /** {@code otherNanos} is the latest use by a session other than {@code sessionId}. */
  private record Entry(long sessionId, long nanos, long otherNanos) {}

  private final SequencedMap<Long, Entry> entriesByKey = new LinkedHashMap<>();

  /** A key may have had uses until this time that the log does not hold. */
  private long horizonNanos;

  /** Records a use at {@code nowNanos}, which is not negative and never decreases. */
  void recordUse(long key, long sessionId, long nowNanos) {
    entriesByKey.putLast(key, new Entry(sessionId, nowNanos, getKnownUseNanos(key, sessionId)));
    if (entriesByKey.size() > MAX_ENTRY_COUNT) {
      horizonNanos = entriesByKey.pollFirstEntry().getValue().nanos();
    }
  }

  /**
   * Returns the latest recorded use by a session other than {@code sessionId}, or {@link #NEVER}.
   */
  long getKnownUseNanos(long key, long sessionId) {
    Entry entry = entriesByKey.get(key);
    if (entry == null) {
      return NEVER;
    }
    return entry.sessionId() == sessionId ? entry.otherNanos() : entry.nanos();
  }

  long getHorizonNanos() {
    return horizonNanos;
  }
}
