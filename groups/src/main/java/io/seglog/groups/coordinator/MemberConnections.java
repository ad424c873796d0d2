package io.seglog.groups.coordinator;

import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import java.util.List;

/**
 * The newest connection on which each Kafka member has joined, left or sent a KIP-848 heartbeat. A
 * request on an older one is a delayed copy, which could restore a subscription, remove the member,
 * or fence the current process of a static one. An entry outlives its member.
 */
public final class MemberConnections {
  private static final int ENTRY_SIZE_BYTES = 192;

  /** {@code id} is a member id or an instance id. */
  private record Key(String group, String id) {}

  private record Entry(long startNanos, long sizeBytes) {}

  private final LruCache<Key, Entry> entries;

  MemberConnections(Environment environment, long maxSizeBytes) {
    entries = new LruCache<>(environment, maxSizeBytes, Entry::sizeBytes);
  }

  /** Records a connection, or returns false if one of {@code ids} has used a newer one. */
  public boolean admitConnection(String group, List<String> ids, long startNanos) {
    if (ids.stream()
        .map(id -> entries.findValue(new Key(group, id)))
        .anyMatch(entry -> entry != null && startNanos - entry.startNanos() < 0)) {
      return false;
    }
    for (String id : ids) {
      entries.putValue(
          new Key(group, id),
          new Entry(startNanos, ENTRY_SIZE_BYTES + 2L * (group.length() + id.length())));
    }
    return true;
  }
}
