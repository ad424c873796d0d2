package io.seglog.client.group;

import static java.util.Objects.requireNonNull;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.LatestStart;
import io.seglog.protocol.message.LatestStart.InitialRanges;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.TopicOffsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the start of a range that has no committed offset. {@code LATEST} applies only to the
 * ranges that existed when the group began to read their topic: a later range takes appends before
 * it is assigned, and starting at its end would skip them.
 *
 * <p>The topic's shard stores the number of those ranges, and the ends that the group's first
 * member has found. Only {@link #getLatestStart} is thread-safe.
 */
final class InitialPositions {
  /** {@code initialPosition} applies to the ranges that {@code committedOffsets} lacks. */
  record TopicPositions(
      Map<TopicRange, Long> committedOffsets,
      Function<TopicRange, StartPosition> initialPosition) {}

  private static final long STALL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final ClientLoop loop;
  private final Admin admin;
  private final GroupAdmin groupAdmin;
  private final GroupConsumerConfig config;
  private final Function<TopicOffsets, CompletableFuture<?>> committer;

  /** Each completes once {@link #initialRangesByTopic} has its topic. */
  private final Map<String, CompletableFuture<InitialRanges>> firstFetchesByTopic = new HashMap<>();

  private final Map<String, InitialRanges> initialRangesByTopic = new ConcurrentHashMap<>();

  InitialPositions(
      ClientLoop loop,
      Admin admin,
      GroupConsumerConfig config,
      Function<TopicOffsets, CompletableFuture<?>> committer) {
    this.loop = loop;
    this.admin = admin;
    groupAdmin = new GroupAdmin(loop);
    this.config = config;
    this.committer = committer;
    if (startsAtLatest()) {
      config.topics().forEach(topic -> firstFetchesByTopic.put(topic, fetchInitialTopic(topic)));
    }
  }

  /** Returns the positions of the current ranges of {@code topic}. */
  CompletableFuture<TopicPositions> findPositions(String topic) {
    if (!startsAtLatest()) {
      return groupAdmin
          .fetchOffsets(config.group(), topic)
          .thenApply(offsets -> new TopicPositions(offsets, _ -> config.initialPosition()));
    }
    return getInitialTopic(topic)
        .thenCompose(_ -> findLatestPositions(topic, /* storesStart= */ true));
  }

  Optional<LatestStart> getLatestStart() {
    return startsAtLatest()
        ? Optional.of(LatestStart.newBuilder().putAllRangesByTopic(initialRangesByTopic).build())
        : Optional.empty();
  }

  private boolean startsAtLatest() {
    return config.initialPosition().equals(StartPosition.LATEST);
  }

  /** An initial range without an offset or a stored start begins at its current end. */
  private CompletableFuture<TopicPositions> findLatestPositions(String topic, boolean storesStart) {
    InitialRanges knownRanges = requireNonNull(initialRangesByTopic.get(topic));
    return groupAdmin
        .fetchOffsetsResponse(config.group(), topic)
        .thenCompose(response -> {
          Map<TopicRange, Long> offsets = GroupOffsetMessages.readOffsets(response);
          InitialRanges ranges = updateInitialRanges(knownRanges, response.getTopics(0));
          Map<Integer, Long> startsByIndex =
              response.getTopics(0).getStartsList().stream()
                  .collect(
                      Collectors.toMap(
                          RangeStart::getRangeIndex, RangeStart::getOffset, Math::min));
          if (storesStart
              && offsets.isEmpty()
              && startsByIndex.isEmpty()
              && ranges.getRangeCount() > 0) {
            return commitEndOffsets(topic, ranges)
                .thenCompose(_ -> findLatestPositions(topic, /* storesStart= */ false));
          }
          return CompletableFuture.completedFuture(
              new TopicPositions(
                  offsets,
                  range ->
                      selectPosition(
                          startsByIndex.get(range.index()),
                          range.index() < ranges.getRangeCount())));
        });
  }

  private static StartPosition selectPosition(@Nullable Long storedStart, boolean isInitialRange) {
    if (storedStart != null) {
      return StartPosition.ofOffset(storedStart);
    }
    return isInitialRange ? StartPosition.LATEST : StartPosition.EARLIEST;
  }

  /** Omits a range whose lookup fails or stalls, because it must not block the others. */
  private CompletableFuture<?> commitEndOffsets(String topic, InitialRanges ranges) {
    var lookups = new ArrayList<CompletableFuture<List<CommittedOffset>>>();
    for (int index = 0; index < ranges.getRangeCount(); index++) {
      var offset = CommittedOffset.newBuilder().setRangeIndex(index);
      lookups.add(
          admin
              .findOffset(
                  new TopicRange(topic, index),
                  ClientMethods.LATEST_TIMESTAMP,
                  config.consumer().isolation())
              .thenApply(end -> List.of(offset.setOffset(end.getOffset()).build()))
              .exceptionally(_ -> List.of()));
    }
    return CompletableFuture.anyOf(
            CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new)),
            loop.<Empty>submitOperation(callback -> awaitStall(lookups, 0, callback)))
        .thenCompose(_ -> {
          var request = TopicOffsets.newBuilder().setTopic(topic).setTopicId(ranges.getTopicId());
          lookups.forEach(lookup -> request.addAllInitialOffsets(lookup.getNow(List.of())));
          return committer.apply(request.build());
        });
  }

  /** Runs {@code callback} once some {@code lookups} are done, but none in the last interval. */
  private void awaitStall(
      List<? extends Future<?>> lookups, long previousDoneCount, Consumer<Result<Empty>> callback) {
    loop.getContext()
        .getEnvironment()
        .eventLoop()
        .schedule(
            STALL_CHECK_INTERVAL_NANOS,
            () -> {
              long doneCount = lookups.stream().filter(Future::isDone).count();
              if (doneCount > 0 && doneCount == previousDoneCount) {
                callback.accept(Result.DONE);
              } else {
                awaitStall(lookups, doneCount, callback);
              }
            });
  }

  private CompletableFuture<InitialRanges> getInitialTopic(String topic) {
    return firstFetchesByTopic.compute(
        topic,
        (_, previous) ->
            previous == null || previous.isCompletedExceptionally()
                ? fetchInitialTopic(topic)
                : previous);
  }

  private CompletableFuture<InitialRanges> fetchInitialTopic(String topic) {
    return groupAdmin
        .fetchOffsetsResponse(config.group(), topic)
        .thenApply(InitialPositions::selectInitialRangeCount)
        .exceptionallyCompose(cause ->
            cause.getCause() instanceof SeglogException e && e.getCode() == ErrorCode.UNKNOWN_TOPIC
                ? CompletableFuture.completedFuture(
                    TopicOffsets.newBuilder().setTopic(topic).build())
                : CompletableFuture.failedFuture(cause))
        .thenApply(current ->
            updateInitialRanges(
                InitialRanges.newBuilder()
                    .setTopicId(current.getTopicId())
                    .setRangeCount(current.getRangeCount())
                    .build(),
                current));
  }

  /**
   * Returns the only topic of {@code response}. A group of release 0.3 has no stored count. Its
   * first commit had every initial range, so a range without an offset was added later.
   */
  private static TopicOffsets selectInitialRangeCount(GroupOffsetsResponse response) {
    TopicOffsets topic = response.getTopics(0);
    return topic.hasInitialRangeCount() || GroupOffsetMessages.readOffsets(response).isEmpty()
        ? topic
        : topic.toBuilder().setRangeCount(0).build();
  }

  /**
   * Removes from {@code knownRanges} those of a deleted topic, and those after an earlier member's.
   */
  private InitialRanges updateInitialRanges(InitialRanges knownRanges, TopicOffsets current) {
    int rangeCount =
        knownRanges.getTopicId().equals(current.getTopicId()) ? knownRanges.getRangeCount() : 0;
    if (current.hasInitialRangeCount()) {
      rangeCount = Math.min(rangeCount, current.getInitialRangeCount());
    }
    InitialRanges ranges = knownRanges.toBuilder().setRangeCount(rangeCount).build();
    initialRangesByTopic.merge(
        current.getTopic(),
        ranges,
        BinaryOperator.minBy(Comparator.comparingInt(InitialRanges::getRangeCount)));
    return ranges;
  }
}
