package io.seglog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest {
  private final TestGroup group = new TestGroup("ABC");

  /** In MicroRaft 0.9, each of the two rejects the other's pre-vote forever. */
  @Test
  void electsLeaderWhenOneVoterHasLongerLogAndOtherHasHigherTerm() {
    group.commitCommands('A', "AB", 1);
    group.runElection('C', "C");
    group.runElection('C', "C");

    group.assertConvergence("BC");
  }

  @Test
  void returningMemberDoesNotDisruptLeader() {
    group.runTicks("C", 100);

    group.assertConvergence("ABC");

    assertThat(group.getNode('A').getTerm()).isEqualTo(2);
  }

  @Test
  void leaderStepsDownWithoutQuorum() {
    group.runTicks("A", RaftTimeouts.UNREACHABLE_TICKS);

    assertThat(group.getMember('A').isLeader()).isFalse();
  }

  @Test
  void quorumTimeoutFactorDelaysStepDown() {
    group.getMember('A').node.setQuorumTimeoutFactor(2);
    group.runTicks("A", 2 * RaftTimeouts.UNREACHABLE_TICKS - 1);
    assertThat(group.getMember('A').isLeader()).isTrue();

    group.runTicks("A", 1);

    assertThat(group.getMember('A').isLeader()).isFalse();
  }

  @ParameterizedTest(name = "hungMember={0}")
  @ValueSource(chars = {'B', 'C'})
  void voteCountsOnlyOnceItIsDurable(char hungMember) {
    group.getMember(hungMember).diskHung = true;
    assertThat(group.runElection('B', "BC")).isFalse();

    group.getMember(hungMember).diskHung = false;
    group.exchangeMessages("BC");

    assertThat(group.getMember('B').isLeader()).isTrue();
  }

  @Test
  void simultaneousCampaignsCauseOneElection() {
    reportStoppedLeader('B');
    reportStoppedLeader('C');

    group.exchangeMessages("BC");

    assertThat(group.getMember('B').isLeader()).isTrue();
    assertThat(group.eventCounts).containsEntry(RaftEvent.ELECTIONS, 1L);
  }

  @Test
  void electsWithoutTickOnceLastVoterNoticesStoppedLeader() {
    reportStoppedLeader('B');
    group.exchangeMessages("BC");
    assertThat(group.getNode('C').getTerm()).isEqualTo(2);

    reportStoppedLeader('C');
    group.exchangeMessages("BC");

    assertThat(group.getMember('B').isLeader()).isTrue();
  }

  @Test
  void voterWithLongerLogCampaignsWhenItRejectsPreVote() {
    group.commitCommands('A', "AC", 1);
    group.getNode('C').onBrokerStopped('A');

    reportStoppedLeader('B');
    group.exchangeMessages("BC");

    assertThat(group.getMember('C').isLeader()).isTrue();
  }

  @Test
  void voterThatCampaignsBeforeItsTimeoutStopsFollowingOldLeader() {
    group.commitCommands('A', "AC", 1);
    group.runTicks("C", RaftTimeouts.LEADER_STICKINESS_TICKS);

    reportStoppedLeader('B');
    group.exchangeMessages("BC", message -> message.getTerm() == 2);

    assertThat(group.getNode('C').getTerm()).isEqualTo(3);
    assertThat(group.getNode('C').findLeaderId()).isNull();
  }

  @Test
  void transfersLeadershipToLaggingVoterAfterItCatchesUp() {
    group.commitCommands('A', "AB", 10);

    group.getMember('A').getLeader().transferLeadership(group.getMember('C').id);
    group.sendHeartbeats('A', "ABC");

    assertThat(group.getMember('C').isLeader()).isTrue();
  }

  private void reportStoppedLeader(char observer) {
    assertThat(group.getNode(observer).onBrokerStopped('A')).hasValue(observer - 'B');
    group.getNode(observer).startCampaign(2);
  }
}
