package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.group.GroupSession;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupMember;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Planned moves of a coordinator, with native members. */
@ParameterizedClass(name = "seed={0}")
@MethodSource("generateSeeds")
class GroupMoveTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster;
  private final List<TestMember> members = new ArrayList<>();

  GroupMoveTest(long seed) {
    cluster = new GroupCluster(seed, 4, "64MiB");
    cluster.createTopic(TOPIC, 4);
  }

  @Test
  void keepsMembersThroughRollingRestart() {
    startGroups(8);
    assertUndisturbed(() -> {
      for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
        broker.stopGracefully();
        commitUntil(() -> !broker.getMachine().isProcessRunning());
        broker.startIfStopped();
        commitUntil(broker::isReady);
        cluster.brokers.getOperator().waitUntilHealthy();
      }
    });
  }

  @Test
  void keepsMembersWhenSeveralBrokersJoinAtOnce() {
    startGroups(60);
    assertUndisturbed(() -> {
      List<SimulatedBroker> added = Stream.generate(cluster.brokers::addBroker).limit(8).toList();
      commitUntil(() -> added.stream().allMatch(SimulatedBroker::isReady));
    });
  }

  @Test
  void completesDrainOnlyAfterHandover() {
    startGroups(20);
    SimulatedBroker broker = cluster.getCoordinator();
    assertUndisturbed(() -> {
      var request =
          ManageBrokerRequest.newBuilder()
              .setBrokerId(broker.getId())
              .setAction(ManageBrokerRequest.Action.DRAIN)
              .build();
      boolean isDrained = false;
      while (!isDrained) {
        isDrained =
            cluster
                .callMethod(OperatorMethods.MANAGE_BROKER, request)
                .getValue()
                .getRemainingWork()
                .isEmpty();
      }
      broker.getMachine().killProcess();
    });
  }

  @Test
  void acceptsResetAsSoonAsInheritedGroupIsEmpty() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(4);
    cluster.drainCoordinator();
    assertThat(cluster.sendCommit(null, TOPIC, 5)).contains(ErrorCode.GROUP_NOT_EMPTY);

    cluster.<Empty>awaitValue(
        callback -> member.session.leaveGroup(() -> callback.accept(Result.DONE)));
    assertThat(cluster.sendCommit(null, TOPIC, 5)).isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(5L);
  }

  @Test
  void expiresSilentMemberOfInheritedGroupAndFreesItsMemory() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(4);
    member.machine.killProcess();
    cluster.drainCoordinator();
    assertThat(cluster.describeGroup().getMembersList()).hasSize(1);

    cluster.simulator.runFor(Duration.ofMinutes(2));
    assertThat(cluster.getCoordinatorMetric("group_memory_bytes")).isZero();
  }

  @Test
  void assignsRangeOnlyAfterItsOwnerReleasesItAtNextCoordinator() {
    TestMember first = cluster.addMember(TOPIC);
    first.awaitRangeCount(4);
    first.isBlocked = true;
    TestMember second = cluster.addMember(TOPIC);
    first.awaitRangeCount(2);
    cluster.drainCoordinator();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(second.getRanges()).isEmpty();

    first.session.confirmAssignment(first.assignment);
    second.awaitRangeCount(2);
    assertThat(second.getRanges()).doesNotContainAnyElementsOf(first.getRanges());
  }

  /** The paused broker returns with an outdated group in its memory. */
  @Test
  void loadsGroupAgainAfterPause() {
    TestMember leaver = cluster.addMember(TOPIC);
    leaver.awaitRangeCount(4);
    SimulatedBroker paused = cluster.getCoordinator();
    paused.getMachine().getProcess().setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(8));
    leaver.session.leaveGroup(() -> {});
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(4);
    member.machine.getProcess().setPaused(true);

    paused.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.describeGroup().getCoordinatorId()).isEqualTo(paused.getId());
    assertThat(cluster.describeGroup().getMembersList())
        .extracting(GroupMember::getMemberId)
        .containsExactly(member.assignment.memberId());
  }

  static LongStream generateSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("groups.seeds", 2));
  }

  private void startGroups(int groupCount) {
    for (int index = 0; index < 2 * groupCount; index++) {
      members.add(cluster.addMember("group-" + index / 2, List.of(TOPIC)));
    }
    cluster.runUntil(() -> members.stream().allMatch(member -> member.getRanges().size() == 2));
  }

  private void assertUndisturbed(Runnable change) {
    List<GroupSession.Assignment> assignments =
        members.stream().map(member -> member.assignment).toList();
    change.run();
    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertThat(members).map(member -> member.assignment).isEqualTo(assignments);
    assertThat(members).allMatch(member -> member.commitOffset(1).isSuccess());
    assertThat(cluster.brokers.sumCounters())
        .containsEntry("group_state_outages", 0L)
        .containsEntry("group_refused_commits", 0L)
        .doesNotContainEntry("group_handovers", 0L);
  }

  private void commitUntil(BooleanSupplier condition) {
    for (int offset = 0; !condition.getAsBoolean(); offset++) {
      assertThat(offset).isLessThan(100_000);
      long startNanos = cluster.simulator.getNanoTime();
      TestMember member = members.get(offset % members.size());
      assertThat(GroupCluster.findError(member.commitOffset(offset))).isEmpty();
      assertThat(Duration.ofNanos(cluster.simulator.getNanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(1));
    }
  }
}
