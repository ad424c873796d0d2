package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Large batches of which the broker keeps a copy for its own retries. */
class RetriedBatchMemoryTest {
  private static final String TOPIC = "large";
  private static final int VALUE_BYTES = 900_000;
  private static final int PRODUCER_COUNT = 30;

  private final ClusterFixture fixture =
      new ClusterFixture(
          9,
          settings ->
              settings
                  .withValue(BrokerSettings.REQUEST_MEMORY_BYTES, "32MiB")
                  .withValue(KafkaSettings.MEMORY_BYTES, "16MiB")
                  .withValue(ReplicationSettings.BUFFER_BYTES, "8MiB"));

  @ParameterizedTest
  @CsvSource({"librdkafka, 0", "'', -1"})
  void boundsCopiesByRequestMemory(String library, int acks) {
    KafkaTopicProbe topic = createTopic();
    SimulatedBroker leader = topic.findLeader();
    MemoryBudget budget = leader.findInstance().orElseThrow().context().requestMemory();
    MemoryBudget.Reservation otherUse = budget.openReservation();
    otherUse.resize(budget.getLimitBytes());

    ProduceRequestData request = createRequest(topic, acks, VALUE_BYTES);
    connectProducers(topic, leader, library).forEach(client -> client.sendRequest(request, 7));
    fixture.runSeconds(5);
    assertThat(readEndOffset(topic, leader)).isZero();

    otherUse.release();
    fixture.runSeconds(20);
    assertThat(readEndOffset(topic, leader)).isEqualTo(PRODUCER_COUNT);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void retriesBatchesWithoutAcknowledgementsAtOverloadedLeaderDuringShardOutage() {
    KafkaTopicProbe topic = createTopic();
    SimulatedBroker leader = topic.findLeader();
    List<SimulatedKafkaClient> producers = connectProducers(topic, leader, "librdkafka");
    ProduceRequestData smallRequest = createRequest(topic, -1, 1);
    producers.forEach(client -> client.callApi(smallRequest, 7));
    List<Integer> followerIds = topic.lookUpRoute().getFollowerIdsList();
    List<SimulatedBroker> voters =
        fixture.getShard(0).getVoterIdsList().stream()
            .filter(id -> id != leader.getId() && !followerIds.contains(id))
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    assertThat(voters).as("the voters without a replica of the segment").hasSizeGreaterThan(1);
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(3);
    var lookup =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    producers.forEach(client -> client.sendRequest(lookup, 12));
    producers.forEach(SimulatedKafkaClient::awaitResponse);
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(Duration.ofMillis(20), Duration.ofMillis(21));
    }

    ProduceRequestData request = createRequest(topic, 0, VALUE_BYTES);
    producers.forEach(client -> client.sendRequest(request, 7));
    fixture.runSeconds(10);
    ClusterFixture.setPaused(voters, false);
    fixture.runSeconds(10);

    assertThat(readEndOffset(topic, topic.findLeader())).isEqualTo(2 * PRODUCER_COUNT);
  }

  @Test
  void retriesSmallBatchesWithoutAcknowledgementsUntilShardOpensSegment() {
    assertThat(countStoredBatchesAfterShardOutage(1)).isEqualTo(PRODUCER_COUNT);
  }

