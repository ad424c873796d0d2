package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.AppendRejection;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.SnapshotChunk;
import io.seglog.protocol.message.raft.SnapshotHeader;
import java.util.ArrayList;
import java.util.List;

/** Stores the entries and snapshot chunks of one other member in the local log. */
final class LogReceiver {
  private final LocalMember local;
  private final RaftLog log;
  private final List<ByteString> snapshotChunks = new ArrayList<>();
  private long snapshotIndex;

  LogReceiver(LocalMember local) {
    this.local = local;
    log = local.log;
  }

  /** Compacted entries are committed, so they match the log of each leader that can commit. */
  boolean matchesLog(LogPosition position) {
    return position.getIndex() < log.getBaseIndex() || log.containsPosition(position);
  }

  /** Returns the index of the last entry that now matches the leader's log. */
  long appendEntries(long previousIndex, List<RaftEntry> entries) {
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
  boolean receiveChunk(SnapshotChunk chunk) {
    SnapshotHeader header = chunk.getHeader();
    long lastIndex = header.getLastPosition().getIndex();
    // The heap may not hold this snapshot beside another one.
    if (lastIndex <= local.getCommitIndex()
        || local.storage.isSnapshotInstallPending()
        || local.isEncodingSnapshot()) {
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
      RaftSnapshot snapshot = RaftSnapshot.fromHeader(header, snapshotChunks);
      if (!snapshotChunks.isEmpty() && !local.driver.prepareSnapshot(snapshot)) {
        snapshotChunks.removeLast();
        return false;
      }
      local.installSnapshot(snapshot);
      snapshotChunks.clear();
    }
    return true;
  }

  /** Asks for the entries after {@code hintIndex}, or for the next chunk of a snapshot. */
  AppendRejection.Builder describeProgress(long hintIndex) {
    return AppendRejection.newBuilder()
        .setHintIndex(hintIndex)
        .setSnapshotIndex(snapshotIndex)
        .setReceivedChunkCount(snapshotChunks.size());
  }

  /** Skips all missing entries, or all uncommitted entries of the conflicting term. */
  long findHintIndex(long rejectedIndex) {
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
}
