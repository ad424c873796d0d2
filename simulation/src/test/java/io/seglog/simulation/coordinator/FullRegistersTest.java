package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Existing transactional ids after the limit of the registers has fallen below their size. */
final class FullRegistersTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(SEED, 3, Settings.DEFAULTS, TOPIC);

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void commitsAbortsFencesAndTimesOut(Protocol protocol) {
    WireProducer committing = startTransaction("committing", protocol);
    WireProducer aborting = startTransaction("aborting", protocol);
    startTransaction("fenced", protocol);
    startTransaction("abandoned", protocol);
    restartWithLimit("1KiB");
    assertThat(new WireProducer(cluster, "new", protocol).initialize(1000))
        .isEqualTo(Errors.POLICY_VIOLATION);

    assertThat(committing.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(aborting.endTransaction(false)).isEqualTo(Errors.NONE);
    WireProducer successor = WireProducer.startProducer(cluster, "fenced", protocol);
    assertThat(successor.sendValue(TOPIC, "successor")).isEqualTo(Errors.NONE);
    assertThat(successor.sendOffset(TOPIC, 7)).isEqualTo(Errors.NONE);
    assertThat(successor.endTransaction(true)).isEqualTo(Errors.NONE);

    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("committing", "successor");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(7L);
  }

  @Test
  void boundsAbortsByRefusingNewTransactionsUntilLimitRises() {
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);
    WireProducer.startProducer(cluster, "filler", Protocol.VERSION_2);
    restartWithLimit("1KiB");
    var expected = new ArrayList<String>();
    for (int index = 0; index < 64; index++) {
      assertThat(producer.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
      expected.add("committed");
      assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    }

    ApiMessage batchResponse =
        cluster.callOnce(
            cluster.findLeader(TOPIC),
            producer.createProduceRequest(TOPIC, "refused"),
            producer.getProduceVersion());
    ApiMessage commitResponse =
        cluster.callOnce(
            cluster.findCoordinator(CoordinatorType.TRANSACTION, "id"),
            producer.createEndRequest(true),
            producer.getEndVersion());

    assertThat(List.of(batchResponse, commitResponse))
        .map(response -> ProducerRequests.readError(response).exception())
        .allMatch(RetriableException.class::isInstance);
    assertThat(cluster.readRecord("id").map(TransactionalIdRecord::getAbortsCount)).contains(64);
    assertThat(cluster.shards.listProblems()).anyMatch(text -> text.contains("registers are full"));

    restartWithLimit("1MiB");

    assertThat(producer.sendValue(TOPIC, "later")).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    expected.add("later");
    assertThat(cluster.shards.listProblems())
        .noneMatch(text -> text.contains("registers are full"));
    assertThat(cluster.readCommittedValues(TOPIC)).isEqualTo(expected);
  }

  private WireProducer startTransaction(String id, Protocol protocol) {
    WireProducer producer = WireProducer.startProducer(cluster, id, protocol);
    assertThat(producer.sendValue(TOPIC, id)).isEqualTo(Errors.NONE);
    return producer;
  }

  private void restartWithLimit(String limit) {
    for (SimulatedBroker broker : cluster.shards.cluster.getBrokers()) {
      broker.setSettings(
          broker.getSettings().withValue(MetadataSettings.SHARD_MAX_REGISTER_BYTES, limit));
      broker.restartProcess();
    }
    cluster.shards.runSeconds(10);
  }
}
