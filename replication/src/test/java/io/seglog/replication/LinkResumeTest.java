package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static io.seglog.replication.testing.TestBatches.listLabels;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link loses its connection while its segments continue, and later sends what was missed. */
final class LinkResumeTest extends ActiveSegmentFixture {
  @Test
  void outageOfFollowerCausesNoSealAndNoStall() {
    TopicId topicId = cluster.getShard().createTopic(8);
    List<TestProducer> producers = startProducers(topicId, 8, Duration.ofMillis(40));
    cluster.runForMillis(500);
    cluster.isolateBroker(second);
    cluster.runForMillis(3000);
    resumeLinks();
    cluster.runForMillis(3000);
    TestProducer.stopAndVerify(producers);

    assertThat(cluster.sumMetric("replication_leader_seals")).isZero();
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();
    assertThat(producers).allMatch(producer -> producer.getLongestStall().toMillis() < 60);
    assertSecondFollowerIsCurrent(topicId, 8);
  }

  /** The backlog is far larger than the tail cache, and appends continue during the catch-up. */
  @Test
  void catchesUpFromDiskAfterLongOutageWithinItsBudget() {
    TopicId topicId = cluster.getShard().createTopic(2);
    List<TestProducer> producers = startProducers(topicId, 2, Duration.ofMillis(20));
    cluster.runForMillis(500);
    // Without the shard, nothing can roll these segments to other followers.
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    holdLink(second);
    cluster.runForMillis(60_000);
    cluster.getNetwork().healPartitions();
    cluster.runUntil(() -> leader.getMetric("replication_resumed_links") == 1);
    cluster.runForMillis(500);
    assertThat(leader.getMetric("replication_catch_up_bytes")).isBetween(1L << 20, 8L << 20);
    cluster.runForMillis(5000);
    TestProducer.stopAndVerify(producers);

    assertThat(leader.getMetric("replication_catch_up_bytes")).isGreaterThan(25L << 20);
    assertThat(producers).allMatch(producer -> producer.getLongestStall().toMillis() < 40);
    assertSecondFollowerIsCurrent(topicId, 2);
  }

  @Test
  void returnedFollowerCountsAgain() {
    missBatchAndCatchUp();
    cluster.isolateBroker(first);

    assertThat(leader.awaitAppend(rangeId, createBatch(2)).getValue()).isEqualTo(2);
    cluster.runForMillis(3000);
    assertThat(leader.awaitAppend(rangeId, createBatch(3)).getValue()).isEqualTo(3);
    assertThat(cluster.isSealed(segmentId)).isFalse();
  }

