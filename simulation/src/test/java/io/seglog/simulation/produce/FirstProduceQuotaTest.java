package io.seglog.simulation.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.AccessChange;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.simulation.fixture.KafkaTopicProbe;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class FirstProduceQuotaTest {
  private static final int BYTE_RATE = 64 << 10;

  @Test
  void limitsProducerThatOpensConnectionForEachRequest() {
    var fixture = new ClusterFixture(3, 1, settings -> settings);
    fixture.createTopic(ClusterFixture.TOPIC);
    var topic = new KafkaTopicProbe(fixture, ClusterFixture.TOPIC);
    var change = AccessChange.newBuilder().setName("client-id:test");
    change.addAddedLimitsBuilder().setClientId("test").setKey("write.rate").setValue(BYTE_RATE);
    var broker = topic.findLeader().findInstance().orElseThrow();
    broker
        .getEventLoop()
        .execute(
            () -> broker.controlLoop().access().applyChanges(List.of(change.build()), _ -> {}));
    fixture.runSeconds(5);

    long startNanos = fixture.client.getEnvironment().clock().getNanoTime();
    for (int offset = 0; offset < 6; offset++) {
      var connection =
          new SimulatedKafkaClient(
              fixture.cluster, fixture.client.getEnvironment(), topic.findLeader());
      var batch =
          MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[BYTE_RATE]));
      connection.sendRequest(topic.createRequest(-1, batch), 7);
      assertThat(KafkaTopicProbe.awaitResult(connection).baseOffset()).isEqualTo(offset);
      connection.close();
    }

    assertThat(Duration.ofNanos(fixture.client.getEnvironment().clock().getNanoTime() - startNanos))
        .isBetween(Duration.ofMillis(4800), Duration.ofSeconds(6));
  }
}
