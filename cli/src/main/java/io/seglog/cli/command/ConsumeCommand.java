package io.seglog.cli.command;

import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.TopicInfo;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog consume}. */
@Command(
    description = {
      "Prints one record value per line.",
      "By default, waits for new records. Records are in order within each range."
    },
    footer = {
      "  seglog consume clicks --from-beginning --until-end",
      "  seglog consume clicks --from-time 10m --print-key",
      "  seglog consume clicks --group billing --from-beginning",
      "  seglog consume clicks --range 2 --from-offset 1000 --max-records 5 --json"
    })
public final class ConsumeCommand implements Callable<Integer> {
  private static final int OUTPUT_BUFFER_SIZE_BYTES = 1 << 16;
  private static final long MARKER_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static final class StartOptions {
    @Option(names = "--from-beginning", description = "Starts at the oldest retained record.")
    boolean fromBeginning;

    @Option(
        names = "--from-offset",
        paramLabel = "OFFSET",
        converter = Converters.Offset.class,
        description = "Starts at this offset in each range.")
    @Nullable Long offset;

    @Option(
        names = "--from-time",
        paramLabel = "TIME",
        converter = Converters.Timestamp.class,
        description =
            "Starts at a time such as 2027-01-08T12:00:00Z, an age such as 10m, or epoch"
                + " milliseconds.")
    @Nullable Long timestamp;
  }

  @Parameters(paramLabel = "TOPIC", description = "Name of the topic.")
  String topicName;

  @ArgGroup StartOptions start = new StartOptions();

  @Option(
      names = "--until-end",
      description = "Exits after the records that exist when the command starts.")
  boolean untilEnd;

  @Option(
      names = "--max-records",
      paramLabel = "N",
      converter = Converters.Offset.class,
      description = "Exits after N records.")
  long maxRecordCount = Long.MAX_VALUE;