  @Test
  void returnedFollowerRecoversWithProducerStateOfMissedBatches() {
    missBatchAndCatchUp();
    cluster.getShard().setAccess(first.getId(), TestShard.Access.UNREACHABLE);
    leader.kill();

    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);
    assertThat(cluster.getLeader(rangeId)).isSameAs(second);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(2));
  }

  @ParameterizedTest(name = "otherFollowerRestarts={0}")
  @ValueSource(booleans = {false, true})
  void soleFollowerRecoversAloneWithinOneSecond(boolean otherFollowerRestarts) {
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    if (otherFollowerRestarts) {
      second.restart();
      cluster.runForMillis(500);
    } else {
      holdLink(second);
    }
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    leader.getMachine().cutPower();
    cluster.runForMillis(1000);

    assertThat(cluster.isSealed(segmentId)).isTrue();
    assertThat(cluster.getShard().getRange(rangeId).getSealedEndOffset()).isEqualTo(2);
  }

  @Test
  void leaderSealsSoonAfterLosingSoleFollower() {
    holdLink(second);
    first.getMachine().cutPower();
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(1100);

    assertThat(cluster.isSealed(segmentId)).isTrue();
    assertThat(results).singleElement().matches(Result::isFailure);
  }

  @Test
  void returnedFollowerLearnsMissedSeal() {
    holdLink(second);
    leader.getReplication().getActiveReplicas().requestSeal(segmentId);
    cluster.awaitSeal(segmentId);
    resumeLinks();
    cluster.runForMillis(20);

    assertThat(second.getContext().store().findSegment(segmentId).getSealedEndOffset()).isOne();
    assertThat(cluster.sumMetric("replication_recoveries")).isZero();
  }

  /** The opening enters a connection that never delivers it. */
  @Test
  void opensSegmentAtResumeIfItsOpeningWasLost() {
    cluster.blockLink(leader, second);
    RangeId newRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(newRangeId, createBatch(0)).getValue()).isZero();
    SegmentId newSegmentId = cluster.getActiveSegmentId(newRangeId);
    holdLink(second);
    resumeLinks();
    cluster.runForMillis(3000);

    assertThat(second.getStoredEndOffset(newSegmentId)).isOne();
    assertThat(cluster.isSealed(newSegmentId)).isFalse();
  }

  @Test
  void fenceOfOneSegmentSurvivesResumeAndSparesTheOthers() {
    RangeId otherRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(otherRangeId, createBatch(0)).getValue()).isZero();
    SegmentId otherSegmentId = cluster.getActiveSegmentId(otherRangeId);
    cluster.runForMillis(20);
    holdLink(second);
    second.fenceSegment(segmentId);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isOne();
    assertThat(leader.awaitAppend(otherRangeId, createBatch(1)).getValue()).isOne();
    resumeLinks();
    cluster.runForMillis(200);

    assertThat(second.getStoredEndOffset(segmentId)).isOne();
    assertThat(second.getStoredEndOffset(otherSegmentId)).isEqualTo(2);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);
    assertThat(cluster.isSealed(otherSegmentId)).isFalse();
  }

  @Test
  void returnedFollowerServesReadersOnlyOnceItIsCurrent() {
    holdLink(second);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isOne();
    resumeLinks();
    assertThat(openFollowedRange(second)).isEmpty();

    cluster.runForMillis(200);
    ReadableRange range = openFollowedRange(second).orElseThrow();
    assertThat(range.getCommitOffset()).isEqualTo(2);
    assertThat(leader.awaitAppend(rangeId, createBatch(2)).getValue()).isEqualTo(2);
    cluster.runForMillis(20);
    assertThat(range.getCommitOffset()).isEqualTo(3);
  }

  @Test
  void topicDeletedDuringOutageEndsOnReturnedFollower() {
    holdLink(second);
    cluster.getShard().deleteTopic(rangeId.getTopicId());
    first.fenceSegment(segmentId);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).isFailure()).isTrue();
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);

    cluster.runUntil(() -> second.getReplication().getActiveReplicaCount() == 0);
    assertThat(second.getStoredEndOffset(segmentId)).isLessThanOrEqualTo(1);
  }

  private void missBatchAndCatchUp() {
    holdLink(second);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isOne();
    resumeLinks();
    cluster.runForMillis(200);
  }

  private List<TestProducer> startProducers(TopicId topicId, int count, Duration interval) {
    return IntStream.range(0, count)
        .mapToObj(index -> new TestProducer(cluster, topicId.getRangeId(index), 7, 1000, interval))
        .toList();
  }

  private void assertSecondFollowerIsCurrent(TopicId topicId, int rangeCount) {
    cluster.runForMillis(20);
    for (int index = 0; index < rangeCount; index++) {
      SegmentId activeId = cluster.getActiveSegmentId(topicId.getRangeId(index));
      assertThat(second.getStoredEndOffset(activeId))
          .isPositive()
          .isEqualTo(leader.getStoredEndOffset(activeId));
    }
  }

  private Optional<ReadableRange> openFollowedRange(TestBroker follower) {
    return cluster
        .getSimulator()
        .awaitResult(callback ->
            follower
                .getReplication()
                .getActiveReplicas()
                .openFollowedRange(rangeId, range -> callback.accept(Optional.ofNullable(range))));
  }
}
