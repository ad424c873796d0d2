package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerState;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random overlapping faults under load. The property {@code seedCount} runs more seeds. */
final class RandomFaultTest {
  private static final int RANGE_COUNT = 3;
  private static final int FAULT_COUNT = 25;
  private static final int HELD_LINK_ROUND_COUNT = 6;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void storesEachAcknowledgedBatchOnceAtItsOffset(long seed) {
    var cluster = new TestCluster(seed, 3 + (int) (seed % 3), TestCluster.DEFAULT_SETTINGS);
    TopicId topicId =
        cluster.getShard().createTopic(RANGE_COUNT, "segment.bytes=8000", "segment.ms=3000");
    List<TestProducer> producers = startProducers(cluster, topicId);
    RandomGenerator random = cluster.getSimulator().getRandom();
    for (int i = 0; i < FAULT_COUNT; i++) {
      runForRandomMillis(cluster, 13);
      injectFault(cluster, cluster.getBroker(random.nextInt(cluster.listBrokers().size())), random);
    }
    removeFaults(cluster);

    TestProducer.stopAndVerify(producers);
    cluster.runUntil(() ->
        cluster.listBrokers().stream()
            .allMatch(broker -> broker.getReplication().getActiveReplicaCount() == 0));
    assertThat(cluster.sumMetric("replication_uncommitted_bytes")).isZero();
  }

  /** Segments live long, and each fault hits a replica while a link is held or catches up. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void storesEachAcknowledgedBatchOnceAroundHeldLinks(long seed) {
    var cluster = new TestCluster(seed, 3 + (int) (seed % 3), TestCluster.DEFAULT_SETTINGS);
    TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT);
    List<TestProducer> producers = startProducers(cluster, topicId);
    RandomGenerator random = cluster.getSimulator().getRandom();
    for (int round = 0; round < HELD_LINK_ROUND_COUNT; round++) {
      cluster.runForMillis(1000);
      List<Integer> replicaIds =
          cluster.listReplicaIds(topicId.getRangeId(random.nextInt(RANGE_COUNT)));
      if (replicaIds.size() == 3) {
        TestBroker follower = cluster.getBroker(replicaIds.get(random.nextInt(1, 3)));
        cluster.isolateBroker(follower);
        cluster.getNetwork().resetConnections(follower.getMachine().getHostName(), 1);
        runForRandomMillis(cluster, 12);
        if (random.nextBoolean()) {
          removeFaults(cluster);
          runForRandomMillis(cluster, 11);
        }
        injectFault(cluster, cluster.getBroker(replicaIds.get(random.nextInt(3))), random);
        runForRandomMillis(cluster, 12);
        removeFaults(cluster);
      }
    }

    TestProducer.stopAndVerify(producers);
    // A deposed leader holds its appends until its links time out.
    cluster.runForMillis(2000);
    assertThat(cluster.sumMetric("replication_uncommitted_bytes")).isZero();
  }

  private static List<TestProducer> startProducers(TestCluster cluster, TopicId topicId) {
    var producers = new ArrayList<TestProducer>();
    for (int i = 0; i < 2 * RANGE_COUNT; i++) {
      producers.add(
          new TestProducer(
              cluster, topicId.getRangeId(i / 2), i, 20, Duration.ofMillis(17 + 6 * i)));
    }
    return producers;
  }

  /** Each power of two below 2 to the {@code exponentLimit} is equally likely as the bound. */
  private static void runForRandomMillis(TestCluster cluster, int exponentLimit) {
    RandomGenerator random = cluster.getSimulator().getRandom();
    cluster.runForMillis(random.nextInt(1 << random.nextInt(exponentLimit)));
  }

  private static void injectFault(TestCluster cluster, TestBroker broker, RandomGenerator random) {
    if (!broker.getMachine().isProcessRunning()) {
      repairBroker(broker);
      return;
    }
    switch (random.nextInt(13)) {
      case 0 -> broker.kill();
      case 1 -> broker.getMachine().cutPower();
      case 2 -> broker.setPaused(true);
      case 3 -> broker.getDisk().setHung(true);
      case 4 -> cluster.isolateBroker(broker);
      case 5 -> cluster.blockLink(broker, cluster.getBroker((broker.getId() + 1) % 3));
      case 6 -> cluster.getNetwork().resetConnections(broker.getMachine().getHostName(), 0.7);
      case 7 -> cluster.getShard().setAccess(broker.getId(), TestShard.Access.UNREACHABLE);
      case 8 -> cluster.getShard().setAccess(broker.getId(), TestShard.Access.WRITE_REPLIES_LOST);
      case 9 -> broker.setState(BrokerState.DRAINING);
      default -> removeFaults(cluster);
    }
  }

  private static void removeFaults(TestCluster cluster) {
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.listBrokers().forEach(RandomFaultTest::repairBroker);
  }

  private static void repairBroker(TestBroker broker) {
    broker.getDisk().setHung(false);
    if (broker.getMachine().isProcessRunning()) {
      broker.setPaused(false);
      broker.setState(BrokerState.ACTIVE);
    } else {
      broker.restart();
    }
  }
}
