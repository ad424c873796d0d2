package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static io.seglog.metadata.TestOperations.buildTrim;
import static io.seglog.metadata.state.TestShard.REPLICAS;
import static io.seglog.metadata.state.TestShard.createReplicas;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.ReplicaStatus;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.MoveLeaders;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeCommandsTest {
  private final TestShard shard = new TestShard();

  /**
   * Guards against this: two records of a segment's length disagree, and readers see a duplicate.
   */
  @Test
  void reportsAppliedEndToEveryCompetingSeal() {
    RangeId rangeId = shard.createRange(0);
    shard.rollRange(rangeId, buildSeal(12), createReplicas(2, 3, 4));
    shard.rollRange(rangeId, buildSeal(12), REPLICAS);
    RangeState current = shard.rollRange(rangeId, buildSeal(30), REPLICAS);

    for (int epoch : new int[] {1, 2}) {
      RangeState loser = sealAtEpoch(rangeId, epoch, 15);
      assertThat(loser.getAppliedEndOffset()).isEqualTo(12);
      assertThat(loser.getActiveSegment()).isEqualTo(current.getActiveSegment());
    }
    assertThat(current.getActiveSegment().getBaseOffset()).isEqualTo(30);
    assertThat(current.getActiveSegment().getReplicasList()).isEqualTo(REPLICAS);
    assertThat(shard.deletedSegments).containsExactly(new SegmentId(rangeId, 2));
  }

  @Test
  void omitsAppliedEndOnlyAfterLaterSegmentIsRemoved() {
    RangeId rangeId = shard.createRange(3);
    shard.executeOperation(buildTrim(rangeId, 20));

    assertThat(sealAtEpoch(rangeId, 1, 5).hasAppliedEndOffset()).isFalse();
    assertThat(sealAtEpoch(rangeId, 2, 15).getAppliedEndOffset()).isEqualTo(20);
    assertThat(sealAtEpoch(rangeId, 9, 99).hasAppliedEndOffset()).isFalse();
  }

  @Test
  void rejectsInconsistentSealWithoutEffect() {
    RangeId rangeId = shard.createRange(1);
    RangeState expected = shard.getRange(rangeId);
    Seal withFourthReplica =
        buildSeal(20).toBuilder().setAddedReplica(createReplicas(4).getFirst()).build();

    for (Seal seal : Arrays.asList(null, buildSeal(9), withFourthReplica)) {
      assertFailure(
          shard.executeOperation(buildSealAndOpen(rangeId, 2, seal, REPLICAS)),
          ErrorCode.INVALID_REQUEST);
    }
    assertFailure(
        shard.executeOperation(
            buildSealAndOpen(rangeId.getTopicId().getRangeId(1), 0, null, REPLICAS)),
        ErrorCode.UNKNOWN_RANGE);
    assertThat(shard.getRange(rangeId)).isEqualTo(expected);
  }

  @Test
  void sealsButOpensNothingInMarkedTopic() {
    RangeId rangeId = shard.createRange(0);
    shard.executeOperation(buildDelete(rangeId.getTopicId(), 1));

    RangeState sealed = shard.rollRange(rangeId, buildSeal(5), REPLICAS);

    assertThat(sealed.getAppliedEndOffset()).isEqualTo(5);
    assertThat(sealed.hasActiveSegment()).isFalse();
    assertThat(sealed.getDeleting()).isTrue();
    assertFailure(
        shard.executeOperation(buildSealAndOpen(rangeId, 2, null, REPLICAS)),
        ErrorCode.RANGE_UNAVAILABLE);
  }

  @Test
  void storesEveryFieldOfSealedSegment() {
    RangeId rangeId = shard.createTopic("t", 1).getRangeId(0);
    SegmentInfo active = shard.rollRange(rangeId, null, createReplicas(7, 0)).getActiveSegment();
    shard.timeMillis += 1234;
    Seal seal =
        buildSeal(1L << 40).toBuilder()
            .setMaxTimestamp(-1)
            .setCompleteReplicaMask(0b101)
            .setUnclean(true)
            .setAddedReplica(createReplicas(9).getFirst())
            .build();
    shard.rollRange(rangeId, seal, List.of());

    var expected =
        active.toBuilder()
            .setEndOffset(1L << 40)
            .setSizeBytes(100)
            .setMaxTimestamp(-1)
            .setCompleteReplicaMask(0b101)
            .setUnclean(true)
            .setSealedAtMillis(shard.timeMillis)
            .clearReplicas();
    createReplicas(7, 0, 9)
        .forEach(replica -> expected.addReplicas(replica.toBuilder().clearIncarnation()));
    assertThat(shard.listSegments(rangeId, ListSegments.newBuilder()).getSegmentsList())
        .containsExactly(expected.build());
  }

  @Test
  void keepsGapOfUncleanSealAfterTrimRemovesItsSegment() {
    RangeId rangeId = shard.createTopic("t", 1).getRangeId(0);
    int epoch = shard.rollRange(rangeId, null, REPLICAS).getEpoch();
    RangeState state =
        shard.rollRange(rangeId, buildSeal(90).toBuilder().setUnclean(true).build(), REPLICAS);
    long gapEndOffset = 90L + Segments.MAX_RECORD_COUNT;
    assertThat(state.getAppliedEndOffset()).isEqualTo(90);
    assertThat(state.getActiveSegment().getBaseOffset()).isEqualTo(gapEndOffset);

    shard.restoreFromSnapshot();
    shard.executeOperation(buildTrim(rangeId, 90));
    assertThat(shard.deletedSegments).hasSize(1);

    shard.restoreFromSnapshot();
    assertThat(shard.getRange(rangeId).getSealedEndOffset()).isEqualTo(gapEndOffset);
    // A deposed leader would acknowledge every append below the applied end.
    assertThat(sealAtEpoch(rangeId, epoch, 95).hasAppliedEndOffset()).isFalse();
  }

  @Test
  void findsEveryOffsetAcrossPagesAfterTrim() {
    RangeId rangeId = shard.createRange(150);
    shard.executeOperation(buildTrim(rangeId, 415));

    for (long offset = 415; offset <= 1500; offset += 5) {
      SegmentPage page =
          shard.listSegments(rangeId, ListSegments.newBuilder().setFromOffset(offset).setLimit(1));
      assertThat(page.getSegmentsList())
          .extracting(SegmentInfo::getBaseOffset)
          .containsExactly(offset / 10 * 10);
      assertThat(page.getHasMore()).isEqualTo(offset < 1500);
      assertThat(page.getStartOffset()).isEqualTo(415);
    }
    assertThat(shard.deletedSegments).hasSize(41);
    assertThat(
            shard
                .listSegments(rangeId, ListSegments.newBuilder().setMinTimestamp(1490))
                .getSegmentsList())
        .extracting(SegmentInfo::getBaseOffset)
        .containsExactly(1480L, 1490L, 1500L);
  }

  @Test
  void pagesBackwardWithActiveSegmentOnEachPage() {
    RangeId rangeId = shard.createRange(5);
    var request = ListSegments.newBuilder().setLimit(3);

    SegmentPage newest = shard.listSegments(rangeId, request.setBackwardFromOffset(Long.MAX_VALUE));
    SegmentPage oldest = shard.listSegments(rangeId, request.setBackwardFromOffset(20));

    assertThat(newest.getSegmentsList())
        .extracting(SegmentInfo::getBaseOffset)
        .containsExactly(20L, 30L, 40L, 50L);
    assertThat(newest.getHasMore()).isTrue();
    assertThat(oldest.getSegmentsList())
        .extracting(SegmentInfo::getBaseOffset)
        .containsExactly(0L, 10L, 50L);
    assertThat(oldest.getHasMore()).isFalse();
  }

  @Test
  void trimNeverLowersStartOffsetOrPassesEndOfIdleRange() {
    RangeId rangeId = shard.createRange(1);
    shard.executeOperation(buildTrim(rangeId, 15));
    shard.rollRange(rangeId, buildSeal(20), List.of());

    assertThat(shard.executeOperation(buildTrim(rangeId, 3)).getValue().getStartOffset())
        .isEqualTo(15);
    assertFailure(shard.executeOperation(buildTrim(rangeId, 21)), ErrorCode.OFFSET_OUT_OF_RANGE);
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms=1000,999,0",
    "retention.ms=1000,1000,50",
    "retention.ms=-1,999999999999,0",
    "retention.ms=9223372036854775807,1000,0",
    "retention.bytes=200,0,30",
    "retention.bytes=201,0,20",
    "retention.bytes=0,0,50"
  })
  void removesOnlySealedSegmentsPastRetention(
      String config, long elapsedMillis, long expectedStartOffset) {
    RangeId rangeId = shard.createRange(5, config);

    shard.applyRetentionAfter(elapsedMillis, rangeId.getTopicId());

    assertThat(shard.getRange(rangeId).getStartOffset()).isEqualTo(expectedStartOffset);
    assertThat(shard.getRange(rangeId).getActiveSegment().getBaseOffset()).isEqualTo(50);
    assertThat(shard.deletedSegments).hasSize((int) expectedStartOffset / 10);
  }

  /**
   * Guards against this: a retried batch is stored twice because a roll or retention dropped its
   * producer.
   */
  @Test
  void keepsProducerStateBeyondRetentionAndUnderActiveSegment() {
    RangeId rangeId = shard.createRange(0, "retention.ms=1");
    ByteString producerState = ByteString.copyFromUtf8("state");
    Seal seal =
        buildSeal(5).toBuilder()
            .setProducerState(producerState)
            .setProducerStateLifetimeMillis(1000)
            .build();

    shard.rollRange(rangeId, seal, REPLICAS);
    shard.applyRetentionAfter(5000, rangeId.getTopicId());
    assertThat(shard.getRange(rangeId).getProducerState()).isEqualTo(producerState);

    shard.rollRange(rangeId, seal, List.of());
    shard.applyRetentionAfter(999, rangeId.getTopicId());
    assertThat(shard.getRange(rangeId).getProducerState()).isEqualTo(producerState);

    shard.applyRetentionAfter(1, rangeId.getTopicId());
    assertThat(shard.getRange(rangeId).getProducerState()).isEmpty();
  }

  @Test
  void movesOnlyIdleRangeAtExpectedEpoch() {
    TopicId topicId = shard.createTopic("t", 3);
    shard.rollRange(topicId.getRangeId(0), null, REPLICAS);
    long oldVersion = shard.lookUpTopic("t").getValue().getVersion();
    var moves = MoveLeaders.newBuilder().setTopicId(topicId.toKey());
    int[] expectedEpochs = {1, 5, 0};
    for (int index = 0; index < 3; index++) {
      moves.addMoves(
          MoveLeaders.Move.newBuilder()
              .setRangeIndex(index)
              .setExpectedEpoch(expectedEpochs[index])
              .setLeaderId(9));
    }

    shard.applyCommand(Command.newBuilder().setMoveLeaders(moves));

    TopicInfo topic = shard.lookUpTopic("t").getValue();
    assertThat(topic.getRoutesList()).extracting(Route::getLeaderId).containsExactly(1, 2, 9);
    assertThat(topic.getRoutesList()).extracting(Route::getEpoch).containsExactly(1, 0, 1);
    assertThat(topic.getVersion()).isGreaterThan(oldVersion);
  }

  @Test
  void keepsReplacedReplicaUntilItsReplacementIsComplete() {
    var segmentId = new SegmentId(shard.createRange(2), 2);
    assertThat(
            updateReplica(segmentId, 3, UpdateReplica.newBuilder().setComplete(true))
                .getSegment()
                .getCompleteReplicaMask())
        .isEqualTo(0b111);
    var replacement =
        UpdateReplica.newBuilder()
            .setReplacedStorageId(createReplicas(2).getFirst().getStorageId());

    SegmentInfo replaced = updateReplica(segmentId, 4, replacement).getSegment();
    assertThat(replaced.getReplicasList())
        .extracting(BrokerIdentity::getBrokerId)
        .containsExactly(1, 4, 3);
    assertThat(replaced.getCompleteReplicaMask()).isEqualTo(0b101);
    assertThat(updateReplica(segmentId, 5, replacement).getSegment()).isEqualTo(replaced);

    var completion = UpdateReplica.newBuilder().setComplete(true);
    assertThat(updateReplica(segmentId, 2, completion).getDeletable()).isFalse();
    assertThat(updateReplica(segmentId, 4, completion).getDeletable()).isFalse();
    assertThat(updateReplica(segmentId, 2, completion).getDeletable()).isTrue();
  }

  private ReplicaStatus updateReplica(
      SegmentId segmentId, int brokerId, UpdateReplica.Builder update) {
    update
        .getReplicaBuilder()
        .setSegment(segmentId.toKey())
        .setBroker(createReplicas(brokerId).getFirst());
    return shard
        .executeOperation(Operation.newBuilder().setUpdateReplica(update).build())
        .getValue()
        .getReplicaStatus();
  }

  /** Guards against this: garbage collection deletes a live segment that a listing did not show. */
  @ParameterizedTest
  @CsvSource({"1,1,true", "2,1,false", "2,4,false", "3,1,false", "3,4,false", "4,1,false"})
  void reportsReplicaOfIncompleteSegmentDeletableOnlyIfRemoved(
      int epoch, int brokerId, boolean expectedDeletable) {
    RangeId rangeId = shard.createRange(2);
    shard.executeOperation(buildTrim(rangeId, 10));
    shard.executeOperation(buildDelete(rangeId.getTopicId(), 1));
    BrokerIdentity restarted =
        createReplicas(brokerId).getFirst().toBuilder().setIncarnation(5).build();
    var request =
        CheckReplica.newBuilder()
            .setSegment(new SegmentId(rangeId, epoch).toKey())
            .setBroker(restarted);
    Operation check = Operation.newBuilder().setCheckReplica(request).build();

    assertThat(shard.executeOperation(check).getValue().getReplicaStatus().getDeletable())
        .isEqualTo(expectedDeletable);
    shard.removeTopic(rangeId.getTopicId());
    assertThat(shard.executeOperation(check).getValue().getReplicaStatus().getDeletable()).isTrue();
  }

  private RangeState sealAtEpoch(RangeId rangeId, int epoch, long endOffset) {
    return shard
        .executeOperation(
            buildSealAndOpen(rangeId, epoch, buildSeal(endOffset), createReplicas(5, 6, 7)))
        .getValue()
        .getRange();
  }
}
