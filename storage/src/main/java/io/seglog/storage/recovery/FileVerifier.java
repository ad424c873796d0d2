package io.seglog.storage.recovery;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.AlignedBuffer;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.format.OpenFiles;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexFile;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.read.ChunkReader;
import io.seglog.storage.read.CopyingTarget;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Marks the replicas whose chunks an index lists and its data file lacks. A backup has such a file
 * if the store deleted or recycled it during the copy, which changes its {@link FileTail}. Blocks.
 */
final class FileVerifier {
  private final StoreContext context;
  private final Inventory inventory;
  private final boolean isCopy;

  /** With {@code isCopy}, it reads every live chunk whatever the tail is. */
  FileVerifier(StoreContext context, Inventory inventory, boolean isCopy) {
    this.isCopy = isCopy;
    this.context = context;
    this.inventory = inventory;
  }

  /**
   * Reads only the tail of {@code file} if that has the cataloged checksum. Records the checksum
   * for the next start.
   *
   * @param isRecent whether {@code file} is one of the few files that the catalog lacks
   * @return whether the file may differ from its original
   */
  boolean verifyFile(DataFile file, boolean isRecent) throws IOException {
    int expectedChecksum = file.tailChecksum;
    updateTailChecksum(file);
    boolean isSuspect;
    if (isCopy) {
      isSuspect = true;
    } else if (expectedChecksum != FileTail.NO_CHECKSUM) {
      isSuspect = file.tailChecksum != expectedChecksum;
    } else {
      // A recycled log file can have an intact last chunk, if a frame without chunks follows it.
      isSuspect = (isRecent && file.name.isLog()) || isTruncated(file) || !isLastChunkIntact(file);
    }
    // A rebuilt index has only intact chunks.
    if (isSuspect && !file.hasRebuiltIndex) {
      markDamagedReplicas(file);
    }
    return isSuspect;
  }

  /** Sets the tail checksum of {@code dataFile} to that of its current contents. */
  void updateTailChecksum(DataFile dataFile) throws IOException {
    try (DiskFile file = context.directory().openDataFile(dataFile.name)) {
      int checksum = FileTail.readChecksum(file, dataFile.sizeBytes);
      if (checksum != dataFile.tailChecksum) {
        dataFile.tailChecksum = checksum;
        inventory.files.markChanged(dataFile);
      }
    }
  }

  /** Does not depend on the index, which release 0.2 may have rebuilt from the truncated file. */
  private boolean isTruncated(DataFile dataFile) throws IOException {
    try (DiskFile file = context.directory().openDataFile(dataFile.name)) {
      return file.getSizeBytes() < dataFile.sizeBytes;
    }
  }

  private boolean isLastChunkIntact(DataFile file) throws IOException {
    return inventory.files.indexes.queryIndexFile(
        file,
        index -> {
          // In a final file, the chunks of deleted replicas may be holes.
          List<Extent> extents =
              file.isFinal() ? inventory.listLiveExtents(index) : index.listExtents(_ -> true);
          return findDamagedSegments(file, index, extents, findLastPosition(index, extents))
              .isEmpty();
        });
  }

  private void markDamagedReplicas(DataFile file) throws IOException {
    Set<Long> segmentNumbers =
        inventory.files.indexes.queryIndexFile(
            file,
            index -> {
              index.loadContents();
              return findDamagedSegments(file, index, inventory.listLiveExtents(index), 0);
            });
    for (long segmentNumber : segmentNumbers) {
      Replica replica = inventory.findReplica(segmentNumber);
      if (replica != null) {
        inventory.markDamaged(replica);
      }
    }
  }

  private static int findLastPosition(IndexFile index, List<Extent> extents) throws IOException {
    index.loadContents();
    int position = 0;
    for (Extent extent : extents) {
      for (ChunkTable table = index.readTable(extent); table.advanceCursor(); ) {
        position = Math.max(position, table.getPosition());
      }
    }
    return position;
  }

  /** Verifies the chunks of {@code extents} that start at or after {@code minPosition}. */
  private Set<Long> findDamagedSegments(
      DataFile file, IndexFile index, List<Extent> extents, int minPosition) throws IOException {
    var reader = new ChunkReader(context, file);
    int maxPayloadBytes = 0;
    for (Extent extent : extents) {
      for (ChunkTable table = index.readTable(extent); table.advanceCursor(); ) {
        if (table.getPosition() >= minPosition) {
          reader.addChunk(table, 0);
          maxPayloadBytes = Math.max(maxPayloadBytes, table.getPayloadBytes());
        }
      }
    }
    Set<Long> segmentNumbers = new HashSet<>();
    try (AlignedBuffer regionBuffer = context.createBuffer();
        var openFiles = new OpenFiles(context.directory())) {
      var chunks =
          new CopyingTarget(
              ByteBuffer.allocate(maxPayloadBytes),
              regionBuffer,
              context.limits().getMaxReadBytes());
      reader.readNextChunks(
          new ChunkReader.Target(
              chunks, (segmentNumber, _, _) -> segmentNumbers.add(segmentNumber), openFiles),
          Long.MAX_VALUE);
    }
    return segmentNumbers;
  }
}
