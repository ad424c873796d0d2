package io.seglog.storage.log;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.FrameEncoder;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.inventory.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The events and batches of one frame, with the batches grouped by segment. One thread fills and
 * closes it; then a worker writes it, copying the batches from their source.
 */
public final class PendingFrame {
  private final Frame.Header header;
  private final FrameChunks chunks;
  private @Nullable BatchSource source;

  /** Creates a frame that has no predecessor whose events a recovery could need. */
  public PendingFrame(long sequence, FrameChunks chunks) {
    header = new Frame.Header(sequence, sequence, List.of(), new ArrayList<>());
    this.chunks = chunks;
  }

  /** Creates the successor of {@code previousFrame} in the memory of {@code unusedChunks}. */
  PendingFrame(PendingFrame previousFrame, FrameChunks unusedChunks) {
    Frame.Header previous = previousFrame.header;
    long firstRepeatedSequence =
        previous.repeatedEvents().isEmpty()
            ? previous.firstRepeatedSequence()
            : previous.sequence();
    header =
        new Frame.Header(
            previous.sequence() + 1, firstRepeatedSequence, previous.events(), new ArrayList<>());
    chunks = unusedChunks.resetAfter(previousFrame.chunks);
  }

  void addEvent(SegmentEvent event) {
    header.events().add(event);
  }

  FrameChunks getChunks() {
    return chunks;
  }

  boolean isEmpty() {
    return header.events().isEmpty() && chunks.getChunkCount() == 0;
  }

  long getSequence() {
    return header.sequence();
  }

  /** Returns the size of the batches and events, which counts toward the write backlog. */
  int getContentBytes() {
    return chunks.getPayloadBytes() + header.events().size() * SegmentEvent.SIZE_BYTES;
  }

  public int getSizeBytes() {
    return Frame.computeSizeBytes(
        header.getEventCount(), chunks.getChunkCount(), chunks.getPayloadBytes());
  }

  public void closeFrame(BatchSource batchSource) {
    source = batchSource;
  }

  /** Writes the frame to the open {@code dataFile}, and then adds it to that file's index. */
  public void writeFrame(DiskFile file, DataFile dataFile, int position, AlignedBuffer memory)
      throws IOException {
    ByteBuffer buffer = memory.reserveBytes(getSizeBytes());
    var encoder = new FrameEncoder(buffer, dataFile.tag, header, chunks.getChunkCount());
    // The chunks of slow segments are adjacent, also across each pair of frames. They outlive those
    // of fast segments, so the cleaner then reads a few regions instead of the whole file.
    chunks.encodeChunks(
        Objects.requireNonNull(source), buffer, encoder, header.sequence() % 2 == 0);
    ByteBuffer frame = encoder.finishFrame();
    dataFile.tailChecksum = FileTail.computeChecksum(frame);
    file.write(frame, position);
    chunks.indexChunks(dataFile.getIndexBuilder(), position);
  }
}
