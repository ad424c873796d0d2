package io.seglog.groups.coordinator;

import io.seglog.runtime.limits.LruCache;
import java.util.Map;

/**
 * Keeps the {@link RestartMarks} of discarded groups until they are used again. sarama and KafkaJS
 * cannot join while a subscribed topic is absent, so their group is empty for that long.
 */
final class RestartMarkCache {
  /** Includes a group name of the maximum length. */
  private static final int GROUP_SIZE_BYTES = 768;

  private final LruCache<String, Map<String, Integer>> marksByGroup;

  RestartMarkCache(long maxSizeBytes) {
    marksByGroup =
        new LruCache<>(
            maxSizeBytes,
            marks -> GROUP_SIZE_BYTES + (long) RestartMarks.MARK_SIZE_BYTES * marks.size());
  }

  void storeMarks(String group, Map<String, Integer> tickCountsByName) {
    if (!tickCountsByName.isEmpty()) {
      marksByGroup.putValue(group, tickCountsByName);
    }
  }

  /** Removes the marks of {@code group}, and returns the tick count of each topic name. */
  Map<String, Integer> takeMarks(String group) {
    Map<String, Integer> tickCountsByName = marksByGroup.findValue(group);
    removeMarks(group);
    return tickCountsByName == null ? Map.of() : tickCountsByName;
  }

  void removeMarks(String group) {
    marksByGroup.removeValue(group);
  }
}
