package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Searches for an offset with {@code read_committed}. */
final class CommittedSearchTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);
  private final RangeProbe probe = new RangeProbe(cluster, TOPIC, Map.of());
  private final WireProducer producer =
      WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);

  @Test
  void endTellsOpenTransactionFromOneThatAwaitsItsMarker() {
    assertThat(producer.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(describeEnd()).containsExactly(2L, 0L, false);

    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(Errors.NONE);
    assertThat(describeEnd()).containsExactly(2L, 1L, false);

    cluster.changeRecord(producer.id, _ -> null);
    cluster.shards.runSeconds(15);
    assertThat(describeEnd()).containsExactly(2L, 1L, true);
  }

  /** Kafka applies only the last stable offset to this search, and no aborts. */
  @Test
  void searchByTimeFindsAbortedRecordButNoOpenOne() {
    assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(Errors.NONE);
    assertThat(findOffset(0).getTimestamp()).isEqualTo(-1);

    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);

    FindOffsetResponse found = findOffset(0);
    assertThat(found.getOffset()).isZero();
    assertThat(found.getTimestamp()).isNotNegative();
    probe.verifyCommittedValues(List.of());
  }

  private List<Object> describeEnd() {
    FindOffsetResponse end = findOffset(ClientMethods.LATEST_TIMESTAMP);
    return List.of(end.getOffset(), end.getUnstableOffsetCount(), end.getAwaitsMarker());
  }

  private FindOffsetResponse findOffset(long timestamp) {
    return probe.callAdmin((admin, done) ->
        admin.findOffset(new TopicRange(TOPIC, 0), timestamp, Isolation.READ_COMMITTED, done));
  }
}
