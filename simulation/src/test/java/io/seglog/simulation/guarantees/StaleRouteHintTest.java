package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;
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
        new KafkaTopicProbe(fixture, TOPIC).connectTo(voters.getFirst(), "unnamed");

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
    probe.connectTo(replicas.getFirst(), "unnamed").callApi(createRequest(TOPIC), 5);
    // The replicas stay connected, but no voter reaches another that is not a replica.
    for (SimulatedBroker voter : voters) {
      voters.stream()
          .filter(other -> !other.equals(voter) && !replicas.containsAll(List.of(voter, other)))
          .forEach(other -> fixture.blockLink(voter, other));
    }
    fixture.runSeconds(5);
    SimulatedKafkaClient client = probe.connectTo(replicas.getFirst(), "unnamed");
    assertUnavailable(listEntries(client, createRequest(TOPIC), 5).getFirst());

    client.sendRequest(probe.createRequest(-1, createBatch()), 7);

    assertThat(Errors.forCode(KafkaTopicProbe.awaitResult(client).errorCode()))
        .isEqualTo(Errors.NONE);
  }

  /** Idempotent KafkaJS lists all topics when it connects, and fails if an entry has an error. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void givesKafkaJsProducerListingWithoutError() {
    stopShard();
    SimulatedKafkaClient client =
        new KafkaTopicProbe(fixture, TOPIC).connectTo(voters.getFirst(), "unnamed");

    var response = (MetadataResponseData) client.callApi(createRequest().setTopics(null), 6);

    assertAll(() -> assertThat(response.topics()).allMatch(topic -> topic.errorCode() == 0));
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

  private void stopShard() {
    voters.subList(1, 4).forEach(voter -> voter.getMachine().cutPower());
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
