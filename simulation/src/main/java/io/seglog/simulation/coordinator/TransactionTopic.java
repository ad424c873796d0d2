package io.seglog.simulation.coordinator;

import io.seglog.client.common.TopicRange;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A topic of one range in a {@link TransactionWorkload}, and what may be deleted from it. */
final class TransactionTopic {
  enum Feature {
    COMPACTED,
    TRIMMED,
    EXPIRING,
    RECREATED,
    /** Lets most records outlast many compaction passes. */
    MANY_KEYS,
    /** Keeps the number of segments far below any limit. */
    LARGE_SEGMENTS
  }

  private static final Duration RETENTION = Duration.ofSeconds(3);

  final String name;

  private final SimulatedCluster cluster;
  private final Set<Feature> features;
  private final NavigableMap<Long, Long> offsetsBySendNanos = new TreeMap<>();
  private final Set<Integer> shiftedBrokerIds = new HashSet<>();
  private long maxTrimOffset;

  TransactionTopic(SimulatedCluster cluster, String name, Set<Feature> features) {
    this.cluster = cluster;
    this.name = name;
    this.features = features;
  }

  boolean hasFeature(Feature feature) {
    return features.contains(feature);
  }

  boolean isRecreated() {
    return hasFeature(Feature.RECREATED);
  }

  int getKeyCount() {
    return hasFeature(Feature.MANY_KEYS) ? 2000 : 8;
  }

  TopicRange getRange() {
    return new TopicRange(name, 0);
  }

  Map<String, String> drawConfig() {
    Sampler sampler = cluster.getSampler();
    boolean expires = hasFeature(Feature.EXPIRING);
    var config = new TreeMap<String, String>();
    long minSegmentBytes = hasFeature(Feature.LARGE_SEGMENTS) ? 10_000 : 100;
    config.put("segment.bytes", Long.toString(sampler.drawLogUniform(minSegmentBytes, 100_000)));
    config.put("retention.ms", Long.toString(expires ? RETENTION.toMillis() : -1));
    if (expires || sampler.drawBoolean(0.5)) {
      config.put("segment.ms", Long.toString(sampler.drawLogUniform(1000, 10_000)));
    }
    if (hasFeature(Feature.COMPACTED)) {
      config.put("cleanup.policy", expires ? "compact,delete" : "compact");
      config.put("min.cleanable.dirty.ratio", "0");
    }
    return config;
  }

  /** Records an acknowledgement. A negative {@code offset} is unknown. */
  void recordOffset(TransactionWorkload.Value value, long offset) {
    if (offset >= 0 && !isRecreated()) {
      cluster.getHistory().getTransactions().recordOffset(value.recordId(), offset);
      offsetsBySendNanos.merge(value.sendNanos(), offset, Math::min);
    }
  }

  /** Must precede the request. */
  void recordTrim(long startOffset) {
    maxTrimOffset = Math.max(maxTrimOffset, startOffset);
  }

  void recordClockJump(int brokerId) {
    shiftedBrokerIds.add(brokerId);
  }

  /**
   * Returns an offset from which neither a trim nor retention may have deleted a record. If it is
   * unknown, that is {@link Long#MAX_VALUE}.
   */
  long findDeletableEndOffset() {
    if (!hasFeature(Feature.EXPIRING)) {
      return maxTrimOffset;
    }
    if (shiftedBrokerIds.size() > 1) {
      return Long.MAX_VALUE;
    }
    long minSendNanos = cluster.getNanoTime() - RETENTION.minusMillis(1).toNanos();
    return Math.max(
        maxTrimOffset,
        offsetsBySendNanos.tailMap(minSendNanos).values().stream()
            .reduce(Long.MAX_VALUE, Math::min));
  }
}
