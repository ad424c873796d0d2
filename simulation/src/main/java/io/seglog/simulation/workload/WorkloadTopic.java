package io.seglog.simulation.workload;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.TopicRange;
import io.seglog.history.CompactionModel;
import io.seglog.history.RangeHistory;
import io.seglog.history.TopicHistory;
import io.seglog.protocol.TopicId;
import io.seglog.simulation.cluster.ClusterAccess;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A topic name, how the workload uses it, and how much of its data may disappear. */
public final class WorkloadTopic {
  /** How data leaves the topic. */
  enum Lifecycle {
    PERMANENT,
    TRIMMED,
    SIZE_RETENTION,
    TIME_RETENTION,
    /** All clients delete and recreate the name concurrently. */
    RECREATED
  }

  private static final int MAX_BATCH_OVERHEAD_BYTES = 100;

  /** Stores keep batches of this size in bulk files, and send them by reference. */
  private static final int LARGE_VALUE_BYTES = 32 << 10;

  private final ClusterAccess cluster;
  private final String name;
  private final Lifecycle lifecycle;
  private final Payloads payloads;
  private final long[] sentRecordCounts;
  private final int retainedRecordCount;
  private final Duration retention;
  private @Nullable TopicId lastKnownId;

  /** The topic is compacted if {@code keyCount} is positive. */
  WorkloadTopic(
      ClusterAccess cluster,
      String namePrefix,
      int index,
      Lifecycle lifecycle,
      int keyCount,
      boolean hasLargeValues) {
    this.cluster = cluster;
    this.lifecycle = lifecycle;
    Sampler sampler = cluster.getSampler();
    name =
        namePrefix
            + "%s-%d-%d"
                .formatted(
                    lifecycle.name().toLowerCase(Locale.ROOT), index, sampler.drawInteger(0, 99));
    int maxValueBytes = (int) sampler.drawLogUniform(16, 16 << 10);
    payloads =
        hasLargeValues
            ? new Payloads(LARGE_VALUE_BYTES, LARGE_VALUE_BYTES + maxValueBytes, keyCount)
            : new Payloads(maxValueBytes, keyCount);
    sentRecordCounts = new long[(int) sampler.drawLogUniform(1, 4)];
    retainedRecordCount = sampler.drawInteger(1, 20);
    retention = Duration.ofMillis(sampler.drawLogUniform(500, 15_000));
  }

  public String getName() {
    return name;
  }

  public Payloads getPayloads() {
    return payloads;
  }

  public TopicHistory getHistory() {
    return cluster.getHistory().getTopic(name);
  }

  public Duration getRetention() {
    return retention;
  }

  Lifecycle getLifecycle() {
    return lifecycle;
  }

  int getRangeCount() {
    return sentRecordCounts.length;
  }

  TopicRange drawRange() {
    return new TopicRange(name, cluster.getSampler().drawInteger(0, getRangeCount() - 1));
  }

  boolean hasFixedId() {
    return lifecycle != Lifecycle.RECREATED;
  }

  TopicId getLastKnownId() {
    return requireNonNull(lastKnownId);
  }

  void setLastKnownId(TopicId topicId) {
    lastKnownId = topicId;
  }

  long getCommittedEndOffset(int rangeIndex) {
    return getHistory().getRange(rangeIndex).getCommittedEndOffset(getLastKnownId());
  }

  long drawCommittedOffset(int rangeIndex) {
    return cluster.getSampler().random().nextLong(getCommittedEndOffset(rangeIndex) + 1);
  }

  /** Draws new segment limits. The retention is the same in each call. */
  Map<String, String> drawConfig() {
    Sampler sampler = cluster.getSampler();
    long maxRecordBytes = (long) payloads.maxSizeBytes() + MAX_BATCH_OVERHEAD_BYTES;
    var config =
        new TreeMap<>(
            Map.of(
                "segment.bytes",
                String.valueOf(maxRecordBytes * sampler.drawLogUniform(1, 300)),
                "segment.ms",
                String.valueOf(sampler.drawLogUniform(300, 600_000)),
                "retention.bytes",
                String.valueOf(
                    lifecycle == Lifecycle.SIZE_RETENTION
                        ? maxRecordBytes * retainedRecordCount
                        : -1),
                "retention.ms",
                String.valueOf(lifecycle == Lifecycle.TIME_RETENTION ? retention.toMillis() : -1)));
    if (isCompacted()) {
      config.put("cleanup.policy", "compact,delete");
      config.put("segment.ms", String.valueOf(sampler.drawLogUniform(300, 10_000)));
      config.put("delete.retention.ms", String.valueOf(getTombstoneRetention().toMillis()));
      config.put("min.compaction.lag.ms", String.valueOf(sampler.drawElement(List.of(0, 0, 2000))));
      config.put(
          "min.cleanable.dirty.ratio", String.valueOf(sampler.drawElement(List.of(0.0, 0.1, 0.5))));
    }
    return config;
  }

  boolean isCompacted() {
    return payloads.keyCount() > 0;
  }

  /** Tells the history what compaction may remove. Wrong clocks may expire a tombstone early. */
  void permitCompaction(BooleanSupplier areWallClocksReliable) {
    var model =
        new CompactionModel() {
          @Override
          public int getKey(long recordId) {
            return payloads.getKey(recordId);
          }

          @Override
          public boolean isTombstone(long recordId) {
            return payloads.isTombstone(recordId);
          }

          @Override
          public BooleanSupplier startTombstoneTimer() {
            long endNanos =
                cluster.getNanoTime() + getTombstoneRetention().minusMillis(1).toNanos();
            return () -> cluster.getNanoTime() >= endNanos || !areWallClocksReliable.getAsBoolean();
          }
        };
    for (int index = 0; index < getRangeCount(); index++) {
      getHistory().getRange(index).permitCompaction(model);
    }
  }

  private Duration getTombstoneRetention() {
    return retention.dividedBy(2);
  }

  /** Tells the history what retention may delete because one more record is being sent. */
  void countSentRecord(int rangeIndex, boolean wallClocksReliable) {
    long sentCount = ++sentRecordCounts[rangeIndex];
    RangeHistory range = getHistory().getRange(rangeIndex);
    if (lifecycle == Lifecycle.SIZE_RETENTION) {
      range.permitExpiry(sentCount - retainedRecordCount);
    } else if (lifecycle == Lifecycle.TIME_RETENTION) {
      cluster.scheduleTask(
          wallClocksReliable ? retention.minusMillis(1) : Duration.ZERO,
          () -> range.permitExpiry(sentCount));
    }
  }

  /** Lets retention by time delete every record that has been sent. */
  void permitEarlyExpiry() {
    for (int index = 0; lifecycle == Lifecycle.TIME_RETENTION && index < getRangeCount(); index++) {
      getHistory().getRange(index).permitExpiry(sentRecordCounts[index]);
    }
  }
}
