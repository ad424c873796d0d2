package io.seglog.metadata.leader;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildGetRange;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildTrim;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.runtime.config.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One shard whose budget is about 19 KiB. */
class RangeBudgetTest {
  private MetadataCluster cluster =
      new MetadataCluster(
          1, 3, 1, Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "16KiB"));
  private TopicId topicId = cluster.createTopic("t", 4);

  @Test
  void limitsProducersOfEachRangeAboveHalfOfTheBudget() {
    assertThat(sealWithProducerState(0, 4000).getValue().getMaxProducerCount()).isZero();

    assertThat(sealWithProducerState(1, 8000).getValue().getMaxProducerCount()).isBetween(40, 60);
    assertThat(getRange(2).getMaxProducerCount()).isBetween(40, 60);
  }

  @Test
  void keepsTheLargestProducerStateThroughRestarts() {
    int sizeBytes = OperationValidator.MAX_SEAL_BYTES - 1000;
    assertThat(sealWithProducerState(0, sizeBytes).isSuccess()).isTrue();

    List.copyOf(cluster.brokers).forEach(cluster::restartBroker);

    assertThat(getRange(0).getProducerState().size()).isEqualTo(sizeBytes);
  }

  @Test
  void refusesLargeProducerStateUntilIdleStateIsEvicted() {
    sealWithProducerState(0, 20_000);

    assertFailure(sealWithProducerState(1, 8000), ErrorCode.RANGE_UNAVAILABLE);
    assertThat(cluster.sumMetric("shard_full_leaders")).isEqualTo(1);
    assertThat(sealWithProducerState(2, 100).isSuccess()).isTrue();
    cluster.runForSeconds(570);
    assertThat(getRange(0).getProducerState().size()).isEqualTo(20_000);
    cluster.runForSeconds(60);

    assertThat(getRange(0).getProducerState().size()).isZero();
    assertThat(sealWithProducerState(1, 8000).isSuccess()).isTrue();
  }

  @Test
  void evictsIdleProducerStateWhileVoterRefusesSegmentsForMemory() {
    cluster = new MetadataCluster(1, 3, 1, Settings.DEFAULTS);
    topicId = cluster.createTopic("t", 1);
    sealWithProducerState(0, 300_000);

    cluster
        .brokers
        .getFirst()
        .membership
        .setLocalLoad(
            BrokerLoad.newBuilder().setMemoryExhausted(true).setRefusesSegments(true).build());
    cluster.runForSeconds(630);

    assertThat(getRange(0).getProducerState().size()).isZero();
  }

  @Test
  void keepsProducerStateOfRangeThatWasWrittenWithinTheMinimumRetention() {
    sealWithProducerState(0, 12_000);
    cluster.runForSeconds(300);
    sealWithProducerState(0, 12_000);
    cluster.runForSeconds(330);

    assertThat(cluster.sumMetric("shard_producer_state_evictions")).isEqualTo(1);
    assertThat(getRange(0).getProducerState().size()).isEqualTo(12_000);
  }

  @Test
  void restrictsLongChainAndOpensNoSegmentAtTheBudgetUntilItIsTrimmed() {
    RangeState state = openSegment(0).getValue();
    for (int endOffset = 1; endOffset < 1000 && state.hasActiveSegment(); endOffset++) {
      state =
          cluster
              .rollRange(
                  topicId.getRangeId(0), state.getEpoch(), buildSeal(endOffset), cluster.brokers)
              .getValue();
    }

    assertThat(state.getSealedEndOffset()).isBetween(380L, 420L);
    assertThat(state.getRequiresFullSegments()).isTrue();
    assertThat(getRange(1).getRequiresFullSegments()).isFalse();
    assertFailure(openSegment(1), ErrorCode.RANGE_UNAVAILABLE);
    cluster.executeOperation(buildTrim(topicId.getRangeId(0), 300));
    assertThat(openSegment(1).getValue().hasActiveSegment()).isTrue();
  }

  private RangeState getRange(int index) {
    return cluster.executeOperation(buildGetRange(topicId.getRangeId(index))).getValue().getRange();
  }

  private Result<RangeState> openSegment(int index) {
    RangeState state = getRange(index);
    return state.hasActiveSegment()
        ? Result.ofValue(state)
        : cluster.rollRange(topicId.getRangeId(index), state.getEpoch(), null, cluster.brokers);
  }

  private Result<RangeState> sealWithProducerState(int index, int sizeBytes) {
    RangeState state = openSegment(index).getValue();
    Seal seal =
        buildSeal(state.getSealedEndOffset() + 1).toBuilder()
            .setProducerState(ByteString.copyFrom(new byte[sizeBytes]))
            .setProducerStateLifetimeMillis(TimeUnit.DAYS.toMillis(1))
            .build();
    return cluster.rollRange(topicId.getRangeId(index), state.getEpoch(), seal, List.of());
  }
}
