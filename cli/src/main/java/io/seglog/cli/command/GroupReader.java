package io.seglog.cli.command;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints the records of one topic as a member of a group, for {@code seglog consume --group}. */
final class GroupReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final ConsumeCommand command;
  private final SeglogClient client;
  private final String group;

  /**
   * The offsets that the group must reach for {@code --until-end}, in the ranges that have records.
   */
  private final Map<TopicRange, Long> endOffsets = new HashMap<>();

  private Map<TopicRange, Long> committedOffsets = Map.of();

  // The offset of each range's first printed record, and the offset after its last one.
  private final Map<TopicRange, Long> printedStartOffsets = new HashMap<>();
  private final Map<TopicRange, Long> printedEndOffsets = new HashMap<>();

  /** Why the commit after the last record of {@code --max-records} failed. */
  private @Nullable SeglogException finalCommitFailure;

  /** Whether the start depends on the time, so that a later run would skip to another one. */
  private boolean requiresCommit;

  private long lastProgressNanos = System.nanoTime();
  private long remainingRecordCount;

  GroupReader(ConsumeCommand command, SeglogClient client, String group) {
    this.command = command;
    this.client = client;
    this.group = group;
    remainingRecordCount = command.maxRecordCount;
  }

  void printRecords(StartPosition initialPosition, OutputStream output) throws IOException {
    TopicInfo topic = client.getAdmin().lookupTopic(command.topicName).join();
    if (command.untilEnd) {
      findEndOffsets(TopicRanges.selectRanges(topic, List.of()));
    }
    requiresCommit =
        initialPosition instanceof StartPosition.AtTimestamp
            && !initialPosition.equals(StartPosition.EARLIEST);
    var config =
        GroupConsumerConfig.of(group, List.of(topic.getName()))
            .withInitialPosition(initialPosition);
    try (GroupConsumer consumer = joinGroup(config)) {
      boolean isFinished = false;
      while (!isFinished && remainingRecordCount > 0) {
        List<ConsumerRecord> records = consumer.poll(POLL_TIMEOUT);
        printBatch(records, consumer, output);
        isFinished =
            command.untilEnd && remainingRecordCount > 0 && hasReachedEnd(records, consumer);
      }
    }
    while (finalCommitFailure != null) {
      try (GroupConsumer consumer = joinGroup(config.withAutoCommit(false))) {
        Map<TopicRange, Long> offsets = awaitUncommittedRanges(consumer, topic, finalCommitFailure);
        finalCommitFailure = tryCommit(() -> consumer.commit(offsets));
      }
    }
  }

  private GroupConsumer joinGroup(GroupConsumerConfig config) {
    GroupConsumer consumer = client.createGroupConsumer(config);
    // Without a leave on Ctrl-C, the ranges would stay assigned for the session timeout.
    Runtime.getRuntime().addShutdownHook(new Thread(consumer::close, "leave-group"));
    return consumer;
  }

  /**
   * Waits until {@code consumer} owns the ranges whose printed records are not committed, and
   * returns their offsets. Throws {@code cause} after {@code --timeout}, or if those offsets would
   * skip records because the group was reset or {@code topic} was recreated.
   */
  private Map<TopicRange, Long> awaitUncommittedRanges(
      GroupConsumer consumer, TopicInfo topic, SeglogException cause) {
    var offsets = new HashMap<>(printedEndOffsets);
    do {
      consumer.poll(POLL_TIMEOUT);
      Map<TopicRange, Long> stored = fetchOffsets();
      offsets.entrySet().removeIf(end -> stored.getOrDefault(end.getKey(), 0L) >= end.getValue());
      boolean wasReset =
          printedStartOffsets.entrySet().stream()
              .anyMatch(
                  start -> stored.getOrDefault(start.getKey(), Long.MAX_VALUE) < start.getValue());
      TopicInfo currentTopic = client.getAdmin().lookupTopic(topic.getName()).join();
      if (hasTimedOut() || wasReset || !currentTopic.getTopicId().equals(topic.getTopicId())) {
        throw cause;
      }
    } while (!consumer.getAssignment().containsAll(offsets.keySet()));
    return offsets;
  }

  /** Returns null, or a failure after which the commit may be repeated. Throws any other. */
  private @Nullable SeglogException tryCommit(Runnable commit) {
    try {
      commit.run();
      return null;
    } catch (SeglogException e) {
      if (hasTimedOut() || !(e.isRetryable() || e.getCode() == ErrorCode.UNKNOWN_MEMBER)) {
        throw e;
      }
      return e;
    }
  }

  private boolean hasTimedOut() {
    return System.nanoTime() - lastProgressNanos > command.options.timeout.toNanos();
  }

  private Map<TopicRange, Long> fetchOffsets() {
    return client.getGroupAdmin().fetchOffsets(group, command.topicName).join();
  }

  private void findEndOffsets(List<TopicRange> ranges) {
    var description = TopicRanges.describeLazily(client.getAdmin(), command.topicName);
    for (TopicRanges.Bounds bounds : TopicRanges.findBounds(client.getAdmin(), ranges)) {
      long endOffset = TopicRanges.findRecordEnd(description, bounds.range(), bounds.endOffset());
      if (bounds.startOffset() < endOffset) {
        endOffsets.put(new TopicRange(command.topicName, bounds.range()), endOffset);
      }
    }
  }

  /** Flushes before the next poll or commit, so a committed record has been written. */
  private void printBatch(List<ConsumerRecord> records, GroupConsumer consumer, OutputStream output)
      throws IOException {
    var printedOffsets = new HashMap<TopicRange, Long>();
    for (ConsumerRecord record :
        records.subList(0, (int) Math.min(records.size(), remainingRecordCount))) {
      command.writeRecord(record, output);
      printedOffsets.put(record.range(), record.offset() + 1);
      printedStartOffsets.putIfAbsent(record.range(), record.offset());
      remainingRecordCount--;
    }
    printedEndOffsets.putAll(printedOffsets);
    output.flush();
    if (!records.isEmpty()) {
      lastProgressNanos = System.nanoTime();
    }
    if (remainingRecordCount == 0) {
      finalCommitFailure = tryCommit(() -> consumer.commit(printedOffsets));
    }
  }

  /** Compares the committed offsets, because other members may read some of the ranges. */
  private boolean hasReachedEnd(List<ConsumerRecord> records, GroupConsumer consumer) {
    if (!records.isEmpty()
        && records.stream()
            .allMatch(
                record -> record.offset() + 1 < endOffsets.getOrDefault(record.range(), 0L))) {
      return false;
    }
    if (tryCommit(consumer::commit) != null) {
      return false;
    }
    Map<TopicRange, Long> offsets = fetchOffsets();
    if (!offsets.equals(committedOffsets)) {
      committedOffsets = offsets;
      lastProgressNanos = System.nanoTime();
    }
    endOffsets.entrySet().removeIf(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue());
    boolean isFinished = endOffsets.isEmpty() && !(requiresCommit && offsets.isEmpty());
    if (!isFinished && hasTimedOut()) {
      throw ConsumeCommand.createIncompleteOutputException(Math.max(1, endOffsets.size()));
    }
    return isFinished;
  }
}
