package io.seglog.replication.follower;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.replication.peer.ReplicationFrames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the replicas of a frame's next batches into the CPU cache. Storing a batch waits for a
 * chain of four cache misses. Here the chains of many batches advance together, so their misses
 * overlap, which saves a fifth of a follower's time (journal/cpu-per-record.md). It changes no
 * replica.
 */
final class ReplicaPrefetcher {
  private static final int MAX_BATCH_COUNT = 32;

  /** Fewer bytes hold too few batches to repay a second pass. */
  private static final int MIN_READABLE_BYTES = 2 << 10;

  private static final int MAX_HEADER_BYTES =
      ReplicationFrames.ENTRY_HEADER_BYTES + Long.BYTES + BatchView.HEADER_SIZE_BYTES;

  private final List<@Nullable FollowerReplica> replicasBySlot;
  private final BatchView batch = new BatchView();
  private final int[] slots = new int[MAX_BATCH_COUNT];
  private final long[] producerIds = new long[MAX_BATCH_COUNT];

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("unused")
  private long loadedSum;

  ReplicaPrefetcher(List<@Nullable FollowerReplica> replicasBySlot) {
    this.replicasBySlot = replicasBySlot;
  }

  /**
   * Covers the consecutive batch entries at the reader index of {@code payload}, and returns the
   * index after them. It stops at a malformed entry, which the caller then reports.
   */
  int prefetchReplicas(ByteBuf payload) {
    if (payload.readableBytes() < MIN_READABLE_BYTES) {
      return payload.writerIndex();
    }
    int index = payload.readerIndex();
    int batchCount = 0;
    while (batchCount < MAX_BATCH_COUNT && payload.writerIndex() - index >= MAX_HEADER_BYTES) {
      int type = payload.getByte(index);
      int slot = payload.getInt(index + 1);
      int batchIndex =
          index
              + ReplicationFrames.ENTRY_HEADER_BYTES
              + (type == ReplicationFrames.BATCH ? Long.BYTES : 0);
      batch.wrapBuffer(payload, batchIndex);
      int sizeBytes = batch.getSizeBytes();
      if ((type != ReplicationFrames.BATCH && type != ReplicationFrames.BARE_BATCH)
          || slot < 0
          || slot >= replicasBySlot.size()
          || sizeBytes < BatchView.HEADER_SIZE_BYTES
          || sizeBytes > payload.writerIndex() - batchIndex) {
        break;
      }
      slots[batchCount] = slot;
      producerIds[batchCount++] = batch.getProducerId();
      index = batchIndex + sizeBytes;
    }
    loadReplicas(batchCount);
    return index;
  }

  /** Each loop loads one more level of the chains. */
  private void loadReplicas(int batchCount) {
    long sum = 0;
    for (int index = 0; index < batchCount; index++) {
      FollowerReplica replica = replicasBySlot.get(slots[index]);
      sum += replica == null || replica.view != null ? 0 : replica.lastWriteTick;
    }
    for (int index = 0; index < batchCount; index++) {
      FollowerReplica replica = replicasBySlot.get(slots[index]);
      if (replica != null && !replica.stored.isDeleted()) {
        sum += replica.stored.getEndOffset() + replica.producers.getProducerCount();
      }
    }
    for (int index = 0; index < batchCount; index++) {
      FollowerReplica replica = replicasBySlot.get(slots[index]);
      sum += replica == null ? 0 : replica.producers.prefetchEntry(producerIds[index]);
    }
    loadedSum = sum;
  }
}
