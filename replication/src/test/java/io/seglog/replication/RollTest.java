package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.leader.LeaderTable;
import io.seglog.replication.testing.TestBatches;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import io.seglog.replication.testing.TestProducer;
import io.seglog.replication.testing.TestShard;
import io.seglog.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RollTest {
  private final TestCluster cluster =
      new TestCluster(
          1,
          6,
          TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.LEADER_RANGE_BYTES, "1MiB"));
  private final TestBroker leader = cluster.getBroker(0);

  @Test
  void rollsAtSizeLimitWithoutErrors() {
    RangeId rangeId = cluster.createRange("segment.bytes=2000");
    var producer = new TestProducer(cluster, rangeId);
    cluster.runForMillis(1000);
    producer.stopAndVerify();

    assertThat(producer.getErrorCodes()).isEmpty();
    assertThat(cluster.getShard().listSegments(rangeId))
        .hasSizeGreaterThan(20)
        .allMatch(segment -> segment.getSizeBytes() <= 2000);
  }

  @Test
  void exceedsTinySizeLimitOnceRollsLimitTheRange() {
    RangeId rangeId = cluster.createRange("segment.bytes=1");
    // The queue empties between two bursts, so only the share of time spent on rolls counts.
    var producer = new TestProducer(cluster, rangeId, 1, 100, Duration.ofMillis(16));
    cluster.runForMillis(4000);
    long initialCount = producer.getAcknowledgedCount();
    int initialEpoch = cluster.getLeader(rangeId).loadRange(rangeId).getValue().getEpoch();
    cluster.runForMillis(3000);
    producer.stopAndVerify();

    int rollCount =
        cluster.getLeader(rangeId).loadRange(rangeId).getValue().getEpoch() - initialEpoch;
    assertThat(initialCount).isLessThanOrEqualTo(initialEpoch);
    assertThat(producer.getAcknowledgedCount() - initialCount).isGreaterThan(rollCount + 500L);
  }

  @ParameterizedTest
  @CsvSource({"1KiB, 100", "1MiB, 100", "1KiB, 1100"})
  void exceedsTinySizeLimitAfterOneSecondOfBacklog(String leaderRangeBytes, int valueBytes) {
    var backloggedCluster =
        new TestCluster(
            1,
            6,
            TestCluster.DEFAULT_SETTINGS.withValue(
                ReplicationSettings.LEADER_RANGE_BYTES, leaderRangeBytes));
    RangeId rangeId = backloggedCluster.createRange("segment.bytes=1");
    var producer =
        new TestProducer(backloggedCluster, rangeId, 1, valueBytes, Duration.ofNanos(500_000));
    backloggedCluster.runForMillis(900);
    assertThat(backloggedCluster.getShard().listSegments(rangeId))
        .hasSizeGreaterThan(20)
        .allMatch(segment -> segment.getSizeBytes() < valueBytes + 200);

    backloggedCluster.runForMillis(900);
    assertThat(backloggedCluster.getShard().listSegments(rangeId))
        .anyMatch(segment -> segment.getSizeBytes() > 200 << 10);

    producer.stopAndVerify();
  }

  /** The producer's five batches fit in a segment, so its backlog never shows in the queue. */
  @Test
  void keepsFastRollingRangeUntilItsRollRateIsKnown() {
    var limitedCluster =
        new TestCluster(
            1,
            6,
            TestCluster.DEFAULT_SETTINGS.withValue(ReplicationSettings.LEADER_RANGE_BYTES, "1KiB"));
    RangeId rangeId = limitedCluster.createRange("segment.bytes=1500");
    var producer = new TestProducer(limitedCluster, rangeId, 1, 100, Duration.ofNanos(500_000));

    limitedCluster.runForMillis(4000);
    assertThat(limitedCluster.sumMetric("replication_handovers")).isZero();
    limitedCluster.runForMillis(2000);

    assertThat(
            limitedCluster.sumMetric("replication_handovers") > 0
                || limitedCluster.getShard().listSegments(rangeId).stream()
                    .anyMatch(segment -> segment.getSizeBytes() > 200 << 10))
        .isTrue();
    producer.stopAndVerify();
  }

  /** A return to tiny segments would delay the appends for another second. */
  @Test
  void keepsSegmentsEnlargedWhileTheyFillWithinOneSecond() {
    RangeId rangeId = cluster.createRange("segment.bytes=1");
    var producer = new TestProducer(cluster, rangeId, 1, 1000, Duration.ofNanos(500_000));
    cluster.runForMillis(1500);
    int segmentCount = cluster.getShard().listSegments(rangeId).size();

    cluster.runForMillis(2000);

    assertThat(listSealedSegments(rangeId, segmentCount))
        .hasSizeGreaterThan(5)
        .allMatch(segment -> segment.getSizeBytes() > 200 << 10);
    producer.stopAndVerify();
  }

  /** The producer's window limits its rate, so each roll costs it throughput. */
  @Test
  void keepsSegmentsEnlargedAcrossRollsByAgeUntilTheLoadFalls() {
    cluster.getShard().setExtraLatency(Duration.ofMillis(20));
    RangeId rangeId = cluster.createRange("segment.bytes=3000", "segment.ms=2000");
    var producer = new TestProducer(cluster, rangeId, 1, 100, Duration.ofMillis(30));
    cluster.runForMillis(6000);
    int segmentCount = cluster.getShard().listSegments(rangeId).size();

    cluster.runForMillis(10_000);

    assertThat(listSealedSegments(rangeId, segmentCount))
        .hasSizeBetween(3, 6)
        .allMatch(segment -> segment.getSizeBytes() > 30_000);

    producer.stopAndVerify();
    var slowProducer = new TestProducer(cluster, rangeId, 2, 100, Duration.ofMillis(400));
    cluster.runForMillis(5000);
    segmentCount = cluster.getShard().listSegments(rangeId).size();
    cluster.runForMillis(10_000);

    assertThat(listSealedSegments(rangeId, segmentCount))
        .isNotEmpty()
        .allMatch(segment -> segment.getSizeBytes() <= 3000);
    slowProducer.stopAndVerify();
  }

  private List<SegmentInfo> listSealedSegments(RangeId rangeId, int skippedCount) {
    return cluster.getShard().listSegments(rangeId).stream()
        .skip(skippedCount)
        .filter(SegmentInfo::hasEndOffset)
        .toList();
  }

  @Test
  void rollsAtAgeLimitAndTellsReplicasTheEnd() {
    RangeId rangeId = cluster.createRange("segment.ms=1500");
    var producer = new TestProducer(cluster, rangeId);
    cluster.runForMillis(3000);
    producer.stopAndVerify();

    SegmentInfo sealed = cluster.getShard().listSegments(rangeId).getFirst();
    for (BrokerIdentity replica : sealed.getReplicasList()) {
      SegmentStore store = cluster.getBroker(replica.getBrokerId()).getContext().store();
      assertThat(store.findSegment(new SegmentId(rangeId, sealed.getEpoch())).getSealedEndOffset())
          .isEqualTo(sealed.getEndOffset());
    }
    assertThat(leader.loadRange(rangeId).getValue().findLocalSegment(0).getSealedEndOffset())
        .isEqualTo(sealed.getEndOffset());
  }

  @ParameterizedTest
  @CsvSource({"100, 8000", "20000, 20000"})
  void rollsAtAnnouncedAgeLimitAfterFailedShardReads(long outageMillis, long maxDelayMillis) {
    RangeId rangeId = cluster.createRange();
    var producer = new TestProducer(cluster, rangeId);
    cluster.runForMillis(100);
    producer.stopAndVerify();
    cluster.runForMillis(7000);
    SegmentId segmentId = cluster.getActiveSegmentId(rangeId);
    cluster.getShard().setConfig(rangeId.getTopicId(), "segment.ms", "1000");

    cluster.setShardAccess(TestShard.Access.UNREACHABLE);
    leader
        .getContext()
        .environment()
        .eventLoop()
        .execute(
            () -> ((LeaderTable) leader.getReplication().getRangeLeaders()).refreshRange(rangeId));
    cluster.runForMillis(outageMillis);
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runForMillis(maxDelayMillis);

    assertThat(cluster.isSealed(segmentId)).isTrue();
  }

  @Test
  void rollsAtAgeLimitThatFallsBetweenTwoSweeps() {
    RangeId rangeId = cluster.createRange("segment.ms=1200");
    var producer = new TestProducer(cluster, rangeId);

    cluster.runForMillis(7000);

    assertThat(cluster.getShard().listSegments(rangeId))
        .filteredOn(SegmentInfo::hasEndOffset)
        .hasSize(5);
    producer.stopAndVerify();
  }

  @Test
  void listsThirdReplicaThatCompletesDuringTheProposal() {
    RangeId rangeId = cluster.createRange("segment.bytes=2000");
    var producer = new TestProducer(cluster, rangeId);

    cluster.runForMillis(1000);

    producer.stopAndVerify();
    List<SegmentInfo> segments = cluster.getShard().listSegments(rangeId);
    assertThat(segments)
        .filteredOn(segment -> segment.getCompleteReplicaMask() == 0b111)
        .hasSizeGreaterThan(segments.size() * 9 / 10);
  }

  @Test
  void changesLeaderAfterByteBudget() {
    RangeId rangeId = cluster.createRange("segment.bytes=300000");
    var producer = new TestProducer(cluster, rangeId, 1, 10_000, Duration.ofMillis(10));
    cluster.runUntil(() -> !cluster.getLeader(rangeId).equals(leader));
    assertThat(producer.getAcknowledgedCount()).isBetween(104, 135);
    producer.stopAndVerify();
  }

  @Test
  void rollsToChosenFollowersAndBackToThreeDatacenters() {
    RangeId rangeId = cluster.createRange();
    var producer = new TestProducer(cluster, rangeId);
    cluster.runForMillis(2100);
    assertThat(leader.getReplication().listRangeLoads())
        .singleElement()
        .matches(load -> load.bytesPerSecond() > 10_000);

    assertThat(leader.getReplication().rollRange(rangeId, new RollTarget(0, List.of(3, 4))))
        .isTrue();
    cluster.runForMillis(50);
    assertThat(cluster.listReplicaIds(rangeId)).containsExactly(0, 3, 4);
    cluster.runForMillis(2000);
    assertThat(cluster.listReplicaIds(rangeId))
        .map(brokerId -> brokerId % 3)
        .containsExactlyInAnyOrder(0, 1, 2);
    producer.stopAndVerify();
  }

  @Test
  void handsOverOnlyToBrokerThatAnswers() {
    RangeId rangeId = cluster.createRange();
    leader.awaitAppend(rangeId, createBatch(0));
    cluster.getBroker(3).setPaused(true);

    leader.getReplication().rollRange(rangeId, new RollTarget(3, List.of()));
    cluster.runForMillis(200);
    assertThat(cluster.getLeader(rangeId)).isEqualTo(leader);

    leader.getReplication().rollRange(rangeId, new RollTarget(4, List.of()));
    cluster.runForMillis(200);
    assertThat(cluster.getLeader(rangeId).getId()).isEqualTo(4);
  }

  @Test
  void formerLeaderRedirectsWhileShardIsUnavailable() {
    RangeId rangeId = cluster.createRange();
    leader.awaitAppend(rangeId, createBatch(0));
    leader.getReplication().rollRange(rangeId, new RollTarget(4, List.of()));
    cluster.runForMillis(200);
    cluster.getBroker(4).awaitAppend(rangeId, createBatch(1));
    cluster.getBroker(4).getReplication().rollRange(rangeId, new RollTarget(4, List.of(2, 3)));
    cluster.runForMillis(200);
    assertThat(cluster.listReplicaIds(rangeId)).containsExactly(4, 2, 3);
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);

    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(60);

    assertThat(results).hasSize(1);
    assertThat(results.getFirst().getFailure().getRoute().getLeaderId()).isEqualTo(4);
  }

  @Test
  void postponesBalancingWhileFollowerIsSilent() {
    RangeId rangeId = cluster.createRange();
    leader.awaitAppend(rangeId, createBatch(0));
    var target = new RollTarget(leader.getId(), List.of());
    cluster.isolateBroker(cluster.getBroker(cluster.listReplicaIds(rangeId).getLast()));
    cluster.runForMillis(3000);
    assertThat(leader.getReplication().rollRange(rangeId, target)).isFalse();

    cluster.getNetwork().healPartitions();
    cluster.runForMillis(10_000);
    assertThat(leader.getReplication().rollRange(rangeId, target)).isFalse();

    cluster.runForMillis(25_000);
    assertThat(leader.getReplication().rollRange(rangeId, target)).isTrue();
  }

  @Test
  void everyOtherBrokerRedirectsToLeader() {
    RangeId rangeId = cluster.createRange();
    leader.awaitAppend(rangeId, createBatch(0));
    for (TestBroker broker : cluster.listBrokers().subList(1, 6)) {
      Failure failure = broker.awaitAppend(rangeId, createBatch(1)).getFailure();
      assertThat(failure.getCode()).isEqualTo(ErrorCode.NOT_LEADER);
      assertThat(failure.getRoute()).isEqualTo(leader.loadRange(rangeId).getValue().getRoute());
    }
  }

  @Test
  void refusesOversizedBatchWithoutConsumingItsSequence() {
    RangeId rangeId = cluster.createRange("max.message.bytes=1000");
    assertThat(
            leader
                .awaitAppend(rangeId, createBatch(TestBatches.PRODUCER_ID, 0, 1000))
                .hasErrorCode(ErrorCode.BATCH_TOO_LARGE))
        .isTrue();
    assertThat(leader.awaitAppend(rangeId, createBatch(0)).getValue()).isZero();
  }

  @Test
  void deletedTopicLeavesNoStateAndNoHeartbeats() {
    RangeId rangeId = cluster.createRange();
    leader.awaitAppend(rangeId, createBatch(0));
    SegmentId segmentId = cluster.getActiveSegmentId(rangeId);
    var unresolvedIds = new ArrayList<SegmentId>();
    cluster
        .listBrokers()
        .forEach(broker ->
            broker
                .getReplication()
                .getActiveReplicas()
                .setUnresolvedReplicaListener(unresolvedIds::add));
    cluster.getShard().deleteTopic(rangeId.getTopicId());
    leader.fenceSegment(segmentId);

    assertThat(leader.awaitAppend(rangeId, createBatch(1)).hasErrorCode(ErrorCode.UNKNOWN_TOPIC))
        .isTrue();
    cluster.runForMillis(3000);
    assertThat(unresolvedIds).containsExactly(segmentId, segmentId, segmentId);
    assertThat(cluster.listBrokers())
        .allMatch(broker -> broker.getReplication().getActiveReplicaCount() == 0);
    long messageCount = cluster.getNetwork().getDeliveredMessageCount();
    cluster.runForMillis(3000);
    assertThat(cluster.getNetwork().getDeliveredMessageCount()).isEqualTo(messageCount);
  }
}
