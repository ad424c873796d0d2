package io.seglog.history;

import java.util.function.BooleanSupplier;

/** What the records of a compacted topic mean. */
public interface CompactionModel {
  int getKey(long recordId);

  boolean isTombstone(long recordId);

  /** Returns a test of whether {@code delete.retention.ms} may have passed since this call. */
  BooleanSupplier startTombstoneTimer();
}
