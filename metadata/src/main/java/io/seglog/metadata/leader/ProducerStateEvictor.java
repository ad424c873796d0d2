package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.Range;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.EvictProducerState;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * While a shard's producer state is restricted, discards that of the ranges that have stayed idle
 * for the minimum retention. It counts ticks, so a wrong wall clock evicts nothing early.
 */
final class ProducerStateEvictor {
  private final TopicTable topics;
  private final RangeBudget budget;
  private final CommandProposer proposer;
  private final LongAdder evictionCount;
  private List<EvictProducerState> candidates = List.of();
  private int remainingSeconds;

  ProducerStateEvictor(
      ShardContext context, TopicTable topics, RangeBudget budget, CommandProposer proposer) {
    this.topics = topics;
    this.budget = budget;
    this.proposer = proposer;
    evictionCount =
        context.registerCounter(
            "shard_producer_state_evictions",
            "Topics whose idle ranges lost their producer state early, to free shard memory.");
  }

  /** Must run once per second. */
  void runTick() {
    if (!budget.isProducerStateRestricted()) {
      candidates = List.of();
      remainingSeconds = 0;
    } else if (remainingSeconds-- == 0) {
      candidates.forEach(this::proposeEviction);
      remainingSeconds = Range.MIN_PRODUCER_RETENTION_SECONDS;
      candidates =
          topics.listTopics().stream()
              .map(ProducerStateEvictor::selectIdleRanges)
              .filter(eviction -> eviction.getRangesCount() > 0)
              .toList();
    }
  }

  private void proposeEviction(EvictProducerState eviction) {
    evictionCount.increment();
    proposer.proposeCommand(
        OperationClass.REPLICA_CHANGE,
        Command.newBuilder().setEvictProducerState(eviction).build(),
        _ -> {});
  }

  private static EvictProducerState selectIdleRanges(Topic topic) {
    var eviction = EvictProducerState.newBuilder().setTopicId(topic.getId().toKey());
    for (int index = 0; index < topic.getRangeCount(); index++) {
      Range range = topic.getRange(index);
      if (range.isIdle() && range.getProducerStateBytes() > 0) {
        eviction.addRangesBuilder().setRangeIndex(index).setExpectedEpoch(range.getEpoch());
      }
    }
    return eviction.build();
  }
}
