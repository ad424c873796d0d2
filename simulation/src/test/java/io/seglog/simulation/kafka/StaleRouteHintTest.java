package io.seglog.simulation.kafka;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The routes that Kafka clients get while a shard has no quorum. */
class StaleRouteHintTest {
  private final ClusterFixture fixture = new ClusterFixture(9, settings -> settings);
  private final List<SimulatedBroker> voters =
      fixture.getShard(0).getVoterIdsList().stream()
          .map(id -> fixture.cluster.findBroker(id).orElseThrow())
          .toList();

  /** Before librdkafka 2.11, an idle producer's request for one topic equals that of a lookup. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void givesRoutesToLibrdkafkaProducerOfOneTopic() {
    SimulatedKafkaClient client = connectLibrdkafkaClient();
    MetadataRequestData request = createRequest(TOPIC);
    assertThat(((MetadataResponseData) client.callApi(request, 12)).topics()).hasSize(1);
    stopShard();

    var response = (MetadataResponseData) client.callApi(request, 12);

    assertAll(() -> assertThat(response.topics()).anyMatch(topic -> !topic.partitions().isEmpty()));
  }

  @Test
  void givesMarkedRoutesToLibrdkafkaConnectionThatHasProduced() {
    SimulatedKafkaClient client = connectActiveProducer();
    stopShard();

    assertThat(listEntries(client, createRequest(TOPIC), 4))
        .satisfiesExactly(
            StaleRouteHintTest::assertUnavailable, StaleRouteHintTest::assertMarkedRoutes);
  }

  @Test
  void givesRoutesToLibrdkafkaProducerThatConnectedBeforeItsFirstSend() {
    SimulatedKafkaClient client = connectLibrdkafkaClient();
    client.callApi(createRequest(), 4);
    stopShard();

    assertThat(listEntries(client, createRequest(TOPIC, "other"), 4))
        .satisfiesExactly(
            StaleRouteHintTest::assertUnavailable,
            entry -> assertThat(entry.partitions()).hasSize(1));
  }

  /** Before 2.11, it reports the topic as unknown. Routes would also reach its lookups. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void givesMarkedRoutesToLibrdkafkaConsumerOfOneTopic() {
    stopShard();

    MetadataRequestData request = createRequest(TOPIC).setAllowAutoTopicCreation(false);
    assertThat(listEntries(connectLibrdkafkaClient(), request, 4))
        .satisfiesExactly(
            StaleRouteHintTest::assertUnavailable, StaleRouteHintTest::assertMarkedRoutes);
  }

  /** A lookup reads the first or the last entry. The cache of these releases ignores both. */
  @Test
  void enclosesRoutesInErrorsForCurrentLibrdkafka() {
    SimulatedKafkaClient client = connectLibrdkafkaClient();
    client.callApi(createRequest(), 13);
    stopShard();

    assertThat(listEntries(client, createRequest(TOPIC), 13))
        .satisfiesExactly(
            StaleRouteHintTest::assertUnavailable,
            entry -> assertThat(entry.partitions()).hasSize(1),
            StaleRouteHintTest::assertUnavailable);
  }

  /** The request equals a refresh of the producer's routes. A repeated topic causes _BAD_MSG. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void repeatsNoTopicInDescribeTopicsOfActiveLibrdkafkaProducer() {
    SimulatedKafkaClient client = connectActiveProducer();
    stopShard();

    assertThat(listEntries(client, createRequest(TOPIC).setAllowAutoTopicCreation(false), 13))
        .hasSize(1);
  }

  /** sarama and aiokafka report a topic without partitions as absent. */
  @Test
  void givesMarkedRoutesToUnrecognizedProducerOfOneTopic() {
    stopShard();
    SimulatedKafkaClient client =
        new KafkaTopicProbe(fixture, TOPIC).connectTo(voters.getFirst(), "");

    for (int version : List.of(1, 5)) {
      assertThat(listEntries(client, createRequest(TOPIC), version))
          .satisfiesExactly(
              StaleRouteHintTest::assertUnavailable, StaleRouteHintTest::assertMarkedRoutes);
    }
    assertThat(listEntries(client, createRequest(TOPIC).setAllowAutoTopicCreation(false), 5))
        .satisfiesExactly(StaleRouteHintTest::assertUnavailable);
  }

