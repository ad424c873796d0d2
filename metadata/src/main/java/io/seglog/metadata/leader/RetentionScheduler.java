package io.seglog.metadata.leader;

import io.seglog.metadata.operation.OperationClass;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.shard.Command;
import io.seglog.runtime.Cancellable;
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

  private final ShardContext context;
  private final CommandProposer proposer;
  private final LongAdder runCount;
  private final DueQueue<TopicId> dueTopics = new DueQueue<>();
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
    dueTopics.scheduleKey(topicId, dueMillis);
  }

  void cancelTopic(TopicId topicId) {
    dueTopics.cancelKey(topicId);
  }

  /** Proposes the due topics, and runs again if more are due before the caller's next tick. */
  void runTick(long tickNanos) {
    rerunTimer.cancel();
    proposeDueTopics();
    long remainingNanos = tickNanos - RERUN_DELAY_NANOS;
    if (remainingNanos > 0
        && dueTopics.hasDueKey(
            proposer.getClock().getEarliestMillis()
                + TimeUnit.NANOSECONDS.toMillis(remainingNanos))) {
      rerunTimer =
          context.getEventLoop().schedule(RERUN_DELAY_NANOS, () -> runTick(remainingNanos));
    }
  }

  void close() {
    rerunTimer.cancel();
  }

  private void proposeDueTopics() {
    if (dueTopics.isEmpty()) {
      return;
    }
    proposer.getClock().sampleIfDue();
    long nowMillis = proposer.getClock().getEarliestMillis();
    while (proposer.getClock().hasBounds()
        && pendingCommandCount < MAX_PENDING_COMMAND_COUNT
        && dueTopics.hasDueKey(nowMillis)) {
      TopicId topicId = dueTopics.removeFirstKey();
      pendingCommandCount++;
      runCount.increment();
      proposer.proposeCommand(
          OperationClass.TOPIC_CHANGE,
          Command.newBuilder().setApplyRetention(topicId.toKey()).build(),
          result -> {
            pendingCommandCount--;
            if (result.isFailure() && Failures.isRetryable(result.getFailure())) {
              scheduleTopic(topicId, nowMillis + 1);
            }
          });
    }
  }
}
