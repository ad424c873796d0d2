package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.RangeState;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append waits for a deferrable operation, so the shard executes two copies of it. */
final class DeferrableOperationTest {
  private final TestCluster cluster = new TestCluster(3);
  private final TestBroker leader = cluster.getBroker(0);
  private final RangeId rangeId = cluster.createRange();

  /** The deferrable copy executes before the other one, just after it, or after a later roll. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 1500})
  void appliesOneCopyOfSeal(int delayMillis) {
    leader.awaitAppend(rangeId, createBatch(0));
    cluster.runForMillis(15_000);
    cluster.getShard().setDeferrableDelay(Duration.ofMillis(delayMillis));
    leader.fenceSegment(cluster.getActiveSegmentId(rangeId));
    cluster.runUntil(() -> cluster.getShard().getDeferrableSealCount() == 1);

    appendPromptly(1);
    leader.getReplication().rollRange(rangeId, new RollTarget(leader.getId(), List.of()));
    cluster.runForMillis(100);
    appendPromptly(2);
    RangeState expectedState = cluster.getShard().getRange(rangeId);
    cluster.runForMillis(2000);

    assertThat(cluster.getShard().getRange(rangeId)).isEqualTo(expectedState);
    appendPromptly(3);
    assertThat(cluster.readLabels(rangeId)).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void ignoresLateCopyOfRead() {
    cluster.getShard().setDeferrableDelay(Duration.ofMillis(1500));
    var loads = new ArrayList<Result<LeaderRange>>();
    leader.getReplication().getRangeLeaders().loadRange(rangeId, loads::add);

    appendPromptly(0);
    int expectedEpoch = cluster.getShard().getRange(rangeId).getEpoch();
    cluster.runForMillis(2000);
    appendPromptly(1);

    assertThat(loads).singleElement().matches(Result::isSuccess);
    assertThat(cluster.getShard().getRange(rangeId).getEpoch()).isEqualTo(expectedEpoch);
  }

  private void appendPromptly(int sequence) {
    List<Result<Long>> results = leader.startAppend(rangeId, createBatch(sequence));
    cluster.runForMillis(100);
    assertThat(results).singleElement().extracting(Result::getValue).isEqualTo((long) sequence);
  }
}
