package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A large cluster recovers quiet ranges a few at a time, so that the shards serve appends first.
 */
class RecoveryWindowTest {
  private static final int BROKER_COUNT = 200;
  private static final int RANGE_COUNT = 1000;
  private static final int FOLLOWER_COUNT = 2;
  private static final int WINDOW_SIZE = 128;

  private final TestCluster cluster = new TestCluster(BROKER_COUNT);

  @Test
  void limitsQuietRecoveriesWhileShardIsSlowAndThenCompletesAll() {
    TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT);
    List<RangeId> rangeIds = IntStream.range(0, RANGE_COUNT).mapToObj(topicId::getRangeId).toList();
    List<TestProducer> producers =
        rangeIds.stream().map(id -> new TestProducer(cluster, id)).toList();
    cluster.runForMillis(50);
    TestProducer.stopAndVerify(producers);
    cluster.runForMillis(5000);
    List<SegmentId> segmentIds = rangeIds.stream().map(cluster::getActiveSegmentId).toList();
    cluster.setShardAccess(TestShard.Access.UNREACHABLE);
    cluster.getBroker(0).kill();
    cluster.runForMillis(500);

    assertThat(cluster.sumMetric("replication_recoveries")).isEqualTo(FOLLOWER_COUNT * WINDOW_SIZE);
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runUntil(() -> segmentIds.stream().allMatch(cluster::isSealed));
  }
}
