package io.seglog.simulation.retention;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static io.seglog.simulation.fixture.ClusterFixture.getMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.protocol.message.Empty;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker that rejoins without a restart deletes the replicas whose notices it missed. */
class MissedDeletionTest {
  @ParameterizedTest
  @CsvSource({"0, 15", "1, 15", "2, 15", "2, 3", "2, 300"})
  void deletesOnlyReplicasOfTopicThatWasDeletedDuringPartition(
      int brokerIndex, int partitionSeconds) {
    var fixture = new ClusterFixture(3, 4, settings -> settings);
    fixture.createTopic("retained");
    fixture.sendRecord("retained");
    fixture.createTopic(TOPIC);
    fixture.appendRecords(100);
    fixture.awaitHealth();
    SimulatedBroker broker = fixture.cluster.getBrokers().get(brokerIndex);

    fixture.simulator.getNetwork().isolateHost(broker.getMachine().getHostName());
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(partitionSeconds);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(60);

    assertThat(getMetric(broker, "storage_segments"))
        .isEqualTo(
            fixture
                .<TopicDescription>requireSuccess(
                    callback -> fixture.admin.describeTopic("retained", callback))
                .ranges()
                .getFirst()
                .segments()
                .stream()
                .filter(segment -> fixture.listReplicas(segment).contains(broker))
                .count());
    fixture.verifyRecords("retained");
  }
}
