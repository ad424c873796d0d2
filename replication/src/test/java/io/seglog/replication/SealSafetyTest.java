package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static io.seglog.replication.testing.TestBatches.listLabels;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestShard;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import io.seglog.storage.SegmentStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test is a schedule that loses or duplicates a record if one seal rule is dropped. */
final class SealSafetyTest extends ActiveSegmentFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicaDoesNotAcknowledgeBeforeFsync(int syncingBrokerId) {
    cluster
        .listBrokers()
        .forEach(broker -> broker.getDisk().setHung(broker.getId() != syncingBrokerId));
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(1000);
    assertThat(results).isEmpty();

    cluster.getBroker((syncingBrokerId + 1) % 3).getDisk().setHung(false);
    cluster.runForMillis(20);
    assertThat(results).extracting(Result::getValue).containsExactly(1L);
  }

  @Test
  void restartedReplicaDoesNotAcceptWrites() {
    first.restartUnannounced();
    second.restartUnannounced();
    cluster.runForMillis(20);
    RangeId newRangeId = cluster.createRange();

    assertThat(
            leader.awaitAppend(newRangeId, createBatch(0)).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN))
        .isTrue();
    assertThat(first.getReplication().getActiveReplicaCount()).isZero();
  }

  /** Guards against this: two replies of "absent" seal the segment short. */
  @ParameterizedTest(name = "wiped={0}")
  @ValueSource(booleans = {false, true})
  void restartedReplicaDoesNotCountAsOriginal(boolean wiped) {
    SimulatedDisk.Snapshot oldDisk = leader.getDisk().createSnapshot();
    commitWithout(first);
    second.setPaused(true);
    leader.getMachine().cutPower();
    cluster.getNetwork().resetConnections("broker0", 1);
    if (wiped) {
      leader.restartWithEmptyDisk();
    } else {
      leader.getDisk().restoreSnapshot(oldDisk);
      leader.restart();
    }
    cluster.getNetwork().healPartitions();
    cluster.runForMillis(15_000);

    assertThat(first.getStoredEndOffset(segmentId)).isEqualTo(1);
    assertThat(cluster.isSealed(segmentId)).isFalse();
    assertThat(first.getReplication().listBlockedRecoveries())
        .extracting(BlockedRecovery::awaitedBrokerIds)
        .containsExactly(List.of(2));
    second.setPaused(false);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);
  }

  /**
   * Guards against this: a fence is lost, and the old leader reaches a quorum after the end was
   * chosen.
   */
  @Test
  void oneFenceReplyDoesNotSuffice() {
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    cluster.getNetwork().isolateHost("broker1");
    first.fenceSegment(segmentId);
    cluster.runUntil(() -> first.getMetric("replication_failed_recoveries") > 0);
    assertThat(cluster.isSealed(segmentId)).isFalse();
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).getValue()).isEqualTo(1);

    cluster.getNetwork().healPartitions();
    cluster.blockLink(first, leader);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);
    assertThat(leader.awaitAppend(rangeId, createBatch(2)).isFailure()).isTrue();
  }

  /** The two cases make the recovering follower pull and push the tail. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sealsAtMaximumLengthAfterTailCopy(int shortBrokerId) {
    commitWithout(cluster.getBroker(shortBrokerId));
    leader.getMachine().cutPower();
    cluster.runUntil(() -> cluster.isSealed(segmentId));

    first.getMachine().cutPower(UnsyncedDataPolicy.DROP_ALL);
    second.getMachine().cutPower(UnsyncedDataPolicy.DROP_ALL);
    first.restart();
    second.restart();
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void doesNotSealWithoutDurableTailCopy(int shortBrokerId) {
    TestBroker shortFollower = cluster.getBroker(shortBrokerId);
    commitWithout(shortFollower);
    shortFollower.getDisk().setHung(true);
    leader.getMachine().cutPower();
    cluster.runForMillis(2500);
    assertThat(cluster.isSealed(segmentId)).isFalse();

    shortFollower.getDisk().setHung(false);
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);
  }

  /**
   * Guards against this: a leader reports success for an entry that lies beyond the end that it has
   * proposed.
   */
  @Test
  void leaderDoesNotAcknowledgeAfterProposingSeal() {
    LeaderRange range = leader.loadRange(rangeId).getValue();
    setFollowerDisksHung(true);
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.WRITE_REPLIES_LOST);
    leader.fenceSegment(segmentId);
    setFollowerDisksHung(false);

    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);
    assertThat(results)
        .singleElement()
        .matches(result -> result.hasErrorCode(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(range.getCommitOffset()).isEqualTo(1);
  }

  @Test
  void discardedBatchesOfFencedFollowersDoNotCommit() {
    cluster.blockLink(first, leader);
    cluster.blockLink(second, leader);
    first.fenceSegment(segmentId);
    second.fenceSegment(segmentId);
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(1));
    cluster.runForMillis(20);
    cluster.getNetwork().healPartitions();

    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(1);
    assertThat(results)
        .singleElement()
        .matches(result -> result.hasErrorCode(ErrorCode.OUTCOME_UNKNOWN));
  }

  /** Guards against this: recovery waits for the reply of a replica that hangs. */
  @Test
  void sealsWithoutWaitingForPausedReplica() {
    leader.setPaused(true);
    cluster.runForMillis(700);
    assertThat(cluster.isSealed(segmentId)).isTrue();
  }

  /** Guards against this: deleting a segment removes its fence, and the old leader recreates it. */
  @Test
  void deletedSegmentStaysFenced() {
    cluster.isolateBroker(leader);
    leader.setPaused(true);
    cluster.awaitSeal(segmentId);
    for (TestBroker follower : List.of(first, second)) {
      SegmentStore store = follower.getContext().store();
      store.deleteSegment(store.findSegment(segmentId));
      cluster.getNetwork().unblockLink("broker0", follower.getMachine().getHostName());
    }
    leader.setPaused(false);

    assertThat(leader.awaitAppend(rangeId, createBatch(1)).isFailure()).isTrue();
    assertThat(first.getStoredEndOffset(segmentId)).isEqualTo(-1);
  }

  /** The fence arrives before the segment does. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void remembersFenceOfSegmentThatWasNeverOpened(int fencedBrokerId) {
    RangeId newRangeId = cluster.createRange();
    var futureSegmentId =
        new SegmentId(newRangeId, cluster.getShard().getRange(newRangeId).getEpoch() + 1);
    TestBroker fenced = cluster.getBroker(fencedBrokerId);
    fenced.fenceSegment(futureSegmentId);
    cluster.runForMillis(600_000);

    leader.awaitAppend(newRangeId, createBatch(0));
    cluster.awaitSeal(futureSegmentId);
    assertThat(fenced.getStoredEndOffset(futureSegmentId)).isEqualTo(-1);
    assertThat(fenced.getMetric("replication_fenced_opens")).isEqualTo(1);
  }

  /**
   * Guards against this: a stored append times out, two seals disagree about it, and the retry is
   * stored again.
   */
  @Test
  void timedOutAppendAppearsOnceWhenSealsCompete() {
    cluster.getShard().setAccess(leader.getId(), TestShard.Access.UNREACHABLE);
    cluster.blockLink(first, leader);
    cluster.blockLink(second, leader);
    assertThat(leader.awaitAppend(rangeId, createBatch(1)).hasErrorCode(ErrorCode.OUTCOME_UNKNOWN))
        .isTrue();
    assertThat(cluster.awaitSeal(segmentId)).isEqualTo(2);

    cluster.getNetwork().healPartitions();
    cluster.setShardAccess(TestShard.Access.NORMAL);
    cluster.runUntil(() -> leader.getMetric("replication_superseded_seals") == 1);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    assertThat(cluster.readLabels(rangeId)).isEqualTo(listLabels(2));
    assertThat(leader.getContext().store().findSegment(segmentId).getSealedEndOffset())
        .isEqualTo(2);
  }

  /** Guards against this: a deposed leader reports a stale latest offset. */
  @Test
  void deposedLeaderDoesNotConfirmCommitOffset() {
    LeaderRange range = leader.loadRange(rangeId).getValue();
    Result<Long> before = cluster.getSimulator().awaitResult(range::confirmCommitOffset);
    assertThat(before.getValue()).isEqualTo(1);

    cluster.isolateBroker(leader);
    cluster.awaitSeal(segmentId);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    Result<Long> after = cluster.getSimulator().awaitResult(range::confirmCommitOffset);
    assertThat(Failures.isRetryable(after.getFailure())).isTrue();
  }

  @Test
  void twoLostReplicasNeedUncleanSeal() {
    commitWithout(first);
    leader.getMachine().cutPower();
    second.getMachine().cutPower();
    leader.declareLost();
    assertThat(sealUncleanly().isFailure()).as("while a replica may return").isTrue();

    second.declareLost();
    cluster.runForMillis(10_000);
    assertThat(cluster.isSealed(segmentId)).isFalse();
    assertThat(first.getReplication().listBlockedRecoveries())
        .singleElement()
        .matches(blockedRecovery ->
            blockedRecovery.awaitedBrokerIds().isEmpty()
                && blockedRecovery.lostBrokerIds().size() > 1);

    assertThat(sealUncleanly().isSuccess()).isTrue();
    SegmentInfo sealed = cluster.getShard().listSegments(rangeId).getFirst();
    assertThat(sealed.getUnclean()).isTrue();
    assertThat(sealed.getEndOffset()).isEqualTo(1);
    assertThat(first.getReplication().listBlockedRecoveries()).isEmpty();
  }

  /** The seal that would list the second copy of a two-replica segment never reaches the shard. */
  @Test
  void uncleanSealKeepsUnlistedCopyOfTwoReplicaSegment() {
    second.killAndMarkDead();
    cluster.awaitSeal(segmentId);
    assertThat(appendToCurrentLeader(1).getValue()).isEqualTo(1);
    assertThat(cluster.listReplicaIds(rangeId)).containsExactly(0, 1);
    SegmentId twoReplicaSegmentId = cluster.getActiveSegmentId(rangeId);
    cluster.getShard().setAccess(first.getId(), TestShard.Access.UNREACHABLE);
    leader.kill();
    second.restart();
    cluster.runUntil(() -> second.getStoredEndOffset(twoReplicaSegmentId) == 2);
    first.kill();
    List.of(leader, first).forEach(TestBroker::declareLost);

    Result<Empty> result =
        cluster
            .getSimulator()
            .awaitResult(
                callback -> second.getReplication().sealUncleanly(twoReplicaSegmentId, callback));

    assertThat(result).matches(Result::isSuccess);
    SegmentInfo sealed = cluster.getShard().listSegments(rangeId).get(1);
    assertThat(sealed.getEndOffset()).isEqualTo(2);
    assertThat(sealed.getReplicas(2).getBrokerId()).isEqualTo(second.getId());
    assertThat(sealed.getCompleteReplicaMask()).isEqualTo(0b100);
  }

  private Result<Empty> sealUncleanly() {
    return cluster
        .getSimulator()
        .awaitResult(callback -> first.getReplication().sealUncleanly(segmentId, callback));
  }
}
