package io.seglog.simulation.kafka;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Address;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.guarantees.ClusterFixture;
import java.util.HashSet;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers 0 and 1 have the listener "outer", and broker 2 lacks it. */
class NamedListenerTest {
  private static final int BIND_PORT = 19092;
  private static final List<String> OUTER_ADDRESSES = List.of("outer0:443", "outer1:443");

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @BeforeEach
  void addListenersByRollingRestart() {
    for (SimulatedBroker broker : fixture.cluster.getBrokers().subList(0, 2)) {
      String listener = "outer=0.0.0.0:%d/outer%d:443".formatted(BIND_PORT, broker.getId());
      broker.setSettings(broker.getSettings().withValue(BrokerSettings.KAFKA_LISTENERS, listener));
      broker.restartProcess();
      fixture.waitUntil(broker::isReady);
      fixture.runSeconds(10);
    }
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
      SimulatedKafkaClient client = connectClient();
      client.setClientId("client" + index);
      var response = (MetadataResponseData) client.callApi(createTopicRequest(), 6);
      gatewayIds.add(response.topics().find(TOPIC).partitions().getFirst().leaderId());
    }
    assertThat(gatewayIds).containsExactlyInAnyOrder(0, 1);
  }

  private static MetadataRequestData createTopicRequest() {
    return new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
  }

  private SimulatedKafkaClient connectJavaClient() {
    SimulatedKafkaClient client = connectClient();
    client.callApi(
        new ApiVersionsRequestData()
            .setClientSoftwareName(SimulatedKafkaClient.JAVA)
            .setClientSoftwareVersion("1"),
        3);
    return client;
  }

  private SimulatedKafkaClient connectClient() {
    String host = fixture.cluster.getBrokers().getFirst().getMachine().getHostName();
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), new Address(host, BIND_PORT));
  }
}