  /** These batches exceed the memory for detached batches. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void retriesLargeBatchesWithoutAcknowledgementsUntilShardOpensSegment() {
    long storedCount = countStoredBatchesAfterShardOutage(VALUE_BYTES);

    assertAll(() -> assertThat(storedCount).isEqualTo(PRODUCER_COUNT));
  }

  @Test
  void servesOtherTopicsWhileBatchesWithoutAcknowledgementsAwaitShard() {
    KafkaTopicProbe topic = createTopic();
    var otherTopic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    SimulatedBroker leader = topic.findLeader();
    SimulatedKafkaClient otherProducer = otherTopic.connectTo(leader, "");
    ProduceRequestData otherRequest = createRequest(otherTopic, -1, VALUE_BYTES);
    otherProducer.sendRequest(otherRequest, 7);
    assertThat(awaitError(otherProducer)).isEqualTo(Errors.NONE);
    List<SimulatedKafkaClient> producers = connectProducers(topic, leader, "librdkafka");
    startShardOutage(leader, producers);
    ProduceRequestData request = createRequest(topic, 0, VALUE_BYTES);
    producers.forEach(client -> client.sendRequest(request, 7));
    fixture.runSeconds(2);

    otherProducer.sendRequest(otherRequest, 7);
    fixture.runSeconds(15);

    assertAll(() -> assertThat(otherProducer.hasResponse()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesOtherTopicsWhileKafkaJsSendsToDeletedTopic(boolean isIdempotent) {
    KafkaTopicProbe topic = createTopic();
    var otherTopic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    SimulatedBroker broker = otherTopic.findLeader();
    List<SimulatedKafkaClient> producers = connectProducers(topic, broker, "");
    SimulatedKafkaClient smallProducer = topic.connectTo(broker, "");
    SimulatedKafkaClient otherProducer = otherTopic.connectTo(broker, "");
    fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic(TOPIC, done));
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      long producerId = isIdempotent ? index : -1;
      producers.get(index).sendRequest(createKafkaJsRequest(topic, producerId, VALUE_BYTES), 7);
    }
    fixture.runSeconds(2);

    smallProducer.sendRequest(createKafkaJsRequest(topic, -1, 100_000), 7);
    otherProducer.sendRequest(createRequest(otherTopic, -1, VALUE_BYTES), 7);
    fixture.runSeconds(2);

    assertThat(otherProducer.hasResponse()).as("the response for the other topic").isTrue();
    assertThat(awaitError(otherProducer)).isEqualTo(Errors.NONE);
    assertThat(awaitError(smallProducer)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(producers.stream().map(RetriedBatchMemoryTest::awaitError))
        .containsOnly(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    fixture.runSeconds(10);
    assertThat(broker.findInstance().orElseThrow().context().requestMemory().getReservedBytes())
        .isZero();
  }

  private static ProduceRequestData createKafkaJsRequest(
      KafkaTopicProbe topic, long producerId, int valueBytes) {
    return topic.createRequest(
        -1,
        MemoryRecords.withIdempotentRecords(
            0,
            Compression.NONE,
            producerId,
            (short) 0,
            0,
            /* partitionLeaderEpoch= */ 0,
            new SimpleRecord(1, new byte[valueBytes])));
  }

  private static Errors awaitError(SimulatedKafkaClient client) {
    return Errors.forCode(KafkaTopicProbe.awaitResult(client).errorCode());
  }

  /** Returns the paused voters, once the loops of {@code producers} have noticed the outage. */
  private List<SimulatedBroker> startShardOutage(
      SimulatedBroker leader, List<SimulatedKafkaClient> producers) {
    var lookup =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    producers.forEach(client -> client.callApi(lookup, 12));
    List<SimulatedBroker> voters =
        fixture.getShard(0).getVoterIdsList().stream()
            .filter(id -> id != leader.getId())
            .limit(3)
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    ClusterFixture.setPaused(voters, true);
    fixture.runSeconds(3);
    producers.forEach(client -> client.sendRequest(lookup, 12));
    producers.forEach(SimulatedKafkaClient::awaitResponse);
    return voters;
  }

  /** Sends to a range without a segment, in an outage that is shorter than the retry timeout. */
  private long countStoredBatchesAfterShardOutage(int valueBytes) {
    KafkaTopicProbe topic = createTopic();
    SimulatedBroker leader = topic.findLeader();
    List<SimulatedKafkaClient> producers = connectProducers(topic, leader, "librdkafka");
    List<SimulatedBroker> voters = startShardOutage(leader, producers);

    ProduceRequestData request = createRequest(topic, 0, valueBytes);
    producers.forEach(client -> client.sendRequest(request, 7));
    fixture.runSeconds(10);
    ClusterFixture.setPaused(voters, false);
    fixture.runSeconds(40);
    return readEndOffset(topic, topic.findLeader());
  }

  private KafkaTopicProbe createTopic() {
    fixture.<TopicInfo>requireSuccess(done -> fixture.admin.createTopic(TOPIC, 1, Map.of(), done));
    return new KafkaTopicProbe(fixture, TOPIC);
  }

  private static List<SimulatedKafkaClient> connectProducers(
      KafkaTopicProbe topic, SimulatedBroker broker, String library) {
    return Stream.generate(() -> topic.connectTo(broker, library)).limit(PRODUCER_COUNT).toList();
  }

  private static ProduceRequestData createRequest(KafkaTopicProbe topic, int acks, int valueBytes) {
    return topic.createRequest(
        acks, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[valueBytes])));
  }

  private static long readEndOffset(KafkaTopicProbe topic, SimulatedBroker leader) {
    return topic
        .connectTo(leader, SimulatedKafkaClient.JAVA)
        .fetchPartition(TOPIC, "", 0)
        .highWatermark();
  }
}
