package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.LogFetchRequest;
import io.seglog.protocol.message.raft.LogFetchResponse;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import org.jspecify.annotations.Nullable;

/** Answers the requests of another member's {@link LogFetcher}. */
final class LogFetchResponder {
  private final LocalMember local;
  private final RaftLog log;

  /** Kept until there is a leader, because encoding it can take longer than a requester waits. */
  private @Nullable RaftSnapshot snapshot;

  private boolean snapshotRequested;

  LogFetchResponder(LocalMember local) {
    this.local = local;
    log = local.log;
  }

  void releaseSnapshot() {
    snapshot = null;
  }

  void handleRequest(MemberId sender, LogFetchRequest request) {
    if (!LogPositions.isBefore(request.getLastPosition(), log.getLastPosition())) {
      return;
    }
    long afterIndex = Math.min(request.getProgress().getHintIndex(), log.getLastIndex());
    if (afterIndex >= log.getBaseIndex()) {
      long endIndex = log.findBatchEndIndex(afterIndex, local.options.maxAppendBytes());
      sendResponse(
          sender,
          AppendEntriesRequest.newBuilder()
              .setPreviousPosition(log.getPosition(afterIndex))
              .addAllEntries(log.listEntries(afterIndex, endIndex)));
    } else if (snapshot != null && snapshot.getLastIndex() >= log.getBaseIndex()) {
      sendResponse(
          sender,
          AppendEntriesRequest.newBuilder()
              .setPreviousPosition(snapshot.lastPosition())
              .setSnapshotChunk(snapshot.createNextChunk(request.getProgress())));
    } else if (!snapshotRequested) {
      snapshotRequested = true;
      local.requestSnapshot(encoded -> {
        snapshotRequested = false;
        snapshot = encoded;
      });
    }
  }

  private void sendResponse(MemberId receiver, AppendEntriesRequest.Builder contents) {
    local.sendMessage(
        receiver,
        RaftMessage.newBuilder()
            .setFetchResponse(
                LogFetchResponse.newBuilder()
                    .setLastPosition(log.getLastPosition())
                    .setContents(contents)));
  }
}
