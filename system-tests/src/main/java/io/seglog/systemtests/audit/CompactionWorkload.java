package io.seglog.systemtests.audit;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.record.Compression;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Writes values and tombstones to a compacted topic, and scans it from offset 0 repeatedly. */
final class CompactionWorkload {
  static final String TOPIC = "compacted";

  private static final List<TopicRange> RANGES =
      IntStream.range(0, 2).mapToObj(index -> new TopicRange(TOPIC, index)).toList();
  private static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(10);

  /** A scan is promised all tombstones only if it is shorter than their retention. */
  private static final Duration MAX_SCAN_DURATION = TOMBSTONE_RETENTION.dividedBy(2);

  private final RecordedOperations operations;
  private final Map<TopicRange, Long> acknowledgedEnds = new ConcurrentHashMap<>();
  private final AtomicInteger scanCount = new AtomicInteger();

  /** Creates the topic. */
  CompactionWorkload(Recorder recorder, Admin admin) {
    operations = new RecordedOperations(recorder);
    admin
        .createTopic(
            TOPIC,
            RANGES.size(),
            Map.of(
                "cleanup.policy", "compact",
                "segment.bytes", "50000",
                "min.cleanable.dirty.ratio", "0.05",
                "delete.retention.ms", String.valueOf(TOMBSTONE_RETENTION.toMillis())))
        .join();
  }

  void startClients(ClientThreads threads, Driver driver, Compression compression) {
    threads.startClient(
        driver.getName() + "-compacted-writer",
        client -> {
          try (Driver.Writer writer = driver.createWriter(TestCluster.TIMEOUT, compression)) {
            threads.repeatStep(() -> RANGES.forEach(range -> appendRecord(client, writer, range)));
          }
        });
    threads.startClient(
        driver.getName() + "-compacted-reader",
        _ -> {
          try (Driver.Reader reader = driver.createReader()) {
            threads.repeatStep(() -> {
              long deadlineNanos = System.nanoTime() + MAX_SCAN_DURATION.toNanos();
              var scan = new Scan(driver, reader);
              while (System.nanoTime() - deadlineNanos < 0) {
                scan.pollRecords();
              }
            });
          }
        });
  }

  /** Scans up to the last acknowledged records. Call it after the writers have stopped. */
  void scanAllRecords(Driver driver) {
    try (Driver.Reader reader = driver.createReader()) {
      var scan = new Scan(driver, reader);
      TestCluster.waitUntil(
          scan.client + " is at the end",
          () -> {
            scan.pollRecords();
            return scan.positions.equals(acknowledgedEnds);
          });
    }
  }

  private void appendRecord(String client, Driver.Writer writer, TopicRange range) {
    operations.appendRecord(
        client,
        writer,
        range,
        append -> acknowledgedEnds.merge(range, append.offset() + 1, Math::max));
  }

  /** One read from offset 0, under a client name of its own. */
  private final class Scan {
    final String client;
    final Map<TopicRange, Long> positions = new HashMap<>();
    private final Driver.Reader reader;

    Scan(Driver driver, Driver.Reader reader) {
      this.reader = reader;
      client = driver.getName() + "-scan-" + scanCount.incrementAndGet();
      RANGES.forEach(range -> positions.put(range, 0L));
      reader.assignRanges(positions);
    }

    void pollRecords() {
      operations.pollRecords(client, reader, positions);
    }
  }
}
