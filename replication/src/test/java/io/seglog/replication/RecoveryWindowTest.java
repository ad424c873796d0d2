package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A large cluster recovers quiet ranges a few at a time, so that the shards serve appends first.
 */
class RecoveryWindowTest {

  private static final int RANGE_COUNT = 1000;
  private static final int FOLLOWER_COUNT = 2;
  private static final int MIN_WINDOW_SIZE = 24;

  /** A window grows as the shard answers, up to a share of the budget of all failed brokers. */
  @ParameterizedTest(name = "brokers={0}, failed={1}, window={2}")
  @CsvSource({"200, 1, 128", "200, 50, 81", "700, 175, 24"})
  void limitsQuietRecoveriesWhileShardIsSlowAndThenCompletesAll(
      int brokerCount, int failedCount, int windowSize) {
    var cluster = new TestCluster(brokerCount);
    TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT);
    List<RangeId> rangeIds = IntStream.range(0, RANGE_COUNT).mapToObj(topicId::getRangeId).toList();
    List<TestProducer> producers =
        rangeIds.stream().map(id -> new TestProducer(cluster, id)).toList();
    cluster.runForMillis(50);
    TestProducer.stopAndVerify(producers);
    cluster.runForMillis(5000);
    List<SegmentId> segmentIds = rangeIds.stream().map(cluster::getActiveSegmentId).toList();
    cluster.setShardAccess(TestShard.Access.UNREACHABLE);
    List<Integer> replicaIds = cluster.listReplicaIds(rangeIds.getFirst());
    IntStream.range(0, brokerCount)
        .filter(id -> id == 0 || !replicaIds.contains(id))
        .limit(failedCount)
        .forEach(id -> cluster.getBroker(id).killAndMarkDead());
    cluster.runForMillis(500);

    assertThat(cluster.sumMetric("replication_recoveries"))
        .isEqualTo((long) FOLLOWER_COUNT * MIN_WINDOW_SIZE);
    cluster.setShardAccess(TestShard.Access.NORMAL);
    LongSupplier countSealed = () -> segmentIds.stream().filter(cluster::isSealed).count();
    cluster.runUntil(() -> countSealed.getAsLong() >= RANGE_COUNT / 2);
    cluster.setShardAccess(TestShard.Access.UNREACHABLE);
    cluster.runForMillis(500);
    // The first windows have expired, and their proposals still await a timeout.
    assertThat(cluster.sumMetric("replication_recoveries") - countSealed.getAsLong())
        .isEqualTo((long) FOLLOWER_COUNT * (MIN_WINDOW_SIZE + windowSize));
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runUntil(() -> segmentIds.stream().allMatch(cluster::isSealed));
  }
}
