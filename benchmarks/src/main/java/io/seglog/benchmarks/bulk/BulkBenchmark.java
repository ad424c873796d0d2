package io.seglog.benchmarks.bulk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Fills a topic and reads it from offset 0, on a running Seglog or Kafka cluster of this host. */
@Command(name = "bulk-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BulkBenchmark implements Callable<Integer> {
  private static final int VALUE_POOL_BYTES = 8 << 20;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--bootstrap", description = "A Kafka listener, as HOST:PORT.")
  private String bootstrapAddress = "localhost:9092";

  @Option(names = "--broker-pids", split = ",", required = true, description = "Broker processes.")
  private List<Long> brokerPids = List.of();

  @Option(names = "--property", description = "A property of the clients, as KEY=VALUE.")
  private Map<String, String> properties = new HashMap<>();

  @Option(names = "--topic", description = "The topic. It is not deleted afterward.")
  private String topicName = "bulk";

  @Option(names = "--partitions", description = "Partitions of the new topic.")
  private int partitionCount = 12;

  @Option(names = "--produce-mb", description = "Creates the topic and appends this many MB.")
  private long producedMegabytes;

  @Option(names = "--produce-rate", description = "MB/s to append at most; 0 for no limit.")
  private long megabytesPerSecond;

  @Option(names = "--value-bytes", description = "Size of a value.")
  private int valueBytes = 1000;

  @Option(names = "--settle-seconds", description = "Delay whose disk writes count as appends'.")
  private int settleSeconds;

  @Option(names = "--reads", description = "Number of times to read the topic.")
  private int readCount;

  @Option(names = "--read-partitions", description = "Number of partitions to read.")
  private int readPartitionCount = Integer.MAX_VALUE;

  /** Returns the bytes of the values that it transferred. */
  private interface Phase {
    long transferValues() throws ExecutionException, InterruptedException;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BulkBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    Map<String, Object> config = new HashMap<>(properties);
    config.put("bootstrap.servers", bootstrapAddress);
    if (producedMegabytes > 0) {
      try (Admin admin = Admin.create(config)) {
        admin.createTopics(List.of(new NewTopic(topicName, partitionCount, (short) 3))).all().get();
      }
      measurePhase("produce", settleSeconds, () -> produceRecords(config));
    }
    for (int i = 0; i < readCount; i++) {
      measurePhase("consume", 0, () -> consumeRecords(config));
    }
    return 0;
  }

  private void measurePhase(String name, int delaySeconds, Phase phase)
      throws IOException, ExecutionException, InterruptedException {
    ProcessUsage initialUsage = ProcessUsage.measureProcesses(brokerPids);
    long startNanos = System.nanoTime();
    double sizeBytes = (double) phase.transferValues();
    long durationNanos = System.nanoTime() - startNanos;
    TimeUnit.SECONDS.sleep(delaySeconds);
    ProcessUsage usage = ProcessUsage.measureProcesses(brokerPids).subtract(initialUsage);
    System.out.printf(
        "%s: %.0f MB at %.0f MB/s; per value byte: %.2f CPU ns, %.2f bytes read, %.3f written%n",
        name,
        sizeBytes / 1e6,
        1e3 * sizeBytes / durationNanos,
        usage.cpuNanos() / sizeBytes,
        usage.readBytes() / sizeBytes,
        usage.writtenBytes() / sizeBytes);
  }

  private long produceRecords(Map<String, Object> config) throws ExecutionException {
    var random = new SplittableRandom();
    List<byte[]> values = new ArrayList<>();
    for (int poolBytes = 0; poolBytes < VALUE_POOL_BYTES; poolBytes += valueBytes) {
      values.add(createValue(random));
    }
    long recordCount = producedMegabytes * 1_000_000 / valueBytes;
    var firstError = new AtomicReference<Exception>();
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      long startNanos = System.nanoTime();
      for (long i = 0; i < recordCount && firstError.get() == null; i++) {
        if (megabytesPerSecond > 0) {
          LockSupport.parkNanos(
              startNanos + i * valueBytes * 1000 / megabytesPerSecond - System.nanoTime());
        }
        var _ =
            producer.send(
                new ProducerRecord<>(topicName, values.get(random.nextInt(values.size()))),
                (_, error) -> firstError.compareAndSet(null, error));
      }
    }
    if (firstError.get() != null) {
      throw new ExecutionException(firstError.get());
    }
    return recordCount * valueBytes;
  }

  /** Returns random bytes, or JSON-like text if the producer compresses. */
  private byte[] createValue(SplittableRandom random) {
    if (!properties.containsKey("compression.type")) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      return value;
    }
    var text = new StringBuilder();
    while (text.length() < valueBytes) {
      text.append(
          "{\"user_id\":%d,\"page\":\"/feed/item/%d\",\"agent\":\"mobile-app\",\"duration_ms\":%d}"
              .formatted(
                  random.nextInt(10_000_000), random.nextInt(100_000), random.nextInt(5000)));
    }
    return Arrays.copyOf(text.toString().getBytes(US_ASCII), valueBytes);
  }

  /** The client verifies the checksums, and this method that the offsets are dense. */
  private long consumeRecords(Map<String, Object> config) {
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topicName).stream()
              .filter(info -> info.partition() < readPartitionCount)
              .map(info -> new TopicPartition(topicName, info.partition()))
              .toList();
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      long remainingCount =
          consumer.endOffsets(partitions).values().stream().mapToLong(Long::longValue).sum();
      long[] nextOffsets = new long[partitions.size()];
      long sizeBytes = 0;
      while (remainingCount > 0) {
        long previousCount = remainingCount;
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(PROGRESS_TIMEOUT)) {
          long expectedOffset = nextOffsets[record.partition()]++;
          if (record.offset() != expectedOffset) {
            throw new IllegalStateException(
                "partition=%d returned offset=%d instead of %d"
                    .formatted(record.partition(), record.offset(), expectedOffset));
          }
          sizeBytes += record.value().length;
          remainingCount--;
        }
        if (remainingCount == previousCount) {
          throw new IllegalStateException("remainingCount=" + remainingCount + " did not arrive");
        }
      }
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      return sizeBytes;
    }
  }
}
