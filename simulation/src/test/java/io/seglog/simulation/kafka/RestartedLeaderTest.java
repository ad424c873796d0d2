package io.seglog.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** librdkafka waits for up to 10 s before it dials a broker again that was down. */
class RestartedLeaderTest {
  private static final List<String> TOPICS =
      IntStream.range(0, 8).mapToObj(index -> "topic-" + index).toList();

  private final ClusterFixture fixture = new ClusterFixture(4, 1, settings -> settings);

  @Test
  void movesLeadersToRestartedBrokerOnlyAfterClientsCanHaveReconnected() {
    TOPICS.forEach(topic ->
        fixture.<TopicInfo>requireSuccess(
            callback -> fixture.admin.createTopic(topic, 1, Map.of(), callback)));
    runLoad(3);
    SimulatedBroker broker = fixture.cluster.getBrokers().getLast();
    broker.getMachine().killProcess();
    runLoad(10);

    broker.startIfStopped();
    runLoad(9);
    assertThat(listLeaderIds()).doesNotContain(broker.getId());
    runLoad(8);
    assertThat(listLeaderIds()).contains(broker.getId());
  }

  private List<Integer> listLeaderIds() {
    return TOPICS.stream()
        .map(topic ->
            fixture.<TopicInfo>requireSuccess(
                callback -> fixture.admin.lookupTopic(topic, callback)))
        .map(topic -> topic.getRoutes(0).getLeaderId())
        .toList();
  }

  private void runLoad(int seconds) {
    for (int step = 0; step < seconds * 20; step++) {
      TOPICS.forEach(fixture::sendRecord);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }
  }
}
