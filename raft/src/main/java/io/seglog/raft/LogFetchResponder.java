package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.LogFetchRequest;
import io.seglog.protocol.message.raft.LogFetchResponse;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import java.util.List;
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
    LogPosition target = findTarget(request.getTargetPositionsList());
    if (target == null) {
      return;
    }
    long afterIndex = Math.min(request.getProgress().getHintIndex(), target.getIndex());
    if (afterIndex >= log.getBaseIndex()) {
      long endIndex =
          Math.min(
              log.findBatchEndIndex(afterIndex, local.options.maxAppendBytes()), target.getIndex());
      sendResponse(
          sender,
          target,
          AppendEntriesRequest.newBuilder()
              .setPreviousPosition(log.getPosition(afterIndex))
              .addAllEntries(log.listEntries(afterIndex, endIndex)));
    } else if (snapshot != null && snapshot.getLastIndex() >= log.getBaseIndex()) {
      sendResponse(
          sender,
          target,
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

  /** Returns the latest target in the log, or else one whose index is compacted. */
  private @Nullable LogPosition findTarget(List<LogPosition> targets) {
    return targets.stream()
        .filter(log::containsPosition)
        .max(LogPositions.ORDER)
        .or(() ->
            targets.stream()
                .filter(target -> target.getIndex() < log.getBaseIndex())
                .max(LogPositions.ORDER))
        .orElse(null);
  }

  private void sendResponse(
      MemberId receiver, LogPosition target, AppendEntriesRequest.Builder contents) {
    local.sendMessage(
        receiver,
        RaftMessage.newBuilder()
            .setFetchResponse(
                LogFetchResponse.newBuilder().setTargetPosition(target).setContents(contents)));
  }
}
