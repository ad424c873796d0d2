package io.seglog.metadata.state;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.shard.ResetMarkerRecord;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The offset reset markers of a shard. Each names a deleted topic that Kafka members of a group
 * were reading. They have lost their positions, so the next topic of that name starts at its first
 * record.
 */
final class ResetMarkers {
  static final long LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** Estimated heap of a marker, excluding the characters of its names. */
  private static final int BASE_SIZE_BYTES = 384;

  private record Key(String group, String topicName) {
    long estimateSizeBytes() {
      return BASE_SIZE_BYTES + 2L * (group.length() + topicName.length());
    }
  }

  /** Oldest first. */
  private final SequencedMap<Key, ResetMarkerRecord> recordsByKey = new LinkedHashMap<>();

  private final NavigableSet<Key> keysInGroupOrder =
      new TreeSet<>(Comparator.comparing(Key::group).thenComparing(Key::topicName));
  private long sizeBytes;

  ResetMarkers(List<ResetMarkerRecord> records) {
    records.forEach(this::putRecord);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the size of the markers whose name hash passes {@code filter}. */
  long sumSizeBytes(IntPredicate filter) {
    return recordsByKey.entrySet().stream()
        .filter(entry -> filter.test(Operations.getNameHash(entry.getValue().getKey())))
        .mapToLong(entry -> entry.getKey().estimateSizeBytes())
        .sum();
  }

  Collection<ResetMarkerRecord> listRecords() {
    return recordsByKey.values();
  }

  boolean hasMarker(String group, String topicName) {
    return !recordsByKey.isEmpty() && recordsByKey.containsKey(new Key(group, topicName));
  }

  /** Returns the item that stands for the markers of {@code group} in a listing. */
  Optional<GroupTopicSummary> findSummary(String group) {
    return streamKeys(group)
        .findFirst()
        .map(recordsByKey::get)
        .map(record ->
            GroupTopicSummary.newBuilder()
                .setKey(record.getKey())
                .setTopicName(record.getTopicName())
                .setIsResetMarker(true)
                .build());
  }

  /**
   * Evicts the oldest markers instead of growing beyond {@code maxSizeBytes}. A limit that has
   * fallen, as it does briefly under memory pressure, only stops the growth.
   */
  void addMarker(GroupTopic key, String topicName, long timeMillis, long maxSizeBytes) {
    long limitBytes = Math.max(maxSizeBytes, sizeBytes);
    removeMarker(key.getGroup(), topicName);
    putRecord(
        ResetMarkerRecord.newBuilder()
            .setKey(key)
            .setTopicName(topicName)
            .setExpiryMillis(Expiry.computeExpiryMillis(timeMillis, LIFETIME_MILLIS))
            .build());
    while (sizeBytes > limitBytes && recordsByKey.size() > 1) {
      removeKey(recordsByKey.firstEntry().getKey());
    }
  }

  void removeMarker(String group, String topicName) {
    removeKey(new Key(group, topicName));
  }

  void removeGroup(String group) {
    streamKeys(group).toList().forEach(this::removeKey);
  }

  void removeTopics(Predicate<TopicId> filter) {
    List.copyOf(recordsByKey.values()).stream()
        .filter(record -> filter.test(TopicId.fromKey(record.getKey().getTopicId())))
        .forEach(record -> removeMarker(record.getKey().getGroup(), record.getTopicName()));
  }

  void removeExpiredMarkers(long timeMillis) {
    while (!recordsByKey.isEmpty()
        && recordsByKey.firstEntry().getValue().getExpiryMillis() <= timeMillis) {
      removeKey(recordsByKey.firstEntry().getKey());
    }
  }

  private Stream<Key> streamKeys(String group) {
    return Stream.iterate(
        keysInGroupOrder.ceiling(new Key(group, "")),
        key -> key != null && key.group().equals(group),
        keysInGroupOrder::higher);
  }

  private void putRecord(ResetMarkerRecord record) {
    var key = new Key(record.getKey().getGroup(), record.getTopicName());
    recordsByKey.put(key, record);
    keysInGroupOrder.add(key);
    sizeBytes += key.estimateSizeBytes();
  }

  private void removeKey(Key key) {
    if (keysInGroupOrder.remove(key)) {
      recordsByKey.remove(key);
      sizeBytes -= key.estimateSizeBytes();
    }
  }
}
