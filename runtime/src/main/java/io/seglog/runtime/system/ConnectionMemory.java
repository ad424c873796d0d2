package io.seglog.runtime.system;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory that the accepted connections of a process hold in incomplete and unsent
 * frames. Above the limit it evicts the largest holders, so peers that stall in a frame or do not
 * read lose their own connections instead of exhausting the direct memory. Thread-safe.
 */
final class ConnectionMemory {
  /** Usage is reported in multiples of this size, so that ordinary traffic takes no lock. */
  static final int GRANULARITY_BYTES = 32 << 10;

  /** A connection that holds memory. */
  interface Holder {
    /** Closes the connection soon. May be called on any thread, and must not block. */
    void evictConnection();
  }

  private final long limitBytes;
  private final Map<Holder, Long> usedBytesByHolder = new HashMap<>();
  private long totalBytes;

  ConnectionMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized void setUsedBytes(Holder holder, long usedBytes) {
    removeHolder(holder);
    if (usedBytes > 0) {
      usedBytesByHolder.put(holder, usedBytes);
      totalBytes += usedBytes;
    }
    while (totalBytes > limitBytes) {
      Holder largestHolder =
          Collections.max(usedBytesByHolder.entrySet(), Map.Entry.comparingByValue()).getKey();
      removeHolder(largestHolder);
      largestHolder.evictConnection();
    }
  }

  private void removeHolder(Holder holder) {
    Long usedBytes = usedBytesByHolder.remove(holder);
    if (usedBytes != null) {
      totalBytes -= usedBytes;
    }
  }
}
