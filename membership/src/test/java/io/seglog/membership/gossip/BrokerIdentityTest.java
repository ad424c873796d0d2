package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.persistence.HintStore;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts, old and empty disks, duplicate broker ids and lost storage ids. */
class BrokerIdentityTest {
  private final GossipCluster cluster = GossipCluster.startCluster(7, 6);
  private final GossipNode observer = cluster.nodes.get(3);
  private final GossipNode subject = cluster.nodes.get(4);
  private final BrokerIdentity original = subject.getIdentity();

  @Test
  void supersedesNewerRecordAfterDiskRollback() {
    SimulatedDisk.Snapshot snapshot = subject.machine.getDisk().createSnapshot();
    for (int i = 0; i < 10; i++) {
      subject.getService().setLocalState(i % 2 == 0 ? BrokerState.ACTIVE : BrokerState.DRAINING);
    }
    cluster.runSeconds(1);
    subject.machine.killProcess();
    subject.machine.getDisk().restoreSnapshot(snapshot);
    subject.machine.shiftWallClock(Duration.ofDays(-1));
    subject.startProcess();

    assertThat(cluster.awaitConvergence()).isLessThan(Duration.ofMillis(500));
    assertThat(observer.getMember(subject).state()).isEqualTo(BrokerState.DRAINING);
    assertOriginalIsNotLost();
  }

  @Test
  void restartsFromHintsWithAllSeedsDown() {
    ShardInfo shard = GossipCluster.createShard(0, 1, 3);
    observer.getService().getShardMap().mergeShard(shard);
    subject.getService().setLocalState(BrokerState.DECOMMISSIONING);
    subject.getService().setLocalState(BrokerState.STOPPING);
    assertThat(declareLost(cluster.nodes.get(0).getIdentity()).isSuccess()).isTrue();
    cluster.runSeconds(3);
    cluster.nodes.forEach(node -> node.machine.cutPower());
    cluster.nodes.subList(3, 6).forEach(GossipNode::startProcess);

    assertThat(subject.getService().getShardMap().listShards()).containsExactly(shard);
    assertThat(subject.getService().isLost(cluster.nodes.get(0).getIdentity())).isTrue();
    cluster.awaitConvergence();
    assertThat(observer.getMember(subject).state()).isEqualTo(BrokerState.DECOMMISSIONING);
  }

  @Test
  void durableExclusionSurvivesImmediatePowerLoss() {
    BrokerIdentity lostIdentity = subject.getIdentity();
    subject.machine.cutPower();

    Result<Empty> result = declareLost(lostIdentity);
    cutAllPower();
    observer.startProcess();

    assertThat(result.isSuccess()).isTrue();
    assertThat(observer.getService().isLost(lostIdentity)).isTrue();
  }

  @Test
  void joinsDespiteDamagedHintsAndFullDisk() {
    subject.machine.killProcess();
    subject.machine.getDisk().flipRandomBit(HintStore.PATH);
    subject.machine.getDisk().setFull(true);
    subject.startProcess();
    cluster.awaitConvergence();
    cluster.runSeconds(1);

    assertThat(subject.getMetric("gossip_hint_failures")).isGreaterThanOrEqualTo(2);
  }

  @Test
  void declaresWipedStorageLostAndRefusesItsReturn() {
    SimulatedDisk.Snapshot snapshot = subject.machine.getDisk().createSnapshot();
    subject.wipeDisk();
    subject.startProcess();
    BrokerIdentity replacement = subject.getIdentity();
    cluster.awaitConvergence();
    cluster.awaitAll(node -> node.getService().isLost(original));

    subject.machine.killProcess();
    subject.machine.getDisk().restoreSnapshot(snapshot);
    subject.storageId = original.getStorageId();

    assertStartIsRefused(subject, "declared lost");
    assertThat(observer.getService().isLost(replacement)).isFalse();
  }

  @Test
  void declaresWipedStorageLostIfSuccessorAnnouncesItselfFirstAndCrashes() {
    subject.wipeDisk();
    subject.seeds = List.of();
    subject.startProcess();
    // Gives the new record a higher version than the one that it replaces.
    List.of(BrokerState.DRAINING, BrokerState.ACTIVE).forEach(subject.getService()::setLocalState);
    cluster.simulator.runUntil(
        () -> subject.getMetric("gossip_sent_datagrams") > 0, Duration.ofSeconds(5));
    subject.machine.killProcess();
    cluster.runSeconds(10);
    subject.startProcess();

    cluster.awaitConvergence();
    cluster.awaitAll(node -> node.getService().isLost(original));
    assertThat(subject.refusal).isNull();
  }

