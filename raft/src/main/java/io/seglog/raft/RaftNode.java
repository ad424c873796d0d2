package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardMemberStatus;
import java.util.List;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of one member of a Raft group. The owner passes in messages, ticks and completed
 * writes, and then calls {@link #flushOutput}, which batches their effects on the {@link
 * RaftDriver}.
 *
 * <p>A node cannot tell whether its stored state is current. It therefore marks its replies with a
 * {@link RecoveryState} until it stores a committed entry that names its incarnation. {@link
 * Quorum} defines how such replies count.
 */
public final class RaftNode {
  /** Divides the compaction threshold while memory is low. */
  private static final int LOW_MEMORY_LOG_DIVISOR = 5;

  private final LocalMember local;
  private final RaftLog log;
  private final Election election;
  private final LogFetcher fetcher;
  private final LogFetchResponder fetchResponder;
  private @Nullable Leader leader;
  private @Nullable Follower follower;
  private boolean compacting;
  private boolean lowMemory;
  private int quorumTimeoutFactor = 1;

  /** The log's end at the last compaction. A later entry is durable only after that snapshot. */
  private long lastIndexAtCompaction;

  /**
   * Starts from {@code stored}, whose snapshot the owner must restore into the application. {@code
   * random} must not repeat the values of an earlier start.
   */
  public RaftNode(
      MemberId id,
      StoredState stored,
      RaftOptions options,
      RandomGenerator random,
      RaftDriver driver) {
    local = new LocalMember(id, random.nextLong(1, Long.MAX_VALUE), stored, options, driver);
    log = local.log;
    election = new Election(local, random);
    fetcher = new LogFetcher(local);
    fetchResponder = new LogFetchResponder(local);
  }

  /**
   * Makes a founding voter count toward majorities at once. Its process must be older than the
   * group, so that no earlier process can have voted or acknowledged anything as this member.
   */
  public void skipRecovery() {
    local.skipRecovery();
  }

  /** Returns whether this incarnation is recovered, and older than the entry at {@code index}. */
  public boolean hasRecoveredBefore(long index) {
    return local.hasRecoveredBefore(index);
  }

  public long getTerm() {
    return local.getTerm();
  }

  public long getCommitIndex() {
    return local.getCommitIndex();
  }

  public long getAppliedIndex() {
    return local.getAppliedIndex();
  }

  /** Returns the estimated heap of the entries that no snapshot has replaced yet. */
  public long getLogSizeBytes() {
    return log.getSizeBytes(log.getBaseIndex(), log.getLastIndex());
  }

  public long getLastIndex() {
    return log.getLastIndex();
  }

  public LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  /** Returns the last index of this log that is known to be committed, also after a restart. */
  public long findProvenIndex() {
    return Stream.of(
            local.storage.getHardState().getVoteFloor(), local.driver.getKnownCommitPosition())
        .filter(log::containsPosition)
        .mapToLong(LogPosition::getIndex)
        .reduce(getCommitIndex(), Math::max);
  }

  /** Returns the commands in (afterIndex, throughIndex], which must follow the applied index. */
  public List<ByteString> listCommands(long afterIndex, long throughIndex) {
    return log.listEntries(afterIndex, throughIndex).stream()
        .filter(RaftEntry::hasCommand)
        .map(RaftEntry::getCommand)
        .toList();
  }

  /** Returns the newest configuration, committed or not. */
  public Configuration getConfiguration() {
    return log.getConfiguration();
  }

  public RecoveryState getRecoveryState() {
    return local.getRecoveryState();
  }

  /** Returns whether this member has started on restored or copied files, and not yet rejoined. */
  public boolean mayBeOutdated() {
    return StoredState.mayBeOutdated(local.storage.getHardState());
  }

  /** Returns the leader of the current term, unless it is unknown or presumed to have failed. */
  public @Nullable MemberId findLeaderId() {
    if (leader != null) {
      return local.id;
    }
    return follower == null ? null : follower.getLeaderId();
  }

  /** Returns the leader's operations, if this member leads and has applied an entry of its term. */
  public @Nullable Leader findReadyLeader() {
    return leader != null && leader.isReady() ? leader : null;
  }

