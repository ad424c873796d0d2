package io.seglog.groups.query;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.admin.Listing;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupMember;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.RangeLag;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicAssignment;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.loop.FanOut;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Adds committed offsets, end offsets and lag to a coordinator's description of a group. */
public final class LagReader {
  private static final int MAX_CONCURRENT_RANGE_COUNT = 512;
  private static final int HEAP_BYTES_PER_RANGE = 256;

  private final ShardAccess shards;
  private final GroupDescription.Builder description;
  private final Map<String, Map<Integer, RangeLag.Builder>> rangesByTopic = new TreeMap<>();
  private final Map<String, TopicId> topicIdsByName = new HashMap<>();

  private LagReader(ShardAccess shards, GroupDescription members) {
    this.shards = shards;
    description = members.toBuilder();
  }

  /** {@code members} has no summary if the coordinator does not know {@code group}. */
  public static void addLag(
      ShardAccess shards,
      String group,
      GroupDescription members,
      Consumer<Result<GroupDescription>> callback) {
    shards.listEntries(
        group,
        Result.forwardFailure(
            callback,
            listing -> new LagReader(shards, members).readOffsets(group, listing, callback)));
  }

  private void readOffsets(
      String group,
      Listing<GroupTopicSummary> listing,
      Consumer<Result<GroupDescription>> callback) {
    if (!description.hasSummary()) {
      Result<GroupSummary> summary = GroupLister.summarizeStoredGroup(group, listing);
      if (summary.isFailure()) {
        callback.accept(Result.ofFailure(summary.getFailure()));
        return;
      }
      description.setSummary(summary.getValue());
    }
    description.addAllProblems(ShardAccess.describeGaps(listing));
    var topicNames = new TreeSet<String>();
    description.getMembersList().stream()
        .flatMap(member -> member.getAssignmentList().stream())
        .filter(topic -> topic.getRangeIndexesCount() > 0)
        .forEach(topic -> topicNames.add(topic.getTopic()));
    topicNames.addAll(ShardAccess.selectTopicNames(listing.items()));
    // End offsets are read last, so that a concurrent commit cannot be beyond them.
    new OffsetReader(shards)
        .fetchTopics(group, List.copyOf(topicNames), topics -> describeRanges(topics, callback));
  }

