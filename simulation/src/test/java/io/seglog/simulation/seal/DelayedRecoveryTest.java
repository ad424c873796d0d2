package io.seglog.simulation.seal;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What else waits, or is overlooked, when the seal of one segment comes late. */
class DelayedRecoveryTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);

  /** The seal lists three complete replicas, and commits after the scan that followed the loss. */
  @Test
  void repairsSegmentThatIsSealedAfterItsFollowerIsLost() {
    fixture.runSeconds(5);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker shardLeader =
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();
    SimulatedBroker follower = replicas.get(replicas.getLast().equals(shardLeader) ? 1 : 2);
    fixture.cluster.getOperator().startAction(follower, ManageBrokerRequest.Action.DECLARE_LOST);
    fixture.cluster.removeBroker(follower);
    SimulatedNetwork network = fixture.simulator.getNetwork();
    String leaderHost = replicas.getFirst().getMachine().getHostName();
    String shardHost = shardLeader.getMachine().getHostName();
    // Any voter would forward the seal, so no path of two links may lead to the shard's leader.
    var blockedLinks = new ArrayList<Map.Entry<String, String>>();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      String host = broker.getMachine().getHostName();
      blockedLinks.add(
          replicas.contains(broker) && !broker.equals(shardLeader)
              ? Map.entry(host, shardHost)
              : Map.entry(leaderHost, host));
    }
    blockedLinks.forEach(link -> network.blockLink(link.getKey(), link.getValue()));
    fixture.runSeconds(30);
    assertThat(fixture.listSegments()).noneMatch(SegmentInfo::hasEndOffset);
    blockedLinks.forEach(link -> network.unblockLink(link.getKey(), link.getValue()));
    fixture.runSeconds(30);

    assertThat(fixture.listSegments().getFirst().getReplicasList())
        .extracting(BrokerIdentity::getBrokerId)
        .hasSize(3)
        .doesNotContain(follower.getId());
  }

  /** G4: the connection's fetches of other topics wait behind each validation. */
  @Test
  void refusesEpochValidationAtOnceWhileShardIsKnownToBeUnavailable() {
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    assertThat(fixture.findEpochEnd(leader, 1).errorCode()).isEqualTo(Errors.NONE.code());
    ClusterFixture.setPaused(
        fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList(),
        true);
    // Each data loop learns of the outage from a request of its own.
    for (int i = 0; i < 4; i++) {
      fixture.findEpochEnd(leader, 1);
    }
    long startNanos = fixture.simulator.getNanoTime();

    EpochEndOffset end = fixture.findEpochEnd(leader, 1);

    assertThat(Errors.forCode(end.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  /** Responses keep their order, so a waiting validation would stall every fetch behind it. */
  @Test
  void answersEpochValidationOfRangeInRecoveryPromptly() {
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    ClusterFixture.setPaused(replicas.subList(1, 3), true);
    replicas.getFirst().getMachine().killProcess();
    fixture.runSeconds(10);
    replicas.getFirst().startIfStopped();
    fixture.simulator.runUntil(replicas.getFirst()::isReady, Duration.ofSeconds(30));
    long startNanos = fixture.simulator.getNanoTime();

    EpochEndOffset end = fixture.findEpochEnd(replicas.getFirst(), 1);

    assertThat(Errors.forCode(end.errorCode())).isEqualTo(Errors.NONE);
    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(500));
  }
}
