package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** What a broker that is cut off from its peers tells the Kafka clients that still reach it. */
class IsolatedBrokerClientsTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(1, 5, "64MiB");
  private final SimulatedBroker coordinator = cluster.getCoordinator();

  /** Java's admin client sends each topic change to the controller. */
  @Test
  void namesAnotherBrokerAsController() {
    requestMetadataInIsolation()
        .ifPresent(
            response -> assertThat(response.controllerId()).isNotEqualTo(coordinator.getId()));
  }

  @Test
  void closesConnectionOfTopicChange() {
    isolateCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    SimulatedKafkaClient client = cluster.connectKafkaClient(coordinator, JAVA);

    client.sendRequest(new CreateTopicsRequestData(), 7);

    assertThat(client.awaitResponse()).isEmpty();
  }

  @Test
  void startsNoRebalanceBeforeDetectingIsolation() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    member.commitOffset(TOPIC, 0);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    isolateCoordinator();
    member.commitOffset(TOPIC, 0);

    for (int count = 0; count < 40; count++) {
      assertThat(member.sendHeartbeat()).isIn(Errors.NONE, Errors.NOT_COORDINATOR);
      cluster.simulator.runFor(Duration.ofMillis(500));
    }
  }

  /** Returns no response if the broker closes the connection. */
  private Optional<MetadataResponseData> requestMetadataInIsolation() {
    cluster.createTopic(TOPIC, 1);
    isolateCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(40));
    SimulatedKafkaClient client = cluster.connectKafkaClient(coordinator, JAVA);
    client.sendRequest(new MetadataRequestData(), 12);
    return client.awaitResponse().map(MetadataResponseData.class::cast);
  }

  private void isolateCoordinator() {
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(coordinator.getMachine().getHostName()),
            cluster.brokers.getBrokers().stream()
                .filter(broker -> !broker.equals(coordinator))
                .map(broker -> broker.getMachine().getHostName())
                .toList());
  }
}
