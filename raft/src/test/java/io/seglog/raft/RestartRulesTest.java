package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.raft.AppendEntriesRequest;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftMessage;
import io.seglog.protocol.message.raft.RecoveryState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each test replays a schedule that loses a committed entry or stops the group if one restart rule
 * is weakened. Its Javadoc states the weakened rule.
 */
class RestartRulesTest {
  /** Weakened rule: the vote of a recovering member counts toward a majority. */
  @Test
  void voteOfRolledBackMemberElectsNoStaleCandidate() {
    TestGroup group = rollBackAfterCommitWithoutB();

    assertThat(group.runElection('B', "BC")).isFalse();
    group.assertConvergence("ABC");
  }

  /** Weakened rule: the own vote of a recovering candidate counts toward a majority. */
  @Test
  void ownVoteDoesNotElectRolledBackCandidate() {
    TestGroup group = rollBackAfterCommitWithoutB();

    assertThat(group.runElection('C', "BC")).isFalse();
    group.assertConvergence("ABC");
  }

  /** Weakened rule: the acknowledgement of a recovering member counts toward a majority. */
  @Test
  void deposedLeaderNeitherCommitsNorReadsWithRolledBackMember() {
    TestGroup group = rollBackAfterDeposingA();
    Leader deposedLeader = group.getMember('A').getLeader();
    long readRound = deposedLeader.requestReadRound();

    assertThat(group.replicateCommand('A', "AC", "conflicting")).isFalse();
    assertThat(deposedLeader.getConfirmedReadRound()).isLessThan(readRound);
    group.assertConvergence("ABC");
  }

  /** Weakened rule: a paused process stays recovered after a copy of its disk has rejoined. */
  @ParameterizedTest
  @ValueSource(chars = {'B', 'C'})
  void supersededIncarnationElectsNoStaleCandidate(char candidate) {
    var group = new TestGroup("ABC");
    Runnable resumeOriginal = replaceCByCopy(group);
    assertThat(group.replicateCommand('A', "AC", "acknowledged")).isTrue();

    resumeOriginal.run();

    assertThat(group.runElection(candidate, "BC")).isFalse();
    group.assertNoLeaderIsElected("BC");
    group.assertConvergence("ABC");
  }

  /** Weakened rule: a snapshot forgets which incarnations its Rejoin entries named. */
  @Test
  void snapshotIdentifiesSupersededIncarnation() {
    var group = new TestGroup("ABCDE", TestGroup.SMALL_LOG_OPTIONS, 1);
    Runnable resumeOriginal = replaceCByCopy(group);
    group.commitCommands('A', "ABCDE", 100);
    for (char name : "BD".toCharArray()) {
      group.getMember(name).restartNode();
      group.sendHeartbeats('A', "ABCDE");
      assertThat(group.getNode(name).getRecoveryState()).isEqualTo(RecoveryState.RECOVERED);
    }
    assertThat(group.replicateCommand('A', "ACE", "acknowledged")).isTrue();

    resumeOriginal.run();

    group.assertNoLeaderIsElected("BCD");
    group.assertConvergence("ABCDE");
  }

  /** Recovers a second process on a copy of C's disk, and returns what brings the first back. */
  private static Runnable replaceCByCopy(TestGroup group) {
    TestMember member = group.getMember('C');
    RaftNode originalNode = member.node;
    TestDisk originalDisk = member.disk;
    List<String> originalEntries = List.copyOf(member.appliedEntries);
    member.restartNode();
    group.sendHeartbeats('A', "ABCDE");
    assertThat(member.node.getRecoveryState()).isEqualTo(RecoveryState.RECOVERED);
    return () -> {
      member.node = originalNode;
      member.disk = originalDisk;
      member.appliedEntries.clear();
      member.appliedEntries.addAll(originalEntries);
    };
  }

  /** Weakened rule: there is no fallback quorum. */
  @Test
  void allVotersTogetherRecoverWithoutRecoveredMajority() {
    TestGroup group = rollBackAfterCommitWithoutB();

    group.getMember('A').restartNode();

    group.assertConvergence("ABC");
    assertThat(group.eventCounts).containsKey(RaftEvent.FALLBACK_ELECTIONS_WON);
  }

  /** Weakened rule: the fallback quorum may omit one voter. */
  @Test
  void fallbackQuorumWaitsForOnlyVoterWithCommittedEntry() {
    TestGroup group = rollBackAfterCommitWithoutB();

    group.getMember('B').restartNode();

    group.assertNoLeaderIsElected("BC");
    group.assertConvergence("ABC");
  }

