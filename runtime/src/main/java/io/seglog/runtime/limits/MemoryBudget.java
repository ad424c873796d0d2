package io.seglog.runtime.limits;

import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that the loops of a process reserve before they allocate. Thread-safe. */
public final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation openReservation() {
    return new Reservation();
  }

  /** The bytes of one owner, which uses it on one thread at a time. */
  public final class Reservation {
    private long sizeBytes;

    private Reservation() {}

    /** Adds {@code addedBytes}, or returns false if the budget lacks them. */
    public boolean tryGrow(long addedBytes) {
      return tryGrowWithin(addedBytes, limitBytes);
    }

    /** As {@link #tryGrow}, for an optional use, which must leave half of the budget to others. */
    public boolean tryGrowOptionally(long addedBytes) {
      return tryGrowWithin(addedBytes, limitBytes / 2);
    }

    private boolean tryGrowWithin(long addedBytes, long maxReservedBytes) {
      if (reservedBytes.addAndGet(addedBytes) > maxReservedBytes) {
        reservedBytes.addAndGet(-addedBytes);
        return false;
      }
      sizeBytes += addedBytes;
      return true;
    }

    /** Sets the size regardless of the limit, for memory that another limit bounds. */
    public void resize(long newSizeBytes) {
      if (newSizeBytes != sizeBytes) {
        reservedBytes.addAndGet(newSizeBytes - sizeBytes);
        sizeBytes = newSizeBytes;
      }
    }

    public void release() {
      resize(0);
    }
  }
}
