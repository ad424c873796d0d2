package io.seglog.replication.leader;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.replication.fairness.TenantReport;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.replication.peer.Timeouts;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.storage.SegmentStore;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a {@link FollowerLink}. It packs each round's entries into one frame, matches
 * acknowledgements to them, and detects that the follower is silent or lags.
 */
final class LinkConnection {
  private static final int MIN_FRAME_BYTES = 1 << 10;
  private static final int MAX_FRAME_BYTES = 128 << 10;

  /** A follower slows producers only if it has acknowledged an entry within this time. */
  static final int PROGRESS_TICKS = 2;

  private record RoundTrip(long pingCount, Runnable callback) {}

  /** The connection had sent {@code entryCount} entries by {@code tick}. */
  private record SendMark(long tick, long entryCount) {}

  /** A frame that may leave once the local store is durable through {@code writeSequence}. */
  private record ClosedFrame(ByteBuf frame, long writeSequence, long entryCount) {}

  private final PeerContext context;
  private final WritePipeline pipeline;
  private final FollowerLink link;
  private final RpcChannel channel;
  private final CoalescedTask flushTask;
  private final Queue<ClosedFrame> closedFrames = new ArrayDeque<>();
  private final Queue<SentEntry> unacknowledgedEntries = new ArrayDeque<>();
  private final Queue<SendMark> sendMarks = new ArrayDeque<>();
  private final Queue<RoundTrip> roundTrips = new ArrayDeque<>();

  /** Null until the follower has a reader. */
  private @Nullable CommitNotices commitNotices;

  private @Nullable ByteBuf frame;
  private int checksumIndex;
  private int frameCapacityBytes = MIN_FRAME_BYTES;
  private long requiredWriteSequence;
  private long closedFrameBytes;
  private long sentEntryCount;
  private long acknowledgedEntryCount;
  private long unacknowledgedBytes;

  /** The entry count through the last entry for which no other follower can substitute. */
  private long soleEntryCount;

  /** The entry count at the end of the frame whose round trip is being measured. */
  private long timedEntryCount;

  private long timedFrameNanos;
  private long sentPingCount;
  private boolean frameHasPing;
  private long silentTicks;
  private long ticksSinceProgress;
  private long ticksSinceFrame;

  /** Ticks without an acknowledged entry, in which appends waited for this follower alone. */
  private long soleStallTicks;

  private @Nullable TenantReport sentReport;
  private boolean throttling;
  private boolean established;
  private boolean closed;

  LinkConnection(
      PeerContext context, WritePipeline pipeline, FollowerLink link, RpcChannel channel) {
    this.context = context;
    this.pipeline = pipeline;
    this.link = link;
    this.channel = channel;
    flushTask = new CoalescedTask(pipeline.getFrameExecutor(), this::flushFrame);
  }

  FollowerLink getLink() {
    return link;
  }

  /** Returns whether the follower has answered the handshake. No frame leaves before that. */
  boolean isEstablished() {
    return established;
  }

  void markEstablished() {
    established = true;
    silentTicks = 0;
    sendClosedFrames();
  }

  boolean isPublishing() {
    return commitNotices != null;
  }

  boolean isFollowerSuspected() {
    return silentTicks >= context.timeouts().getSuspicionTicks();
  }

  boolean isAwaitingFollower() {
    return !unacknowledgedEntries.isEmpty() || !roundTrips.isEmpty();
  }

  /** Returns the frame, with capacity for the {@code payloadBytes} that the caller must write. */
  ByteBuf startEntry(int type, int slot, int payloadBytes) {
    return reserveBytes(ReplicationFrames.ENTRY_HEADER_BYTES + payloadBytes)
        .writeByte(type)
        .writeInt(slot);
  }

  /** Like {@link #startEntry(int, int, int)}, for a type that the follower acknowledges. */
  ByteBuf startEntry(int type, int slot, int payloadBytes, SentEntry entry) {
    ByteBuf current = startEntry(type, slot, payloadBytes);
    unacknowledgedEntries.add(entry);
    unacknowledgedBytes += entry.getBatchBytes();
    return current;
  }

  static int measureMessageBytes(MessageLite message) {
    return Integer.BYTES + message.getSerializedSize();
  }

  /** Delays the last entry, and so all later ones, until every local write so far is durable. */
  void requireLocalSync() {
    requiredWriteSequence = pipeline.getLastWriteSequence();
    soleEntryCount = countEntries();
  }

  void startPublishing() {
    if (commitNotices == null) {
      commitNotices = new CommitNotices(context, link, this);
    }
  }

  void publishCommitOffset(ReplicatedSegment segment) {
    if (commitNotices != null) {
      commitNotices.addSegment(segment);
    }
  }

