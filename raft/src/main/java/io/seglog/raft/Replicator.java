package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.AppendEntriesResponse;
import io.seglog.protocol.message.raft.AppendRejection;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.SnapshotChunk;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Pipelines the leader's entries, or streams its snapshot, to one other member. */
final class Replicator {
  private static final int CATCH_UP_PART_COUNT = 8;

  /** Gives a catch-up at least 8 KiB per round trip with the broker's options. */
  private static final int MAX_WINDOW_DIVISOR = 256;

  final ReplyWatermark durableIndexes = new ReplyWatermark();
  final ReplyWatermark readRounds = new ReplyWatermark();

  private final LocalMember local;
  private final RaftLog log;
  private final MemberId followerId;
  private long followerIncarnation;

  /** The entries in (windowStartIndex, sentIndex] are in flight. */
  private long windowStartIndex;

  private long sentIndex;

  /** The commit index at the follower's last rejection. */
  private long catchUpEndIndex;

  /** The ReadIndex round of the last heartbeat. A later one would cost entries a second reply. */
  private long sentReadRound;

  private long probeRound;
  private @Nullable RaftSnapshot snapshot;

  /** The chunks of {@code snapshot} that the follower has received. Their memory holds the log. */
  private int releasedChunkCount;

  private long releasedBytes;

  private @Nullable SnapshotChunk dueChunk;
  private boolean heartbeatDue = true;
  private boolean snapshotRequested;
  private boolean rejoinAppended;
  private long unhealthyTicks;

  Replicator(LocalMember local, MemberId followerId) {
    this.local = local;
    this.followerId = followerId;
    log = local.log;
    sentIndex = log.getLastIndex();
    windowStartIndex = sentIndex;
  }

  long getUnhealthyTicks() {
    return unhealthyTicks;
  }

  /** Returns the index after which the follower still needs entries. */
  long getSentIndex() {
    return snapshot != null ? snapshot.getLastIndex() : sentIndex;
  }

  boolean needsSnapshot() {
    return sentIndex < log.getBaseIndex();
  }

  /** Returns the memory that the running snapshot transfer has freed, or nothing if none runs. */
  OptionalLong findReleasedBytes() {
    return snapshot == null ? OptionalLong.empty() : OptionalLong.of(releasedBytes);
  }

  /** Frees the chunks of the running transfer, and continues with those of the next snapshot. */
  void restartTransfer() {
    if (snapshot != null) {
      snapshot = null;
      dueChunk = null;
      requestSnapshot();
    }
  }

  void onTick() {
    unhealthyTicks = local.contacts.isHealthy(followerId) ? 0 : unhealthyTicks + 1;
    if (snapshot != null && local.contacts.findRecentState(followerId) == null) {
      snapshot = null;
    }
  }

  void requestHeartbeat() {
    heartbeatDue = true;
  }

  /** Requests a heartbeat, unless one with {@code readRound} was sent. */
  void requestRound(long readRound) {
    heartbeatDue |= sentReadRound < readRound;
  }

  void handleResponse(RaftMessage message) {
    AppendEntriesResponse response = message.getAppendResponse();
    if (message.getIncarnation() != followerIncarnation) {
      startIncarnation(message.getIncarnation(), response);
    }
    readRounds.recordReply(response.getReadRound(), message.getRecoveryState());
    if (response.hasRejection()) {
      handleRejection(response.getRejection());
      return;
    }
    durableIndexes.recordReply(response.getDurableIndex(), message.getRecoveryState());
    windowStartIndex = Math.max(windowStartIndex, response.getDurableIndex());
    sentIndex = Math.max(sentIndex, response.getMatchIndex());
    if (snapshot != null && sentIndex >= Math.min(snapshot.getLastIndex(), log.getBaseIndex())) {
      snapshot = null;
    }
  }

  /**
   * Returns true once for each incarnation that is not recovered. It does so again after a
   * snapshot, which may have covered the first Rejoin entry.
   */
  boolean claimRejoinEntry(RecoveryState reportedState) {
    boolean isDue = !rejoinAppended && reportedState != RecoveryState.RECOVERED && !needsSnapshot();
    rejoinAppended |= isDue;
    return isDue;
  }

