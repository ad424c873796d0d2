package io.seglog.raft;

import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.Vote;
import io.seglog.protocol.message.raft.VoteRequest;
import io.seglog.protocol.message.raft.VoteResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The election timer, the local member's campaigns, and its votes for other candidates. */
final class Election {
  /** For this long, a first pre-vote refuses competing ones of a worse rank. */
  private static final int TIE_BREAK_TICKS = 2;

  private static final int MAX_BACKOFF_EXPONENT = 2;

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  private final LocalMember local;
  private final RandomGenerator random;
  private final Map<MemberId, RecoveryState> grantsByVoter = new LinkedHashMap<>();
  private final CopyAssessor copyAssessor;
  private Phase phase = Phase.IDLE;
  private @Nullable MemberId lastLeader;
  private int elapsedTicks;
  private int timeoutTicks;
  private int preVotesSinceLeader;
  private int electionsSinceLeader;
  private boolean voteResponseDue;
  private LogPosition votedPosition = LogPositions.ZERO;
  private boolean refusedPreVote;

  Election(LocalMember local, RandomGenerator random) {
    this.local = local;
    this.random = random;
    copyAssessor = new CopyAssessor(local);
    restartTimer(RaftTimeouts.ELECTION_TICKS + getRank());
  }

  /** Returns how many voters should campaign before this one. */
  int getRank() {
    List<MemberId> voters = local.log.getConfiguration().getVotersList();
    int rank = local.isLowPriority() ? voters.size() : 0;
    for (MemberId voter : voters) {
      if (voter.equals(local.id)) {
        break;
      }
      rank += Objects.equals(voter, lastLeader) ? 0 : 1;
    }
    return rank;
  }

  boolean isCampaigning() {
    return phase != Phase.IDLE;
  }

  void onLeaderContact(MemberId leader) {
    lastLeader = leader;
    preVotesSinceLeader = 0;
    electionsSinceLeader = 0;
    refusedPreVote = false;
    stopCampaign();
  }

  void onHigherTerm() {
    voteResponseDue = false;
    stopCampaign();
  }

  void onTick() {
    // The timer excludes the fsync of a vote, or slow disks would restart elections endlessly.
    if (local.storage.isVotePending()) {
      return;
    }
    if (++elapsedTicks >= timeoutTicks) {
      startPreVote();
    } else if (phase != Phase.IDLE) {
      sendVoteRequests();
    }
  }

  /** Starts a pre-vote, unless there has been one since the last contact with a leader. */
  void startFirstPreVote() {
    if (phase == Phase.IDLE && preVotesSinceLeader == 0) {
      startPreVote();
    }
  }

  void startElection() {
    local.storage.raiseTerm(local.getTerm() + 1);
    local.storage.setVote(createVote(local.id, local.incarnation));
    voteResponseDue = false;
    local.driver.countEvent(RaftEvent.ELECTIONS);
    // The requests overlap the fsync of the own vote, which counts only once it is durable.
    startPhase(Phase.VOTE, Math.min(electionsSinceLeader++, MAX_BACKOFF_EXPONENT));
  }

  /**
   * A learner or a removed member campaigns only after it has refused a pre-vote: it is a voter in
   * that candidate's configuration, and may have the only log that can win. Its own vote does not
   * count, and it steps down after its first commit.
   */
  boolean canCampaign() {
    return (local.isVoter() || refusedPreVote) && hasElectableLog();
  }

  boolean hasElectableLog() {
    return local.log.getLastIndex() > 0 && isUpToDate(local.log.getLastPosition());
  }

  /** Handles a pre-vote request of any term. A refusal may start a campaign. */
  void handlePreVoteRequest(MemberId candidate, RaftMessage request, boolean hasLiveLeader) {
    copyAssessor.recordWitness(
        candidate, request.getRecoveryState(), request.getVoteRequest().getWitness());
    LogPosition position = request.getVoteRequest().getLastPosition();
    boolean granted =
        !hasLiveLeader
            && request.getTerm() >= local.getTerm()
            && decidePreVote(candidate, position);
    sendVoteResponse(createVote(candidate, request.getIncarnation()), true, granted, position);
  }

  /** Handles a vote request whose term is at most the local term. */
  void handleVoteRequest(MemberId candidate, RaftMessage request) {
    Vote vote = createVote(candidate, request.getIncarnation());
    HardState hardState = local.storage.getHardState();
    LogPosition position = request.getVoteRequest().getLastPosition();
    if (request.getTerm() == hardState.getTerm()
        && (!hardState.hasVote() || hardState.getVote().equals(vote))
        && isUpToDate(position)) {
      local.storage.setVote(vote);
      voteResponseDue = true;
      votedPosition = position;
      stopCampaign();
    } else {
      sendVoteResponse(vote, false, false, position);
    }
  }

  /** Handles a response whose term is at most the local term. */
  void handleVoteResponse(MemberId voter, RaftMessage message) {
    VoteResponse response = message.getVoteResponse();
    copyAssessor.recordWitness(voter, message.getRecoveryState(), response.getWitness());
    boolean isCurrent =
        response.getPreVote()
            ? phase == Phase.PRE_VOTE
            : phase == Phase.VOTE && message.getTerm() == local.getTerm();
    if (isCurrent && response.getGranted()) {
      grantsByVoter.put(voter, message.getRecoveryState());
    }
  }