  /** Starts a frame without entries. Returns false if one is about to be sent anyway. */
  boolean requestFrame() {
    boolean needed = frame == null && !closed;
    if (needed) {
      reserveBytes(0);
    }
    return needed;
  }

  /**
   * Runs {@code callback} once every rejection that the follower made before this call has been
   * applied, or the connection has ended.
   */
  void awaitRoundTrip(Runnable callback) {
    if (!frameHasPing) {
      startEntry(ReplicationFrames.PING, 0, 0);
      frameHasPing = true;
      sentPingCount++;
    }
    roundTrips.add(new RoundTrip(sentPingCount, callback));
  }

  void handleAcknowledgement(ByteBuf payload) {
    Frames.requireReadable(
        payload, ReplicationFrames.ACKNOWLEDGEMENT_HEADER_BYTES, "acknowledgement");
    long durableEntryCount = payload.readLong();
    long pingCount = payload.readLong();
    context.sharing().recordFollowerFlags(payload.readInt());
    if (durableEntryCount > sentEntryCount) {
      throw new MalformedDataException(
          "durableEntryCount=%d exceeds sentEntryCount=%d"
              .formatted(durableEntryCount, sentEntryCount));
    }
    silentTicks = 0;
    // Rejections come first, because the counts include the entries that the follower discarded.
    while (payload.isReadable()) {
      link.applyRejection(SegmentId.fromKey(Frames.readMessage(payload, SegmentKey.parser())));
    }
    if (acknowledgedEntryCount < timedEntryCount && timedEntryCount <= durableEntryCount) {
      pipeline.getPacer().recordRoundTrip(timedFrameNanos);
      reportRoundTrip();
    }
    while (acknowledgedEntryCount < durableEntryCount && !closed) {
      SentEntry entry = unacknowledgedEntries.remove();
      acknowledgedEntryCount++;
      unacknowledgedBytes -= entry.getBatchBytes();
      ticksSinceProgress = 0;
      soleStallTicks = 0;
      entry.onAcknowledged(link);
    }
    completeRoundTrips(pingCount);
    updateThrottling();
  }

  /** Sends the loop's latest report of tenants, unless the follower has it. */
  @SuppressWarnings("ReferenceEquality") // The reports of two periods may be equal.
  void announceTenants() {
    TenantReport report = context.sharing().getReport();
    if (report != null && report != sentReport) {
      sentReport = report;
      report.writeTo(
          startEntry(ReplicationFrames.TENANTS, report.costs().size(), report.getSizeBytes()));
    }
  }

