package io.seglog.metadata.state;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.message.shard.ShardRecord;
import io.seglog.protocol.message.shard.TopicRecord;
import io.seglog.protocol.message.shard.TopicRecordOrBuilder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A shard's topics by name and by id, and the epochs that outlive them. */
public final class TopicTable {
  private static final int MAX_PAGE_ROUTE_COUNT = 10_000;

  /**
   * Names share an epoch floor by hash, which bounds the memory. A single floor would advance with
   * the churn of the whole shard and could exhaust Kafka's 31-bit epochs within days.
   */
  private static final int EPOCH_FLOOR_COUNT = 1024;

  private final int shardId;
  private final NavigableMap<String, Topic> topicsByName = new TreeMap<>();
  private final Map<TopicId, Topic> topicsById = new HashMap<>();
  private final int[] epochFloors = new int[EPOCH_FLOOR_COUNT];
  private final StorageTable storages;
  private final RangeMemory rangeMemory = new RangeMemory();
  private long rangeCount;
  private long topicBytes;

  TopicTable(int shardId, ShardRecord record) {
    this.shardId = shardId;
    storages = new StorageTable(record.getStoragesList());
    for (int index = 0; index < record.getEpochFloorsCount(); index++) {
      epochFloors[index] = record.getEpochFloors(index);
    }
  }

  /** Returns whether the topics with {@code namePrefix} have at least {@code minCount} ranges. */
  public boolean hasRanges(String namePrefix, long minCount) {
    long count = 0;
    for (Topic topic : topicsByName.tailMap(namePrefix).values()) {
      if (count >= minCount || !topic.getName().startsWith(namePrefix)) {
        break;
      }
      count += topic.getRangeCount();
    }
    return count >= minCount;
  }

  /** Returns a view of the topics in name order. */
  public Collection<Topic> listTopics() {
    return Collections.unmodifiableCollection(topicsByName.values());
  }

  /** Returns a view of the topics from {@code firstName} on, in name order. */
  public Collection<Topic> listTopicsFrom(String firstName) {
    return topicsByName.tailMap(firstName).values();
  }

  public long getRangeCount() {
    return rangeCount;
  }

  /** Returns the estimated heap of the topics, with their names and configs but no ranges. */
  public long getTopicBytes() {
    return topicBytes;
  }

  public RangeMemory getRangeMemory() {
    return rangeMemory;
  }

  public Result<Topic> resolveTopic(LookupTopic lookup) {
    if (lookup.getName().isEmpty()) {
      return resolveTopic(lookup.getTopicId());
    }
    Topic topic = findTopic(lookup.getName());
    return topic != null
        ? Result.ofValue(topic)
        : createUnknownTopic(Failures.quoteText(lookup.getName()));
  }

  /** Returns the topic of {@code range}, if the topic exists and has that range. */
  public Result<Topic> resolveTopic(RangeKey range) {
    return resolveTopic(RangeId.fromKey(range).getTopicId())
        .flatMap(topic -> {
          Failure failure = topic.validateRangeIndex(range.getIndex());
          return failure == null ? Result.ofValue(topic) : Result.ofFailure(failure);
        });
  }

  public Result<Topic> resolveTopic(TopicKey topicKey) {
    return resolveTopic(TopicId.fromKey(topicKey));
  }

  Result<Topic> resolveTopic(TopicId topicId) {
    Topic topic = topicsById.get(topicId);
    return topic != null ? Result.ofValue(topic) : createUnknownTopic("with id " + topicId);
  }

  public OperationResult describeTopic(Topic topic) {
    return OperationResult.newBuilder().setTopic(topic.toInfo(shardId)).build();
  }

  public @Nullable Topic findTopic(String name) {
    return topicsByName.get(name);
  }

  boolean containsTopic(TopicId topicId) {
    return topicsById.containsKey(topicId);
  }

  StorageTable getStorages() {
    return storages;
  }

  TopicPage listPage(ListTopics request, int limit) {
    String prefix = request.getNamePrefix();
    boolean startsAtPrefix = prefix.compareTo(request.getAfterName()) > 0;
    String firstName = startsAtPrefix ? prefix : request.getAfterName();
    String substring = request.getNameSubstring().toLowerCase(Locale.ROOT);
    var page = TopicPage.newBuilder();
    int routeLimit = Math.min(request.getRouteLimit(), MAX_PAGE_ROUTE_COUNT);
    if (routeLimit > 0 && request.getAfterName().isEmpty()) {
      page.setShardRangeCount(getRangeCount());
    }
    int routeCount = 0;
    for (Topic topic : topicsByName.tailMap(firstName, startsAtPrefix).values()) {
      if (!topic.getName().startsWith(prefix)) {
        break;
      }
      if (!substring.isEmpty() && !topic.getName().toLowerCase(Locale.ROOT).contains(substring)) {
        continue;
      }
      if (page.getTopicsCount() == limit || (routeLimit > 0 && routeCount >= routeLimit)) {
        return page.setHasMore(true).build();
      }
      TopicSummary summary = topic.toSummary(routeLimit > 0);
      routeCount += summary.getRoutesCount();
      page.addTopics(summary);
    }
    return page.build();
  }

