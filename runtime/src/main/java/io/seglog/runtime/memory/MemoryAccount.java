package io.seglog.runtime.memory;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The estimated heap of one object, as a part of its parent's, for owners that must refuse growth
 * before it happens. The root has the limit, and is a source of the {@link MemoryTree}. Confined to
 * one event loop.
 */
public final class MemoryAccount {

  private static final long MIN_LARGE_CHILD_BYTES = 64 << 10;
  private static final int RESERVE_DIVISOR = 4;

  private final @Nullable MemoryAccount parent;
  private final long limitBytes;

  /** What the other kinds of memory leave to this one, which may be less than the limit. */
  private final LongSupplier availableBytes;

  private long ownBytes;
  private long totalBytes;
  private boolean isClosed;

  MemoryAccount(long limitBytes, LongSupplier availableBytes) {
    this(null, limitBytes, availableBytes);
  }

  private MemoryAccount(
      @Nullable MemoryAccount parent, long limitBytes, LongSupplier availableBytes) {
    this.parent = parent;
    this.limitBytes = limitBytes;
    this.availableBytes = availableBytes;
  }

  public MemoryAccount openChild(long sizeBytes) {
    var child = new MemoryAccount(this, limitBytes, availableBytes);
    child.setSizeBytes(sizeBytes);
    return child;
  }

  /**
   * The last quarter of the limit is only for small children of the root, so that a few large ones
   * cannot keep all others out.
   */
  public boolean hasCapacity(long growthBytes) {
    if (parent == null) {
      return growthBytes <= Math.max(0, getCurrentLimitBytes() - totalBytes);
    }
    boolean isLargeChild = parent.parent == null && growthBytes > 0 && isLarge(growthBytes);
    return parent.hasCapacity(
        growthBytes + (isLargeChild ? getCurrentLimitBytes() / RESERVE_DIVISOR : 0));
  }

  /** Returns whether a child of this size, after {@code growthBytes}, may not use the reserve. */
  public boolean isLarge(long growthBytes) {
    return totalBytes + growthBytes > Math.max(MIN_LARGE_CHILD_BYTES, limitBytes / 64);
  }

  /**
   * Returns whether a child of the root could not grow by {@code growthBytes} even if it were the
   * only one.
   */
  public boolean exceedsChildLimit(long growthBytes) {
    return growthBytes > 0
        && isLarge(growthBytes)
        && totalBytes + growthBytes > limitBytes - limitBytes / RESERVE_DIVISOR;
  }

  /** Returns the limit, or less while other kinds of memory leave less. */
  public long getCurrentLimitBytes() {
    return Math.min(limitBytes, availableBytes.getAsLong());
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the size including all children. */
  public long getTotalBytes() {
    return totalBytes;
  }

  /** Sets the size excluding children, even beyond the limit. */
  public void setSizeBytes(long sizeBytes) {
    addBytes(sizeBytes - ownBytes);
    ownBytes = sizeBytes;
  }

  /** Releases this account and its children, whose later changes have no effect. */
  public void close() {
    addBytes(-totalBytes);
    isClosed = true;
  }

  private void addBytes(long growthBytes) {
    for (var account = this; account != null && !account.isClosed; account = account.parent) {
      account.totalBytes += growthBytes;
    }
  }
}