  /** Returns the write sequence through which no batch waits for a responsive follower. */
  long getReplicatedSequence() {
    if (isFollowerResponsive()) {
      for (SentEntry entry : unacknowledgedEntries) {
        if (entry instanceof PendingAppend append) {
          return append.writeSequence - 1;
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** Sends the frames whose local writes are durable. */
  void sendClosedFrames() {
    long durableSequence = context.loop().store().getDurableSequence();
    while (established
        && !closedFrames.isEmpty()
        && closedFrames.element().writeSequence() <= durableSequence) {
      ClosedFrame next = closedFrames.remove();
      closedFrameBytes -= next.frame().writerIndex();
      channel.sendMessage(next.frame());
      ticksSinceFrame = 0;
      sentEntryCount = next.entryCount();
      if (timedEntryCount <= acknowledgedEntryCount) {
        timedEntryCount = sentEntryCount;
        timedFrameNanos = getNanoTime();
      }
    }
  }

  /** Returns why the connection must end, or null. An {@code idle} follower sends nothing. */
  @Nullable String onTick(boolean idle) {
    ticksSinceProgress++;
    updateThrottling();
    if (idle) {
      silentTicks = 0;
      return null;
    }
    if (established && ++ticksSinceFrame >= getHeartbeatTicks()) {
      ticksSinceFrame = 0;
      channel.sendMessage(channel.allocateMessage(MessageType.REPLICATE, 0));
    }
    return checkFollower();
  }

  /** Discards all entries. The caller then updates its segments, and ends the round trips. */
  void close() {
    closed = true;
    channel.close();
    flushFrame();
    closedFrames.forEach(closedFrame -> closedFrame.frame().release());
    closedFrames.clear();
    unacknowledgedEntries.forEach(SentEntry::onDiscarded);
    unacknowledgedEntries.clear();
    unacknowledgedBytes = 0;
    updateThrottling();
  }

  void completeRoundTrips(long pingCount) {
    while (!roundTrips.isEmpty() && roundTrips.element().pingCount() <= pingCount) {
      roundTrips.remove().callback().run();
    }
  }

  private long getHeartbeatTicks() {
    Timeouts timeouts = context.timeouts();
    return ticksSinceProgress >= timeouts.getQuietTicks() && !isAwaitingFollower()
        ? timeouts.getFollowerHeartbeatTicks()
        : timeouts.getLeaderHeartbeatTicks();
  }

  private @Nullable String checkFollower() {
    Timeouts timeouts = context.timeouts();
    int slowdown = context.loop().membership().getFailoverSlowdown();
    long silenceLimitTicks =
        soleEntryCount > acknowledgedEntryCount
            ? timeouts.getSoleFollowerSilenceTicks()
            : timeouts.getFollowerSilenceTicks();
    if (++silentTicks >= silenceLimitTicks * slowdown) {
      return "it is silent";
    }
    if (soleEntryCount > acknowledgedEntryCount
        && ++soleStallTicks >= timeouts.getFollowerSilenceTicks() * slowdown) {
      return "appends wait for it or for the local disk, and none has committed";
    }
    if (acknowledgedEntryCount < timedEntryCount) {
      reportRoundTrip();
    }
    if (measureLagTicks() >= timeouts.getFollowerLagTicks() * slowdown) {
      return "it lags by unacknowledgedBytes=" + unacknowledgedBytes;
    }
    SegmentStore.Health health = context.loop().store().getHealth();
    if (established
        && !closedFrames.isEmpty()
        && (health == SegmentStore.Health.HUNG || health == SegmentStore.Health.FAILED)) {
      // The seals of this broker's segments would wait behind those frames.
      return "its frames wait for the local store, which has health=" + health;
    }
    if (isFollowerSuspected()) {
      context.health().reportSilence(link.getFollower());
    }
    return null;
  }

  private void reportRoundTrip() {
    context.health().reportRoundTrip(link.getFollower(), getNanoTime() - timedFrameNanos);
  }

  /** Returns the age of the oldest unacknowledged entry. */
  private long measureLagTicks() {
    long tick = context.ticker().getTick();
    sendMarks.add(new SendMark(tick, sentEntryCount));
    while (!sendMarks.isEmpty() && sendMarks.element().entryCount() <= acknowledgedEntryCount) {
      sendMarks.remove();
    }
    return sendMarks.isEmpty() ? 0 : tick - sendMarks.element().tick();
  }

  private long getNanoTime() {
    return context.loop().environment().clock().getNanoTime();
  }

  private long countEntries() {
    return acknowledgedEntryCount + unacknowledgedEntries.size();
  }

  /**
   * At saturation the slowest follower falls behind without limit, since the other two replicas
   * commit. Holding its link would leave two copies for good, so it slows the producers instead. A
   * follower that makes no progress must stall nobody, and is held at the byte or time limit.
   */
  private void updateThrottling() {
    boolean shouldThrottle =
        unacknowledgedBytes > pipeline.getBackpressureBytes() && isFollowerResponsive();
    if (throttling != shouldThrottle) {
      throttling = shouldThrottle;
      pipeline.addThrottlingLinks(shouldThrottle ? 1 : -1);
    }
  }

  private boolean isFollowerResponsive() {
    return ticksSinceProgress < PROGRESS_TICKS
        && !context.loop().membership().isDegraded(link.getFollower().getBrokerId());
  }

  /** Returns a frame with capacity for {@code sizeBytes}, so that growing it never copies. */
  private ByteBuf reserveBytes(int sizeBytes) {
    ByteBuf current = frame;
    if (current == null || current.writableBytes() < sizeBytes) {
      flushFrame();
      current =
          channel.allocateMessage(
              MessageType.REPLICATE,
              Math.max(ReplicationFrames.CHECKSUM_BYTES + sizeBytes, frameCapacityBytes));
      checksumIndex = current.writerIndex();
      frame = current.writeInt(0);
      flushTask.requestRun();
    }
    return current;
  }

  private void flushFrame() {
    ByteBuf current = frame;
    if (current == null) {
      return;
    }
    frame = null;
    frameHasPing = false;
    if (closed) {
      current.release();
      return;
    }
    if (commitNotices != null) {
      commitNotices.writeEntries(current);
    }
    current.setInt(
        checksumIndex,
        ReplicationFrames.computeChecksum(
            current, checksumIndex + ReplicationFrames.CHECKSUM_BYTES));
    frameCapacityBytes = Math.clamp(2L * current.writerIndex(), MIN_FRAME_BYTES, MAX_FRAME_BYTES);
    closedFrameBytes += current.writerIndex();
    closedFrames.add(new ClosedFrame(current, requiredWriteSequence, countEntries()));
    sendClosedFrames();
    updateThrottling();
    if (closedFrameBytes + channel.getUnsentBytes() > pipeline.getLimitBytes()) {
      // The close listener runs later. Holding the link here could interrupt an append.
      channel.close();
    }
  }
}