  /** Adds a topic with no ranges, whose epochs exceed those of every earlier topic of its name. */
  Topic createTopic(CreateTopic create, boolean hasNewName) {
    return addTopic(
        TopicRecord.newBuilder()
            .setName(create.getName())
            .setTopicId(create.getTopicId())
            .setHasNewName(hasNewName)
            .setIssuedAtMillis(create.getIssuedAtMillis())
            .setFirstEpoch(epochFloors[getFloorIndex(TopicId.fromKey(create.getTopicId()))]));
  }

  Topic addTopic(TopicRecordOrBuilder record) {
    return addTopic(new Topic(storages, record));
  }

  /** Adds a copy of a topic of the parent shard, from whose header this table was created. */
  void adoptTopic(Topic source) {
    // A cached TopicInfo names the parent.
    addTopic(new Topic(storages, source)).incrementVersion();
  }

  private Topic addTopic(Topic topic) {
    topicsByName.put(topic.getName(), topic);
    topicsById.put(topic.getId(), topic);
    rangeCount += topic.getRangeCount();
    topicBytes += topic.estimateHeapBytes(List.of());
    for (int index = 0; index < topic.getRangeCount(); index++) {
      rangeMemory.addRange(topic.getRange(index));
      toggleDigests(topic, index);
    }
    return topic;
  }

  void changeConfig(Topic topic, List<ConfigEntry> changes, List<String> defaultKeys) {
    topicBytes -= topic.estimateHeapBytes(List.of());
    topic.changeConfig(changes, defaultKeys);
    topicBytes += topic.estimateHeapBytes(List.of());
  }

  void growTopic(Topic topic, int newRangeCount, List<Integer> leaderIds) {
    rangeCount += newRangeCount - topic.getRangeCount();
    topic.addRanges(newRangeCount, leaderIds);
  }

  void removeTopic(Topic topic) {
    topicsByName.remove(topic.getName());
    topicsById.remove(topic.getId());
    rangeCount -= topic.getRangeCount();
    topicBytes -= topic.estimateHeapBytes(List.of());
    int floorIndex = getFloorIndex(topic.getId());
    for (int index = 0; index < topic.getRangeCount(); index++) {
      rangeMemory.removeRange(topic.getRange(index));
      epochFloors[floorIndex] =
          Math.max(epochFloors[floorIndex], topic.getRange(index).getEpoch() + 1);
    }
  }

  /** Removes a topic that continues in another shard, with all its segments. */
  void releaseTopic(Topic topic) {
    for (int index = 0; index < topic.getRangeCount(); index++) {
      toggleDigests(topic, index);
    }
    removeTopic(topic);
  }

  int findMaxEpochFloor() {
    return Arrays.stream(epochFloors).max().orElseThrow();
  }

  void raiseEpochFloors(int minEpoch) {
    Arrays.setAll(epochFloors, index -> Math.max(epochFloors[index], minEpoch));
  }

  void writeTo(ShardRecord.Builder record) {
    Arrays.stream(epochFloors).forEach(record::addEpochFloors);
    record.addAllStorages(storages.listStorages()).setTopicCount(topicsById.size());
  }

  private void toggleDigests(Topic topic, int rangeIndex) {
    SegmentChain chain = topic.getRange(rangeIndex).getChain();
    for (int index = 0; chain != null && index < chain.getSegmentCount(); index++) {
      storages.toggleDigests(
          new SegmentId(topic.getId().getRangeId(rangeIndex), chain.getEpoch(index)),
          chain.getPackedReplicaSet(index),
          chain.isUnclean(index));
    }
  }

  private static int getFloorIndex(TopicId topicId) {
    return topicId.getNameHash() % EPOCH_FLOOR_COUNT;
  }

  private static Result<Topic> createUnknownTopic(String description) {
    return Result.ofFailure(ErrorCode.UNKNOWN_TOPIC, "topic " + description + " does not exist");
  }
}
