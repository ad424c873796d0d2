package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Once all members run this release, the shards store commands that release 0.2 cannot apply. */
class ReleaseAdmissionTest {
  private static final int PREVIOUS_VERSION = Member.PEER_PROTOCOL_VERSION - 1;
  private static final String MISSING_CHECK = "no broker checks the release of one that joins";

  private final GossipCluster cluster = new GossipCluster(1, 5);
  private final GossipNode subject = cluster.nodes.getLast();
  private final List<GossipNode> others = List.copyOf(cluster.nodes.subList(0, 4));

  @Test
  @ExpectedToFail(MISSING_CHECK)
  void refusesPreviousReleaseAfterItsLastMemberIsDeclaredLost() {
    startCluster(PREVIOUS_VERSION);
    declareSubjectLost();

    subject.startProcess();

    requireRefusal();
    assertThat(subject.refusal).hasMessageContainingAll("broker.id=4", "release 0.3");
    startBroker(subject, Member.PEER_PROTOCOL_VERSION);
    cluster.awaitConvergence();
  }

  @Test
  @ExpectedToFail(MISSING_CHECK)
  void refusesPreviousReleaseThatExcludesItsLastMemberItself() {
    startCluster(PREVIOUS_VERSION);
    subject.wipeDisk();

    subject.startProcess();

    requireRefusal();
    startBroker(subject, Member.PEER_PROTOCOL_VERSION);
    cluster.awaitConvergence();
  }

  @Test
  @ExpectedToFail(MISSING_CHECK)
  void refusesDowngradeAfterLastUpgrade() {
    startCluster(Member.PEER_PROTOCOL_VERSION);

    startBroker(subject, PREVIOUS_VERSION);

    requireRefusal();
  }

  @Test
  @ExpectedToFail(MISSING_CHECK)
  void refusesBrokersOfPreviousReleaseThatDiscoverEachOther() {
    startCluster(Member.PEER_PROTOCOL_VERSION);

    startBroker(others.getFirst(), PREVIOUS_VERSION);
    startBroker(subject, PREVIOUS_VERSION);
    cluster.runSeconds(60);

    assertThat(others.subList(1, 4))
        .allMatch(node -> node.getService().haveAllMembersCurrentProtocol());
  }

  @Test
  void admitsPreviousReleaseWhileOneOfItsMembersRemains() {
    startCluster(PREVIOUS_VERSION);
    subject.machine.killProcess();
    cluster.runSeconds(30);

    startBroker(others.getFirst(), PREVIOUS_VERSION);
    cluster.awaitConvergence();
    declareSubjectLost();
    subject.startProcess();

    cluster.awaitConvergence();
    assertThat(cluster.listRunningNodes()).isEqualTo(cluster.nodes);
  }

  @Test
  @ExpectedToFail("the brokers that admit the downgrade have not seen the last upgrade")
  void refusesDowngradeAfterLastUpgradeOnOtherSideOfPartition() {
    startCluster(PREVIOUS_VERSION);
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            GossipCluster.listHostNames(cluster.nodes.subList(0, 2)),
            GossipCluster.listHostNames(cluster.nodes.subList(2, 5)));
    startBroker(subject, Member.PEER_PROTOCOL_VERSION);
    cluster.runSeconds(30);

    startBroker(others.getFirst(), PREVIOUS_VERSION);
    cluster.runSeconds(30);
    cluster.simulator.getNetwork().healPartitions();
    cluster.runSeconds(60);

    assertThat(subject.getService().haveAllMembersCurrentProtocol()).isTrue();
  }

  @Test
  void stopsLastMemberOfPreviousReleaseAfterItsRemoval() {
    startCluster(PREVIOUS_VERSION);

    removeSubject();

    requireExit("removed from the cluster");
  }

  @Test
  void stopsLastMemberOfPreviousReleaseThatIsDeclaredLostWhileItRuns() {
    startCluster(PREVIOUS_VERSION);

    Result<Empty> result =
        cluster.simulator.awaitResult(callback ->
            others.getFirst().getService().declareLost(subject.getIdentity(), callback));

    assertThat(result.isSuccess()).isTrue();
    requireExit("declared lost");
  }

  @Test
  void stopsLastMemberOfPreviousReleaseThatRestartsAfterItsRemoval() {
    startCluster(PREVIOUS_VERSION);
    subject.machine.killProcess();
    removeSubject();
    cluster.runSeconds(5);

    subject.startProcess();

    requireExit("removed from the cluster");
  }

  @Test
  @ExpectedToFail(MISSING_CHECK)
  void refusesPreviousReleaseWhileMemberRestarts() {
    startCluster(Member.PEER_PROTOCOL_VERSION);
    declareSubjectLost();
    others.forEach(node -> node.machine.killProcess());

    // Without another running member, the seed has only its hints.
    others.getFirst().startProcess();
    subject.seeds = List.of(others.getFirst().getBindAddress());
    startBroker(subject, PREVIOUS_VERSION);
    cluster.runSeconds(10);
    others.subList(1, 4).forEach(GossipNode::startProcess);

    requireRefusal();
  }

  private void removeSubject() {
    Result<Empty> result =
        cluster.simulator.awaitResult(callback ->
            others.getFirst().getService().removeMember(subject.getIdentity(), callback));
    assertThat(result.isSuccess()).isTrue();
  }

  private void requireExit(String expectedReason) {
    cluster.runSeconds(10);
    assertThat(subject.refusal).hasMessageContaining(expectedReason);
    assertThat(cluster.listRunningNodes()).isEqualTo(others);
  }

  private void requireRefusal() {
    cluster.runSeconds(60);
    assertThat(subject.getService().isReady()).as("isReady of the older broker").isFalse();
    assertThat(others).allMatch(node -> node.getService().haveAllMembersCurrentProtocol());
  }

  private void declareSubjectLost() {
    subject.wipeDisk();
    Result<Empty> result =
        cluster.simulator.awaitResult(callback ->
            others.getFirst().getService().declareLost(subject.getIdentity(), callback));
    assertThat(result.isSuccess()).isTrue();
    cluster.runSeconds(5);
  }

  private void startCluster(int subjectVersion) {
    others.forEach(node -> startBroker(node, Member.PEER_PROTOCOL_VERSION));
    startBroker(subject, subjectVersion);
    cluster.awaitConvergence();
    others.getFirst().getService().getShardMap().mergeShard(GossipCluster.createShard(0, 1, 1));
    cluster.awaitAll(node -> node.getService().isAdmitted());
    cluster.runSeconds(5);
  }

  private static void startBroker(GossipNode node, int peerProtocolVersion) {
    node.info = node.info.toBuilder().setPeerProtocolVersion(peerProtocolVersion).build();
    node.startProcess();
  }
}
