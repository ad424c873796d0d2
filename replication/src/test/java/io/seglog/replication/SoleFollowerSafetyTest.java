package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static io.seglog.replication.testing.TestBatches.listLabels;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestShard;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import io.seglog.storage.SegmentStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Each test is a schedule that gives a wrong answer if one rule of the link is dropped. {@code
 * LinkMutationTest} in the simulation module drops the rules, and requires these tests to fail.
 */
final class SoleFollowerSafetyTest extends ActiveSegmentFixture {
  @Test
  void leaderDoesNotCommitWithOtherFollowerBeforeRevocation() {
    sealAtSoleFollowerDuringRevocation();

    assertThat(leader.awaitAppend(rangeId, createBatch(1)).isFailure()).isTrue();
    assertThat(second.getStoredEndOffset(segmentId)).as("it was streaming again").isEqualTo(2);
  }

  @Test
  void otherFollowerDoesNotConfirmLeadershipBeforeRevocation() {
    LeaderRange range = leader.loadRange(rangeId).getValue();
    sealAtSoleFollowerDuringRevocation();

    Result<Long> result = cluster.getSimulator().awaitResult(range::confirmCommitOffset);
    assertThat(result.isFailure()).isTrue();
  }

  @Test
  void revokedFollowerIsNoQuorum() {
    holdLink(second);
    resumeLinks();
    cluster.runForMillis(200);
    commitWithout(first);
    leader.getMachine().cutPower();
    second.setPaused(true);

    assertRecoveryWaitsFor(second, segmentId, 2);
  }

  @Test
  void markFollowsEarlierBatches() {
    commitWithout(first);
    holdLink(second);
    leader.getMachine().cutPower();
    second.setPaused(true);

    assertRecoveryWaitsFor(second, segmentId, 2);
  }

  @Test
  void followerIsNoQuorumBeforeItsMissedBatches() {
    holdLink(second);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    resumeLinks();
    cluster.runForMillis(3);
    leader.getMachine().cutPower();
    first.setPaused(true);
    cluster.runForMillis(20);
    assertThat(second.getStoredEndOffset(segmentId)).isEqualTo(1);

    assertRecoveryWaitsFor(first, segmentId, 2);
  }

