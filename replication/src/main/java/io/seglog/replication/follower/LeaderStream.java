package io.seglog.replication.follower;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.OpenReplica;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.storage.SegmentStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The follower's end of one connection from a leader. */
final class LeaderStream {
  /** The first {@code batchCount} batches are durable once {@code writeSequence} is. */
  private record UnsyncedFrame(long batchCount, long writeSequence) {}

  private final PeerContext context;
  private final FollowerReplicas replicas;
  private final FollowedRanges followedRanges;
  private final OffsetFeed offsetFeed;
  private final RpcChannel channel;
  private final BrokerIdentity leader;
  private final CoalescedTask acknowledgementTask;
  private final BatchView batch = new BatchView();

  /** Holds null for a slot that is free, or whose segment is fenced. */
  private final List<@Nullable FollowerReplica> replicasBySlot = new ArrayList<>();

  private final Queue<UnsyncedFrame> unsyncedFrames = new ArrayDeque<>();
  private final List<SegmentId> unsentRejections = new ArrayList<>();
  private int usedSlotCount;
  private long receivedBatchCount;
  private long durableBatchCount;
  private long lastWriteSequence;
  private long pingCount;
  private long silentTicks;
  private long ticksSinceAcknowledgement;
  private boolean paused;
  private boolean readersReleased;

  LeaderStream(
      PeerContext context,
      FollowerReplicas replicas,
      FollowedRanges followedRanges,
      RpcChannel channel,
      BrokerIdentity leader) {
    this.followedRanges = followedRanges;
    offsetFeed = new OffsetFeed(channel);
    this.context = context;
    this.replicas = replicas;
    this.channel = channel;
    this.leader = leader;
    acknowledgementTask = new CoalescedTask(context.getEventLoop(), this::sendAcknowledgement);
  }

  BrokerIdentity getLeader() {
    return leader;
  }

