package io.seglog.security;

import io.seglog.protocol.TopicId;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.memory.MemoryTree;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The topic names that any loop of one broker has learned. Thread-safe. */
public final class SharedTopicNames {
  private static final int MAX_SIZE_BYTES = 8 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private final MemoryTree memory;
  private final LruCache<TopicId, String> namesById;
  private final List<Consumer<TopicId>> failureListeners = new CopyOnWriteArrayList<>();

  public SharedTopicNames(MemoryTree memory) {
    this.memory = memory;
    namesById = createNameTable(LruCache.createLockedExecutor(this));
  }

  LruCache<TopicId, String> createNameTable(Executor owner) {
    return new LruCache<>(
        memory, owner, MAX_SIZE_BYTES, name -> ENTRY_OVERHEAD_BYTES + name.length());
  }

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
