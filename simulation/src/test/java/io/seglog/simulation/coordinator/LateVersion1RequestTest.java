package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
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
  void refusesRestOfTransactionAfterItsTimeout() {
    assertThat(producer.sendValue(probe.topic, "aborted")).isEqualTo(NONE);
    cluster.shards.runSeconds(75);

    assertThat(producer.addPartition(probe.topic)).isEqualTo(Errors.PRODUCER_FENCED);
  }

  private void deliverDelayedRequest() {
    producer.delayedRequests.getFirst().deliverRequest();
    cluster.shards.runSeconds(1);
  }
}
