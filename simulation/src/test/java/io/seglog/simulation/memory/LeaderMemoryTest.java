package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The memory that a leader needs after it has admitted a range or a batch. */
class LeaderMemoryTest {
  private static final String TOPIC = "wide";

  @Test
  void recoversDatacenterWithinTheMemoryInUseBeforeItsLoss() {
    int rangeCount = 1200;
    var fixture =
        new ClusterFixture(
            6, 2, settings -> settings.withValue(ReplicationSettings.RANGE_STATE_BYTES, "1MiB"));
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(TOPIC, rangeCount, Map.of(), done));
    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, 10);
    fixture.runSeconds(30);
    List<SimulatedBroker> lost =
        fixture.cluster.listNeighbors(
            fixture.cluster.getBrokers().getFirst(), List.of(BrokerSettings.DATACENTER));
    List<SimulatedBroker> survivors =
        fixture.cluster.getBrokers().stream().filter(broker -> !lost.contains(broker)).toList();
    long initialBytes = sumMetric(survivors, "state_bytes");

    lost.forEach(broker -> broker.getMachine().killProcess());

    for (int second = 0; second < 60; second++) {
      fixture.runSeconds(1);
      assertThat(sumMetric(survivors, "state_bytes")).isLessThan(initialBytes * 9 / 8);
    }
    assertThat(survivors)
        .hasSize(4)
        .allMatch(broker -> ClusterFixture.getMetric(broker, "replication_loaded_ranges") <= 256);
    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount / 3, 10);
  }

  @Test
  void refusesBatchThatTheLeaderCannotReplicate() {
    var fixture =
        new ClusterFixture(
            3, settings -> settings.withValue(ReplicationSettings.MAX_BATCH_BYTES, "100KiB"));

    assertThat(RangeAppender.tryAppendToEachRange(fixture, ClusterFixture.TOPIC, 1, 200_000))
        .map(Failure::getCode)
        .containsExactly(ErrorCode.BATCH_TOO_LARGE);
    RangeAppender.appendToEachRange(fixture, ClusterFixture.TOPIC, 1, 90_000);
  }

  @Test
  void refusesNewTopicsWhileFollowerOfShardIsFull() {
    var fixture = new ClusterFixture(3, settings -> settings);
    int leaderId = fixture.getShard(0).getLeaderId();
    SimulatedBroker follower =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> broker.getId() != leaderId)
            .findFirst()
            .orElseThrow();
    var stateBytes = new AtomicLong(follower.getSettings().getValue(BrokerSettings.STATE_BYTES));
    follower
        .getMachine()
        .getProcess()
        .getMemory()
        .addSource(MemoryKind.SHARD_STATE, stateBytes::get);
    fixture.runSeconds(3);

    Result<TopicInfo> result =
        fixture.simulator.awaitResult(done -> fixture.admin.createTopic(TOPIC, 1, Map.of(), done));

    assertThat(result).matches(Result::isFailure);
    fixture.appendRecords(1);
    stateBytes.set(0);
    fixture.runSeconds(3);
    fixture.createTopic("later");
  }

  @Test
  void reservesMemoryForCheckpointOfNewReplicas() {
    int rangeCount = 200;
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(TOPIC, rangeCount, Map.of("segment.ms", "1000"), done));

    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, 10);
    fixture.runSeconds(60);

    // No range is loaded any more. A checkpoint takes as much per replica as the store itself.
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    assertThat(sumMetric(brokers, "state_bytes"))
        .isGreaterThan(sumMetric(brokers, "storage_state_bytes") + 3L * rangeCount * 512);

    fixture.<Empty>requireSuccess(done -> fixture.admin.deleteTopic(TOPIC, done));
    fixture.runSeconds(60);

    assertThat(sumMetric(brokers, "storage_checkpoint_reserve_bytes")).isZero();
  }

  /** The records never fill a log file, and a full broker would get no further ones. */
  @Test
  void releasesCheckpointReserveWithoutFurtherAppends() {
    int rangeCount = 5000;
    var fixture =
        new ClusterFixture(
            3,
            settings ->
                settings
                    .withValue(BrokerSettings.DATA_LOOP_COUNT, "1")
                    .withValue(StorageSettings.FILE_BYTES, "64MiB")
                    .withValue(StorageSettings.RESERVED_BYTES, "256MiB")
                    .withValue(StorageSettings.CACHE_BYTES, "8MiB"));
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(TOPIC, rangeCount, Map.of(), done));

    RangeAppender.appendToEachRange(fixture, TOPIC, rangeCount, 10);
    fixture.runSeconds(10);

    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    assertThat(sumMetric(brokers, "storage_checkpoint_reserve_bytes"))
        .isLessThan(sumMetric(brokers, "storage_state_bytes") / 2);
  }

  /** Stored replicas and shard state are each below their own limit. */
  @Test
  void opensNoSegmentWhilePersistentStateExceedsItsReserve() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.<TopicInfo>requireSuccess(done -> fixture.admin.createTopic(TOPIC, 1, Map.of(), done));
    var addedBytes = new AtomicLong();
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      addedBytes.set(broker.getSettings().getValue(BrokerSettings.STATE_BYTES) / 8 * 5);
      for (MemoryKind kind : List.of(MemoryKind.STORED_SEGMENTS, MemoryKind.SHARD_STATE)) {
        broker.getMachine().getProcess().getMemory().addSource(kind, addedBytes::get);
      }
    }
    fixture.runSeconds(3);

    assertThat(RangeAppender.tryAppendToEachRange(fixture, TOPIC, 1, 10))
        .singleElement()
        .satisfies(failure -> assertThat(failure.getMessage()).contains("state.bytes"));
    assertThat(fixture.getHealth().getProblemsList())
        .anyMatch(problem -> problem.getDescription().contains("state.bytes"));

    // The brokers are still full, but within the reserve.
    addedBytes.set(addedBytes.get() / 5 * 4);
    fixture.runSeconds(3);

    RangeAppender.appendToEachRange(fixture, TOPIC, 1, 10);
  }

  private static long sumMetric(List<SimulatedBroker> brokers, String name) {
    return brokers.stream().mapToLong(broker -> ClusterFixture.getMetric(broker, name)).sum();
  }
}
