package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static io.seglog.metadata.TestOperations.buildTrim;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.StartCompaction;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionCommandsTest {
  private final TestShard shard = new TestShard();

  /** Sealed segments with the epochs 1 to 40, of 10 offsets each. They take two pages. */
  private final RangeId rangeId = shard.createRange(40, "cleanup.policy=compact");

  @Test
  void replacesInputsOnceAndSurvivesSnapshot() {
    int outputEpoch = startPass().getOutputEpoch();
    assertThat(isDeletable(outputEpoch)).isFalse();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(commitOutput(outputEpoch, 2, 35)).matches(Result::isSuccess);
      shard.restoreFromSnapshot();
    }

    assertThat(shard.deletedSegments)
        .extracting(SegmentId::epoch)
        .isEqualTo(IntStream.rangeClosed(2, 35).boxed().toList());
    List<SegmentInfo> segments =
        shard.listSegments(rangeId, ListSegments.newBuilder()).getSegmentsList();
    assertThat(segments)
        .extracting(SegmentInfo::getEpoch)
        .containsExactly(1, outputEpoch, 36, 37, 38, 39, 40, 41);
    assertThat(segments.get(1))
        .extracting(
            SegmentInfo::getFirstEpoch, SegmentInfo::getBaseOffset, SegmentInfo::getEndOffset)
        .containsExactly(2, 10L, 350L);
    assertThat(IntStream.of(2, 35)).allMatch(this::isDeletable);
    assertThat(IntStream.of(1, 36, outputEpoch, outputEpoch - 1)).noneMatch(this::isDeletable);
  }

  @Test
  void tellsLateSealNoEndRatherThanThatOfTheOutput() {
    commitOutput(startPass().getOutputEpoch(), 1, 3);
    assertThat(
            shard
                .executeOperation(buildSealAndOpen(rangeId, 2, buildSeal(20), List.of()))
                .getValue()
                .getRange()
                .hasAppliedEndOffset())
        .isFalse();
    assertThat(
            shard
                .executeOperation(buildSealAndOpen(rangeId, 3, buildSeal(30), List.of()))
                .getValue()
                .getRange()
                .getAppliedEndOffset())
        .isEqualTo(30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"newer pass", "trim", "policy change"})
  void refusesOutputAfter(String event) {
    int outputEpoch = startPass().getOutputEpoch();
    switch (event) {
      case "newer pass" -> assertThat(startPass().getOutputEpoch()).isLessThan(outputEpoch);
      case "trim" -> shard.executeOperation(buildTrim(rangeId, 10));
      default ->
          shard.executeOperation(buildAlter(rangeId.getTopicId(), 1, 0, "cleanup.policy=delete"));
    }
    assertFailure(commitOutput(outputEpoch, 1, 3), ErrorCode.STALE_EPOCH);
    assertThat(isDeletable(outputEpoch)).isTrue();
    assertThat(isDeletable(2)).isFalse();
  }

  private CompactionPass startPass() {
    var request =
        StartCompaction.newBuilder()
            .setRange(rangeId.toKey())
            .setCompactor(TestShard.REPLICAS.getFirst())
            .setMaxEndOffset(400);
    return shard
        .executeOperation(Operation.newBuilder().setStartCompaction(request).build())
        .getValue()
        .getCompactionPass();
  }

  private Result<OperationResult> commitOutput(
      int outputEpoch, int firstInputEpoch, int lastInputEpoch) {
    var output =
        CommitCompaction.newBuilder()
            .setRange(rangeId.toKey())
            .setOutputEpoch(outputEpoch)
            .setFirstInputEpoch(firstInputEpoch)
            .setLastInputEpoch(lastInputEpoch)
            .addAllReplicas(TestShard.REPLICAS);
    return shard.executeOperation(Operation.newBuilder().setCommitCompaction(output).build());
  }

  private boolean isDeletable(int epoch) {
    var request =
        CheckReplica.newBuilder()
            .setSegment(new SegmentId(rangeId, epoch).toKey())
            .setBroker(TestShard.REPLICAS.getFirst());
    return shard
        .executeOperation(Operation.newBuilder().setCheckReplica(request).build())
        .getValue()
        .getReplicaStatus()
        .getDeletable();
  }
}
