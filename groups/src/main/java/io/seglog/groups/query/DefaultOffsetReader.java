package io.seglog.groups.query;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Completes one fetch's response with the positions that the coordinator prescribes for ranges
 * without a commit. None is below its range's start offset, where a Kafka consumer would apply
 * {@code auto.offset.reset}.
 */
public final class DefaultOffsetReader {
  private static final int MAX_CONCURRENT_RANGE_COUNT = 64;

  private final ShardAccess shards;
  private final ConcurrencyLimiter limiter;

  public DefaultOffsetReader(ShardAccess shards) {
    this.shards = shards;
    limiter = new ConcurrencyLimiter(shards.environment().eventLoop(), MAX_CONCURRENT_RANGE_COUNT);
  }

  /** Covers the ranges in {@code indexesByTopic}. A failed read fails only its topic. */
  public void addDefaultOffsets(
      GroupOffsetsResponse offsets,
      Map<String, Set<Integer>> indexesByTopic,
      Consumer<GroupOffsetsResponse> callback) {
    FanOut.<TopicOffsets, TopicOffsets>collectValues(
        offsets.getTopicsList(),
        (topic, done) ->
            completeTopic(topic, indexesByTopic.getOrDefault(topic.getTopic(), Set.of()), done),
        topics -> callback.accept(offsets.toBuilder().clearTopics().addAllTopics(topics).build()));
  }

  private void completeTopic(
      TopicOffsets topic, Set<Integer> requestedIndexes, Consumer<TopicOffsets> callback) {
    TopicOffsets.Builder response = topic.toBuilder();
    FanOut.<Integer, Integer>collectValues(
        selectIndexes(topic, requestedIndexes),
        (index, rangeCallback) ->
            limiter.submitTask(
                done -> addOffset(response, index, () -> done.accept(index)), rangeCallback),
        _ -> callback.accept(response.build()));
  }

  /**
   * A leader with outdated metadata can assign an absent range. Its owner must get no position:
   * Java retries the refused commit before each join, for {@code max.poll.interval.ms}.
   */
  private static List<Integer> selectIndexes(TopicOffsets topic, Set<Integer> requestedIndexes) {
    var indexes = new TreeSet<Integer>();
    for (int index : requestedIndexes) {
      if (topic.containsResumeOffsetsByIndex(index)
          || (topic.getStartsAtFirstRecord() && index >= 0 && index < topic.getRangeCount())) {
        indexes.add(index);
      }
    }
    topic.getOffsetsList().forEach(offset -> indexes.remove(offset.getRangeIndex()));
    return List.copyOf(indexes);
  }

  private void addOffset(TopicOffsets.Builder topic, int index, Runnable callback) {
    if (topic.hasFailure()) {
      callback.run(); // Each further read could take its whole timeout.
      return;
    }
    shards.readFirstSegment(
        TopicId.fromKey(topic.getTopicId()).getRangeId(index).toKey(),
        result -> {
          if (result.isSuccess()) {
            long resumeOffset = topic.getResumeOffsetsByIndexOrDefault(index, 0);
            topic
                .addOffsetsBuilder()
                .setRangeIndex(index)
                .setOffset(Math.max(resumeOffset, result.getValue().getStartOffset()));
          } else {
            topic.setFailure(result.getFailure());
          }
          callback.run();
        });
  }
}
