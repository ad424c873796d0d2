package io.seglog.metadata.state;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.ReplicaPage;
import io.seglog.protocol.message.SegmentCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;

/**
 * Selects a shard's sealed segments by their replica sets. Many segments share a set, so a scan
 * decodes each distinct set once and reads only one word of the other segments.
 */
public record SealedSegments(TopicTable topics) {
  /** Bounds the time for which one page occupies the event loop. */
  private static final int MAX_EXAMINED_COUNT = 100_000;

  /** A selected segment, and what the selector returned for its replica set. */
  public record Match<T>(SegmentId segmentId, T value) {}

  /** The matches before {@code next}, which is empty after the last segment. */
  public record Page<T>(List<Match<T>> matches, Optional<SegmentCursor> next) {}

  public <T> Page<T> findSegments(
      SegmentCursor start, int limit, Function<ReplicaSet, Optional<T>> selector) {
    var matches = new ArrayList<Match<T>>();
    var valuesByPackedSet = new HashMap<Long, Optional<T>>();
    Function<Long, Optional<T>> packedSelector =
        selector.compose(topics.getStorages()::unpackReplicaSet);
    int examinedCount = 0;
    for (Topic topic : topics.listTopicsFrom(start.getTopicName())) {
      SegmentCursor topicStart =
          topic.getName().equals(start.getTopicName()) ? start : SegmentCursor.getDefaultInstance();
      for (int rangeIndex = topicStart.getRangeIndex();
          rangeIndex < topic.getRangeCount();
          rangeIndex++) {
        SegmentChain chain = topic.getRange(rangeIndex).getChain();
        if (chain == null) {
          continue;
        }
        int index =
            rangeIndex == topicStart.getRangeIndex()
                ? chain.findIndexByOffset(topicStart.getOffset())
                : 0;
        for (; index < chain.getSegmentCount(); index++) {
          if (matches.size() == limit || ++examinedCount > MAX_EXAMINED_COUNT) {
            var next =
                SegmentCursor.newBuilder().setTopicName(topic.getName()).setRangeIndex(rangeIndex);
            return new Page<>(
                matches, Optional.of(next.setOffset(chain.getBaseOffset(index)).build()));
          }
          Optional<T> value =
              valuesByPackedSet.computeIfAbsent(chain.getPackedReplicaSet(index), packedSelector);
          if (value.isPresent()) {
            matches.add(
                new Match<>(
                    new SegmentId(topic.getId().getRangeId(rangeIndex), chain.getEpoch(index)),
                    value.get()));
          }
        }
      }
    }
    return new Page<>(matches, Optional.empty());
  }

  /** Counts the segments whose seal time, in epoch milliseconds, passes {@code sealTimeFilter}. */
  public Map<ReplicaSet, Long> countSegmentsByReplicaSet(LongPredicate sealTimeFilter) {
    var countsByPackedSet = new HashMap<Long, Long>();
    for (Topic topic : topics.listTopics()) {
      for (int rangeIndex = 0; rangeIndex < topic.getRangeCount(); rangeIndex++) {
        SegmentChain chain = topic.getRange(rangeIndex).getChain();
        for (int index = 0; chain != null && index < chain.getSegmentCount(); index++) {
          if (sealTimeFilter.test(chain.getSealedAtMillis(index))) {
            countsByPackedSet.merge(chain.getPackedReplicaSet(index), 1L, Long::sum);
          }
        }
      }
    }
    var countsBySet = new LinkedHashMap<ReplicaSet, Long>();
    countsByPackedSet.forEach((packedSet, count) ->
        countsBySet.put(topics.getStorages().unpackReplicaSet(packedSet), count));
    return countsBySet;
  }

  ReplicaPage listReplicas(ListReplicas request, int limit) {
    Page<ReplicaSet> page =
        findSegments(
            request.getStart(),
            limit,
            replicaSet ->
                Optional.of(replicaSet).filter(set -> set.findIndex(request.getStorageId()) >= 0));
    var response = ReplicaPage.newBuilder();
    page.matches().forEach(match -> response.addSegments(match.segmentId().toKey()));
    page.next().ifPresent(response::setNext);
    return response.build();
  }
}
