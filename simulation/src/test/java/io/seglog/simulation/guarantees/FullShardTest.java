package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The segments of a shard approach its share of {@code metadata.state.bytes}. */
class FullShardTest {
  private static final int RANGE_COUNT = 100;

  private final ClusterFixture fixture =
      new ClusterFixture(
          5, 5, settings -> settings.withValue(MetadataSettings.STATE_BYTES, "192KiB"));
  private final ProducerCore producer =
      new ProducerCore(
          fixture.client, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(10)));

  @Test
  void acceptsAppendsBelowLimit() {
    fillShardPartly();

    assertThat(addSegmentToEachRange()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acceptsAppendsAfterSixthBrokerJoins() {
    fillShardPartly();

    fixture.cluster.addBroker();
    fixture.runSeconds(60);

    assertThat(addSegmentToEachRange()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void reportsRefusedAppendsInHealth() {
    fillShardPartly();

    fixture.waitUntil(() -> !addSegmentToEachRange().isEmpty());

    assertThat(fixture.getHealth().getProblemsList()).anyMatch(Problem::getUnavailable);
  }

  /** Stores 1,100 segments. A leader that hosts three shards admits about 1,500. */
  private void fillShardPartly() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of("segment.ms", "1000"), callback));
    for (int i = 0; i < 11; i++) {
      addSegmentToEachRange();
    }
  }

  /** Returns the failures of the appends. */
  private List<Failure> addSegmentToEachRange() {
    var failures = new ArrayList<Failure>();
    for (int index = 0; index < RANGE_COUNT; index++) {
      producer.send(
          ProducerRecord.of(TOPIC, new byte[1]).withRangeIndex(index),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {}

            @Override
            public void onFailed(Failure failure) {
              failures.add(failure);
            }
          });
    }
    fixture.runSeconds(15);
    return failures;
  }
}
