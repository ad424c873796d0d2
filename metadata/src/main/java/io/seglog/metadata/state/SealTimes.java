package io.seglog.metadata.state;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.shard.CommandBatch;
import org.jspecify.annotations.Nullable;

/**
 * Corrects seal times that lie in the future. A seal gets one from a wrong clock if another voter
 * does not answer, and it would stop the retention of its range. The same holds for the time of a
 * compaction pass, and its tombstones.
 */
public final class SealTimes {
  private final TopicTable topics;

  /** No seal time is lowered below this, even if all clocks are set back. */
  private long passedMillis;

  /** An upper bound on all seal times, or null if it must be computed. No command reads it. */
  private @Nullable Long maxSealMillis;

  SealTimes(TopicTable topics, long passedMillis) {
    this.topics = topics;
    this.passedMillis = passedMillis;
  }

  /** Returns by how much a command with the time {@code nowMillis} may lower a seal time. */
  public long computeExcessMillis(long nowMillis) {
    if (maxSealMillis == null) {
      long[] maxMillis = {0};
      visitChains((topic, rangeIndex, chain) -> {
        long tombstoneMillis = topic.getRange(rangeIndex).getCompaction().getTombstoneMillis();
        maxMillis[0] =
            Math.max(maxMillis[0], Math.max(chain.computeMaxSealMillis(), tombstoneMillis));
      });
      maxSealMillis = maxMillis[0];
    }
    return maxSealMillis - Math.max(nowMillis, passedMillis);
  }

  long getPassedMillis() {
    return passedMillis;
  }

  void recordBatch(CommandBatch batch, CommandContext context) {
    if (context.version() >= ShardState.SEAL_TIME_COMMAND_VERSION) {
      passedMillis = Math.max(passedMillis, context.earliestMillis());
    }
    if (maxSealMillis != null
        && batch.getCommandsList().stream()
            .anyMatch(command ->
                command.getOperation().getSealAndOpen().hasSeal()
                    || command.getOperation().hasCommitCompaction())) {
      maxSealMillis = Math.max(maxSealMillis, context.timeMillis());
    }
  }

  Result<Reply> limitSealTimes(CommandContext context) {
    long limitMillis = Math.max(context.timeMillis(), passedMillis);
    visitChains((topic, rangeIndex, chain) -> {
      boolean limitedTombstoneTime = limitTombstoneTime(topic.getRange(rangeIndex), limitMillis);
      if (chain.limitSealTimes(limitMillis) || limitedTombstoneTime) {
        context.reportRangeExpiry(topic, rangeIndex);
      }
    });
    maxSealMillis = limitMillis;
    return Reply.EMPTY;
  }

  private static boolean limitTombstoneTime(Range range, long limitMillis) {
    if (range.getCompaction().getTombstoneMillis() <= limitMillis) {
      return false;
    }
    range.setCompaction(range.getCompaction().toBuilder().setTombstoneMillis(limitMillis).build());
    return true;
  }

  private interface ChainVisitor {
    void visitChain(Topic topic, int rangeIndex, SegmentChain chain);
  }

  private void visitChains(ChainVisitor visitor) {
    for (Topic topic : topics.listTopics()) {
      for (int index = 0; index < topic.getRangeCount(); index++) {
        SegmentChain chain = topic.getRange(index).getChain();
        if (chain != null) {
          visitor.visitChain(topic, index, chain);
        }
      }
    }
  }
}
