package io.seglog.client.group;

import static java.util.Objects.requireNonNull;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.ClientLoop;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LatestStart;
import io.seglog.protocol.message.TopicOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Reads a member's ranges from their committed offsets, and tracks its progress. Not thread-safe.
 */
final class AssignedRanges {
  private enum StartState {
    /** The offset may be committed as the member's position. */
    VALID,
    /** The offset must be committed before any record is read: a later lookup could skip some. */
    UNCOMMITTED,
    /** The position is no offset, or one that the range does not have. It is never committed. */
    UNRESOLVED
  }

  private record Start(StartPosition position, StartState state) {}

  private final Function<Map<TopicRange, Long>, CompletableFuture<?>> committer;
  private final Consumer consumer;
  private final Admin admin;
  private final Isolation isolation;
  private final InitialPositions initialPositions;

  /** Each topic starts by itself, so an unavailable shard delays no other topic. */
  private final Map<TopicRange, CompletableFuture<Start>> pendingStarts = new LinkedHashMap<>();

  /** The offset after the last record or gap that a poll returned, or else the start offset. */
  private final Map<TopicRange, Long> positions = new LinkedHashMap<>();

  AssignedRanges(
      ClientLoop loop,
      GroupConsumerConfig config,
      Function<Map<TopicRange, Long>, CompletableFuture<?>> committer,
      Function<TopicOffsets, CompletableFuture<?>> initialCommitter) {
    this.committer = committer;
    consumer = new Consumer(loop, config.consumer());
    loop.removeResource(consumer); // The group consumer closes it, after its own last use.
    admin = new Admin(loop);
    isolation = config.consumer().isolation();
    initialPositions = new InitialPositions(loop, admin, config, initialCommitter);
  }

  /** Thread-safe. */
  Optional<LatestStart> getLatestStart() {
    return initialPositions.getLatestStart();
  }

  Map<TopicRange, Long> getPositions() {
    return positions;
  }

  void addRanges(List<TopicRange> ranges) {
    var fetchesByTopic =
        new HashMap<String, CompletableFuture<Function<TopicRange, CompletableFuture<Start>>>>();
    for (TopicRange range : ranges) {
      pendingStarts.put(
          range,
          fetchesByTopic
              .computeIfAbsent(range.topic(), this::fetchStartPositions)
              .thenCompose(starts -> starts.apply(range)));
    }
  }

  void removeRanges(List<TopicRange> ranges) {
    for (TopicRange range : ranges) {
      pendingStarts.keySet().remove(range);
      positions.remove(range);
      consumer.unassign(range);
    }
  }

  List<ConsumerRecord> pollRecords(Duration timeout) {
    startReadyRanges();
    try {
      var gapEndOffsets = new HashMap<TopicRange, Long>();
      List<ConsumerRecord> records = consumer.pollWithGaps(timeout, gapEndOffsets);
      records.forEach(record -> positions.put(record.range(), record.offset() + 1));
      gapEndOffsets.forEach((range, offset) -> positions.merge(range, offset, Math::max));
      return records;
    } catch (AssignmentException e) {
      if (e.getCode() == ErrorCode.UNKNOWN_TOPIC) {
        return List.of(); // The coordinator revokes the ranges of a deleted topic.
      }
      Long position = positions.get(e.getRange());
      consumer.assign(
          e.getRange(),
          position == null || e.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE
              ? StartPosition.EARLIEST
              : StartPosition.ofOffset(position));
      if (e.getCode() == ErrorCode.UNKNOWN_RANGE) {
        return List.of(); // The topic was recreated with fewer ranges, and a revocation follows.
      }
      throw e;
    }
  }

  void close() {
    consumer.close();
  }

  /** Unlike the other methods, this runs on the event loop. */
  void handleInternalError(Failure failure) {
    consumer.handleInternalError(failure);
  }

  private CompletableFuture<Function<TopicRange, CompletableFuture<Start>>> fetchStartPositions(
      String topic) {
    return initialPositions
        .findPositions(topic)
        .thenApply(found ->
            range -> {
              Long offset = found.committedOffsets().get(range.withRecreationCount(0));
              return offset == null
                  ? resolvePosition(range, found.initialPosition().apply(range))
                  : CompletableFuture.completedFuture(createStart(offset, StartState.VALID));
            });
  }

  private CompletableFuture<Start> resolvePosition(TopicRange range, StartPosition position) {
    if (position.equals(StartPosition.EARLIEST)) {
      return CompletableFuture.completedFuture(new Start(position, StartState.UNRESOLVED));
    }
    return switch (position) {
      case StartPosition.AtTimestamp(long timestamp) ->
          admin
              .findOffset(range, timestamp, isolation)
              .thenApply(found -> createStart(found.getOffset(), StartState.UNCOMMITTED));
      case StartPosition.AtOffset(long offset) ->
          admin
              .findOffset(range, ClientMethods.EARLIEST_TIMESTAMP)
              .thenCombine(
                  admin.findOffset(range, ClientMethods.LATEST_TIMESTAMP),
                  (start, end) -> start.getOffset() <= offset && offset <= end.getOffset())
              .thenApply(isValid ->
                  createStart(offset, isValid ? StartState.VALID : StartState.UNRESOLVED));
    };
  }

  private static Start createStart(long offset, StartState state) {
    return new Start(StartPosition.ofOffset(offset), state);
  }

  private void startReadyRanges() {
    var failedRanges = new ArrayList<TopicRange>();
    var uncommittedOffsetsByTopic = new HashMap<String, Map<TopicRange, Long>>();
    SeglogException refusal = null;
    for (TopicRange range : List.copyOf(pendingStarts.keySet())) {
      CompletableFuture<Start> start = requireNonNull(pendingStarts.get(range));
      if (start.isCompletedExceptionally()) {
        failedRanges.add(range);
        if (start.exceptionNow() instanceof SeglogException e
            && !e.isRetryable()
            && e.getCode() != ErrorCode.UNKNOWN_TOPIC
            && e.getCode() != ErrorCode.UNKNOWN_RANGE
            && e.getCode() != ErrorCode.UNKNOWN_MEMBER
            && e.getCode() != ErrorCode.STALE_MEMBER_EPOCH) {
          refusal = e;
        }
      } else if (start.state() == Future.State.SUCCESS) {
        if (start.resultNow()
                instanceof Start(StartPosition.AtOffset(long offset), StartState state)
            && state == StartState.UNCOMMITTED) {
          uncommittedOffsetsByTopic
              .computeIfAbsent(range.topic(), _ -> new LinkedHashMap<>())
              .put(range, offset);
        } else {
          startRange(range, start.resultNow());
        }
      }
    }
    uncommittedOffsetsByTopic.values().forEach(this::commitStartOffsets);
    addRanges(failedRanges);
    if (refusal != null) {
      throw refusal;
    }
  }

  private void commitStartOffsets(Map<TopicRange, Long> offsets) {
    CompletableFuture<?> commit = committer.apply(offsets);
    offsets.forEach((range, offset) ->
        pendingStarts.put(range, commit.thenApply(_ -> createStart(offset, StartState.VALID))));
  }

  private void startRange(TopicRange range, Start start) {
    pendingStarts.keySet().remove(range);
    if (start.state() == StartState.VALID
        && start.position() instanceof StartPosition.AtOffset(long offset)) {
      positions.put(range, offset);
    }
    consumer.assign(range, start.position());
  }
}
