package io.seglog.runtime.limits;

import java.util.LinkedHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A single-threaded cache with a byte limit and a deterministic eviction order. */
public final class LruCache<K, V> {
  private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxSizeBytes;
  private final ToLongFunction<V> sizeEstimator;
  private long sizeBytes;

  public LruCache(long maxSizeBytes, ToLongFunction<V> sizeEstimator) {
    this.maxSizeBytes = maxSizeBytes;
    this.sizeEstimator = sizeEstimator;
  }

  public @Nullable V findValue(K key) {
    return values.get(key);
  }

  public void putValue(K key, V value) {
    removeValue(key);
    values.put(key, value);
    sizeBytes += sizeEstimator.applyAsLong(value);
    while (sizeBytes > maxSizeBytes) {
      removeValue(values.firstEntry().getKey());
    }
  }

  public void removeValue(K key) {
    V removed = values.remove(key);
    if (removed != null) {
      sizeBytes -= sizeEstimator.applyAsLong(removed);
    }
  }
}
