package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.group.GroupSession;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.ReadGroupState;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A member keeps what it was told, even if its coordinator fails right after the response. */
class StoredMembersTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);

  enum Kind {
    CLASSIC,
    STATIC,
    CONNECT,
    KIP_848,
    STATIC_KIP_848,
    NATIVE
  }

  enum Event {
    CRASH,
    DRAIN,
    POWER_LOSS_OF_ALL,
    /** The last coordinator is the last broker to return. */
    STAGGERED_RESTART
  }

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 2);
  }

  @ParameterizedTest(name = "{0} after {1}")
  @MethodSource("generateCases")
  void keepsAssignment(Kind kind, Event event) {
    Runnable verification =
        switch (kind) {
          case CLASSIC -> startConsumer(new ClassicMember(cluster, JAVA, TOPIC));
          case STATIC -> startConsumer(new ClassicMember(cluster, JAVA, TOPIC, "instance"));
          case CONNECT -> startWorker(new byte[0]);
          case KIP_848 -> startKip848Member(null);
          case STATIC_KIP_848 -> startKip848Member("instance");
          case NATIVE -> startNativeMember();
        };

    causeEvent(event);

    verification.run();
  }

  @Test
  void keepsConnectWorkerThroughOutageOfTwoHours() {
    Runnable verification = startWorker(new byte[0]);
    cluster.brokers.getBrokers().forEach(broker -> broker.getMachine().cutPower());
    cluster.simulator.runFor(Duration.ofHours(2));
    startBrokers();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    verification.run();
  }

  /** An operation has at most 3 MiB. */
  @Test
  void keepsGroupThatExceedsOneCommand() {
    Runnable verification = startWorker(new byte[3_500_000]);

    causeEvent(Event.CRASH);

    verification.run();
  }

  @Test
  void writesNothingForSteadyHeartbeatsAndCommits() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(2);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    long writeCount = cluster.getCoordinatorMetric("group_state_writes");

    for (int offset = 0; offset < 20; offset++) {
      assertThat(member.commitOffset(offset).isSuccess()).isTrue();
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.getCoordinatorMetric("group_state_writes"))
        .isPositive()
        .isEqualTo(writeCount);
  }

  /** Nothing asks for the group after the crash, until the new member joins. */
  @ParameterizedTest
  @EnumSource(names = {"CRASH", "POWER_LOSS_OF_ALL"})
  void expiresMemberThatFailedWithItsCoordinator(Event event) {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(2);
    member.machine.killProcess();
    causeEvent(event);
    cluster.simulator.runFor(Duration.ofSeconds(35));

    TestMember next = cluster.addMember(TOPIC);
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(next.getRanges()).hasSize(2);
  }

  /** No coordinator loads or refreshes a marker. */
  @Test
  void expiresOnlyEntryThatNoCoordinatorRefreshes() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 2);
    var key = GroupStateKey.newBuilder().setGroup(GroupCluster.GROUP).build();
    var markerKey = GroupStateKey.newBuilder().setGroup("other").setIsOutageMarker(true).build();
    cluster.submitOperation(
        Operation.newBuilder()
            .setWriteGroupState(
                WriteGroupState.newBuilder().setKey(markerKey).setExpectedEpoch(0)));
    long epoch = readEpoch(key);

    for (int minute = 0; minute <= 60; minute++) {
      assertThat(minute >= 30 || readEpoch(markerKey) > 0).isTrue();
      cluster.simulator.runFor(Duration.ofMinutes(1));
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    assertThat(readEpoch(markerKey)).isZero();
    assertThat(readEpoch(key)).isPositive().isEqualTo(epoch);
  }

  /** The copy was delayed between two brokers, so no client awaits it. */
  @Test
  void refusesDelayedNativeCommitAfterCrash() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(2);
    var sender = member.createSender();
    assertThat(cluster.sendCommit(sender.setSequence(2).build(), TOPIC, 20)).isEmpty();
    causeEvent(Event.CRASH);
    var delayed =
        GroupCommitRequest.newBuilder()
            .setGroup(GroupCluster.GROUP)
            .setMember(sender.setSequence(1));
    delayed.addTopicsBuilder().setTopic(TOPIC).addOffsetsBuilder().setOffset(10);

    Result<GroupOffsetsResponse> result =
        cluster.simulator.awaitResult(
            callback -> cluster.getGroupService().commitOffsets(delayed.build(), callback));

    assertThat(result.hasErrorCode(ErrorCode.STALE_EPOCH)).isTrue();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(20L);
    assertThat(cluster.sendCommit(sender.setSequence(3).build(), TOPIC, 30)).isEmpty();
    assertThat(cluster.callMethod(GroupMethods.COMMIT_OFFSETS, delayed.build()).isFailure())
        .isTrue();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(30L);
  }

  @Test
  void restoresNoMemberWhoseLeaveWasAcknowledged() {
    var leaver = new ClassicMember(cluster, JAVA, TOPIC);
    var stayer = new ClassicMember(cluster, JAVA, TOPIC);
    leaver.client.sendRequest(leaver.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofMillis(100));
    stayer.joinGroup();
    leaver.awaitJoin();
    leaver.syncGroup(ClassicMember.encodeAssignment(TOPIC, 1));

    leaver.leaveGroup();
    causeEvent(Event.CRASH);

    leaver.reconnect(JAVA);
    stayer.reconnect(JAVA);
    assertThat(leaver.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(stayer.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  static Stream<Arguments> generateCases() {
    return Stream.of(Kind.values())
        .flatMap(kind -> Stream.of(Event.values()).map(event -> Arguments.of(kind, event)));
  }

  private Runnable startConsumer(ClassicMember member) {
    assertThat(member.takeRanges(TOPIC, 2)).hasSize(2);
    return () -> {
      member.reconnect(JAVA);
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
      assertThat(member.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
    };
  }

  private Runnable startWorker(byte[] assignment) {
    var worker = new ClassicMember(cluster, JAVA, new byte[0]);
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    assertThat(worker.syncGroup(assignment).errorCode()).isZero();
    return () -> {
      worker.reconnect(JAVA);
      assertThat(worker.sendHeartbeat()).isEqualTo(Errors.NONE);
      assertThat(worker.syncGroup(new byte[0]).assignment()).isEqualTo(assignment);
    };
  }

  private Runnable startKip848Member(@Nullable String instanceId) {
    var heartbeat =
        GroupRequests.createJoin()
            .setInstanceId(instanceId)
            .setSubscribedTopicNames(List.of(TOPIC));
    ConsumerGroupHeartbeatResponseData response = sendHeartbeat(heartbeat);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    response = sendHeartbeat(heartbeat.setMemberEpoch(response.memberEpoch()));
    var assignment = response.assignment();
    assertThat(assignment.topicPartitions().getFirst().partitions()).hasSize(2);
    heartbeat.setMemberEpoch(response.memberEpoch());
    return () -> {
      ConsumerGroupHeartbeatResponseData next = sendHeartbeat(heartbeat);
      assertThat(next.memberEpoch()).isEqualTo(heartbeat.memberEpoch());
      assertThat(next.assignment()).isEqualTo(assignment);
    };
  }

  private Runnable startNativeMember() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(2);
    GroupSession.Assignment assignment = member.assignment;
    return () -> {
      cluster.simulator.runFor(Duration.ofSeconds(35));
      assertThat(member.assignment).isEqualTo(assignment);
      assertThat(GroupCluster.findError(member.commitOffset(1))).isEmpty();
    };
  }

  private ConsumerGroupHeartbeatResponseData sendHeartbeat(
      ConsumerGroupHeartbeatRequestData request) {
    var response =
        (ConsumerGroupHeartbeatResponseData) cluster.connectKafkaClient().callApi(request, 1);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response;
  }

  private long readEpoch(GroupStateKey key) {
    var read = Operation.newBuilder().setReadGroupState(ReadGroupState.newBuilder().setKey(key));
    return cluster.submitOperation(read).getGroupState().getEpoch();
  }

  private void causeEvent(Event event) {
    SimulatedBroker coordinator = cluster.getCoordinator();
    List<SimulatedBroker> brokers = cluster.brokers.getBrokers();
    switch (event) {
      case CRASH -> coordinator.getMachine().cutPower();
      case DRAIN -> cluster.drainCoordinator();
      case POWER_LOSS_OF_ALL, STAGGERED_RESTART -> {
        brokers.forEach(broker -> broker.getMachine().cutPower());
        if (event == Event.STAGGERED_RESTART) {
          brokers.stream()
              .filter(broker -> !broker.equals(coordinator))
              .forEach(SimulatedBroker::startIfStopped);
          cluster.simulator.runFor(Duration.ofSeconds(15));
        }
        startBrokers();
      }
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));
  }

  private void startBrokers() {
    List<SimulatedBroker> brokers = cluster.brokers.getBrokers();
    brokers.forEach(SimulatedBroker::startIfStopped);
    cluster.runUntil(() -> brokers.stream().allMatch(SimulatedBroker::isReady));
  }
}
