package io.seglog.client.group;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Selects the start of a range that has no committed offset. {@code LATEST} applies only to the
 * ranges that existed when the group began to read their topic: a later range takes appends before
 * it is assigned, and starting at its end would skip them. Not thread-safe.
 */
final class InitialPositions {
  /** The ranges that {@code start} counts begin at {@code position}. */
  private record InitialTopic(TopicKey topicId, GroupStart start, StartPosition position) {}

  private static final InitialTopic NO_TOPIC =
      new InitialTopic(TopicKey.getDefaultInstance(), new GroupStart(0, 0), StartPosition.EARLIEST);

  private final Admin admin;
  private final GroupAdmin groupAdmin;
  private final GroupConsumerConfig config;
  private final long startMillis;

  /** Each topic as of this member's start, with the ranges to which {@code LATEST} applies. */
  private final Map<String, CompletableFuture<InitialTopic>> initialTopics = new HashMap<>();

  InitialPositions(
      Admin admin, GroupAdmin groupAdmin, GroupConsumerConfig config, long startMillis) {
    this.startMillis = startMillis;
    this.admin = admin;
    this.groupAdmin = groupAdmin;
    this.config = config;
    if (startsAtLatest()) {
      config.topics().forEach(topic -> initialTopics.put(topic, fetchInitialTopic(topic)));
    }
  }

  /** Returns the initial position of each current range of {@code topic}. */
  CompletableFuture<Function<TopicRange, StartPosition>> findPositions(String topic) {
    if (!startsAtLatest()) {
      return CompletableFuture.completedFuture(_ -> config.initialPosition());
    }
    return getInitialTopic(topic)
        .thenCombine(
            admin.lookupTopic(topic),
            (initial, current) ->
                range ->
                    initial.topicId().equals(current.getTopicId())
                            && range.index() < initial.start().rangeCount()
                        ? initial.position()
                        : StartPosition.EARLIEST);
  }

  /** Returns the starts that this member's commits must store, by topic id. */
  Map<TopicKey, GroupStart> getGroupStarts() {
    var starts = new HashMap<TopicKey, GroupStart>();
    for (CompletableFuture<InitialTopic> topic : initialTopics.values()) {
      if (topic.state() == Future.State.SUCCESS) {
        starts.put(topic.resultNow().topicId(), topic.resultNow().start());
      }
    }
    return starts;
  }

  private boolean startsAtLatest() {
    return config.initialPosition().equals(StartPosition.LATEST);
  }

  private CompletableFuture<InitialTopic> getInitialTopic(String topic) {
    return initialTopics.compute(
        topic,
        (_, previous) ->
            previous == null || previous.isCompletedExceptionally()
                ? fetchInitialTopic(topic)
                : previous);
  }

  /** The lookup is first, so it counts no range that was added after the group's first commit. */
  private CompletableFuture<InitialTopic> fetchInitialTopic(String topic) {
    return admin
        .lookupTopic(topic)
        .thenCompose(info ->
            groupAdmin
                .fetchOffsetsResponse(config.group(), topic)
                .thenApply(
                    response -> selectInitialTopic(info, response.getTopics(0).getOffsetsList())))
        .exceptionallyCompose(cause ->
            cause.getCause() instanceof SeglogException e && e.getCode() == ErrorCode.UNKNOWN_TOPIC
                ? CompletableFuture.completedFuture(NO_TOPIC)
                : CompletableFuture.failedFuture(cause));
  }

  /** If the group has offsets but no stored start, any other range may have been added later. */
  private InitialTopic selectInitialTopic(TopicInfo topic, List<CommittedOffset> offsets) {
    if (offsets.stream().allMatch(offset -> offset.getOffset() < 0)) {
      return new InitialTopic(
          topic.getTopicId(),
          new GroupStart(topic.getRoutesCount(), startMillis),
          StartPosition.LATEST);
    }
    return GroupStart.findEarliest(offsets)
        .filter(start -> start.hasRangeOutside(offsets))
        .map(start ->
            new InitialTopic(
                topic.getTopicId(), start, StartPosition.ofTimestamp(start.timeMillis())))
        .orElse(NO_TOPIC);
  }
}
