package io.seglog.metadata.leader;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The latest times at which keys were used, and by which sessions, in bounded memory. */
final class ChangeLog {
  /** Precedes every time, and does not overflow in a subtraction. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final int MAX_ENTRY_COUNT = 4096;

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

  private final SequencedMap<Long, Entry> entriesByKey = new LinkedHashMap<>();

  /** The uses that the log does not hold, of any key. Session 0 is no client's connection. */
  private Entry horizon = new Entry(0, 0, 0);

  /** Records a use at {@code nanos}, which is not negative. */
  void recordUse(long key, long sessionId, long nanos) {
    entriesByKey.putLast(key, getUses(key).mergeUses(new Entry(sessionId, nanos, NEVER)));
    if (entriesByKey.size() > MAX_ENTRY_COUNT) {
      horizon = horizon.mergeUses(entriesByKey.pollFirstEntry().getValue());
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
    return entriesByKey.getOrDefault(key, Entry.NONE);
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
}
