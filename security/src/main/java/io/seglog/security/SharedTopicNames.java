package io.seglog.security;

import io.seglog.protocol.TopicId;
import io.seglog.runtime.limits.LruCache;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The topic names that any loop of one broker has learned. Thread-safe. */
public final class SharedTopicNames {
  private final LruCache<TopicId, String> namesById = TopicNameCache.createNameTable();
  private final List<Consumer<TopicId>> failureListeners = new CopyOnWriteArrayList<>();

  public synchronized void putName(TopicId topicId, String name) {
    namesById.putValue(topicId, name);
  }

  /** {@code listener} gets each id whose shard did not answer a lookup, on any thread. */
  public void addLookupFailureListener(Consumer<TopicId> listener) {
    failureListeners.add(listener);
  }

  synchronized @Nullable String findName(TopicId topicId) {
    return namesById.findValue(topicId);
  }

  void reportLookupFailure(TopicId topicId) {
    failureListeners.forEach(listener -> listener.accept(topicId));
  }
}
