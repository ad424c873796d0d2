package io.seglog.runtime.limits;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that the loops of a process reserve before they allocate. Thread-safe. */
public final class MemoryBudget {
  /** The fractions of the limit up to which one kind of use may fill a budget, and an account. */
  public record Threshold(double budgetFraction, double accountFraction) {}

  private static final Threshold OPTIONAL_USE = new Threshold(0.25, 0.25);
  private static final Threshold USE_BY_ACCOUNT = new Threshold(1, 0.75);
  private static final Threshold USE_WITHOUT_ACCOUNT = new Threshold(1, 1);

  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Map<String, Account> accountsByName = new ConcurrentHashMap<>();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getReservedBytes() {
    return reservedBytes.get();
  }

  /** Returns a reservation of 0 bytes, which may grow to the whole limit. */
  public Reservation openReservation() {
    return new Reservation(new AtomicLong(), USE_WITHOUT_ACCOUNT);
  }

  public Account createAccount() {
    return new Account();
  }

  /** Returns the same account for equal names. It is never removed, so the names must be few. */
  public Account getAccount(String name) {
    return accountsByName.computeIfAbsent(name, _ -> createAccount());
  }

  /** The reservations of one client, which together cannot take the whole budget. */
  public final class Account {
    private final AtomicLong accountBytes = new AtomicLong();

    private Account() {}

    /** Returns a reservation of 0 bytes. */
    public Reservation openReservation() {
      return new Reservation(accountBytes, USE_BY_ACCOUNT);
    }
  }

  /** The bytes of one owner, which uses it on one thread at a time. */
  public final class Reservation {
    private final AtomicLong accountBytes;
    private final Threshold defaultThreshold;
    private long sizeBytes;

    private Reservation(AtomicLong accountBytes, Threshold defaultThreshold) {
      this.accountBytes = accountBytes;
      this.defaultThreshold = defaultThreshold;
    }

    public long getSizeBytes() {
      return sizeBytes;
    }

    /** Returns the size that {@link #tryGrow} can reach in an otherwise unused budget. */
    public long getMaxSizeBytes() {
      return (long) (limitBytes * defaultThreshold.accountFraction());
    }

    /** Adds {@code addedBytes}, or returns false if the budget or the account lacks them. */
    public boolean tryGrow(long addedBytes) {
      return tryGrowWithin(addedBytes, defaultThreshold);
    }

    /** As {@link #tryGrow}, for an optional use, which must leave most of the budget to others. */
    public boolean tryGrowOptionally(long addedBytes) {
      return tryGrowWithin(addedBytes, OPTIONAL_USE);
    }

    /** Adds {@code addedBytes}, or returns false if that would exceed {@code threshold}. */
    public boolean tryGrowWithin(long addedBytes, Threshold threshold) {
      if (!tryAddBytes(accountBytes, addedBytes, threshold.accountFraction())) {
        return false;
      }
      if (!tryAddBytes(reservedBytes, addedBytes, threshold.budgetFraction())) {
        accountBytes.addAndGet(-addedBytes);
        return false;
      }
      sizeBytes += addedBytes;
      return true;
    }

    /** Sets the size regardless of the limit, for memory that another limit bounds. */
    public void resize(long newSizeBytes) {
      if (newSizeBytes != sizeBytes) {
        reservedBytes.addAndGet(newSizeBytes - sizeBytes);
        accountBytes.addAndGet(newSizeBytes - sizeBytes);
        sizeBytes = newSizeBytes;
      }
    }

    public void release() {
      resize(0);
    }

    /** A failed attempt leaves {@code sum} untouched, so that it cannot make another one fail. */
    private boolean tryAddBytes(AtomicLong sum, long addedBytes, double limitFraction) {
      long maxOldBytes = (long) (limitBytes * limitFraction) - addedBytes;
      return sum.getAndUpdate(bytes -> bytes <= maxOldBytes ? bytes + addedBytes : bytes)
          <= maxOldBytes;
    }
  }
}
