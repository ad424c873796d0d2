package io.seglog.benchmarks.groups;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumer;
import io.seglog.client.group.GroupConsumerConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs groups of one member, each of which commits increasing offsets in a closed loop. */
public final class OffsetCommitBenchmark {
  private static final int CLIENT_COUNT = 6;
  private static final Duration ROUND_DURATION = Duration.ofSeconds(5);

  private final int rangeCount;
  private final LongAdder commitCount = new LongAdder();
  private volatile boolean isStopping;

  private OffsetCommitBenchmark(int rangeCount) {
    this.rangeCount = rangeCount;
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 4) {
      System.err.println(
          "usage: OffsetCommitBenchmark HOST:PORT[,...] GROUP_COUNT RANGE_COUNT ROUND_COUNT");
      System.exit(2);
    }
    List<SeglogClient> clients =
        Stream.generate(() -> SeglogClient.connect(arguments[0])).limit(CLIENT_COUNT).toList();
    new OffsetCommitBenchmark(Integer.parseInt(arguments[2]))
        .runRounds(clients, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]));
    clients.forEach(SeglogClient::close);
  }

  private void runRounds(List<SeglogClient> clients, int groupCount, int roundCount)
      throws InterruptedException {
    List<CompletableFuture<Void>> members =
        IntStream.range(0, groupCount)
            .mapToObj(index ->
                CompletableFuture.runAsync(
                    () -> runMember(clients.get(index % CLIENT_COUNT)), Thread::startVirtualThread))
            .toList();
    for (int round = 1; round <= roundCount; round++) {
      long startNanos = System.nanoTime();
      Thread.sleep(ROUND_DURATION);
      double rate = commitCount.sumThenReset() * 1e9 / (System.nanoTime() - startNanos);
      System.out.printf(
          "round %d: %.0f commits/s, %.0f offsets/s%n", round, rate, rate * rangeCount);
    }
    isStopping = true;
    members.forEach(CompletableFuture::join);
    System.out.println("every group's stored offsets equal its last commit");
  }

  private void runMember(SeglogClient client) {
    String name = "commits-" + UUID.randomUUID();
    client.getAdmin().createTopic(name, rangeCount, Map.of()).join();
    var offsets = new HashMap<TopicRange, Long>();
    try (GroupConsumer consumer =
        client.createGroupConsumer(
            GroupConsumerConfig.of(name, List.of(name)).withAutoCommit(false))) {
      while (consumer.getAssignment().isEmpty() && !isStopping) {
        consumer.poll(Duration.ofMillis(100));
      }
      while (!isStopping) {
        consumer.getAssignment().forEach(range -> offsets.merge(range, 1L, Long::sum));
        consumer.commit(offsets);
        commitCount.increment();
      }
    }
    Map<TopicRange, Long> storedOffsets = client.getGroupAdmin().fetchOffsets(name, name).join();
    if (!storedOffsets.equals(offsets)) {
      throw new AssertionError("storedOffsets=" + storedOffsets + " must equal " + offsets);
    }
    client.getAdmin().deleteTopic(name).join();
  }
}
