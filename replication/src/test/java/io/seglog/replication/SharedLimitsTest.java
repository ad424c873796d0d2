package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ranges that cannot make progress do not use up the limits that a loop's ranges share. */
class SharedLimitsTest {
  private static final int RANGE_COUNT = 400;

  private final TestCluster cluster = new TestCluster(5);

  @Test
  void rollsByAgeWhileRollsOfAnotherShardTimeOut() {
    List<SegmentId> stalledIds = openSegments(createTopicInSecondShard("segment.ms=5000"));
    cluster.getShard().setSecondShardReachable(false);
    cluster.runForMillis(10_000);

    List<SegmentId> healthyIds =
        openSegments(cluster.getShard().createTopic(RANGE_COUNT, "segment.ms=1000"));
    cluster.runForMillis(5000);

    assertThat(healthyIds).allMatch(cluster::isSealed);
    cluster.getShard().setSecondShardReachable(true);
    cluster.runForMillis(5000);
    assertThat(stalledIds).allMatch(cluster::isSealed);
  }

  @Test
  void sealsQuietSegmentWhileSealsOfAnotherShardTimeOut() {
    List<SegmentId> stalledIds = openSegments(createTopicInSecondShard());
    List<SegmentId> healthyIds = openSegments(cluster.getShard().createTopic(RANGE_COUNT));
    cluster.runForMillis(30_000);
    cluster.getShard().setSecondShardReachable(false);
    stalledIds.forEach(cluster.getBroker(0)::fenceSegment);

    healthyIds.forEach(cluster.getBroker(0)::fenceSegment);
    cluster.runForMillis(3000);

    assertThat(healthyIds).allMatch(cluster::isSealed);
    cluster.getShard().setSecondShardReachable(true);
    cluster.runForMillis(5000);
    assertThat(stalledIds).allMatch(cluster::isSealed);
  }

  @Test
  void omitsBlockedRecoveriesFromRangesInTransition() {
    List<SegmentId> segmentIds = openSegments(cluster.getShard().createTopic(RANGE_COUNT));
    List<Integer> replicaIds = cluster.listReplicaIds(segmentIds.getFirst().rangeId());
    replicaIds.subList(0, 2).forEach(id -> cluster.getBroker(id).killAndMarkDead());
    cluster.runForMillis(30_000);

    var survivor = cluster.getBroker(replicaIds.getLast());
    assertThat(survivor.getMetric("replication_blocked_recoveries")).isEqualTo(RANGE_COUNT);
    assertThat(survivor.getReplication().countRangesInTransition()).isZero();
  }

  private TopicId createTopicInSecondShard(String... configs) {
    TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT, configs);
    cluster.getShard().assignToSecondShard(topicId);
    return topicId;
  }

  private List<SegmentId> openSegments(TopicId topicId) {
    List<RangeId> rangeIds = IntStream.range(0, RANGE_COUNT).mapToObj(topicId::getRangeId).toList();
    List<TestProducer> producers =
        rangeIds.stream().map(id -> new TestProducer(cluster, id)).toList();
    cluster.runForMillis(50);
    List<SegmentId> segmentIds = rangeIds.stream().map(cluster::getActiveSegmentId).toList();
    TestProducer.stopAndVerify(producers);
    assertThat(segmentIds).noneMatch(cluster::isSealed);
    return segmentIds;
  }
}
