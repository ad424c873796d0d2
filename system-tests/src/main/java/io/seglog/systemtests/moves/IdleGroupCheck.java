package io.seglog.systemtests.moves;

import io.seglog.cli.launcher.Polling;
import io.seglog.client.SeglogClient;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Times a rebalance and three takeovers of native groups whose members only send heartbeats. */
final class IdleGroupCheck {
  private static final String TOPIC = "events";

  private final TestCluster cluster;
  private final SeglogClient client;
  private final List<String> names;
  private final int memberCount;
  private final BiConsumer<String, Boolean> resultPrinter;

  /** {@code resultPrinter} takes a line, and whether it is within its limits. */
  IdleGroupCheck(
      TestCluster cluster,
      int groupCount,
      int memberCount,
      BiConsumer<String, Boolean> resultPrinter) {
    this.cluster = cluster;
    this.memberCount = memberCount;
    this.resultPrinter = resultPrinter;
    client = cluster.getClient();
    names = IntStream.range(0, groupCount).mapToObj(index -> "idle-" + index).toList();
  }

  void runCheck() {
    client.getAdmin().createTopic(TOPIC, memberCount + 1, Map.of()).join();
    measureJoins("start", names, memberCount, memberCount);
    measureJoins("one more member", names.subList(0, 1), 1, memberCount + 1);
    measureTakeover("added broker", () -> cluster.addBrokers(1));
    List<Integer> stoppedIds = List.of(describeGroup(names.getFirst()).getCoordinatorId());
    measureTakeover("graceful stop", () -> cluster.stopBrokers(stoppedIds));
    measureTakeover("return", () -> cluster.restartBrokers(stoppedIds));
    cluster.waitUntilHealthy();
    measureTakeover("SIGKILL", () -> cluster.killBrokers(stoppedIds));
  }

  private void measureJoins(String phase, List<String> groups, int addedCount, int expectedCount) {
    long startNanos = System.nanoTime();
    for (String name : groups) {
      for (int index = 0; index < addedCount; index++) {
        client.createGroupConsumer(
            GroupConsumerConfig.of(name, List.of(TOPIC)).withMaxPollInterval(Duration.ofHours(1)));
      }
    }
    TestCluster.waitUntil(
        "every member has joined",
        () ->
            describeGroups(groups).stream()
                .allMatch(group -> group.getMembersCount() == expectedCount));
    resultPrinter.accept(
        "%s: joinMillis=%d".formatted(phase, computeElapsedMillis(startNanos)), true);
    Polling.waitUntil(GroupMoveCommand.SETTLE_TIME, () -> false);
  }

  /** A native member that has to join again takes a new id. */
  private void measureTakeover(String phase, Runnable change) {
    List<GroupDescription> before = describeGroups(names);
    CompletableFuture<Void> completion =
        CompletableFuture.runAsync(() -> {
          change.run();
          Polling.waitUntil(GroupMoveCommand.SETTLE_TIME, () -> false);
        });
    long maxPauseMillis = 0;
    for (int index = 0; !completion.isDone(); index++) {
      long startNanos = System.nanoTime();
      describeGroup(names.get(index % names.size()));
      maxPauseMillis = Math.max(maxPauseMillis, computeElapsedMillis(startNanos));
      Polling.waitUntil(Duration.ofMillis(10), completion::isDone);
    }
    completion.join();
    List<GroupDescription> after = describeGroups(names);
    int movedCount = 0;
    int disturbedCount = 0;
    for (int index = 0; index < names.size(); index++) {
      GroupDescription previous = before.get(index);
      movedCount += previous.getCoordinatorId() == after.get(index).getCoordinatorId() ? 0 : 1;
      // A failed description has no members, so two of them would be equal.
      boolean keepsMembers =
          previous.getMembersCount() >= memberCount
              && previous.getMembersList().equals(after.get(index).getMembersList());
      disturbedCount += keepsMembers ? 0 : 1;
    }
    resultPrinter.accept(
        "%s: movedCount=%d, disturbedCount=%d, slowestDescriptionMillis=%d"
            .formatted(phase, movedCount, disturbedCount, maxPauseMillis),
        movedCount > 0 && disturbedCount == 0);
  }

  private List<GroupDescription> describeGroups(List<String> groups) {
    return groups.stream().gather(Gatherers.mapConcurrent(32, this::describeGroup)).toList();
  }

  private GroupDescription describeGroup(String name) {
    return client
        .getGroupAdmin()
        .describeGroup(name)
        .exceptionally(_ -> GroupDescription.getDefaultInstance())
        .join();
  }

  private static long computeElapsedMillis(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
