package io.seglog.storage.log;

import io.seglog.storage.format.Frame;
import io.seglog.storage.format.FrameEncoder;
import io.seglog.storage.index.IndexBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Groups the runs of one frame into chunks. It consists of primitive arrays that later frames
 * reuse, so adding a run allocates nothing and follows no reference. Used by one thread at a time.
 */
public final class FrameChunks {
  /** A chunk number that makes {@link #addRun} start a chunk. */
  public static final long NO_CHUNK = -1;

  private static final int SEGMENT_NUMBER = 0;
  private static final int BASE_OFFSET = 1;
  private static final int END_OFFSET = 2;
  private static final int MAX_TIMESTAMP = 3;
  private static final int FIRST_ADDRESS = 4;
  private static final int PAYLOAD_BYTES = 5;

  /** 1 if the frame has an earlier chunk of the segment, and otherwise 0. */
  private static final int IS_CONTINUATION = 6;

  private static final int CHUNK_FIELD_COUNT = 7;

  private static final int MIN_RATE_CLASS = -8;
  private static final int RATE_CLASS_COUNT = 32;
  private static final int INITIAL_CAPACITY = 16;

  private long[] chunkFields = new long[INITIAL_CAPACITY * CHUNK_FIELD_COUNT];
  private byte[] rateClasses = new byte[INITIAL_CAPACITY];

  /** The chunk indexes in the order of the encoded frame. */
  private int[] sortedIndexes = new int[INITIAL_CAPACITY];

  /** For each chunk, the index in the encoded frame after its copied batches. */
  private int[] endIndexes = new int[INITIAL_CAPACITY];

  /** For each run: its address, then its 32-bit chunk index followed by its size. */
  private long[] runFields = new long[INITIAL_CAPACITY * 2];

  private long firstChunkNumber;
  private int chunkCount;
  private int runCount;
  private int payloadBytes;

  /** Removes all runs. Chunk numbers continue after those of {@code previousChunks}. */
  public FrameChunks resetAfter(FrameChunks previousChunks) {
    firstChunkNumber = previousChunks.firstChunkNumber + previousChunks.chunkCount;
    chunkCount = 0;
    runCount = 0;
    payloadBytes = 0;
    return this;
  }

  /**
   * Returns the number of the chunk that takes {@code run}.
   *
   * @param rateClass the binary logarithm of the segment's mean bytes per frame
   * @param previousChunkNumber the result for the run that precedes {@code run} in its segment,
   *     possibly in an earlier frame, or {@link #NO_CHUNK}
   */
  public long addRun(long segmentNumber, int rateClass, long previousChunkNumber, BatchRun run) {
    int chunkIndex;
    if (previousChunkNumber < firstChunkNumber) {
      int classIndex = Math.max(0, Math.min(rateClass - MIN_RATE_CLASS, RATE_CLASS_COUNT - 1));
      chunkIndex = addChunk(segmentNumber, (byte) classIndex, run);
    } else {
      chunkIndex = (int) (previousChunkNumber - firstChunkNumber);
      if (!tryExtendChunk(chunkIndex * CHUNK_FIELD_COUNT, run)) {
        // An equal class keeps the segment's chunks in offset order.
        chunkIndex = addChunk(segmentNumber, rateClasses[chunkIndex], run);
        chunkFields[chunkIndex * CHUNK_FIELD_COUNT + IS_CONTINUATION] = 1;
      }
    }
    int index = 2 * runCount++;
    if (index == runFields.length) {
      runFields = Arrays.copyOf(runFields, 2 * index);
    }
    runFields[index] = run.address;
    runFields[index + 1] = ((long) chunkIndex << Integer.SIZE) | run.sizeBytes;
    payloadBytes += run.sizeBytes;
    return firstChunkNumber + chunkIndex;
  }

  int getChunkCount() {
    return chunkCount;
  }

  public int getPayloadBytes() {
    return payloadBytes;
  }

  /** Returns the bytes of the large chunks, and of those that continue another one. */
  int countLargeChunkBytes(int largeChunkBytes) {
    int sizeBytes = 0;
    for (int index = 0; index < chunkCount * CHUNK_FIELD_COUNT; index += CHUNK_FIELD_COUNT) {
      if (getPayloadBytes(index) >= largeChunkBytes || chunkFields[index + IS_CONTINUATION] == 1) {
        sizeBytes += getPayloadBytes(index);
      }
    }
    return sizeBytes;
  }

  long getFirstAddress() {
    return runCount == 0 ? TailCache.NO_ADDRESS : runFields[0];
  }

  long getLastAddress() {
    return runCount == 0 ? TailCache.NO_ADDRESS : runFields[2 * (runCount - 1)];
  }