  @Test
  void soleFollowerGetsBatchOnlyAfterLeaderSync() {
    holdLink(second);
    leader.getDisk().setHung(true);
    leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(100);
    leader.getMachine().cutPower(UnsyncedDataPolicy.DROP_ALL);
    cluster.awaitSeal(segmentId);

    assertThat(cluster.getShard().listSegments(rangeId).getFirst().getCompleteReplicaMask())
        .isEqualTo(0b011);
    leader.getDisk().setHung(false);
    leader.restart();
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(1));
  }

  @Test
  void followerGetsMarkOnlyAfterLeaderSync() {
    leader.getDisk().setHung(true);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    holdLink(second);
    leader.getMachine().cutPower(UnsyncedDataPolicy.DROP_ALL);
    second.setPaused(true);

    assertRecoveryWaitsFor(second, segmentId, 2);
  }

  @Test
  void restartClearsMark() {
    SimulatedDisk.Snapshot oldDisk = first.getDisk().createSnapshot();
    RangeId newRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(newRangeId, createBatch(0)).getValue()).isZero();
    SegmentId newSegmentId = cluster.getActiveSegmentId(newRangeId);
    holdLink(second);
    assertThat(leader.awaitAppend(newRangeId, createBatch(1)).getValue()).isEqualTo(1);
    leader.setPaused(true);
    first.getMachine().cutPower();
    first.getDisk().restoreSnapshot(oldDisk);
    first.restart();
    startRecovery(first, newSegmentId);

    assertRecoveryWaitsFor(leader, newSegmentId, 2);
  }

  @Test
  void soleFollowerSealsSegmentThatNeverOpenedOnIt() {
    SegmentId newSegmentId = openSegmentUnknownToSoleFollower();
    leader.getMachine().cutPower();
    startRecovery(first, newSegmentId);
    cluster.runForMillis(2500);

    assertThat(cluster.isSealed(newSegmentId)).isTrue();
    assertThat(cluster.getShard().getRange(newSegmentId.rangeId()).getSealedEndOffset()).isZero();
  }

  /** The silent follower returns with the connection on which it is sent every batch. */
  @Test
  void leaderDoesNotCommitBeforeSoleFollowerHasOpened() {
    cluster.blockLink(second, leader);
    cluster.runForMillis(700);
    cluster.blockLink(leader, first);
    RangeId newRangeId = cluster.createRange();
    List<Result<Long>> results = leader.startAppend(newRangeId, createBatch(0));
    SegmentId newSegmentId = awaitOpeningAsSole(newRangeId);
    cluster.getNetwork().unblockLink("broker2", "broker0");
    cluster.runForMillis(300);

    assertThat(second.getStoredEndOffset(newSegmentId)).isEqualTo(1);
    assertThat(results).isEmpty();
  }

  @Test
  void openingAsSoleIsRevokedOnceOtherFollowerHasOpened() {
    cluster.blockLink(second, leader);
    cluster.runForMillis(700);
    RangeId newRangeId = cluster.createRange();
    leader.startAppend(newRangeId, createBatch(0));
    awaitOpeningAsSole(newRangeId);
    cluster.getNetwork().healPartitions();
    cluster.runForMillis(500);
    cluster.blockLink(leader, first);
    List<Result<Long>> results = leader.startAppend(newRangeId, createBatch(1));
    cluster.runForMillis(50);

    assertThat(leader.getMetric("replication_held_links")).isZero();
    assertThat(results).singleElement().matches(Result::isSuccess);
  }

  @Test
  void emptyReplicaIsNoQuorumAfterRevocation() {
    holdLink(second);
    RangeId newRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(newRangeId, createBatch(0)).getValue()).isZero();
    SegmentId oldSegmentId = cluster.getActiveSegmentId(newRangeId);
    leader.getReplication().getActiveReplicas().requestSeal(oldSegmentId);
    cluster.awaitSeal(oldSegmentId);
    SegmentId newSegmentId = awaitOpeningAsSole(newRangeId);
    resumeLinks();
    cluster.runForMillis(200);
    cluster.blockLink(leader, first);
    assertThat(leader.awaitAppend(newRangeId, createBatch(1)).getValue()).isEqualTo(1);
    leader.getMachine().cutPower();
    second.setPaused(true);

    assertRecoveryWaitsFor(second, newSegmentId, 2);
  }

  @Test
  void oldDiskDoesNotCountAsUnopened() {
    SimulatedDisk.Snapshot oldDisk = first.getDisk().createSnapshot();
    holdLink(second);
    RangeId newRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(newRangeId, createBatch(0)).getValue()).isZero();
    SegmentId newSegmentId = awaitOpeningAsSole(newRangeId);
    leader.setPaused(true);
    first.getMachine().cutPower();
    first.getDisk().restoreSnapshot(oldDisk);
    first.restart();
    startRecovery(first, newSegmentId);
    cluster.runForMillis(3000);

    assertRecoveryWaitsFor(leader, newSegmentId, 1);
  }

  /** The follower has opened, fenced and deleted a replica, and no acknowledgement has left it. */
  @Test
  void resumeDoesNotReopenDroppedReplica() {
    cluster.blockLink(second, leader);
    RangeId newRangeId = cluster.createRange();
    assertThat(leader.awaitAppend(newRangeId, createBatch(0)).getValue()).isZero();
    cluster.runForMillis(20);
    SegmentId newSegmentId = cluster.getActiveSegmentId(newRangeId);
    holdLink(second);
    second.getReplication().getActiveReplicas().releaseSegment(newSegmentId);
    SegmentStore store = second.getContext().store();
    store.deleteSegment(store.findSegment(newSegmentId));
    resumeLinks();
    cluster.runForMillis(200);

    assertThat(second.getStoredEndOffset(newSegmentId)).isEqualTo(-1);
  }

  /** The returned follower recovers with the leader, while the sole follower recovers alone. */
  @Test
  void competingRecoveriesKeepAcknowledgedBatchesAndProducerState() {
    holdLink(second);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);
    cluster.blockLink(leader, first);
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(2));
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    cluster.getNetwork().unblockLink("broker0", "broker2");
    cluster.getNetwork().unblockLink("broker2", "broker0");
    cluster.getShard().setAccess(second.getId(), TestShard.Access.NORMAL);
    startRecovery(second, segmentId);
    startRecovery(first, segmentId);

    assertThat(cluster.awaitSeal(segmentId)).isBetween(2L, 3L);
    assertThat(results).noneMatch(Result::isSuccess);
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runForMillis(3000);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    assertThat(appendToCurrentLeader(2).getValue()).isEqualTo(2);
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(3));
  }

  private SegmentId openSegmentUnknownToSoleFollower() {
    holdLink(second);
    cluster.blockLink(leader, first);
    RangeId newRangeId = cluster.createRange();
    leader.startAppend(newRangeId, createBatch(0));
    return awaitOpeningAsSole(newRangeId);
  }

  private SegmentId awaitOpeningAsSole(RangeId openedRangeId) {
    cluster.runUntil(() -> cluster.getShard().getRange(openedRangeId).hasActiveSegment());
    if (!cluster.getShard().getRange(openedRangeId).getActiveSegment().getOpensWithSoleFollower()) {
      throw new IllegalStateException("rangeId=" + openedRangeId + " has no sole follower");
    }
    return cluster.getActiveSegmentId(openedRangeId);
  }

  /** The second follower streams again, and the first seals before the REVOKE reaches it. */
  private void sealAtSoleFollowerDuringRevocation() {
    holdLink(second);
    resumeLinks();
    cluster.getNetwork().isolateHost(first.getMachine().getHostName());
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    startRecovery(first, segmentId);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);
  }

  private void assertRecoveryWaitsFor(TestBroker paused, SegmentId recoveredId, long endOffset) {
    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    for (TestBroker follower : List.of(first, second)) {
      if (!follower.equals(paused)) {
        startRecovery(follower, recoveredId);
      }
    }
    cluster.runForMillis(10_000);
    assertThat(cluster.isSealed(recoveredId)).isFalse();
    paused.setPaused(false);
    assertThat(cluster.awaitSeal(recoveredId)).isEqualTo(endOffset);
  }

  private void startRecovery(TestBroker broker, SegmentId recoveredId) {
    RangeId recoveredRangeId = recoveredId.rangeId();
    broker
        .getReplication()
        .getActiveReplicas()
        .recoverSegment(
            recoveredRangeId, cluster.getShard().getRange(recoveredRangeId).getActiveSegment());
  }
}
