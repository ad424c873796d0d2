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
  private static final int NO_OPEN_BATCH = -1;

  private final long startOffset;
  private final KeyTable latestOffsets;
  private final KeyBuffer dirtyKeys;
  private final KeyBuffer cleanKeys;
  private final RecordCursor cursor = new RecordCursor();

  /** Bit i is set if the dirty record at {@code startOffset + i} is not superseded. */
  private final BitSet survivors = new BitSet();

  /** Bit i is set if a dirty record supersedes record i of the current batch. */
  private final BitSet supersededCleanRecords = new BitSet();

  private CompactionPass pass;

  /** The index of the cursor's next record, in a batch that is partly copied. */
  private int nextRecordIndex = NO_OPEN_BATCH;

  private long endOffset;
  private long indexedRecordCount;
  private boolean hasTombstones;
  private boolean hasLastTombstone;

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

  /** Thread-safe, but may be outdated. */
  long getIndexBytes() {
    return latestOffsets.getSizeBytes();
  }

  long getIndexedRecordCount() {
    return indexedRecordCount;
  }

  /** Returns whether a tombstone has survived that a later pass can remove. */
  boolean hasTombstones() {
    return hasTombstones;
  }

  /** Returns whether a tombstone is the last record, which no pass can remove yet. */
  boolean hasLastTombstone() {
    return hasLastTombstone;
  }

  /** Returns false unless the index is also valid for {@code newPass}, which it then serves. */
  boolean tryAdoptPass(CompactionPass newPass) {
    if (newPass.getCleanOffset() != pass.getCleanOffset() || newPass.getEndOffset() < endOffset) {
      return false;
    }
    pass = newPass;
    hasTombstones = false;
    hasLastTombstone = false;
    return true;
  }

  /** Frees the decompressor of a batch that is partly copied. */
  void closeBatch() {
    cursor.close();
    nextRecordIndex = NO_OPEN_BATCH;
  }

  void indexBatch(BatchView batch) {
    if (batch.isControl()) {
      if (isLastBatch(batch)
          && batch.getBaseOffset() >= startOffset
          && batch.getBaseOffset() < endOffset) {
        survivors.set((int) (batch.getBaseOffset() - startOffset));
      }
      return;
    }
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

  /**
   * Returns false once {@code writer} holds {@code maxPendingBytes}, since the survivors can be far
   * larger than their compressed source. The next call must then pass the same batch.
   */
  boolean copySurvivors(BatchView batch, SparseBatchWriter writer, int maxPendingBytes) {
    if (batch.isControl()) {
      if (isLastBatch(batch)) {
        writer.copyBatch(batch);
      }
      return true;
    }
    if (nextRecordIndex == NO_OPEN_BATCH) {
      if (findCandidateOffset(batch.getBaseOffset()) >= batch.getEndOffset()) {
        return true;
      }
      if (batch.getBaseOffset() < startOffset) {
        findSupersededCleanRecords(batch);
      }
      cursor.openBatch(batch);
      nextRecordIndex = 0;
    }
    while (writer.getPendingBytes() < maxPendingBytes) {
      if (!cursor.nextRecord()) {
        closeBatch();
        return true;
      }
      if (selectRecord(nextRecordIndex++)) {
        writer.copyRecord(batch, cursor);
      }
    }
    return false;
  }

  /** Not every Kafka client advances over an empty batch, so a marker at the end stays. */
  private boolean isLastBatch(BatchView batch) {
    return batch.getEndOffset() - 1 == pass.getLastOffset();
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
    if (offset >= endOffset || cursor.getKeySizeBytes() < 0) {
      return true;
    }
    boolean isTombstone = cursor.getValueSizeBytes() < 0;
    if (offset == pass.getLastOffset()) {
      hasLastTombstone = isTombstone;
      return true;
    }
    boolean isSuperseded =
        offset >= startOffset
            ? !survivors.get((int) (offset - startOffset))
            : supersededCleanRecords.get(recordIndex);
    if (isSuperseded || (isTombstone && offset < pass.getTombstoneOffset())) {
      return false;
    }
    hasTombstones |= isTombstone;
    return true;
  }
}