  /** Returns whether this member and those that it has heard from recently form a quorum. */
  public boolean isQuorumReachable() {
    return local.isQuorumReachable();
  }

  /** Returns false if this member knows of commits beyond its log, and usually for a learner. */
  public boolean canCampaign() {
    return election.canCampaign();
  }

  public List<ShardMemberStatus> describeMembers() {
    return Configurations.listMembers(getConfiguration()).stream()
        .map(this::describeMember)
        .toList();
  }

  /** A member with low priority campaigns last, and is reported as unhealthy to its leader. */
  public void setLowPriority(boolean lowPriority) {
    local.setLowPriority(lowPriority);
  }

  /** A member with low memory keeps a shorter log, and therefore writes more snapshots. */
  public void setLowMemory(boolean lowMemory) {
    this.lowMemory = lowMemory;
  }

  /** Multiplies the silence of a majority after which a leader steps down. */
  public void setQuorumTimeoutFactor(int factor) {
    quorumTimeoutFactor = factor;
  }

  /** Returns the encoded size of the stored snapshot. */
  public long getSnapshotBytes() {
    return local.storage.getSnapshotBytes();
  }

  public boolean isLeader() {
    return leader != null;
  }

  /**
   * Advances the {@link RaftTimeouts}. Nodes that get the same {@code tickNumber}, which increases
   * by 1 with each call, send their heartbeats in the same tick.
   */
  public void onTick(long tickNumber) {
    local.contacts.onTick(getConfiguration());
    if (findLeaderId() != null) {
      fetchResponder.releaseSnapshot();
    }
    repairLog(fetcher::onTick);
    if (leader != null) {
      leader.onTick(tickNumber % RaftTimeouts.HEARTBEAT_TICKS == 0);
      if (leader.hasLostQuorum(quorumTimeoutFactor)) {
        local.driver.countEvent(RaftEvent.QUORUM_LOSSES);
        leader = null;
      }
      return;
    }
    if (follower != null) {
      follower.onTick();
      if (follower.getSilentTicks() >= RaftTimeouts.ELECTION_TICKS) {
        follower = null;
      }
    }
    election.onTick();
  }

  public void onRecordDurable() {
    local.storage.onRecordDurable();
  }

  /**
   * Reports that no process runs on a broker. If it was the leader, returns how many voters should
   * call {@link #startCampaign} before this one.
   */
  public OptionalInt onBrokerStopped(int brokerId) {
    local.contacts.removeBroker(brokerId);
    if (follower == null || follower.getLeaderId().getBrokerId() != brokerId) {
      return OptionalInt.empty();
    }
    follower = null;
    return OptionalInt.of(election.getRank());
  }

  /** Starts a pre-vote before the timeout, if the term is still {@code term} and has no leader. */
  public void startCampaign(long term) {
    if (term == getTerm() && findLeaderId() == null) {
      election.startFirstPreVote();
    }
  }

  /** Ends this member's leadership, if any, and makes another voter campaign at once. */
  public void stepDown() {
    if (leader != null) {
      leader.nominateSuccessor();
      leader = null;
    }
  }

