package io.seglog.simulation.locality;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** New segments use an added broker, also at a write rate that is too low for load balancing. */
class LowLoadClusterGrowthTest {
  private static final List<String> TOPICS =
      IntStream.range(0, 60).mapToObj(index -> "topic" + index).toList();

  private final ClusterFixture fixture = new ClusterFixture(12, 1, settings -> settings);

  @Test
  void placesNewSegmentsOnAddedBroker() {
    for (String topic : TOPICS) {
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.createTopic(topic, 1, Map.of("segment.ms", "5000"), callback));
    }
    appendToEachTopic();
    int addedId = fixture.cluster.addBroker().getId();
    fixture.awaitHealth();
    fixture.runSeconds(30);

    appendToEachTopic();

    assertThat(TOPICS.stream().flatMap(this::streamReplicaIds).distinct().sorted())
        .as("ids of the brokers that hold a replica")
        .contains(addedId);
  }

  private void appendToEachTopic() {
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    for (String topic : TOPICS) {
      fixture.sendRecord(producer, topic, new byte[1]);
      fixture.runSeconds(1);
    }
    fixture.awaitAppends();
  }

  private Stream<Integer> streamReplicaIds(String topic) {
    return fixture
        .<TopicDescription>requireSuccess(callback -> fixture.admin.describeTopic(topic, callback))
        .ranges()
        .getFirst()
        .segments()
        .stream()
        .flatMap(segment -> segment.getReplicasList().stream())
        .map(BrokerIdentity::getBrokerId);
  }
}
