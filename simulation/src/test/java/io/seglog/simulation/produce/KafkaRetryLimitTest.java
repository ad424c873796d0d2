package io.seglog.simulation.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The resends that a broker asks of librdkafka do not use up its {@code retries}. */
class KafkaRetryLimitTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  @Test
  void storesBatchWhoseOnlyRetryFollowsDisconnect() {
    assertThat(produceBatch(connectToLeader(), 0, 1)).isEqualTo(Errors.NONE);
    assertThat(produceBatch(connectToLeader(), 1, 0)).isEqualTo(Errors.NONE);
  }

  /** Retries as librdkafka does, which does not count a redirect. */
  private Errors produceBatch(SimulatedKafkaClient connection, int sequence, int retryCount) {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 1, (short) 0, sequence, new SimpleRecord(1, new byte[1]));
    Errors error = Errors.NONE;
    int remainingCount = retryCount;
    for (int attempt = 0; attempt < 5; attempt++) {
      connection.sendRequest(topic.createRequest(-1, batch), 7);
      error = Errors.forCode(KafkaTopicProbe.awaitResult(connection).errorCode());
      if (error != Errors.NOT_LEADER_OR_FOLLOWER
          && (error != Errors.NOT_ENOUGH_REPLICAS || remainingCount-- == 0)) {
        break;
      }
    }
    return error;
  }

  private SimulatedKafkaClient connectToLeader() {
    return topic.connectTo(topic.findLeader(), "librdkafka");
  }
}
