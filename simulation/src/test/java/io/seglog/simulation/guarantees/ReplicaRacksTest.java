package io.seglog.simulation.guarantees;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A classic Java group with {@code client.rack} rebalances when a partition's racks change. */
class ReplicaRacksTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void reportsSameRacksAfterDrainOfFollower() {
    fixture.appendRecords(1);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<String> initialRacks = listReplicaRacks(replicas.getFirst());
    assertThat(initialRacks).doesNotHaveDuplicates().hasSize(3);

    fixture.cluster.getOperator().startAction(replicas.getLast(), ManageBrokerRequest.Action.DRAIN);
    fixture.runSeconds(30);
    fixture.appendRecords(1);
    List<String> racks = listReplicaRacks(replicas.getFirst());

    assertAll(() -> assertThat(racks).hasSameElementsAs(initialRacks));
  }

  private List<String> listReplicaRacks(SimulatedBroker broker) {
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    var response =
        (MetadataResponseData)
            new KafkaTopicProbe(fixture, TOPIC).connectTo(broker, JAVA).callApi(request, 12);
    return response.topics().find(TOPIC).partitions().getFirst().replicaNodes().stream()
        .map(id -> response.brokers().find(id).rack())
        .toList();
  }
}
