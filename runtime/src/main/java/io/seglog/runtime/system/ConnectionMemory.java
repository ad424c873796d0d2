package io.seglog.runtime.system;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory that the accepted connections of a process hold in incomplete and unsent
 * frames. Above the limit it evicts the largest holders, so peers that stall in a frame or do not
 * read lose their own connections instead of exhausting the direct memory. Thread-safe.
 */
final class ConnectionMemory {
  /** Usage is counted in multiples of this size, so that small frames write no shared counter. */
  static final int GRANULARITY_BYTES = 2 << 10;

  private final long limitBytes;
  private final Set<Account> accounts = ConcurrentHashMap.newKeySet();
  private final AtomicLong totalBytes = new AtomicLong();

  ConnectionMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * {@code eviction} must close the connection soon. It may run on any thread, and must not block.
   */
  Account openAccount(Runnable eviction) {
    var account = new Account(eviction);
    accounts.add(account);
    return account;
  }

  private synchronized void evictLargestHolders() {
    while (totalBytes.get() > limitBytes) {
      Account largest =
          accounts.stream().max(Comparator.comparingLong(Account::getUsedBytes)).orElse(null);
      if (largest == null || largest.getUsedBytes() == 0) {
        return;
      }
      largest.close();
      largest.eviction.run();
    }
  }

  /** The usage of one connection. */
  final class Account {
    private final Runnable eviction;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile boolean closed;

    private Account(Runnable eviction) {
      this.eviction = eviction;
    }

    long getUsedBytes() {
      return usedBytes.get();
    }

    /** Returns whether all connections together hold more than half of the limit. */
    boolean isUnderMemoryPressure() {
      return totalBytes.get() > limitBytes / 2;
    }

    void setUsedBytes(long sizeBytes) {
      long countedBytes = closed ? 0 : sizeBytes & -GRANULARITY_BYTES;
      if (countedBytes != usedBytes.get()) {
        long growthBytes = countedBytes - usedBytes.getAndSet(countedBytes);
        if (totalBytes.addAndGet(growthBytes) > limitBytes && growthBytes > 0) {
          evictLargestHolders();
        }
      }
    }

    void close() {
      closed = true;
      accounts.remove(this);
      setUsedBytes(0);
    }
  }
}
