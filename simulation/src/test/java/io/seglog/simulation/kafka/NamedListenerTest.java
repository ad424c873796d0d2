package io.seglog.simulation.kafka;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Address;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers 0 and 1 have the listener "outer", and broker 2 lacks it. */
class NamedListenerTest {
  private static final int BIND_PORT = 19092;
  private static final List<String> OUTER_ADDRESSES = List.of("outer0:443", "outer1:443");

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @BeforeEach
  void addListenersByRollingRestart() {
    fixture.cluster.getBrokers().subList(0, 2).forEach(this::addListener);
  }

  @Test
  void listsOnlyAddressesOfOwnListener() {
    SimulatedKafkaClient client = connectJavaClient();
    for (MetadataRequestData request :
        List.of(createTopicRequest(), new MetadataRequestData().setTopics(null))) {
      assertThat(((MetadataResponseData) client.callApi(request, 9)).brokers())
          .extracting(broker -> broker.host() + ":" + broker.port())
          .containsExactlyInAnyOrderElementsOf(OUTER_ADDRESSES);
    }
    var cluster = (DescribeClusterResponseData) client.callApi(new DescribeClusterRequestData(), 0);
    assertThat(cluster.brokers())
        .extracting(broker -> broker.host() + ":" + broker.port())
        .containsExactlyInAnyOrderElementsOf(OUTER_ADDRESSES);
  }

  @Test
  void refusesCoordinatorWithoutListener() {
    SimulatedKafkaClient client = connectJavaClient();
    var outcomes = new HashSet<String>();
    for (int index = 0; index < 100; index++) {
      var response =
          (FindCoordinatorResponseData)
              client.callApi(new FindCoordinatorRequestData().setKey("group" + index), 2);
      Errors error = Errors.forCode(response.errorCode());
      outcomes.add(error == Errors.NONE ? response.host() + ":" + response.port() : error.name());
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder("outer0:443", "outer1:443", "COORDINATOR_NOT_AVAILABLE");
  }

  @Test
  void selectsGatewayWithListener() {
    var gatewayIds = new HashSet<Integer>();
    for (int index = 0; index < 30; index++) {
      SimulatedKafkaClient client = connectClient(0);
      client.setClientId("client" + index);
      var response = (MetadataResponseData) client.callApi(createTopicRequest(), 6);
      gatewayIds.add(response.topics().find(TOPIC).partitions().getFirst().leaderId());
    }
    assertThat(gatewayIds).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void separatesAddressesOfCachedListing() {
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    var defaultClient =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
    SimulatedKafkaClient outerClient = connectJavaClient();
    var request = new MetadataRequestData().setTopics(null);
    for (int index = 0; index < 3; index++) {
      assertThat(((MetadataResponseData) defaultClient.callApi(request, 12)).brokers())
          .hasSize(3)
          .noneMatch(entry -> entry.host().startsWith("outer"));
      assertThat(((MetadataResponseData) outerClient.callApi(request, 12)).brokers())
          .extracting(entry -> entry.host() + ":" + entry.port())
          .containsExactlyInAnyOrderElementsOf(OUTER_ADDRESSES);
    }
  }

  @Test
  void hintsAtLeaderAddressOfOwnListener() {
    addListener(fixture.cluster.getBrokers().getLast());
    fixture.appendRecords(1);
    MetadataResponseTopic topic = describeTopic();
    int leaderId = topic.partitions().getFirst().leaderId();
    SimulatedKafkaClient client = connectJavaClient((leaderId + 1) % 3);
    var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, new byte[1]));
    var produce = new ProduceRequestData().setAcks((short) -1);
    produce
        .topicData()
        .add(
            new TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    FetchRequestData fetch = SimulatedKafkaClient.createFetchRequest(TOPIC, "", 0);
    fetch.topics().getFirst().setTopicId(topic.topicId());

    assertThat(((FetchResponseData) client.callApi(fetch, 16)).nodeEndpoints())
        .extracting(endpoint -> endpoint.host() + ":" + endpoint.port())
        .containsExactly("outer" + leaderId + ":443");
    assertThat(((ProduceResponseData) client.callApi(produce, 11)).nodeEndpoints())
        .extracting(endpoint -> endpoint.host() + ":" + endpoint.port())
        .containsExactly("outer" + leaderId + ":443");
  }

  @Test
  void prefersOnlyReplicaWithListener() {
    // The kill moves the leadership, if any, from the broker without the listener.
    SimulatedBroker unlistedBroker = fixture.cluster.getBrokers().getLast();
    unlistedBroker.getMachine().killProcess();
    fixture.appendRecords(1);
    unlistedBroker.restartProcess();
    fixture.awaitHealth();
    fixture.runSeconds(10);
    fixture.appendRecords(40);
    int leaderId = describeTopic().partitions().getFirst().leaderId();
    assertThat(leaderId).isIn(0, 1);

    assertThat(fetchPreferredReplica(leaderId, 1 - leaderId)).isEqualTo(1 - leaderId);
    assertThat(fetchPreferredReplica(leaderId, unlistedBroker.getId())).isEqualTo(-1);
  }

  /** Fetches from {@code leaderId} with the data center of {@code followerId} as the rack. */
  private int fetchPreferredReplica(int leaderId, int followerId) {
    String rack =
        fixture
            .cluster
            .getBrokers()
            .get(followerId)
            .getSettings()
            .getValue(BrokerSettings.DATACENTER);
    return connectJavaClient(leaderId).fetchPartition(TOPIC, rack, 41).preferredReadReplica();
  }

  private void addListener(SimulatedBroker broker) {
    String listener = "outer=0.0.0.0:%d/outer%d:443".formatted(BIND_PORT, broker.getId());
    broker.setSettings(broker.getSettings().withValue(BrokerSettings.KAFKA_LISTENERS, listener));
    broker.restartProcess();
    fixture.waitUntil(broker::isReady);
    fixture.runSeconds(10);
  }

  private MetadataResponseTopic describeTopic() {
    var response = (MetadataResponseData) connectJavaClient().callApi(createTopicRequest(), 12);
    return response.topics().find(TOPIC);
  }

  private static MetadataRequestData createTopicRequest() {
    return new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
  }

  private SimulatedKafkaClient connectJavaClient() {
    return connectJavaClient(0);
  }

  private SimulatedKafkaClient connectJavaClient(int brokerId) {
    SimulatedKafkaClient client = connectClient(brokerId);
    client.callApi(
        new ApiVersionsRequestData()
            .setClientSoftwareName(SimulatedKafkaClient.JAVA)
            .setClientSoftwareVersion("1"),
        3);
    return client;
  }

  private SimulatedKafkaClient connectClient(int brokerId) {
    String host = fixture.cluster.getBrokers().get(brokerId).getMachine().getHostName();
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), new Address(host, BIND_PORT));
  }
}