  /** Copies the batches from {@code source} to {@code buffer}, which {@code encoder} wraps. */
  void encodeChunks(
      BatchSource source, ByteBuffer buffer, FrameEncoder encoder, boolean startsWithSlowSegments) {
    sortChunks(startsWithSlowSegments);
    int payloadIndex = encoder.getPayloadIndex();
    for (int rank = 0; rank < chunkCount; rank++) {
      endIndexes[sortedIndexes[rank]] = payloadIndex;
      payloadIndex += Frame.CHUNK_HEADER_BYTES + getPayloadBytes(getFieldIndex(rank));
    }
    // The runs of a log frame are adjacent in the source, which is thus read sequentially.
    for (int index = 0; index < 2 * runCount; index += 2) {
      int chunkIndex = (int) (runFields[index + 1] >> Integer.SIZE);
      int sizeBytes = (int) runFields[index + 1];
      source.copyBatches(runFields[index], sizeBytes, buffer, endIndexes[chunkIndex]);
      endIndexes[chunkIndex] += sizeBytes;
    }
    for (int rank = 0; rank < chunkCount; rank++) {
      int index = getFieldIndex(rank);
      encoder.finishChunk(
          chunkFields[index + SEGMENT_NUMBER], getPayloadBytes(index), getRecordCount(index));
    }
  }

  /** Adds the encoded chunks, whose frame is at {@code framePosition}, to {@code builder}. */
  void indexChunks(IndexBuilder builder, int framePosition) {
    synchronized (builder) {
      for (int rank = 0; rank < chunkCount; rank++) {
        int index = getFieldIndex(rank);
        int payloadIndex = endIndexes[sortedIndexes[rank]] - getPayloadBytes(index);
        builder.addChunk(
            new Frame.Chunk(
                chunkFields[index + SEGMENT_NUMBER],
                framePosition + payloadIndex - Frame.CHUNK_HEADER_BYTES,
                getPayloadBytes(index),
                getRecordCount(index),
                /* intact= */ true,
                chunkFields[index + BASE_OFFSET],
                chunkFields[index + MAX_TIMESTAMP]),
            chunkFields[index + FIRST_ADDRESS]);
      }
    }
  }

  private int addChunk(long segmentNumber, byte rateClass, BatchRun run) {
    if (chunkCount == rateClasses.length) {
      growChunkArrays();
    }
    int index = chunkCount * CHUNK_FIELD_COUNT;
    long[] fields = chunkFields;
    fields[index + SEGMENT_NUMBER] = segmentNumber;
    fields[index + BASE_OFFSET] = run.baseOffset;
    fields[index + END_OFFSET] = run.endOffset;
    fields[index + MAX_TIMESTAMP] = Math.max(-1, run.maxTimestamp);
    fields[index + FIRST_ADDRESS] = run.address;
    fields[index + PAYLOAD_BYTES] = run.sizeBytes;
    fields[index + IS_CONTINUATION] = 0;
    rateClasses[chunkCount] = rateClass;
    return chunkCount++;
  }

  private void growChunkArrays() {
    chunkFields = Arrays.copyOf(chunkFields, 2 * chunkFields.length);
    rateClasses = Arrays.copyOf(rateClasses, 2 * chunkCount);
    sortedIndexes = new int[2 * chunkCount];
    endIndexes = new int[2 * chunkCount];
  }

  private boolean tryExtendChunk(int index, BatchRun run) {
    long[] fields = chunkFields;
    if (run.baseOffset != fields[index + END_OFFSET]
        || !Frame.fitsInChunk(
            getPayloadBytes(index) + run.sizeBytes, run.endOffset - fields[index + BASE_OFFSET])) {
      return false;
    }
    fields[index + END_OFFSET] = run.endOffset;
    fields[index + MAX_TIMESTAMP] = Math.max(fields[index + MAX_TIMESTAMP], run.maxTimestamp);
    fields[index + PAYLOAD_BYTES] += run.sizeBytes;
    return true;
  }

  /** Sorts by rate class with a counting sort, which is stable. */
  private void sortChunks(boolean ascending) {
    int[] nextRanks = new int[RATE_CLASS_COUNT];
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      nextRanks[rateClasses[chunkIndex]]++;
    }
    int rank = 0;
    for (int step = 0; step < RATE_CLASS_COUNT; step++) {
      int rateClass = ascending ? step : RATE_CLASS_COUNT - 1 - step;
      int count = nextRanks[rateClass];
      nextRanks[rateClass] = rank;
      rank += count;
    }
    for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
      sortedIndexes[nextRanks[rateClasses[chunkIndex]]++] = chunkIndex;
    }
  }

  private int getFieldIndex(int rank) {
    return sortedIndexes[rank] * CHUNK_FIELD_COUNT;
  }

  private int getPayloadBytes(int fieldIndex) {
    return (int) chunkFields[fieldIndex + PAYLOAD_BYTES];
  }

  private int getRecordCount(int fieldIndex) {
    return (int) (chunkFields[fieldIndex + END_OFFSET] - chunkFields[fieldIndex + BASE_OFFSET]);
  }
}
