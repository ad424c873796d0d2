package io.seglog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.testing.TestBatches;
import io.seglog.replication.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order and the cost of recoveries, when the leader of many quiet ranges goes silent. */
final class LostLeaderTest {
  private static final int RANGE_COUNT = 1000;

  private final TestCluster cluster = new TestCluster(3);
  private final TopicId topicId = cluster.getShard().createTopic(RANGE_COUNT);
  private final List<RangeId> rangeIds =
      IntStream.range(0, RANGE_COUNT).mapToObj(topicId::getRangeId).toList();
  private List<SegmentId> segmentIds = List.of();

  @BeforeEach
  void loseLeader() {
    rangeIds.forEach(id -> cluster.getBroker(0).startAppend(id, TestBatches.createBatch(0)));
    cluster.runForMillis(35_000);
    segmentIds = rangeIds.stream().map(cluster::getActiveSegmentId).toList();
    cluster.getShard().setExtraLatency(Duration.ofMillis(200));
    cluster.getBroker(0).getMachine().cutPower();
  }

  @Test
  void recoversEachSegmentOnceAndOpensNoSuccessor() {
    cluster.runForMillis(3000);
    assertThat(segmentIds).as("a backlog").anyMatch(id -> !cluster.isSealed(id));

    cluster.runForMillis(7000);

    assertThat(segmentIds).allMatch(cluster::isSealed);
    assertThat(cluster.sumMetric("replication_recoveries")).isEqualTo(RANGE_COUNT);
    assertThat(rangeIds).noneMatch(id -> cluster.getShard().getRange(id).hasActiveSegment());
  }

  @Test
  void completesRecoveriesIfOtherFollowerFailsAfterTheLinkFence() {
    cluster.runForMillis(1700);
    List<SegmentId> waitingIds = segmentIds.stream().filter(id -> !cluster.isSealed(id)).toList();
    assertThat(waitingIds).hasSizeGreaterThan(RANGE_COUNT / 2);

    cluster.getBroker(2).getMachine().cutPower();
    cluster.runForMillis(20_000);

    assertThat(waitingIds).allMatch(cluster::isSealed);
    assertThat(rangeIds).allMatch(id -> cluster.getShard().getRange(id).getSealedEndOffset() == 1);
  }

  @Test
  void recoversFirstForReaderBehindTheEndButNotForOneAtTheEnd() {
    cluster.runForMillis(600);
    RangeLeaders leaders = cluster.getBroker(1).getReplication().getRangeLeaders();
    cluster
        .getBroker(1)
        .getContext()
        .environment()
        .eventLoop()
        .execute(() -> {
          leaders.loadRange(rangeIds.get(500), /* offset= */ 0, _ -> {});
          leaders.loadRange(rangeIds.get(501), _ -> {});
          leaders.loadRange(rangeIds.get(502), /* offset= */ 1, _ -> {});
        });

    cluster.runForMillis(600);

    assertThat(segmentIds.stream().filter(cluster::isSealed))
        .containsExactly(segmentIds.get(500), segmentIds.get(501));
  }
}
