package io.seglog.groups.coordinator;

import io.seglog.protocol.Failures;
import io.seglog.protocol.message.Failure;
import org.jspecify.annotations.Nullable;

/** The estimated heap of one object, as a part of its parent's. The root has the limit. */
final class MemoryAccount {
  static final Failure EXHAUSTED =
      Failures.createOverloaded("the coordinator's groups would exceed group.memory.bytes", 1000);

  private static final long MIN_LARGE_GROUP_BYTES = 64 << 10;

  private final @Nullable MemoryAccount parent;
  private final long limitBytes;
  private long ownBytes;
  private long totalBytes;
  private boolean isClosed;

  MemoryAccount(long limitBytes) {
    this(null, limitBytes);
  }

  private MemoryAccount(@Nullable MemoryAccount parent, long limitBytes) {
    this.parent = parent;
    this.limitBytes = limitBytes;
  }

  MemoryAccount openChild(long sizeBytes) {
    var child = new MemoryAccount(this, limitBytes);
    child.setSizeBytes(sizeBytes);
    return child;
  }

  /**
   * The last quarter of the limit is only for small children of the root, so that a few large
   * groups cannot keep all others out.
   */
  boolean hasCapacity(long growthBytes) {
    if (parent == null) {
      return growthBytes <= Math.max(0, limitBytes - totalBytes);
    }
    boolean isLargeGroup = parent.parent == null && growthBytes > 0 && isLarge(growthBytes);
    return parent.hasCapacity(growthBytes + (isLargeGroup ? getReservedBytes() : 0));
  }

  /** Returns whether a group of this size, after {@code growthBytes}, may not use the reserve. */
  boolean isLarge(long growthBytes) {
    return totalBytes + growthBytes > Math.max(MIN_LARGE_GROUP_BYTES, limitBytes / 64);
  }

  /** Returns whether a group could not grow by {@code growthBytes} even if it were the only one. */
  boolean exceedsGroupLimit(long growthBytes) {
    return growthBytes > 0
        && isLarge(growthBytes)
        && totalBytes + growthBytes > limitBytes - getReservedBytes();
  }

  private long getReservedBytes() {
    return limitBytes / 4;
  }

  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the size including all children. */
  long getTotalBytes() {
    return totalBytes;
  }

  /** Sets the size excluding children, even beyond the limit. */
  void setSizeBytes(long sizeBytes) {
    addBytes(sizeBytes - ownBytes);
    ownBytes = sizeBytes;
  }

  /** Releases this account and its children, whose later changes have no effect. */
  void close() {
    addBytes(-totalBytes);
    isClosed = true;
  }

  private void addBytes(long growthBytes) {
    for (var account = this; account != null && !account.isClosed; account = account.parent) {
      account.totalBytes += growthBytes;
    }
  }
}
