package io.seglog.storage;

/**
 * Consecutive batches of one segment in one data file: the unit of the in-memory index. The
 * locations of its chunks are in a {@link ChunkTable}. Once its file is complete, workers may read
 * every field but {@link #live}.
 */
final class Extent {
  /** Size limit of an extent with several chunks, which bounds the scan of a timestamp search. */
  static final int MAX_SIZE_BYTES = 4 << 20;

  static final int MAX_CHUNK_COUNT = 1024;

  final DataFile file;
  final long segmentNumber;
  final long baseOffset;
  int recordCount;
  long maxTimestamp = -1;
  int sizeBytes;
  int chunkCount;

  /** Index of the last chunk in the file's {@link ChunkList}, until the index file exists. */
  int lastChunkIndex;

  /** Position of the chunk table in the index file, once that exists. */
  int tablePosition;

  /** Whether a segment refers to this extent. */
  boolean live;

  Extent(DataFile file, long segmentNumber, long baseOffset) {
    this.file = file;
    this.segmentNumber = segmentNumber;
    this.baseOffset = baseOffset;
  }

  /** Returns whether several chunks with these totals may form one extent. */
  static boolean fitsInExtent(int sizeBytes, long recordCount) {
    return sizeBytes <= MAX_SIZE_BYTES && recordCount <= Integer.MAX_VALUE;
  }

  long getEndOffset() {
    return baseOffset + recordCount;
  }
}
