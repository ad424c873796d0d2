package io.seglog.replication.compaction;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.protocol.record.SparseBatchWriter;
import java.util.BitSet;

/**
 * Decides which records survive one pass. It first indexes the keys of the dirty offsets, as far as
 * its memory allows. One thread uses it at a time.
 */
final class RecordSelector {
  private final CompactionPass pass;
  private final long startOffset;
  private final KeyTable latestOffsets;
  private final KeyBuffer dirtyKeys;
  private final KeyBuffer cleanKeys;
  private final RecordCursor cursor = new RecordCursor();

  /** Bit i is set if the dirty record at {@code startOffset + i} is not superseded. */
  private final BitSet survivors = new BitSet();

  /** Bit i is set if a dirty record supersedes record i of the current batch. */
  private final BitSet supersededCleanRecords = new BitSet();

  private long endOffset;
  private long indexedRecordCount;
  private boolean hasTombstones;

  /** {@code startOffset} is the first dirty offset that retention has not deleted. */
  RecordSelector(CompactionPass pass, long startOffset, long maxBytes, long seed) {
    this.pass = pass;
    this.startOffset = startOffset;
    // One bit per offset then takes an eighth of maxBytes.
    endOffset = Math.min(pass.getEndOffset(), startOffset + Math.min(maxBytes, Integer.MAX_VALUE));
    latestOffsets = new KeyTable(maxBytes - (endOffset - startOffset) / Byte.SIZE, seed);
    dirtyKeys = new KeyBuffer(latestOffsets, this::indexKey);
    cleanKeys = new KeyBuffer(latestOffsets, this::checkCleanKey);
  }

  /** Returns the end of the offsets that are indexed or still to be indexed. */
  long getEndOffset() {
    return endOffset;
  }

  long getIndexedRecordCount() {
    return indexedRecordCount;
  }

  /** Returns whether a tombstone has survived that a later pass can remove. */
  boolean hasTombstones() {
    return hasTombstones;
  }

  void indexBatch(BatchView batch) {
    try (cursor) {
      cursor.openBatch(batch);
      while (cursor.nextRecord() && cursor.getOffset() < endOffset) {
        if (cursor.getOffset() >= startOffset && cursor.getKeySizeBytes() >= 0) {
          dirtyKeys.addKey(cursor, (int) (cursor.getOffset() - startOffset));
        } else if (cursor.getOffset() >= startOffset) {
          // The record predates the topic's compaction, and nothing can supersede it.
          survivors.set((int) (cursor.getOffset() - startOffset));
        }
      }
    }
  }

  void finishIndex() {
    dirtyKeys.flushKeys();
    latestOffsets.forEachValue(survivors::set);
  }

  /** Returns the first offset from {@code offset} on whose record may survive. */
  long findCandidateOffset(long offset) {
    if (offset < startOffset || offset >= endOffset) {
      return offset;
    }
    int bitIndex = survivors.nextSetBit((int) (offset - startOffset));
    return bitIndex < 0 ? endOffset : Math.min(endOffset, startOffset + bitIndex);
  }

  void copySurvivors(BatchView batch, SparseBatchWriter writer) {
    if (findCandidateOffset(batch.getBaseOffset()) >= batch.getEndOffset()) {
      return;
    }
    try (cursor) {
      if (batch.getBaseOffset() < startOffset) {
        findSupersededCleanRecords(batch);
      }
      cursor.openBatch(batch);
      for (int recordIndex = 0; cursor.nextRecord(); recordIndex++) {
        if (selectRecord(recordIndex)) {
          writer.copyRecord(batch, cursor);
        }
      }
    }
  }

  /** The first key that does not fit ends the pass. */
  private void indexKey(int hash, byte[] bytes, int keyIndex, int keyBytes, int offsetDelta) {
    long offset = startOffset + offsetDelta;
    if (offset < endOffset
        && latestOffsets.putValue(hash, bytes, keyIndex, keyBytes, offsetDelta)) {
      indexedRecordCount++;
    } else {
      endOffset = Math.min(endOffset, offset);
    }
  }

  private void findSupersededCleanRecords(BatchView batch) {
    supersededCleanRecords.clear();
    cursor.openBatch(batch);
    for (int recordIndex = 0;
        cursor.nextRecord() && cursor.getOffset() < startOffset;
        recordIndex++) {
      if (cursor.getKeySizeBytes() >= 0) {
        cleanKeys.addKey(cursor, recordIndex);
      }
    }
    cleanKeys.flushKeys();
  }

  private void checkCleanKey(int hash, byte[] bytes, int keyIndex, int keyBytes, int recordIndex) {
    supersededCleanRecords.set(
        recordIndex, latestOffsets.containsKey(hash, bytes, keyIndex, keyBytes));
  }

  private boolean selectRecord(int recordIndex) {
    long offset = cursor.getOffset();
    if (offset >= endOffset || offset == pass.getLastOffset() || cursor.getKeySizeBytes() < 0) {
      return true;
    }
    boolean isSuperseded =
        offset >= startOffset
            ? !survivors.get((int) (offset - startOffset))
            : supersededCleanRecords.get(recordIndex);
    boolean isTombstone = cursor.getValueSizeBytes() < 0;
    if (isSuperseded || (isTombstone && offset < pass.getTombstoneOffset())) {
      return false;
    }
    hasTombstones |= isTombstone;
    return true;
  }
}
