package io.seglog.replication.compaction;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.protocol.record.SparseBatchWriter;
import java.util.BitSet;

/**
 * Decides which records survive one pass. It first indexes the keys of the dirty offsets, as far as
 * its memory allows. Batches must be in heap buffers. One thread uses it at a time.
 */
final class RecordSelector {
  private final CompactionPass pass;
  private final long startOffset;
  private final KeyTable latestOffsets;
  private final RecordCursor cursor = new RecordCursor();

  /** Bit i is set if the dirty record at {@code startOffset + i} is not superseded. */
  private final BitSet survivors = new BitSet();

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
        if (cursor.getOffset() >= startOffset) {
          indexRecord((int) (cursor.getOffset() - startOffset));
        }
      }
    }
  }

  void finishIndex() {
    latestOffsets.forEachValue(survivors::set);
  }

  /** Returns the first offset from {@code offset} on whose record may survive. */
  long findCandidateOffset(long offset) {
    if (offset < startOffset || offset >= endOffset) {
      return offset;
    }
    int bitIndex = survivors.nextSetBit((int) (offset - startOffset));
    return bitIndex < 0 ? endOffset : startOffset + bitIndex;
  }

  void copySurvivors(BatchView batch, SparseBatchWriter writer) {
    if (findCandidateOffset(batch.getBaseOffset()) >= batch.getEndOffset()) {
      return;
    }
    try (cursor) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (selectRecord()) {
          writer.copyRecord(batch, cursor);
        }
      }
    }
  }

  /** A record from before the topic was compacted may have no key. Nothing supersedes it. */
  private void indexRecord(int offsetDelta) {
    if (cursor.getKeySizeBytes() < 0) {
      survivors.set(offsetDelta);
    } else if (!latestOffsets.putValue(
        cursor.getBuffer().array(), getKeyIndex(), cursor.getKeySizeBytes(), offsetDelta)) {
      endOffset = cursor.getOffset();
      return;
    }
    indexedRecordCount++;
  }

  private boolean selectRecord() {
    long offset = cursor.getOffset();
    if (offset >= endOffset || offset == pass.getLastOffset() || cursor.getKeySizeBytes() < 0) {
      return true;
    }
    boolean isSuperseded =
        offset >= startOffset
            ? !survivors.get((int) (offset - startOffset))
            : latestOffsets.containsKey(
                cursor.getBuffer().array(), getKeyIndex(), cursor.getKeySizeBytes());
    boolean isTombstone = cursor.getValueSizeBytes() < 0;
    if (isSuperseded || (isTombstone && offset < pass.getTombstoneOffset())) {
      return false;
    }
    hasTombstones |= isTombstone;
    return true;
  }

  private int getKeyIndex() {
    return cursor.getBuffer().arrayOffset() + cursor.getKeyIndex();
  }
}
