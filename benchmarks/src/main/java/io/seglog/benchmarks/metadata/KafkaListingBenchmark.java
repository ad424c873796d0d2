package io.seglog.benchmarks.metadata;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Creates the topics that are missing, and times listings by Kafka's admin client. */
public final class KafkaListingBenchmark {
  private static final int TOPICS_PER_REQUEST = 2000;

  private KafkaListingBenchmark() {}

  public static void main(String[] arguments) throws ExecutionException, InterruptedException {
    if (arguments.length != 4) {
      System.err.println(
          "usage: KafkaListingBenchmark HOST:PORT[,...] TOPIC_COUNT RANGE_COUNT ROUND_COUNT");
      System.exit(2);
    }
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.kafka", "warn");
    List<String> names =
        IntStream.range(0, Integer.parseInt(arguments[1]))
            .mapToObj(index -> "team%04d.listed-events-%06d".formatted(index / 100, index))
            .toList();
    try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", arguments[0]))) {
      createMissingTopics(admin, names, Integer.parseInt(arguments[2]));
      for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
        long startNanos = System.nanoTime();
        Set<String> listedNames = admin.listTopics().names().get();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        if (!listedNames.containsAll(names)) {
          throw new AssertionError(
              "the listing of topicCount=" + listedNames.size() + " omits topics");
        }
        System.out.printf("listed %,d topics in %.2f s%n", listedNames.size(), seconds);
      }
    }
  }

  private static void createMissingTopics(Admin admin, List<String> names, int rangeCount)
      throws ExecutionException, InterruptedException {
    Set<String> existingNames = admin.listTopics().names().get();
    for (List<NewTopic> topics :
        names.stream()
            .filter(name -> !existingNames.contains(name))
            .map(name -> new NewTopic(name, rangeCount, (short) 3))
            .gather(Gatherers.windowFixed(TOPICS_PER_REQUEST))
            .toList()) {
      admin.createTopics(topics).all().get();
    }
  }
}
