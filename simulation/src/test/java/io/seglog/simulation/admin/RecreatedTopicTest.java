package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecreatedTopicTest {
  private static final int RECORD_COUNT = 20;

  /** Each topic is deleted before a slow producer's first append to it can commit. */
  @Test
  void recordDoesNotFollowRecreationsUntilItsDeliveryTimeout() {
    var fixture = new ClusterFixture(3, settings -> settings);
    var producer =
        new ProducerCore(
            fixture.cluster.addClient(Duration.ofSeconds(10)),
            ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(5)));
    fixture.cluster.getMachines().getLast().setNetworkDelay(Duration.ofMillis(100));

    for (int i = 0; i < RECORD_COUNT; i++) {
      fixture.sendRecord(producer, TOPIC);
      while (!fixture.areAppendsComplete()) {
        fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
        fixture.createTopic(TOPIC);
        fixture.simulator.runFor(Duration.ofMillis(80));
      }
    }

    assertThat(fixture.appendFailures)
        .extracting(Failure::getCode)
        .containsOnly(ErrorCode.UNKNOWN_TOPIC);
  }
}
