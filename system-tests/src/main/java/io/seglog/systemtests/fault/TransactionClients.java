package io.seglog.systemtests.fault;

import static io.seglog.protocol.Isolation.READ_COMMITTED;
import static io.seglog.protocol.Isolation.READ_UNCOMMITTED;
import static java.util.Objects.requireNonNull;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.TopicRange;
import io.seglog.history.TransactionHistory;
import io.seglog.history.TransactionHistory.Transaction;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.KafkaDriver;
import io.seglog.systemtests.driver.NativeDriver;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transactional producers of Java and librdkafka that commit, abort and abandon records and group
 * offsets, and consumers of Java, librdkafka and the native client.
 */
final class TransactionClients implements RecordingClients {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionClients.class);
  private static final int KEY_COUNT = 50;
  private static final int OFFSET_FETCH_TIMEOUT_MILLIS = 10_000;

  private static final List<Map<String, String>> TOPIC_CONFIGS =
      List.of(
          Map.of("segment.bytes", "2048"),
          Map.of("segment.bytes", "16384"),
          Map.of("segment.ms", "2000", "cleanup.policy", "compact"),
          Map.of());

  private static final int COMPACTED_INDEX = 2;

  private final Recording recording;
  private final TransactionHistory history;
  private final Sampler sampler;
  private final KafkaDriver kafka;
  private final NativeDriver nativeDriver;
  private final LibrdkafkaProcess librdkafka;
  private final List<TopicRange> ranges = new ArrayList<>();
  private final Map<String, TransactionalWriter> writersById = new LinkedHashMap<>();
  private final Set<String> stalledIds = ConcurrentHashMap.newKeySet();
  private final Map<TopicRange, Long> readEndOffsets = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean running = true;

  TransactionClients(
      Recording recording,
      ClientConfig config,
      KafkaEndpoint endpoint,
      SuiteOptions options,
      String topicPrefix) {
    this.recording = recording;
    history = recording.getHistory().getTransactions();
    sampler = new Sampler(new Random(options.seed()));
    Map<String, Object> readerConfig =
        Map.of(
            "isolation.level", "read_committed", "request.timeout.ms", 5000, "client.rack", "dc1");
    kafka = endpoint.createDriver(role -> role == KafkaDriver.Role.ADMIN ? Map.of() : readerConfig);
    nativeDriver = new NativeDriver(config);
    librdkafka = new LibrdkafkaProcess(history, endpoint, topicPrefix + "reader");
    for (int index = 0; index < TOPIC_CONFIGS.size(); index++) {
      ranges.add(new TopicRange(topicPrefix + "transactions-" + index, 0));
    }
    for (int index = 0; index < Math.max(2, options.workloadCount()); index++) {
      String id = topicPrefix + (index % 2 == 0 ? "java-" : "librdkafka-") + index;
      writersById.put(
          id,
          index % 2 == 0
              ? new JavaTransactionalWriter(history, endpoint, id)
              : new LibrdkafkaProcess(history, endpoint, id));
    }
  }

  @Override
  public void startOperations() {
    List<NewTopic> topics =
        IntStream.range(0, ranges.size())
            .mapToObj(index ->
                new NewTopic(ranges.get(index).topic(), 1, (short) 3)
                    .configs(TOPIC_CONFIGS.get(index)))
            .toList();
    KafkaDriver.awaitResult(kafka.getAdmin().createTopics(topics).all());
    writersById.forEach(
        (id, writer) -> recording.startThread(threads, () -> runWriter(id, writer)));
    for (Driver driver : List.of(kafka, nativeDriver)) {
      recording.startThread(
          threads,
          () -> {
            try (var reader = new RangeReader(driver)) {
              while (running) {
                reader.readOrRewind();
              }
            }
          });
    }
  }

  @Override
  public void awaitProgress() {
    stalledIds.addAll(writersById.keySet());
    recording.awaitAbsence(
        () -> stalledIds.stream().findAny().map(id -> "no transaction of id=" + id + " commits"));
  }

  @Override
  public void stopOperations() {
    running = false;
    threads.close();
  }

  @Override
  public void readAllRanges() {
    for (TopicRange range : ranges) {
      var _ =
          Polling.waitUntil(
              TestCluster.TIMEOUT, () -> fetchStableOffset(range) == kafka.fetchEndOffset(range));
      history.recordFinalOffsets(
          range.toString(), fetchStableOffset(range), kafka.fetchEndOffset(range));
      librdkafka.readRange(range, READ_UNCOMMITTED);
      readEndOffsets.put(range, librdkafka.readRange(range, READ_COMMITTED));
    }
    writersById.keySet().forEach(this::fetchPosition);
    for (Driver driver : List.of(kafka, nativeDriver)) {
      try (var reader = new RangeReader(driver)) {
        recording.awaitReaders(reader::readAndFindLaggingRange);
        reader.passes.values().forEach(TransactionHistory.Reader::recordEnd);
      }
    }
  }

  @Override
  public void close() {
    stopOperations();
    writersById.values().forEach(TransactionalWriter::close);
    librdkafka.close();
    nativeDriver.close();
    kafka.close();
  }

  private void runWriter(String id, TransactionalWriter writer) {
    while (running) {
      try {
        writer.initializeProducer();
        boolean hasEnded = true;
        while (running && hasEnded) {
          hasEnded = runTransaction(id, writer);
        }
      } catch (KafkaException e) {
        LOG.info(
            "Replacing the producer of id={} after {}, cause={}",
            id,
            e,
            String.valueOf(e.getCause()));
        recording.countEvent("transaction_failures");
      }
    }
  }

  /** Returns false if it has abandoned the transaction. */
  private boolean runTransaction(String id, TransactionalWriter writer) {
    Transaction transaction = history.beginTransaction(id);
    writer.beginTransaction();
    for (int count = sampler.drawInteger(1, 8); count > 0; count--) {
      TopicRange range = sampler.drawElement(ranges);
      long key =
          range.equals(ranges.get(COMPACTED_INDEX))
              ? sampler.drawInteger(1, KEY_COUNT)
              : TransactionHistory.NONE;
      writer.sendRecord(range, key, transaction.addRecord(range.toString(), key));
    }
    if (sampler.drawBoolean(0.5)) {
      writer.sendOffset(ranges.getFirst().topic(), transaction.addPosition(id));
    }
    writer.flushRecords();
    if (!running || sampler.drawBoolean(0.01)) {
      return false;
    }
    if (sampler.drawBoolean(0.4)) {
      writer.endTransaction(/* commits= */ false);
      transaction.recordAbort();
      recording.countEvent("transaction_aborts");
    } else {
      transaction.beginCommit();
      writer.endTransaction(/* commits= */ true);
      transaction.recordCommit();
      recording.countEvent("transaction_commits");
      stalledIds.remove(id);
    }
    if (sampler.drawBoolean(0.2)) {
      fetchPosition(id);
    }
    return true;
  }

  /**
   * A call of Kafka's admin client can wait for one failed broker until its timeout, without
   * looking the coordinator up again. Only a new call recovers from that.
   */
  private void fetchPosition(String groupId) {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (true) {
      try {
        fetchPositionOnce(groupId);
        return;
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof TimeoutException) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        recording.countEvent("transaction_offset_fetch_timeouts");
      }
    }
  }

  private void fetchPositionOnce(String groupId) {
    TransactionHistory.PositionFetch fetch = history.beginPositionFetch(groupId);
    var options =
        new ListConsumerGroupOffsetsOptions()
            .requireStable(true)
            .timeoutMs(OFFSET_FETCH_TIMEOUT_MILLIS);
    OffsetAndMetadata position =
        KafkaDriver.awaitResult(
                kafka
                    .getAdmin()
                    .listConsumerGroupOffsets(groupId, options)
                    .partitionsToOffsetAndMetadata())
            .get(new TopicPartition(ranges.getFirst().topic(), 0));
    // The admin client omits a partition whose offset is unstable.
    if (position != null) {
      recording.countEvent("transaction_offset_fetches");
      fetch.recordResult(position.offset());
    } else if (!running && threads.isTerminated()) {
      fetch.recordResult(TransactionHistory.NONE);
    }
  }

  private long fetchStableOffset(TopicRange range) {
    var partition = new TopicPartition(range.topic(), range.index());
    return KafkaDriver.awaitResult(
            kafka
                .getAdmin()
                .listOffsets(
                    Map.of(partition, OffsetSpec.latest()),
                    new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .partitionResult(partition))
        .offset();
  }

  /** Reads the committed records of all ranges from offset 0. */
  private final class RangeReader implements AutoCloseable {
    final Map<TopicRange, TransactionHistory.Reader> passes = new HashMap<>();

    private final String name;
    private final Driver.Reader consumer;

    RangeReader(Driver driver) {
      name = driver.getName();
      consumer = driver.createReader();
      ranges.forEach(this::rewindRange);
    }

    void readOrRewind() {
      if (sampler.drawBoolean(0.005)) {
        rewindRange(sampler.drawElement(ranges));
      }
      var _ = readRecords();
    }

    Optional<String> readAndFindLaggingRange() {
      int recordCount;
      do {
        recordCount = readRecords();
      } while (recordCount > 0);
      return passes.entrySet().stream()
          .filter(pass ->
              pass.getValue().getNextOffset() < requireNonNull(readEndOffsets.get(pass.getKey())))
          .map(pass ->
              "the %s reader of %s is at offset=%d"
                  .formatted(name, pass.getKey(), pass.getValue().getNextOffset()))
          .findAny();
    }

    @Override
    public void close() {
      consumer.close();
    }

    private void rewindRange(TopicRange range) {
      consumer.assignRanges(Map.of(range, 0L));
      passes.put(range, history.openReader(name, range.toString(), READ_COMMITTED, 0));
    }

    private int readRecords() {
      List<Driver.Delivery> records = consumer.pollRecords(Duration.ofMillis(200));
      for (Driver.Delivery record : records) {
        recording.countEvent("transaction_reads");
        String value = new String(requireNonNull(record.value()), StandardCharsets.UTF_8);
        requireNonNull(passes.get(record.range()))
            .recordRead(record.offset(), Long.parseLong(value));
      }
      return records.size();
    }
  }
}
