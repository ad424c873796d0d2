package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import org.junit.jupiter.api.Test;

class ConfigurationChangeTest {
  /** MicroRaft 0.9 commits with 2 of 4 voters, so two leaders acknowledge different entries. */
  @Test
  void commitNeedsThreeOfFourVoters() {
    var group = new TestGroup("ABCD");
    group.changeConfiguration('A', "A", Configurations::removeMember, 'D');
    assertThat(group.runElection('C', "BCD")).isTrue();

    group.sendHeartbeats('C', "CD");

    assertThat(group.getNode('C').findReadyLeader()).isNull();
    group.assertConvergence("AB");
  }

  /** In MicroRaft 0.9, such a candidate counts itself, so one term gets two leaders. */
  @Test
  void candidateWithOwnUncommittedRemovalDoesNotCountItsVote() {
    var group = new TestGroup("ABCD");
    group.changeConfiguration('A', "A", Configurations::removeMember, 'A');

    assertThat(group.runElection('A', "AB")).isFalse();
    assertThat(group.runElection('A', "ABC")).isTrue();
  }

  /** MicroRaft 0.9 throws when it restores a snapshot that promotes the local learner. */
  @Test
  void learnerRestartsAsVoterFromSnapshotThatPromotesIt() {
    var group = new TestGroup("ABC", TestGroup.SMALL_LOG_OPTIONS, 1);
    group.changeConfiguration('A', "ABCD", Configurations::addLearner, 'D');
    group.changeConfiguration('A', "ABC", Configurations::promoteLearner, 'D');
    group.commitCommands('A', "ABC", 100);
    group.sendHeartbeats('A', "ABCD");

    group.getMember('D').restartNode();

    assertThat(group.eventCounts).containsEntry(RaftEvent.SNAPSHOTS_INSTALLED, 1L);
    assertThat(group.runElection('D', "ABCD")).isTrue();
  }

  /** MicroRaft 0.9 throws if the target of a leadership transfer is removed meanwhile. */
  @Test
  void leadershipTransferAndRemovalOfItsTargetExcludeEachOther() {
    var group = new TestGroup("ABCD");
    Leader leader = group.getMember('A').getLeader();

    leader.transferLeadership(group.getMember('D').id);
    assertThat(group.changeConfiguration('A', "ABC", Configurations::removeMember, 'D')).isFalse();
    group.runTicks("ABC", RaftTimeouts.TRANSFER_TICKS);
    assertThat(group.changeConfiguration('A', "ABC", Configurations::removeMember, 'D')).isTrue();
    leader.transferLeadership(group.getMember('D').id);

    assertThat(leader.acceptsProposals()).isTrue();
  }

  /** Guards against this: two changes in flight produce disjoint quorums. */
  @Test
  void refusesSecondChangeUntilFirstIsCommitted() {
    var group = new TestGroup("ABCDE");
    group.changeConfiguration('A', "AB", Configurations::removeMember, 'E');

    assertThat(group.changeConfiguration('A', "AB", Configurations::removeMember, 'D')).isFalse();
    group.sendHeartbeats('A', "ABC");
    assertThat(group.changeConfiguration('A', "AB", Configurations::removeMember, 'D')).isTrue();
  }

  /**
   * Guards against this: a new leader ignores a change in its log, or makes another before its
   * first commit.
   */
  @Test
  void newLeaderCompletesInheritedChangeBeforeItAcceptsAnother() {
    var group = new TestGroup("ABCDE");
    group.changeConfiguration('A', "AB", Configurations::removeMember, 'E');

    assertThat(group.runElection('B', "BCE")).isFalse();
    assertThat(group.runElection('B', "BCD")).isTrue();
    assertThat(group.getNode('B').findReadyLeader()).isNull();
    group.sendHeartbeats('B', "BCD");

    assertThat(group.getNode('C').findRemovalPosition(group.getMember('E').id)).isNotNull();
  }

  @Test
  void rejectsChangeOfTwoVotersAndSingleVoter() {
    var group = new TestGroup("AB");
    Leader leader = group.getMember('A').getLeader();
    Configuration current = group.getNode('A').getConfiguration();
    Configuration swapped = current.toBuilder().setVoters(1, group.getMember('C').id).build();
    Configuration single = current.toBuilder().removeVoters(1).build();

    assertThatThrownBy(() -> leader.proposeConfiguration(swapped))
        .hasMessageContaining("changedVoterCount=2");
    assertThatThrownBy(() -> leader.proposeConfiguration(single))
        .hasMessageContaining("at least 2 voters");
  }

  @Test
  void learnerCountsTowardNoQuorum() {
    var group = new TestGroup("ABC");
    group.changeConfiguration('A', "ABCD", Configurations::addLearner, 'D');

    assertThat(group.replicateCommand('A', "AD", "command")).isFalse();
    group.assertNoLeaderIsElected("AD");
  }

  @Test
  void removedLeaderHandsOverWithoutTimeout() {
    var group = new TestGroup("ABCD");

    group.changeConfiguration('A', "ABCD", Configurations::removeMember, 'A');

    assertThat(group.listMembers("BCD")).filteredOn(TestMember::isLeader).hasSize(1);
  }

  @Test
  void memberThatWasAddedAgainIgnoresDelayedRemovalNotice() {
    var group = new TestGroup("ABCD");
    group.changeConfiguration('A', "ABCD", Configurations::removeMember, 'D');
    LogPosition removalPosition = group.getNode('A').findRemovalPosition(group.getMember('D').id);
    assertThat(group.getNode('D').createTombstone(removalPosition)).isNotNull();

    group.addVoter('A', "ABCD", 'D');

    assertThat(group.getNode('D').createTombstone(removalPosition)).isNull();
  }
}
