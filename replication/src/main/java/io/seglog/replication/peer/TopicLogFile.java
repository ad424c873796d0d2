package io.seglog.replication.peer;

import static io.seglog.runtime.disk.Disk.BLOCK_SIZE_BYTES;

import com.google.protobuf.CodedOutputStream;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.TopicLogBlock;
import io.seglog.protocol.message.TopicLogEntry;
import io.seglog.runtime.disk.BadSectorMaskingFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The file of a {@link TopicLog}. Its blocks are independent and never rewritten, so a torn write
 * or a bad sector costs only the entries of its own. Calls block.
 *
 * <pre>
 * block: i32 CRC-32C of the rest | i32 size | TopicLogBlock | zeros up to 4,096 bytes
 * </pre>
 */
record TopicLogFile(Disk disk, String path) {
  static final int MAX_TOMBSTONE_COUNT = 16_384;

  private static final int HEADER_BYTES = 8;

  /** Twice the size of the tombstones. */
  private static final long MIN_COMPACTED_BYTES = 1 << 20;

  /** Twice the size of an entry with the longest name. */
  private static final long MAX_BYTES_PER_REPLICA = 640;

  /** Returns a size that a compaction at least halves. */
  static long getMaxBytes(int replicaCount) {
    return MIN_COMPACTED_BYTES + MAX_BYTES_PER_REPLICA * replicaCount;
  }

  /** Returns the new size of the file. */
  long appendEntries(List<TopicLogEntry> entries) throws IOException {
    boolean isNew = !disk.exists(path);
    long sizeBytes = writeEntries(path, entries);
    if (isNew) {
      disk.syncDirectory("");
    }
    return sizeBytes;
  }

  /** Reports the entries of the valid blocks, newest first. */
  void readEntries(Consumer<TopicLogEntry> consumer) throws IOException {
    if (!disk.exists(path)) {
      return;
    }
    try (DiskFile file = new BadSectorMaskingFile(disk.openFile(path), disk, path)) {
      ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
      for (long index = file.getSizeBytes() / BLOCK_SIZE_BYTES - 1; index >= 0; index--) {
        readBlock(file, index * BLOCK_SIZE_BYTES, block).reversed().forEach(consumer);
      }
    }
  }

  /** Keeps the newest name of each of {@code topicIds}, and the newest tombstones. */
  void compactEntries(Set<TopicId> topicIds) throws IOException {
    var namedIds = new HashSet<TopicId>();
    var names = new ArrayList<TopicLogEntry>();
    var tombstones = new ArrayList<TopicLogEntry>();
    String temporaryPath = path + ".tmp";
    disk.deleteFile(temporaryPath);
    readEntries(entry -> {
      TopicId topicId = TopicId.fromKey(entry.getTopicId());
      if (!entry.hasName()) {
        if (tombstones.size() < MAX_TOMBSTONE_COUNT) {
          tombstones.add(entry);
        }
      } else if (topicIds.contains(topicId) && namedIds.add(topicId)) {
        names.add(entry);
      }
    });
    names.addAll(tombstones.reversed());
    var _ = writeEntries(temporaryPath, names);
    disk.renameFile(temporaryPath, path);
    disk.syncDirectory("");
  }

  private long writeEntries(String filePath, List<TopicLogEntry> entries) throws IOException {
    try (DiskFile file =
        disk.openFile(filePath, Disk.OpenOption.CREATE, Disk.OpenOption.FAIL_IF_FULL)) {
      long position = Math.ceilDiv(file.getSizeBytes(), BLOCK_SIZE_BYTES) * BLOCK_SIZE_BYTES;
      int startIndex = 0;
      while (startIndex < entries.size()) {
        int endIndex = findBlockEnd(entries, startIndex);
        file.write(encodeBlock(entries.subList(startIndex, endIndex)), position);
        position += BLOCK_SIZE_BYTES;
        startIndex = endIndex;
      }
      file.sync();
      return position;
    }
  }

  private static int findBlockEnd(List<TopicLogEntry> entries, int startIndex) {
    int sizeBytes = HEADER_BYTES;
    for (int index = startIndex; index < entries.size(); index++) {
      sizeBytes +=
          CodedOutputStream.computeMessageSize(
              TopicLogBlock.ENTRIES_FIELD_NUMBER, entries.get(index));
      if (sizeBytes > BLOCK_SIZE_BYTES) {
        return Math.max(index, startIndex + 1);
      }
    }
    return entries.size();
  }

  private static ByteBuffer encodeBlock(List<TopicLogEntry> entries) {
    byte[] payload = TopicLogBlock.newBuilder().addAllEntries(entries).build().toByteArray();
    ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
    block.putInt(Integer.BYTES, payload.length).put(HEADER_BYTES, payload);
    return block.putInt(0, computeChecksum(block));
  }

  private static List<TopicLogEntry> readBlock(DiskFile file, long position, ByteBuffer block)
      throws IOException {
    file.read(block.clear(), position);
    int sizeBytes = block.clear().getInt(Integer.BYTES);
    if (block.getInt(0) != computeChecksum(block)
        || sizeBytes < 0
        || sizeBytes > BLOCK_SIZE_BYTES - HEADER_BYTES) {
      return List.of();
    }
    return TopicLogBlock.parseFrom(block.slice(HEADER_BYTES, sizeBytes)).getEntriesList();
  }

  private static int computeChecksum(ByteBuffer block) {
    return Hashes.computeChecksum(block.slice(Integer.BYTES, BLOCK_SIZE_BYTES - Integer.BYTES));
  }
}
