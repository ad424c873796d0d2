package io.seglog.metadata.state;

import io.seglog.metadata.operation.ConfigEntries;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one creation of a topic. */
public final class Topic {
  /**
   * A topic without config overrides, whose name has at most {@link #BASE_NAME_LENGTH} characters.
   */
  private static final int BASE_SIZE_BYTES = 512;

  private static final int BASE_NAME_LENGTH = 48;

  /** An override with its two strings, without their characters. */
  private static final int CONFIG_ENTRY_SIZE_BYTES = 136;

  private static final TopicConfig UNLIMITED_RETENTION =
      TopicConfig.newBuilder()
          .setRetentionMillis(TopicConfigs.UNLIMITED)
          .setRetentionBytes(TopicConfigs.UNLIMITED)
          .build();

  private final String name;
  private final TopicId id;
  private final long issuedAtMillis;
  private final boolean hasNewName;
  private final RangeList ranges;
  private long version;
  private List<ConfigEntry> configOverrides;

  /** The keys of {@code configOverrides} that were copied from the cluster's defaults. */
  private List<String> inheritedKeys;

  /** The keys that a request is known to have set. Release 0.2 did not record a key's origin. */
  private List<String> requestedKeys;

  private TopicConfig config;
  private @Nullable Long deleteRequestId;
  private boolean cleanupSuspended;

  Topic(StorageTable storages, TopicRecordOrBuilder record) {
    name = record.getName();
    id = TopicId.fromKey(record.getTopicId());
    issuedAtMillis = record.getIssuedAtMillis();
    hasNewName = record.getHasNewName();
    version = record.getVersion();
    cleanupSuspended = record.getCleanupSuspended();
    configOverrides = List.copyOf(record.getConfigOverridesList());
    inheritedKeys = List.copyOf(record.getInheritedKeysList());
    requestedKeys =
        List.copyOf(
            record.getRequestedKeysList().stream().map(TopicConfigs::normalizeKey).toList());
    config = TopicConfigs.resolveConfig(configOverrides);
    deleteRequestId = record.hasDeleteRequestId() ? record.getDeleteRequestId() : null;
    ranges = new RangeList(storages, record.getFirstEpoch(), record.getRangesList());
  }

