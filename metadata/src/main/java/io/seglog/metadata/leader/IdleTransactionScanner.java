package io.seglog.metadata.leader;

import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.message.RangeChangeNotice;
import io.seglog.protocol.message.RangeKey;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.SlicedIteration;
import java.util.List;

/**
 * Makes the leaders of idle ranges with open transactions load them. Only a loaded range ends its
 * transactions, and a leader that has restarted does not know its ranges.
 */
final class IdleTransactionScanner {
  private static final int SCAN_INTERVAL_TICKS = 3;

  private final EventLoop eventLoop;
  private final TopicTable topics;
  private final RangeLeaderAssigner assigner;
  private final ReplicaBatcher<RangeKey> loadRequests;
  private int tickCount;
  private boolean isScanning;

  IdleTransactionScanner(ShardContext context, TopicTable topics, RangeLeaderAssigner assigner) {
    this.topics = topics;
    this.assigner = assigner;
    eventLoop = context.getEventLoop();
    loadRequests =
        ReplicaBatcher.ofNotices(
            context,
            ReplicaMethods.RANGE_CHANGE,
            ranges ->
                RangeChangeNotice.newBuilder().addAllRanges(ranges).setRequiresLoad(true).build());
  }

  void runTick() {
    if (!isScanning
        && topics.getRangeMemory().getIdleTransactionalRangeCount() > 0
        && ++tickCount % SCAN_INTERVAL_TICKS == 0) {
      isScanning = true;
      SlicedIteration.visitItems(
          eventLoop,
          List.copyOf(topics.listTopics()).iterator(),
          this::checkTopic,
          () -> isScanning = false);
    }
  }

  /** Returns the work units that the check took. */
  private int checkTopic(Topic topic) {
    boolean needsLeader = false;
    for (int index = 0; index < topic.getRangeCount() && !topic.isDeleting(); index++) {
      Range range = topic.getRange(index);
      if (range.isIdleWithOpenTransaction()) {
        RangeId rangeId = topic.getId().getRangeId(index);
        needsLeader |= assigner.needsLeader(range, List.of());
        loadRequests.addItem(range.getLeaderId(), rangeId, rangeId.toKey());
      }
    }
    if (needsLeader) {
      assigner.replaceLeaders(topic, List.of(), () -> {});
    }
    return topic.getRangeCount();
  }
}
