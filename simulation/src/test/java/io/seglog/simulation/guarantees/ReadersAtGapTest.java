package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Readers cross the offsets that an unclean seal has lost, wherever in the range they lie. */
class ReadersAtGapTest {
  private static final TopicRange RANGE = new TopicRange(TOPIC, 0);

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);

  @Test
  void resumesNativeConsumerWithinLostOffsets() throws IOException {
    appendSingleRecords(4);
    Map<Long, Long> readIds = new TreeMap<>();
    ClientContext client = fixture.cluster.addClient(Duration.ofSeconds(10));
    SimulatedProcess process = fixture.cluster.getMachines().getLast().getProcess();
    ClusterFixture.startConsumer(client, TOPIC, ConsumerConfig.DEFAULT, readIds);
    fixture.waitUntil(() -> readIds.size() == 5);
    fixture
        .simulator
        .getNetwork()
        .isolateHost(fixture.cluster.getMachines().getLast().getHostName());
    process.setPaused(true);
    appendSingleRecords(7);

    loseRecords(2, 9);
    fixture.appendRecords(1);
    fixture.simulator.getNetwork().healPartitions();
    process.setPaused(false);
    fixture.runSeconds(30);

    assertThat(readIds).containsAllEntriesOf(fixture.getRecordIds(TOPIC)).doesNotContainKey(5L);
  }

  private void appendSingleRecords(int count) {
    for (int index = 0; index < count; index++) {
      fixture.appendRecords(1);
    }
  }

  /** Loses two replicas and the given offsets of the third, and seals the segment uncleanly. */
  private void loseRecords(long startOffset, long endOffset) throws IOException {
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    Map<Long, Long> lostIds = fixture.getRecordIds(TOPIC).subMap(startOffset, endOffset);
    for (long recordId : lostIds.values()) {
      ClusterFixture.damageRecord(replicas.getFirst(), recordId);
    }
    lostIds.clear();
    replicas.subList(1, 3).forEach(SimulatedBroker::wipeDisk);
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);
    fixture.<Empty>requireSuccess(callback -> fixture.admin.sealUncleanly(RANGE, callback));
  }
}
