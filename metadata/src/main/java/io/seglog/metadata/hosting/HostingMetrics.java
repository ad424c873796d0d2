package io.seglog.metadata.hosting;

import io.seglog.raft.RaftEvent;
import io.seglog.runtime.metrics.Metrics;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** The counters of all shard replicas of one broker. */
final class HostingMetrics {
  final LongAdder replicaFailureCount;
  final LongAdder replicaRemovalCount;
  final LongAdder splitCount;
  final LongAdder foundedChildCount;

  private final Map<RaftEvent, LongAdder> countersByEvent = new EnumMap<>(RaftEvent.class);

  HostingMetrics(Metrics metrics) {
    replicaFailureCount =
        metrics.registerCounter(
            "shard_replica_failures", "Shard replicas stopped by an exception.");
    replicaRemovalCount =
        metrics.registerCounter("shard_replica_removals", "Shard replicas deleted after removal.");
    splitCount =
        metrics.registerCounter(
            "shard_splits", "Splits proposed by the shard leaders on this broker.");
    foundedChildCount =
        metrics.registerCounter("shard_founded_children", "Shard replicas started from a split.");
    for (RaftEvent event : RaftEvent.values()) {
      String name = "raft_" + event.name().toLowerCase(Locale.ROOT);
      countersByEvent.put(event, metrics.registerCounter(name, event.getDescription()));
    }
  }

  void countEvent(RaftEvent event) {
    Objects.requireNonNull(countersByEvent.get(event)).increment();
  }
}