  @Option(
      names = "--range",
      paramLabel = "INDEX",
      split = ",",
      converter = Converters.Index.class,
      description = "Ranges to read. Default: all.")
  List<Integer> rangeIndexes = new ArrayList<>();

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description =
          "Shares the ranges with the other members of GROUP, and resumes at its committed offsets."
              + " The --from options apply to ranges that have none.")
  @Nullable String group;

  @Option(
      names = "--read-uncommitted",
      description = "Also prints the records of open and aborted transactions.")
  boolean readUncommitted;

  @Mixin RecordFormatOptions format;
  @Mixin ClientOptions options;

  private final Terminal terminal;
  private long[] endOffsetsByRange = {};
  private int unfinishedRangeCount;
  private long printedCount;

  /** The ranges whose end is held back by a transaction that is not open. */
  private List<Integer> blockedRangeIndexes = List.of();

  public ConsumeCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException {
    var output = new BufferedOutputStream(terminal.output(), OUTPUT_BUFFER_SIZE_BYTES);
    if (group == null) {
      printRanges(output);
    } else {
      printAsMember(group, output);
    }
    if (!blockedRangeIndexes.isEmpty() && printedCount < maxRecordCount) {
      throw CommandException.createIncompleteOutput(
          "ranges %s await the marker of a transaction that has ended or whose outcome is unknown"
              .formatted(blockedRangeIndexes));
    }
    return 0;
  }

  /** Returns the offsets for {@code --until-end}. Waits up to {@code --timeout} for markers. */
  List<Long> findEndOffsets(Admin admin, List<TopicRange> ranges) {
    long deadlineNanos = System.nanoTime() + options.timeout.toNanos();
    var endsByRange = new HashMap<TopicRange, FindOffsetResponse>();
    List<TopicRange> pendingRanges = ranges;
    while (true) {
      var searches = new HashMap<TopicRange, CompletableFuture<FindOffsetResponse>>();
      for (TopicRange range : pendingRanges) {
        searches.put(
            range, admin.findOffset(range, ClientMethods.LATEST_TIMESTAMP, getIsolation()));
      }
      searches.forEach((range, search) -> endsByRange.put(range, search.join()));
      pendingRanges = filterRanges(pendingRanges, endsByRange, FindOffsetResponse::getAwaitsMarker);
      if (pendingRanges.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
        break;
      }
      LockSupport.parkNanos(MARKER_POLL_INTERVAL_NANOS);
    }
    blockedRangeIndexes = pendingRanges.stream().map(TopicRange::index).toList();
    int openRangeCount =
        filterRanges(ranges, endsByRange, end -> end.getUnstableOffsetCount() > 0).size()
            - pendingRanges.size();
    if (openRangeCount > 0) {
      terminal.printMessage(
          "Warning: %d ranges end at an open transaction, and their later records are omitted; see: seglog transaction list"
              .formatted(openRangeCount));
    }
    return ranges.stream().map(endsByRange::get).map(FindOffsetResponse::getOffset).toList();
  }

  private static List<TopicRange> filterRanges(
      List<TopicRange> ranges,
      Map<TopicRange, FindOffsetResponse> endsByRange,
      Predicate<FindOffsetResponse> filter) {
    return ranges.stream().filter(range -> filter.test(endsByRange.get(range))).toList();
  }

  static CommandException createIncompleteOutputException(int rangeCount) {
    return CommandException.createIncompleteOutput(
        rangeCount + " ranges delivered no record within --timeout");
  }

  ConsumerConfig getConsumerConfig() {
    return ConsumerConfig.DEFAULT.withIsolation(getIsolation());
  }

  Isolation getIsolation() {
    return Isolation.fromFlag(!readUncommitted);
  }

  void writeRecord(ConsumerRecord record, OutputStream output) throws IOException {
    printedCount++;
    if (options.json) {
      RecordFormatOptions.writeJson(record, output);
    } else {
      format.writeText(record, output);
    }
  }

  private void printAsMember(String groupName, OutputStream output) throws IOException {
    if (!rangeIndexes.isEmpty()) {
      throw new CommandException(
          CommandException.USAGE_STATUS,
          "--range cannot be combined with --group, which assigns the ranges");
    }
    StartPosition initialPosition =
        start.offset == null
            ? new StartPosition.AtTimestamp(getStartTimestamp())
            : StartPosition.ofOffset(start.offset);
    try (SeglogClient client = options.connectClient()) {
      new GroupReader(this, client, groupName, terminal).printRecords(initialPosition, output);
    }
  }

  private void printRanges(OutputStream output) throws IOException {
    try (SeglogClient client = options.connectClient();
        Consumer consumer = client.createConsumer(getConsumerConfig())) {
      TopicInfo topic = client.getAdmin().lookupTopic(topicName).join();
      assignRanges(topic, client.getAdmin(), consumer);
      var watcher = new AddedRangeWatcher(client.getAdmin(), topic);
      while (unfinishedRangeCount > 0 && printedCount < maxRecordCount) {
        if (!untilEnd && rangeIndexes.isEmpty()) {
          watcher.pollAddedRanges().forEach(range -> assignAddedRange(consumer, range));
        }
        var gapEndOffsets = new HashMap<TopicRange, Long>();
        List<ConsumerRecord> records =
            consumer.pollWithGaps(
                untilEnd ? options.timeout : AddedRangeWatcher.LOOKUP_INTERVAL, gapEndOffsets);
        if (records.isEmpty() && gapEndOffsets.isEmpty() && untilEnd) {
          throw createIncompleteOutputException(unfinishedRangeCount);
        }
        for (ConsumerRecord record : records) {
          printRecord(record, consumer, output);
        }
        gapEndOffsets.forEach((range, offset) -> finishRangeAtEnd(consumer, range, offset));
        output.flush();
      }
    }
  }

  private void assignRanges(TopicInfo topic, Admin admin, Consumer consumer) {
    List<TopicRange> ranges = TopicRanges.selectRanges(topic, rangeIndexes);
    List<Long> startOffsets = findStartOffsets(admin, ranges);
    List<Long> endOffsets =
        untilEnd
            ? findEndOffsets(admin, ranges)
            : Collections.nCopies(ranges.size(), Long.MAX_VALUE);
    endOffsetsByRange = new long[topic.getRoutesCount()];
    var description = TopicRanges.describeLazily(admin, topicName);
    for (int index = 0; index < ranges.size(); index++) {
      TopicRange range = ranges.get(index);
      long startOffset = startOffsets.get(index);
      long endOffset = endOffsets.get(index);
      if (untilEnd && startOffset < endOffset) {
        endOffset =
            Math.max(startOffset, TopicRanges.findRecordEnd(description, range.index(), endOffset));
      }
      assignRange(consumer, range, startOffset, endOffset);
    }
  }

  private List<Long> findStartOffsets(Admin admin, List<TopicRange> ranges) {
    if (start.offset != null) {
      return Collections.nCopies(ranges.size(), start.offset);
    }
    return TopicRanges.findOffsets(admin, ranges, getStartTimestamp(), getIsolation());
  }

  private long getStartTimestamp() {
    long defaultTimestamp =
        start.fromBeginning ? ClientMethods.EARLIEST_TIMESTAMP : ClientMethods.LATEST_TIMESTAMP;
    return Objects.requireNonNullElse(start.timestamp, defaultTimestamp);
  }

  private void assignRange(Consumer consumer, TopicRange range, long startOffset, long endOffset) {
    if (startOffset > endOffset) {
      throw CommandException.fromFailure(
          "",
          Failures.create(
              ErrorCode.OFFSET_OUT_OF_RANGE,
              "offset %d is after the end offset %d of range %d"
                  .formatted(startOffset, endOffset, range.index())));
    }
    if (startOffset < endOffset) {
      endOffsetsByRange[range.index()] = endOffset;
      unfinishedRangeCount++;
      // Retention may advance the start of the range before the first read.
      consumer.assign(
          range,
          start.fromBeginning ? StartPosition.EARLIEST : StartPosition.ofOffset(startOffset));
    }
  }

  private void assignAddedRange(Consumer consumer, TopicRange range) {
    endOffsetsByRange = Arrays.copyOf(endOffsetsByRange, range.index() + 1);
    endOffsetsByRange[range.index()] = Long.MAX_VALUE;
    unfinishedRangeCount++;
    consumer.assign(range, StartPosition.EARLIEST);
  }

  private void printRecord(ConsumerRecord record, Consumer consumer, OutputStream output)
      throws IOException {
    long endOffset = endOffsetsByRange[record.range().index()];
    if (record.offset() < endOffset && printedCount < maxRecordCount) {
      writeRecord(record, output);
    }
    finishRangeAtEnd(consumer, record.range(), record.offset() + 1);
  }

  private void finishRangeAtEnd(Consumer consumer, TopicRange range, long nextOffset) {
    long endOffset = endOffsetsByRange[range.index()];
    if (endOffset > 0 && nextOffset >= endOffset) {
      endOffsetsByRange[range.index()] = 0;
      unfinishedRangeCount--;
      consumer.unassign(range);
    }
  }
}
