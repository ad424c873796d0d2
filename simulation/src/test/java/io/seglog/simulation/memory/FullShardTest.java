package io.seglog.simulation.memory;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The segments of a shard approach its share of {@code metadata.state.bytes}. */
class FullShardTest {
  private static final int RANGE_COUNT = 100;

  private ClusterFixture fixture;
  private ProducerCore producer;

  @Test
  void acceptsAppendsBelowLimit() {
    fillShardPartly();

    assertThat(addSegmentToEachRange()).isEmpty();
  }

  @Test
  void acceptsAppendsAfterSixthBrokerJoins() {
    fillShardPartly();

    fixture.cluster.addBroker();
    fixture.runSeconds(60);

    assertThat(addSegmentToEachRange()).isEmpty();
  }

  @Test
  void exceedsShareOnlyWhileFollowerHasMemory() {
    int shardId = fillShardPartly().getShardId();
    addSegmentsToEachRange(3);
    SimulatedBroker follower = findShardFollower(shardId);
    var addedBytes = new AtomicLong(follower.getSettings().getValue(BrokerSettings.STATE_BYTES));
    follower
        .getMachine()
        .getProcess()
        .getMemory()
        .addSource(MemoryKind.SHARD_STATE, addedBytes::get);
    fixture.runSeconds(3);

    assertThat(addSegmentToEachRange()).hasSize(RANGE_COUNT);
    assertFullShardIsReported();

    addedBytes.set(0);
    fixture.runSeconds(3);

    assertNoFullShardIsReported();
    assertThat(addSegmentToEachRange()).isEmpty();
  }

  @Test
  void reportsRefusedAppendsInHealth() {
    fillShardPartly(/* shardCount= */ 1, "64KiB");

    fixture.waitUntil(() -> !addSegmentToEachRange().isEmpty());

    assertFullShardIsReported();

    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));

    assertNoFullShardIsReported();
  }

  private void assertFullShardIsReported() {
    assertThat(fixture.getHealth().getProblemsList())
        .filteredOn(Problem::getUnavailable)
        .anyMatch(problem -> problem.getDescription().contains("metadata.state.bytes"));
    assertThat(countFullShards()).isEqualTo(1);
  }

  private void assertNoFullShardIsReported() {
    assertThat(fixture.getHealth().getProblemsList()).noneMatch(Problem::getUnavailable);
    assertThat(countFullShards()).isZero();
  }

  private long countFullShards() {
    return fixture.cluster.getBrokers().stream()
        .mapToLong(broker -> ClusterFixture.getMetric(broker, "shard_full_leaders"))
        .sum();
  }

  private SimulatedBroker findShardFollower(int shardId) {
    ShardInfo shard = fixture.getShard(shardId);
    return fixture.cluster.getBrokers().stream()
        .filter(broker ->
            shard.getVoterIdsList().contains(broker.getId())
                && broker.getId() != shard.getLeaderId())
        .findFirst()
        .orElseThrow();
  }

  /** The leader of the topic's shard hosts three shards. */
  private TopicInfo fillShardPartly() {
    return fillShardPartly(/* shardCount= */ 5, "192KiB");
  }

  /** Starts five brokers and stores 1,100 segments. A share of 64 KiB holds about 1,300. */
  private TopicInfo fillShardPartly(int shardCount, String stateBytes) {
    fixture =
        new ClusterFixture(
            5,
            shardCount,
            settings -> settings.withValue(MetadataSettings.STATE_BYTES, stateBytes));
    producer =
        new ProducerCore(
            fixture.client, ProducerConfig.DEFAULT.withDeliveryTimeout(Duration.ofSeconds(10)));
    TopicInfo topic =
        fixture.requireSuccess(callback ->
            fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of("segment.ms", "1000"), callback));
    addSegmentsToEachRange(11);
    return topic;
  }

  private void addSegmentsToEachRange(int segmentCount) {
    for (int i = 0; i < segmentCount; i++) {
      assertThat(addSegmentToEachRange()).isEmpty();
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
