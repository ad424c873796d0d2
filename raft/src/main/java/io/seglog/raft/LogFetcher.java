package io.seglog.raft;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.LogFetchRequest;
import io.seglog.protocol.message.raft.LogFetchResponse;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes the gaps between a damaged log and its fragments while there is no leader to do so.
 *
 * <p>The log stays a prefix of some leader's log. It takes only committed snapshots, and entries
 * that lead to a fragment which is more up to date than the log. The entries that they replace were
 * therefore not committed with this member's help. A source's last position proves nothing, because
 * the log's own end is hidden by the damage: a stale branch can have a higher term than committed
 * entries before the gap. No fetched entry is acknowledged.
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

  /** Whether a source is sending entries, which attaching another fragment could discard. */
  private boolean transferring;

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
    if (++silentTicks >= SOURCE_TIMEOUT_TICKS) {
      selectNextSource();
    }
    if (!transferring) {
      attachFragments();
    }
    if (sourceId != null) {
      local.sendMessage(
          sourceId,
          RaftMessage.newBuilder()
              .setFetchRequest(
                  LogFetchRequest.newBuilder()
                      .addAllTargetPositions(listTargetPositions())
                      .setProgress(receiver.describeProgress(hintIndex))));
    }
  }

  /** Each response stands alone, because the source's log can change between two of them. */
  void handleResponse(MemberId sender, LogFetchResponse response) {
    LogPosition target = response.getTargetPosition();
    AppendEntriesRequest contents = response.getContents();
    LogPosition previous = contents.getPreviousPosition();
    if (!Objects.equals(sender, sourceId)
        || !listTargetPositions().contains(target)
        || (previous.getIndex() >= target.getIndex() && receiver.matchesLog(previous))) {
      return;
    }
    silentTicks = 0;
    transferring = true;
    if (contents.hasSnapshotChunk() && !receiver.matchesLog(previous)) {
      receiver.receiveChunk(contents.getSnapshotChunk());
    }
    if (receiver.matchesLog(previous)) {
      hintIndex = receiver.appendEntries(previous.getIndex(), contents.getEntriesList());
      if (hintIndex >= target.getIndex()) {
        transferring = false;
        attachFragments();
      }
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
    transferring = false;
    hintIndex = log.getLastIndex();
  }

  /** Includes each fragment's first entry, because the term of its base position may be a guess. */
  private List<LogPosition> listTargetPositions() {
    return local.storage.getFragments().stream()
        .filter(this::isAheadOfLog)
        .flatMap(fragment -> Stream.of(fragment.getBasePosition(), getPositionAfter(fragment, 1)))
        .filter(position -> position.getIndex() > local.getCommitIndex())
        .toList();
  }

  /** Prefers the latest fragment, whose shared position a stale one could remove from the log. */
  private void attachFragments() {
    List<RaftRecord> fragments =
        local.storage.getFragments().stream()
            .sorted(Comparator.comparing(LogFetcher::getEndPosition, LogPositions.ORDER.reversed()))
            .toList();
    int fragmentIndex = 0;
    while (fragmentIndex < fragments.size() && isAheadOfLog(fragments.get(fragmentIndex))) {
      fragmentIndex = attachFragment(fragments.get(fragmentIndex)) ? 0 : fragmentIndex + 1;
    }
  }

  /**
   * Continues the log from the last position that it shares with {@code fragment}. Returns false if
   * there is none.
   */
  private boolean attachFragment(RaftRecord fragment) {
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
        return true;
      }
    }
    return false;
  }

  private boolean isAheadOfLog(RaftRecord fragment) {
    return LogPositions.isBefore(log.getLastPosition(), getEndPosition(fragment));
  }

  private static LogPosition getEndPosition(RaftRecord fragment) {
    return getPositionAfter(fragment, fragment.getEntriesCount());
  }

  private static LogPosition getPositionAfter(RaftRecord fragment, int entryCount) {
    return entryCount == 0
        ? fragment.getBasePosition()
        : LogPositions.create(
            fragment.getEntries(entryCount - 1).getTerm(),
            fragment.getBasePosition().getIndex() + entryCount);
  }
}
