package io.seglog.client.group;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Selects the start of a range that has no committed offset. {@code LATEST} applies only to the
 * ranges that existed when the group began to read their topic: a later range takes appends before
 * it is assigned, and starting at its end would skip them. Not thread-safe.
 */
final class InitialPositions {
  private static final CompletableFuture<TopicInfo> NO_TOPIC =
      CompletableFuture.completedFuture(TopicInfo.getDefaultInstance());

  private final Admin admin;
  private final GroupAdmin groupAdmin;
  private final GroupConsumerConfig config;

  /** Each topic as of this member's start, with the ranges to which {@code LATEST} applies. */
  private final Map<String, CompletableFuture<TopicInfo>> initialTopics = new HashMap<>();

  InitialPositions(Admin admin, GroupAdmin groupAdmin, GroupConsumerConfig config) {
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
                    initial.getTopicId().equals(current.getTopicId())
                            && range.index() < initial.getRoutesCount()
                        ? StartPosition.LATEST
                        : StartPosition.EARLIEST);
  }

  private boolean startsAtLatest() {
    return config.initialPosition().equals(StartPosition.LATEST);
  }

  private CompletableFuture<TopicInfo> getInitialTopic(String topic) {
    return initialTopics.compute(
        topic,
        (_, previous) ->
            previous == null || previous.isCompletedExceptionally()
                ? fetchInitialTopic(topic)
                : previous);
  }

  /** Every start at {@code LATEST} is committed, so a range without an offset was added later. */
  private CompletableFuture<TopicInfo> fetchInitialTopic(String topic) {
    return groupAdmin
        .fetchOffsets(config.group(), topic)
        .thenCompose(offsets -> offsets.isEmpty() ? admin.lookupTopic(topic) : NO_TOPIC)
        .exceptionallyCompose(cause ->
            cause.getCause() instanceof SeglogException e && e.getCode() == ErrorCode.UNKNOWN_TOPIC
                ? NO_TOPIC
                : CompletableFuture.failedFuture(cause));
  }
}
