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
import io.seglog.protocol.message.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Reads a member's ranges from their committed offsets, and tracks its progress. Not thread-safe.
 */
final class AssignedRanges {
  private final Consumer consumer;
  private final Admin admin;
  private final GroupAdmin groupAdmin;
  private final GroupConsumerConfig config;
  private final InitialPositions initialPositions;

  /** Each topic starts by itself, so an unavailable shard delays no other topic. */
  private final Map<TopicRange, CompletableFuture<StartPosition>> pendingStarts =
      new LinkedHashMap<>();

  /** The offset after the last record that a poll returned, or else the start offset. */
  private final Map<TopicRange, Long> positions = new LinkedHashMap<>();

  AssignedRanges(ClientLoop loop, GroupConsumerConfig config) {
    this.config = config;
    consumer = new Consumer(loop, config.consumer());
    loop.removeResource(consumer); // The group consumer closes it, after its own last use.
    admin = new Admin(loop);
    groupAdmin = new GroupAdmin(loop);
    initialPositions = new InitialPositions(admin, groupAdmin, config);
  }

  Map<TopicRange, Long> getPositions() {
    return positions;
  }

  void addRanges(List<TopicRange> ranges) {
    var fetchesByTopic =
        new HashMap<String, CompletableFuture<Function<TopicRange, StartPosition>>>();
    for (TopicRange range : ranges) {
      pendingStarts.put(
          range,
          fetchesByTopic
              .computeIfAbsent(range.topic(), this::fetchStartPositions)
              .thenCompose(starts -> resolvePosition(range, starts.apply(range))));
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
      List<ConsumerRecord> records = consumer.poll(timeout);
      records.forEach(record -> positions.put(record.range(), record.offset() + 1));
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
      throw e;
    }
  }

  void close() {
    consumer.close();
  }

  private CompletableFuture<Function<TopicRange, StartPosition>> fetchStartPositions(String topic) {
    return groupAdmin
        .fetchOffsets(config.group(), topic)
        .thenCombine(
            initialPositions.findPositions(topic),
            (offsets, initial) ->
                range -> {
                  Long offset = offsets.get(range);
                  return offset == null ? initial.apply(range) : StartPosition.ofOffset(offset);
                });
  }

  /**
   * Resolves a time to an offset, which is then committed: the next owner would find a later one.
   */
  private CompletableFuture<StartPosition> resolvePosition(
      TopicRange range, StartPosition position) {
    return position instanceof StartPosition.AtTimestamp(long timestamp)
            && !position.equals(StartPosition.EARLIEST)
        ? admin
            .findOffset(range, timestamp)
            .thenApply(found -> StartPosition.ofOffset(found.getOffset()))
        : CompletableFuture.completedFuture(position);
  }

  private void startReadyRanges() {
    var failedRanges = new ArrayList<TopicRange>();
    SeglogException refusal = null;
    for (TopicRange range : List.copyOf(pendingStarts.keySet())) {
      CompletableFuture<StartPosition> start = requireNonNull(pendingStarts.get(range));
      if (start.isCompletedExceptionally()) {
        failedRanges.add(range);
        if (start.exceptionNow() instanceof SeglogException e
            && !e.isRetryable()
            && e.getCode() != ErrorCode.UNKNOWN_TOPIC) {
          refusal = e;
        }
      } else if (start.state() == Future.State.SUCCESS) {
        startRange(range, start.resultNow());
      }
    }
    addRanges(failedRanges);
    if (refusal != null) {
      throw refusal;
    }
  }

  private void startRange(TopicRange range, StartPosition position) {
    pendingStarts.keySet().remove(range);
    if (position instanceof StartPosition.AtOffset(long offset)) {
      positions.put(range, offset);
    }
    consumer.assign(range, position);
  }
}
