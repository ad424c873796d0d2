package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.Range;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader at its memory limit gets a late retry of an idle producer. */
class ForgottenProducerTest {
  private static final int MAX_PRODUCER_COUNT = 8;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(ReplicationSettings.PRODUCER_STATE_BYTES, "1KiB"));
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);

  @Test
  void storesRetryOnceWithinMinimumRetention() {
    requireSingleCopy(Range.MIN_PRODUCER_RETENTION_SECONDS - 100);
  }

  @Test
  @ExpectedToFail(
      value = "the retry equals the first batch of a new producer",
      withExceptions = AssertionError.class)
  void storesRetryOnceAfterMinimumRetention() {
    requireSingleCopy(Range.MIN_PRODUCER_RETENTION_SECONDS + 100);
  }

  private void requireSingleCopy(int idleSeconds) {
    topic.startReading();
    for (int producerId = 1; producerId <= MAX_PRODUCER_COUNT; producerId++) {
      produceFirstBatch(producerId);
    }
    fixture.runSeconds(idleSeconds);
    produceFirstBatch(MAX_PRODUCER_COUNT + 1);
    fixture.runSeconds(10);

    produceFirstBatch(1);

    fixture.runSeconds(3);
    assertThat(topic.storedValues).containsOnlyOnce("producer-1");
  }

  private void produceFirstBatch(long producerId) {
    SimulatedKafkaClient connection =
        topic.connectTo(topic.findLeader(), SimulatedKafkaClient.JAVA);
    var record = new SimpleRecord(10, ("producer-" + producerId).getBytes(UTF_8));
    connection.sendRequest(
        topic.createRequest(
            -1,
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, producerId, (short) 0, 0, record)),
        12);
    KafkaTopicProbe.awaitResult(connection);
  }
}
