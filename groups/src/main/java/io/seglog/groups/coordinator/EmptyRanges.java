package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.EmptyRangesSnapshot;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of one topic that had no record while a group subscribed to it. Each {@code
 * auto.offset.reset} gives the same position in such a range, so the coordinator can restore that
 * position if a member loses the range before it has committed it. Until such a loss no position is
 * returned, because a member with {@code none} must fail at its first start.
 */
final class EmptyRanges {
  private final ShardAccess shards;

  /** Runs when the last pending check has completed. */
  private final Runnable checkListener;

  /** As {@link EmptyRangesSnapshot#getPositionsList}. */
  private final Map<Integer, CommittedOffset> positionsByIndex = new TreeMap<>();

  /** For how many ticks each position's range has had a segment. */
  private final Map<Integer, Integer> tickCountsByIndex = new HashMap<>();

  /** As {@link EmptyRangesSnapshot#getLostPositionIndexesList}. Each of them has a position. */
  private final Set<Integer> lostPositionIndexes = new TreeSet<>();

  private final NavigableSet<Integer> uncheckedIndexes = new TreeSet<>();
  private TopicKey topicId = TopicKey.getDefaultInstance();
  private @Nullable EmptyRangesSnapshot cachedSnapshot;
  private int rangeCount;
  private boolean wasWithheld;
  private boolean isReadInFlight;

  EmptyRanges(ShardAccess shards, Runnable checkListener) {
    this.shards = shards;
    this.checkListener = checkListener;
  }

  /** Returns the range count at the last check of new ranges. */
  int getRangeCount() {
    return rangeCount;
  }

  /** Checks the empty ranges that have changed, and new idle ones if {@code checksNewRanges}. */
  void updateRoutes(TopicInfo topic, boolean checksNewRanges) {
    if (!topicId.equals(topic.getTopicId())) {
      restoreSnapshot(EmptyRangesSnapshot.newBuilder().setTopicId(topic.getTopicId()).build());
    }
    for (int index = 0; index < topic.getRoutesCount(); index++) {
      CommittedOffset position = positionsByIndex.get(index);
      if (position == null
          ? checksNewRanges
              && index >= rangeCount
              && topic.getRoutes(index).getFollowerIdsCount() == 0
          : position.hasLeaderEpoch()
              && position.getLeaderEpoch() < topic.getRoutes(index).getEpoch()) {
        uncheckedIndexes.add(index);
      }
    }
    if (checksNewRanges) {
      rangeCount = topic.getRoutesCount();
      cachedSnapshot = null;
    }
    checkNextRange();
  }

  /**
   * Expires a position {@code maxTickCount} ticks after its range's first segment. A group that
   * never commits would otherwise read all of that range again.
   */
  void countTick(int maxTickCount) {
    tickCountsByIndex.replaceAll((_, tickCount) -> tickCount + 1);
    if (positionsByIndex
        .keySet()
        .removeIf(index -> tickCountsByIndex.remove(index, maxTickCount))) {
      lostPositionIndexes.retainAll(positionsByIndex.keySet());
      cachedSnapshot = null;
    }
    checkNextRange();
  }

  void recordWithholding() {
    wasWithheld = true;
    cachedSnapshot = null;
  }

  void recordCoordinatorCrash() {
    recordLostPositions(positionsByIndex.keySet());
  }

  void recordLostPositions(Collection<Integer> indexes) {
    if (lostPositionIndexes.addAll(
        indexes.stream().filter(positionsByIndex::containsKey).toList())) {
      cachedSnapshot = null;
    }
  }

  /**
   * Makes the next members apply {@code auto.offset.reset}, and forgets the ranges that have a
   * segment. It has no effect after a shard outage, in which running members can leave the group.
   */
  void recordEmptyGroup() {
    if (!wasWithheld && !(lostPositionIndexes.isEmpty() && tickCountsByIndex.isEmpty())) {
      lostPositionIndexes.clear();
      positionsByIndex.keySet().removeAll(tickCountsByIndex.keySet());
      tickCountsByIndex.clear();
      cachedSnapshot = null;
    }
  }

  /** Returns the offsets of the ranges whose owners may have lost their positions, by index. */
  Map<Integer, Long> getResumeOffsets(TopicKey currentTopicId) {
    var offsetsByIndex = new TreeMap<Integer, Long>();
    if (topicId.equals(currentTopicId)) {
      positionsByIndex.forEach((index, position) -> {
        if (wasWithheld || lostPositionIndexes.contains(index)) {
          offsetsByIndex.put(index, position.getOffset());
        }
      });
    }
    return offsetsByIndex;
  }

  EmptyRangesSnapshot takeSnapshot() {
    if (cachedSnapshot == null) {
      cachedSnapshot =
          EmptyRangesSnapshot.newBuilder()
              .setTopicId(topicId)
              .setRangeCount(rangeCount)
              .addAllPositions(positionsByIndex.values())
              .setWasWithheld(wasWithheld)
              .addAllLostPositionIndexes(lostPositionIndexes)
              .build();
    }
    return cachedSnapshot;
  }

  void restoreSnapshot(EmptyRangesSnapshot snapshot) {
    topicId = snapshot.getTopicId();
    rangeCount = snapshot.getRangeCount();
    wasWithheld = snapshot.getWasWithheld();
    positionsByIndex.clear();
    tickCountsByIndex.clear();
    uncheckedIndexes.clear();
    lostPositionIndexes.clear();
    lostPositionIndexes.addAll(snapshot.getLostPositionIndexesList());
    snapshot.getPositionsList().forEach(this::storePosition);
    cachedSnapshot = snapshot;
  }

  /** One read is in flight at a time. After a failure, the next tick continues. */
  private void checkNextRange() {
    if (isReadInFlight || uncheckedIndexes.isEmpty()) {
      return;
    }
    isReadInFlight = true;
    TopicKey checkedTopicId = topicId;
    RangeKey range = TopicId.fromKey(topicId).getRangeId(uncheckedIndexes.removeFirst()).toKey();
    shards.readFirstSegment(
        range,
        result -> {
          isReadInFlight = false;
          if (!checkedTopicId.equals(topicId)) {
            checkNextRange();
          } else if (result.isFailure()) {
            uncheckedIndexes.add(range.getIndex());
          } else {
            recordRange(range.getIndex(), result.getValue());
            if (uncheckedIndexes.isEmpty()) {
              checkListener.run();
            }
            checkNextRange();
          }
        });
  }

  private void recordRange(int index, SegmentPage page) {
    CommittedOffset position = positionsByIndex.get(index);
    if (page.getRoute().getFollowerIdsCount() == 0
        && page.getStartOffset() >= page.getSealedEndOffset()) {
      storePosition(
          CommittedOffset.newBuilder()
              .setRangeIndex(index)
              .setOffset(page.getStartOffset())
              .setLeaderEpoch(page.getRoute().getEpoch())
              .build());
    } else if (position != null) {
      storePosition(position.toBuilder().clearLeaderEpoch().build());
    }
  }

  private void storePosition(CommittedOffset position) {
    positionsByIndex.put(position.getRangeIndex(), position);
    if (!position.hasLeaderEpoch()) {
      tickCountsByIndex.putIfAbsent(position.getRangeIndex(), 0);
    }
    cachedSnapshot = null;
  }
}
