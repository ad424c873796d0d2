package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** A Kafka client cannot ask a follower, so its Metadata request must hasten the recoveries. */
class KafkaFailoverTest {
  private final LoadedCluster cluster = new LoadedCluster();
  private final ClusterFixture fixture = cluster.fixture;

  @Test
  void metadataRequestDoesNotWaitForBackgroundRecoveryOfInactiveRanges() {
    cluster.stopAndVerify();
    fixture.runSeconds(5);
    cluster.startMeasurement();
    SimulatedBroker leader = fixture.cluster.getBrokers().getLast();
    var topicNames = new TreeSet<String>();
    cluster.ranges.stream()
        .filter(range -> range.initialRoute.getLeaderId() == leader.getId())
        .forEach(range -> topicNames.add(range.topicName));
    assertThat(topicNames).isNotEmpty();
    var client =
        new SimulatedKafkaClient(
            fixture.cluster,
            fixture.client.getEnvironment(),
            fixture.cluster.getBrokers().getFirst(),
            SimulatedKafkaClient.JAVA);
    var request =
        new MetadataRequestData()
            .setTopics(MetadataRequest.convertToMetadataRequestTopic(topicNames));

    long startNanos = fixture.simulator.getNanoTime();
    cluster.isolateBrokers(List.of(leader));
    while (((MetadataResponseData) client.callApi(request, 12))
        .topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(
                partition -> partition.leaderId() == leader.getId() || partition.leaderId() < 0)) {
      fixture.simulator.runFor(Duration.ofMillis(100));
    }

    assertThat(Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(1300));
  }
}