  public void handleMessage(MemberId sender, RaftMessage received) {
    boolean isResponse = received.hasVoteResponse() || received.hasAppendResponse();
    RaftMessage message = isResponse ? limitRecoveryState(sender, received) : received;
    if ((isResponse && message.getRequesterIncarnation() != local.incarnation)
        || message.getRecoveryState() == RecoveryState.UNRECOGNIZED) {
      return;
    }
    // Only a response shows a leader that its own messages arrive.
    if (leader == null || isResponse) {
      local.contacts.recordMessage(sender, message);
    }
    if (message.getVoteRequest().getPreVote()) {
      election.handlePreVoteRequest(sender, message, hasLiveLeader());
      if (election.isCampaigning()) {
        follower = null;
      }
      return;
    }
    if (message.hasFetchRequest()) {
      if (findLeaderId() == null) {
        fetchResponder.handleRequest(sender, message.getFetchRequest());
      }
      return;
    }
    if (message.getTerm() > getTerm()) {
      local.storage.raiseTerm(message.getTerm());
      leader = null;
      follower = null;
      election.onHigherTerm();
    }
    boolean isCurrentTerm = message.getTerm() == getTerm();
    switch (message.getBodyCase()) {
      case VOTE_REQUEST -> election.handleVoteRequest(sender, message);
      case VOTE_RESPONSE -> election.handleVoteResponse(sender, message);
      case APPEND_REQUEST -> handleAppendRequest(sender, message, isCurrentTerm);
      case APPEND_RESPONSE -> {
        if (isCurrentTerm && leader != null) {
          leader.handleResponse(sender, message, received.getRecoveryState());
        }
      }
      case TIMEOUT_NOW -> {
        if (isCurrentTerm && leader == null && election.hasElectableLog()) {
          follower = null;
          election.startElection();
        }
      }
      case FETCH_RESPONSE ->
          repairLog(() -> fetcher.handleResponse(sender, message.getFetchResponse()));
      case FETCH_REQUEST, BODY_NOT_SET -> {}
    }
  }

  /** Applies committed entries, writes one record, and sends the pending messages. */
  public void flushOutput() {
    if (election.advanceElection()) {
      leader = new Leader(local);
    }
    if (leader != null) {
      leader.countAcknowledgements();
    }
    local.applyCommittedEntries();
    local.storage.raiseVoteFloor(local.getCommitIndex());
    local.storage.writeChanges();
    if (leader != null) {
      leader.sendPendingRequests();
      if (leader.isRemoved()) {
        stepDown();
      }
    } else if (follower != null) {
      follower.sendPendingResponse();
    }
    compactLogIfDue();
  }

  /** Returns a record that replaces all earlier ones, once the started snapshot writes are done. */
  public RaftRecord createCheckpoint() {
    return local.storage.createCheckpoint();
  }

  /** Returns the commit position if its configuration excludes {@code member}. */
  public @Nullable LogPosition findRemovalPosition(MemberId member) {
    long commitIndex = getCommitIndex();
    boolean isRemoved =
        commitIndex > 0
            && !Configurations.isMember(log.getConfigurationAt(commitIndex), member)
            && !Configurations.isMember(getConfiguration(), member);
    return isRemoved ? log.getPosition(commitIndex) : null;
  }

  /**
   * Given another member's {@link #findRemovalPosition}, returns the state that may replace this
   * node and its log. Returns null if the log is newer, since this member may have been added
   * again.
   */
  public @Nullable StoredState createTombstone(LogPosition removalPosition) {
    return LogPositions.isBefore(removalPosition, log.getLastPosition())
        ? null
        : StoredState.createTombstone(
            local.storage.getHardState().toBuilder().clearDamagedLogEnd().build(), removalPosition);
  }

  /** A superseded incarnation does not know that its disk is old until it has caught up. */
  private RaftMessage limitRecoveryState(MemberId sender, RaftMessage response) {
    return response.getRecoveryState() == RecoveryState.RECOVERED
            && log.rejoins.isSuperseded(sender, response.getIncarnation())
        ? response.toBuilder().setRecoveryState(RecoveryState.RECOVERING).build()
        : response;
  }

  /** Runs {@code step} unless there is a leader. A campaign holds only for the log at its start. */
  private void repairLog(Runnable step) {
    if (findLeaderId() == null) {
      LogPosition previousEnd = log.getLastPosition();
      step.run();
      if (!previousEnd.equals(log.getLastPosition())) {
        election.stopCampaign();
      }
    }
  }

  private boolean hasLiveLeader() {
    return leader != null
        || (follower != null && follower.getSilentTicks() < RaftTimeouts.LEADER_STICKINESS_TICKS);
  }

