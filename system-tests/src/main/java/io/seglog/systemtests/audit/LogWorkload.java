package io.seglog.systemtests.audit;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.record.Compression;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.Driver.Delivery;
import io.seglog.systemtests.driver.Driver.GroupProtocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Appends, reads, offset queries and consumer groups on topics that are never deleted. */
final class LogWorkload {
  static final int RANGES_PER_TOPIC = 8;
  static final List<String> TOPICS =
      IntStream.range(0, 16).mapToObj(index -> "log-" + index).toList();

  /** In descending order of load. */
  static final List<TopicRange> RANGES =
      IntStream.range(0, RANGES_PER_TOPIC)
          .boxed()
          .flatMap(index -> TOPICS.stream().map(topic -> new TopicRange(topic, index)))
          .toList();

  private static final List<String> GROUP_TOPICS = TOPICS.subList(2, 6);

  /** Two are shorter than most faults, so that many appends end with an unknown outcome. */
  private static final List<Duration> DELIVERY_TIMEOUTS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(3), TestCluster.TIMEOUT);

  private static final int POLLS_PER_SEEK = 20;

  private final Recorder recorder;
  private final RecordedOperations operations;
  private final Map<TopicRange, Long> acknowledgedEnds = new ConcurrentHashMap<>();
  private final Map<TopicRange, Long> acknowledgedTimestamps = new ConcurrentHashMap<>();
  private final Map<TopicRange, Long> groupPositions = new ConcurrentHashMap<>();

  LogWorkload(Recorder recorder) {
    this.recorder = recorder;
    operations = new RecordedOperations(recorder);
  }

  void startWriters(
      ClientThreads threads, Driver driver, Compression compression, int recordsPerSecond) {
    for (Duration timeout : DELIVERY_TIMEOUTS) {
      threads.startClient(
          driver.getName() + "-writer-" + timeout,
          client -> {
            RANGES.forEach(range -> recorder.markProgress(client, range, 0));
            long recordsPerStep =
                Math.ceilDiv(
                    recordsPerSecond * ClientThreads.STEP_INTERVAL.toMillis(),
                    DELIVERY_TIMEOUTS.size() * 1000L);
            try (Driver.Writer writer = driver.createWriter(timeout, compression)) {
              threads.repeatStep(() -> {
                for (long i = 0; i < recordsPerStep; i++) {
                  appendRecord(client, writer);
                }
              });
            }
          });
    }
  }

  void startReaders(ClientThreads threads, Driver driver) {
    threads.startClient(
        driver.getName() + "-tail-reader", client -> readTail(threads, client, driver));
    threads.startClient(
        driver.getName() + "-seeking-reader",
        client -> readAtRandomOffsets(threads, client, driver));
    threads.startClient(
        driver.getName() + "-timestamp-search",
        client -> threads.repeatStep(() -> searchTimestamp(client, driver)));
    for (int index = 0; index < GROUP_TOPICS.size(); index++) {
      String topic = GROUP_TOPICS.get(index);
      boolean classic = index % 2 == 0;
      threads.startClient(
          driver.getName() + "-member-" + topic,
          client -> {
            try (Driver.Member member =
                driver.joinGroup(
                    GroupConsumerConfig.of(topic, List.of(topic)).withAutoCommit(false),
                    classic ? GroupProtocol.CLASSIC : GroupProtocol.CONSUMER,
                    () -> {})) {
              threads.repeatStep(() -> pollAndCommit(client, member));
            }
          });
      threads.startClient(
          driver.getName() + "-committed-offset-" + topic,
          client -> threads.repeatStep(() -> fetchCommittedOffset(client, driver, topic)));
      threads.startClient(
          driver.getName() + "-end-offset-" + index,
          client -> threads.repeatStep(() -> fetchEndOffset(client, driver)));
    }
  }

  /** Waits until the groups have received the last record below each of {@code endOffsets}. */
  void awaitGroups(Map<TopicRange, Long> endOffsets) {
    endOffsets.forEach((range, endOffset) -> {
      if (GROUP_TOPICS.contains(range.topic())) {
        TestCluster.waitUntil(
            "the group has consumed " + range,
            () -> groupPositions.getOrDefault(range, 0L) >= endOffset);
      }
    });
  }

  /** Reads every range from offset 0 to its entry in {@code endOffsets}. */
  void readAllRecords(String client, Driver driver, Map<TopicRange, Long> endOffsets) {
    try (Driver.Reader reader = driver.createReader()) {
      Map<TopicRange, Long> positions = assignRanges(reader, _ -> 0);
      endOffsets.forEach((range, endOffset) -> {
        while (positions.getOrDefault(range, 0L) < endOffset) {
          TestCluster.waitUntil(
              client + " receives records of " + range,
              () -> !operations.pollRecords(client, reader, positions).isEmpty());
        }
      });
    }
  }

  /** Draws ranks log-uniformly, which approximates a Zipf distribution with exponent 1. */
  private static TopicRange drawRange() {
    return RANGES.get(
        (int) Math.pow(RANGES.size() + 1, ThreadLocalRandom.current().nextDouble()) - 1);
  }

  private void appendRecord(String client, Driver.Writer writer) {
    TopicRange range = drawRange();
    operations.appendRecord(
        client,
        writer,
        range,
        append -> {
          boolean acknowledged = append.outcome() == Outcome.ACKNOWLEDGED;
          recorder.getWriters().countResult(client, acknowledged);
          if (acknowledged) {
            recorder.markProgress(client, range, append.startTick());
            acknowledgedEnds.merge(range, append.offset() + 1, Math::max);
            acknowledgedTimestamps.merge(
                range, Payloads.getTimestamp(range, append.startTick()), Math::max);
          }
        });
  }

  private void readTail(ClientThreads threads, String client, Driver driver) {
    RANGES.forEach(range -> recorder.markProgress(client, range, 0));
    try (Driver.Reader reader = driver.createReader()) {
      Map<TopicRange, Long> positions = assignRanges(reader, _ -> 0);
      // A record's id is the tick of its send, so only a reader that has caught up makes progress.
      threads.repeatStep(() ->
          operations
              .pollRecords(client, reader, positions)
              .forEach((range, records) ->
                  recorder.markProgress(client, range, Payloads.decodeId(records.getLast()))));
    }
  }

  private void readAtRandomOffsets(ClientThreads threads, String client, Driver driver) {
    try (Driver.Reader reader = driver.createReader()) {
      threads.repeatStep(() -> {
        Map<TopicRange, Long> positions = assignRanges(reader, this::drawValidOffset);
        for (int i = 0; i < POLLS_PER_SEEK; i++) {
          operations.pollRecords(client, reader, positions);
        }
      });
    }
  }

  /** Mostly returns the acknowledged end, which a deposed leader would consider out of range. */
  private long drawValidOffset(TopicRange range) {
    long endOffset = acknowledgedEnds.getOrDefault(range, 0L);
    var random = ThreadLocalRandom.current();
    return random.nextInt(32) == 0 ? random.nextLong(endOffset + 1) : endOffset;
  }

  private static Map<TopicRange, Long> assignRanges(
      Driver.Reader reader, ToLongFunction<TopicRange> startOffsets) {
    var positions = new HashMap<TopicRange, Long>();
    RANGES.forEach(range -> positions.put(range, startOffsets.applyAsLong(range)));
    reader.assignRanges(positions);
    return positions;
  }

  private void pollAndCommit(String client, Driver.Member member) {
    var positions = new HashMap<TopicRange, Long>();
    Map<TopicRange, List<Delivery>> recordsByRange =
        operations.pollRecords(client, member, positions);
    if (positions.isEmpty()) {
      return;
    }
    positions.forEach((range, offset) -> groupPositions.merge(range, offset, Math::max));
    long startTick = recorder.drawTick();
    Outcome outcome = Outcome.ACKNOWLEDGED;
    try {
      member.commitOffsets(positions);
    } catch (RuntimeException e) {
      outcome = FailureType.getOutcome(e);
      throw e;
    } finally {
      for (List<Delivery> records : recordsByRange.values()) {
        Delivery first = records.getFirst();
        recorder.addEvent(
            new Event.Commit(
                client,
                first.range(),
                startTick,
                recorder.drawTick(),
                outcome,
                first.offset(),
                records.getLast().offset() + 1));
      }
    }
  }

  private void fetchCommittedOffset(String client, Driver driver, String topic) {
    var range = new TopicRange(topic, ThreadLocalRandom.current().nextInt(RANGES_PER_TOPIC));
    long startTick = recorder.drawTick();
    long offset = driver.fetchCommittedOffset(range);
    recorder.addEvent(
        new Event.CommittedOffset(client, range, startTick, recorder.drawTick(), offset));
  }

  private void searchTimestamp(String client, Driver driver) {
    TopicRange range = drawRange();
    Long maxTimestamp = acknowledgedTimestamps.get(range);
    if (maxTimestamp == null) {
      return;
    }
    var random = ThreadLocalRandom.current();
    long timestamp = random.nextBoolean() ? maxTimestamp : random.nextLong(maxTimestamp + 1);
    recorder.addEvent(
        new Event.TimestampSearch(client, range, timestamp, driver.findOffset(range, timestamp)));
  }

  private void fetchEndOffset(String client, Driver driver) {
    TopicRange range = drawRange();
    long startTick = recorder.drawTick();
    long offset = driver.fetchEndOffset(range);
    recorder.addEvent(new Event.EndOffset(client, range, startTick, recorder.drawTick(), offset));
  }
}
