package io.seglog.systemtests.audit;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.record.Compression;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.audit.Event.Outcome;
import io.seglog.systemtests.driver.Driver;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * A topic that is trimmed up to the position of its slowest reader, which is often its end, while a
 * storage quota is repeatedly set and removed.
 */
final class TrimWorkload {
  static final String TOPIC = "trimmed";

  private static final List<TopicRange> RANGES =
      IntStream.range(0, 4).mapToObj(index -> new TopicRange(TOPIC, index)).toList();

  /** Longer than the interval of the quota's measurements. */
  private static final Duration QUOTA_DURATION = Duration.ofSeconds(4);

  private static final Duration TRIM_INTERVAL = Duration.ofMillis(400);

  private final Recorder recorder;
  private final Admin admin;
  private final RecordedOperations operations;
  private final Map<String, Map<TopicRange, Long>> positionsByReader =
      Map.of(
          PromiseChecker.FINAL_READER,
          createPositions(),
          "kafka-trimmed-reader",
          createPositions());

  /** Creates the topic. */
  TrimWorkload(Recorder recorder, Admin admin) {
    this.recorder = recorder;
    this.admin = admin;
    operations = new RecordedOperations(recorder);
    admin.createTopic(TOPIC, RANGES.size(), Map.of("segment.ms", "1000")).join();
  }

  void startWriters(ClientThreads threads, Driver driver, Compression compression) {
    threads.startClient(
        driver.getName() + "-trimmed-writer",
        client -> {
          try (Driver.Writer writer = driver.createWriter(TestCluster.TIMEOUT, compression)) {
            threads.repeatStep(() -> operations.appendRecord(client, writer, drawRange(), _ -> {}));
          }
        });
    threads.startClient(
        driver.getName() + "-trim", _ -> threads.repeatStep(() -> trimRange(driver)));
    threads.startClient(
        driver.getName() + "-start-offset",
        client -> threads.repeatStep(() -> fetchStartOffset(client, driver)));
  }

  void startReaders(ClientThreads threads, Driver nativeDriver, Driver kafkaDriver) {
    positionsByReader.forEach((name, positions) ->
        threads.startClient(
            name,
            client -> {
              Driver driver =
                  client.equals(PromiseChecker.FINAL_READER) ? nativeDriver : kafkaDriver;
              try (Driver.Reader reader = driver.createReader()) {
                reader.assignRanges(positions);
                threads.repeatStep(() -> operations.pollRecords(client, reader, positions));
              }
            }));
  }

  void startQuotaChanges(ClientThreads threads) {
    threads.startClient(
        "quota",
        _ ->
            threads.repeatStep(() -> {
              admin.setStorageQuota(TOPIC, 1).join();
              LockSupport.parkNanos(QUOTA_DURATION.toNanos());
              admin.removeStorageQuota(TOPIC).join();
              LockSupport.parkNanos(QUOTA_DURATION.toNanos());
            }));
  }

  /** Waits until both readers are at the end. Call it after the writers have stopped. */
  void awaitReaders() {
    for (TopicRange range : RANGES) {
      long endOffset = admin.findOffset(range, ClientMethods.LATEST_TIMESTAMP).join().getOffset();
      TestCluster.waitUntil(
          "the readers have consumed " + range, () -> getMinPosition(range) >= endOffset);
    }
  }

  private static Map<TopicRange, Long> createPositions() {
    var positions = new ConcurrentHashMap<TopicRange, Long>();
    RANGES.forEach(range -> positions.put(range, 0L));
    return positions;
  }

  private static TopicRange drawRange() {
    return RANGES.get(ThreadLocalRandom.current().nextInt(RANGES.size()));
  }

  private long getMinPosition(TopicRange range) {
    return positionsByReader.values().stream()
        .mapToLong(positions -> positions.getOrDefault(range, 0L))
        .min()
        .orElseThrow();
  }

  private void trimRange(Driver driver) {
    LockSupport.parkNanos(TRIM_INTERVAL.toNanos());
    TopicRange range = drawRange();
    long offset = getMinPosition(range);
    long startTick = recorder.drawTick();
    Outcome outcome = Outcome.ACKNOWLEDGED;
    try {
      driver.trimRange(range, offset);
    } catch (RuntimeException e) {
      outcome = FailureType.getOutcome(ClientThreads.unwrapFailure(e));
      throw e;
    } finally {
      recorder.addEvent(new Event.Trim(range, startTick, recorder.drawTick(), outcome, offset));
    }
  }

  private void fetchStartOffset(String client, Driver driver) {
    TopicRange range = drawRange();
    long startTick = recorder.drawTick();
    long offset = driver.fetchStartOffset(range);
    recorder.addEvent(new Event.StartOffset(client, range, startTick, recorder.drawTick(), offset));
  }
}
