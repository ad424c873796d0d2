package io.seglog.ecosystemtests;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A count and a windowed count, which restore their state from compacted changelogs. */
class StreamsAcceptance {
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  @AutoClose private final AcceptanceCluster cluster = new AcceptanceCluster();
  @AutoClose private final ExternalPrograms programs = new ExternalPrograms();

  private final Map<String, Long> expectedCounts = new TreeMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path directory;

  @Test
  void countsAcrossBrokerKillsAndLossOfLocalState() throws IOException {
    for (String topic : List.of("words", "counts")) {
      cluster.getAdmin().createTopic(topic, 3, Map.of()).join();
    }
    Process job = startJob("first");
    sendWords();
    verifyCounts();
    sendWords();
    int coordinatorId = findCoordinatorId();
    int killedId = cluster.killLeader("counter-totals-changelog", id -> id != coordinatorId);
    sendWords();
    verifyCounts();
    cluster.waitForCompaction("counter-totals-changelog");
    cluster.waitForCompaction("counter-windows-changelog");
    job.destroy();
    job.onExit().join();

    cluster.restartBrokers(List.of(killedId));
    cluster.waitUntilHealthy();
    startJob("second");
    sendWords();
    verifyCounts();

    // The next coordinator keeps the member, so the job repeats no uncommitted record.
    sendWords();
    cluster.killBrokers(List.of(findCoordinatorId()));
    sendWords();
    verifyCounts();
  }

  private int findCoordinatorId() {
    return cluster.getClient().getGroupAdmin().describeGroup("counter").join().getCoordinatorId();
  }

  /** Each name has its own state directory, so a new job has no local state. */
  private Process startJob(String name) throws IOException {
    return programs.startJava(
        "streams-" + name,
        ExternalPrograms.DIRECTORY.resolve("CountingJob.java"),
        cluster.getKafkaBootstrap(),
        directory.resolve(name));
  }

  private void sendWords() {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int count = 0; count < 50_000; count++) {
        String word = "word" + random.nextInt(1 + random.nextInt(500));
        long timestamp = System.currentTimeMillis() - random.nextLong(3 * HOUR_MILLIS);
        var _ = producer.send(new ProducerRecord<>("words", null, timestamp, null, word));
        expectedCounts.merge(word, 1L, Long::sum);
        expectedCounts.merge(word + "@" + (timestamp - timestamp % HOUR_MILLIS), 1L, Long::sum);
      }
    }
  }

  private void verifyCounts() {
    AcceptanceCluster.waitForValue(
        () -> cluster.readLatestValues("counts"),
        expectedCounts.entrySet().stream()
            .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().toString())));
  }
}
