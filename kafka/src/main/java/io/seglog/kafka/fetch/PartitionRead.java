package io.seglog.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import org.jspecify.annotations.Nullable;

/** One read, which travels to the loop that owns the range and returns with its result. */
final class PartitionRead {
  final SessionPartition partition;
  final RangeCursor cursor;
  final long offset;
  final int maxBytes;

  /** The epoch of the client's route, or -1. */
  final int leaderEpoch;

  @Nullable Failure failure;

  /** Whether the range was loaded, without which the fields below have no meaning. */
  boolean loaded;

  Route route = Route.getDefaultInstance();
  long commitOffset;
  long lastStableOffset;
  long startOffset;

  /** The offset up to which the client's isolation lets it read. */
  long endOffset;

  /** Owned by the receiver, unless it is empty. */
  ByteBuf batches = Unpooled.EMPTY_BUFFER;

  /** If no record was read, the batch without records that ends at {@link #nextOffset}, if any. */
  ByteBuf gapBatch = Unpooled.EMPTY_BUFFER;

  long nextOffset;

  /** Whether another read is needed, of which the cursor will give no notice. */
  boolean hasMore;

  PartitionRead(
      SessionPartition partition, RangeCursor cursor, long offset, int maxBytes, int leaderEpoch) {
    this.leaderEpoch = leaderEpoch;
    this.partition = partition;
    this.cursor = cursor;
    this.offset = offset;
    this.maxBytes = maxBytes;
    nextOffset = offset;
  }

  /** Returns whether the client can be told something: batches, or that none follows its offset. */
  boolean hasAnswer() {
    return failure == null
        && loaded
        && (nextOffset > offset || offset == endOffset || maxBytes <= 0);
  }
}
