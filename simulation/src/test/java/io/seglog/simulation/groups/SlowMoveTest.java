package io.seglog.simulation.groups;

import static io.seglog.simulation.groups.GroupCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.group.GroupSession;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.GroupMember;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group returns to its first coordinator, and the request to load it or its response is late or
 * lost.
 */
class SlowMoveTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(4);
  private final SimulatedNetwork network = cluster.simulator.getNetwork();
  private final List<TestMember> members;
  private final List<GroupSession.Assignment> assignments;
  private final SimulatedBroker receiver;
  private final SimulatedBroker holder;

  SlowMoveTest() {
    cluster.createTopic(TOPIC, 4);
    members = List.of(cluster.addMember(TOPIC), cluster.addMember(TOPIC));
    members.forEach(member -> member.awaitRangeCount(2));
    assignments = members.stream().map(member -> member.assignment).toList();
    receiver = cluster.drainCoordinator();
    holder = cluster.getCoordinator();
    cluster.runUntil(() -> holdsGroup(holder));
    receiver.findMembership().orElseThrow().setLocalState(BrokerState.ACTIVE);
  }

  @Test
  void keepsMembersIfConnectionsAreReset() {
    awaitRelease();
    network.resetConnections(getHostName(receiver), 1);

    assertMembersKept();
  }

  @ParameterizedTest
  @ValueSource(ints = {4500, 10_000, 25_000})
  void keepsMembersIfHolderCannotSend(int delayMillis) {
    blockLink(holder, receiver, Duration.ofMillis(delayMillis));

    assertMembersKept();
  }

  @ParameterizedTest
  @ValueSource(ints = {4500, 10_000})
  void keepsMembersIfReceiverCannotSend(int delayMillis) {
    blockLink(receiver, holder, Duration.ofMillis(delayMillis));

    assertMembersKept();
  }

  @Test
  void restoresOnlyLatestMembersOnRestartedReceiver() {
    cluster.runUntil(() -> holdsGroup(receiver));
    TestMember survivor = members.getFirst();
    members.getLast().session.leaveGroup(() -> {});
    survivor.awaitRangeCount(4);
    survivor.machine.getProcess().setPaused(true);
    receiver.restartProcess();
    cluster.runUntil(receiver::isReady);

    assertThat(cluster.describeGroup().getMembersList())
        .extracting(GroupMember::getMemberId)
        .containsExactly(survivor.assignment.memberId());
  }

  @Test
  void keepsMembersIfReceiverIsPausedUntilDeclaredDead() {
    awaitRelease();
    receiver.getMachine().getProcess().setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    receiver.getMachine().getProcess().setPaused(false);

    assertMembersKept();
  }

  private void awaitRelease() {
    cluster.runUntil(() -> !holdsGroup(holder));
  }

  private void blockLink(SimulatedBroker source, SimulatedBroker destination, Duration duration) {
    network.blockLink(getHostName(source), getHostName(destination));
    cluster.simulator.runFor(duration);
    network.healPartitions();
  }

  private void assertMembersKept() {
    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertThat(members).map(member -> member.assignment).isEqualTo(assignments);
    assertThat(members).allMatch(member -> member.commitOffset(1).isSuccess());
    assertThat(holdsGroup(receiver)).isTrue();
    assertThat(holdsGroup(holder)).isFalse();
  }

  private static String getHostName(SimulatedBroker broker) {
    return broker.getMachine().getHostName();
  }

  private static boolean holdsGroup(SimulatedBroker broker) {
    return broker
        .findInstance()
        .orElseThrow()
        .controlLoop()
        .groups()
        .getLocalCoordinator()
        .holdsGroup(GROUP);
  }
}
