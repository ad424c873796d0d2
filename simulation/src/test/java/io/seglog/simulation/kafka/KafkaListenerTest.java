package io.seglog.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

/** The Kafka listener's rules for listings and unavailable shards. */
class KafkaListenerTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @Test
  void listsAllTopicsAsNamedRequestDoesInEveryVersion() {
    fixture.createTopic("other");
    SimulatedKafkaClient connection = connectToLeader();
    for (int version = 0; version <= 13; version++) {
      assertThat(
              connection.callApi(
                  new MetadataRequestData().setTopics(version == 0 ? List.of() : null), version))
          .isEqualTo(
              connection.callApi(createMetadataRequest(ClusterFixture.TOPIC, "other"), version));
    }
  }

  @Test
  void listsAllNamesButOnlyPartitionsThatFitInMemory() {
    var limited =
        new ClusterFixture(
            3, 2, settings -> settings.withValue(KafkaSettings.MEMORY_BYTES, "1MiB"));
    List<String> names = IntStream.range(0, 60).mapToObj(index -> "topic" + index).toList();
    for (String name : names) {
      limited.<TopicInfo>requireSuccess(
          callback -> limited.admin.createTopic(name, 500, Map.of(), callback));
    }
    var response =
        (MetadataResponseData)
            new SimulatedKafkaClient(
                    limited.cluster,
                    limited.client.getEnvironment(),
                    limited.cluster.getBrokers().getFirst(),
                    "librdkafka")
                .callApi(new MetadataRequestData().setTopics(null), 12);

    assertThat(response.topics())
        .extracting(topic -> topic.name())
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(
            response.topics().stream()
                .map(topic -> Errors.forCode(topic.errorCode()) + " " + topic.partitions().size()))
        .containsOnly("NONE 500", "LEADER_NOT_AVAILABLE 0");
    assertThat(limited.sumCounter("kafka_truncated_topic_listings")).isOne();
  }

  /** The producer asks any broker for only its new topic, and replaces its whole broker list. */
  @Test
  void keepsLeadersOfJavaProducerThatMeetsNewTopicInLargeCluster() {
    var large = new ClusterFixture(66, 1, settings -> settings);
    large.<TopicInfo>requireSuccess(
        callback -> large.admin.createTopic("old", 100, Map.of(), callback));
    large.createTopic("new");
    var metadata =
        new ProducerMetadata(
            0,
            0,
            Long.MAX_VALUE / 2,
            Long.MAX_VALUE / 2,
            new LogContext(),
            new ClusterResourceListeners());
    List<String> names = List.of("old", "new");
    for (int index = 0; index < names.size(); index++) {
      metadata.add(names.get(index), 0);
      var request = metadata.newMetadataRequestAndVersion(0);
      var response =
          (MetadataResponseData)
              connectToBroker(large, index).callApi(request.requestBuilder.build().data(), 12);
      metadata.update(
          request.requestVersion,
          new MetadataResponse(response, (short) 12),
          request.isPartialUpdate,
          0);
    }
    assertThat(metadata.fetch().availablePartitionsForTopic("old")).hasSize(100);
  }

  private static SimulatedKafkaClient connectToBroker(ClusterFixture owner, int brokerIndex) {
    return new SimulatedKafkaClient(
        owner.cluster,
        owner.client.getEnvironment(),
        owner.cluster.getBrokers().get(brokerIndex),
        SimulatedKafkaClient.JAVA);
  }

  /**
   * G3 and G4: routes never replace the error of a lookup, and there are none once a replica has
   * applied a delete.
   */
  @Test
  void keepsErrorOfUnavailableTopicInLookups() {
    fixture.createTopic("deleted");
    SimulatedBroker survivor = fixture.cluster.getBrokers().getFirst();
    assertThat(describeTopics(survivor, SimulatedKafkaClient.JAVA))
        .containsExactly("events NONE 1", "deleted NONE 1");
    openConnection(survivor, "other")
        .callApi(new DeleteTopicsRequestData().setTopicNames(List.of("deleted")), 5);
    fixture.runSeconds(1);
    ClusterFixture.setPaused(fixture.cluster.getBrokers().subList(1, 3), true);

    assertThat(describeTopics(survivor, SimulatedKafkaClient.JAVA))
        .containsExactly(
            "events LEADER_NOT_AVAILABLE 0", "deleted LEADER_NOT_AVAILABLE 0", "events NONE 1");
    SimulatedKafkaClient admin = openConnection(survivor, "other");
    admin.callApi(createMetadataRequest(), 12);
    assertThat(describeTopics(admin, /* allowsCreation= */ false))
        .containsExactly("events LEADER_NOT_AVAILABLE 0", "deleted LEADER_NOT_AVAILABLE 0");
    // Only producers and consumers permit the creation of the topics that they name.
    assertThat(describeTopics(survivor, "other"))
        .containsExactly("deleted LEADER_NOT_AVAILABLE 0", "events NONE 1");
  }

  private List<String> describeTopics(SimulatedBroker broker, String softwareName) {
    return describeTopics(openConnection(broker, softwareName), /* allowsCreation= */ true);
  }

  private static List<String> describeTopics(SimulatedKafkaClient client, boolean allowsCreation) {
    // An isolated broker closes the connection if it can answer for no topic, so one is invalid.
    var response =
        (MetadataResponseData)
            client.callApi(
                createMetadataRequest("?", ClusterFixture.TOPIC, "deleted")
                    .setAllowAutoTopicCreation(allowsCreation),
                12);
    return response.topics().stream()
        .skip(1)
        .map(topic ->
            topic.name()
                + " "
                + Errors.forCode(topic.errorCode())
                + " "
                + topic.partitions().size())
        .toList();
  }

  private SimulatedKafkaClient connectToLeader() {
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.lookupTopic(ClusterFixture.TOPIC, callback));
    return openConnection(
        fixture.cluster.findBroker(topic.getRoutes(0).getLeaderId()).orElseThrow(),
        SimulatedKafkaClient.JAVA);
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, softwareName);
  }

  private static MetadataRequestData createMetadataRequest(String... names) {
    return new MetadataRequestData()
        .setTopics(Stream.of(names).map(name -> new MetadataRequestTopic().setName(name)).toList());
  }
}
