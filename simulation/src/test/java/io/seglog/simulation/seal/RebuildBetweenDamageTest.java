package io.seglog.simulation.seal;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An unclean seal must find a single readable batch between two long damaged intervals. */
class RebuildBetweenDamageTest {
  @ParameterizedTest
  @ValueSource(longs = {10, 12})
  void keepsBatchBetweenDamagedOnes(long readableId) throws IOException {
    var fixture = ClusterFixture.createWithFewVotingReplicas(1);
    for (int index = 1; index < 14; index++) {
      fixture.appendRecords(1);
    }
    fixture.runSeconds(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.forEach(broker -> broker.getMachine().cutPower());
    for (long recordId = 1; recordId < 14; recordId++) {
      ClusterFixture.damageRecord(replicas.get(0), recordId);
      if (recordId != readableId) {
        ClusterFixture.damageRecord(replicas.get(1), recordId);
      }
    }
    replicas.getLast().wipeDisk();
    replicas.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(60);

    fixture.<Empty>requireSuccess(
        callback -> fixture.admin.sealUncleanly(new TopicRange(TOPIC, 0), callback));

    fixture.getRecordIds(TOPIC).values().retainAll(List.of(0L, readableId));
    fixture.verifyRecords(TOPIC);
  }
}