  private void handleAppendRequest(MemberId sender, RaftMessage message, boolean isCurrentTerm) {
    if (!isCurrentTerm) {
      // A message without a body carries only the term, which deposes the sender.
      local.sendMessage(sender, RaftMessage.newBuilder());
      return;
    }
    if (leader != null || (follower != null && !follower.getLeaderId().equals(sender))) {
      throw new AssertionError(
          "term=%d has a second leader on brokerId=%d".formatted(getTerm(), sender.getBrokerId()));
    }
    if (follower == null) {
      follower = new Follower(local, sender, message.getIncarnation());
    }
    follower.handleRequest(message.getAppendRequest());
    local.restartRecoveryIfSuperseded();
    election.onLeaderContact(sender);
  }

  /**
   * Waits for a log about as large as the last snapshot, so the cost per applied byte is constant.
   */
  private void compactLogIfDue() {
    long previousIndex = local.storage.getSnapshotIndex();
    // Members reach different thresholds, so a large write delays the logs of only a minority.
    long snapshotBytes = local.storage.getSnapshotBytes();
    long jitterBytes = Math.floorMod(local.incarnation, snapshotBytes / 2 + 1);
    long targetBytes = snapshotBytes * 3 / 4 + jitterBytes;
    // An early snapshot must not share the heap with the previous one, which a slow disk retains.
    if (lowMemory && local.storage.getDurableIndex() > lastIndexAtCompaction) {
      targetBytes /= LOW_MEMORY_LOG_DIVISOR;
    }
    long thresholdBytes = Math.max(local.options.minCompactionBytes(), targetBytes);
    long excessBytes = log.getSizeBytes(previousIndex, local.getAppliedIndex()) - thresholdBytes;
    if (compacting || excessBytes <= 0 || local.storage.getDurableIndex() <= previousIndex) {
      return;
    }
    // Nor must it share the heap with a transfer, whose log may use what the transfer has freed.
    if (lowMemory && leader != null) {
      if (excessBytes <= leader.getReleasedSnapshotBytes()) {
        return;
      }
      leader.restartSnapshotTransfers();
    }
    compacting = true;
    local.requestSnapshot(this::compactLog);
  }

  private void compactLog(RaftSnapshot snapshot) {
    compacting = false;
    long previousIndex = local.storage.getSnapshotIndex();
    if (snapshot.getLastIndex() <= previousIndex) {
      // A snapshot from the leader has been installed meanwhile.
      return;
    }
    local.storage.writeSnapshot(snapshot);
    lastIndexAtCompaction = log.getLastIndex();
    local.driver.countEvent(RaftEvent.SNAPSHOTS_CREATED);
    log.compactThrough(
        leader == null
            ? snapshot.getLastIndex()
            : selectCompactionIndex(leader, previousIndex, snapshot));
  }

  /**
   * Keeps the entries that members need since the previous snapshot, and older ones while they are
   * smaller than a snapshot. A member that has received a snapshot can then catch up.
   */
  private long selectCompactionIndex(
      Leader currentLeader, long previousIndex, RaftSnapshot snapshot) {
    long lastIndex = snapshot.getLastIndex();
    long neededIndex = Math.min(lastIndex, currentLeader.getMaxCompactionIndex(log.getBaseIndex()));
    return log.getSizeBytes(neededIndex, lastIndex) <= snapshot.getSizeBytes()
        ? neededIndex
        : Math.max(neededIndex, previousIndex);
  }

  private ShardMemberStatus describeMember(MemberId member) {
    ShardMemberStatus.Builder status =
        ShardMemberStatus.newBuilder()
            .setMember(member)
            .setVoter(Configurations.isVoter(getConfiguration(), member))
            .setLost(local.driver.isLost(member))
            .setReachable(local.findRecentState(member) != null);
    PeerContacts.Contact contact = local.contacts.findContact(member);
    if (member.equals(local.id)) {
      status.setRecoveryState(getRecoveryState()).setLowPriority(local.isLowPriority());
      status.setMatchIndex(local.storage.getDurableIndex());
    } else if (contact != null) {
      status.setRecoveryState(contact.recoveryState()).setLowPriority(contact.lowPriority());
    }
    if (leader != null) {
      status.setMatchIndex(leader.getMatchIndex(member)).setReadRound(leader.getReadRound(member));
    }
    return status.build();
  }
}
