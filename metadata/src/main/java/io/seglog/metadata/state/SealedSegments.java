package io.seglog.metadata.state;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.ReplicaPage;
import io.seglog.protocol.message.SegmentCursor;
import io.seglog.protocol.message.SegmentEnds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Selects a shard's sealed segments by their replica sets. Many segments share a set, so a scan
 * decodes each distinct set once and reads only one word of the other segments.
 */
public record SealedSegments(TopicTable topics) {
  // These bound the time for which one page occupies the event loop.
  private static final int MAX_DECODED_SET_COUNT = 256;
  private static final int MAX_EXAMINED_COUNT = 100_000;

  /** A selected segment, and what the selector returned for its replica set. */
  public record Match<T>(SegmentId segmentId, boolean unclean, T value) {}

  /** The matches before {@code next}, which is empty after the last segment. */
  public record Page<T>(List<Match<T>> matches, Optional<SegmentCursor> next) {}

  /** Skips the sets of three complete replicas, none of which passes {@code replicaFilter}. */
  public <T> Page<T> findSegments(
      SegmentCursor start,
      int limit,
      Predicate<BrokerIdentity> replicaFilter,
      Function<ReplicaSet, Optional<T>> selector) {
    var matches = new ArrayList<Match<T>>();
    var valuesByPackedSet = new HashMap<Long, Optional<T>>();
    Function<Long, Optional<T>> packedSelector =
        selector.compose(topics.getStorages()::unpackReplicaSet);
    LongPredicate setFilter = topics.getStorages().createSetFilter(replicaFilter);
    int examinedCount = 0;
    for (Topic topic : topics.listTopicsFrom(start.getTopicName())) {
      SegmentCursor topicStart =
          topic.getName().equals(start.getTopicName()) ? start : SegmentCursor.getDefaultInstance();
      for (int rangeIndex = Math.max(0, topicStart.getRangeIndex());
          rangeIndex < topic.getRangeCount();
          rangeIndex++) {
        SegmentChain chain = topic.getRange(rangeIndex).getChain();
        if (chain == null) {
          continue;
        }
        int index =
            rangeIndex == topicStart.getRangeIndex()
                ? chain.findResumeIndex(topicStart.getOffset())
                : 0;
        for (; index < chain.getSegmentCount(); index++) {
          if (matches.size() == limit
              || valuesByPackedSet.size() == MAX_DECODED_SET_COUNT
              || ++examinedCount > MAX_EXAMINED_COUNT) {
            var next =
                SegmentCursor.newBuilder().setTopicName(topic.getName()).setRangeIndex(rangeIndex);
            return new Page<>(
                matches, Optional.of(next.setOffset(chain.getBaseOffset(index)).build()));
          }
          long packedSet = chain.getPackedReplicaSet(index);
          Optional<T> value =
              setFilter.test(packedSet)
                  ? valuesByPackedSet.computeIfAbsent(packedSet, packedSelector)
                  : Optional.empty();
          if (value.isPresent()) {
            matches.add(
                new Match<>(
                    new SegmentId(topic.getId().getRangeId(rangeIndex), chain.getEpoch(index)),
                    chain.isUnclean(index),
                    value.get()));
          }
        }
      }
    }
    return new Page<>(matches, Optional.empty());
  }

  /** Returns all segments that list {@code storageId}, by replica set. Scans the whole shard. */
  public Map<ReplicaSet, List<SegmentEnds.Entry>> groupSegmentsOnStorage(long storageId) {
    var segmentsBySet = new LinkedHashMap<ReplicaSet, PackedSegmentEnds>();
    var setsByPackedSet = new HashMap<Long, ReplicaSet>();
    for (Topic topic : topics.listTopics()) {
      for (int rangeIndex = 0; rangeIndex < topic.getRangeCount(); rangeIndex++) {
        SegmentChain chain = topic.getRange(rangeIndex).getChain();
        for (int index = 0; chain != null && index < chain.getSegmentCount(); index++) {
          ReplicaSet set =
              setsByPackedSet.computeIfAbsent(
                  chain.getPackedReplicaSet(index), topics.getStorages()::unpackReplicaSet);
          if (set.findIndex(storageId) >= 0) {
            var segmentId =
                new SegmentId(topic.getId().getRangeId(rangeIndex), chain.getEpoch(index));
            segmentsBySet
                .computeIfAbsent(set, _ -> new PackedSegmentEnds())
                .addSegment(segmentId, chain.getEndOffset(index));
          }
        }
      }
    }
    return Collections.unmodifiableMap(segmentsBySet);
  }

  ReplicaPage listReplicas(ListReplicas request, int limit) {
    if (request.hasKnownDigest()
        && request.getKnownDigest() == topics.getStorages().getDigest(request.getStorageId())) {
      return ReplicaPage.newBuilder().setDigestMatches(true).build();
    }
    Page<ReplicaSet> page =
        findSegments(
            request.getStart(),
            limit,
            replica -> replica.getStorageId() == request.getStorageId(),
            replicaSet ->
                Optional.of(replicaSet).filter(set -> set.findIndex(request.getStorageId()) >= 0));
    var response = ReplicaPage.newBuilder();
    for (Match<ReplicaSet> match : page.matches()) {
      if (match.unclean()) {
        response.addUncleanIndexes(response.getSegmentsCount());
      }
      response.addSegments(match.segmentId().toKey());
    }
    page.next().ifPresent(response::setNext);
    return response.build();
  }
}
