package io.seglog.runtime.limits;

import io.seglog.runtime.Environment;
import io.seglog.runtime.memory.MemoryTree;
import java.util.LinkedHashMap;
import java.util.concurrent.Executor;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded cache with a deterministic eviction order. Its size is limited by its own
 * maximum, and by the {@link MemoryTree} that counts it.
 */
public final class LruCache<K, V> implements MemoryTree.Cache {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final Executor owner;
  private final long maxSizeBytes;
  private final ToLongFunction<V> sizeEstimator;
  private volatile long limitBytes;
  private long sizeBytes;

  /** Creates a cache that lives as long as the loop of {@code environment}, which uses it. */
  public LruCache(Environment environment, long maxSizeBytes, ToLongFunction<V> sizeEstimator) {
    this(environment.memory(), environment.eventLoop(), maxSizeBytes, sizeEstimator);
  }

  /**
   * {@code owner} runs a task with exclusive access to the cache, on its loop or under its lock.
   */
  public LruCache(
      MemoryTree memory, Executor owner, long maxSizeBytes, ToLongFunction<V> sizeEstimator) {
    this.owner = owner;
    this.maxSizeBytes = maxSizeBytes;
    this.sizeEstimator = sizeEstimator;
    limitBytes = maxSizeBytes;
    memory.addCache(this);
  }

  /** Returns the owner of a cache that several threads use while they hold {@code lock}. */
  public static Executor createLockedExecutor(Object lock) {
    return task -> {
      synchronized (lock) {
        task.run();
      }
    };
  }

  public @Nullable V findValue(K key) {
    return values.get(key);
  }

  public void putValue(K key, V value) {
    removeValue(key);
    values.put(key, value);
    sizeBytes += sizeEstimator.applyAsLong(value);
    evictExcess();
  }

  public void removeValue(K key) {
    V removed = values.remove(key);
    if (removed != null) {
      sizeBytes -= sizeEstimator.applyAsLong(removed);
    }
  }

  @Override
  public long getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public void setLimitBytes(long newLimitBytes) {
    limitBytes = Math.min(newLimitBytes, maxSizeBytes);
    if (sizeBytes > newLimitBytes) {
      owner.execute(this::evictExcess);
    }
  }

  private void evictExcess() {
    while (sizeBytes > limitBytes) {
      removeValue(values.firstEntry().getKey());
    }
  }
}
