package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupSession;
import io.seglog.groups.query.ShardAccess;
import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupFaultTest {
  /**
   * The old coordinator still knows the member and believes in its role, so only the shard can
   * refuse.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fencesCoordinatorAfterAnotherAdvancedEpoch(boolean movesCoordinator) {
    var cluster = new GroupCluster(3);
    var key =
        GroupTopic.newBuilder()
            .setGroup(GroupCluster.GROUP)
            .setTopicId(cluster.createTopic("clicks", 1).getTopicId())
            .build();
    TestMember member = cluster.addMember("clicks");
    member.awaitRangeCount(1);
    String oldMemberId = member.assignment.memberId();
    CommittingMember sender = member.createSender().build();
    ControlLoop other = cluster.getControlLoop();
    OffsetSession session =
        cluster.awaitValue(callback ->
            OffsetSession.openSession(
                other.environment(),
                other.router(),
                AdvanceGroupEpoch.newBuilder()
                    .setKey(key)
                    .setCoordinatorId(99)
                    .setRetentionMillis(600_000)
                    .build(),
                ShardAccess.TIMEOUT_NANOS,
                callback));
    cluster.<Empty>awaitValue(callback ->
        session.commitOffsets(
            List.of(CommittedOffset.newBuilder().setOffset(20).build()), callback));

    if (movesCoordinator) {
      cluster.drainCoordinator();
    }
    // A coordinator that is fenced during a commit cannot tell whether it was stored.
    assertThat(cluster.sendCommit(sender, "clicks", 10))
        .contains(movesCoordinator ? ErrorCode.UNKNOWN_MEMBER : ErrorCode.OUTCOME_UNKNOWN);
    assertThat(cluster.sendCommit(sender, "clicks", 10)).contains(ErrorCode.UNKNOWN_MEMBER);
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(20L);
    assertThat(cluster.getCoordinatorMetric("group_coordinator_fences")).isPositive();
    cluster.runUntil(
        () -> !member.assignment.memberId().equals(oldMemberId) && !member.getRanges().isEmpty());
    assertThat(member.commitOffset(30).isSuccess()).isTrue();
  }

  /** G4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withholdsOnlyTopicOfUnavailableShard(boolean movesCoordinator) {
    var cluster = new GroupCluster(9);
    List<ShardInfo> shards = cluster.getControlLoop().membership().getShardMap().listShards();
    int coordinatorId = cluster.getCoordinator().getId();
    List<Integer> failedIds =
        shards.get(cluster.createTopic("affected", 2).getShardId()).getVoterIdsList().stream()
            .filter(id -> id != coordinatorId)
            .limit(3)
            .toList();
    String healthy =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.createTopic("healthy-" + index, 2))
            .filter(
                topic -> !shards.get(topic.getShardId()).getVoterIdsList().containsAll(failedIds))
            .findFirst()
            .orElseThrow()
            .getName();
    TestMember first = cluster.addMember("affected", healthy);
    first.awaitRangeCount(4);
    assertThat(first.commitOffset(1).isSuccess()).isTrue();

    failedIds.forEach(
        id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
    first.awaitRangeCount(2);
    if (movesCoordinator) {
      GroupSession.Assignment assignment = first.assignment;
      cluster.drainCoordinator();
      assertThat(first.commitOffset(2).isSuccess()).isTrue();
      assertThat(first.assignment).isEqualTo(assignment);
    }
    TestMember second = cluster.addMember("affected", healthy);
    second.awaitRangeCount(1);
    assertThat(List.of(first.commitOffset(2), second.commitOffset(2))).allMatch(Result::isSuccess);
    assertThat(cluster.fetchOffsets(healthy)).containsExactly(2L, 2L);
    assertThat(cluster.fetchTopic("affected"))
        .matches(topic -> topic.hasFailure() && Failures.isRetryable(topic.getFailure()));
    assertThat(
            cluster
                .callMethod(
                    GroupMethods.FETCH_OFFSETS,
                    GroupFetchRequest.newBuilder().setGroup(GroupCluster.GROUP).build())
                .getFailure())
        .matches(Failures::isRetryable);
    assertThat(
            cluster
                .callMethod(
                    GroupMethods.DESCRIBE_GROUP,
                    GroupName.newBuilder().setGroup(GroupCluster.GROUP).build())
                .getValue()
                .getProblemsList())
        .isNotEmpty();
    assertThat(
            cluster
                .callMethod(
                    GroupMethods.DESCRIBE_GROUP, GroupName.newBuilder().setGroup("other").build())
                .getFailure())
        .matches(Failures::isRetryable);

    cluster.brokers.getBrokers().forEach(SimulatedBroker::startIfStopped);
    first.awaitRangeCount(2);
    second.awaitRangeCount(2);
    assertThat(cluster.fetchOffsets("affected")).containsExactly(1L, 1L);
  }

  /** Offsets increase with time, so a stored offset below an acknowledged one is a lost commit. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsAcknowledgedCommitsUnderRandomFaults(long seed) {
    checkCommitsUnderFaults(seed, GroupFaultTest::injectFault);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsAcknowledgedCommitsWhenFaultsInterruptHandovers(long seed) {
    checkCommitsUnderFaults(
        seed,
        (cluster, members) -> {
          endFaults(cluster);
          cluster.runUntil(
              () -> cluster.brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
          SimulatedBroker coordinator = cluster.getCoordinator();
          for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
            broker
                .findMembership()
                .orElseThrow()
                .setLocalState(
                    broker.equals(coordinator) ? BrokerState.DRAINING : BrokerState.ACTIVE);
          }
          cluster.simulator.runFor(cluster.brokers.getSampler().drawDuration(0, 400));
          injectFault(cluster, members);
        });
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsAcknowledgedCommitsWhileShardsSplit(long seed) {
    checkCommitsUnderFaults(
        seed,
        (cluster, members) -> {
          endFaults(cluster);
          cluster.runUntil(
              () -> cluster.brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
          cluster.simulator.runFor(Duration.ofSeconds(3));
          ShardMap shardMap = cluster.brokers.getShardMap();
          for (String name : List.of("clicks", GroupCluster.GROUP)) {
            cluster.admin.splitShard(
                Objects.requireNonNull(shardMap.findShardByHash(TopicNames.hashName(name))),
                _ -> {});
          }
          cluster.simulator.runFor(cluster.brokers.getSampler().drawDuration(1, 400));
          injectFault(cluster, members);
        });
  }

  @Test
  void keepsMembersAndOffsetsThatMoveToChild() {
    var cluster = new GroupCluster(3);
    cluster.createTopic("clicks", 2);
    TestMember member = cluster.addMember("clicks");
    member.awaitRangeCount(2);
    assertThat(member.commitOffset(5).isSuccess()).isTrue();
    GroupSession.Assignment assignment = member.assignment;

    for (String name : List.of("clicks", GroupCluster.GROUP)) {
      ShardInfo child;
      do {
        ShardInfo parent =
            Objects.requireNonNull(
                cluster.brokers.getShardMap().findShardByHash(TopicNames.hashName(name)));

        child = cluster.awaitValue(callback -> cluster.admin.splitShard(parent, callback));
        cluster.simulator.runFor(Duration.ofSeconds(1));
      } while (!ShardIntervals.ownsHash(child, TopicNames.hashName(name)));
    }
    cluster.getCoordinator().getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.fetchOffsets("clicks")).containsExactly(5L, 5L);
    assertThat(member.commitOffset(6).isSuccess()).isTrue();
    assertThat(member.assignment).isEqualTo(assignment);
  }

  private static void checkCommitsUnderFaults(
      long seed, BiConsumer<GroupCluster, List<TestMember>> faultInjector) {
    var cluster = new GroupCluster(seed, 4, "64MiB");
    cluster.createTopic("clicks", 6);
    var members =
        new ArrayList<>(Stream.generate(() -> cluster.addMember("clicks")).limit(3).toList());
    var acknowledgedOffsets = new TreeMap<Integer, Long>();
    for (long step = 1; step <= 120; step++) {
      if (step % 15 == 0) {
        faultInjector.accept(cluster, members);
      }
      cluster.simulator.runFor(cluster.brokers.getSampler().drawDuration(100, 2000));
      TestMember member = cluster.brokers.getSampler().drawElement(members);
      Set<TopicRange> ranges = member.getRanges();
      if (member.commitOffset(step).isSuccess()) {
        for (TopicRange range : ranges) {
          acknowledgedOffsets.put(range.index(), step);
        }
      }
      TopicOffsets stored = cluster.fetchTopic("clicks");
      if (!stored.hasFailure()) {
        acknowledgedOffsets.forEach((index, offset) ->
            assertThat(stored.getOffsetsList())
                .anyMatch(entry -> entry.getRangeIndex() == index && entry.getOffset() >= offset));
      }
    }
    endFaults(cluster);
    cluster.simulator.runFor(Duration.ofSeconds(60));
    assertThat(members)
        .allMatch(
            member -> member.getRanges().size() == 2 && member.commitOffset(1000).isSuccess());
    assertThat(cluster.fetchOffsets("clicks")).hasSize(6).containsOnly(1000L);
    assertThat(cluster.brokers.sumCounters()).containsEntry("group_state_failures", 0L);
  }

  private static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("groups.seeds", 5));
  }

  private static void injectFault(GroupCluster cluster, List<TestMember> members) {
    SimulatedMachine coordinator = cluster.getCoordinator().getMachine();
    endFaults(cluster);
    switch (cluster.simulator.getRandom().nextInt(5)) {
      case 0 -> coordinator.cutPower();
      case 1 -> coordinator.getProcess().setPaused(true);
      case 2 ->
          cluster
              .simulator
              .getNetwork()
              .partitionHosts(
                  List.of(coordinator.getHostName()),
                  cluster.brokers.getBrokers().stream()
                      .map(broker -> broker.getMachine().getHostName())
                      .filter(host -> !host.equals(coordinator.getHostName()))
                      .toList());
      case 3 -> members.removeFirst().machine.killProcess();
      default -> members.removeFirst().session.leaveGroup(() -> {});
    }
    if (members.size() < 3) {
      members.add(cluster.addMember("clicks"));
    }
  }

  private static void endFaults(GroupCluster cluster) {
    cluster.simulator.getNetwork().healPartitions();
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      broker.startIfStopped();
      broker.getMachine().getProcess().setPaused(false);
    }
  }
}
