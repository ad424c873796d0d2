package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.AppliedSeal;
import io.seglog.protocol.message.OpenReplica;
import io.seglog.replication.peer.ReplicationFrames;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows of the replicas of an {@link ActiveSegment}, and which of them count toward
 * a commit. It is a superclass, and has fields instead of arrays, because each further object would
 * cost each append a cache miss. Bit i of a mask stands for replica i, and the leader is replica 0.
 *
 * <p>When one of two followers stops streaming, the other becomes the sole follower, by the rules
 * in docs/internals/rules/links.md.
 */
abstract sealed class ReplicatedSegment permits ActiveSegment {
  private static final int LOCAL_BIT = 1;
  private static final int FIRST_BIT = 2;
  private static final int SECOND_BIT = 4;
  private static final int QUORUM_SIZE = 2;

  final WritePipeline pipeline;
  final RangeLeaderStateMachine range;
  final StoredSegment stored;

  /** The segment was admitted beyond a limit, to end transactions. It takes no records. */
  final boolean markersOnly;

  long endOffset;
  long commitOffset;
  boolean frozen;

  private final FollowerLink firstLink;
  private final @Nullable FollowerLink secondLink;
  private int firstSlot;
  private int secondSlot;
  private long localDurableOffset;
  private long firstDurableOffset;
  private long secondDurableOffset;

  /** The followers that are not lost for good. Only their acknowledgements mean anything. */
  private int liveMask;

  /** The live followers that have been sent every batch, and get each new one. */
  private int streamingMask;

  /** The follower that may hold a {@code SOLE} mark, or 0. The other one does not count. */
  private int soleBit;

  /** The followers whose link has a commit notice to send. */
  private int unpublishedMask;

  /** A later {@code SOLE} entry cancels the confirmation of an earlier {@code REVOKE}. */
  private int soleEntryCount;

  /** The bytes that a follower is not known to have, and will not get with the stream. */
  private long missedBytes;

  ReplicatedSegment(
      WritePipeline pipeline,
      RangeLeaderStateMachine range,
      StoredSegment stored,
      List<FollowerLink> links,
      boolean markersOnly) {
    this.markersOnly = markersOnly;
    this.pipeline = pipeline;
    this.range = range;
    this.stored = stored;
    endOffset = stored.getBaseOffset();
    commitOffset = endOffset;
    localDurableOffset = endOffset;
    firstDurableOffset = endOffset;
    secondDurableOffset = endOffset;
    firstLink = links.getFirst();
    secondLink = links.size() > 1 ? links.getLast() : null;
  }

  /** Commits the batch at {@code commitOffset}. */
  abstract void commitNextBatch();

  /** Opens the segment on its followers, of which at least one has a streaming link. */
  final void openReplicas(OpenReplica request) {
    firstSlot = firstLink.openSlot(this, request);
    secondSlot = secondLink == null ? -1 : secondLink.openSlot(this, request);
    for (FollowerLink link : listLinks()) {
      liveMask |= getBit(link);
      streamingMask |= link.isStreaming() ? getBit(link) : 0;
    }
    if (request.getState().getActiveSegment().getOpensWithSoleFollower()) {
      // The OPEN entry is the mark.
      soleBit = FIRST_BIT;
    } else if (streamingMask != liveMask) {
      declareSoleFollower();
    }
  }

  /** Records that a follower which has missed no batch has acknowledged the opening. */
  void onFollowerOpened(FollowerLink link) {
    if (soleBit != getBit(link)) {
      revokeSoleFollower();
    }
  }

  SegmentId getSegmentId() {
    return stored.getSegmentId();
  }

