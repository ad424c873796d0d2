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
import io.seglog.protocol.message.ResumeLinkResponse;
import io.seglog.protocol.message.ResumedReplica;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.fairness.TenantReport;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.replication.peer.Timeouts;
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

/** The follower's end of one link from a leader. It outlives the link's connections. */
final class LeaderStream {
  /** Far more than the segments that one loop can lead. */
  private static final int MAX_SLOT_COUNT = 1 << 24;

  /** The first {@code entryCount} entries are durable once {@code writeSequence} is. */
  private record UnsyncedFrame(long entryCount, long writeSequence) {}

  private final PeerContext context;
  private final FollowerReplicas replicas;
  private final FollowedRanges followedRanges;
  private final BrokerIdentity leader;
  private final long linkId;
  private final CoalescedTask acknowledgementTask;
  private final BatchView batch = new BatchView();

  /** Holds null for a slot that is free, or whose segment is fenced. */
  private final List<@Nullable FollowerReplica> replicasBySlot = new ArrayList<>();

  private final ReplicaPrefetcher prefetcher = new ReplicaPrefetcher(replicasBySlot);
  private final Queue<UnsyncedFrame> unsyncedFrames = new ArrayDeque<>();
  private final List<SegmentId> unsentRejections = new ArrayList<>();
  private RpcChannel channel;
  private OffsetFeed offsetFeed;
  private long lastOpenSequence;
  private int usedSlotCount;
  private long receivedEntryCount;
  private long durableEntryCount;
  private long lastWriteSequence;
  private long pingCount;
  private long silentTicks;
  private long ticksSinceAcknowledgement;
  private long ticksSinceEntry;
  private boolean paused;
  private boolean readersReleased;

  /** Whether the link has carried a batch that is not a marker. */
  private boolean hasRecords;

