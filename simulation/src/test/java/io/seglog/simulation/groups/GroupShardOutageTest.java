package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.group.GroupSession;
import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard of the group's name loses its quorum, and that of its topic does not (G4). */
class GroupShardOutageTest {
  private final GroupCluster cluster = new GroupCluster(1, 15, "64MiB");
  private final List<ShardInfo> shards =
      cluster.getControlLoop().membership().getShardMap().listShards();
  private final ShardInfo groupShard = findShard(/* isOutageMarker= */ false);
  private final ShardInfo markerShard = findShard(/* isOutageMarker= */ true);
  private final String topic =
      IntStream.range(0, 100)
          .mapToObj(index -> cluster.createTopic("topic-" + index, 4))
          .filter(info -> info.getShardId() != groupShard.getShardId())
          .filter(info -> info.getShardId() != markerShard.getShardId())
          .findFirst()
          .orElseThrow()
          .getName();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebalancesDuringOutageAndStoresMembersAfterIt(boolean startsDuringOutage) {
    if (startsDuringOutage) {
      stopShard(groupShard);
    }
    TestMember first = cluster.addMember(topic);
    first.awaitRangeCount(4);
    if (!startsDuringOutage) {
      stopShard(groupShard);
    }
    long startNanos = cluster.simulator.getNanoTime();
    TestMember second = cluster.addMember(topic);
    second.awaitRangeCount(2);
    assertThat(cluster.simulator.getNanoTime() - startNanos)
        .isLessThan(Duration.ofSeconds(6).toNanos());
    assertThat(GroupCluster.findError(second.commitOffset(1))).isEmpty();

    startBrokers();
    List<GroupSession.Assignment> assignments = List.of(first.assignment, second.assignment);
    crashCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(35));

