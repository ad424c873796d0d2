package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Brokers that lead over half of the ranges that their memory allows are restarted in turn. */
class RangeCapacityRestartTest {
  private static final int TOPIC_COUNT = 270;

  @Test
  void appendsToEveryRangeAfterRollingRestart() {
    var fixture =
        new ClusterFixture(
            6, 4, settings -> settings.withValue(ReplicationSettings.RANGE_STATE_BYTES, "400KiB"));
    var topics = new ArrayList<String>();
    for (int index = 0; index < TOPIC_COUNT; index++) {
      String topic = "topic-" + index;
      // Topics that share a client would start on the same few leaders.
      var admin = new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(10)));
      fixture.<TopicInfo>requireSuccess(
          callback -> admin.createTopic(topic, 1, Map.of(), callback));
      topics.add(topic);
      fixture.startConsumer(topic, ConsumerConfig.DEFAULT, new TreeMap<>());
    }
    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();

    fixture.restartBrokersInTurn();
    fixture.runSeconds(15);
    topics.forEach(fixture::sendRecord);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void reportsUnavailabilityWhileNoBrokerHasMemoryForRange() {
    var fixture =
        new ClusterFixture(
            3, 1, settings -> settings.withValue(ReplicationSettings.RANGE_STATE_BYTES, "64KiB"));
    for (int index = 0; index < 60; index++) {
      fixture.createTopic("topic-" + index);
      fixture.sendRecord("topic-" + index);
    }
    fixture.awaitAppends();

    // Each of three brokers leads 16 ranges at most.
    assertThat(fixture.appendFailures).hasSizeGreaterThanOrEqualTo(12);
    assertThat(fixture.getHealth().getProblemsList()).anyMatch(Problem::getUnavailable);
    fixture.runSeconds(35);
    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }
}