  long getSilentTicks() {
    return silentTicks;
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  void close() {
    channel.close();
  }

  /** Returns whether the connection carries segments, and frames arrive on time. */
  boolean isReceiving() {
    return channel.isOpen()
        && usedSlotCount > 0
        && silentTicks < context.timeouts().getSuspicionTicks();
  }

  boolean isPublishing() {
    return offsetFeed.isPublishing();
  }

  /** See {@link OffsetFeed#awaitPublishing}. A silent leader ends the wait too. */
  void awaitPublishing(Runnable callback) {
    offsetFeed.awaitPublishing(callback);
  }

  /** Returns the replicas of this connection that are not fenced. */
  Stream<FollowerReplica> streamReplicas() {
    return replicasBySlot.stream().filter(Objects::nonNull);
  }

  void handleFrame(ByteBuf payload) {
    silentTicks = 0;

    if (!context.isStoreWritable()) {
      channel.close();
      return;
    }
    long previousBatchCount = receivedBatchCount;
    while (payload.isReadable() && channel.isOpen()) {
      handleEntry(payload);
    }
    if (receivedBatchCount > previousBatchCount) {
      unsyncedFrames.add(new UnsyncedFrame(receivedBatchCount, lastWriteSequence));
      onStoreChange();
    }
  }

  /** Acknowledges what has become durable, and applies the store's backpressure. */
  void onStoreChange() {
    if (!context.isStoreWritable()) {
      // The leader then rolls every segment of this connection to other brokers.
      channel.close();
      return;
    }
    SegmentStore store = context.loop().store();
    long previousBatchCount = durableBatchCount;
    while (!unsyncedFrames.isEmpty()
        && unsyncedFrames.element().writeSequence() <= store.getDurableSequence()) {
      durableBatchCount = unsyncedFrames.remove().batchCount();
    }
    if (durableBatchCount > previousBatchCount) {
      sendAcknowledgement();
    }
    setPaused(store.isBacklogged() && !unsyncedFrames.isEmpty());
  }

  void onTick() {
    checkReaders();
    if (usedSlotCount == 0) {
      return;
    }
    if (!paused || !channel.isOpen()) {
      silentTicks++;
    }
    // Heartbeats stop when frames do, so that the leader also notices a one-way partition.
    if (++ticksSinceAcknowledgement >= context.timeouts().getFollowerHeartbeatTicks()
        && isReceiving()) {
      sendAcknowledgement();
    }
  }

  /** Stops accepting batches for a replica. The next acknowledgement tells the leader. */
  void fenceReplica(FollowerReplica replica) {
    if (!replica.fenced) {
      replica.fenced = true;
      replicasBySlot.set(replica.slot, null);
      rejectSegment(replica.segmentId);
      followedRanges.releaseReaders(replica);
    }
  }

  /** Sends the readers elsewhere once this connection no longer keeps their ranges current. */
  private void checkReaders() {
    boolean cutOff =
        !channel.isOpen() || silentTicks >= context.timeouts().getReaderRedirectTicks();
    if (cutOff && !readersReleased) {
      streamReplicas().forEach(followedRanges::releaseReaders);
    }
    readersReleased = cutOff;
    if (!isReceiving()) {
      offsetFeed.runCallbacks();
    }
  }

  private void handleEntry(ByteBuf payload) {
    Frames.requireReadable(payload, ReplicationFrames.ENTRY_HEADER_BYTES, "entry header");
    int type = payload.readByte();
    int slot = payload.readInt();
    switch (type) {
      case ReplicationFrames.BATCH -> {
        applyCommitNotice(findReplica(slot), payload);
        storeBatch(findReplica(slot), payload);
      }
      case ReplicationFrames.BARE_BATCH -> storeBatch(findReplica(slot), payload);
      case ReplicationFrames.COMMIT -> applyCommitNotice(findReplica(slot), payload);
      case ReplicationFrames.START -> applyStartOffset(findReplica(slot), payload);
      case ReplicationFrames.PUBLISHED -> offsetFeed.markPublishing();
      case ReplicationFrames.OPEN ->
          openSlot(slot, Frames.readMessage(payload, OpenReplica.parser()));
      case ReplicationFrames.SEAL -> {
        AppliedSeal seal = Frames.readMessage(payload, AppliedSeal.parser());
        closeSlot(slot);
        replicas.applySeal(seal);
      }
      case ReplicationFrames.DETACH -> closeSlot(slot);
      case ReplicationFrames.PING -> {
        pingCount++;
        acknowledgementTask.requestRun();
      }
      default -> throw new MalformedDataException("entry type=" + type + " is unknown");
    }
  }

  private static void applyCommitNotice(@Nullable FollowerReplica replica, ByteBuf payload) {
    long commitOffset = readOffset(payload);
    if (replica != null) {
      replica.applyCommitNotice(commitOffset);
    }
  }

  private static void applyStartOffset(@Nullable FollowerReplica replica, ByteBuf payload) {
    long startOffset = readOffset(payload);
    if (replica != null) {
      replica.startOffset = Math.max(replica.startOffset, startOffset);
    }
  }

  private static long readOffset(ByteBuf payload) {
    Frames.requireReadable(payload, Long.BYTES, "offset");
    return payload.readLong();
  }

  private void storeBatch(@Nullable FollowerReplica replica, ByteBuf payload) {
    Frames.readVerifiedBatch(payload, batch);
    if (replica != null && replica.stored.isDeleted()) {
      replicas.fenceSegment(replica.segmentId);
    } else if (replica != null) {
      lastWriteSequence = replica.appendBatch(batch, context.ticker());
    }
    receivedBatchCount++;
  }

  private void openSlot(int slot, OpenReplica request) {
    SegmentInfo info = request.getState().getActiveSegment();
    if (info.getReplicasList().indexOf(context.loop().identity()) < 1
        || !info.getReplicas(0).equals(leader)) {
      // The leader addresses another incarnation, for every segment of this connection.
      channel.close();
      return;
    }
    if (slot == replicasBySlot.size()) {
      replicasBySlot.add(null);
    }
    if (findReplica(slot) != null) {
      throw new MalformedDataException("slot=" + slot + " is opened twice");
    }
    usedSlotCount++;
    context.ticker().requestTick();
    var segmentId = new SegmentId(RangeId.fromKey(request.getRange()), info.getEpoch());
    FollowerReplica replica = replicas.openReplica(segmentId, request.getState(), this, slot);
    replicasBySlot.set(slot, replica);
    if (replica == null) {
      rejectSegment(segmentId);
    }
  }

  private void closeSlot(int slot) {
    FollowerReplica replica = findReplica(slot);
    usedSlotCount--;
    if (replica != null) {
      replica.fenced = true;
      replicasBySlot.set(slot, null);
      followedRanges.releaseReaders(replica);
      replicas.fenceSegment(replica.segmentId);
    }
  }

  private @Nullable FollowerReplica findReplica(int slot) {
    if (slot < 0 || slot >= replicasBySlot.size()) {
      throw new MalformedDataException(
          "slot=%d is outside [0, %d)".formatted(slot, replicasBySlot.size()));
    }
    return replicasBySlot.get(slot);
  }

  private void rejectSegment(SegmentId segmentId) {
    if (channel.isOpen()) {
      unsentRejections.add(segmentId);
      acknowledgementTask.requestRun();
    }
  }

  private void sendAcknowledgement() {
    if (!channel.isOpen()) {
      return;
    }
    ByteBuf frame =
        channel.allocateMessage(
            MessageType.REPLICATE_ACKNOWLEDGEMENT, ReplicationFrames.ACKNOWLEDGEMENT_HEADER_BYTES);
    frame.writeLong(durableBatchCount).writeLong(pingCount);
    for (SegmentId segmentId : unsentRejections) {
      Frames.writeMessage(frame, segmentId.toKey());
    }
    unsentRejections.clear();
    ticksSinceAcknowledgement = 0;
    channel.sendMessage(frame);
  }

  private void setPaused(boolean shouldPause) {
    if (shouldPause && !paused) {
      channel.pauseReading();
    } else if (paused && !shouldPause) {
      channel.resumeReading();
    }
    paused = shouldPause;
  }
}
