package io.seglog.systemtests.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupAdmin;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.systemtests.TestCluster;
import io.seglog.systemtests.driver.Driver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.common.errors.RebalanceInProgressException;

/**
 * Runs the members of one group on their own threads, and records what they read and commit. No
 * member seeks, so an acknowledged commit below an earlier one means a lost commit or an unfenced
 * member.
 */
final class CheckedGroup {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final TestCluster cluster;
  private final Protocol protocol;
  private final GroupConsumerConfig config;
  private final List<RunningMember> members = new ArrayList<>();
  private final Map<TopicRange, Set<Long>> receivedOffsets = new ConcurrentHashMap<>();
  private final Map<TopicRange, Long> acknowledgedOffsets = new ConcurrentHashMap<>();

  CheckedGroup(TestCluster cluster, Protocol protocol, GroupConsumerConfig config) {
    this.cluster = cluster;
    this.protocol = protocol;
    this.config = config;
  }

  /** Commits an offset in {@code topic}, because only an existing group can be described. */
  static int findCoordinator(TestCluster cluster, String topic, String group) {
    GroupAdmin admin = cluster.getClient().getGroupAdmin();
    admin.resetOffsets(group, Map.of(new TopicRange(topic, 0), 0L)).join();
    return admin.describeGroup(group).join().getCoordinatorId();
  }

  void addMember() {
    var member = new RunningMember();
    members.add(member);
    Thread.ofPlatform().daemon().start(member.task);
  }

  void removeOldestMember() {
    RunningMember member = members.removeFirst();
    member.isStopping = true;
    assertThat(member.task).succeedsWithin(TestCluster.TIMEOUT);
  }

  void requestStop() {
    members.forEach(member -> member.isStopping = true);
  }

  void removeMembers() {
    while (!members.isEmpty()) {
      removeOldestMember();
    }
  }

  /**
   * Waits until every member has a range, and {@code rangeCount} ranges have exactly one member.
   */
  void awaitAssignment(int rangeCount) {
    waitUntil(
        "shares " + rangeCount + " ranges",
        () -> {
          List<Set<TopicRange>> assignments =
              members.stream().map(member -> member.assignment).toList();
          List<TopicRange> ranges = assignments.stream().flatMap(Set::stream).toList();
          return assignments.stream().noneMatch(Set::isEmpty)
              && ranges.size() == rangeCount
              && Set.copyOf(ranges).size() == rangeCount;
        });
  }

  /**
   * Waits until {@code endOffsets} are committed, and requires that no record before them was
   * skipped.
   */
  void awaitConsumption(Map<TopicRange, Long> endOffsets) {
    String topic = endOffsets.keySet().iterator().next().topic();
    waitUntil("commits " + endOffsets, () -> fetchCheckedOffsets(topic).equals(endOffsets));
    endOffsets.forEach((range, endOffset) ->
        assertThat(receivedOffsets.get(range))
            .as("%s %s", protocol, range)
            .hasSize(endOffset.intValue()));
  }

  private Map<TopicRange, Long> fetchCheckedOffsets(String topic) {
    Map<TopicRange, Long> acknowledged = Map.copyOf(acknowledgedOffsets);
    Map<TopicRange, Long> stored =
        cluster.getClient().getGroupAdmin().fetchOffsets(config.group(), topic).join();
    acknowledged.forEach((range, offset) ->
        assertThat(stored.get(range)).as("%s %s", protocol, range).isGreaterThanOrEqualTo(offset));
    return stored;
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    TestCluster.waitUntil(
        "the " + protocol + " group " + description,
        () -> {
          for (RunningMember member : members) {
            if (member.task.isDone()) {
              throw new AssertionError(
                  "a " + protocol + " member failed", member.task.exceptionNow());
            }
          }
          return condition.getAsBoolean();
        });
  }

  private final class RunningMember {
    final FutureTask<Boolean> task = new FutureTask<>(this::consumeRecords, true);
    volatile Set<TopicRange> assignment = Set.of();
    volatile boolean isStopping;

    private void consumeRecords() {
      try (Driver driver = protocol.createDriver(cluster);
          Driver.Member member = protocol.joinGroup(driver, config)) {
        while (!isStopping) {
          var positions = new HashMap<TopicRange, Long>();
          for (Driver.Delivery record : member.pollRecords(POLL_TIMEOUT)) {
            receivedOffsets
                .computeIfAbsent(record.range(), _ -> ConcurrentHashMap.newKeySet())
                .add(record.offset());
            positions.put(record.range(), record.offset() + 1);
          }
          assignment = member.getAssignment();
          if (!config.autoCommit() && !positions.isEmpty()) {
            commitPositions(member, positions);
          }
        }
      }
    }

    /** Returns whether the commit was acknowledged. */
    private static boolean tryCommit(Driver.Member member, Map<TopicRange, Long> positions) {
      try {
        member.commitOffsets(positions);
        return true;
      } catch (CommitFailedException | RebalanceInProgressException e) {
        return false;
      } catch (SeglogException e) {
        if (e.getCode() != ErrorCode.UNKNOWN_MEMBER && !e.isRetryable()) {
          throw e;
        }
        return false;
      }
    }

    private void commitPositions(Driver.Member member, Map<TopicRange, Long> positions) {
      Map<TopicRange, Long> earlierOffsets = Map.copyOf(acknowledgedOffsets);
      if (tryCommit(member, positions)) {
        positions.forEach((range, offset) -> {
          assertThat(offset)
              .as("commit of %s", range)
              .isGreaterThanOrEqualTo(earlierOffsets.getOrDefault(range, 0L));
          acknowledgedOffsets.merge(range, offset, Math::max);
        });
      }
    }
  }
}
