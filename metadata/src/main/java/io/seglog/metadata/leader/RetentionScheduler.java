package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.state.Expiry;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.shard.Command;
import io.seglog.runtime.Cancellable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Proposes retention for each topic when its earliest expiry is due. A due time may be too early,
 * which costs one command that reports the right one.
 */
final class RetentionScheduler {
  private static final int MAX_PENDING_COMMAND_COUNT = 4096;

  /** Bounds the delay of a deletion, and with it the disk use of topics with a short retention. */
  private static final long RERUN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record DueTopic(long dueMillis, TopicId topicId) {}

  private final ShardContext context;
  private final CommandProposer proposer;
  private final LongAdder runCount;
  private final Map<TopicId, DueTopic> entriesByTopic = new HashMap<>();
  private final NavigableSet<DueTopic> entriesByTime =
      new TreeSet<>(Comparator.comparingLong(DueTopic::dueMillis).thenComparing(DueTopic::topicId));
  private int pendingCommandCount;
  private Cancellable rerunTimer = () -> {};

  RetentionScheduler(ShardContext context, CommandProposer proposer) {
    this.context = context;
    this.proposer = proposer;
    runCount =
        context.registerCounter(
            "topic_retention_runs", "Retention commands proposed, each for one topic.");
  }

  /** Lowers the topic's due time to {@code dueMillis}. */
  void scheduleTopic(TopicId topicId, long dueMillis) {
    DueTopic current = entriesByTopic.get(topicId);
    if (dueMillis < (current == null ? Expiry.NEVER : current.dueMillis())) {
      cancelTopic(topicId);
      var entry = new DueTopic(dueMillis, topicId);
      entriesByTopic.put(topicId, entry);
      entriesByTime.add(entry);
    }
  }

  void cancelTopic(TopicId topicId) {
    DueTopic entry = entriesByTopic.remove(topicId);
    if (entry != null) {
      entriesByTime.remove(entry);
    }
  }

  /** Proposes the due topics, and runs again if more are due before the caller's next tick. */
  void runTick(long tickNanos) {
    rerunTimer.cancel();
    proposeDueTopics();
    long remainingNanos = tickNanos - RERUN_DELAY_NANOS;
    if (remainingNanos > 0
        && !entriesByTime.isEmpty()
        && entriesByTime.first().dueMillis()
            <= proposer.getClock().getEarliestMillis()
                + TimeUnit.NANOSECONDS.toMillis(remainingNanos)) {
      rerunTimer =
          context.getEventLoop().schedule(RERUN_DELAY_NANOS, () -> runTick(remainingNanos));
    }
  }

  void close() {
    rerunTimer.cancel();
  }

  private void proposeDueTopics() {
    if (entriesByTime.isEmpty()) {
      return;
    }
    proposer.getClock().sampleIfDue();
    long nowMillis = proposer.getClock().getEarliestMillis();
    while (proposer.getClock().hasBounds()
        && pendingCommandCount < MAX_PENDING_COMMAND_COUNT
        && !entriesByTime.isEmpty()
        && entriesByTime.first().dueMillis() <= nowMillis) {
      DueTopic entry = entriesByTime.first();
      cancelTopic(entry.topicId());
      pendingCommandCount++;
      runCount.increment();
      proposer.proposeCommand(
          OperationClass.TOPIC_CHANGE,
          Command.newBuilder().setApplyRetention(entry.topicId().toKey()).build(),
          result -> {
            pendingCommandCount--;
            if (result.isFailure() && Failures.isRetryable(result.getFailure())) {
              scheduleTopic(entry.topicId(), nowMillis + 1);
            }
          });
    }
  }
}
