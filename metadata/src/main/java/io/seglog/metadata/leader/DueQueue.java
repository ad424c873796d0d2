package io.seglog.metadata.leader;

import io.seglog.metadata.state.Expiry;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Keys in the order of their due times, each at most once. */
final class DueQueue<K extends Comparable<K>> {
  private record Entry<K>(long dueMillis, K key) {}

  private final Map<K, Entry<K>> entriesByKey = new HashMap<>();
  private final NavigableSet<Entry<K>> entriesByTime =
      new TreeSet<>(Comparator.<Entry<K>>comparingLong(Entry::dueMillis).thenComparing(Entry::key));

  /** Lowers the due time of {@code key} to {@code dueMillis}. */
  void scheduleKey(K key, long dueMillis) {
    Entry<K> current = entriesByKey.get(key);
    if (dueMillis < (current == null ? Expiry.NEVER : current.dueMillis())) {
      cancelKey(key);
      var entry = new Entry<>(dueMillis, key);
      entriesByKey.put(key, entry);
      entriesByTime.add(entry);
    }
  }

  void cancelKey(K key) {
    Entry<K> entry = entriesByKey.remove(key);
    if (entry != null) {
      entriesByTime.remove(entry);
    }
  }

  boolean isEmpty() {
    return entriesByTime.isEmpty();
  }

  boolean hasDueKey(long nowMillis) {
    return !isEmpty() && entriesByTime.first().dueMillis() <= nowMillis;
  }

  K removeFirstKey() {
    K key = entriesByTime.first().key();
    cancelKey(key);
    return key;
  }
}
