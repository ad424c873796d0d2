package io.seglog.client.consumer;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits the topics that a consumer is starting to read. If many consumers started all of theirs at
 * once, the lookups and range loads would expire in the brokers' queues and be repeated. The limit
 * grows while starts are fast, and shrinks while they are slow.
 */
final class StartWindow {
  private static final int MIN_SIZE = 16;
  private static final int MAX_SIZE = 4096;
  private static final long FAST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An older start no longer counts, so that an unavailable shard hardly delays other topics. */
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Start(long startNanos, Cancellable expiryTimer) {}

  private final Environment environment;
  private final Queue<TopicReader> waitingTopics = new ArrayDeque<>();
  private final Map<TopicReader, Start> startsByTopic = new HashMap<>();
  private int size = MIN_SIZE;

  StartWindow(Environment environment) {
    this.environment = environment;
  }

  /** Calls {@link TopicReader#startReading}, possibly inline. */
  void addTopic(TopicReader topic) {
    waitingTopics.add(topic);
    startWaitingTopics();
  }

  /** Records that a broker has answered for {@code topic}. Further calls have no effect. */
  void completeStart(TopicReader topic) {
    Start start = startsByTopic.remove(topic);
    if (start != null) {
      start.expiryTimer().cancel();
      boolean fast = environment.clock().getNanoTime() - start.startNanos() <= FAST_NANOS;
      size = Math.clamp(size + (fast ? 1 : -1), MIN_SIZE, MAX_SIZE);
      startWaitingTopics();
    }
  }

  private void startWaitingTopics() {
    while (startsByTopic.size() < size && !waitingTopics.isEmpty()) {
      TopicReader topic = waitingTopics.remove();
      if (topic.startReading()) {
        startsByTopic.put(
            topic,
            new Start(
                environment.clock().getNanoTime(),
                environment.eventLoop().schedule(EXPIRY_NANOS, () -> completeStart(topic))));
      }
    }
  }
}
