package io.seglog.server;

import io.seglog.protocol.TopicId;
import io.seglog.replication.Replication;
import io.seglog.runtime.EventLoop;
import io.seglog.security.SharedTopicNames;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds topic names in the active segments of one data loop, so that appends to them can be
 * authorized while their shard is unavailable.
 */
final class TopicNameScanner {
  /** The requests of this interval share one scan. */
  private static final long SCAN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop eventLoop;
  private final Replication replication;
  private final SharedTopicNames names;
  private Set<TopicId> requestedIds = new HashSet<>();
  private boolean scanScheduled;

  TopicNameScanner(EventLoop eventLoop, Replication replication, SharedTopicNames names) {
    this.eventLoop = eventLoop;
    this.replication = replication;
    this.names = names;
  }

  /** Adds the name of {@code topicId} to the shared names, if it is found. Thread-safe. */
  void requestName(TopicId topicId) {
    eventLoop.execute(() -> {
      requestedIds.add(topicId);
      if (!scanScheduled) {
        scanSegments();
      }
    });
  }

  private void scanSegments() {
    scanScheduled = !requestedIds.isEmpty();
    if (!scanScheduled) {
      return;
    }
    Set<TopicId> missingIds = requestedIds;
    requestedIds = new HashSet<>();
    replication.visitActiveSegments(
        (topicName, segmentId, _, _) -> {
          TopicId topicId = segmentId.rangeId().getTopicId();
          if (missingIds.remove(topicId)) {
            names.putName(topicId, topicName);
          }
        },
        () -> eventLoop.schedule(SCAN_DELAY_NANOS, this::scanSegments));
  }
}