  /** Weakened rule: a stored Rejoin entry ends the recovery before it is committed. */
  @Test
  void uncommittedRejoinOfDeposedLeaderDoesNotEndRecovery() {
    TestGroup group = rollBackAfterDeposingA();

    group.sendHeartbeats('A', "AC");

    assertThat(group.getNode('C').getLastIndex())
        .isEqualTo(group.getNode('A').getCommitIndex() + 1);
    assertThat(group.getNode('C').getRecoveryState()).isEqualTo(RecoveryState.RECOVERING);
    assertThat(group.runElection('A', "AC")).isFalse();
  }

  /** Weakened rule: a committed Rejoin entry ends the recovery before the member has stored it. */
  @Test
  void committedRejoinEndsRecoveryOnlyOnceItIsDurable() {
    TestGroup group = rollBackAfterCommitWithoutB();
    long indexBeforeRejoin = group.getNode('A').getLastIndex();
    group.getMember('C').diskHung = true;

    group.sendHeartbeats('A', "ABC");

    assertThat(group.getNode('C').getCommitIndex()).isGreaterThan(indexBeforeRejoin);
    assertThat(group.getNode('C').getRecoveryState()).isEqualTo(RecoveryState.RECOVERING);
    group.getMember('C').diskHung = false;
    group.exchangeMessages("C");
    assertThat(group.getNode('C').getRecoveryState()).isEqualTo(RecoveryState.RECOVERED);
  }

  /** Weakened rule: the Rejoin entry of an earlier incarnation ends the recovery. */
  @Test
  void rejoinOfEarlierIncarnationDoesNotEndRecovery() {
    TestGroup group = rollBackAfterDeposingA();

    sendHeartbeatsWithoutEntries(group, "AC");

    assertThat(group.getMember('C').appliedEntries).filteredOn("REJOIN@2"::equals).hasSize(3);
    assertThat(group.getNode('C').getRecoveryState()).isEqualTo(RecoveryState.RECOVERING);
  }

  /** Weakened rule: catching up with a leader that has a heartbeat quorum ends the recovery. */
  @Test
  void catchingUpWithConfirmedLeaderDoesNotCancelForgottenVote() {
    var group = new TestGroup("ABCDE");
    assertThat(group.runElection('B', "BE")).isFalse();
    group.rollBackMember('E');
    long readRound = group.getMember('A').getLeader().requestReadRound();

    sendHeartbeatsWithoutEntries(group, "ACDE");
    assertThat(group.getMember('A').getLeader().getConfirmedReadRound()).isEqualTo(readRound);
    assertThat(group.getNode('E').getCommitIndex()).isEqualTo(group.getNode('A').getCommitIndex());
    group.runTicks("BC", 1);

    assertThat(group.getMember('B').isLeader()).isTrue();
    assertThat(group.replicateCommand('A', "ADE", "unknown to B")).isFalse();
  }

  /** Weakened rule: a stored vote names the candidate without its incarnation. */
  @Test
  void rolledBackLeaderGetsNoSecondVoteInItsTerm() {
    var group = new TestGroup("ABCDE");
    assertThat(group.runElection('E', "ABE")).isTrue();

    group.rollBackMember('E');

    assertThat(group.runElection('E', "ABDE")).isFalse();
  }

  /** Weakened rule: a response to an earlier incarnation counts. */
  @Test
  void delayedVotesForEarlierIncarnationAreDiscarded() {
    var group = new TestGroup("ABC");
    assertThat(group.runElection('C', "ABC")).isTrue();
    var delayedVotes =
        group.messageHistory.stream().filter(sent -> sent.message().hasVoteResponse()).toList();
    group.rollBackMember('C');
    group.runElection('C', "C");

    delayedVotes.forEach(TestGroup.Envelope::deliverMessage);
    group.exchangeMessages("C");

    assertThat(delayedVotes).hasSize(2);
    assertThat(group.getMember('C').isLeader()).isFalse();
  }

  /**
   * Violated assumption: lost and rolled-back members are a majority. No voter has the entry then,
   * and only a commit position from outside the group reveals the loss.
   */
  @Test
  void lostAndRolledBackMajorityIsDetectedOnlyByKnownCommitPosition() {
    TestGroup group = rollBackAfterCommitWithoutB();
    group.lostMembers.add(group.getMember('A').id);

    group.getMember('C').knownCommitPosition =
        LogPositions.create(2, group.committedEntries.size());
    group.assertNoLeaderIsElected("BC");

    group.getMember('C').knownCommitPosition = LogPositions.ZERO;
    assertThat(group.runElection('B', "BC")).isTrue();
    assertThat(group.getMember('B').appliedEntries).hasSizeLessThan(group.committedEntries.size());
  }

