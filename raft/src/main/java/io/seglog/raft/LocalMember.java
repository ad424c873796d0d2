package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.Rejoin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that one incarnation of a member keeps in every role. */
final class LocalMember {
  final MemberId id;
  final long incarnation;
  final RaftOptions options;
  final RaftDriver driver;
  final RaftLog log = new RaftLog();
  final PersistentState storage;
  final PeerContacts contacts = new PeerContacts();

  private final List<Consumer<RaftSnapshot>> snapshotCallbacks = new ArrayList<>();
  private long commitIndex;
  private long appliedIndex;
  private long committedRejoinIndex = Long.MAX_VALUE;
  private boolean rejoined;
  private boolean lowPriority;

  LocalMember(
      MemberId id, long incarnation, StoredState stored, RaftOptions options, RaftDriver driver) {
    this.id = id;
    this.incarnation = incarnation;
    this.options = options;
    this.driver = driver;
    storage = new PersistentState(driver, log, stored);
    appliedIndex = log.getBaseIndex();
    // The floor was committed, so a member without a leader need not fall back to its snapshot.
    LogPosition voteFloor = storage.getHardState().getVoteFloor();
    commitIndex = log.containsPosition(voteFloor) ? voteFloor.getIndex() : appliedIndex;
  }

  long getTerm() {
    return storage.getHardState().getTerm();
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  boolean isVoter() {
    return Configurations.isVoter(log.getConfiguration(), id);
  }

  boolean isLowPriority() {
    return lowPriority;
  }

  void setLowPriority(boolean lowPriority) {
    this.lowPriority = lowPriority;
  }

  RecoveryState getRecoveryState() {
    if (!storage.isDurablyComplete()) {
      return RecoveryState.INCOMPLETE;
    }
    return rejoined ? RecoveryState.RECOVERED : RecoveryState.RECOVERING;
  }

  /**
   * Returns the state in which a vote for a log that ends at {@code candidatePosition} counts. A
   * member that lost only entries counts as restarted if its intact log would allow the same vote.
   */
  RecoveryState getVoteState(LogPosition candidatePosition) {
    HardState hardState = storage.getHardState();
    return hardState.hasDamagedLogEnd()
            && !LogPositions.isBefore(candidatePosition, hardState.getDamagedLogEnd())
        ? RecoveryState.RECOVERING
        : getRecoveryState();
  }

  /** A response to a leader depends on the term and the reported entries, but on no lost entry. */
  RecoveryState getAcknowledgementState() {
    return storage.getHardState().hasDamagedLogEnd()
        ? RecoveryState.RECOVERING
        : getRecoveryState();
  }

  boolean hasRecoveredBefore(long index) {
    return getRecoveryState() == RecoveryState.RECOVERED && committedRejoinIndex < index;
  }

  void skipRecovery() {
    rejoined = true;
    committedRejoinIndex = 0;
  }

  /** Another process may have voted or acknowledged as this member, on a copy of its disk. */
  void restartRecoveryIfSuperseded() {
    if (log.rejoins.hasOtherIncarnationAfter(id, incarnation, committedRejoinIndex)) {
      rejoined = false;
      committedRejoinIndex = Long.MAX_VALUE;
    }
  }

  /** Returns the quorum rule of the newest configuration. */
  Quorum getQuorum() {
    return new Quorum(log.getConfiguration().getVotersList(), driver::isLost);
  }

  /** Returns whether this member and the reachable ones form a quorum. */
  boolean isQuorumReachable() {
    return getQuorum().isReached(this::findRecentState);
  }

  /** Returns the recovery state of any member, or null if it is unreachable. */
  @Nullable RecoveryState findRecentState(MemberId member) {
    return member.equals(id) ? getRecoveryState() : contacts.findRecentState(member);
  }

  /** Returns whether the entries after {@code index} have reached their size limit. */
  boolean isBacklogFull(long index) {
    return log.getSizeBytes(index, log.getLastIndex()) >= options.getMaxBacklogBytes();
  }

  void advanceCommitIndex(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Applies the committed entries, and ends the recovery if they include its Rejoin entry. */
  void applyCommittedEntries() {
    while (appliedIndex < commitIndex) {
      appliedIndex++;
      RaftEntry entry = log.getEntry(appliedIndex);
      if (entry.getRejoin().getIncarnation() == incarnation
          && entry.getRejoin().getMember().equals(id)
          && !log.rejoins.hasOtherIncarnationAfter(id, incarnation, appliedIndex)) {
        committedRejoinIndex = Math.min(committedRejoinIndex, appliedIndex);
      }
      driver.applyEntry(appliedIndex, entry);
    }
    if (!rejoined && storage.getDurableIndex() >= committedRejoinIndex) {
      rejoined = true;
      storage.markComplete();
      driver.countEvent(RaftEvent.RECOVERIES);
    }
  }

  /** Reports the snapshot that is being encoded, or else a new one of the applied entries. */
  void requestSnapshot(Consumer<RaftSnapshot> callback) {
    snapshotCallbacks.add(callback);
    if (snapshotCallbacks.size() > 1) {
      return;
    }
    LogPosition position = log.getPosition(appliedIndex);
    Configuration configuration = log.getConfigurationAt(appliedIndex);
    List<Rejoin> rejoins = log.rejoins.listRejoinsAt(appliedIndex, configuration);
    driver.encodeSnapshot(chunks -> {
      var snapshot = new RaftSnapshot(position, configuration, rejoins, chunks);
      List<Consumer<RaftSnapshot>> callbacks = List.copyOf(snapshotCallbacks);
      snapshotCallbacks.clear();
      callbacks.forEach(waiter -> waiter.accept(snapshot));
    });
  }

  boolean isEncodingSnapshot() {
    return !snapshotCallbacks.isEmpty();
  }

  void installSnapshot(RaftSnapshot snapshot) {
    // A snapshot that the application rejects must not replace the stored state.
    driver.restoreSnapshot(snapshot);
    storage.installSnapshot(snapshot, commitIndex);
    commitIndex = snapshot.getLastIndex();
    appliedIndex = commitIndex;
    driver.countEvent(RaftEvent.SNAPSHOTS_INSTALLED);
  }

  void sendMessage(MemberId receiver, RaftMessage.Builder message) {
    sendMessage(receiver, message, getRecoveryState());
  }

  void sendMessage(MemberId receiver, RaftMessage.Builder message, RecoveryState state) {
    driver.sendMessage(
        receiver,
        message
            .setTerm(getTerm())
            .setIncarnation(incarnation)
            .setRecoveryState(state)
            .setLowPriority(lowPriority)
            .build());
  }
}
