package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.Rejoin;
import io.seglog.protocol.message.raft.TimeoutNow;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The local member's leadership in one term. An instance is valid only until the next call of its
 * {@link RaftNode}; get it again from {@link RaftNode#findReadyLeader}. Its methods take effect in
 * {@link RaftNode#flushOutput}.
 */
public final class Leader {
  private final LocalMember local;
  private final RaftLog log;
  private final long firstIndexOfTerm;
  private final Map<MemberId, Replicator> replicatorsByMember = new LinkedHashMap<>();
  private final ReplyWatermark ownDurableIndexes = new ReplyWatermark();
  private final ReplyWatermark ownReadRounds = new ReplyWatermark();
  private final ReadQuorum readQuorum;
  private long elapsedTicks;
  private long ticksWithoutQuorum;
  private long startedReadRound;
  private long confirmedReadRound;
  private boolean readRoundRequested;
  private boolean readRoundPartial;
  private @Nullable MemberId transferTarget;
  private long transferDeadlineTicks;
  private boolean timeoutNowSent;

  Leader(LocalMember local) {
    this.local = local;
    log = local.log;
    readQuorum = new ReadQuorum(local);
    updateReplicators();
    firstIndexOfTerm = appendEntry(RaftEntry.newBuilder());
    if (local.getRecoveryState() != RecoveryState.RECOVERED) {
      appendRejoin(local.id, local.incarnation);
    }
  }

  /** Returns false during a leadership transfer and during this member's own removal. */
  public boolean acceptsProposals() {
    return transferTarget == null && local.isVoter();
  }

  /** Returns whether proposals should be refused until more entries are committed and durable. */
  public boolean isBacklogFull() {
    return local.isBacklogFull(Math.min(local.getCommitIndex(), local.storage.getDurableIndex()));
  }

  /** Appends {@code command}, and returns its index. Requires {@link #acceptsProposals}. */
  public long proposeCommand(ByteString command) {
    return appendEntry(RaftEntry.newBuilder().setCommand(command));
  }

  /** Returns whether proposals are accepted and the newest configuration is committed. */
  public boolean canChangeConfiguration() {
    return acceptsProposals() && log.getConfigurationIndex() <= local.getCommitIndex();
  }

  /**
   * Appends a configuration that adds or removes at most one voter. Returns false, without effect,
   * unless {@link #canChangeConfiguration}.
   */
  public boolean proposeConfiguration(Configuration configuration) {
    if (!canChangeConfiguration()) {
      return false;
    }
    Configurations.checkChange(log.getConfiguration(), configuration);
    appendEntry(RaftEntry.newBuilder().setConfiguration(configuration));
    updateReplicators();
    local.driver.countEvent(RaftEvent.CONFIGURATION_CHANGES);
    return true;
  }

  /**
   * Returns the number of a ReadIndex round that starts after this call. Once {@link
   * #getConfirmedReadRound} reaches it, the application reflects every earlier commit.
   */
  public long requestReadRound() {
    readRoundRequested = true;
    return startedReadRound + 1;
  }

  public long getConfirmedReadRound() {
    return confirmedReadRound;
  }

  /** Returns whether a ReadIndex round is unconfirmed, and was sent only to a quorum. */
  public boolean hasPartialReadRound() {
    return readRoundPartial && confirmedReadRound < startedReadRound;
  }

  /** Sends a partial round to the other followers. Otherwise it waits for the next heartbeat. */
  public void widenReadRound() {
    if (hasPartialReadRound()) {
      readRoundPartial = false;
      replicatorsByMember.values().forEach(replicator -> replicator.requestRound(startedReadRound));
    }
  }

  /** Refuses proposals, and makes the voter {@code target} campaign once it has every entry. */
  public void transferLeadership(MemberId target) {
    if (acceptsProposals()
        && replicatorsByMember.containsKey(target)
        && Configurations.isVoter(log.getConfiguration(), target)) {
      transferTarget = target;
      transferDeadlineTicks = elapsedTicks + RaftTimeouts.TRANSFER_TICKS;
      timeoutNowSent = false;
      local.driver.countEvent(RaftEvent.LEADERSHIP_TRANSFERS);
    }
  }

  /**
   * Returns whether {@code member} is recovered, answers promptly, has normal priority, stores the
   * newest configuration, and lacks few committed entries.
   */
  public boolean isInSync(MemberId member) {
    if (member.equals(local.id)) {
      return local.getRecoveryState() == RecoveryState.RECOVERED && !local.isLowPriority();
    }
    return local.contacts.isHealthy(member) && isCaughtUp(member);
  }

  /** As {@link #isInSync}, except that {@code member} may have low priority. */
  public boolean isCaughtUp(MemberId member) {
    long matchIndex = getMatchIndex(member);
    return local.findRecentState(member) == RecoveryState.RECOVERED
        && matchIndex >= log.getConfigurationIndex()
        && (member.equals(local.id) || !getReplicator(member).needsSnapshot())
        && log.getSizeBytes(matchIndex, local.getCommitIndex())
            <= local.options.getMaxInFlightBytes();
  }

  /** Returns for how long another member has been silent or has had low priority, in this term. */
  public long getUnhealthyTicks(MemberId member) {
    Replicator replicator = replicatorsByMember.get(member);
    return replicator == null ? 0 : replicator.getUnhealthyTicks();
  }

  /** Returns the last index that is known to be durable on {@code member}. */
  long getMatchIndex(MemberId member) {
    return getDurableIndexes(member).getHighestValue();
  }

  long getReadRound(MemberId member) {
    return member.equals(local.id) ? startedReadRound : getReadRounds(member).getHighestValue();
  }

  boolean isReady() {
    return local.getAppliedIndex() >= firstIndexOfTerm;
  }

  boolean isRemoved() {
    return !local.isVoter() && isReady() && log.getConfigurationIndex() <= local.getCommitIndex();
  }

  /** Implements check-quorum. */
  boolean hasLostQuorum(int timeoutFactor) {
    return ticksWithoutQuorum > (long) (timeoutFactor - 1) * RaftTimeouts.UNREACHABLE_TICKS;
  }

  /**
   * Returns the highest index whose compaction forces no reachable member to need a further
   * snapshot. Ignores the members that need entries from before {@code minIndex}.
   */
  long getMaxCompactionIndex(long minIndex) {
    return replicatorsByMember.entrySet().stream()
        .filter(entry -> local.contacts.findRecentState(entry.getKey()) != null)
        .mapToLong(entry -> entry.getValue().getSentIndex())
        .filter(sentIndex -> sentIndex >= minIndex)
        .reduce(local.getAppliedIndex(), Math::min);
  }

  /** Returns the memory that each running snapshot transfer has freed, or 0 if none runs. */
  long getReleasedSnapshotBytes() {
    return replicatorsByMember.values().stream()
        .flatMapToLong(replicator -> replicator.findReleasedBytes().stream())
        .min()
        .orElse(0);
  }

  void restartSnapshotTransfers() {
    replicatorsByMember.values().forEach(Replicator::restartTransfer);
  }

  void onTick(boolean isHeartbeatTick) {
    elapsedTicks++;
    boolean hasQuorum = elapsedTicks < RaftTimeouts.UNREACHABLE_TICKS || local.isQuorumReachable();
    ticksWithoutQuorum = hasQuorum ? 0 : ticksWithoutQuorum + 1;
    readQuorum.onTick();
    replicatorsByMember.values().forEach(Replicator::onTick);
    if (isHeartbeatTick) {
      requestHeartbeats();
    }
    if (elapsedTicks >= transferDeadlineTicks) {
      transferTarget = null;
    }
  }

  /** A Rejoin entry is due only once the sender's own {@code reportedState} is not recovered. */
  void handleResponse(MemberId sender, RaftMessage response, RecoveryState reportedState) {
    Replicator replicator = replicatorsByMember.get(sender);
    if (replicator == null) {
      return;
    }
    replicator.handleResponse(response);
    if (response.getAppendResponse().getReadRound() == startedReadRound) {
      readQuorum.recordReply(sender, response.getRecoveryState());
    }
    if (transferTarget == null && replicator.claimRejoinEntry(reportedState)) {
      appendRejoin(sender, response.getIncarnation());
    }
  }

  /** Advances the commit index and the confirmed ReadIndex round. */
  void countAcknowledgements() {
    ownDurableIndexes.recordReply(local.storage.getDurableIndex(), local.getRecoveryState());
    if (local.getCommitIndex() < log.getLastIndex()) {
      advanceCommitIndex();
    }
    if (confirmedReadRound < startedReadRound) {
      ownReadRounds.recordReply(startedReadRound, local.getRecoveryState());
      confirmedReadRound =
          local.getQuorum().findHighestValue(this::getReadRounds, confirmedReadRound);
    }
  }

  void sendPendingRequests() {
    if (readRoundRequested && confirmedReadRound == startedReadRound) {
      readRoundRequested = false;
      startedReadRound++;
      readRoundPartial = readQuorum.startRound(replicatorsByMember);
    }
    for (Replicator replicator : replicatorsByMember.values()) {
      replicator.sendPendingRequests(startedReadRound);
    }
    // Waiting for the commit gives every accepted proposal a definite result.
    if (transferTarget != null
        && !timeoutNowSent
        && Math.min(getMatchIndex(transferTarget), local.getCommitIndex()) == log.getLastIndex()) {
      timeoutNowSent = true;
      sendTimeoutNow(transferTarget);
    }
  }

  /** Makes the healthy voter with the longest log campaign at once. */
  void nominateSuccessor() {
    log.getConfiguration().getVotersList().stream()
        .filter(local.contacts::isHealthy)
        .max(Comparator.comparingLong(this::getMatchIndex))
        .ifPresent(this::sendTimeoutNow);
  }

  private void advanceCommitIndex() {
    long previousIndex = local.getCommitIndex();
    long quorumIndex = local.getQuorum().findHighestValue(this::getDurableIndexes, previousIndex);
    // An entry of an earlier term can be overwritten even if a quorum stores it.
    if (quorumIndex < firstIndexOfTerm) {
      return;
    }
    local.advanceCommitIndex(quorumIndex);
    // Followers serve no reads, so the commit of a command can wait for the next message.
    if (LongStream.rangeClosed(previousIndex + 1, quorumIndex)
        .anyMatch(index -> !log.getEntry(index).hasCommand())) {
      requestHeartbeats();
    }
  }

  private ReplyWatermark getDurableIndexes(MemberId member) {
    return member.equals(local.id) ? ownDurableIndexes : getReplicator(member).durableIndexes;
  }

  private ReplyWatermark getReadRounds(MemberId member) {
    return member.equals(local.id) ? ownReadRounds : getReplicator(member).readRounds;
  }

  private Replicator getReplicator(MemberId member) {
    return Objects.requireNonNull(replicatorsByMember.get(member));
  }

  private void updateReplicators() {
    List<MemberId> followers = Configurations.listMembers(log.getConfiguration());
    followers.remove(local.id);
    replicatorsByMember.keySet().retainAll(followers);
    for (MemberId follower : followers) {
      replicatorsByMember.computeIfAbsent(follower, _ -> new Replicator(local, follower));
    }
  }

  private void requestHeartbeats() {
    replicatorsByMember.values().forEach(Replicator::requestHeartbeat);
  }

  private void sendTimeoutNow(MemberId receiver) {
    local.sendMessage(
        receiver, RaftMessage.newBuilder().setTimeoutNow(TimeoutNow.getDefaultInstance()));
  }

  private void appendRejoin(MemberId member, long incarnation) {
    appendEntry(
        RaftEntry.newBuilder()
            .setRejoin(Rejoin.newBuilder().setMember(member).setIncarnation(incarnation)));
  }

  private long appendEntry(RaftEntry.Builder entry) {
    log.appendEntry(entry.setTerm(local.getTerm()).build());
    return log.getLastIndex();
  }
}
