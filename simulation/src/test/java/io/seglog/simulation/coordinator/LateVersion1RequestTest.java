package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;

/** A version 1 request names no transaction, but must affect only its own. */
final class LateVersion1RequestTest {
  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, "events", Map.of());
  private final WireProducer producer =
      WireProducer.startProducer(cluster, "id", Protocol.VERSION_1);

  @Test
  void lateCommitLeavesNextTransactionOpen() {
    assertThat(producer.sendValue(probe.topic, "committed")).isEqualTo(NONE);
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void lateAdditionBeginsNoTransaction() {
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.sendValue(probe.topic, "committed")).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isEqualTo(2);
    assertThat(cluster.readRecord(producer.id).orElseThrow().getBegunNumber())
        .isEqualTo(producer.getFirstTransaction().getNumber());
  }

  @Test
  void lateOffsetsDoNotJoinNextTransaction() {
    assertThat(producer.addGroup()).isEqualTo(NONE);
    producer.delaysRequest = producer.delayedRequests::isEmpty;
    assertThat(producer.commitOffset(probe.topic, 9)).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.sendOffset(probe.topic, 2)).isEqualTo(NONE);

    deliverDelayedRequest();

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(2L);
  }

  @Test
  void offsetsThatIsolatedBrokerHeldDoNotJoinNextTransaction() {
    SimulatedBroker isolated = findGroupCoordinator();
    SimulatedKafkaClient connection = cluster.connect(isolated, SimulatedKafkaClient.JAVA);
    List<SimulatedBroker> others =
        cluster.shards.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(isolated))
            .toList();
    producer.closeConnections();
    producer.coordinatorSelector = others::getFirst;
    assertThat(producer.addGroup()).isEqualTo(NONE);
    // The client still reaches both sides.
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(isolated.getMachine().getHostName()),
            others.stream().map(broker -> broker.getMachine().getHostName()).toList());
    connection.sendRequest(producer.createOffsetRequest(probe.topic, 9), producer.getEndVersion());
    cluster.shards.runSeconds(2);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);

    cluster.simulator.getNetwork().healPartitions();

    verifyCommitWithoutOffset();
  }

  @Test
  void offsetsOfClosedConnectionDoNotJoinNextTransaction() {
    SimulatedKafkaClient connection =
        cluster.connect(findGroupCoordinator(), SimulatedKafkaClient.JAVA);
    assertThat(producer.addGroup()).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(producer.addGroup()).isEqualTo(NONE);

    // A broker reads both at once after a pause.
    connection.sendRequest(producer.createOffsetRequest(probe.topic, 9), producer.getEndVersion());
    connection.close();

    verifyCommitWithoutOffset();
  }

  @Test
  void refusesRestOfTransactionAfterItsTimeout() {
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);
    cluster.shards.runSeconds(75);

    assertThat(producer.addPartition(probe.topic)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  private SimulatedBroker findGroupCoordinator() {
    return cluster.findCoordinator(CoordinatorType.GROUP, TransactionCluster.GROUP);
  }

  private void verifyCommitWithoutOffset() {
    cluster.shards.runSeconds(10);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.fetchOffset(probe.topic, true)).contains(-1L);
  }

  private void deliverDelayedRequest() {
    producer.delayedRequests.getFirst().deliverRequest();
    cluster.shards.runSeconds(1);
  }
}
