package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicCollection;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Well-formed Kafka requests on a broker whose {@code request.memory.bytes} is nearly used up. */
class RequestBackpressureTest {
  private static final int BUDGET_BYTES = 32 << 20;
  private static final int BATCH_COUNT = 500;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(BrokerSettings.REQUEST_MEMORY_BYTES, "32MiB"));

  @BeforeEach
  void appendFirstRecord() {
    fixture.appendRecords(1);
  }

  @AfterEach
  void requireReleasedMemory() {
    fixture.runSeconds(30);
    assertThat(fixture.cluster.getBrokers())
        .allMatch(broker -> getBudget(broker).getReservedBytes() == 0);
  }

  @Test
  void storesUnacknowledgedBatchesThatWaitedForMemory() {
    String topic = "unacknowledged";
    fixture.createTopic(topic);
    ProduceRequestData produce = createWideProduce(topic);
    SimulatedBroker leader = findLeader(topic);
    MemoryBudget.Reservation otherUse = reserveMemory(leader, BUDGET_BYTES);

    for (int requestCount : List.of(1, 3)) {
      SimulatedKafkaClient producer = openConnection(leader);
      IntStream.range(0, requestCount).forEach(_ -> producer.sendRequest(produce, 9));
      fixture.runSeconds(1);
      producer.close();
    }
    fixture.runSeconds(1);
    assertThat(getBudget(leader).getReservedBytes()).isEqualTo(BUDGET_BYTES);
    otherUse.release();
    fixture.runSeconds(10);

    assertThat(openConnection(leader).fetchPartition(topic, "", 0).highWatermark())
        .isEqualTo(4 * BATCH_COUNT);
  }

  /**
   * The frames of all connections together exceed a data loop's part of {@code kafka.memory.bytes}.
   */
  @Test
  void storesLargeUnacknowledgedBatchesOfManyDelayedProducers() {
    int producerCount = 160;
    String topic = "unacknowledged";
    fixture.createTopic(topic);
    ProduceRequestData produce = createWideProduce(topic);
    produce
        .topicData()
        .iterator()
        .next()
        .partitionData()
        .getFirst()
        .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1800])));
    SimulatedBroker leader = findLeader(topic);
    MemoryBudget.Reservation otherUse = reserveMemory(leader, BUDGET_BYTES);

    for (int count = 0; count < producerCount; count++) {
      openConnection(leader).sendRequest(produce, 9);
    }
    fixture.runSeconds(5);
    otherUse.release();
    fixture.runSeconds(60);

    long endOffset = openConnection(findLeader(topic)).fetchPartition(topic, "", 0).highWatermark();
    assertAll(() -> assertThat(endOffset).isEqualTo((long) producerCount * BATCH_COUNT));
  }

  @Test
  void awaitsDelayedFirstProduceAtGracefulStop() {
    String topic = "unacknowledged";
    fixture.createTopic(topic);
    SimulatedBroker leader = findLeader(topic);
    MemoryBudget.Reservation otherUse = reserveMemory(leader, BUDGET_BYTES);
    SimulatedKafkaClient producer = openConnection(leader);
    producer.sendRequest(createWideProduce(topic), 9);
    fixture.runSeconds(1);
    producer.close();

    leader.stopGracefully();
    fixture.runSeconds(20);
    otherUse.release();
    fixture.waitUntil(() -> leader.findInstance().isEmpty());
    leader.startIfStopped();
    fixture.runSeconds(20);

    assertThat(openConnection(findLeader(topic)).fetchPartition(topic, "", 0).highWatermark())
        .isEqualTo(BATCH_COUNT);
  }

  @Test
  void answersLargeRequestOnceMemoryIsFree() {
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    SimulatedKafkaClient client = openConnection(broker);
    MemoryBudget.Reservation otherUse = reserveMemory(broker, BUDGET_BYTES);

    client.sendRequest(createMetadataRequest(Collections.nCopies(100, ClusterFixture.TOPIC)), 12);
    fixture.runSeconds(1);
    assertThat(client.hasResponse()).isFalse();
    otherUse.release();

    assertThat(client.awaitResponse()).isPresent();
  }

  @Test
  void describesTopicWhileBudgetIsFull() {
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic("wide", 12, Map.of(), done));
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    MemoryBudget.Reservation otherUse = reserveMemory(broker, BUDGET_BYTES);

    var response =
        (MetadataResponseData)
            openConnection(broker).callApi(createMetadataRequest(List.of("wide")), 12);
    otherUse.release();

    assertThat(response.topics().find("wide").partitions()).hasSize(12);
  }

  @Test
  void releasesEntriesOfWaitingFetch() {
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    SimulatedKafkaClient client = openConnection(leader);

    client.sendRequest(createWaitingFetch(), 12);
    fixture.runSeconds(1);

    assertThat(client.hasResponse()).isFalse();
    assertThat(getBudget(leader).getReservedBytes()).isZero();
    fixture.appendRecords(1);
    assertThat(client.awaitResponse()).isPresent();
  }

  @Test
  void leavesMemoryBesideRequestsBehindWaitingFetches() {
    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    for (int index = 0; index < 12; index++) {
      SimulatedKafkaClient client = openConnection(leader);
      client.sendRequest(createWaitingFetch(), 12);
      client.sendRequest(createWaitingFetch(), 12);
      fixture.runSeconds(1);
    }
    SimulatedKafkaClient otherClient = openConnection(leader);

    otherClient.sendRequest(
        createMetadataRequest(Collections.nCopies(6600, ClusterFixture.TOPIC)), 12);
    fixture.runSeconds(1);

    assertThat(otherClient.hasResponse()).isTrue();
    fixture.appendRecords(1);
  }

  @Test
  void completesRebalanceWhoseJoinsExceedBudget() {
    var subscription =
        new ConsumerProtocolSubscription()
            .setTopics(IntStream.range(0, 1000).mapToObj(index -> "topic-" + index).toList());
    var join =
        new JoinGroupRequestData()
            .setGroupId("wide")
            .setProtocolType("consumer")
            .setSessionTimeoutMs(30_000)
            .setRebalanceTimeoutMs(30_000);
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(MessageUtil.toVersionPrefixedBytes((short) 0, subscription)));
    fixture.cluster.getBrokers().forEach(this::reserveMemoryTemporarily);

    // Only the coordinator accepts the joins. Its first rebalance waits for further members.
    List<SimulatedKafkaClient> clients =
        fixture.cluster.getBrokers().stream()
            .flatMap(broker -> Stream.generate(() -> openConnection(broker)).limit(20))
            .toList();
    clients.forEach(client -> client.sendRequest(join, 3));

    assertThat(clients.stream().map(SimulatedKafkaClient::awaitResponse).toList())
        .allMatch(response -> response.isPresent())
        .map(response -> (JoinGroupResponseData) response.orElseThrow())
        .filteredOn(response -> response.errorCode() == Errors.NONE.code())
        .hasSize(20)
        .anyMatch(response -> response.members().size() == 20);
  }

  @Test
  void answersRequestsWithSequentialKeys() {
    var groupDeletion =
        new DeleteGroupsRequestData()
            .setGroupsNames(IntStream.range(0, 480).mapToObj(index -> "g" + index).toList());
    var offsetDeletion = new OffsetDeleteRequestData().setGroupId("group");
    List<OffsetDeleteRequestPartition> partitions =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new OffsetDeleteRequestPartition().setPartitionIndex(index))
            .toList();
    for (int index = 0; index < 4; index++) {
      offsetDeletion
          .topics()
          .add(new OffsetDeleteRequestTopic().setName("t" + index).setPartitions(partitions));
    }

    var creation =
        new CreateTopicsRequestData()
            .setValidateOnly(true)
            .setTopics(new CreatableTopicCollection(20_001));
    for (int index = 0; index < 20_000; index++) {
      creation
          .topics()
          .add(
              new CreatableTopic()
                  .setName("tenant-%x".formatted(index))
                  .setNumPartitions(1)
                  .setReplicationFactor((short) 3));
    }

    for (ApiMessage request : List.of(groupDeletion, offsetDeletion, creation)) {
      SimulatedKafkaClient client = openConnection(fixture.cluster.getBrokers().getFirst());
      client.disableDecoding();
      // Later versions of CreateTopics list all configs, which exceeds the frame limit here.
      client.sendRequest(request, Math.min(4, request.highestSupportedVersion()));
      assertThat(client.awaitResponse()).as(request.getClass().getSimpleName()).isPresent();
    }
  }

  /** Leaves a quarter of the budget for 20 s, which is the estimate of about 12 joins. */
  private void reserveMemoryTemporarily(SimulatedBroker broker) {
    MemoryBudget.Reservation otherUse = reserveMemory(broker, BUDGET_BYTES / 4 * 3);
    broker
        .findInstance()
        .orElseThrow()
        .getEventLoop()
        .schedule(TimeUnit.SECONDS.toNanos(20), otherUse::release);
  }

  private SimulatedBroker findLeader(String topic) {
    return fixture.cluster.getBrokers().stream()
        .filter(broker ->
            openConnection(broker).fetchPartition(topic, "", 0).errorCode() == Errors.NONE.code())
        .findFirst()
        .orElseThrow();
  }

  private static ProduceRequestData createWideProduce(String topic) {
    var partition =
        new PartitionProduceData()
            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    var produce = new ProduceRequestData().setTimeoutMs(30_000);
    produce
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(Collections.nCopies(BATCH_COUNT, partition)));
    return produce;
  }

  private static FetchRequestData createWaitingFetch() {
    return new FetchRequestData()
        .setMinBytes(1)
        .setMaxWaitMs(3_600_000)
        .setTopics(
            List.of(
                new FetchTopic()
                    .setTopic(ClusterFixture.TOPIC)
                    .setPartitions(
                        List.of(
                            new FetchPartition().setFetchOffset(1).setPartitionMaxBytes(1 << 20)))))
        .setForgottenTopicsData(
            List.of(
                new ForgottenTopic().setTopic("x").setPartitions(Collections.nCopies(50_000, 0))));
  }

  private static MetadataRequestData createMetadataRequest(List<String> names) {
    return new MetadataRequestData()
        .setTopics(names.stream().map(name -> new MetadataRequestTopic().setName(name)).toList());
  }

  private static MemoryBudget.Reservation reserveMemory(SimulatedBroker broker, long sizeBytes) {
    MemoryBudget.Reservation reservation = getBudget(broker).openReservation();
    reservation.resize(sizeBytes);
    return reservation;
  }

  private static MemoryBudget getBudget(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context().requestMemory();
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
  }
}
