package io.seglog.storage.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.inventory.DataFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intact batches in a chunk of a final file that fails its checksum. A batch's own
 * checksum omits its offset, length and epoch, so those must agree with the index and its
 * neighbors. That is no proof in another log file, whose torn write or copy can hold other
 * segments' stale batches.
 */
record DamagedChunk(
    DataFile file, int position, int payloadBytes, long baseOffset, long endOffset) {
  /** Returns the intact batches in offset order. Blocks. */
  List<BatchView> readIntactBatches(StoreDirectory directory, int epoch) throws IOException {
    var bytes = new byte[payloadBytes];
    try (DiskFile dataFile = directory.openDataFile(file.name)) {
      dataFile.read(ByteBuffer.wrap(bytes), position + Frame.CHUNK_HEADER_BYTES);
    } catch (NoSuchFileException e) {
      return List.of();
    }
    List<BatchView> batches = findIntactBatches(Unpooled.wrappedBuffer(bytes), epoch);
    // If no batch explains the mismatch, the whole chunk may be another segment's.
    return batches.stream().mapToInt(BatchView::getSizeBytes).sum() == payloadBytes
        ? List.of()
        : batches;
  }

  private List<BatchView> findIntactBatches(ByteBuf payload, int epoch) {
    List<BatchView> batches = new ArrayList<>();
    long nextOffset = baseOffset;
    int nextIndex = 0;
    int index = 0;
    while (index < payloadBytes) {
      BatchView batch = findHeader(payload, index);
      boolean isLocated =
          batch != null
              && (index == nextIndex
                  ? batch.getBaseOffset() == nextOffset
                  : batch.getBaseOffset() > nextOffset && leadsToEnd(batch));
      if (batch != null
          && isLocated
          && batch.getLeaderEpoch() == epoch
          && batch.hasValidChecksum()) {
        batches.add(batch);
      } else if (batch == null || !isLocated || !adjoinsSuccessor(batch)) {
        index++;
        continue;
      }
      nextOffset = batch.getEndOffset();
      index += batch.getSizeBytes();
      nextIndex = index;
    }
    return batches;
  }

  /** Returns the header at {@code index} if its batch fits in the chunk. */
  private @Nullable BatchView findHeader(ByteBuf payload, int index) {
    var batch = new BatchView();
    batch.wrapBuffer(payload, index);
    return payloadBytes - index >= BatchView.HEADER_SIZE_BYTES
            && batch.getMagic() == BatchView.MAGIC
            && batch.getSizeBytes() >= BatchView.HEADER_SIZE_BYTES
            && batch.getSizeBytes() <= payloadBytes - index
            && batch.getBaseOffset() < batch.getEndOffset()
            && batch.getEndOffset() <= endOffset
        ? batch
        : null;
  }

  private boolean adjoinsSuccessor(BatchView batch) {
    BatchView successor = findSuccessor(batch);
    return successor != null && successor.getBaseOffset() == batch.getEndOffset();
  }

  /** Rules out a record whose value looks like a batch. */
  private boolean leadsToEnd(BatchView first) {
    BatchView last = first;
    while (adjoinsSuccessor(last)) {
      last = Objects.requireNonNull(findSuccessor(last));
    }
    return last.getStartIndex() + last.getSizeBytes() == payloadBytes
        && last.getEndOffset() == endOffset;
  }

  private @Nullable BatchView findSuccessor(BatchView batch) {
    return findHeader(batch.getBuffer(), batch.getStartIndex() + batch.getSizeBytes());
  }
}
