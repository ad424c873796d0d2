package io.seglog.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing of all topics is complete, or says that it is not. */
class KafkaListingTest {
  private static final int RANGE_COUNT = 500;
  private static final int MEMORY_BYTES = 1 << 20;
  private static final short VERSION = 12;

  /** The ratio of partitions to memory is that of 400,000 topics of 13 ranges to the default. */
  @ParameterizedTest
  @ValueSource(strings = {SimulatedKafkaClient.JAVA, "librdkafka", "unknown"})
  void givesPatternSubscriptionAllPartitionsOfLargeCluster(String softwareName) {
    int topicCount = 82;
    Metadata metadata = listTopics(topicCount, softwareName);
    metadata.maybeThrowAnyException();
    assertThat(metadata.fetch().topics())
        .hasSize(topicCount)
        .allSatisfy(topic ->
            assertThat(metadata.fetch().availablePartitionsForTopic(topic)).hasSize(RANGE_COUNT));
  }

  @Test
  void failsPatternSubscriptionBeyondMemoryLimit() {
    int topicCount = 120;
    Metadata metadata = listTopics(topicCount, SimulatedKafkaClient.JAVA);
    assertThatThrownBy(metadata::maybeThrowAnyException)
        .isInstanceOfSatisfying(
            InvalidTopicException.class,
            exception ->
                assertThat(exception.invalidTopics())
                    .hasSize(topicCount - metadata.fetch().topics().size()));
  }

  /** Only a listing that cannot serve a pattern subscription may use a retriable error. */
  @ParameterizedTest
  @CsvSource({"adminclient-1, 4, LEADER_NOT_AVAILABLE", "consumer-1, 7, INVALID_TOPIC_EXCEPTION"})
  void listsEveryNameButOmitsPartitionsBeyondMemoryLimit(
      String clientId, int largeTopicCount, Errors expectedError) {
    ClusterFixture fixture = createFixture();
    List<String> smallNames = createTopics(fixture, "small", 8, 1);
    List<String> largeNames = createTopics(fixture, "large", largeTopicCount, 10_000);
    SimulatedKafkaClient client = connectClient(fixture, SimulatedKafkaClient.JAVA);
    client.setClientId(clientId);

    MetadataResponseData response = requestListing(client);

    assertThat(response.size(new ObjectSerializationCache(), VERSION)).isLessThan(MEMORY_BYTES);
    assertThat(smallNames)
        .allSatisfy(name -> assertThat(response.topics().find(name).partitions()).hasSize(1));
    assertThat(largeNames)
        .map(name -> response.topics().find(name))
        .map(topic -> Errors.forCode(topic.errorCode()) + " " + topic.partitions().size())
        .isSubsetOf("NONE 10000", expectedError + " 0")
        .filteredOn("NONE 10000"::equals)
        .hasSizeLessThan(2);
  }

  @Test
  void marksPageOfAllPartitionsAsIncompleteWhileShardIsUnavailable() {
    var fixture = new ClusterFixture(3, settings -> settings);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    brokers.subList(1, 3).forEach(broker -> broker.getMachine().killProcess());
    var page =
        (DescribeTopicPartitionsResponseData)
            connectClient(fixture, SimulatedKafkaClient.JAVA)
                .callApi(new DescribeTopicPartitionsRequestData(), 0);
    assertThat(page.topics())
        .extracting(topic -> topic.name() + " " + Errors.forCode(topic.errorCode()))
        .containsExactly("<unavailable-shard-0> LEADER_NOT_AVAILABLE");
  }

  /** Returns the cache of a Java client that has received the listing. */
  private static Metadata listTopics(int topicCount, String softwareName) {
    ClusterFixture fixture = createFixture();
    createTopics(fixture, "topic", topicCount, RANGE_COUNT);
    MetadataResponseData response = requestListing(connectClient(fixture, softwareName));
    var metadata =
        new Metadata(0, 0, Long.MAX_VALUE / 2, new LogContext(), new ClusterResourceListeners());
    metadata.updateWithCurrentRequestVersion(new MetadataResponse(response, VERSION), false, 0);
    return metadata;
  }

  private static ClusterFixture createFixture() {
    return new ClusterFixture(
        3,
        2,
        settings -> settings.withValue(KafkaSettings.MEMORY_BYTES, String.valueOf(MEMORY_BYTES)));
  }

  private static List<String> createTopics(
      ClusterFixture fixture, String prefix, int topicCount, int rangeCount) {
    List<String> names = IntStream.range(0, topicCount).mapToObj(index -> prefix + index).toList();
    for (String name : names) {
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic(name, rangeCount, Map.of(), callback));
    }
    return names;
  }

  private static MetadataResponseData requestListing(SimulatedKafkaClient client) {
    var request = new MetadataRequestData().setTopics(null).setAllowAutoTopicCreation(false);
    return (MetadataResponseData) client.callApi(request, VERSION);
  }

  private static SimulatedKafkaClient connectClient(ClusterFixture fixture, String softwareName) {
    return new SimulatedKafkaClient(
        fixture.cluster,
        fixture.client.getEnvironment(),
        fixture.cluster.getBrokers().getFirst(),
        softwareName);
  }
}
