package io.seglog.metadata.state;

import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.SegmentDescription;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.message.shard.TopicRecord;
import io.seglog.protocol.message.shard.TopicRecordOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The state of one creation of a topic. */
public final class Topic {
  private final String name;
  private final TopicId id;
  private final long issuedAtMillis;
  private final int firstEpoch;
  private final ArrayList<Range> ranges = new ArrayList<>(0);
  private long version;
  private List<ConfigEntry> configOverrides;
  private TopicConfig config;
  private @Nullable Long deleteRequestId;

  Topic(StorageTable storages, TopicRecordOrBuilder record) {
    name = record.getName();
    id = TopicId.fromKey(record.getTopicId());
    issuedAtMillis = record.getIssuedAtMillis();
    firstEpoch = record.getFirstEpoch();
    version = record.getVersion();
    configOverrides = List.copyOf(record.getConfigOverridesList());
    config = TopicConfigs.resolveConfig(configOverrides);
    deleteRequestId = record.hasDeleteRequestId() ? record.getDeleteRequestId() : null;
    ranges.ensureCapacity(record.getRangesCount());
    record.getRangesList().forEach(range -> ranges.add(new Range(storages, range)));
  }

  /** Creates a copy that later changes of {@code source} do not affect. */
  Topic(Topic source) {
    name = source.name;
    id = source.id;
    issuedAtMillis = source.issuedAtMillis;
    firstEpoch = source.firstEpoch;
    version = source.version;
    configOverrides = source.configOverrides;
    config = source.config;
    deleteRequestId = source.deleteRequestId;
    ranges.addAll(source.ranges);
    ranges.replaceAll(Range::new);
  }

  public String getName() {
    return name;
  }

  public TopicId getId() {
    return id;
  }

  public long getVersion() {
    return version;
  }

  public int getRangeCount() {
    return ranges.size();
  }

  public Range getRange(int index) {
    return ranges.get(index);
  }

  public boolean isDeleting() {
    return deleteRequestId != null;
  }

  public List<SegmentDescription> listActiveSegments() {
    var segments = new ArrayList<SegmentDescription>();
    for (int index = 0; index < ranges.size(); index++) {
      Optional<SegmentInfo> segment = ranges.get(index).findActiveSegment();
      if (segment.isPresent()) {
        segments.add(
            SegmentDescription.newBuilder()
                .setRange(id.getRangeId(index).toKey())
                .setSegment(segment.get())
                .build());
      }
    }
    return segments;
  }

  long getIssuedAtMillis() {
    return issuedAtMillis;
  }

  TopicConfig getConfig() {
    return config;
  }

  long getDeleteRequestId() {
    return Objects.requireNonNull(deleteRequestId);
  }

  void markDeleting(long requestId) {
    deleteRequestId = requestId;
  }

  void incrementVersion() {
    version++;
  }

  void changeConfig(List<ConfigEntry> changes) {
    configOverrides = TopicConfigs.mergeEntries(configOverrides, changes);
    config = TopicConfigs.resolveConfig(configOverrides);
  }

  /** Adds ranges until there are {@code rangeCount}, using {@code leaderIds} cyclically. */
  void addRanges(int rangeCount, List<Integer> leaderIds) {
    ranges.ensureCapacity(rangeCount);
    for (int addedCount = 0; ranges.size() < rangeCount; addedCount++) {
      ranges.add(new Range(firstEpoch, leaderIds.get(addedCount % leaderIds.size())));
    }
  }

  /** Returns why {@code rangeIndex} is not a range of this topic, or null if it is one. */
  @Nullable Failure validateRangeIndex(int rangeIndex) {
    return rangeIndex >= 0 && rangeIndex < ranges.size()
        ? null
        : Failures.create(
            ErrorCode.UNKNOWN_RANGE,
            "range index=%d of topic %s must be in [0, %d]"
                .formatted(rangeIndex, Failures.quoteText(name), ranges.size() - 1));
  }

  RangeState.Builder describeRange(int index) {
    return ranges
        .get(index)
        .toState()
        .setTopicName(name)
        .setConfig(config)
        .setDeleting(isDeleting());
  }

  TopicInfo toInfo(int shardId) {
    var info =
        TopicInfo.newBuilder()
            .setName(name)
            .setTopicId(id.toKey())
            .setShardId(shardId)
            .setVersion(version)
            .setConfig(config)
            .addAllConfigOverrides(configOverrides);
    ranges.forEach(range -> info.addRoutes(range.toRoute()));
    return info.build();
  }

  TopicSummary toSummary() {
    return TopicSummary.newBuilder()
        .setName(name)
        .setTopicId(id.toKey())
        .setRangeCount(ranges.size())
        .build();
  }

  TopicRecord toRecord() {
    var record =
        TopicRecord.newBuilder()
            .setName(name)
            .setTopicId(id.toKey())
            .setIssuedAtMillis(issuedAtMillis)
            .setFirstEpoch(firstEpoch)
            .setVersion(version)
            .addAllConfigOverrides(configOverrides);
    if (deleteRequestId != null) {
      record.setDeleteRequestId(deleteRequestId);
    }
    ranges.forEach(range -> record.addRanges(range.toRecord()));
    return record.build();
  }
}
