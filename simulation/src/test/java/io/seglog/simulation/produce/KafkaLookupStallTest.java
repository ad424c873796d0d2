package io.seglog.simulation.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A slow first lookup of a topic loses no batch with {@code acks=0}. */
class KafkaLookupStallTest {
  @Test
  void storesBatchWhoseFirstLookupTimesOut() {
    var fixture = new ClusterFixture(3, settings -> settings);
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    SimulatedBroker leader = topic.findLeader();
    SimulatedKafkaClient connection = topic.connectTo(leader, "librdkafka");
    List<SimulatedBroker> others =
        fixture.cluster.getBrokers().stream().filter(broker -> !broker.equals(leader)).toList();
    ClusterFixture.setPaused(others, true);
    var record = new SimpleRecord("first".getBytes(UTF_8));
    connection.sendRequest(
        topic.createRequest(0, MemoryRecords.withRecords(Compression.NONE, record)), 7);
    fixture.runSeconds(3);
    ClusterFixture.setPaused(others, false);
    topic.startReading();
    fixture.runSeconds(20);
    assertThat(topic.storedValues).containsExactly("first");
  }
}