    assertThat(List.of(first.assignment, second.assignment)).isEqualTo(assignments);
    assertThat(GroupCluster.findError(first.commitOffset(2))).isEmpty();
  }

  @Test
  void continuesOnNextCoordinatorAfterCrashDuringOutage() {
    TestMember member = cluster.addMember(topic);
    member.awaitRangeCount(4);
    String oldMemberId = member.assignment.memberId();
    stopShard(groupShard);

    cluster.getCoordinator().restartProcess();

    cluster.runUntil(
        () -> !member.assignment.memberId().equals(oldMemberId) && member.getRanges().size() == 4);
    assertThat(GroupCluster.findError(member.commitOffset(1))).isEmpty();
  }

  /** The second member is in no entry, and the next coordinator has to store it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsMembersInDrainWithoutEntry(boolean isShardDown) {
    TestMember first = cluster.addMember(topic);
    first.awaitRangeCount(4);
    if (isShardDown) {
      stopShard(groupShard);
    }
    TestMember second = cluster.addMember(topic);
    second.awaitRangeCount(2);
    List<GroupSession.Assignment> assignments = List.of(first.assignment, second.assignment);
    if (!isShardDown) {
      cluster.removeStoredMembers();
    }

    cluster.drainCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(GroupCluster.findError(second.commitOffset(1))).isEmpty();
    startBrokers();
    crashCoordinator();

    assertThat(GroupCluster.findError(first.commitOffset(2))).isEmpty();
    assertThat(List.of(first.assignment, second.assignment)).isEqualTo(assignments);
  }

  @Test
  void keepsMemberWhenCoordinatorReturnsDuringOutage() {
    SimulatedBroker next = cluster.drainCoordinator();
    var member = new ClassicMember(cluster, JAVA, topic);
    member.takeRanges(topic, 4);
    stopShard(groupShard);

    cluster.setState(next, BrokerState.ACTIVE);
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(member.commitOffset(topic, 1)).isEqualTo(Errors.NOT_COORDINATOR);
    member.reconnect(JAVA);
    assertThat(member.commitOffset(topic, 1)).isEqualTo(Errors.NONE);

    startBrokers();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsEvictedMemberOnActiveHolderUntilNextCoordinatorCanLoadIt() {
    SimulatedBroker next = cluster.drainCoordinator();
    var member = new ClassicMember(cluster, JAVA, topic);
    member.takeRanges(topic, 4);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.removeStoredMembers();

    cluster.setState(next, BrokerState.ACTIVE);
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(member.commitOffset(topic, 1)).isEqualTo(Errors.NONE);

    cluster.simulator.runFor(Duration.ofMinutes(5));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    member.reconnect(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** A load that succeeds without the group would make its members join again. */
  @Test
  void keepsMemberIfVotersOfItsShardStartLast() {
    var member = new ClassicMember(cluster, JAVA, topic);
    member.takeRanges(topic, 4);
    SimulatedBroker coordinator = cluster.getCoordinator();
    var brokers = new ArrayList<>(cluster.brokers.getBrokers());
    brokers.sort(
        Comparator.comparing(broker -> groupShard.getVoterIdsList().contains(broker.getId())));
    brokers.forEach(broker -> broker.getMachine().cutPower());
    coordinator.startIfStopped();

    var results = new ArrayList<Result<Optional<HostedGroup>>>();
    for (SimulatedBroker broker : brokers) {
      broker.startIfStopped();
      cluster.simulator.runFor(Duration.ofSeconds(7));
      GroupService groups = coordinator.findInstance().orElseThrow().controlLoop().groups();
      groups
          .getEventLoop()
          .execute(() -> groups.getLocalCoordinator().findGroup(GroupCluster.GROUP, results::add));
    }

    assertThat(results)
        .isNotEmpty()
        .allMatch(result -> result.isFailure() || result.getValue().isPresent());
    member.reconnect(JAVA);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** The entry still has the member when the reset arrives. */
  @Test
  void restoresNoMemberThatWouldOverwriteAcknowledgedReset() {
    var leaver = new ClassicMember(cluster, JAVA, topic);
    leaver.takeRanges(topic, 4);
    stopShard(groupShard);
    leaver.client.sendRequest(leaver.createLeave(), 4);
    cluster.simulator.runFor(Duration.ofMillis(100));
    assertThat(cluster.sendCommit(null, topic, 20)).isEmpty();

    cluster.getCoordinator().getMachine().killProcess();
    startBrokers();

    leaver.reconnect(JAVA);
    assertThat(leaver.commitOffset(topic, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(cluster.fetchOffsets(topic)).containsExactly(20L);
  }

  /** Without the marker, only the topic's shard knows that the stored member has left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresNoMemberThatLeftDuringOutage(boolean isMarkerShardDown) {
    List<ShardInfo> stoppedShards =
        isMarkerShardDown ? List.of(groupShard, markerShard) : List.of(groupShard);
    // A shard that has the voters of a stopped one cannot keep its quorum.
    List<ShardInfo> sparedShards =
        shards.stream()
            .filter(shard -> !stoppedShards.contains(shard))
            .filter(shard -> findVictimIds(stoppedShards, List.of(shard)).isPresent())
            .toList();
    assertThat(sparedShards.contains(markerShard)).isEqualTo(!isMarkerShardDown);
    String sparedTopic =
        IntStream.range(0, 100)
            .mapToObj(index -> cluster.createTopic("spared-" + index, 4))
            .filter(info -> info.getShardId() != markerShard.getShardId())
            .filter(info -> sparedShards.contains(shards.get(info.getShardId())))
            .findFirst()
            .orElseThrow()
            .getName();
    var leaver = new ClassicMember(cluster, JAVA, sparedTopic);
    leaver.takeRanges(sparedTopic, 4);
    stopShards(stoppedShards, sparedShards);
    leaver.leaveGroup();
    var owner = new ClassicMember(cluster, JAVA, sparedTopic);
    owner.takeRanges(sparedTopic, 4);
    assertThat(owner.commitOffset(sparedTopic, 20)).isEqualTo(Errors.NONE);

    cluster.getCoordinator().getMachine().killProcess();
    startBrokers();

    leaver.reconnect(JAVA);
    assertThat(leaver.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(leaver.commitOffset(sparedTopic, 10)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(cluster.fetchOffsets(sparedTopic)).containsExactly(20L);
  }

  /** A group without topics has only the marker. */
  @Test
  void restoresNoConnectWorkerThatLeftDuringOutage() {
    var worker = new ClassicMember(cluster, JAVA, new byte[0]);
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    worker.syncGroup(new byte[0]);
    stopShard(groupShard);
    worker.leaveGroup();

    cluster.getCoordinator().getMachine().killProcess();
    startBrokers();

    worker.reconnect(JAVA);
    assertThat(worker.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  /**
   * Members join and leave while the group's shard and its coordinators fail at random. A member
   * that has left keeps trying to commit. Offsets increase with time, so a stored offset below an
   * acknowledged one is an overwritten commit.
   */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void acceptsNoCommitOfDepartedMemberUnderRandomFaults(long seed) {
    var random = new Random(seed);
    var members = new ArrayList<>(List.of(cluster.addMember(topic), cluster.addMember(topic)));
    var departedSenders = new ArrayList<CommittingMember>();
    for (int step = 1; step <= 25; step++) {
      switch (random.nextInt(6)) {
        case 0 -> {
          startBrokers();
          stopShard(groupShard);
        }
        case 1 -> {
          cluster.getCoordinator().getMachine().cutPower();
          startBrokers();
        }
        case 2 -> {
          SimulatedBroker drained = cluster.drainCoordinator();
          cluster.simulator.runFor(Duration.ofMillis(random.nextInt(8000)));
          drained.findMembership().orElseThrow().setLocalState(BrokerState.ACTIVE);
        }
        default -> {
          TestMember leaver = members.removeFirst();
          cluster.runUntil(() -> !leaver.getRanges().isEmpty());
          var sender = leaver.createSender().setSequence(Long.MAX_VALUE);
          leaver.session.leaveGroup(() -> {});
          members.add(cluster.addMember(topic));
          cluster.runUntil(
              () -> members.stream().allMatch(member -> member.getRanges().size() == 2));
          departedSenders.add(sender.build());
        }
      }
      cluster.simulator.runFor(Duration.ofMillis(random.nextInt(3000)));
      departedSenders.forEach(
          sender -> assertThat(cluster.sendCommit(sender, topic, 0)).isPresent());
      var committedRanges = new ArrayList<Object>();
      for (TestMember member : members) {
        Set<?> ranges = member.getRanges();
        if (GroupCluster.findError(member.commitOffset(step)).isEmpty()) {
          committedRanges.addAll(ranges);
        }
      }
      assertThat(committedRanges).doesNotHaveDuplicates();
    }
    startBrokers();
    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertThat(members).allMatch(member -> member.commitOffset(1000).isSuccess());
    assertThat(cluster.fetchOffsets(topic)).hasSize(4).containsOnly(1000L);
    assertThat(cluster.brokers.sumCounters()).containsEntry("group_state_failures", 0L);
  }

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("groups.seeds", 2));
  }

  private ShardInfo findShard(boolean isOutageMarker) {
    var key =
        GroupStateKey.newBuilder().setGroup(GroupCluster.GROUP).setIsOutageMarker(isOutageMarker);
    return shards.get(
        cluster.getControlLoop().router().getShardId(Operations.getNameHash(key.build())));
  }

  private void stopShard(ShardInfo shard) {
    stopShards(List.of(shard), shards);
  }

  private void stopShards(List<ShardInfo> stoppedShards, List<ShardInfo> sparedShards) {
    findVictimIds(stoppedShards, sparedShards)
        .orElseThrow()
        .forEach(id -> cluster.brokers.findBroker(id).orElseThrow().getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofSeconds(20));
  }

  /**
   * Returns brokers whose loss ends the quorums of {@code stoppedShards}, and of none of the other
   * {@code sparedShards}. They include neither the coordinator nor a drained broker.
   */
  private Optional<Set<Integer>> findVictimIds(
      List<ShardInfo> stoppedShards, List<ShardInfo> sparedShards) {
    var random = new Random(1);
    var sparedIds = new HashSet<>(Set.of(cluster.getCoordinator().getId()));
    cluster.getControlLoop().membership().listMembers().stream()
        .filter(member -> member.state() == BrokerState.DRAINING)
        .forEach(member -> sparedIds.add(member.getBrokerId()));
    return Stream.<Set<Integer>>generate(
            () -> {
              var brokerIds = new HashSet<Integer>();
              for (ShardInfo shard : stoppedShards) {
                var voterIds = new ArrayList<>(shard.getVoterIdsList());
                Collections.shuffle(voterIds, random);
                brokerIds.addAll(voterIds.subList(0, 3));
              }
              return brokerIds;
            })
        .limit(1000)
        .filter(brokerIds -> Collections.disjoint(brokerIds, sparedIds))
        .filter(brokerIds ->
            sparedShards.stream()
                .filter(shard -> !stoppedShards.contains(shard))
                .allMatch(shard ->
                    shard.getVoterIdsList().stream().filter(brokerIds::contains).count() < 3))
        .findFirst();
  }

  private void startBrokers() {
    List<SimulatedBroker> brokers = cluster.brokers.getBrokers();
    brokers.forEach(SimulatedBroker::startIfStopped);
    cluster.runUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
    cluster.simulator.runFor(Duration.ofSeconds(10));
  }

  private void crashCoordinator() {
    cluster.getCoordinator().getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));
  }
}