  @Test
  void appendsToActiveSegmentOnNewConnection() {
    fixture.appendRecords(1);
    var probe = new KafkaTopicProbe(fixture, TOPIC);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    probe.connectTo(replicas.getFirst(), "").callApi(createRequest(TOPIC), 5);
    partitionVoters(replicas);
    SimulatedKafkaClient client = probe.connectTo(replicas.getFirst(), "");
    assertUnavailable(listEntries(client, createRequest(TOPIC), 5).getFirst());

    client.sendRequest(probe.createRequest(-1, createBatch()), 7);

    assertThat(Errors.forCode(KafkaTopicProbe.awaitResult(client).errorCode()))
        .isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendsKafkaJsBatchesInOrderAtLeaderWithoutCachedId(boolean isIdempotent) {
    fixture.appendRecords(1);
    var probe = new KafkaTopicProbe(fixture, TOPIC);
    SimulatedBroker leader = probe.findLeader();
    partitionVoters(fixture.listActiveReplicas());
    SimulatedKafkaClient client = openConnection(leader);

    // The batches arrive before, during and after the first lookup and the query for the hint.
    for (int index = 0; index < 50; index++) {
      MemoryRecords batch =
          KafkaTopicProbe.createKafkaJsBatch(
              isIdempotent ? 1 : -1,
              isIdempotent ? index : 0,
              new SimpleRecord(1, new byte[] {(byte) index}));
      client.sendRequest(probe.createRequest(-1, batch), 7);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }

    for (long offset = 1; offset <= 50; offset++) {
      assertThat(KafkaTopicProbe.awaitResult(client).baseOffset()).isEqualTo(offset);
    }
    assertUnavailable(listEntries(client, createRequest(TOPIC), 6).getFirst());
  }

  /** The only remaining voter has missed the deletion. */
  @Test
  void acknowledgesNoKafkaJsBatchForDeletedIdOfRouteHint() {
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    var probe = new KafkaTopicProbe(fixture, TOPIC);
    SimulatedBroker leader = probe.findLeader();
    SimulatedBroker lagging =
        voters.stream()
            .filter(voter ->
                !replicas.contains(voter) && voter.getId() != fixture.getShard(0).getLeaderId())
            .findFirst()
            .orElseThrow();
    List<SimulatedBroker> others = voters.stream().filter(voter -> !voter.equals(lagging)).toList();
    others.forEach(voter -> fixture.blockLink(voter, lagging));
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    stopVoters(others);
    SimulatedKafkaClient client = openConnection(others.contains(leader) ? lagging : leader);
    assertThat(listEntries(client, createRequest(TOPIC), 6)).hasSize(2);

    client.sendRequest(
        probe.createRequest(
            -1, KafkaTopicProbe.createKafkaJsBatch(-1, 0, new SimpleRecord(1, new byte[1]))),
        7);

    assertThat(Errors.forCode(KafkaTopicProbe.awaitResult(client).errorCode()).exception())
        .isInstanceOf(RetriableException.class);
  }

  /** Idempotent KafkaJS lists all topics when it connects, and fails if an entry has an error. */
  @Test
  void givesKafkaJsProducerListingWithoutError() {
    listAllTopics(connectKafkaJsClient(voters.getFirst()));
    stopShard();

    MetadataResponseData response = listAllTopics(connectKafkaJsClient(voters.getFirst()));

    assertThat(response.topics())
        .extracting(MetadataResponseTopic::name, MetadataResponseTopic::errorCode)
        .containsExactly(tuple("<unavailable-shard-0>", Errors.NONE.code()));
    assertThat(response.controllerId()).isEqualTo(voters.getFirst().getId());
    // A connection error makes KafkaJS retry the listing that its caller has requested.
    assertThat(response.brokers()).hasSize(fixture.cluster.getBrokers().size());
  }

  /** A caller gets the second listing, which is requested on this connection or on a new one. */
  @Test
  void reportsErrorInListingThatKafkaJsGivesToItsCaller() {
    stopShard();
    SimulatedKafkaClient client = connectKafkaJsClient(voters.getFirst());
    listAllTopics(client);

    for (SimulatedKafkaClient caller : List.of(client, openConnection(voters.getFirst()))) {
      assertErrorsPrecedeRoutes(listAllTopics(caller));
    }
  }

  /** kafka-go sends ApiVersions 0. Java 2.0 gives correlation id 0 to its application's request. */
  @Test
  void reportsErrorInFirstListingOfOtherLibraries() {
    stopShard();
    SimulatedKafkaClient goClient = openConnection(voters.getFirst());
    goClient.callApi(new ApiVersionsRequestData(), 0);
    SimulatedKafkaClient javaClient = connectKafkaJsClient(voters.getFirst());
    javaClient.callApi(new ApiVersionsRequestData(), 2);

    for (SimulatedKafkaClient client : List.of(goClient, javaClient)) {
      assertErrorsPrecedeRoutes(listAllTopics(client));
    }
  }

  /** KafkaJS reports success, and sends nothing, for a partition that its metadata lacks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsErrorWithOutdatedPartitionCountToNewKafkaJsProducer(boolean isIdempotent) {
    SimulatedBroker leader = new KafkaTopicProbe(fixture, TOPIC).findLeader();
    SimulatedBroker lagging =
        voters.stream().filter(voter -> !voter.equals(leader)).findFirst().orElseThrow();
    List<SimulatedBroker> others = voters.stream().filter(voter -> !voter.equals(lagging)).toList();
    others.forEach(voter -> fixture.blockLink(voter, lagging));
    fixture.runSeconds(5);
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 3, Map.of(), Set.of(), callback));
    stopVoters(others.stream().filter(voter -> !voter.equals(leader)).limit(3).toList());
    SimulatedKafkaClient producer = connectKafkaJsClient(lagging);
    if (isIdempotent) {
      producer.callApi(
          new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(1), 1);
    }

    List<MetadataResponseTopic> entries = listEntries(producer, createRequest(TOPIC), 6);

    assertThat(entries.getLast().partitions()).hasSize(1);
    assertUnavailable(entries.getFirst());
  }

  /** Routes without an error could lack a partition, whose records KafkaJS would omit. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void givesRoutesToNewKafkaJsProducerOfOneTopic() {
    stopShard();

    List<MetadataResponseTopic> entries =
        listEntries(connectKafkaJsClient(voters.getFirst()), createRequest(TOPIC), 6);

    assertAll(() -> assertThat(entries).allMatch(entry -> entry.errorCode() == 0));
  }

  /** Its DescribeTopics rejects a response that repeats a topic. */
  @Test
  void givesOnlyErrorToLibrdkafkaAdminClient() {
    SimulatedKafkaClient client = connectLibrdkafkaClient();
    client.callApi(createRequest(), 13);
    stopShard();

    assertThat(listEntries(client, createRequest(TOPIC).setAllowAutoTopicCreation(false), 13))
        .satisfiesExactly(StaleRouteHintTest::assertUnavailable);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void givesNoOutdatedPartitionCountFromLaggingReplica() {
    SimulatedBroker lagging = voters.getFirst();
    List<SimulatedBroker> others = voters.subList(1, voters.size());
    others.forEach(voter -> fixture.blockLink(voter, lagging));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.alterTopic(TOPIC, 3, Map.of(), Set.of(), callback));
    others.forEach(voter -> voter.getMachine().cutPower());
    fixture.runSeconds(20);

    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), lagging, SimulatedKafkaClient.JAVA);
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    assertThat(((MetadataResponseData) client.callApi(request, 12)).topics())
        .extracting(topic -> topic.partitions().size())
        .doesNotContain(1);
  }

  private SimulatedKafkaClient connectLibrdkafkaClient() {
    return new KafkaTopicProbe(fixture, TOPIC).connectTo(voters.getFirst(), "librdkafka");
  }

  private SimulatedKafkaClient connectActiveProducer() {
    SimulatedKafkaClient client = connectLibrdkafkaClient();
    client.callApi(createRequest(), 4);
    client.callApi(new KafkaTopicProbe(fixture, TOPIC).createRequest(-1, createBatch()), 7);
    return client;
  }

  private static MemoryRecords createBatch() {
    return MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker) {
    return new SimulatedKafkaClient(fixture.cluster, fixture.client.getEnvironment(), broker);
  }

  private SimulatedKafkaClient connectKafkaJsClient(SimulatedBroker broker) {
    SimulatedKafkaClient client = openConnection(broker);
    client.callApi(new ApiVersionsRequestData(), 2);
    return client;
  }

  private static void assertErrorsPrecedeRoutes(MetadataResponseData listing) {
    assertThat(listing.topics())
        .map(entry ->
            entry.name()
                + " "
                + Errors.forCode(entry.errorCode())
                + " "
                + entry.partitions().size())
        .containsExactly(
            "<unavailable-shard-0> LEADER_NOT_AVAILABLE 0",
            TOPIC + " LEADER_NOT_AVAILABLE 0",
            TOPIC + " NONE 1");
  }

  private static MetadataResponseData listAllTopics(SimulatedKafkaClient client) {
    return (MetadataResponseData) client.callApi(createRequest().setTopics(null), 6);
  }

  private void partitionVoters(List<SimulatedBroker> replicas) {
    // The replicas stay connected, but no voter reaches another that is not a replica.
    for (SimulatedBroker voter : voters) {
      voters.stream()
          .filter(other -> !other.equals(voter) && !replicas.containsAll(List.of(voter, other)))
          .forEach(other -> fixture.blockLink(voter, other));
    }
    fixture.runSeconds(5);
  }

  private void stopShard() {
    stopVoters(voters.subList(1, 4));
  }

  private void stopVoters(List<SimulatedBroker> brokers) {
    brokers.forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(10);
  }

  private static MetadataRequestData createRequest(String... topics) {
    return new MetadataRequestData()
        .setTopics(MetadataRequest.convertToMetadataRequestTopic(List.of(topics)));
  }

  private static List<MetadataResponseTopic> listEntries(
      SimulatedKafkaClient client, MetadataRequestData request, int version) {
    var response = (MetadataResponseData) client.callApi(request, version);
    return response.topics().stream().filter(entry -> entry.name().equals(TOPIC)).toList();
  }

  private static void assertMarkedRoutes(MetadataResponseTopic entry) {
    assertThat(entry.partitions())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .singleElement()
        .isNotEqualTo(Errors.NONE);
  }

  private static void assertUnavailable(MetadataResponseTopic entry) {
    assertThat(Errors.forCode(entry.errorCode())).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
  }
}
