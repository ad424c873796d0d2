package io.seglog.runtime.limits;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A number of bytes that the loops of a process reserve before they allocate. Thread-safe. */
public final class MemoryBudget {
  /** The fractions of the limit up to which one kind of use may fill a budget, and an account. */
  public record Threshold(double budgetFraction, double accountFraction) {}

  private static final Threshold OPTIONAL_USE = new Threshold(0.25, 0.25);
  private static final Threshold USE_BY_ACCOUNT = new Threshold(1, 0.75);
  private static final Threshold USE_WITHOUT_ACCOUNT = new Threshold(1, 1);

  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final Map<String, WeakReference<Account>> accountsByName = new ConcurrentHashMap<>();
  private int sweepThresholdCount;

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
    return new Reservation(createAccount(), USE_WITHOUT_ACCOUNT);
  }

  public Account createAccount() {
    return new Account();
  }

  /**
   * Returns the same account for equal names, while it or one of its reservations is referenced.
   * Then it is removed, because nothing bounds the number of token principals.
   */
  public Account getAccount(String name) {
    Account account = findAccount(name);
    return account != null ? account : addAccountIfAbsent(name);
  }

  private @Nullable Account findAccount(String name) {
    WeakReference<Account> reference = accountsByName.get(name);
    return reference == null ? null : reference.get();
  }

  private synchronized Account addAccountIfAbsent(String name) {
    if (accountsByName.size() > sweepThresholdCount) {
      accountsByName.values().removeIf(reference -> reference.refersTo(null));
      sweepThresholdCount = 2 * accountsByName.size();
    }
    Account account = Objects.requireNonNullElseGet(findAccount(name), this::createAccount);
    accountsByName.put(name, new WeakReference<>(account));
    return account;
  }

  /** The reservations of one client, which together cannot take the whole budget. */
  public final class Account {
    private final AtomicLong accountBytes = new AtomicLong();

    private Account() {}

    /** Returns a reservation of 0 bytes. */
    public Reservation openReservation() {
      return new Reservation(this, USE_BY_ACCOUNT);
    }
  }

  /** The bytes of one owner, which uses it on one thread at a time. */
  public final class Reservation {
    private final Account account;
    private final Threshold defaultThreshold;
    private long sizeBytes;

    private Reservation(Account account, Threshold defaultThreshold) {
      this.account = account;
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
      if (!tryAddBytes(account.accountBytes, addedBytes, threshold.accountFraction())) {
        return false;
      }
      if (!tryAddBytes(reservedBytes, addedBytes, threshold.budgetFraction())) {
        account.accountBytes.addAndGet(-addedBytes);
        return false;
      }
      sizeBytes += addedBytes;
      return true;
    }

    /** Sets the size regardless of the limit, for memory that another limit bounds. */
    public void resize(long newSizeBytes) {
      if (newSizeBytes != sizeBytes) {
        reservedBytes.addAndGet(newSizeBytes - sizeBytes);
        account.accountBytes.addAndGet(newSizeBytes - sizeBytes);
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
