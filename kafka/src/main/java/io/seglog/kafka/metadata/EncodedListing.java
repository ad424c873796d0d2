package io.seglog.kafka.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.jspecify.annotations.Nullable;

/**
 * The topic entries of a Metadata response, in chunks outside the heap that all its receivers
 * share. One loop adds the entries, after which any loop may read them.
 */
final class EncodedListing {
  static final int FIRST_FLEXIBLE_VERSION = 9;

  private static final int FIRST_AUTHORIZED_OPERATIONS_VERSION = 8;
  private static final int FIRST_NULLABLE_NAME_VERSION = 12;
  private static final int CHUNK_BYTES = 512 << 10;

  /** A partition starts with its error code and its index. */
  private static final int LEADER_ID_INDEX = Short.BYTES + Integer.BYTES;

  /** Consecutive entries, the 32-bit index at which each ends, and that of each leader id. */
  private record Chunk(ByteBuf entries, ByteBuf endIndexes, ByteBuf leaderIndexes) {}

  /** Entries that the receiver must release. */
  record Selection(ByteBuf entries, int topicCount) {}

  private final ByteBufAllocator allocator;
  private final short version;
  private final boolean indexesLeaders;
  private final List<Chunk> chunks = new ArrayList<>();
  private final List<Integer> unavailableShardIds = new ArrayList<>();
  private long sizeBytes;
  private boolean hasOmittedErrors;

  /** {@code indexesLeaders} allows {@link #copyWithLeader}. */
  EncodedListing(ByteBufAllocator allocator, short version, boolean indexesLeaders) {
    this.indexesLeaders = indexesLeaders;
    this.allocator = allocator;
    this.version = version;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  int getChunkCount() {
    return chunks.size();
  }

  /** Returns the shards of which the listing may lack topics. */
  List<Integer> getUnavailableShardIds() {
    return unavailableShardIds;
  }

  void addUnavailableShardId(int shardId) {
    unavailableShardIds.add(shardId);
  }

  boolean hasOmittedErrors() {
    return hasOmittedErrors;
  }

  void recordOmittedError() {
    hasOmittedErrors = true;
  }

  void addTopic(MetadataResponseTopic topic) {
    if (topic.name() == null && version < FIRST_NULLABLE_NAME_VERSION) {
      topic.setName("");
    }
    var cache = new ObjectSerializationCache();
    int entryBytes = topic.size(cache, version);
    if (chunks.isEmpty() || !chunks.getLast().entries().isWritable(entryBytes)) {
      int capacityBytes = Math.max(entryBytes, (int) Math.min(sizeBytes, CHUNK_BYTES));
      chunks.add(new Chunk(allocator.buffer(capacityBytes), Unpooled.buffer(), Unpooled.buffer(0)));
    }
    ByteBuf entries = chunks.getLast().entries();
    int startIndex = entries.writerIndex();
    topic.write(new ByteBufferAccessor(entries.nioBuffer(startIndex, entryBytes)), cache, version);
    entries.writerIndex(startIndex + entryBytes);
    chunks.getLast().endIndexes().writeInt(entries.writerIndex());
    sizeBytes += entryBytes;
    if (indexesLeaders) {
      indexLeaders(topic, entries.writerIndex(), cache);
    }
  }

  /** Returns a listing in which {@code brokerId} leads every partition. The caller releases it. */
  EncodedListing copyWithLeader(int brokerId) {
    var copy = new EncodedListing(allocator, version, false);
    for (Chunk chunk : chunks) {
      ByteBuf entries = chunk.entries().copy();
      for (ByteBuf indexes = chunk.leaderIndexes().duplicate(); indexes.isReadable(); ) {
        entries.setInt(indexes.readInt(), brokerId);
      }
      copy.chunks.add(new Chunk(entries, chunk.endIndexes(), chunk.leaderIndexes()));
    }
    copy.unavailableShardIds.addAll(unavailableShardIds);
    copy.sizeBytes = sizeBytes;
    copy.hasOmittedErrors = hasOmittedErrors;
    return copy;
  }

  /**
   * Returns a chunk's entries whose names pass {@code filter}, or without a filter all of them.
   * {@code operations} gives each its authorized operations.
   */
  Selection selectEntries(
      int chunkIndex,
      @Nullable Predicate<String> filter,
      @Nullable ToIntFunction<String> operations) {
    Chunk chunk = chunks.get(chunkIndex);
    if (filter == null && operations == null) {
      return new Selection(
          chunk.entries().slice().retain(), chunk.endIndexes().readableBytes() / Integer.BYTES);
    }
    ByteBuf selected = allocator.buffer();
    int topicCount = 0;
    int startIndex = 0;
    for (ByteBuf endIndexes = chunk.endIndexes().duplicate(); endIndexes.isReadable(); ) {
      int endIndex = endIndexes.readInt();
      ByteBuffer entry = chunk.entries().nioBuffer(startIndex, endIndex - startIndex);
      String name = readName(entry.duplicate());
      if (filter == null || filter.test(name)) {
        selected.writeBytes(entry);
        if (operations != null) {
          int trailerBytes = Integer.BYTES + (version >= FIRST_FLEXIBLE_VERSION ? 1 : 0);
          selected.setInt(selected.writerIndex() - trailerBytes, operations.applyAsInt(name));
        }
        topicCount++;
      }
      startIndex = endIndex;
    }
    return new Selection(selected, topicCount);
  }

  void releaseChunks() {
    chunks.forEach(chunk -> chunk.entries().release());
  }

  /** Only the authorized operations and the tagged fields follow the partitions of a topic. */
  private void indexLeaders(
      MetadataResponseTopic topic, int endIndex, ObjectSerializationCache cache) {
    int index =
        endIndex
            - (version >= FIRST_AUTHORIZED_OPERATIONS_VERSION ? Integer.BYTES : 0)
            - (version >= FIRST_FLEXIBLE_VERSION ? 1 : 0);
    for (MetadataResponsePartition partition : topic.partitions().reversed()) {
      index -= partition.size(cache, version);
      chunks.getLast().leaderIndexes().writeInt(index + LEADER_ID_INDEX);
    }
  }

  /** The name follows the error code in every version. */
  private String readName(ByteBuffer entry) {
    var reader = new ByteBufferAccessor(entry);
    reader.readShort();
    int length =
        version >= FIRST_FLEXIBLE_VERSION ? reader.readUnsignedVarint() - 1 : reader.readShort();
    return length < 0 ? "" : reader.readString(length);
  }
}