  /** Sends a vote that has become durable, counts grants, and returns whether this member won. */
  boolean advanceElection() {
    if (phase == Phase.PRE_VOTE && local.getQuorum().isReached(this::findGrant)) {
      startElection();
    }
    if (voteResponseDue && !local.storage.isVotePending()) {
      voteResponseDue = false;
      sendVoteResponse(local.storage.getHardState().getVote(), false, true, votedPosition);
    }
    if (phase != Phase.VOTE || !local.getQuorum().isReached(this::findGrant)) {
      return false;
    }
    local.driver.countEvent(RaftEvent.ELECTIONS_WON);
    if (!local.getQuorum().hasRecoveredMajority(this::findGrant)) {
      local.driver.countEvent(RaftEvent.FALLBACK_ELECTIONS_WON);
    }
    onLeaderContact(local.id);
    return true;
  }

  private @Nullable RecoveryState findGrant(MemberId voter) {
    if (voter.equals(local.id)) {
      return local.storage.isVotePending() ? null : local.getVoteState(local.log.getLastPosition());
    }
    return grantsByVoter.get(voter);
  }

  /**
   * Decides on a pre-vote while there is no leader. Of two members that campaign at the same time,
   * the one with the shorter log or the worse rank withdraws, which avoids a split vote. That holds
   * only for their first attempt, because the preferred one may be unable to reach a quorum.
   */
  private boolean decidePreVote(MemberId candidate, LogPosition candidatePosition) {
    boolean isFirstPreVote = phase == Phase.PRE_VOTE && preVotesSinceLeader == 1;
    List<MemberId> voters = local.log.getConfiguration().getVotersList();
    boolean winsTieBreak =
        isFirstPreVote
            && elapsedTicks < TIE_BREAK_TICKS
            && candidatePosition.equals(local.log.getLastPosition())
            && voters.indexOf(local.id) < voters.indexOf(candidate);
    if (isUpToDate(candidatePosition) && !winsTieBreak) {
      if (isFirstPreVote) {
        phase = Phase.IDLE;
        restartTimer(TIE_BREAK_TICKS + 1 + getRank());
      }
      return true;
    }
    refusedPreVote = true;
    if (isFirstPreVote && canCampaign()) {
      // The candidate may have refused the earlier request while it still had a leader.
      sendVoteRequest(candidate);
    } else {
      startFirstPreVote();
    }
    return false;
  }

  private boolean isUpToDate(LogPosition position) {
    return !LogPositions.isBefore(position, local.log.getLastPosition())
        && !LogPositions.isBefore(position, local.storage.getHardState().getVoteFloor())
        && !LogPositions.isBefore(position, local.driver.getKnownCommitPosition());
  }

  private void startPreVote() {
    if (!canCampaign()) {
      stopCampaign();
      return;
    }
    preVotesSinceLeader++;
    local.driver.countEvent(RaftEvent.PRE_VOTES);
    startPhase(Phase.PRE_VOTE, 0);
  }

  private void startPhase(Phase newPhase, int backoffExponent) {
    phase = newPhase;
    grantsByVoter.clear();
    int minTicks = (RaftTimeouts.ELECTION_TICKS / 2 + 1) << backoffExponent;
    restartTimer(random.nextInt(minTicks, 2 * minTicks));
    sendVoteRequests();
  }

  void stopCampaign() {
    phase = Phase.IDLE;
    restartTimer(RaftTimeouts.ELECTION_TICKS + getRank());
  }

  private void restartTimer(int newTimeoutTicks) {
    elapsedTicks = 0;
    timeoutTicks = newTimeoutTicks;
  }

  private void sendVoteRequests() {
    for (MemberId voter : local.log.getConfiguration().getVotersList()) {
      if (!voter.equals(local.id) && !grantsByVoter.containsKey(voter)) {
        sendVoteRequest(voter);
      }
    }
  }

  private void sendVoteRequest(MemberId voter) {
    local.sendMessage(
        voter,
        RaftMessage.newBuilder()
            .setVoteRequest(
                VoteRequest.newBuilder()
                    .setPreVote(phase == Phase.PRE_VOTE)
                    .setLastPosition(local.log.getLastPosition())
                    .setWitness(copyAssessor.describeLog())));
  }

  private void sendVoteResponse(
      Vote requestedVote, boolean preVote, boolean granted, LogPosition candidatePosition) {
    local.sendMessage(
        requestedVote.getCandidate(),
        RaftMessage.newBuilder()
            .setRequesterIncarnation(requestedVote.getIncarnation())
            .setVoteResponse(
                VoteResponse.newBuilder()
                    .setPreVote(preVote)
                    .setGranted(granted)
                    .setWitness(copyAssessor.describeLog())),
        local.getVoteState(candidatePosition));
  }

  private static Vote createVote(MemberId candidate, long incarnation) {
    return Vote.newBuilder().setCandidate(candidate).setIncarnation(incarnation).build();
  }
}
