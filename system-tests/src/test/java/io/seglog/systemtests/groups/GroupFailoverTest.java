package io.seglog.systemtests.groups;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.systemtests.ClusterExtension;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs one group of each protocol through the same faults. */
class GroupFailoverTest {
  private static final int RANGE_COUNT = 6;

  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(
          7,
          Map.of(
              HostingSettings.REPLACEMENT_DELAY.key(),
              "1h",
              HostingSettings.REBALANCE_INTERVAL.key(),
              "1h"));

  private final List<CheckedGroup> groups = new ArrayList<>();

  @BeforeEach
  void createProbeTopic() {
    createTopic("probe");
  }

  @AfterEach
  void stopGroups() {
    groups.forEach(CheckedGroup::requestStop);
    groups.forEach(CheckedGroup::removeMembers);
  }

  @Test
  void keepsCommitsThroughMemberChurnAndCoordinatorLoss() {
    createTopic("clicks");
    int coordinatorId = cluster.getBrokerIds().getFirst();
    startGroups(List.of("clicks"), /* autoCommit= */ false, id -> id == coordinatorId);
    produceAndAwaitGroups("clicks", RANGE_COUNT, () -> {});
    produceAndAwaitGroups("clicks", RANGE_COUNT, () -> groups.forEach(CheckedGroup::addMember));
    produceAndAwaitGroups("clicks", RANGE_COUNT, () -> cluster.killBrokers(List.of(coordinatorId)));
    produceAndAwaitGroups(
        "clicks", RANGE_COUNT, () -> groups.forEach(CheckedGroup::removeOldestMember));
    produceAndAwaitGroups("clicks", RANGE_COUNT, cluster::startCluster);
  }

  /** G4, with automatic commits, which a Kafka consumer completes before each rebalance. */
  @Test
  void consumesRebalancesAndCommitsHealthyTopicWhileShardIsDown() {
    List<ShardInfo> shards = cluster.getAdmin().describeCluster().join().getShardsList();
    List<Integer> failedIds =
        shards.get(createTopic("affected").getShardId()).getVoterIdsList().subList(0, 3);
    String healthy =
        IntStream.range(0, 1000)
            .mapToObj(index -> createTopic("healthy-" + index))
            .filter(
                topic -> !shards.get(topic.getShardId()).getVoterIdsList().containsAll(failedIds))
            .findFirst()
            .orElseThrow()
            .getName();
    startGroups(List.of("affected", healthy), /* autoCommit= */ true, failedIds::contains);
    startGroups(
        List.of("affected", healthy), /* autoCommit= */ true, id -> !failedIds.contains(id));
    produceAndAwaitGroups("affected", 2 * RANGE_COUNT, () -> {});

    // The healthy topic has no segment yet, which could lose all its replicas here.
    cluster.killBrokers(failedIds);
    produceAndAwaitGroups(healthy, RANGE_COUNT, () -> groups.forEach(CheckedGroup::addMember));

    cluster.startCluster();
    produceAndAwaitGroups("affected", 2 * RANGE_COUNT, () -> {});
  }

  private TopicInfo createTopic(String name) {
    return cluster.getAdmin().createTopic(name, RANGE_COUNT, Map.of()).join();
  }

  private int findCoordinator(String group) {
    return CheckedGroup.findCoordinator(cluster, "probe", group);
  }

  /**
   * Starts a group of two members per protocol, each with a coordinator that matches {@code
   * coordinatorFilter}.
   */
  private void startGroups(
      List<String> topics, boolean autoCommit, IntPredicate coordinatorFilter) {
    for (Protocol protocol : Protocol.values()) {
      String name =
          IntStream.range(0, 1000)
              .mapToObj(index -> protocol + "-" + groups.size() + "-" + index)
              .filter(candidate -> coordinatorFilter.test(findCoordinator(candidate)))
              .findFirst()
              .orElseThrow();
      var group =
          new CheckedGroup(
              cluster, protocol, GroupConsumerConfig.of(name, topics).withAutoCommit(autoCommit));
      groups.add(group);
      group.addMember();
      group.addMember();
    }
  }

  /**
   * Produces during {@code change} and the rebalance, then waits until every record is committed.
   */
  private void produceAndAwaitGroups(String topic, int assignedRangeCount, Runnable change) {
    var isProducing = new AtomicBoolean(true);
    var endOffsets = CompletableFuture.supplyAsync(() -> produceRecords(topic, isProducing));
    try {
      change.run();
      groups.forEach(group -> group.awaitAssignment(assignedRangeCount));
    } finally {
      isProducing.set(false);
    }
    groups.forEach(group -> group.awaitConsumption(endOffsets.join()));
  }

  private Map<TopicRange, Long> produceRecords(String topic, AtomicBoolean isProducing) {
    List<TopicRange> ranges =
        IntStream.range(0, RANGE_COUNT).mapToObj(index -> new TopicRange(topic, index)).toList();
    var endOffsets = new HashMap<TopicRange, Long>();
    try (Producer producer = cluster.getClient().createProducer()) {
      boolean isLastRound = false;
      while (!isLastRound) {
        isLastRound = !isProducing.get();
        for (TopicRange range : ranges) {
          endOffsets.put(
              range,
              producer
                      .send(
                          ProducerRecord.of(topic, null, new byte[] {'x'})
                              .withRangeIndex(range.index()))
                      .join()
                      .offset()
                  + 1);
        }
      }
    }
    return endOffsets;
  }
}
