package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Empty;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first batches of a Kafka connection name a topic whose id the leader has cached. */
class NewProducerConnectionTest {
  private static final int PRODUCE_VERSION = 11;
  private static final int MAX_LOOP_COUNT = 4;
  private static final int PIPELINED_BATCH_COUNT = 5;

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @Test
  void newConnectionsShareOneLookup() {
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    SimulatedBroker leader = topic.findLeader();
    produceOnNewConnections(topic, leader, MAX_LOOP_COUNT);
    long initialCount = fixture.sumCounter("shard_reads");

    produceOnNewConnections(topic, leader, 100);

    assertThat(fixture.sumCounter("shard_reads") - initialCount).isLessThan(10);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 100", "false, 700", "true, 0", "true, 100", "true, 700"})
  void storesFirstBatchesInOrderInRecreatedTopic(boolean isIdempotent, int intervalMicros) {
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    SimulatedBroker leader = topic.findLeader();
    produceOnNewConnections(topic, leader, MAX_LOOP_COUNT);
    do {
      fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic(ClusterFixture.TOPIC, done));
      fixture.createTopic(ClusterFixture.TOPIC);
    } while (!topic.findLeader().equals(leader));

    SimulatedKafkaClient connection = topic.connectTo(leader, SimulatedKafkaClient.JAVA);
    for (int sequence = 0; sequence < PIPELINED_BATCH_COUNT; sequence++) {
      connection.sendRequest(
          topic.createRequest(-1, createBatch(isIdempotent, sequence)), PRODUCE_VERSION);
      fixture.simulator.runFor(Duration.ofNanos(1000L * intervalMicros));
    }

    for (int sequence = 0; sequence < PIPELINED_BATCH_COUNT; sequence++) {
      assertThat(KafkaTopicProbe.awaitResult(connection).errorCode()).isZero();
    }
    topic.startReading();
    fixture.runSeconds(2);
    assertThat(topic.storedValues)
        .isEqualTo(IntStream.range(0, PIPELINED_BATCH_COUNT).mapToObj(String::valueOf).toList());
  }

  private static void produceOnNewConnections(
      KafkaTopicProbe topic, SimulatedBroker leader, int connectionCount) {
    for (int index = 0; index < connectionCount; index++) {
      SimulatedKafkaClient connection = topic.connectTo(leader, SimulatedKafkaClient.JAVA);
      connection.sendRequest(
          topic.createRequest(-1, createBatch(/* isIdempotent= */ false, index)), PRODUCE_VERSION);
      assertThat(KafkaTopicProbe.awaitResult(connection).errorCode()).isZero();
    }
  }

  private static MemoryRecords createBatch(boolean isIdempotent, int sequence) {
    var record = new SimpleRecord(String.valueOf(sequence).getBytes(UTF_8));
    return isIdempotent
        ? MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, sequence, record)
        : MemoryRecords.withRecords(Compression.NONE, record);
  }
}
