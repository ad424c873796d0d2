package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A broker's decommission starts between its copy of a segment and the seal that lists it. */
final class DecommissionedSpareTest {
  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
  private final List<SimulatedBroker> replicas = fixture.listActiveReplicas();
  private final TopicInfo topic =
      fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
  private final SegmentId segmentId =
      new SegmentId(
          TopicId.fromKey(topic.getTopicId()).getRangeId(0),
          fixture.listSegments().getLast().getEpoch());

  @Test
  void recoverySelectsAnotherSpare() {
    // The follower that lacks the last batches has no space for them.
    SimulatedBroker lagging = replicas.get(2);
    lagging.getMachine().getProcess().setPaused(true);
    fixture.appendRecords(3);
    replicas.forEach(broker -> broker.getMachine().cutPower());
    lagging.getMachine().getDisk().limitFreeBytes(2 << 20);
    replicas.subList(1, 3).forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(10);
    fixture
        .cluster
        .getOperator()
        .startAction(replicas.getFirst(), ManageBrokerRequest.Action.DECLARE_LOST);

    fixture.simulator.runUntil(() -> findSpare().isPresent(), Duration.ofMinutes(2));
    SimulatedBroker spare = findSpare().orElseThrow();
    spare.getMachine().getDisk().setHung(true);
    spare
        .findInstance()
        .orElseThrow()
        .controlLoop()
        .membership()
        .setLocalState(BrokerState.DECOMMISSIONING);
    fixture.runSeconds(2);
    spare.getMachine().getDisk().setHung(false);

    for (int count = 0; count < 200; count++) {
      fixture.simulator.runFor(Duration.ofMillis(5));
      assertThat(listReplicas()).doesNotContain(spare);
    }
    fixture.waitUntil(() -> listReplicas().stream().anyMatch(broker -> !replicas.contains(broker)));
    fixture.appendRecords(1);
    fixture.verifyRecords(TOPIC);
  }

  private Optional<SimulatedBroker> findSpare() {
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> !replicas.contains(broker))
        .filter(broker ->
            broker.findStoredSegment(segmentId).filter(copy -> copy.getEndOffset() > 0).isPresent())
        .findFirst();
  }

  private List<SimulatedBroker> listReplicas() {
    SegmentInfo segment = fixture.listSegments().getFirst();
    return segment.getReplicasList().stream()
        .flatMap(replica -> fixture.cluster.findBroker(replica.getBrokerId()).stream())
        .toList();
  }
}
