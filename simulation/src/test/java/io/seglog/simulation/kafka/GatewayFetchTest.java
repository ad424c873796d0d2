package io.seglog.simulation.kafka;

import static io.seglog.simulation.SimulatedKafkaClient.UNNAMED;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Route;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer without a software name reads through a broker that holds no replica. */
class GatewayFetchTest {
  private static final int RECORD_COUNT = 4;
  private static final int FETCH_VERSION = 11;

  enum Fault {
    DRAIN,
    KILL,
    PAUSE
  }

  private final ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(RECORD_COUNT);
  private final KafkaTopicProbe topic = new KafkaTopicProbe(fixture, TOPIC);
  private final List<Long> readOffsets = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, true", "6, false", "6, true", "8, true", "12, true"})
  void namesOneLeaderOnEveryBroker(int version, boolean listsAllTopics) {
    for (int index = 0; index < 8; index++) {
      fixture.createTopic("other-" + index);
    }
    var leaderIds = new ArrayList<Integer>();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      var request =
          new MetadataRequestData()
              .setTopics(
                  listsAllTopics
                      ? null
                      : List.of(
                          new MetadataRequestTopic().setName(TOPIC),
                          new MetadataRequestTopic().setName("other-0")));
      var response =
          (MetadataResponseData) topic.connectTo(broker, UNNAMED).callApi(request, version);

      assertThat(response.brokers()).hasSameSizeAs(fixture.cluster.getBrokers());
      assertThat(response.topics().find(TOPIC).partitions().getFirst().replicaNodes())
          .startsWith(topic.lookUpRoute().getLeaderId());
      response.topics().forEach(entry -> leaderIds.add(entry.partitions().getFirst().leaderId()));
    }
    assertThat(leaderIds)
        .hasSize(fixture.cluster.getBrokers().size() * (listsAllTopics ? 9 : 2))
        .containsOnly(findGatewayId(topic.findLeader(), "test"));
  }

  @Test
  void namesRealLeaderToNamedLibrary() {
    var request = new MetadataRequestData().setTopics(null);
    for (String library : List.of(SimulatedKafkaClient.JAVA, "librdkafka", "sarama", "kgo")) {
      var response =
          (MetadataResponseData) topic.connectTo(findOutsider(), library).callApi(request, 9);
      assertThat(response.topics().find(TOPIC).partitions().getFirst().leaderId())
          .isEqualTo(topic.lookUpRoute().getLeaderId());
    }
  }

  @Test
  void answersWaitingFetchAtCommitWithoutPolling() {
    SimulatedKafkaClient client = topic.connectTo(findOutsider(), UNNAMED);
    client.sendRequest(createFetch(RECORD_COUNT).setMaxWaitMs(20_000), FETCH_VERSION);
    fixture.runSeconds(5);
    assertThat(client.hasResponse()).isFalse();

    fixture.appendRecords(1);
    fixture.simulator.runFor(Duration.ofMillis(20));

    assertThat(client.hasResponse()).isTrue();
    assertThat(awaitPartition(client).highWatermark()).isEqualTo(RECORD_COUNT + 1);
  }

  @ParameterizedTest
  @EnumSource
  void hidesChangeOfLeader(Fault fault) {
    SimulatedKafkaClient client = topic.connectTo(findOutsider(), UNNAMED);
    readToEnd(client);
    SimulatedBroker leader = topic.findLeader();
    client.sendRequest(createFetch(RECORD_COUNT), FETCH_VERSION);
    switch (fault) {
      case DRAIN ->
          fixture.cluster.getOperator().startAction(leader, ManageBrokerRequest.Action.DRAIN);
      case KILL -> leader.getMachine().killProcess();
      case PAUSE -> ClusterFixture.setPaused(List.of(leader), true);
    }
    assertThat(awaitPartition(client).errorCode()).isZero();

    for (int round = 0; round < 5; round++) {
      fixture.runSeconds(1);
      fixture.appendRecords(RECORD_COUNT);
      readToEnd(client);
    }

    assertThat(topic.findLeader()).isNotEqualTo(leader);
  }

  @Test
  void readsActiveSegmentAtNewGatewayWhileShardIsDown() {
    SimulatedBroker gateway = findOutsider();
    stopShard();

    SimulatedKafkaClient client = topic.connectTo(gateway, UNNAMED);
    readToEnd(client);

    assertThat(listOffset(client, ListOffsetsRequest.LATEST_TIMESTAMP)).isEqualTo(RECORD_COUNT);
  }

  /** The idle topic has no active segment, so it cannot be read without its shard. */
  @Test
  void deliversRecordsAtOnceBesidePartitionOfUnavailableShard() {
    fixture.createTopic("idle");
    SimulatedKafkaClient client = topic.connectTo(findOutsider(), UNNAMED);
    readToEnd(client);
    stopShard();

    // The segment holds 15 records, and cannot roll without its shard.
    for (long offset = RECORD_COUNT; offset < RECORD_COUNT + 10; offset++) {
      var topics = new ArrayList<>(SimulatedKafkaClient.createFetchRequest("idle", "", 0).topics());
      topics.addAll(createFetch(offset).topics());
      client.sendRequest(createFetch(offset).setTopics(topics), FETCH_VERSION);
      fixture.appendRecords(1);
      fixture.simulator.runFor(Duration.ofMillis(100));

      assertThat(client.hasResponse()).isTrue();
      assertThat(((FetchResponseData) client.awaitResponse().orElseThrow()).responses())
          .map(response -> response.partitions().getFirst())
          .allMatch(partition -> partition.errorCode() == 0)
          .anyMatch(partition -> FetchResponse.recordsSize(partition) > 0);
    }
  }

  @Test
  void keepsClientsOfGatewayWhenAnotherBrokerIsKilled() {
    SimulatedBroker gateway = findOutsider();
    readToEnd(topic.connectTo(gateway, UNNAMED));

    topic.findLeader().getMachine().killProcess();

    for (int step = 0; step < 60; step++) {
      fixture.simulator.runFor(Duration.ofMillis(250));
      assertThat(gateway.findMembership().orElseThrow().getLocalMember().load().getHasCutLink())
          .isFalse();
    }
  }

  @Test
  void refusesRangeThatStaysUnavailable() {
    SimulatedKafkaClient client = topic.connectTo(findOutsider(), UNNAMED);
    readToEnd(client);
    Route route = topic.lookUpRoute();
    for (int brokerId :
        List.of(route.getLeaderId(), route.getFollowerIds(0), route.getFollowerIds(1))) {
      fixture.cluster.findBroker(brokerId).orElseThrow().getMachine().killProcess();
    }

    client.sendRequest(createFetch(RECORD_COUNT).setMaxWaitMs(30_000), FETCH_VERSION);

    assertThat(awaitPartition(client).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void appliesTrimAndEndOfLeader() {
    SimulatedKafkaClient client = topic.connectTo(findOutsider(), UNNAMED);
    readToEnd(client);
    fixture.<Long>requireSuccess(
        callback -> fixture.admin.trimRange(new TopicRange(TOPIC, 0), 2, callback));

    assertThat(listOffset(client, ListOffsetsRequest.EARLIEST_TIMESTAMP)).isEqualTo(2);
    assertThat(listOffset(client, ListOffsetsRequest.LATEST_TIMESTAMP)).isEqualTo(RECORD_COUNT);
    for (long offset : List.of(1L, RECORD_COUNT + 1L)) {
      assertThat(client.fetchPartition(TOPIC, "", offset).errorCode())
          .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    }
  }

  @Test
  void freesWatchOfClosedConnectionAndOfKilledGateway() {
    SimulatedBroker gateway = findOutsider();
    SimulatedKafkaClient first = topic.connectTo(gateway, UNNAMED);
    first.fetchPartition(TOPIC, "", 0);
    topic.connectTo(gateway, UNNAMED).fetchPartition(TOPIC, "", 0);
    SimulatedBroker leader = topic.findLeader();
    assertThat(ClusterFixture.getMetric(leader, "kafka_gateway_watches")).isEqualTo(2);

    first.close();
    fixture.runSeconds(1);
    assertThat(ClusterFixture.getMetric(leader, "kafka_gateway_watches")).isEqualTo(1);

    fixture.simulator.getNetwork().isolateHost(gateway.getMachine().getHostName());
    fixture.runSeconds(121);
    assertThat(ClusterFixture.getMetric(leader, "kafka_gateway_watches")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"STOPPING", "DRAINING", "DECOMMISSIONING"})
  void sendsConsumerFromLeavingGatewayToNextOne(BrokerState state) {
    SimulatedBroker gateway = findOutsider();
    String clientId = findClientIdOf(gateway);
    SimulatedKafkaClient client = topic.connectTo(gateway, UNNAMED);
    readToEnd(client);

    gateway.findMembership().orElseThrow().setLocalState(state);
    fixture.runSeconds(1);
    client.sendRequest(createFetch(RECORD_COUNT), FETCH_VERSION);

    assertThat(client.awaitResponse()).isEmpty();
    assertThat(findGatewayId(topic.findLeader(), clientId)).isNotEqualTo(gateway.getId());
  }

  /** The other brokers relay gossip, so both ends of the link stay alive. */
  @Test
  void sendsConsumerAwayFromGatewayThatCannotReachLeader() {
    SimulatedBroker gateway = findOutsider();
    SimulatedBroker leader = topic.findLeader();
    String clientId = findClientIdOf(gateway);
    SimulatedKafkaClient client = topic.connectTo(gateway, UNNAMED);
    readToEnd(client);

    fixture.blockLink(gateway, leader);
    fixture.blockLink(leader, gateway);
    fixture.runSeconds(12);
    client.sendRequest(createFetch(RECORD_COUNT), FETCH_VERSION);

    assertThat(client.awaitResponse()).isEmpty();
    assertThat(findGatewayId(leader, clientId)).isNotEqualTo(gateway.getId());

    fixture.simulator.getNetwork().healPartitions();
    fixture.runSeconds(10);
    assertThat(findGatewayId(leader, clientId)).isEqualTo(gateway.getId());
  }

  @ParameterizedTest
  @CsvSource({"0, 500, true", "1, 0, true", "0, 500, false", "1, 0, false"})
  void returnsStoredRecordsToFetchThatDoesNotWait(
      int minBytes, int maxWaitMillis, boolean usesGateway) {
    SimulatedKafkaClient client =
        usesGateway
            ? topic.connectTo(findOutsider(), UNNAMED)
            : topic.connectTo(topic.findLeader(), "kgo");
    for (long offset : List.of(0L, 0L, (long) RECORD_COUNT, 1L)) {
      client.sendRequest(
          createFetch(offset).setMinBytes(minBytes).setMaxWaitMs(maxWaitMillis), FETCH_VERSION);
      fixture.simulator.runFor(Duration.ofMillis(100));

      assertThat(client.hasResponse()).isTrue();
      PartitionData partition = awaitPartition(client);
      assertThat(partition.highWatermark()).isEqualTo(RECORD_COUNT);
      assertThat(FetchResponse.recordsSize(partition) > 0).isEqualTo(offset < RECORD_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void redirectsConsumerWithRackToReplicaInItsDatacenter(int followerIndex) {
    SimulatedBroker follower =
        fixture.cluster.findBroker(topic.lookUpRoute().getFollowerIds(followerIndex)).orElseThrow();
    for (SimulatedBroker replica : List.of(follower, topic.findLeader())) {
      String rack = getDatacenter(replica);
      SimulatedBroker gateway =
          fixture.cluster.getBrokers().stream()
              .filter(broker -> !getDatacenter(broker).equals(rack))
              .findFirst()
              .orElseThrow();

      assertThat(
              topic
                  .connectTo(gateway, UNNAMED)
                  .fetchPartition(TOPIC, rack, 0)
                  .preferredReadReplica())
          .isEqualTo(replica.getId());
      assertThat(
              FetchResponse.recordsSize(
                  topic.connectTo(replica, UNNAMED).fetchPartition(TOPIC, rack, 0)))
          .isPositive();
    }
  }

  /** Reads every acknowledged record once, in order, within 10 s and without an error. */
  private void readToEnd(SimulatedKafkaClient client) {
    int recordCount = fixture.getRecordIds(TOPIC).size();
    for (int fetchCount = 0; fetchCount < 20 && readOffsets.size() < recordCount; fetchCount++) {
      PartitionData partition = client.fetchPartition(TOPIC, "", readOffsets.size());
      assertThat(Errors.forCode(partition.errorCode())).isEqualTo(Errors.NONE);
      FetchResponse.recordsOrFail(partition)
          .records()
          .forEach(record -> readOffsets.add(record.offset()));
    }
    assertThat(readOffsets).isEqualTo(LongStream.range(0, recordCount).boxed().toList());
  }

  /** Kills three of the five voters, none of which holds the active segment. */
  private void stopShard() {
    Route route = topic.lookUpRoute();
    fixture.getShard(0).getVoterIdsList().stream()
        .filter(brokerId -> brokerId != route.getLeaderId())
        .filter(brokerId -> !route.getFollowerIdsList().contains(brokerId))
        .limit(3)
        .forEach(brokerId ->
            fixture.cluster.findBroker(brokerId).orElseThrow().getMachine().killProcess());
    fixture.runSeconds(10);
  }

  /** Returns a broker that holds neither the active segment nor the shard. */
  private SimulatedBroker findOutsider() {
    Route route = topic.lookUpRoute();
    List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
    return fixture.cluster.getBrokers().stream()
        .filter(broker -> broker.getId() != route.getLeaderId())
        .filter(broker -> !route.getFollowerIdsList().contains(broker.getId()))
        .filter(broker -> !voterIds.contains(broker.getId()))
        .findFirst()
        .orElseThrow();
  }

  private String findClientIdOf(SimulatedBroker gateway) {
    return LongStream.range(0, 200)
        .mapToObj(number -> "client-" + number)
        .filter(clientId -> findGatewayId(gateway, clientId) == gateway.getId())
        .findFirst()
        .orElseThrow();
  }

  private int findGatewayId(SimulatedBroker broker, String clientId) {
    SimulatedKafkaClient client = topic.connectTo(broker, UNNAMED);
    client.setClientId(clientId);
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    return ((MetadataResponseData) client.callApi(request, 6))
        .topics()
        .find(TOPIC)
        .partitions()
        .getFirst()
        .leaderId();
  }

  private static long listOffset(SimulatedKafkaClient client, long timestamp) {
    var partition = new ListOffsetsPartition().setTimestamp(timestamp);
    var request =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(new ListOffsetsTopic().setName(TOPIC).setPartitions(List.of(partition))));
    return ((ListOffsetsResponseData) client.callApi(request, 3))
        .topics()
        .getFirst()
        .partitions()
        .getFirst()
        .offset();
  }

  private static FetchRequestData createFetch(long offset) {
    return SimulatedKafkaClient.createFetchRequest(TOPIC, "", offset);
  }

  private static PartitionData awaitPartition(SimulatedKafkaClient client) {
    return ((FetchResponseData) client.awaitResponse().orElseThrow())
        .responses()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private static String getDatacenter(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context().info().getDatacenter();
  }
}
