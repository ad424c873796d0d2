package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A native consumer catches up over sealed segments whose replicas cannot all be read. */
class UnreadableReplicaTest {
  private final Map<Long, Long> readIds = new TreeMap<>();

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void waitsForHungDiskAtMostOnce() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1000);
    fixture.listActiveReplicas().getLast().getMachine().getDisk().setHung(true);
    fixture.runSeconds(15);

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(20);

    assertThat(readIds.size()).as("records read in two read timeouts").isEqualTo(1000);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void crossesLostTailOfSealedSegmentAfterUncleanSeal() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(2);
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    SimulatedBroker survivor = replicas.getLast();
    survivor.getMachine().getProcess().setPaused(true);
    fixture.appendRecords(2);
    survivor.getMachine().killProcess();
    fixture.waitUntil(() -> fixture.listSegments().getFirst().hasEndOffset());
    for (SimulatedBroker broker : replicas.subList(0, 2)) {
      fixture.cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECLARE_LOST);
      fixture.cluster.removeBroker(broker);
    }
    survivor.startIfStopped();
    fixture.waitUntil(
        () -> survivor.isReady() && fixture.cluster.getOperator().completeActions().isEmpty());
    fixture.runSeconds(10);
    var _ =
        fixture.simulator.<Result<Empty>>awaitResult(
            callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));
    fixture.appendRecords(1);

    fixture.startConsumer(TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.runSeconds(60);

    assertThat(readIds.values()).as("ids of the surviving records").containsExactly(0L, 1L, 4L);
  }
}