  LeaderStream(
      PeerContext context,
      FollowerReplicas replicas,
      FollowedRanges followedRanges,
      RpcChannel channel,
      BrokerIdentity leader,
      long linkId) {
    this.linkId = linkId;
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

  long getLinkId() {
    return linkId;
  }

  int getLocalBrokerId() {
    return context.loop().identity().getBrokerId();
  }

  long getLastOpenSequence() {
    return lastOpenSequence;
  }

  /** Continues on a new connection, whose counts start at 0. No earlier frame is processed. */
  void replaceChannel(RpcChannel newChannel) {
    channel.close();
    channel = newChannel;
    OffsetFeed previousFeed = offsetFeed;
    offsetFeed = new OffsetFeed(newChannel);
    unsyncedFrames.clear();
    unsentRejections.clear();
    receivedEntryCount = 0;
    durableEntryCount = 0;
    pingCount = 0;
    silentTicks = 0;
    paused = false;
    usedSlotCount = (int) streamReplicas().count();
    streamReplicas()
        .forEach(replica -> {
          replica.catchingUp = true;
          followedRanges.releaseReaders(replica);
        });
    previousFeed.runCallbacks();
  }

  /**
   * A stream without an opening may replace one that this broker has forgotten, so it counts every
   * opening up to {@code sentOpenSequence} as processed.
   */
  ResumeLinkResponse describeReplicas(long sentOpenSequence) {
    var response =
        ResumeLinkResponse.newBuilder()
            .setLastOpenSequence(lastOpenSequence == 0 ? sentOpenSequence : lastOpenSequence);
    streamReplicas()
        .forEach(replica ->
            response.addReplicas(
                ResumedReplica.newBuilder()
                    .setOpenSequence(replica.openSequence)
                    .setSlot(replica.slot)
                    .setEndOffset(replica.stored.getEndOffset())));
    return response.build();
  }

  long getSilentTicks() {
    return silentTicks;
  }

  /** Returns the silence, less the time by which a quiet leader's heartbeats are further apart. */
  long getAdjustedSilentTicks() {
    Timeouts timeouts = context.timeouts();
    return ticksSinceEntry < timeouts.getQuietTicks()
        ? silentTicks
        : silentTicks - timeouts.getFollowerHeartbeatTicks() + timeouts.getLeaderHeartbeatTicks();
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

  /** A full store continues a link only while that carries nothing but markers. */
  boolean isStoreWritable() {
    return hasRecords ? context.isStoreWritable() : context.isStoreWritableForMarkers();
  }

  void handleFrame(ByteBuf payload) {
    silentTicks = 0;

    if (!isStoreWritable()) {
      channel.close();
      return;
    }
    if (payload.isReadable()) {
      verifyChecksum(payload);
      context.sharing().recordReceivedBytes(payload.readableBytes());
    } else {
      answerHeartbeat();
    }
    long previousEntryCount = receivedEntryCount;
    int prefetchedIndex = 0;
    while (payload.isReadable() && channel.isOpen()) {
      if (payload.readerIndex() >= prefetchedIndex) {
        prefetchedIndex = prefetcher.prefetchReplicas(payload);
      }
      handleEntry(payload);
    }
    if (receivedEntryCount > previousEntryCount) {
      ticksSinceEntry = 0;
      unsyncedFrames.add(new UnsyncedFrame(receivedEntryCount, lastWriteSequence));
      onStoreChange();
    }
  }

  /** Acknowledges what has become durable, and applies the store's backpressure. */
  void onStoreChange() {
    if (!isStoreWritable()) {
      // The resume is refused too, and the leader then rolls the segments to other brokers.
      channel.close();
      return;
    }
    SegmentStore store = context.loop().store();
    long previousEntryCount = durableEntryCount;
    while (!unsyncedFrames.isEmpty()
        && unsyncedFrames.element().writeSequence() <= store.getDurableSequence()) {
      durableEntryCount = unsyncedFrames.remove().entryCount();
    }
    if (durableEntryCount > previousEntryCount) {
      sendAcknowledgement();
    }
    setPaused(store.isBacklogged() && !unsyncedFrames.isEmpty());
  }

  void onTick() {
    checkReaders();
    ticksSinceEntry++;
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

  /** One checksum covers all entries, so the batches are not verified one by one. */
  private static void verifyChecksum(ByteBuf payload) {
    Frames.requireReadable(payload, ReplicationFrames.CHECKSUM_BYTES, "checksum");
    int expectedChecksum = payload.readInt();
    if (ReplicationFrames.computeChecksum(payload, payload.readerIndex()) != expectedChecksum) {
      throw new MalformedDataException(
          "replication frame with sizeBytes=" + payload.readableBytes() + " fails its checksum");
    }
  }

  private void handleEntry(ByteBuf payload) {
    Frames.requireReadable(payload, ReplicationFrames.ENTRY_HEADER_BYTES, "entry header");
    int type = payload.readByte();
    int slot = payload.readInt();
    switch (type) {
      case ReplicationFrames.BATCH -> {
        FollowerReplica replica = findReplica(slot);
        applyCommitNotice(replica, payload);
        storeBatch(replica, payload);
        receivedEntryCount++;
      }
      case ReplicationFrames.BARE_BATCH -> {
        storeBatch(findReplica(slot), payload);
        receivedEntryCount++;
      }
      case ReplicationFrames.MISSED -> {
        storeMissedBatches(slot, payload);
        receivedEntryCount++;
      }
      case ReplicationFrames.CURRENT -> {
        completeCatchUp(findReplica(slot), payload);
        receivedEntryCount++;
      }
      case ReplicationFrames.SOLE -> markSole(findReplica(slot), true);
      case ReplicationFrames.REVOKE -> {
        markSole(findReplica(slot), false);
        receivedEntryCount++;
      }
      case ReplicationFrames.COMMIT -> applyCommitNotice(findReplica(slot), payload);
      case ReplicationFrames.START -> applyStartOffset(findReplica(slot), payload);
      case ReplicationFrames.PUBLISHED -> offsetFeed.markPublishing();
      case ReplicationFrames.OPEN -> {
        openSlot(slot, payload);
        receivedEntryCount++;
      }
      case ReplicationFrames.SEAL -> {
        AppliedSeal seal = Frames.readMessage(payload, AppliedSeal.parser());
        closeSlot(slot);
        replicas.applySeal(seal);
        receivedEntryCount++;
      }
      case ReplicationFrames.TENANTS ->
          context.sharing().recordLeaderReport(TenantReport.readFrom(payload, slot));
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

  private static void completeCatchUp(@Nullable FollowerReplica replica, ByteBuf payload) {
    applyCommitNotice(replica, payload);
    applyStartOffset(replica, payload);
    if (replica != null) {
      replica.catchingUp = false;
    }
  }

  private static void markSole(@Nullable FollowerReplica replica, boolean sole) {
    if (replica != null) {
      replica.sole = sole;
    }
  }

  private static long readOffset(ByteBuf payload) {
    Frames.requireReadable(payload, Long.BYTES, "offset");
    return payload.readLong();
  }

  private void storeMissedBatches(int slot, ByteBuf payload) {
    Frames.requireReadable(payload, Integer.BYTES, "size of missed batches");
    int sizeBytes = payload.readInt();
    Frames.requireReadable(payload, sizeBytes, "missed batches");
    ByteBuf batches = payload.readSlice(sizeBytes);
    while (batches.isReadable() && channel.isOpen()) {
      storeBatch(findReplica(slot), batches);
    }
  }

  private void storeBatch(@Nullable FollowerReplica replica, ByteBuf payload) {
    Frames.readBatch(payload, batch);
    if (!hasRecords && !batch.isControl()) {
      hasRecords = true;
      if (!isStoreWritable()) {
        channel.close();
        return;
      }
    }
    if (replica != null && replica.stored.isDeleted()) {
      replicas.fenceSegment(replica.segmentId);
    } else if (replica != null) {
      lastWriteSequence = replica.appendBatch(batch, context.ticker());
    }
  }

  private void openSlot(int slot, ByteBuf payload) {
    Frames.requireReadable(payload, Long.BYTES + 1, "opening");
    long openSequence = payload.readLong();
    boolean catchingUp = payload.readBoolean();
    OpenReplica request = Frames.readMessage(payload, OpenReplica.parser());
    SegmentInfo info = request.getState().getActiveSegment();
    if (info.getReplicasList().indexOf(context.loop().identity()) < 1
        || !info.getReplicas(0).equals(leader)) {
      throw new MalformedDataException("slot=" + slot + " opens a segment of other replicas");
    }
    while (slot >= replicasBySlot.size() && slot < MAX_SLOT_COUNT) {
      replicasBySlot.add(null);
    }
    if (findReplica(slot) != null) {
      throw new MalformedDataException("slot=" + slot + " is opened twice");
    }
    usedSlotCount++;
    lastOpenSequence = openSequence;
    context.ticker().requestTick();
    var segmentId = new SegmentId(RangeId.fromKey(request.getRange()), info.getEpoch());
    FollowerReplica replica =
        replicas.openReplica(segmentId, request.getState(), this, slot, catchingUp);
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
    frame
        .writeLong(durableEntryCount)
        .writeLong(pingCount)
        .writeInt(context.sharing().getBrokerFlags());
    for (SegmentId segmentId : unsentRejections) {
      Frames.writeMessage(frame, segmentId.toKey());
    }
    unsentRejections.clear();
    ticksSinceAcknowledgement = 0;
    channel.sendMessage(frame);
  }

  /** An immediate answer carries TCP's acknowledgement, which would otherwise be another packet. */
  private void answerHeartbeat() {
    if (ticksSinceAcknowledgement > 0) {
      sendAcknowledgement();
      // The next heartbeat precedes the timer, whatever the phase of the leader's ticks.
      ticksSinceAcknowledgement = -1;
    }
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
