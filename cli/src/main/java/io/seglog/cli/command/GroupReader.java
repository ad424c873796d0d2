package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Prints the records of one topic as a member of a group, for {@code seglog consume --group}. */
final class GroupReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final long COMMIT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final ConsumeCommand command;
  private final SeglogClient client;
  private final String group;
  private final Terminal terminal;

  /**
   * The offsets that the group must reach for {@code --until-end}, in the ranges that have records.
   */
  private final Map<TopicRange, Long> endOffsets = new HashMap<>();

  /** The ranges that had a committed offset at some time during this command. */
  private final Set<TopicRange> committedRanges = new HashSet<>();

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

  GroupReader(ConsumeCommand command, SeglogClient client, String group, Terminal terminal) {
    this.command = command;
    this.client = client;
    this.group = group;
    this.terminal = terminal;
    remainingRecordCount = command.maxRecordCount;
  }

  void printRecords(StartPosition initialPosition, OutputStream output) throws IOException {
    TopicInfo topic = client.getAdmin().lookupTopic(command.topicName).join();
    if (command.untilEnd) {
      findEndOffsets(TopicRanges.selectRanges(topic, List.of()));
      // The search may have waited for a marker.
      lastProgressNanos = System.nanoTime();
    }
    requiresCommit =
        initialPosition instanceof StartPosition.AtTimestamp
            && !initialPosition.equals(StartPosition.EARLIEST);
    var config =
        GroupConsumerConfig.of(group, List.of(topic.getName()))
            .withInitialPosition(initialPosition)
            .withConsumer(command.getConsumerConfig());
    recordCommittedRanges();
    boolean isFinished = false;
    while (!isFinished && remainingRecordCount > 0) {
      try (GroupConsumer consumer = joinGroup(config)) {
        while (!isFinished && remainingRecordCount > 0) {
          List<ConsumerRecord> records = pollRecords(consumer);
          if (records.size() >= remainingRecordCount) {
            recordCommittedRanges();
          }
          if (!printBatch(records, consumer, output)) {
            if (initialPosition.equals(StartPosition.LATEST) && mayBeRecreated(topic)) {
              config = config.withInitialPosition(StartPosition.EARLIEST);
            }
            break; // Another poll would count the unprinted records as processed.
          }
          isFinished =
              command.untilEnd && remainingRecordCount > 0 && hasReachedEnd(records, consumer);
        }
      }
    }
    while (finalCommitFailure != null) {
      // Another initial position could commit a start offset in a group that was deleted.
      try (GroupConsumer consumer =
          joinGroup(config.withAutoCommit(false).withInitialPosition(StartPosition.EARLIEST))) {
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

  /** Warns of each out-of-range position, which {@code consumer} resets to the earliest record. */
  private List<ConsumerRecord> pollRecords(GroupConsumer consumer) {
    while (true) {
      try {
        return consumer.poll(POLL_TIMEOUT);
      } catch (AssignmentException e) {
        if (e.getCode() != ErrorCode.OFFSET_OUT_OF_RANGE || isAtInitialOffset(e.getRange())) {
          throw e;
        }
        terminal.printMessage("Warning: " + e.getMessage() + "; continuing at the earliest record");
      }
    }
  }

  /** Returns whether the position in {@code range} is the value of {@code --from-offset}. */
  private boolean isAtInitialOffset(TopicRange range) {
    return command.start.offset != null
        && !printedEndOffsets.containsKey(range)
        && !fetchOffsets().containsKey(range);
  }

  /**
   * Waits until {@code consumer} owns the ranges whose printed records are not committed, and
   * returns their offsets. Throws {@code cause} after {@code --timeout}, or if those offsets would
   * skip records because the group was reset or deleted, or {@code topic} was recreated.
   */
  private Map<TopicRange, Long> awaitUncommittedRanges(
      GroupConsumer consumer, TopicInfo topic, SeglogException cause) {
    var offsets = new HashMap<>(printedEndOffsets);
    do {
      pollRecords(consumer);
      Map<TopicRange, Long> stored = fetchOffsets();
      offsets.entrySet().removeIf(end -> stored.getOrDefault(end.getKey(), 0L) >= end.getValue());
      boolean wasReset =
          printedStartOffsets.entrySet().stream()
              .anyMatch(
                  start -> stored.getOrDefault(start.getKey(), Long.MAX_VALUE) < start.getValue());
      wasReset |= !stored.keySet().containsAll(committedRanges);
      if (hasTimedOut() || wasReset || wasRecreated(topic)) {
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

  private boolean wasRecreated(TopicInfo topic) {
    TopicInfo currentTopic = client.getAdmin().lookupTopic(topic.getName()).join();
    return !currentTopic.getTopicId().equals(topic.getTopicId());
  }

  /** Also returns true if the lookup fails: a member outlasts a deletion or a shard outage. */
  private boolean mayBeRecreated(TopicInfo topic) {
    try {
      return wasRecreated(topic);
    } catch (CompletionException e) {
      return true;
    }
  }

  /** Lets the last commit of {@code --max-records} detect a deletion of the group. */
  private void recordCommittedRanges() {
    if (command.maxRecordCount != Long.MAX_VALUE) {
      committedRanges.addAll(fetchOffsets().keySet());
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
    for (TopicRanges.Bounds bounds :
        TopicRanges.findBounds(
            client.getAdmin(), ranges, () -> command.findEndOffsets(client.getAdmin(), ranges))) {
      long endOffset = TopicRanges.findRecordEnd(description, bounds.range(), bounds.endOffset());
      if (bounds.startOffset() < endOffset) {
        endOffsets.put(new TopicRange(command.topicName, bounds.range()), endOffset);
      }
    }
  }

  /**
   * Flushes before the next poll or commit, so a committed record has been written. A slow output
   * can outlast {@code maxPollInterval}, so progress is also committed within {@code records}.
   * Returns false if it stopped early because the member was removed.
   */
  private boolean printBatch(
      List<ConsumerRecord> records, GroupConsumer consumer, OutputStream output)
      throws IOException {
    long lastCommitNanos = System.nanoTime();
    var printedOffsets = new HashMap<TopicRange, Long>();
    for (ConsumerRecord record :
        records.subList(0, (int) Math.min(records.size(), remainingRecordCount))) {
      if (System.nanoTime() - lastCommitNanos > COMMIT_INTERVAL_NANOS) {
        output.flush();
        try {
          consumer.commit(printedOffsets);
          committedRanges.addAll(printedOffsets.keySet());
        } catch (SeglogException e) {
          // After any other failure, a later commit includes these offsets.
          if (e.getCode() == ErrorCode.UNKNOWN_MEMBER && command.maxRecordCount == Long.MAX_VALUE) {
            lastProgressNanos = System.nanoTime();
            return false;
          }
        }
        lastCommitNanos = System.nanoTime();
      }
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
    return true;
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
