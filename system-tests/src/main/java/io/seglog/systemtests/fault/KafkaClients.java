package io.seglog.systemtests.fault;

import static java.util.Objects.requireNonNull;

import io.seglog.client.common.TopicRange;
import io.seglog.history.AppendStream;
import io.seglog.history.RangeHistory;
import io.seglog.history.ReadStream;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.record.Compression;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.workload.Payloads;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import io.seglog.systemtests.driver.KafkaDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Kafka's Java clients on permanent topics: two idempotent producers, a consumer that rereads
 * partitions, and queries of the latest offset. One further topic is repeatedly recreated.
 */
final class KafkaClients implements RecordingClients {
  private static final int PARTITIONS_PER_TOPIC = 3;
  private static final Payloads PAYLOADS = new Payloads(2048);
  private static final Map<String, String> TOPIC_CONFIG =
      Map.of("segment.bytes", "131072", "retention.ms", "-1");

  /** Stands for the id of each permanent topic. */
  private static final TopicId TOPIC_ID = new TopicId(1, 1);

  /** One producer's appends to one partition. */
  private record Writer(
      Driver.Writer producer,
      boolean shortTimeout,
      TopicRange partition,
      AppendStream stream,
      AtomicBoolean hasExpiredRecord) {}

  private final Recording recording;
  private final KafkaDriver driver;
  private final Sampler sampler;
  private final KafkaTopicChurn topicChurn;
  private final List<TopicRange> partitions = new ArrayList<>();
  private final List<Driver.Writer> producers = new ArrayList<>();
  private final List<Writer> writers = new ArrayList<>();
  private final Set<TopicRange> unansweredPartitions = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile boolean running = true;
  private volatile boolean closed;

  KafkaClients(
      Recording recording, KafkaEndpoint endpoint, SuiteOptions options, String topicPrefix) {
    this.recording = recording;
    driver =
        endpoint.createDriver(
            role -> role == KafkaDriver.Role.ADMIN ? Map.of() : Map.of("request.timeout.ms", 5000));
    sampler = new Sampler(new Random(options.seed()));
    topicChurn = new KafkaTopicChurn(recording, driver.getAdmin(), topicPrefix + "kafka-recreated");
    for (int i = 0; i < options.workloadCount() * PARTITIONS_PER_TOPIC; i++) {
      partitions.add(
          new TopicRange(
              topicPrefix + "kafka-" + i / PARTITIONS_PER_TOPIC, i % PARTITIONS_PER_TOPIC));
    }
  }

  @Override
  public void startOperations() {
    List<NewTopic> topics =
        partitions.stream()
            .map(TopicRange::topic)
            .distinct()
            .map(name -> new NewTopic(name, PARTITIONS_PER_TOPIC, (short) 3).configs(TOPIC_CONFIG))
            .toList();
    KafkaDriver.awaitResult(driver.getAdmin().createTopics(topics).all());
    addProducer(/* shortTimeout= */ false);
    addProducer(/* shortTimeout= */ true);
    recording.startThread(threads, () -> repeatAction(Duration.ofMillis(2), this::sendRecord));
    recording.startThread(
        threads, () -> repeatAction(Duration.ofMillis(100), this::queryLatestOffset));
    recording.startThread(
        threads, () -> repeatAction(Duration.ofMillis(100), topicChurn::toggleTopic));
    recording.startThread(
        threads,
        () -> {
          try (var reader = new PartitionReader()) {
            repeatAction(Duration.ofMillis(10), reader::readOrRewind);
          }
        });
  }

  @Override
  public void awaitProgress() {
    unansweredPartitions.addAll(partitions);
    recording.awaitAbsence(() ->
        unansweredPartitions.stream()
            .findAny()
            .map(partition -> "no Kafka append to " + partition + " succeeds"));
  }

  @Override
  public void stopOperations() {
    running = false;
    threads.close();
    producers.forEach(Driver.Writer::flushRecords);
  }

  @Override
  public void readAllRanges() {
    try (var reader = new PartitionReader()) {
      recording.awaitReaders(reader::readAndFindLaggingPartition);
    }
  }

  @Override
  public void close() {
    closed = true;
    running = false;
    threads.close();
    producers.forEach(Driver.Writer::abortRecords);
    driver.close();
  }

  private void addProducer(boolean shortTimeout) {
    Driver.Writer producer =
        driver.createWriter(
            shortTimeout ? Duration.ofSeconds(2) : TestCluster.TIMEOUT, Compression.NONE);
    producers.add(producer);
    for (TopicRange partition : partitions) {
      AppendStream stream = getHistory(partition).openAppendStream();

      writers.add(new Writer(producer, shortTimeout, partition, stream, new AtomicBoolean()));
    }
  }

