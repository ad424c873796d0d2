package io.seglog.storage.log;

import io.seglog.protocol.BatchView;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.FrameEncoder;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.index.IndexBuilder;
import io.seglog.storage.inventory.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events and batches of one frame, with the batches grouped by segment. One thread fills and
 * closes it; then a worker writes it, copying the batches from their source.
 */
public final class PendingFrame {
  /** A chunk index that makes {@link #addBatch} start a chunk. */
  public static final int NO_CHUNK = Integer.MAX_VALUE;

  private static final int INDEX_BITS = 24;

  private static final class PendingChunk {
    final long segmentNumber;
    final int rateClass;
    final long firstAddress;
    final long baseOffset;
    long maxTimestamp = -1;
    int payloadBytes;
    int recordCount;
    int payloadIndex;

    PendingChunk(long segmentNumber, int rateClass, long firstAddress, long baseOffset) {
      this.segmentNumber = segmentNumber;
      this.rateClass = rateClass;
      this.firstAddress = firstAddress;
      this.baseOffset = baseOffset;
    }

    boolean canAppend(BatchView batch) {
      return batch.getBaseOffset() == baseOffset + recordCount
          && Frame.fitsInChunk(
              payloadBytes + batch.getSizeBytes(), (long) recordCount + batch.getOffsetCount());
    }

    Frame.Chunk toChunk(int framePosition) {
      int position = framePosition + payloadIndex - Frame.CHUNK_HEADER_BYTES;
      return new Frame.Chunk(
          segmentNumber, position, payloadBytes, recordCount, true, baseOffset, maxTimestamp);
    }
  }

  private final Frame.Header header;
  private final List<PendingChunk> chunks;
  private @Nullable BatchSource source;
  private long lastAddress = TailCache.NO_ADDRESS;
  private int payloadBytes;

  /** Creates a frame that has no predecessor whose events a recovery could need. */
  public PendingFrame(long sequence) {
    header = new Frame.Header(sequence, sequence, List.of(), new ArrayList<>());
    chunks = new ArrayList<>();
  }

  public PendingFrame(PendingFrame previousFrame) {
    Frame.Header previous = previousFrame.header;
    long firstRepeatedSequence =
        previous.repeatedEvents().isEmpty()
            ? previous.firstRepeatedSequence()
            : previous.sequence();
    header =
        new Frame.Header(
            previous.sequence() + 1, firstRepeatedSequence, previous.events(), new ArrayList<>());
    chunks = new ArrayList<>(2 * previousFrame.chunks.size());
  }

  void addEvent(SegmentEvent event) {
    header.events().add(event);
  }

  /**
   * Adds the batch at {@code address} of the source, and returns the index of its chunk.
   *
   * @param rateClass see {@link Replica#estimateRateClass}
   * @param chunkIndex the result for the segment's previous batch, possibly in an earlier frame
   */
  public int addBatch(
      long segmentNumber, int rateClass, int chunkIndex, BatchView batch, long address) {
    PendingChunk chunk = chunkIndex < chunks.size() ? chunks.get(chunkIndex) : null;
    if (chunk == null || chunk.segmentNumber != segmentNumber) {
      chunkIndex = chunks.size();
      chunk = addChunk(segmentNumber, rateClass, batch, address);
    } else if (!chunk.canAppend(batch)) {
      // An equal class keeps the segment's chunks in offset order.
      chunkIndex = chunks.size();
      chunk = addChunk(segmentNumber, chunk.rateClass, batch, address);
    }
    int batchBytes = batch.getSizeBytes();
    chunk.payloadBytes += batchBytes;
    chunk.recordCount += batch.getOffsetCount();
    chunk.maxTimestamp = Math.max(chunk.maxTimestamp, batch.getMaxTimestamp());
    payloadBytes += batchBytes;
    lastAddress = address;
    return chunkIndex;
  }

  boolean isEmpty() {
    return header.events().isEmpty() && chunks.isEmpty();
  }

  long getSequence() {
    return header.sequence();
  }

  int getChunkCount() {
    return chunks.size();
  }

  public int getPayloadBytes() {
    return payloadBytes;
  }

  /** Returns the size of the batches and events, which counts toward the write backlog. */
  int getContentBytes() {
    return payloadBytes + header.events().size() * SegmentEvent.SIZE_BYTES;
  }

  public int getSizeBytes() {
    return Frame.computeSizeBytes(header.getEventCount(), chunks.size(), payloadBytes);
  }

  long getFirstAddress() {
    return chunks.isEmpty() ? TailCache.NO_ADDRESS : chunks.getFirst().firstAddress;
  }

  long getLastAddress() {
    return lastAddress;
  }

  public void closeFrame(BatchSource batchSource) {
    source = batchSource;
  }

  /** Writes the frame to the open {@code dataFile}, and then adds it to that file's index. */
  public void writeFrame(DiskFile file, DataFile dataFile, int position, AlignedBuffer memory)
      throws IOException {
    PendingChunk[] sortedChunks = sortChunks();
    ByteBuffer buffer = memory.reserveBytes(getSizeBytes());
    var encoder = new FrameEncoder(buffer, dataFile.tag, header, chunks.size());
    int payloadIndex = encoder.getPayloadIndex();
    for (PendingChunk chunk : sortedChunks) {
      chunk.payloadIndex = payloadIndex;
      payloadIndex += Frame.CHUNK_HEADER_BYTES + chunk.payloadBytes;
    }
    // In this order the source is read almost sequentially, which avoids most cache misses.
    for (PendingChunk chunk : chunks) {
      Objects.requireNonNull(source)
          .copyBatches(chunk.firstAddress, chunk.payloadBytes, buffer, chunk.payloadIndex);
    }
    for (PendingChunk chunk : sortedChunks) {
      encoder.finishChunk(chunk.segmentNumber, chunk.payloadBytes, chunk.recordCount);
    }
    ByteBuffer frame = encoder.finishFrame();
    dataFile.tailChecksum = FileTail.computeChecksum(frame);
    file.write(frame, position);
    IndexBuilder index = dataFile.getIndexBuilder();
    synchronized (index) {
      for (PendingChunk chunk : sortedChunks) {
        index.addChunk(chunk.toChunk(position), chunk.firstAddress);
      }
    }
  }

  private PendingChunk addChunk(long segmentNumber, int rateClass, BatchView batch, long address) {
    chunks.add(new PendingChunk(segmentNumber, rateClass, address, batch.getBaseOffset()));
    return chunks.getLast();
  }

  /**
   * Makes the chunks of slow segments adjacent, also across each pair of frames. They outlive those
   * of fast segments, so the cleaner then reads a few regions instead of the whole file.
   */
  private PendingChunk[] sortChunks() {
    int direction = header.sequence() % 2 == 0 ? 1 : -1;
    int[] keys = new int[chunks.size()];
    Arrays.setAll(keys, index -> ((direction * chunks.get(index).rateClass) << INDEX_BITS) | index);
    Arrays.sort(keys);
    var sortedChunks = new PendingChunk[keys.length];
    Arrays.setAll(sortedChunks, index -> chunks.get(keys[index] & ((1 << INDEX_BITS) - 1)));
    return sortedChunks;
  }
}