  @Test
  void lostAndDamagedMajorityElectsNoLeader() {
    TestGroup group = rollBackAfterCommitWithoutB();
    TestMember damaged = group.getMember('C');

    damaged.restartOn(damaged.disk.withDamagedRecord(1));
    group.lostMembers.add(group.getMember('A').id);

    group.assertNoLeaderIsElected("BC");
  }

  @Test
  void restartedMemberCountsOnceMissingVoterIsLost() {
    var group = new TestGroup("ABC");
    group.commitCommands('A', "AC", 1);
    group.getMember('C').restartNode();
    group.assertNoLeaderIsElected("BC");

    group.lostMembers.add(group.getMember('A').id);

    group.assertConvergence("BC");
  }

  @Test
  void sameLeaderRefillsLogThatShrankBelowItsMatchIndex() {
    TestGroup group = rollBackAfterCommitWithoutB();

    group.assertConvergence("ABC");

    assertThat(group.eventCounts)
        .containsKey(RaftEvent.FOLLOWER_LOG_REGRESSIONS)
        .doesNotContainKey(RaftEvent.ELECTIONS);
  }

  @Test
  void rolledBackFollowerCommitsNoEntryThatItHasNotMatchedAgain() {
    var group = new TestGroup("ABC");
    group.replicateCommand('A', "A", "overwritten");
    TestDisk diskWithOverwrittenEntry = group.getMember('A').disk;
    LogPosition commonPosition = LogPositions.create(2, group.committedEntries.size());
    group.establishLeader('B', "BC");
    group.sendHeartbeats('B', "ABC");
    group.getMember('A').restartOn(diskWithOverwrittenEntry);

    AppendEntriesRequest heartbeat =
        AppendEntriesRequest.newBuilder()
            .setPreviousPosition(commonPosition)
            .setCommitIndex(group.getNode('B').getCommitIndex())
            .build();
    group
        .getNode('A')
        .handleMessage(
            group.getMember('B').id,
            RaftMessage.newBuilder().setTerm(3).setAppendRequest(heartbeat).build());

    assertThat(group.getNode('A').getCommitIndex()).isEqualTo(commonPosition.getIndex());
  }

  @ParameterizedTest(name = "removedMemberDeletesLog={0}")
  @ValueSource(booleans = {false, true})
  void rollbackIntoConfigurationOfRemovedMembersElectsNoSecondLeader(
      boolean removedMemberDeletesLog) {
    var group = new TestGroup("ABC");
    group.addVoter('A', "ABD", 'D');
    group.changeConfiguration('A', "AD", Configurations::removeMember, 'B');
    group.addVoter('A', "ADE", 'E');
    group.changeConfiguration('A', "ADE", Configurations::removeMember, 'C');
    if (removedMemberDeletesLog) {
      assertThat(group.getMember('B').deleteLogIfRemoved(group.getMember('A'))).isTrue();
    }

    group.rollBackMember('A');

    group.assertNoLeaderIsElected("ABC");
    group.assertConvergence("ABCDE");
    assertThat(group.getNode('A').getConfiguration())
        .isEqualTo(group.getNode('E').getConfiguration());
  }

  /** A needs the vote of D, whose log is newer, and B and C need the vote of A. */
  @Test
  void learnerWithNewestLogLeadsWhenUncommittedPromotionBlocksAllVoters() {
    var group = new TestGroup("ABC");
    group.changeConfiguration('A', "ABCD", Configurations::addLearner, 'D');
    group.changeConfiguration('A', "A", Configurations::promoteLearner, 'D');
    assertThat(group.runElection('C', "BC")).isTrue();
    group.sendHeartbeats('C', "CD");

    group.rollBackMember('C');

    group.assertConvergence("ABCD");
    assertThat(group.getMember('D').isLeader()).isFalse();
  }

  /** Only A has the last committed entry. */
  private static TestGroup rollBackAfterCommitWithoutB() {
    var group = new TestGroup("ABC");
    group.commitCommands('A', "AC", 1);
    group.rollBackMember('C');
    return group;
  }

  /** A still leads term 2. Only B knows of term 3 and of its committed entries. */
  private static TestGroup rollBackAfterDeposingA() {
    var group = new TestGroup("ABC");
    group.establishLeader('C', "BC");
    group.commitCommands('C', "BC", 1);
    group.rollBackMember('C');
    return group;
  }

  private static void sendHeartbeatsWithoutEntries(TestGroup group, String names) {
    group.getNode('A').onTick(0);
    group.exchangeMessages(names, message -> message.getAppendRequest().getEntriesCount() == 0);
  }
}
