package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import io.seglog.runtime.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Links flap, and then brokers fail and stay away. No range may wait for their return. The property
 * {@code seedCount} runs more seeds.
 */
final class FlappingLinkTest {
  private static final int BROKER_COUNT = 5;
  private static final int RANGE_COUNT = 3;
  private static final int MAX_FLAP_COUNT = 12;
  private static final Duration MAX_STALL = Duration.ofSeconds(15);

  private enum Failure {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    HUNG_DISK,
    FULL_DISK
  }

  private final List<RangeId> rangeIds = new ArrayList<>();
  private final List<TestProducer> producers = new ArrayList<>();
  private final List<TestBroker> failedBrokers = new ArrayList<>();
  private TestCluster cluster;
  private RandomGenerator random;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void continuesWithoutOneBroker(long seed) {
    startClusterAndFlapLinks(seed);
    runForRandomMillis(12);
    String failure = failRandomReplica();

    assertProgress(failure);
    repairAndVerify();
  }

  /** The second failure comes after the first has marked a sole follower in every segment. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void continuesAfterTwoSuccessiveFailures(long seed) {
    startClusterAndFlapLinks(seed);
    cluster.runForMillis(5000);
    String firstFailure = failRandomReplica();
    assertProgress(firstFailure);
    if (!failedBrokers.getFirst().getMachine().isProcessRunning()) {
      failedBrokers.getFirst().killAndMarkDead();
    }
    cluster.runForMillis(3000);
    runForRandomMillis(13);
    String secondFailure = failRandomReplica();

    assertProgress(firstFailure + ", then " + secondFailure);
    repairAndVerify();
  }

  private void startClusterAndFlapLinks(long seed) {
    cluster = new TestCluster(seed, BROKER_COUNT, TestCluster.DEFAULT_SETTINGS);
    random = cluster.getSimulator().getRandom();
    TopicId topicId =
        random.nextBoolean()
            ? cluster.getShard().createTopic(RANGE_COUNT)
            : cluster.getShard().createTopic(RANGE_COUNT, "segment.bytes=8000");
    for (int index = 0; index < RANGE_COUNT; index++) {
      rangeIds.add(topicId.getRangeId(index));
      producers.add(
          new TestProducer(
              cluster, rangeIds.getLast(), index, 20, Duration.ofMillis(30 + 25 * index)));
    }
    cluster.runForMillis(300);
    for (int count = random.nextInt(MAX_FLAP_COUNT); count > 0; count--) {
      disturbLinks(selectReplica());
      runForRandomMillis(12);
      if (random.nextBoolean()) {
        repairBrokers();
        runForRandomMillis(10);
      }
    }
    repairBrokers();
  }

  private void disturbLinks(TestBroker broker) {
    String hostName = broker.getMachine().getHostName();
    switch (random.nextInt(6)) {
      case 0 -> cluster.blockLink(broker, selectReplica());
      case 1 -> cluster.getNetwork().isolateHost(hostName);
      case 2 -> broker.getMachine().setNetworkDelay(Duration.ofMillis(random.nextInt(1800)));
      case 3 -> broker.setPaused(true);
      default -> cluster.getNetwork().resetConnections(hostName, 0.6);
    }
  }

  private String failRandomReplica() {
    TestBroker broker = selectReplica();
    Failure failure = Failure.values()[random.nextInt(Failure.values().length)];
    if (broker.getMachine().isProcessRunning()) {
      switch (failure) {
        case KILL -> broker.kill();
        case POWER_LOSS -> broker.getMachine().cutPower();
        case PAUSE -> broker.setPaused(true);
        case ISOLATION -> cluster.isolateBroker(broker);
        case HUNG_DISK -> broker.getDisk().setHung(true);
        case FULL_DISK -> broker.getDisk().limitFreeBytes(512 << 10);
      }
    }
    failedBrokers.add(broker);
    return failure + " of brokerId=" + broker.getId();
  }

  private TestBroker selectReplica() {
    List<Integer> replicaIds = cluster.listReplicaIds(rangeIds.get(random.nextInt(RANGE_COUNT)));
    return cluster.getBroker(
        replicaIds.isEmpty() ? 0 : replicaIds.get(random.nextInt(replicaIds.size())));
  }

  private void assertProgress(String failures) {
    cluster.runForMillis(200);
    List<Integer> counts = producers.stream().map(TestProducer::getAcknowledgedCount).toList();
    long deadlineNanos = cluster.getSimulator().getNanoTime() + MAX_STALL.toNanos();
    while (IntStream.range(0, RANGE_COUNT)
        .anyMatch(index -> producers.get(index).getAcknowledgedCount() < counts.get(index) + 20)) {
      assertThat(cluster.getSimulator().getNanoTime())
          .withFailMessage("a range is blocked after %s", failures)
          .isLessThan(deadlineNanos);
      cluster.runForMillis(500);
      rangeIds.forEach(this::announceUnopenedSegment);
    }
  }

  /** Does what gossip and the shard do if a leader fails before any follower has its opening. */
  private void announceUnopenedSegment(RangeId rangeId) {
    SegmentId segmentId = cluster.getActiveSegmentId(rangeId);
    List<TestBroker> replicas =
        cluster.listReplicaIds(rangeId).stream().map(cluster::getBroker).toList();
    List<TestBroker> survivors =
        replicas.stream().filter(broker -> !failedBrokers.contains(broker)).toList();
    if (!replicas.isEmpty()
        && failedBrokers.contains(replicas.getFirst())
        && survivors.stream().allMatch(broker -> broker.getStoredEndOffset(segmentId) < 0)) {
      SegmentInfo segment = cluster.getShard().getRange(rangeId).getActiveSegment();
      survivors.forEach(
          broker -> broker.getReplication().getActiveReplicas().recoverSegment(rangeId, segment));
    }
  }

  private void repairAndVerify() {
    repairBrokers();
    TestProducer.stopAndVerify(producers);
    for (RangeId rangeId : rangeIds) {
      cluster.getShard().listSegments(rangeId).forEach(info -> assertCompleteMask(rangeId, info));
    }
  }

  private void assertCompleteMask(RangeId rangeId, SegmentInfo segment) {
    var segmentId = new SegmentId(rangeId, segment.getEpoch());
    for (int index = 0; index < segment.getReplicasCount(); index++) {
      if ((segment.getCompleteReplicaMask() & (1 << index)) != 0) {
        TestBroker broker = cluster.getBroker(segment.getReplicas(index).getBrokerId());
        assertThat(broker.getStoredEndOffset(segmentId))
            .as("segmentId=%s on brokerId=%d", segmentId, broker.getId())
            .isGreaterThanOrEqualTo(segment.getEndOffset());
      }
    }
  }

  private void repairBrokers() {
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    for (TestBroker broker : cluster.listBrokers()) {
      broker.getMachine().setNetworkDelay(Duration.ZERO);
      broker.getDisk().setHung(false);
      broker.getDisk().setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES);
      if (broker.getMachine().isProcessRunning()) {
        broker.setPaused(false);
      } else {
        broker.restart();
      }
    }
  }

  /** Each power of two below 2 to the {@code exponentLimit} is equally likely as the bound. */
  private void runForRandomMillis(int exponentLimit) {
    cluster.runForMillis(random.nextInt(1 << random.nextInt(exponentLimit)));
  }
}
