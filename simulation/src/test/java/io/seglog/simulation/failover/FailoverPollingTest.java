package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.Test;

/** Many Kafka clients ask one broker for the successor of a leader that cannot be replaced yet. */
class FailoverPollingTest {
  private static final String TOPIC = "hot";
  private static final int CLIENT_COUNT = 100;

  private final ClusterFixture fixture = new ClusterFixture(9, 1, settings -> settings);

  @Test
  void waitingMetadataRequestsShareTheirLookups() {
    fixture.<TopicInfo>requireSuccess(done -> fixture.admin.createTopic(TOPIC, 1, Map.of(), done));
    fixture.sendRecord(TOPIC);
    fixture.awaitAppends();
    Route route =
        fixture
            .<TopicInfo>requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done))
            .getRoutes(0);
    List<SimulatedBroker> pausedBrokers =
        Stream.of(route.getLeaderId(), route.getFollowerIds(0))
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    SimulatedBroker broker =
        fixture.cluster.getBrokers().stream()
            .filter(candidate -> !pausedBrokers.contains(candidate))
            .findFirst()
            .orElseThrow();
    List<SimulatedKafkaClient> clients =
        Stream.generate(() ->
                new SimulatedKafkaClient(
                    fixture.cluster,
                    fixture.client.getEnvironment(),
                    broker,
                    SimulatedKafkaClient.JAVA))
            .limit(CLIENT_COUNT)
            .toList();
    ClusterFixture.setPaused(pausedBrokers, true);
    fixture.simulator.runFor(Duration.ofMillis(900));
    long initialCount = countLookups();

    var request =
        new MetadataRequestData()
            .setTopics(MetadataRequest.convertToMetadataRequestTopic(List.of(TOPIC)));
    for (SimulatedKafkaClient client : clients) {
      client.sendRequest(request, 12);
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    assertThat(clients).as("the requests wait").noneMatch(SimulatedKafkaClient::hasResponse);
    clients.forEach(client -> assertThat(client.awaitResponse()).isPresent());

    assertThat(countLookups() - initialCount).isLessThan(3 * CLIENT_COUNT);
  }

  private long countLookups() {
    return fixture.sumCounter("shard_reads") + fixture.sumCounter("coalesced_lookups");
  }
}