  private void sendRecord() {
    Writer writer = sampler.drawElement(writers);
    TopicRange partition = writer.partition();
    long recordId = writer.stream().beginAppend();
    var _ =
        writer
            .producer()
            .sendRecord(
                partition, Payloads.getTimestamp(recordId), null, PAYLOADS.createValue(recordId))
            .whenComplete((offset, exception) -> {
              recording.countEvent(
                  exception == null ? "kafka_append_answers" : "kafka_append_failures");
              if (exception == null && offset == Driver.UNKNOWN_OFFSET) {
                // Brokers remember the offsets of only five batches per producer and partition.
                recording.countEvent("kafka_append_answers_without_offset");
                writer.stream().recordAcknowledgement(recordId);
              } else if (exception == null) {
                unansweredPartitions.remove(partition);
                writer.stream().recordAcknowledgement(recordId, TOPIC_ID, offset);
              } else if (!closed && !(writer.shortTimeout() && checkExpiry(writer, exception))) {
                recording.recordException(exception);
              }
            });
  }

  /**
   * An expired batch leaves a sequence gap. Later batches then fail if they have expired too, or if
   * the client renumbers them although they may be stored.
   */
  private static boolean checkExpiry(Writer writer, Throwable exception) {
    return switch (exception) {
      case UnknownTopicOrPartitionException _, UnknownTopicIdException _ -> false;
      case RetriableException _ -> {
        writer.hasExpiredRecord().set(true);
        yield true;
      }
      case OutOfOrderSequenceException _ -> writer.hasExpiredRecord().get();
      case UnknownServerException _ ->
          writer.hasExpiredRecord().get()
              && String.valueOf(exception.getMessage()).startsWith("the outcome is unknown");
      default -> false;
    };
  }

  private void queryLatestOffset() {
    TopicRange partition = sampler.drawElement(partitions);
    var query = getHistory(partition).beginLatestOffsetQuery(TOPIC_ID);
    var kafkaPartition = new TopicPartition(partition.topic(), partition.index());
    var _ =
        driver
            .getAdmin()
            .listOffsets(Map.of(kafkaPartition, OffsetSpec.latest()))
            .partitionResult(kafkaPartition)
            .whenComplete((result, exception) -> {
              recording.countEvent(
                  exception == null ? "kafka_find_offset_answers" : "kafka_find_offset_failures");
              if (exception == null) {
                query.recordResult(result.offset());
              } else if (exception instanceof UnknownTopicOrPartitionException) {
                recording.getHistory().getTopic(partition.topic()).recordUnknownTopic();
              }
            });
  }

  private RangeHistory getHistory(TopicRange partition) {
    return recording.getHistory().getTopic(partition.topic()).getRange(partition.index());
  }

  private void repeatAction(Duration interval, Runnable action) {
    while (running) {
      action.run();
      LockSupport.parkNanos(interval.toNanos());
    }
  }

  /** Reads all partitions from offset 0. An offset out of range or a truncation throws. */
  private final class PartitionReader implements AutoCloseable {
    private final Driver.Reader consumer = driver.createReader();
    private final Map<TopicRange, ReadStream> streamsByPartition = new HashMap<>();

    PartitionReader() {
      partitions.forEach(this::rewindPartition);
    }

    void readOrRewind() {
      if (sampler.drawBoolean(0.01)) {
        rewindPartition(sampler.drawElement(partitions));
      }
      readRecords();
    }

    Optional<String> readAndFindLaggingPartition() {
      int recordCount;
      do {
        recordCount = readRecords();
      } while (recordCount > 0);
      return streamsByPartition.entrySet().stream()
          .filter(entry ->
              entry.getValue().getNextOffset()
                  < getHistory(entry.getKey()).getCommittedEndOffset(TOPIC_ID))
          .map(entry ->
              "the Kafka reader of "
                  + entry.getKey()
                  + " is at offset="
                  + entry.getValue().getNextOffset())
          .findAny();
    }

    @Override
    public void close() {
      consumer.close();
    }

    private void rewindPartition(TopicRange partition) {
      consumer.assignRanges(Map.of(partition, 0L));
      streamsByPartition.put(partition, getHistory(partition).openReadStream(TOPIC_ID, 0));
    }

    private int readRecords() {
      List<Driver.Delivery> records = consumer.pollRecords(Duration.ofMillis(200));
      for (Driver.Delivery record : records) {
        recording.countEvent("kafka_reads");
        requireNonNull(streamsByPartition.get(record.range()))
            .recordRead(record.offset(), PAYLOADS.verifyRecord(record.value(), record.timestamp()));
      }
      return records.size();
    }
  }
}
