package io.seglog.raft;

import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.Vote;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Changes the hard state and the log, and tracks which changes are written and durable. */
final class PersistentState {
  /** What is durable once a record is. A later truncation lowers {@code lastIndex}. */
  private static final class PendingWrite {
    final HardState hardState;
    final boolean followsSnapshot;
    long lastIndex;

    PendingWrite(HardState hardState, boolean followsSnapshot, long lastIndex) {
      this.hardState = hardState;
      this.followsSnapshot = followsSnapshot;
      this.lastIndex = lastIndex;
    }
  }

  private final RaftDriver driver;
  private final RaftLog log;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private List<RaftRecord> fragments;
  private HardState hardState;
  private HardState durableHardState;
  private boolean hardStateChanged;
  private long writtenIndex;
  private long durableIndex;
  private long snapshotIndex;
  private long snapshotBytes;

  /** Fills {@code log} from {@code stored}. */
  PersistentState(RaftDriver driver, RaftLog log, StoredState stored) {
    this.driver = driver;
    this.log = log;
    log.resetTo(stored.snapshot());
    stored.checkpoint().getEntriesList().forEach(log::appendEntry);
    fragments = stored.checkpoint().getFragmentsList();
    hardState = stored.checkpoint().getHardState();
    durableHardState = hardState;
    writtenIndex = log.getLastIndex();
    durableIndex = writtenIndex;
    snapshotIndex = stored.snapshot().getLastIndex();
    snapshotBytes = stored.snapshot().getSizeBytes();
  }

  HardState getHardState() {
    return hardState;
  }

  /** Returns the intact entries that damage has separated from the log, until it is complete. */
  List<RaftRecord> getFragments() {
    return fragments;
  }

  /** Returns a record that replaces all earlier records. */
  RaftRecord createCheckpoint() {
    return log.toRecord().setHardState(hardState).addAllFragments(fragments).build();
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getSnapshotIndex() {
    return snapshotIndex;
  }

  long getSnapshotBytes() {
    return snapshotBytes;
  }

  boolean isDurablyComplete() {
    return durableHardState.getComplete() && !StoredState.mayBeOutdated(durableHardState);
  }

  /** Returns whether this member has voted in its term, and that vote is not durable yet. */
  boolean isVotePending() {
    return hardState.hasVote()
        && !(durableHardState.hasVote() && durableHardState.getTerm() == hardState.getTerm());
  }

  boolean isSnapshotInstallPending() {
    return pendingWrites.stream().anyMatch(write -> write.followsSnapshot);
  }

  void raiseTerm(long term) {
    setHardState(StoredState.raiseTerm(hardState, term));
  }

  void setVote(Vote vote) {
    setHardState(hardState.toBuilder().setVote(vote).build());
  }

  void markComplete() {
    fragments = List.of();
    setHardState(
        hardState.toBuilder().setComplete(true).clearDamagedLogEnd().clearCopyState().build());
  }

  void acceptCopy() {
    setHardState(hardState.toBuilder().setCopyState(CopyState.COPY_ACCEPTED).build());
  }

  /**
   * Raises the vote floor to {@code commitIndex} if entries are about to be written. The floor
   * outlives damage to the log, so this member then refuses a candidate that lacks those commits.
   */
  void raiseVoteFloor(long commitIndex) {
    if (writtenIndex < log.getLastIndex() && commitIndex > 0) {
      setHardState(
          hardState.toBuilder()
              .setVoteFloor(
                  LogPositions.selectLater(hardState.getVoteFloor(), log.getPosition(commitIndex)))
              .build());
    }
  }

  /** Discards the entries after {@code index}. The caller must append another entry at once. */
  void truncateAfter(long index) {
    log.truncateAfter(index);
    invalidateWritesAfter(index);
  }

  /** Stores a snapshot of the local application, and leaves the log unchanged. */
  void writeSnapshot(RaftSnapshot snapshot) {
    writeChanges();
    driver.writeSnapshot(snapshot);
    snapshotIndex = snapshot.getLastIndex();
    snapshotBytes = snapshot.getSizeBytes();
  }

  /** Replaces the log, of which only the entries through {@code commitIndex} were certain. */
  void installSnapshot(RaftSnapshot snapshot, long commitIndex) {
    writeSnapshot(snapshot);
    invalidateWritesAfter(commitIndex);
    log.resetTo(snapshot);
    writeRecord(createCheckpoint());
  }

  /** Writes all changes since the last call as one record. */
  void writeChanges() {
    if (!hardStateChanged && writtenIndex == log.getLastIndex()) {
      return;
    }
    RaftRecord.Builder record =
        RaftRecord.newBuilder()
            .setFirstIndex(writtenIndex + 1)
            .addAllEntries(log.listEntries(writtenIndex, log.getLastIndex()));
    if (hardStateChanged) {
      record.setHardState(hardState);
    }
    writeRecord(record.build());
  }

  void onRecordDurable() {
    PendingWrite write = pendingWrites.remove();
    durableHardState = write.hardState;
    durableIndex = write.lastIndex;
  }

  private void setHardState(HardState newHardState) {
    hardStateChanged |= !newHardState.equals(hardState);
    hardState = newHardState;
  }

  private void writeRecord(RaftRecord record) {
    hardStateChanged = false;
    writtenIndex = log.getLastIndex();
    pendingWrites.add(new PendingWrite(hardState, record.hasBasePosition(), writtenIndex));
    driver.writeRecord(record);
  }

  private void invalidateWritesAfter(long index) {
    writtenIndex = Math.min(writtenIndex, index);
    durableIndex = Math.min(durableIndex, index);
    pendingWrites.forEach(write -> write.lastIndex = Math.min(write.lastIndex, index));
  }
}