  StoredSegment getStored() {
    return stored;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getCommitOffset() {
    return commitOffset;
  }

  long getRangeStartOffset() {
    return range.getStartOffset();
  }

  List<FollowerLink> listLinks() {
    return secondLink == null ? List.of(firstLink) : List.of(firstLink, secondLink);
  }

  int getSlot(FollowerLink link) {
    return link.equals(firstLink) ? firstSlot : secondSlot;
  }

  /** Returns false if only a roll can replace the follower, and true also while it is held. */
  boolean isLive(FollowerLink link) {
    return (liveMask & getBit(link)) != 0;
  }

  boolean needsCatchUp(FollowerLink link) {
    return !frozen && isLive(link) && !isStreaming(link);
  }

  /** Returns the bytes that have no third replica, apart from those in flight. */
  long getTwoCopyBytes() {
    long sizeBytes = stored.getSizeBytes();
    return secondLink == null ? sizeBytes : Math.clamp(missedBytes, 0, sizeBytes);
  }

  void addMissedBytes(int deltaBytes) {
    missedBytes += deltaBytes;
  }

  /** Returns the replicas that have acknowledged every committed batch. */
  int getCompleteReplicaMask() {
    if (commitOffset == stored.getBaseOffset()) {
      return 0;
    }
    return (localDurableOffset >= commitOffset ? LOCAL_BIT : 0)
        | (firstDurableOffset >= commitOffset ? FIRST_BIT : 0)
        | (secondDurableOffset >= commitOffset ? SECOND_BIT : 0);
  }

  /** Returns whether enough replicas remain to commit another batch. */
  boolean canCommit() {
    return Integer.bitCount(getCountedMask()) + (pipeline.isStoreWritable(markersOnly) ? 1 : 0)
        >= QUORUM_SIZE;
  }

  /** Writes the next batch to the local store and to the followers. */
  final void sendToReplicas(BatchView batch, PendingAppend append) {
    pipeline.trackLocalWrite(append, stored.appendBatch(batch));
    sendToFollower(firstLink, FIRST_BIT, firstSlot, batch, append);
    if (secondLink != null) {
      sendToFollower(secondLink, SECOND_BIT, secondSlot, batch, append);
    }
  }

  void onLocalDurable(long durableOffset) {
    localDurableOffset = durableOffset;
    advanceCommitOffset();
  }

  void onFollowerDurable(FollowerLink link, long durableOffset) {
    int bit = getBit(link) & liveMask;
    if (bit == FIRST_BIT) {
      firstDurableOffset = durableOffset;
    } else if (bit == SECOND_BIT) {
      secondDurableOffset = durableOffset;
    }
    advanceCommitOffset();
  }

  /** Continues without a follower until its link has resumed and sent what it missed. */
  void suspendFollower(FollowerLink link) {
    if (stopStreaming(link) && !frozen && !canCommit()) {
      range.onReplicaLoss();
    }
  }

  /** Stops using a follower whose link has ended, or which has rejected this segment. */
  void loseFollower(FollowerLink link) {
    if (isLive(link)) {
      liveMask &= ~getBit(link);
      stopStreaming(link);
      if (!frozen) {
        range.onReplicaLoss();
      }
    }
  }

  /** Records that a catch-up has sent every batch. */
  void resumeStreaming(FollowerLink link) {
    streamingMask |= getBit(link);
  }

  /** Records the durable end of a catch-up, and asks the sole follower to drop its mark. */
  void onFollowerCurrent(FollowerLink link, long durableOffset) {
    onFollowerDurable(link, durableOffset);
    revokeSoleFollower();
  }

  private void revokeSoleFollower() {
    if (frozen || soleBit == 0 || Integer.bitCount(streamingMask) < 2) {
      return;
    }
    missedBytes = 0;
    FollowerLink sole = getLink(soleBit);
    int expectedSoleEntryCount = soleEntryCount;
    sole.getConnection()
        .startEntry(
            ReplicationFrames.REVOKE,
            getSlot(sole),
            0,
            _ -> {
              if (isLive(sole) && soleEntryCount == expectedSoleEntryCount) {
                soleBit = 0;
                advanceCommitOffset();
              }
            });
  }

  /**
   * Reports whether a counted follower was unfenced after this call. No other broker can have
   * acknowledged an append before then, because a recovery fences that follower or this leader.
   */
  void confirmLeadership(Consumer<Boolean> callback) {
    List<FollowerLink> links = listLinks().stream().filter(this::isCounted).toList();
    if (links.isEmpty()) {
      callback.accept(false);
    }
    var unansweredLinks = new ArrayList<>(links);
    for (FollowerLink link : links) {
      link.getConnection()
          .awaitRoundTrip(() -> {
            boolean confirmed = !frozen && isCounted(link);
            if (unansweredLinks.remove(link) && (confirmed || unansweredLinks.isEmpty())) {
              unansweredLinks.clear();
              callback.accept(confirmed);
            }
          });
    }
  }

  /**
   * Tells the followers that the leader has given up the segment, so that they ask the shard about
   * it, and recover it if it is still active.
   */
  void detachFollowers() {
    listLinks().forEach(link -> closeSlot(link, null));
    // The links no longer apply rejections, and their acknowledgements count discarded batches.
    liveMask = 0;
  }

  /** Passes the applied seal to the link to a follower. Returns false if there is no such link. */
  boolean trySendSeal(int replicaIndex, AppliedSeal seal) {
    return closeSlot(listLinks().get(replicaIndex - 1), seal);
  }

  void publishStartOffset() {
    listLinks().forEach(this::publishStartOffset);
  }

  void publishOffsets(FollowerLink link) {
    publishStartOffset(link);
    if (isStreaming(link)) {
      link.getConnection().publishCommitOffset(this);
    }
  }

  /** Records that {@code link} has a commit notice to send. Returns false if it already had one. */
  boolean markUnpublished(FollowerLink link) {
    int previousMask = unpublishedMask;
    unpublishedMask |= getBit(link);
    return unpublishedMask != previousMask;
  }

  /** Returns whether {@code link} had a commit notice to send. */
  boolean clearUnpublished(FollowerLink link) {
    int previousMask = unpublishedMask;
    unpublishedMask &= ~getBit(link);
    return unpublishedMask != previousMask;
  }

  /** Tells the streaming followers about a new commit offset. */
  final void publishCommitOffset() {
    if ((streamingMask & FIRST_BIT) != 0) {
      firstLink.getConnection().publishCommitOffset(this);
    }
    if (secondLink != null && (streamingMask & SECOND_BIT) != 0) {
      secondLink.getConnection().publishCommitOffset(this);
    }
  }

  private void publishStartOffset(FollowerLink link) {
    LinkConnection connection = link.getConnection();
    if (isStreaming(link) && connection.isPublishing()) {
      connection
          .startEntry(ReplicationFrames.START, getSlot(link), Long.BYTES)
          .writeLong(getRangeStartOffset());
    }
  }

  private void sendToFollower(
      FollowerLink link, int bit, int slot, BatchView batch, PendingAppend append) {
    if ((streamingMask & bit) == 0) {
      missedBytes += append.sizeBytes;
      link.countMissedBytes(append.sizeBytes);
      return;
    }
    link.sendBatch(slot, commitOffset, batch, append);
    if (soleBit == bit) {
      link.getConnection().requireLocalSync();
    }
  }

  private void advanceCommitOffset() {
    long quorumOffset = computeQuorumOffset();
    while (commitOffset < quorumOffset && !frozen) {
      commitNextBatch();
    }
  }

  /** Returns the highest offset that two counted replicas have made durable. */
  private long computeQuorumOffset() {
    if (soleBit != 0) {
      return Math.min(
          localDurableOffset, soleBit == FIRST_BIT ? firstDurableOffset : secondDurableOffset);
    }
    return Math.clamp(
        localDurableOffset,
        Math.min(firstDurableOffset, secondDurableOffset),
        Math.max(firstDurableOffset, secondDurableOffset));
  }

  /** Returns false if the follower was not streaming. */
  private boolean stopStreaming(FollowerLink link) {
    if (!isStreaming(link)) {
      return false;
    }
    streamingMask &= ~getBit(link);
    clearUnpublished(link);
    if (!frozen && canCommit()) {
      declareSoleFollower();
    } else {
      // A pending confirmation of a REVOKE must not count a follower that is behind.
      soleEntryCount++;
    }
    return true;
  }

  /** Marks the one streaming follower, which has been sent every batch. */
  private void declareSoleFollower() {
    soleBit = streamingMask;
    soleEntryCount++;
    FollowerLink sole = getLink(soleBit);
    sole.getConnection().startEntry(ReplicationFrames.SOLE, getSlot(sole), 0);
    sole.getConnection().requireLocalSync();
  }

  private boolean closeSlot(FollowerLink link, @Nullable AppliedSeal seal) {
    streamingMask &= ~getBit(link);
    clearUnpublished(link);
    return link.closeSlot(this, seal);
  }

  /** Returns the streaming followers whose acknowledgements count toward a commit. */
  private int getCountedMask() {
    return soleBit == 0 ? streamingMask : streamingMask & soleBit;
  }

  private boolean isCounted(FollowerLink link) {
    return (getCountedMask() & getBit(link)) != 0;
  }

  private boolean isStreaming(FollowerLink link) {
    return (streamingMask & getBit(link)) != 0;
  }

  private int getBit(FollowerLink link) {
    return link.equals(firstLink) ? FIRST_BIT : SECOND_BIT;
  }

  private FollowerLink getLink(int bit) {
    return bit == FIRST_BIT ? firstLink : requireNonNull(secondLink);
  }
}
