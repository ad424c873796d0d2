package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.LogFetchRequest;
import io.seglog.protocol.message.raft.LogFetchResponse;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes the gaps between a damaged log and its fragments while there is no leader to do so.
 *
 * <p>The log stays a prefix of some leader's log, and only a more up-to-date one replaces entries,
 * which therefore were not committed with this member's help. No fetched entry is acknowledged.
 */
final class LogFetcher {
  private static final int SOURCE_TIMEOUT_TICKS = RaftTimeouts.ELECTION_TICKS;

  private final LocalMember local;
  private final RaftLog log;
  private LogReceiver receiver;
  private @Nullable MemberId sourceId;
  private int nextSourceIndex;
  private int silentTicks;
  private long hintIndex;

  LogFetcher(LocalMember local) {
    this.local = local;
    log = local.log;
    receiver = new LogReceiver(local);
  }

  /** Asks one member at a time, for as long as it answers. */
  void onTick() {
    if (local.storage.getFragments().stream().noneMatch(this::isAheadOfLog)) {
      return;
    }
    attachFragments();
    if (++silentTicks >= SOURCE_TIMEOUT_TICKS) {
      selectNextSource();
    }
    if (sourceId != null) {
      local.sendMessage(
          sourceId,
          RaftMessage.newBuilder()
              .setFetchRequest(
                  LogFetchRequest.newBuilder()
                      .setLastPosition(log.getLastPosition())
                      .setProgress(receiver.describeProgress(hintIndex))));
    }
  }

  /** Each response stands alone, because the source's log can change between two of them. */
  void handleResponse(MemberId sender, LogFetchResponse response) {
    if (!Objects.equals(sender, sourceId)
        || !LogPositions.isBefore(log.getLastPosition(), response.getLastPosition())) {
      return;
    }
    silentTicks = 0;
    AppendEntriesRequest contents = response.getContents();
    LogPosition previous = contents.getPreviousPosition();
    if (contents.hasSnapshotChunk() && !receiver.matchesLog(previous)) {
      receiver.receiveChunk(contents.getSnapshotChunk());
    }
    if (receiver.matchesLog(previous)) {
      hintIndex = receiver.appendEntries(previous.getIndex(), contents.getEntriesList());
      attachFragments();
    } else if (!contents.hasSnapshotChunk()) {
      hintIndex = receiver.findHintIndex(previous.getIndex());
    }
  }

  private void selectNextSource() {
    List<MemberId> sources =
        Stream.concat(
                Configurations.listMembers(log.getConfiguration()).stream(),
                local.driver.listKnownVoters().stream())
            .filter(member -> !member.equals(local.id))
            .distinct()
            .toList();
    sourceId =
        sources.isEmpty() ? null : sources.get(Math.floorMod(nextSourceIndex++, sources.size()));
    // The snapshots of two members can differ in their chunks.
    receiver = new LogReceiver(local);
    silentTicks = 0;
    hintIndex = log.getLastIndex();
  }

  private void attachFragments() {
    for (RaftRecord fragment : local.storage.getFragments()) {
      if (isAheadOfLog(fragment)) {
        attachFragment(fragment);
      }
    }
  }

  /** Continues the log from the last position that it shares with {@code fragment}, if any. */
  private void attachFragment(RaftRecord fragment) {
    long baseIndex = fragment.getBasePosition().getIndex();
    long minIndex = Math.max(baseIndex, local.getCommitIndex());
    for (long index = Math.min(log.getLastIndex(), baseIndex + fragment.getEntriesCount() - 1);
        index >= minIndex;
        index--) {
      int sharedCount = Math.toIntExact(index - baseIndex);
      if (log.containsPosition(getPositionAfter(fragment, sharedCount))) {
        local.storage.truncateAfter(index);
        fragment.getEntriesList().stream().skip(sharedCount).forEach(log::appendEntry);
        hintIndex = log.getLastIndex();
        return;
      }
    }
  }

  private boolean isAheadOfLog(RaftRecord fragment) {
    return LogPositions.isBefore(
        log.getLastPosition(), getPositionAfter(fragment, fragment.getEntriesCount()));
  }

  private static LogPosition getPositionAfter(RaftRecord fragment, int entryCount) {
    return entryCount == 0
        ? fragment.getBasePosition()
        : LogPositions.create(
            fragment.getEntries(entryCount - 1).getTerm(),
            fragment.getBasePosition().getIndex() + entryCount);
  }
}
