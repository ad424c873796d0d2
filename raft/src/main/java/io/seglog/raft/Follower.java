package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.AppendEntriesResponse;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;

/** Receives entries and snapshots from the leader of the current term. */
final class Follower {
  private final LocalMember local;
  private final LogReceiver receiver;
  private final MemberId leaderId;
  private final long leaderIncarnation;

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
    receiver = new LogReceiver(local);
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
        && !receiver.matchesLog(previous)
        && !receiver.receiveChunk(request.getSnapshotChunk())) {
      return;
    }
    if (!receiver.matchesLog(previous)) {
      sendRejection(request);
      return;
    }
    matchIndex =
        Math.max(matchIndex, receiver.appendEntries(previous.getIndex(), request.getEntriesList()));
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

  private void sendRejection(AppendEntriesRequest request) {
    if (local.isBacklogFull(local.storage.getDurableIndex())) {
      // A rejection would make the leader resend entries that cannot be accepted yet.
      responseDue = true;
      return;
    }
    sendResponse(
        AppendEntriesResponse.newBuilder()
            .setRejection(
                receiver
                    .describeProgress(
                        receiver.findHintIndex(request.getPreviousPosition().getIndex()))
                    .setProbeRound(request.getProbeRound())));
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
