package io.seglog.cli.command;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds the ranges that are added to a topic, without blocking on an unavailable shard. */
final class AddedRangeWatcher {
  static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(1);

  private final Admin admin;
  private TopicInfo topic;
  private CompletableFuture<TopicInfo> lookup;
  private long lookupStartNanos = System.nanoTime();

  AddedRangeWatcher(Admin admin, TopicInfo topic) {
    this.admin = admin;
    this.topic = topic;
    lookup = CompletableFuture.completedFuture(topic);
  }

  /** Returns each added range once, in ascending order. */
  List<TopicRange> pollAddedRanges() {
    if (!lookup.isDone()) {
      return List.of();
    }
    int previousCount = topic.getRoutesCount();
    // The consumer reports a deleted topic, and the next lookup repeats a failed one.
    if (!lookup.isCompletedExceptionally()
        && lookup.join().getTopicId().equals(topic.getTopicId())) {
      topic = lookup.join();
    }
    if (System.nanoTime() - lookupStartNanos >= LOOKUP_INTERVAL.toNanos()) {
      lookupStartNanos = System.nanoTime();
      lookup = admin.lookupTopic(topic.getName());
    }
    return IntStream.range(previousCount, topic.getRoutesCount())
        .mapToObj(index -> new TopicRange(topic.getName(), index))
        .toList();
  }
}
