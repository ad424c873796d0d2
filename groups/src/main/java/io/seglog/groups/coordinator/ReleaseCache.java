package io.seglog.groups.coordinator;

import io.seglog.protocol.message.GroupRelease;
import io.seglog.protocol.message.GroupReleaseRequest;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The responses with which this broker has given up groups, for a coordinator that repeats its
 * request. Only an equal request gets one again. Its search accepts at most one snapshot, so a
 * snapshot is still continued at most once.
 */
final class ReleaseCache {
  /** Covers the last repetition of a request, with a margin for a slow sender. */
  private static final long EXPIRY_NANOS = 2 * HolderSearch.MAX_REPEAT_NANOS;

  private record Entry(GroupReleaseRequest request, GroupRelease release, Cancellable timer) {}

  private final EventLoop eventLoop;
  private final long limitBytes;
  private final Map<String, Entry> entriesByGroup = new HashMap<>();
  private long sizeBytes;

  ReleaseCache(EventLoop eventLoop, long limitBytes) {
    this.eventLoop = eventLoop;
    this.limitBytes = limitBytes;
  }

  /** Keeps nothing beyond {@code limitBytes}, or for a request without a {@code search_id}. */
  void storeRelease(GroupReleaseRequest request, GroupRelease release) {
    String group = request.getGroup();
    removeRelease(group);
    if (request.getSearchId() != 0 && release.getSerializedSize() <= limitBytes - sizeBytes) {
      Cancellable timer = eventLoop.schedule(EXPIRY_NANOS, () -> removeRelease(group));
      entriesByGroup.put(group, new Entry(request, release, timer));
      sizeBytes += release.getSerializedSize();
    }
  }

  Optional<GroupRelease> findRelease(GroupReleaseRequest request) {
    return Optional.ofNullable(entriesByGroup.get(request.getGroup()))
        .filter(entry -> entry.request().equals(request))
        .map(Entry::release);
  }

  void removeRelease(String group) {
    Entry entry = entriesByGroup.remove(group);
    if (entry != null) {
      entry.timer().cancel();
      sizeBytes -= entry.release().getSerializedSize();
    }
  }
}
