package io.seglog.simulation.kafka;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A classic Java group with {@code client.rack} rebalances when a partition's racks change. */
class ReplicaRacksTest {

  @Test
  void reportsSameRacksAfterDrainOfFollower() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<String> initialRacks = listReplicaRacks(fixture, replicas.getFirst());
    assertThat(initialRacks).doesNotHaveDuplicates().hasSize(3);

    fixture.cluster.getOperator().startAction(replicas.getLast(), ManageBrokerRequest.Action.DRAIN);
    fixture.runSeconds(30);
    fixture.appendRecords(1);
    List<String> racks = listReplicaRacks(fixture, replicas.getFirst());

    assertAll(() -> assertThat(racks).hasSameElementsAs(initialRacks));
  }

  /** The client accepts a missing rack only if the same broker is listed as offline. */
  @Test
  void listsStoppedFollowerAsOfflineReplica() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();

    replicas.getLast().getMachine().killProcess();
    fixture.runSeconds(30);
    fixture.appendRecords(1);

    var partition =
        fetchMetadata(fixture, replicas.getFirst(), TOPIC)
            .topics()
            .find(TOPIC)
            .partitions()
            .getFirst();
    assertThat(partition.replicaNodes()).hasSize(3);
    assertThat(partition.isrNodes()).hasSize(2);
    assertThat(partition.offlineReplicas()).containsExactly(replicas.getLast().getId());
  }

  @Test
  void reportsAllRacksForIdlePartitions() {
    var fixture = new ClusterFixture(4, settings -> settings);
    for (int index = 0; index < 12; index++) {
      String topic = fixture.createTopic("idle-" + index).getName();

      var response = fetchMetadata(fixture, fixture.cluster.getBrokers().getFirst(), topic);

      assertThat(response.topics().find(topic).partitions().getFirst().isrNodes())
          .map(id -> response.brokers().find(id).rack())
          .doesNotHaveDuplicates()
          .hasSize(3);
    }
  }

  @Test
  void reportsSameRacksAfterRestartOfFollowerInThreeDatacenters() {
    verifyRacksAfterRestartOfFollower(3);
  }

  /** The next segment replaces the follower with a broker of the unused data center. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void reportsSameRacksAfterRestartOfFollowerInFourDatacenters() {
    verifyRacksAfterRestartOfFollower(4);
  }

  /** Each data center has one broker. */
  private static void verifyRacksAfterRestartOfFollower(int datacenterCount) {
    var fixture = new ClusterFixture(datacenterCount, datacenterCount, 1, settings -> settings);
    fixture.createTopic(TOPIC);
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<String> initialRacks = listReplicaRacks(fixture, replicas.getFirst());
    assertThat(initialRacks).doesNotHaveDuplicates().hasSize(3);

    replicas.getLast().getMachine().killProcess();
    fixture.runSeconds(10);
    fixture.appendRecords(1);
    replicas.getLast().restartProcess();
    fixture.awaitHealth();
    List<String> racks = listReplicaRacks(fixture, replicas.getFirst());

    assertAll(() -> assertThat(racks).hasSameElementsAs(initialRacks));
  }

  private static MetadataResponseData fetchMetadata(
      ClusterFixture fixture, SimulatedBroker broker, String topic) {
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
    return (MetadataResponseData)
        new KafkaTopicProbe(fixture, TOPIC).connectTo(broker, JAVA).callApi(request, 12);
  }

  private static List<String> listReplicaRacks(ClusterFixture fixture, SimulatedBroker broker) {
    MetadataResponseData response = fetchMetadata(fixture, broker, TOPIC);
    return response.topics().find(TOPIC).partitions().getFirst().replicaNodes().stream()
        .map(id -> response.brokers().find(id).rack())
        .toList();
  }
}
