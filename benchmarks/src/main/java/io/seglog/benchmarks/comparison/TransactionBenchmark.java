package io.seglog.benchmarks.comparison;

import static io.seglog.benchmarks.comparison.RoundOptions.BROKER_COUNT;

import io.seglog.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Counts the transactions that Kafka's Java producers commit on each system, alternately. */
@Command(
    name = "transaction-benchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures transactions per second beside Kafka, on 3 brokers, and verifies that"
            + " read_committed returns each record once.")
public final class TransactionBenchmark implements Callable<Integer> {
  private static final int VALUE_BYTES = 100;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** {@code latenciesNanos} has the transactions after the warm-up. */
  private record ProducerResult(long commitCount, List<Long> latenciesNanos) {}

  @Option(
      names = "--producers",
      split = ",",
      paramLabel = "N",
      description = "Producer counts, each measured in turn.")
  List<Integer> producerCounts = List.of(32, 1);

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions that each transaction writes, with one record each.")
  int partitionCount = 4;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "Unmeasured time of each count. Kafka's JIT compilation needs minutes.")
  int warmupSeconds = 150;

  @Option(names = "--seconds", paramLabel = "N", description = "Measured time of each count.")
  int measuredSeconds = 10;

  @Mixin RoundOptions rounds = new RoundOptions();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new TransactionBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, ExecutionException, InterruptedException {
    rounds.runRounds(_ -> runSeglog(), _ -> runKafka());
    return 0;
  }

  private void runSeglog() throws ExecutionException, InterruptedException {
    try (var cluster = new TemporaryCluster(rounds.directory, _ -> {})) {
      measureSystem("seglog", RoundOptions.startSeglog(cluster, Map.of()).kafkaBootstrap());
    }
  }

  /** With the default backoff of 20 ms, each of Kafka's transactions would wait that long. */
  private void runKafka() throws IOException, ExecutionException, InterruptedException {
    try (var processes = new PeerProcesses("kafka", rounds.directory)) {
      String bootstrap =
          KafkaCluster.startCluster(
              processes,
              /* syncsEachWrite= */ false,
              BROKER_COUNT,
              "2g",
              Map.of("add.partitions.to.txn.retry.backoff.ms", 1));
      enableTransactionVersion2(bootstrap);
      measureSystem("kafka", bootstrap);
    }
  }

  /**
   * A cluster that {@code kafka-storage.sh} has not formatted has no {@code transaction.version},
   * with which the client waits 20 ms for the markers of its previous transaction.
   */
  private static void enableTransactionVersion2(String bootstrap)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      var update = new FeatureUpdate((short) 2, FeatureUpdate.UpgradeType.UPGRADE);
      admin.updateFeatures(Map.of("transaction.version", update)).all().get();
    }
  }

  private void measureSystem(String system, String bootstrap)
      throws ExecutionException, InterruptedException {
    for (int producerCount : producerCounts) {
      String topic = "transactions-" + UUID.randomUUID();
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
        admin
            .createTopics(List.of(new NewTopic(topic, producerCount * partitionCount, (short) 3)))
            .all()
            .get();
      }
      long startNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(warmupSeconds);
      List<ProducerResult> results;
      try (var executor = Executors.newFixedThreadPool(producerCount)) {
        results =
            IntStream.range(0, producerCount)
                .mapToObj(index ->
                    CompletableFuture.supplyAsync(
                        () -> runProducer(bootstrap, topic, index, startNanos), executor))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
      }
      verifyRecords(bootstrap, topic, results);
      verifyTransactionVersion2(bootstrap, topic + "-0");
      long[] latenciesNanos =
          results.stream()
              .flatMapToLong(result -> result.latenciesNanos().stream().mapToLong(Long::longValue))
              .sorted()
              .toArray();
      System.out.printf(
          Locale.ROOT,
          "%s, %d producers: %.0f transactions/s, p50 %.2f ms, p99 %.2f ms%n",
          system,
          producerCount,
          (double) latenciesNanos.length / measuredSeconds,
          latenciesNanos[latenciesNanos.length / 2] / 1e6,
          latenciesNanos[(int) (latenciesNanos.length * 0.99)] / 1e6);
    }
  }

  private ProducerResult runProducer(String bootstrap, String topic, int index, long startNanos) {
    long endNanos = startNanos + TimeUnit.SECONDS.toNanos(measuredSeconds);
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "transactional.id", topic + "-" + index);
    LongStream.Builder latenciesNanos = LongStream.builder();
    long commitCount = 0;
    try (var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      for (long beginNanos = System.nanoTime();
          beginNanos - endNanos < 0;
          beginNanos = System.nanoTime()) {
        byte[] value = ByteBuffer.allocate(VALUE_BYTES).putLong(commitCount++).array();
        producer.beginTransaction();
        for (int partition = index * partitionCount;
            partition < (index + 1) * partitionCount;
            partition++) {
          var _ = producer.send(new ProducerRecord<>(topic, partition, null, value));
        }
        producer.commitTransaction();
        if (beginNanos - startNanos >= 0) {
          latenciesNanos.add(System.nanoTime() - beginNanos);
        }
      }
    }
    return new ProducerResult(commitCount, latenciesNanos.build().boxed().toList());
  }

  /** Only version 2 raises the epoch with each transaction. */
  private static void verifyTransactionVersion2(String bootstrap, String transactionalId)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      if (admin
              .describeTransactions(List.of(transactionalId))
              .description(transactionalId)
              .get()
              .producerEpoch()
          == 0) {
        throw new IllegalStateException(
            "transactionalId="
                + transactionalId
                + " has epoch 0, so it has not used transaction.version=2");
      }
    }
  }

  private void verifyRecords(String bootstrap, String topic, List<ProducerResult> results) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    long[] nextValues = new long[results.size() * partitionCount];
    long remainingCount =
        partitionCount * results.stream().mapToLong(ProducerResult::commitCount).sum();
    try (var consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, nextValues.length)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList());
      long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      while (remainingCount > 0) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "remainingCount=" + remainingCount + " committed records are not readable");
        }
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
          long value = ByteBuffer.wrap(record.value()).getLong();
          long expectedValue = nextValues[record.partition()]++;
          if (value != expectedValue) {
            throw new IllegalStateException(
                "partition=%d has value=%d, expected %d"
                    .formatted(record.partition(), value, expectedValue));
          }
          remainingCount--;
          deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
        }
      }
    }
  }
}
