package io.seglog.replication;

import static io.seglog.replication.testing.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class DeletedRangeMemoryTest {
  private final TestCluster cluster = new TestCluster(3);
  private final RangeId rangeId = cluster.createRange();
  private final TestBroker leader = cluster.getLeader(rangeId);

  @Test
  void retainsOnlyTheTrafficOfDeletedRange() {
    leader.awaitAppend(cluster.createRange(), createBatch(0));
    leader.awaitAppend(rangeId, createBatch(0));
    // The next visit of a range that has been idle for 5 s is 15 s away.
    cluster.runForMillis(7000);
    var reference = new WeakReference<>(leader.loadRange(rangeId).getValue());

    SegmentId segmentId = cluster.getActiveSegmentId(rangeId);
    cluster.getShard().deleteTopic(rangeId.getTopicId());
    leader.fenceSegment(segmentId);
    cluster.runForMillis(1500);
    System.gc();

    assertThat(leader.getMetric("replication_loaded_ranges")).isOne();
    assertThat(reference.get()).isNull();
    var counters = new ArrayList<TrafficCounter>();
    leader
        .getContext()
        .environment()
        .eventLoop()
        .execute(() -> leader.getContext().traffic().listCounters(counters::addAll));
    cluster.runForMillis(100);
    assertThat(counters).hasSize(2).allMatch(counter -> counter.getAppendBytesPerSecond() > 0);
  }

  @Test
  void countsFenceOfSegmentThatNeverOpened() {
    leader.fenceSegment(new SegmentId(rangeId, 7));
    cluster.runForMillis(100);

    assertThat(leader.getMetric("replication_fenced_ranges")).isOne();
  }
}