  void sendPendingRequests(long startedReadRound) {
    if (heartbeatDue) {
      sentReadRound = startedReadRound;
    }
    if (dueChunk != null) {
      sendRequest(
          AppendEntriesRequest.newBuilder()
              .setPreviousPosition(dueChunk.getHeader().getLastPosition())
              .setSnapshotChunk(dueChunk));
      dueChunk = null;
    }
    if (!needsSnapshot() && sentIndex < log.getLastIndex()) {
      long windowBytes = computeWindowBytes();
      while (sentIndex < log.getLastIndex()
          && log.getSizeBytes(windowStartIndex, sentIndex) < windowBytes) {
        sendNextEntries(Math.min(windowBytes, local.options.maxAppendBytes()));
      }
    }
    if (heartbeatDue) {
      // The follower rejects this position if an earlier request was lost.
      LogPosition previous = log.getPosition(Math.max(sentIndex, log.getBaseIndex()));
      sendRequest(AppendEntriesRequest.newBuilder().setPreviousPosition(previous));
    }
  }

  /** The log of a restarted follower may have shrunk, so its earlier replies are discarded. */
  private void startIncarnation(long incarnation, AppendEntriesResponse response) {
    if (response.hasRejection()
        && response.getRejection().getHintIndex() < durableIndexes.getHighestValue()) {
      local.driver.countEvent(RaftEvent.FOLLOWER_LOG_REGRESSIONS);
    }
    followerIncarnation = incarnation;
    durableIndexes.clearReplies();
    rejoinAppended = false;
  }

  private void handleRejection(AppendRejection rejection) {
    if (rejection.getProbeRound() != probeRound) {
      return;
    }
    probeRound++;
    catchUpEndIndex = local.getCommitIndex();
    sentIndex = rejection.getHintIndex();
    windowStartIndex = sentIndex;
    if (needsSnapshot()) {
      dueChunk = selectNextChunk(rejection);
      rejoinAppended = false;
    }
  }

  private void requestSnapshot() {
    if (!snapshotRequested) {
      snapshotRequested = true;
      local.requestSnapshot(encoded -> {
        snapshotRequested = false;
        snapshot = needsSnapshot() ? encoded : null;
        releasedChunkCount = 0;
        releasedBytes = 0;
        requestHeartbeat();
      });
    }
  }

  /**
   * The follower rejects each chunk but the last, so exactly one chunk is in flight. Returns null
   * until a snapshot is encoded; the follower then rejects a heartbeat.
   */
  private @Nullable SnapshotChunk selectNextChunk(AppendRejection rejection) {
    if (snapshot == null
        || snapshot.getLastIndex() < log.getBaseIndex()
        || snapshot.countReceivedChunks(rejection) < releasedChunkCount) {
      requestSnapshot();
      return null;
    }
    releasedChunkCount = snapshot.countReceivedChunks(rejection);
    long previousBytes = snapshot.getSizeBytes();
    snapshot = snapshot.releaseChunks(releasedChunkCount);
    releasedBytes += previousBytes - snapshot.getSizeBytes();
    return snapshot.createNextChunk(rejection);
  }

  /**
   * A member applies committed entries in the task that receives them. Unless a quorum needs it, it
   * gets a long log in parts, between which its broker serves appends.
   */
  private long computeWindowBytes() {
    long maxBytes = local.options.getMaxInFlightBytes();
    long endIndex = Math.min(catchUpEndIndex, log.getLastIndex());
    if (sentIndex >= endIndex
        || !local
            .getQuorum()
            .isReached(voter -> voter.equals(followerId) ? null : local.findRecentState(voter))) {
      return maxBytes;
    }
    return Math.clamp(
        log.getSizeBytes(sentIndex, endIndex) / CATCH_UP_PART_COUNT,
        Math.ceilDiv(maxBytes, MAX_WINDOW_DIVISOR),
        maxBytes);
  }

  private void sendNextEntries(long maxBytes) {
    long lastIndex = log.findBatchEndIndex(sentIndex, maxBytes);
    sendRequest(
        AppendEntriesRequest.newBuilder()
            .setPreviousPosition(log.getPosition(sentIndex))
            .addAllEntries(log.listEntries(sentIndex, lastIndex)));
    sentIndex = lastIndex;
  }

  private void sendRequest(AppendEntriesRequest.Builder request) {
    heartbeatDue = false;
    request
        .setCommitIndex(local.getCommitIndex())
        .setReadRound(sentReadRound)
        .setProbeRound(probeRound);
    local.sendMessage(followerId, RaftMessage.newBuilder().setAppendRequest(request));
  }
}
