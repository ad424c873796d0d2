package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Admission counts every copy of the producer state, from the moment at which it exists. */
class ProducerMemoryTest {
  private static final String TOPIC = "flood";

  /** An entry of a producer table with its timestamp. */
  private static final int ENTRY_BYTES = 72;

  /** A snapshot holds at least the id of each producer. */
  private static final int MIN_ENCODED_ENTRY_BYTES = 8;

  private ClusterFixture fixture;
  private int acknowledgedCount;

  @Test
  void admitsNoProducerBeyondLimitWhileNewRangesOpen() {
    int maxProducerCount = 400;
    int rangeCount = 600;
    fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                    .withValue(
                        ReplicationSettings.PRODUCER_STATE_BYTES,
                        maxProducerCount * HeapEstimates.PRODUCER_BYTES));
    createTopic(rangeCount, Map.of());
    List<ProducerCore> producers =
        List.of(createProducer(), createProducer(), createProducer(), createProducer());

    for (int index = 0; index < rangeCount; index++) {
      for (ProducerCore producer : producers) {
        sendRecord(producer, index);
      }
      fixture.simulator.runFor(Duration.ofMillis(5));
    }
    fixture.runSeconds(10);

    assertThat(acknowledgedCount).isEqualTo(3 * maxProducerCount);
  }

  @Test
  void admitsFewProducersWhileFollowerIsFull() {
    int maxProducerCount = 1600;
    fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                    .withValue(
                        ReplicationSettings.PRODUCER_STATE_BYTES,
                        maxProducerCount * HeapEstimates.PRODUCER_BYTES));
    fixture.appendRecords(1);
    SimulatedBroker follower = fixture.listActiveReplicas().getLast();
    var addedBytes = new AtomicLong(follower.getSettings().getValue(BrokerSettings.STATE_BYTES));
    follower.getMachine().getProcess().getMemory().addSource(MemoryKind.GROUPS, addedBytes::get);
    fixture.runSeconds(3);

    for (int count = 0; count < 300; count++) {
      fixture.sendRecord(createProducer(), ClusterFixture.TOPIC, new byte[1]);
    }
    fixture.runSeconds(3);

    assertThat(fixture.getRecordIds(ClusterFixture.TOPIC)).hasSize(maxProducerCount / 16);
    addedBytes.set(0);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void countsTablesOnEveryReplicaUntilTopicIsDeleted() {
    int producerCount = 1000;
    fixture = new ClusterFixture(3, settings -> settings);
    createTopic(1, Map.of());

    appendWithNewProducers(producerCount);

    assertThat(listMetric("state_bytes"))
        .allMatch(bytes -> bytes > (long) producerCount * ENTRY_BYTES);

    deleteTopic();

    assertThat(listMetric("replication_producers")).containsOnly(0L);
    assertThat(listMetric("replication_led_producer_bytes")).containsOnly(0L);
    assertThat(listMetric("replication_followed_producer_bytes")).containsOnly(0L);
  }

  @Test
  void countsSnapshotsInRaftLogs() {
    int producerCount = 500;
    int sealCount = 10;
    long snapshotBytes = (long) producerCount * MIN_ENCODED_ENTRY_BYTES;
    fixture = new ClusterFixture(3, settings -> settings);
    createTopic(1, Map.of("segment.ms", "1000"));
    appendWithNewProducers(producerCount);

    for (int count = 0; count < sealCount; count++) {
      appendWithNewProducers(1);
      fixture.runSeconds(5);
    }

    // The shard's state holds only the last snapshot, and its log holds all.
    assertThat(listMetric("replication_producers")).containsOnly(0L);
    assertThat(listMetric("state_bytes")).allMatch(bytes -> bytes > sealCount * snapshotBytes);
    assertThat(listMetric("shard_snapshot_reserve_bytes")).allMatch(bytes -> bytes > snapshotBytes);
    assertThat(listMetric("replication_led_producer_bytes")).containsOnly(0L);
    assertThat(listMetric("replication_followed_producer_bytes")).containsOnly(0L);
  }

  /** Each planned roll keeps its range in the heap, also after the range is unloaded. */
  @Test
  void releasesPlannedRollsWhileMoreSegmentsAreDueThanCanRoll() {
    int rangeCount = 3000;
    fixture =
        new ClusterFixture(3, settings -> settings.withValue(BrokerSettings.DATA_LOOP_COUNT, 1));
    createTopic(rangeCount, Map.of("segment.ms", "2000"));
    ProducerCore producer = createProducer();

    for (int second = 0; second < 20; second++) {
      for (int index = 0; index < rangeCount; index++) {
        sendRecord(producer, index);
      }
      fixture.runSeconds(1);

      assertThat(
              listMetric("replication_planned_age_rolls").stream().mapToLong(count -> count).sum())
          .isLessThanOrEqualTo(2L * rangeCount);
    }
  }

  private void createTopic(int rangeCount, Map<String, String> config) {
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, rangeCount, config, callback));
  }

  private void deleteTopic() {
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.runSeconds(10);
  }

  private ProducerCore createProducer() {
    return new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  }

  private void appendWithNewProducers(int producerCount) {
    for (int count = 0; count < producerCount; count++) {
      fixture.sendRecord(createProducer(), TOPIC);
    }
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
  }

  private void sendRecord(ProducerCore producer, int rangeIndex) {
    producer.send(
        ProducerRecord.of(TOPIC, new byte[1]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            acknowledgedCount++;
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("rangeIndex=" + rangeIndex + " failed with " + failure);
          }
        });
  }

  private List<Long> listMetric(String name) {
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    return brokers.stream().map(broker -> ClusterFixture.getMetric(broker, name)).toList();
  }
}