  private void describeRanges(
      List<TopicOffsets> topics, Consumer<Result<GroupDescription>> callback) {
    MemoryBudget.Reservation reservation = shards.requestMemory().openReservation();
    if (!reservation.tryGrow(
        HEAP_BYTES_PER_RANGE * topics.stream().mapToLong(TopicOffsets::getRangeCount).sum())) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.OVERLOADED,
              "request.memory.bytes leaves no memory to describe the group's ranges"));
      return;
    }
    description.getMembersList().forEach(this::addAssignment);
    topics.forEach(this::addCommittedOffsets);
    readEndOffsets(result -> {
      reservation.release();
      callback.accept(result);
    });
  }

  private void addAssignment(GroupMember member) {
    for (TopicAssignment topic : member.getAssignmentList()) {
      topic
          .getRangeIndexesList()
          .forEach(index -> getRange(topic.getTopic(), index).setMemberId(member.getMemberId()));
    }
  }

  private void addCommittedOffsets(TopicOffsets topic) {
    if (topic.hasFailure()) {
      // Its rows would read as "no committed offset".
      rangesByTopic.remove(topic.getTopic());
      // The text names no topic, because the caller may not be allowed to describe it.
      String problem = "the offsets of some topics are unavailable";
      if (Failures.isRetryable(topic.getFailure())
          && !description.getProblemsList().contains(problem)) {
        description.addProblems(problem);
      }
    }
    for (int index = 0; index < topic.getRangeCount(); index++) {
      getRange(topic.getTopic(), index);
    }
    for (CommittedOffset offset : topic.getOffsetsList()) {
      if (offset.getOffset() >= 0) {
        getRange(topic.getTopic(), offset.getRangeIndex()).setCommittedOffset(offset.getOffset());
      }
    }
    topicIdsByName.put(topic.getTopic(), TopicId.fromKey(topic.getTopicId()));
  }

  private void readEndOffsets(Consumer<Result<GroupDescription>> callback) {
    var limiter =
        new ConcurrencyLimiter(shards.environment().eventLoop(), MAX_CONCURRENT_RANGE_COUNT);
    FanOut.<RangeLag.Builder, RangeLag>collectValues(
        rangesByTopic.values().stream().flatMap(ranges -> ranges.values().stream()).toList(),
        (range, rangeCallback) ->
            limiter.submitTask(done -> readEndOffset(range, done), rangeCallback),
        ranges -> {
          long failedCount = ranges.stream().filter(range -> !range.hasLag()).count();
          if (failedCount > 0) {
            description.addProblems("the leaders of " + failedCount + " ranges did not answer");
          }
          callback.accept(Result.ofValue(description.addAllRanges(ranges).build()));
        });
  }

  private void readEndOffset(RangeLag.Builder range, Consumer<RangeLag> callback) {
    RangeId rangeId =
        requireNonNull(topicIdsByName.get(range.getTopic())).getRangeId(range.getRangeIndex());
    shards
        .topicAdmin()
        .findCommitOffset(
            rangeId.toKey(),
            ShardAccess.TIMEOUT_NANOS,
            result -> {
              if (result.isFailure()) {
                callback.accept(range.build());
                return;
              }
              range.setEndOffset(result.getValue().getOffset());
              computeLag(
                  range,
                  rangeId,
                  lag -> {
                    if (lag.isSuccess()) {
                      range.setLag(Math.max(0, lag.getValue()));
                    }
                    callback.accept(range.build());
                  });
            });
  }

  /** A group that has not committed a range has processed none of its retained records. */
  private void computeLag(
      RangeLag.Builder range, RangeId rangeId, Consumer<Result<Long>> callback) {
    long endOffset = range.getEndOffset();
    long committedOffset = range.getCommittedOffset();
    if (!needsBounds(range.hasCommittedOffset(), committedOffset, endOffset)) {
      callback.accept(Result.ofValue(endOffset - committedOffset));
      return;
    }
    shards.readFirstSegment(
        rangeId.toKey(),
        result ->
            callback.accept(result.map(page -> countOffsets(page, committedOffset, endOffset))));
  }

  /** Returns the lag that a description reports. {@code bounds} may have no segments. */
  public static long countLag(SegmentPage bounds, OptionalLong committedOffset, long endOffset) {
    long fromOffset = committedOffset.orElse(0);
    return Math.max(
        0,
        needsBounds(committedOffset.isPresent(), fromOffset, endOffset)
            ? countOffsets(bounds, fromOffset, endOffset)
            : endOffset - fromOffset);
  }

  private static boolean needsBounds(boolean isCommitted, long committedOffset, long endOffset) {
    boolean mayHaveGap = endOffset >= Segments.MAX_RECORD_COUNT;
    return committedOffset < endOffset && (!isCommitted || mayHaveGap);
  }

  /** Counts the retained offsets in an interval that lie in no gap of an unclean seal. */
  private static long countOffsets(SegmentPage page, long fromOffset, long endOffset) {
    long startOffset = Math.max(fromOffset, page.getStartOffset());
    long offsetCount = endOffset - startOffset;
    for (long gapEndOffset : page.getGapEndOffsetsList()) {
      long gapStartOffset = Math.max(startOffset, gapEndOffset - Segments.MAX_RECORD_COUNT);
      offsetCount -= Math.max(0, Math.min(endOffset, gapEndOffset) - gapStartOffset);
    }
    return offsetCount;
  }

  private RangeLag.Builder getRange(String topic, int index) {
    return rangesByTopic
        .computeIfAbsent(topic, _ -> new TreeMap<>())
        .computeIfAbsent(index, _ -> RangeLag.newBuilder().setTopic(topic).setRangeIndex(index));
  }
}
