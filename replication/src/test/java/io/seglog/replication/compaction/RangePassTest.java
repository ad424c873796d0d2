package io.seglog.replication.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.CompactionPass;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.testing.TestBroker;
import io.seglog.replication.testing.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangePassTest {
  private static final long GAP_END_OFFSET = 1L << 40;

  private final TestCluster cluster = new TestCluster(3);

  /** The resumed pass would fail at once, count as overtaken, and be resumed indefinitely. */
  @Test
  void refusesResumeIfOnlyEmptySegmentOfUncleanSealRemainsWithinIndex() {
    List<SegmentInfo> segments =
        List.of(
            createSegment(0, 10),
            createSegment(10, 10),
            createSegment(GAP_END_OFFSET, GAP_END_OFFSET + 1));
    CompactionPass pass = CompactionPass.newBuilder().setEndOffset(GAP_END_OFFSET + 1).build();
    TopicConfig config = TopicConfig.getDefaultInstance();
    var rangePass =
        new RangePass(createContext(), cluster.createRange(), config, pass, segments, (_, _) -> {});
    assertThat(rangePass.isOvertaken(10)).isTrue();

    assertThat(rangePass.tryResumePass(config, pass, segments.subList(1, 3))).isFalse();
  }

  private static SegmentInfo createSegment(long baseOffset, long endOffset) {
    return SegmentInfo.newBuilder().setBaseOffset(baseOffset).setEndOffset(endOffset).build();
  }

  private CompactionContext createContext() {
    TestBroker broker = cluster.getBroker(0);
    DataLoopContext loop = broker.getContext();
    return new CompactionContext(
        loop,
        /* reader= */ null,
        new CompactionResources(
            broker.getMachine().getProcess(), loop.environment(), loop.settings()),
        loop.environment().metrics());
  }
}
