package io.seglog.storage;

import io.seglog.protocol.BatchView;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.FrameEncoder;
import io.seglog.storage.format.SegmentEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes of one group commit, with the batches grouped by segment. The loop fills and closes
 * it; then the log worker encodes it, copying the batches from the tail cache.
 */
final class PendingFrame {
  private final List<SegmentEvent> repeatedEvents;
  private final List<SegmentEvent> events = new ArrayList<>();
  private final List<PendingChunk> chunks;
  private TailCache.PinnedPages pages = new TailCache.PinnedPages(0, List.of());
  private long lastAddress = TailCache.NO_ADDRESS;
  private int payloadBytes;
  private long sequence;

  private static final class PendingChunk {
    final Replica replica;
    // A copy, so that the log worker does not read a cache line that the loop writes.
    final long segmentNumber;
    final long firstAddress;
    final long baseOffset;
    long maxTimestamp = -1;
    int payloadBytes;
    int recordCount;
    int sortKey;

    PendingChunk(Replica replica, long firstAddress, long baseOffset) {
      this.replica = replica;
      this.firstAddress = firstAddress;
      this.baseOffset = baseOffset;
      segmentNumber = replica.number;
    }

    boolean canAppend(Replica batchReplica, BatchView batch) {
      return segmentNumber == batchReplica.number
          && Frame.fitsInChunk(
              payloadBytes + batch.getSizeBytes(), (long) recordCount + batch.getRecordCount());
    }

    Frame.Chunk toChunk(int position) {
      return new Frame.Chunk(
          segmentNumber,
          position,
          payloadBytes,
          recordCount,
          false,
          true,
          baseOffset,
          maxTimestamp);
    }
  }

  PendingFrame() {
    repeatedEvents = List.of();
    chunks = new ArrayList<>();
  }

  PendingFrame(PendingFrame previousFrame) {
    repeatedEvents = previousFrame.events;
    chunks = new ArrayList<>(previousFrame.chunks.size());
  }

  void addEvent(SegmentEvent event) {
    events.add(event);
  }

  /**
   * Adds the batch at cache address {@code address}, and returns the index of its chunk.
   *
   * @param chunkIndex the result for the replica's previous batch, possibly in an earlier frame
   */
  int addBatch(Replica replica, int chunkIndex, BatchView batch, long address) {
    if (chunkIndex >= chunks.size() || !chunks.get(chunkIndex).canAppend(replica, batch)) {
      chunkIndex = chunks.size();
      chunks.add(new PendingChunk(replica, address, batch.getBaseOffset()));
    }
    PendingChunk chunk = chunks.get(chunkIndex);
    chunk.payloadBytes += batch.getSizeBytes();
    chunk.recordCount += batch.getRecordCount();
    chunk.maxTimestamp = Math.max(chunk.maxTimestamp, batch.getMaxTimestamp());
    payloadBytes += batch.getSizeBytes();
    lastAddress = address;
    return chunkIndex;
  }

  boolean isEmpty() {
    return events.isEmpty() && chunks.isEmpty();
  }

  int getPayloadBytes() {
    return payloadBytes;
  }

  /** Returns the size of the batches and events, which counts toward the write backlog. */
  int getContentBytes() {
    return payloadBytes + events.size() * SegmentEvent.SIZE_BYTES;
  }

  int getSizeBytes() {
    return Frame.computeSizeBytes(getEventCount(), chunks.size(), payloadBytes);
  }

  long getLastAddress() {
    return lastAddress;
  }

  /** Closes the frame, and adds its chunks to the index at their future positions. */
  void assignLocation(long frameSequence, DataFile file, int framePosition, TailCache cache) {
    sequence = frameSequence;
    if (!chunks.isEmpty()) {
      pages = cache.pinPages(chunks.getFirst().firstAddress);
    }
    sortChunks();
    int position = framePosition + FrameEncoder.getFirstChunkIndex(getEventCount(), chunks.size());
    for (PendingChunk chunk : chunks) {
      if (!chunk.replica.deleted) {
        chunk.replica.addChunk(file, chunk.toChunk(position));
      }
      position += Frame.CHUNK_HEADER_BYTES + chunk.payloadBytes;
    }
  }

  ByteBuffer encodeFrame(AlignedBuffer memory, long fileTag) {
    ByteBuffer buffer = memory.reserveBytes(getSizeBytes());
    var encoder =
        new FrameEncoder(buffer, fileTag, sequence, repeatedEvents, events, chunks.size());
    for (PendingChunk chunk : chunks) {
      pages.copyBatches(chunk.firstAddress, chunk.payloadBytes, buffer, encoder.getPayloadIndex());
      encoder.finishChunk(chunk.segmentNumber, chunk.payloadBytes, chunk.recordCount, false);
    }
    return encoder.finishFrame();
  }

  /**
   * Makes the chunks of slow segments adjacent, also across each pair of frames. They outlive those
   * of fast segments, so the cleaner then reads a few regions instead of the whole file. The sort
   * is stable, which keeps each segment's chunks in offset order.
   */
  private void sortChunks() {
    int direction = sequence % 2 == 0 ? 1 : -1;
    for (PendingChunk chunk : chunks) {
      chunk.sortKey = direction * chunk.replica.estimateRateClass(sequence);
    }
    chunks.sort((first, second) -> Integer.compare(first.sortKey, second.sortKey));
  }

  private int getEventCount() {
    return repeatedEvents.size() + events.size();
  }
}
