package io.seglog.metadata.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ObservedTopicName;
import io.seglog.protocol.message.ShardInventoryPage;
import io.seglog.protocol.message.StoredReplica;
import io.seglog.protocol.message.StoredReplicaList;
import io.seglog.protocol.message.TopicTombstone;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The replicas of one shard's topics that the examined data directories hold. */
public final class ShardInventory {
  /** One replica and its data directory, without an incarnation. */
  record Copy(BrokerIdentity storage, StoredReplica replica) {}

  private record Entry(BrokerIdentity storage, ByteString replicas) {}

  private final NavigableMap<RangeId, List<Entry>> entriesByRange = new TreeMap<>();
  private final Map<Long, BrokerIdentity> examinedById = new LinkedHashMap<>();

  private final Map<TopicId, ObservedTopicName> namesByTopic = new TreeMap<>();
  private final Set<TopicTombstone> tombstones = new HashSet<>();
  private final Set<BrokerIdentity> processes = new HashSet<>();

  private long maxTimeMillis;

  /** Records that {@code broker} holds the entries of {@code page}, which may be one of several. */
  public void addPage(BrokerIdentity broker, ShardInventoryPage page) {
    maxTimeMillis = Math.max(maxTimeMillis, page.getTimeMillis());
    processes.add(broker);
    BrokerIdentity storage =
        examinedById.computeIfAbsent(
            broker.getStorageId(), _ -> broker.toBuilder().clearIncarnation().build());
    for (ShardInventoryPage.Entry entry : page.getEntriesList()) {
      entriesByRange
          .computeIfAbsent(RangeId.fromKey(entry.getRange()), _ -> new ArrayList<>(3))
          .add(new Entry(storage, entry.getReplicas()));
      if (entry.hasName()) {
        namesByTopic.merge(
            RangeId.fromKey(entry.getRange()).getTopicId(),
            entry.getName(),
            ShardInventory::mergeNames);
      }
    }
    tombstones.addAll(page.getTombstonesList());
  }

  /** A recovery may have renamed the topic, and the later name applies. */
  private static ObservedTopicName mergeNames(ObservedTopicName first, ObservedTopicName second) {
    return (first.getEpoch() >= second.getEpoch() ? first : second)
        .toBuilder().setRangeCount(Math.max(first.getRangeCount(), second.getRangeCount())).build();
  }

  /**
   * Returns the topics that were deleted in the generation with {@code firstEpoch}. A recovery
   * since an earlier deletion may have restored its topic, and so has one that a replica's epoch
   * shows.
   */
  Set<TopicId> listDeletedTopics(int firstEpoch) {
    Set<TopicId> topicIds = new TreeSet<>();
    tombstones.stream()
        .filter(tombstone -> tombstone.getShardFirstEpoch() == firstEpoch)
        .forEach(tombstone -> topicIds.add(TopicId.fromKey(tombstone.getTopicId())));
    topicIds.removeIf(topicId -> findMaxEpoch(topicId) >= firstEpoch + ShardRebuilder.EPOCH_MARGIN);
    return topicIds;
  }

  /** Returns the highest epoch of a replica of the topic, or 0. */
  int findMaxEpoch(TopicId topicId) {
    return entriesByRange.tailMap(topicId.getRangeId(0)).keySet().stream()
        .takeWhile(rangeId -> rangeId.getTopicId().equals(topicId))
        .flatMap(rangeId -> listCopies(rangeId).stream())
        .mapToInt(copy -> copy.replica().getEpoch())
        .reduce(0, Math::max);
  }

  /** Returns a time that follows every listed append, provided that one clock is right. */
  long getMaxTimeMillis() {
    return maxTimeMillis;
  }

  /** Returns the names that the examined brokers have in memory or on disk. */
  Map<TopicId, ObservedTopicName> getNamesByTopic() {
    return namesByTopic;
  }

  boolean isExamined(BrokerIdentity storage) {
    return examinedById.containsKey(storage.getStorageId());
  }

  /** Returns whether {@code process}, with its incarnation, has answered. */
  boolean isRunning(BrokerIdentity process) {
    return processes.contains(process);
  }

  BrokerIdentity getFirstStorage() {
    return examinedById.values().iterator().next();
  }

  /** Returns the ranges with a replica, in order. */
  Set<RangeId> getRangeIds() {
    return entriesByRange.keySet();
  }

  List<Copy> listCopies(RangeId rangeId) {
    var copies = new ArrayList<Copy>();
    for (Entry entry : entriesByRange.getOrDefault(rangeId, List.of())) {
      try {
        StoredReplicaList.parseFrom(entry.replicas())
            .getReplicasList()
            .forEach(replica -> copies.add(new Copy(entry.storage(), replica)));
      } catch (InvalidProtocolBufferException e) {
        throw new MalformedDataException("the inventory of rangeId=" + rangeId + " is invalid", e);
      }
    }
    return copies;
  }
}
