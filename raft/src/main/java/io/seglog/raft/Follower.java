package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.AppendEntriesResponse;
import io.seglog.protocol.message.raft.AppendRejection;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.SnapshotChunk;
import io.seglog.protocol.message.raft.SnapshotHeader;
import java.util.ArrayList;
import java.util.List;

/** Receives entries and snapshots from the leader of the current term. */
final class Follower {
  private final LocalMember local;
  private final RaftLog log;
  private final MemberId leaderId;
  private final long leaderIncarnation;
  private final List<ByteString> snapshotChunks = new ArrayList<>();
  private long snapshotIndex;

  /** Starts at 0, because only entries matched with this leader may be committed on its word. */
  private long matchIndex;

  private long readRound;
  private int silentTicks;
  private boolean responseDue;
  private long reportedDurableIndex;
  private RecoveryState reportedState;

  Follower(LocalMember local, MemberId leaderId, long leaderIncarnation) {
    this.local = local;
    this.leaderId = leaderId;
    this.leaderIncarnation = leaderIncarnation;
    log = local.log;
    reportedState = local.getRecoveryState();
  }

  MemberId getLeaderId() {
    return leaderId;
  }

  int getSilentTicks() {
    return silentTicks;
  }

  void onTick() {
    silentTicks++;
  }

  void handleRequest(AppendEntriesRequest request) {
    silentTicks = 0;
    boolean startsReadRound = request.getReadRound() > readRound;
    readRound = Math.max(readRound, request.getReadRound());
    LogPosition previous = request.getPreviousPosition();
    if (request.hasSnapshotChunk()
        && !matchesLog(previous)
        && !receiveChunk(request.getSnapshotChunk())) {
      return;
    }
    if (!matchesLog(previous)) {
      sendRejection(request);
      return;
    }
    matchIndex = Math.max(matchIndex, appendEntries(previous.getIndex(), request.getEntriesList()));
    local.advanceCommitIndex(Math.min(request.getCommitIndex(), matchIndex));
    // Entries are answered once they are durable. A heartbeat does not wait for the disk.
    responseDue |= startsReadRound || request.getEntriesCount() == 0;
  }

  /** Sends one response for all accepted requests and completed writes since the last call. */
  void sendPendingResponse() {
    long durableIndex = Math.min(matchIndex, local.storage.getDurableIndex());
    RecoveryState state = local.getRecoveryState();
    if (responseDue || durableIndex > reportedDurableIndex || state != reportedState) {
      responseDue = false;
      reportedDurableIndex = durableIndex;
      reportedState = state;
      sendResponse(
          AppendEntriesResponse.newBuilder()
              .setMatchIndex(matchIndex)
              .setDurableIndex(durableIndex));
    }
  }

  /** Compacted entries are committed, so they match the log of each leader that can commit. */
  private boolean matchesLog(LogPosition position) {
    return position.getIndex() < log.getBaseIndex() || log.containsPosition(position);
  }

  /** Returns the index of the last entry that now matches the leader's log. */
  private long appendEntries(long previousIndex, List<RaftEntry> entries) {
    long lastMatchedIndex = previousIndex;
    for (RaftEntry entry : entries) {
      long index = lastMatchedIndex + 1;
      if (index > log.getLastIndex()) {
        if (local.isBacklogFull(local.storage.getDurableIndex())) {
          break;
        }
        log.appendEntry(entry);
      } else if (!matchesLog(LogPositions.create(entry.getTerm(), index))) {
        if (index <= local.getCommitIndex()) {
          // The leader is deposed, and this member lost the higher term with a damaged journal.
          return 0;
        }
        local.driver.countEvent(RaftEvent.LOG_TRUNCATIONS);
        local.storage.truncateAfter(lastMatchedIndex);
        log.appendEntry(entry);
      }
      lastMatchedIndex = index;
    }
    return lastMatchedIndex;
  }

  /** Returns false if no snapshot can be accepted now. The leader retries after a heartbeat. */
  private boolean receiveChunk(SnapshotChunk chunk) {
    SnapshotHeader header = chunk.getHeader();
    long lastIndex = header.getLastPosition().getIndex();
    if (lastIndex <= local.getCommitIndex() || local.storage.isSnapshotInstallPending()) {
      return false;
    }
    if (lastIndex != snapshotIndex) {
      snapshotIndex = lastIndex;
      snapshotChunks.clear();
    }
    if (chunk.getChunkIndex() == snapshotChunks.size() && header.getChunkCount() > 0) {
      snapshotChunks.add(chunk.getData());
    }
    if (snapshotChunks.size() == header.getChunkCount()) {
      local.installSnapshot(RaftSnapshot.fromHeader(header, snapshotChunks));
      snapshotChunks.clear();
    }
    return true;
  }

  private void sendRejection(AppendEntriesRequest request) {
    if (local.isBacklogFull(local.storage.getDurableIndex())) {
      // A rejection would make the leader resend entries that cannot be accepted yet.
      responseDue = true;
      return;
    }
    sendResponse(
        AppendEntriesResponse.newBuilder()
            .setRejection(
                AppendRejection.newBuilder()
                    .setProbeRound(request.getProbeRound())
                    .setHintIndex(findHintIndex(request.getPreviousPosition().getIndex()))
                    .setSnapshotIndex(snapshotIndex)
                    .setReceivedChunkCount(snapshotChunks.size())));
  }

  /** Skips all missing entries, or all uncommitted entries of the conflicting term. */
  private long findHintIndex(long rejectedIndex) {
    if (rejectedIndex > log.getLastIndex()) {
      return log.getLastIndex();
    }
    long hintIndex = rejectedIndex - 1;
    while (hintIndex > local.getCommitIndex()
        && log.getTerm(hintIndex) == log.getTerm(rejectedIndex)) {
      hintIndex--;
    }
    return hintIndex;
  }

  private void sendResponse(AppendEntriesResponse.Builder response) {
    local.sendMessage(
        leaderId,
        RaftMessage.newBuilder()
            .setRequesterIncarnation(leaderIncarnation)
            .setAppendResponse(response.setReadRound(readRound)),
        local.getAcknowledgementState());
  }
}
