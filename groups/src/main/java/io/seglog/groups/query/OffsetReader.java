package io.seglog.groups.query;

import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.loop.FanOut;
import java.util.HashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads committed offsets from the shards.
 *
 * @param commitBarrier delays the read of the named topic, or fails it
 */
public record OffsetReader(
    ShardAccess shards, BiConsumer<String, Consumer<Result<Empty>>> commitBarrier) {
  private static final int MAX_CONCURRENT_TOPIC_COUNT = 1024;
  private static final int HEAP_BYTES_PER_OFFSET = 96;

  /** Small topics are served also while others have exhausted the budget. */
  private static final int MAX_UNCOUNTED_TOPIC_BYTES = 512;

  /** Creates a reader that sees every acknowledged commit, and waits for no other. */
  public OffsetReader(ShardAccess shards) {
    this(shards, (_, callback) -> callback.accept(Result.DONE));
  }

  public void fetchOffsets(
      GroupFetchRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    String group = request.getGroup();
    Consumer<List<TopicOffsets>> respond =
        topics ->
            callback.accept(
                Result.ofValue(GroupOffsetsResponse.newBuilder().addAllTopics(topics).build()));
    Failure invalidName = OperationValidator.validateGroup(group);
    if (invalidName != null) {
      callback.accept(Result.ofFailure(invalidName));
    } else if (new HashSet<>(request.getTopicsList()).size() < request.getTopicsCount()) {
      callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, "topics must not repeat a name"));
    } else if (request.getTopicsCount() > 0) {
      fetchTopics(group, request.getTopicsList(), respond);
    } else {
      shards.listAllEntries(
          group,
          Result.forwardFailure(
              callback,
              entries -> fetchTopics(group, ShardAccess.selectTopicNames(entries), respond)));
    }
  }

  void fetchTopics(String group, List<String> topicNames, Consumer<List<TopicOffsets>> callback) {
    var limiter =
        new ConcurrencyLimiter(shards.environment().eventLoop(), MAX_CONCURRENT_TOPIC_COUNT);
    MemoryBudget.Reservation reservation = shards.requestMemory().openReservation();
    FanOut.<String, TopicOffsets>collectValues(
        topicNames,
        (name, topicCallback) ->
            limiter.<Result<TopicOffsets>>submitTask(
                done ->
                    fetchTopic(
                        group,
                        name,
                        result ->
                            done.accept(
                                // The offsets of a topic wait for those of the slowest shard.
                                topicNames.size() > 1
                                    ? result.flatMap(offsets -> reserveMemory(reservation, offsets))
                                    : result)),
                result ->
                    topicCallback.accept(
                        result.isSuccess()
                            ? result.getValue()
                            : TopicOffsets.newBuilder()
                                .setTopic(name)
                                .setFailure(result.getFailure())
                                .build())),
        topics -> {
          reservation.release();
          callback.accept(topics);
        });
  }

  /** Counts {@code offsets} toward {@code reservation}, or fails retryably. */
  private static Result<TopicOffsets> reserveMemory(
      MemoryBudget.Reservation reservation, TopicOffsets offsets) {
    long heapBytes =
        2L * offsets.getSerializedSize()
            + (long) HEAP_BYTES_PER_OFFSET * (offsets.getOffsetsCount() + offsets.getStartsCount());
    return heapBytes <= MAX_UNCOUNTED_TOPIC_BYTES || reservation.tryGrow(heapBytes)
        ? Result.ofValue(offsets)
        : Result.ofFailure(ErrorCode.OVERLOADED, "request.memory.bytes is exhausted");
  }

  private void fetchTopic(String group, String name, Consumer<Result<TopicOffsets>> callback) {
    commitBarrier.accept(
        name,
        barrier -> {
          // The pending commits may be of a deleted topic of the same name.
          if (barrier.isFailure() && !barrier.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
            callback.accept(Result.ofFailure(barrier.getFailure()));
            return;
          }
          shards
              .metadata()
              .submitOperation(
                  Operations.createLookup(name),
                  ShardAccess.TIMEOUT_NANOS,
                  Result.forwardFailure(
                      callback, lookup -> readOffsets(group, lookup.getTopic(), callback)));
        });
  }

  private void readOffsets(String group, TopicInfo topic, Consumer<Result<TopicOffsets>> callback) {
    var key = GroupTopic.newBuilder().setGroup(group).setTopicId(topic.getTopicId());
    shards
        .metadata()
        .submitOperation(
            Operation.newBuilder().setFetchOffsets(key).build(),
            ShardAccess.TIMEOUT_NANOS,
            result ->
                callback.accept(
                    result.map(value -> createResponse(topic, value.getGroupOffsets()))));
  }

  private static TopicOffsets createResponse(TopicInfo topic, GroupOffsets stored) {
    var response = TopicOffsets.newBuilder().addAllStarts(stored.getStarts().getRangesList());
    if (stored.getStarts().hasInitialRangeCount()) {
      response.setInitialRangeCount(stored.getStarts().getInitialRangeCount());
    }
    return response
        .setTopic(topic.getName())
        .setTopicId(topic.getTopicId())
        .setRangeCount(topic.getRoutesCount())
        .addAllPendingRangeIndexes(stored.getPendingRangeIndexesList())
        .addAllOffsets(
            stored.getOffsetsList().stream()
                .map(offset ->
                    hasPossibleLeaderEpoch(topic, offset)
                        ? offset
                        : offset.toBuilder().clearLeaderEpoch().build())
                .toList())
        .build();
  }

  /**
   * No segment has epoch 0, which Go clients commit for "none". A Kafka consumer would read it as a
   * truncation and restart, and would wait for ever for the leader of a future epoch.
   */
  private static boolean hasPossibleLeaderEpoch(TopicInfo topic, CommittedOffset offset) {
    return offset.getLeaderEpoch() > 0
        && offset.getRangeIndex() < topic.getRoutesCount()
        && offset.getLeaderEpoch() <= topic.getRoutes(offset.getRangeIndex()).getEpoch();
  }
}
