package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Bounds the messages and the periodic work that are not on the path of a record. */
class LightLoadCostTest {
  private static final int BROKER_COUNT = 6;

  private final ClusterFixture fixture = new ClusterFixture(BROKER_COUNT, settings -> settings);

  @Test
  void lookupAsksOnlyQuorumOfVoters() {
    fixture.runSeconds(10);
    long idleCount = countMessages(() -> fixture.runSeconds(20));
    int lookupCount = 1000;

    long totalCount =
        countMessages(() -> {
          for (int count = 0; count < lookupCount; count++) {
            fixture.simulator.runFor(Duration.ofMillis(20).minus(lookUpTopic()));
          }
        });

    // Two to the client's broker, at most two to the leader, and two to each of two followers.
    assertThat((double) (totalCount - idleCount) / lookupCount).isLessThan(8.5);
  }

  @Test
  void samplesQuietRangesRarely() {
    int rangeCount = 3000;
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic("wide", rangeCount, Map.of(), callback));
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    for (int index = 0; index < rangeCount; index++) {
      appendRecord(producer, index);
    }
    fixture.runSeconds(5);
    long initialCount = fixture.sumCounter("affinity_sampled_ranges");

    // Each record has a new producer, so that the ranges keep changing their group.
    for (int count = 0; count < 400; count++) {
      appendRecord(new ProducerCore(fixture.client, ProducerConfig.DEFAULT), count % 30);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }

    assertThat(fixture.sumCounter("affinity_sampled_ranges") - initialCount)
        .isBetween(1L, 11L * rangeCount);
  }

  private static void appendRecord(ProducerCore producer, int rangeIndex) {
    producer.send(
        ProducerRecord.of("wide", new byte[1000]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {}

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("append to rangeIndex=" + rangeIndex + " failed: " + failure);
          }
        });
  }

  private Duration lookUpTopic() {
    long startNanos = fixture.simulator.getNanoTime();
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.lookupTopic(ClusterFixture.TOPIC, callback));
    return Duration.ofNanos(fixture.simulator.getNanoTime() - startNanos);
  }

  private long countMessages(Runnable action) {
    long initialCount = fixture.simulator.getNetwork().getDeliveredMessageCount();
    action.run();
    return fixture.simulator.getNetwork().getDeliveredMessageCount() - initialCount;
  }
}