  /**
   * Creates a copy that later changes of {@code source} do not affect. {@code storages} must assign
   * the same numbers as the table of {@code source}.
   */
  Topic(StorageTable storages, Topic source) {
    name = source.name;
    id = source.id;
    issuedAtMillis = source.issuedAtMillis;
    hasNewName = source.hasNewName;
    version = source.version;
    cleanupSuspended = source.cleanupSuspended;
    configOverrides = source.configOverrides;
    inheritedKeys = source.inheritedKeys;
    requestedKeys = source.requestedKeys;
    config = source.config;
    deleteRequestId = source.deleteRequestId;
    ranges = new RangeList(storages, source.ranges);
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

  public int getFirstEpoch() {
    return ranges.getFirstEpoch();
  }

  /** Returns the epoch below which a position belongs to a deleted topic of this name. */
  int getPredecessorEndEpoch() {
    return hasNewName ? 0 : getFirstEpoch();
  }

  /** Returns whether this topic, or a deleted one of its name, may have had records. */
  boolean mayHaveHadRecords() {
    return !hasNewName
        || IntStream.range(0, getRangeCount())
            .anyMatch(index -> getRange(index).getEpoch() > getFirstEpoch());
  }

  public int getRangeCount() {
    return ranges.getCount();
  }

  public Range getRange(int index) {
    return ranges.getRange(index);
  }

  /** Returns the size of one copy of all sealed segments. */
  public long sumSealedBytes() {
    long sizeBytes = 0;
    for (int index = 0; index < ranges.getCount(); index++) {
      SegmentChain chain = ranges.getRange(index).getChain();
      sizeBytes += chain == null ? 0 : chain.getTotalSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns an upper bound on an active segment. A full shard raises a small size limit. */
  public long getMaxSegmentBytes() {
    return Math.max(config.getSegmentBytes(), TopicConfigs.DEFAULT_CONFIG.getSegmentBytes());
  }

  public boolean isCompacted() {
    return config.hasCompaction();
  }

  public boolean isDeleting() {
    return deleteRequestId != null;
  }

  public List<SegmentDescription> listActiveSegments() {
    var segments = new ArrayList<SegmentDescription>();
    for (int index = 0; index < ranges.getCount(); index++) {
      Optional<SegmentInfo> segment = ranges.getRange(index).findActiveSegment();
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

  /** Replaces {@link #getRange} for a command that may advance the range's epoch. */
  Range materializeRange(int index) {
    return ranges.materializeRange(index);
  }

  long getIssuedAtMillis() {
    return issuedAtMillis;
  }

  public TopicConfig getConfig() {
    return config;
  }

  /**
   * Returns whether retention and compaction wait, since a recovery may have restored an old
   * config.
   */
  public boolean isCleanupSuspended() {
    return cleanupSuspended;
  }

  /** Returns whether only the suspension keeps retention or compaction from removing records. */
  public boolean isCleanupOverdue(long nowMillis) {
    return cleanupSuspended
        && IntStream.range(0, ranges.getCount())
            .mapToObj(ranges::getRange)
            .anyMatch(range -> range.computeCleanupMillis(config) <= nowMillis);
  }

  void resumeCleanup() {
    cleanupSuspended = false;
  }

  /** Returns the config that retention applies. */
  TopicConfig getRetentionConfig() {
    return cleanupSuspended ? UNLIMITED_RETENTION : config;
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

  /** Returns the heap of the topic without its ranges, after {@code configChanges}. */
  public long estimateHeapBytes(List<ConfigEntry> configChanges) {
    return estimateHeapBytes(
        name,
        configChanges.isEmpty()
            ? configOverrides
            : ConfigEntries.mergeEntries(configOverrides, configChanges));
  }

  public static long estimateHeapBytes(String name, List<ConfigEntry> overrides) {
    long heapBytes = (long) BASE_SIZE_BYTES + Math.max(0, name.length() - BASE_NAME_LENGTH);
    for (ConfigEntry entry : overrides) {
      heapBytes +=
          (long) CONFIG_ENTRY_SIZE_BYTES + entry.getKey().length() + entry.getValue().length();
    }
    return heapBytes;
  }

  /** Returns whether a request has set {@code key} and none has reset it since. */
  public boolean hasOverride(String key) {
    return !inheritedKeys.contains(key)
        && configOverrides.stream().anyMatch(entry -> entry.getKey().equals(key));
  }

  /** Returns whether each of {@code entries} is stored, or is without a value and absent. */
  boolean matchesOverrides(List<ConfigEntry> entries) {
    return entries.stream()
        .allMatch(entry -> entry.equals(ConfigEntries.getEntry(configOverrides, entry.getKey())));
  }

  /** Returns whether {@code key} counts as an override, but may be a copied default. */
  public boolean hasUnknownOrigin(String key) {
    return hasOverride(key) && !requestedKeys.contains(key);
  }

  /** Returns the effective values after the normalized {@code changes}. */
  public TopicConfig resolveConfig(List<ConfigEntry> changes) {
    return TopicConfigs.resolveConfig(ConfigEntries.mergeEntries(configOverrides, changes));
  }

  /** Records that those of the applied {@code changes} that are overrides came from a request. */
  void recordRequestedKeys(List<ConfigEntry> changes) {
    requestedKeys =
        List.copyOf(
            Stream.concat(requestedKeys.stream(), changes.stream().map(ConfigEntry::getKey))
                .distinct()
                .filter(this::hasOverride)
                .toList());
  }

  /** {@code defaultKeys} are the keys of {@code changes} that have the cluster's default. */
  void changeConfig(List<ConfigEntry> changes, List<String> defaultKeys) {
    List<String> changedKeys = changes.stream().map(ConfigEntry::getKey).toList();
    configOverrides = ConfigEntries.mergeEntries(configOverrides, changes);
    inheritedKeys =
        List.copyOf(
            configOverrides.stream()
                .map(ConfigEntry::getKey)
                .filter(
                    key -> (changedKeys.contains(key) ? defaultKeys : inheritedKeys).contains(key))
                .toList());
    config = TopicConfigs.resolveConfig(configOverrides);
  }

  /** Adds ranges until there are {@code rangeCount}, using {@code leaderIds} cyclically. */
  void addRanges(int rangeCount, List<Integer> leaderIds) {
    ranges.addRanges(rangeCount, leaderIds);
  }

  /** Returns why {@code rangeIndex} is not a range of this topic, or null if it is one. */
  @Nullable Failure validateRangeIndex(int rangeIndex) {
    return rangeIndex >= 0 && rangeIndex < ranges.getCount()
        ? null
        : Failures.create(
            ErrorCode.UNKNOWN_RANGE,
            "range index=%d of topic %s must be in [0, %d]"
                .formatted(rangeIndex, Failures.quoteText(name), ranges.getCount() - 1));
  }

  RangeState.Builder describeRange(int index) {
    return ranges
        .getRange(index)
        .toState()
        .setTopicName(name)
        .setConfig(config)
        .setTopicVersion(version)
        .setTopicRangeCount(getRangeCount())
        .setTopicFirstEpoch(getFirstEpoch())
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
    for (int index = 0; index < ranges.getCount(); index++) {
      info.addRoutes(getRange(index).toRoute());
    }
    return info.build();
  }

  TopicSummary toSummary(boolean includesRoutes) {
    var summary =
        TopicSummary.newBuilder()
            .setName(name)
            .setTopicId(id.toKey())
            .setRangeCount(ranges.getCount());
    for (int index = 0; includesRoutes && index < ranges.getCount(); index++) {
      summary.addRoutes(getRange(index).toRoute());
    }
    return summary.build();
  }

  TopicRecord toRecord() {
    var record =
        TopicRecord.newBuilder()
            .setName(name)
            .setTopicId(id.toKey())
            .setIssuedAtMillis(issuedAtMillis)
            .setFirstEpoch(ranges.getFirstEpoch())
            .setHasNewName(hasNewName)
            .setVersion(version)
            .addAllConfigOverrides(configOverrides)
            .addAllInheritedKeys(inheritedKeys)
            .setCleanupSuspended(cleanupSuspended)
            .addAllRequestedKeys(requestedKeys);
    if (deleteRequestId != null) {
      record.setDeleteRequestId(deleteRequestId);
    }
    for (int index = 0; index < ranges.getCount(); index++) {
      record.addRanges(getRange(index).toRecord());
    }
    return record.build();
  }
}
