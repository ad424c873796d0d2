package io.seglog.replication.leader;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.peer.ReplicationFrames;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Sends a returned follower the batches that it missed, which it reads from the local store. The
 * segments take turns, and each rejoins the stream of appends when a read reaches its end. Memory
 * is bounded by a window, and the rate by a budget that follows the rate of appends. Reads also
 * take from the {@link BackgroundBudget}.
 */
final class LinkCatchUp {
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int CHUNKS_PER_WINDOW = 4;

  /** The budget of a tick without appends: 10 MiB/s. */
  private static final int BASE_BYTES_PER_TICK = 512 << 10;

  /** What a read takes from the budget in addition to its bytes. */
  private static final int READ_COST_BYTES = 2 << 10;

  private final FollowerLink link;
  private final LinkConnection connection;
  private final BackgroundBudget cpuBudget;
  private final Runnable readTask = this::startReads;
  private final int chunkBytes;
  private final Queue<LinkSlot> waitingSlots = new ArrayDeque<>();

  /** Slots whose read the store has refused. They wait for the next tick. */
  private final List<LinkSlot> deferredSlots = new ArrayList<>();

  private long budgetBytes = BASE_BYTES_PER_TICK;
  private long unacknowledgedBytes;
  private int readCount;
  private boolean startingReads;
  private boolean stopped;

  private final class Chunk implements SentEntry {
    private final ReplicatedSegment segment;
    private final long endOffset;
    private final int sizeBytes;

    Chunk(ReplicatedSegment segment, long endOffset, int sizeBytes) {
      this.segment = segment;
      this.endOffset = endOffset;
      this.sizeBytes = sizeBytes;
    }

    @Override
    public void onAcknowledged(FollowerLink acknowledgingLink) {
      unacknowledgedBytes -= sizeBytes;
      segment.addMissedBytes(-sizeBytes);
      segment.onFollowerDurable(acknowledgingLink, endOffset);
      startReads();
    }
  }

  /** The window stays below {@code backpressureBytes}, at which a link slows the producers. */
  LinkCatchUp(
      FollowerLink link,
      LinkConnection connection,
      BackgroundBudget cpuBudget,
      long backpressureBytes) {
    this.cpuBudget = cpuBudget;
    this.link = link;
    this.connection = connection;
    chunkBytes = Math.clamp(backpressureBytes / (2 * CHUNKS_PER_WINDOW), 1, MAX_CHUNK_BYTES);
  }

  /** Adds a segment whose replica on the follower ends at {@code endOffset}. */
  void addSlot(LinkSlot slot, long endOffset) {
    slot.catchUpOffset = endOffset;
    if (!tryComplete(slot)) {
      waitingSlots.add(slot);
    }
  }

  boolean isComplete() {
    return waitingSlots.isEmpty() && deferredSlots.isEmpty() && readCount == 0;
  }

  /**
   * Grants twice {@code missedBytes}, the new backlog of this tick, so that the backlog shrinks.
   */
  void onTick(long missedBytes) {
    budgetBytes = Math.min(budgetBytes, 0) + BASE_BYTES_PER_TICK + 2 * missedBytes;
    waitingSlots.addAll(deferredSlots);
    deferredSlots.clear();
    startReads();
  }

  void stop() {
    stopped = true;
  }

  /** A read of cached batches completes inline, and must not nest. */
  private void startReads() {
    if (startingReads) {
      return;
    }
    startingReads = true;
    while (!stopped
        && !waitingSlots.isEmpty()
        && budgetBytes > 0
        && unacknowledgedBytes / chunkBytes + readCount < CHUNKS_PER_WINDOW) {
      if (!cpuBudget.hasBalance()) {
        cpuBudget.requestTurn(readTask);
        break;
      }
      LinkSlot slot = waitingSlots.remove();
      if (!tryComplete(slot)) {
        readCount++;
        budgetBytes -= READ_COST_BYTES;
        cpuBudget.chargeWork(BackgroundBudget.CATCH_UP_COST_NANOS);
        slot.segment
            .getStored()
            .readBatches(
                slot.catchUpOffset,
                slot.segment.getEndOffset(),
                chunkBytes,
                result -> onReadResult(slot, result));
      }
    }
    startingReads = false;
  }

  private void onReadResult(LinkSlot slot, Result<ByteBuf> result) {
    readCount--;
    if (stopped) {
      return;
    }
    if (slot.segment.needsCatchUp(link)) {
      if (result.isSuccess()) {
        addSlot(slot, sendChunk(slot, result.getValue()));
      } else if (result.hasErrorCode(ErrorCode.OVERLOADED)) {
        deferredSlots.add(slot);
      } else {
        // The segment rolls, and repair then completes the follower from another replica.
        slot.segment.loseFollower(link);
      }
    }
    startReads();
  }

  /** Returns the offset after the last batch. */
  private long sendChunk(LinkSlot slot, ByteBuf batches) {
    int sizeBytes = batches.readableBytes();
    var chunk =
        new Chunk(slot.segment, Frames.findEndOffset(batches, slot.catchUpOffset), sizeBytes);
    connection
        .startEntry(ReplicationFrames.MISSED, slot.index, Integer.BYTES + sizeBytes, chunk)
        .writeInt(sizeBytes)
        .writeBytes(batches, batches.readerIndex(), sizeBytes);
    unacknowledgedBytes += sizeBytes;
    budgetBytes -= sizeBytes;
    link.countCatchUpBytes(sizeBytes);
    return chunk.endOffset;
  }

  /** Returns false if the follower still needs batches of the slot's segment. */
  private boolean tryComplete(LinkSlot slot) {
    ReplicatedSegment segment = slot.segment;
    if (!segment.needsCatchUp(link)) {
      return true;
    }
    if (slot.catchUpOffset < segment.getEndOffset()) {
      return false;
    }
    long endOffset = slot.catchUpOffset;
    connection
        .startEntry(
            ReplicationFrames.CURRENT,
            slot.index,
            2 * Long.BYTES,
            _ -> segment.onFollowerCurrent(link, endOffset))
        .writeLong(segment.getCommitOffset())
        .writeLong(segment.getRangeStartOffset());
    segment.resumeStreaming(link);
    return true;
  }
}
