package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.HardStateOrBuilder;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftRecord;

/**
 * The durable state from which a {@link RaftNode} starts.
 *
 * @param checkpoint the hard state, and the entries that follow {@code snapshot}
 */
public record StoredState(RaftRecord checkpoint, RaftSnapshot snapshot) {
  /** The state of a member that joins an existing group. It is {@code INCOMPLETE}. */
  public static final StoredState EMPTY = createWithoutLog(HardState.getDefaultInstance());

  /** Returns the state of each founding voter of a group. */
  public static StoredState createInitial(Configuration configuration) {
    Configurations.checkConfiguration(configuration);
    var log = new RaftLog();
    log.appendEntry(RaftEntry.newBuilder().setTerm(1).setConfiguration(configuration).build());
    HardState hardState = HardState.newBuilder().setTerm(1).setComplete(true).build();
    return new StoredState(log.createCheckpoint(hardState), RaftSnapshot.EMPTY);
  }

  /** Returns the state of each founding voter of a group that continues from {@code snapshot}. */
  public static StoredState createFounding(RaftSnapshot snapshot) {
    Configurations.checkConfiguration(snapshot.configuration());
    var log = new RaftLog();
    log.resetTo(snapshot);
    var hardState =
        HardState.newBuilder().setTerm(snapshot.lastPosition().getTerm()).setComplete(true);
    return new StoredState(log.createCheckpoint(hardState.build()), snapshot);
  }

  /** Returns the state of a member that discards its log, because its group has been replaced. */
  public static StoredState createSuperseded(long term) {
    return createWithoutLog(HardState.newBuilder().setTerm(term).build());
  }

  /** Returns the state of a member that discards its log, knowing that a position is committed. */
  static StoredState createTombstone(HardState hardState, LogPosition committedPosition) {
    return createWithoutLog(
        raiseTerm(hardState, committedPosition.getTerm()).toBuilder()
            .setComplete(false)
            .setVoteFloor(LogPositions.selectLater(hardState.getVoteFloor(), committedPosition))
            .build());
  }

  static HardState raiseTerm(HardState hardState, long minTerm) {
    return hardState.getTerm() >= minTerm
        ? hardState
        : hardState.toBuilder().setTerm(minTerm).clearVote().build();
  }

  /** Returns whether this member has no log, and no sign of having had one. */
  public boolean isUnused() {
    HardState hardState = checkpoint.getHardState();
    return !hasLog() && !hardState.hasVoteFloor() && !hardState.hasDamagedLogEnd();
  }

  /**
   * Makes an {@linkplain #isUnused unused} member a founding voter that keeps its term and vote.
   */
  public StoredState withFoundingSnapshot(RaftSnapshot foundingSnapshot) {
    var log = new RaftLog();
    log.resetTo(foundingSnapshot);
    HardState hardState =
        raiseTerm(checkpoint.getHardState(), foundingSnapshot.lastPosition().getTerm()).toBuilder()
            .setComplete(true)
            .build();
    return new StoredState(log.createCheckpoint(hardState), foundingSnapshot);
  }

  /** Returns the state after a start on files of which {@code copyState} is known. */
  public StoredState withCopyState(CopyState copyState) {
    HardState.Builder hardState = checkpoint.getHardState().toBuilder();
    if (hasLog()
        && copyState != CopyState.ORIGINAL
        && hardState.getCopyState() != CopyState.RESTORED) {
      hardState.setCopyState(copyState);
    }
    if (!mayBeOutdated(hardState)) {
      return this;
    }
    // The end of a copied log says nothing about the entries that its member has acknowledged.
    return new StoredState(
        checkpoint.toBuilder().setHardState(hardState.clearDamagedLogEnd()).build(), snapshot);
  }

  static boolean mayBeOutdated(HardStateOrBuilder hardState) {
    return hardState.getCopyState() == CopyState.RESTORED
        || hardState.getCopyState() == CopyState.COPIED;
  }

  /** Returns whether there is an entry or a snapshot. */
  public boolean hasLog() {
    return checkpoint.getEntriesCount() > 0
        || checkpoint.getFragmentsCount() > 0
        || snapshot.getLastIndex() > 0;
  }

  private static StoredState createWithoutLog(HardState hardState) {
    return new StoredState(new RaftLog().createCheckpoint(hardState), RaftSnapshot.EMPTY);
  }
}
