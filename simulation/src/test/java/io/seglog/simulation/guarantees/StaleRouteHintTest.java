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
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The routes that Kafka clients get while a shard has no quorum. */
class StaleRouteHintTest {
  /** The request of a librdkafka producer with one topic equals that of a lookup. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void givesRoutesToLibrdkafkaProducerOfOneTopic() {
    var fixture = new ClusterFixture(9, settings -> settings);
    List<SimulatedBroker> voters =
        fixture.getShard(0).getVoterIdsList().stream()
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    var client =
        new SimulatedKafkaClient(
            fixture.cluster, fixture.client.getEnvironment(), voters.getFirst(), "librdkafka");
    var request =
        new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(TOPIC)));
    assertThat(((MetadataResponseData) client.callApi(request, 12)).topics()).hasSize(1);
    voters.subList(1, 4).forEach(voter -> voter.getMachine().cutPower());
    fixture.runSeconds(10);

    var response = (MetadataResponseData) client.callApi(request, 12);

    assertAll(() -> assertThat(response.topics()).anyMatch(topic -> !topic.partitions().isEmpty()));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void givesNoOutdatedPartitionCountFromLaggingReplica() {
    var fixture = new ClusterFixture(9, settings -> settings);
    List<SimulatedBroker> voters =
        fixture.getShard(0).getVoterIdsList().stream()
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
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
}
