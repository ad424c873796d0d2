package io.seglog.storage.space;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreMetrics;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.FrameChunks;
import io.seglog.storage.log.PendingFrame;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Appends sorted extents to a data file, in frames whose chunks are as large as possible. */
final class ExtentWriter {
  /** A group commit can queue behind one write of this size in the device. */
  static final int FRAME_BYTES = 512 << 10;

  private final SortSource source;
  private final Deque<SourceExtent> unwrittenExtents;
  private final StoreMetrics metrics;
  private final BatchRun run = new BatchRun();
  private final FrameChunks chunks = new FrameChunks();

  /** The bytes of the first unwritten extent that were already taken. */
  private int takenBytes;

  private long writtenEndOffset;
  private long lastChunkNumber = FrameChunks.NO_CHUNK;

  ExtentWriter(SortSource source, List<SourceExtent> sortedExtents, StoreMetrics metrics) {
    this.source = source;
    this.metrics = metrics;
    unwrittenExtents = new ArrayDeque<>(sortedExtents);
  }

  boolean isComplete() {
    return unwrittenExtents.isEmpty();
  }

  /** Writes a frame at the end of {@code dataFile}, which is open as {@code output}. Blocks. */
  void writeNextFrame(
      DiskFile output, DataFile dataFile, AlignedBuffer transferBuffer, int frameBytes)
      throws IOException {
    PendingFrame frame = collectFrame(frameBytes);
    frame.writeFrame(output, dataFile, dataFile.sizeBytes, transferBuffer);
    dataFile.sizeBytes += frame.getSizeBytes();
    metrics.writtenBytes.add(frame.getSizeBytes());
  }

  private PendingFrame collectFrame(int frameBytes) {
    var frame = new PendingFrame(0, chunks.resetAfter(chunks));
    while (!unwrittenExtents.isEmpty() && chunks.getPayloadBytes() < frameBytes) {
      SourceExtent entry = unwrittenExtents.element();
      source.readNextRun(entry, run);
      // Skips a damaged chunk, and the duplicates that pack files of format version 1 can hold.
      if (run.baseOffset >= writtenEndOffset) {
        lastChunkNumber = chunks.addRun(entry.extent.segmentNumber(), 0, lastChunkNumber, run);
        writtenEndOffset = run.endOffset;
      }
      takenBytes += run.sizeBytes;
      if (takenBytes == entry.extent.sizeBytes()) {
        finishExtent();
      }
    }
    frame.closeFrame(source);
    return frame;
  }

  private void finishExtent() {
    long segmentNumber = unwrittenExtents.remove().extent.segmentNumber();
    takenBytes = 0;
    SourceExtent next = unwrittenExtents.peek();
    if (next != null && next.extent.segmentNumber() != segmentNumber) {
      writtenEndOffset = 0;
      lastChunkNumber = FrameChunks.NO_CHUNK;
    }
  }
}