  @Test
  void exclusionSurvivesRollbackOfTheBrokerThatAcknowledgedIt() {
    SimulatedDisk.Snapshot snapshot = observer.machine.getDisk().createSnapshot();
    subject.machine.cutPower();

    assertThat(declareLost(original).isSuccess()).isTrue();
    cutAllPower();
    observer.machine.getDisk().restoreSnapshot(snapshot);
    startAllExcept(subject);

    assertThat(cluster.listRunningNodes()).allMatch(node -> node.getService().isLost(original));
  }

  @Test
  void doesNotAcknowledgeExclusionThatOnlyOneBrokerHasStored() {
    cluster.simulator.getNetwork().isolateHost(observer.machine.getHostName());

    assertThat(declareLost(original).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN)).isTrue();
  }

  @Test
  void remembersBrokerThatJoinedJustBeforeTotalPowerLoss() {
    var newNode =
        new GossipNode(
            cluster.simulator,
            subject.info.toBuilder().setBrokerId(9).setHost("broker-9").build(),
            subject.seeds);
    cluster.nodes.add(newNode);

    BrokerIdentity identity = joinAndCutAllPower(newNode);
    startAllExcept(newNode);

    assertThat(observer.getMember(newNode).identity()).isEqualTo(identity);
  }

  @Test
  void declaresStorageLostThatJoinedJustBeforeTotalPowerLossAndWasWiped() {
    subject.wipeDisk();
    BrokerIdentity secondDisk = joinAndCutAllPower(subject);
    subject.wipeDisk();

    cluster.nodes.forEach(GossipNode::startProcess);
    cluster.runSeconds(7);

    assertThat(cluster.nodes)
        .allMatch(node -> node.getService().isLost(original))
        .allMatch(node -> node.getService().isLost(secondDisk))
        .noneMatch(node -> node.getService().isLost(subject.getIdentity()));
  }

  @Test
  void declaresStorageLostThatWasWipedRightAfterRegistering() {
    subject.wipeDisk();
    subject.startProcess();
    cluster.simulator.runUntil(subject.getService()::isReady, Duration.ofSeconds(5));
    BrokerIdentity secondDisk = subject.getIdentity();

    subject.wipeDisk();
    subject.startProcess();
    cluster.runSeconds(7);

    assertThat(cluster.nodes).allMatch(node -> node.getService().isLost(secondDisk));
  }

  @Test
  void keepsUnreachableStorageWhoseIdIsTakenThroughAnEmptyTable() {
    GossipNode duplicate = cluster.addNodeWithSameId(subject);
    duplicate.seeds = List.of();
    duplicate.startProcess();
    cluster.runSeconds(1);

    assertThat(duplicate.getService().isLost(original)).isFalse();
    cluster.runSeconds(40);

    assertThat(duplicate.getService().isLost(original)).isFalse();
    assertThat(duplicate.getMetric("gossip_unknown_storages")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void stopsSecondProcessWithSameBrokerId(boolean sameAddress, boolean sameStorageId) {
    GossipNode duplicate = cluster.addNodeWithSameId(subject);
    duplicate.info = sameAddress ? subject.info : duplicate.info;
    duplicate.storageId = sameStorageId ? subject.storageId : duplicate.storageId;
    List<Member> changes = new ArrayList<>();
    observer.addListener(changes::add);

    assertStartIsRefused(
        duplicate, "broker.id=4 is in use by the running broker at address=broker-4");
    assertThat(changes).isEmpty();
    assertOriginalIsNotLost();
  }

  @Test
  void keepsPausedBrokerWhoseConfigurationWasCopied() {
    GossipNode duplicate = cluster.addNodeWithSameId(subject);
    duplicate.info = subject.info;
    subject.machine.getProcess().setPaused(true);
    duplicate.startProcess();
    cluster.runSeconds(40);
    assertThat(duplicate.getService().isReady()).isFalse();

    subject.machine.getProcess().setPaused(false);
    cluster.runSeconds(15);

    assertThat(duplicate.refusal).hasMessageContaining("is in use");
    assertOriginalIsNotLost();
  }

  @Test
  void stopsYoungerDuplicateIfBothHaveJoined() {
    GossipNode clone = cluster.addNodeWithSameId(subject);
    clone.storageId = subject.storageId;
    cluster.simulator.getNetwork().isolateHost("broker-4");
    clone.startProcess();
    cluster.runSeconds(20);
    assertThat(observer.getMember(subject).info()).isEqualTo(clone.info);

    cluster.simulator.getNetwork().healPartitions();
    cluster.runSeconds(10);

    assertThat(clone.refusal).hasMessageContaining("is in use");
    assertOriginalIsNotLost();
  }

  @Test
  void acceptsNewStorageAtNewAddressOnlyAfterDeclareLost() {
    subject.machine.killProcess();
    GossipNode replacement = cluster.addNodeWithSameId(subject);
    assertStartIsRefused(replacement, "seglog broker declare-lost 4");
    assertOriginalIsNotLost();

    assertThat(declareLost(original).isSuccess()).isTrue();
    cluster.awaitAll(node -> node.getService().isLost(original));
    replacement.startProcess();

    cluster.awaitConvergence();
    assertThat(observer.getMember(subject).info()).isEqualTo(replacement.info);
  }

  @Test
  void keepsRemovedMemberOutDespiteStaleHints() {
    GossipNode stale = cluster.nodes.get(5);
    stale.machine.killProcess();
    observer.getService().removeMember(original, _ -> {});
    cluster.runSeconds(2);
    assertThat(subject.refusal).hasMessageContaining("removed from the cluster");

    stale.startProcess();
    cluster.runSeconds(5);

    assertThat(cluster.listRunningNodes())
        .hasSize(5)
        .allMatch(node -> node.getService().listMembers().size() == 5);
  }

  @Test
  void stopsBrokerThatIsDeclaredLostWhileItRuns() {
    assertThat(declareLost(original).isSuccess()).isTrue();
    cluster.runSeconds(10);

    assertThat(subject.refusal).hasMessageContaining("declared lost");
    assertThat(cluster.listRunningNodes()).doesNotContain(subject);
  }

  @Test
  void refusesRestartOfBrokerThatWasRemovedWhileStopped() {
    subject.machine.killProcess();
    observer.getService().removeMember(original, _ -> {});
    cluster.runSeconds(5);

    assertStartIsRefused(subject, "removed from the cluster");
  }

  @Test
  void rejectsDeclareLostOfLocalBroker() {
    assertThat(declareLost(observer.getIdentity()).hasErrorCode(ErrorCode.INVALID_REQUEST))
        .isTrue();
  }

  @Test
  void stopsBrokerOfAnotherCluster() {
    subject.wipeDisk();
    subject.clusterId = "other-cluster";

    assertStartIsRefused(subject, "every seed belongs to another cluster");
    assertThat(observer.getService().isLost(original)).isFalse();
  }

  private Result<Empty> declareLost(BrokerIdentity broker) {
    return cluster.simulator.awaitResult(
        callback -> observer.getService().declareLost(broker, callback));
  }

  private BrokerIdentity joinAndCutAllPower(GossipNode node) {
    node.startProcess();
    cluster.simulator.runUntil(node.getService()::isReady, Duration.ofSeconds(5));
    cutAllPower();
    return node.getIdentity();
  }

  private void cutAllPower() {
    cluster.nodes.forEach(node -> node.machine.cutPower(UnsyncedDataPolicy.DROP_ALL));
  }

  private void startAllExcept(GossipNode absentNode) {
    cluster.nodes.stream()
        .filter(node -> !node.equals(absentNode))
        .forEach(GossipNode::startProcess);
    cluster.runSeconds(7);
  }

  private void assertStartIsRefused(GossipNode node, String expectedMessage) {
    node.startProcess();
    cluster.runSeconds(5);
    assertThat(node.refusal).hasMessageContaining(expectedMessage);
    assertThat(node.getService().isReady()).isFalse();
  }

  private void assertOriginalIsNotLost() {
    cluster.awaitConvergence();
    assertThat(subject.refusal).isNull();
    assertThat(cluster.listRunningNodes()).noneMatch(node -> node.getService().isLost(original));
  }
}
