package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Resets, deletions and other changes that come from outside a group. */
class ExternalCommitTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(5);

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @Test
  void refusesResetAndDeleteUntilMembersOfOldCoordinatorTimeOut() {
    GroupCluster.TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(1);
    member.commitOffset(5);
    member.machine.killProcess();
    cluster.removeStoredMembers();
    cluster.getCoordinator().getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(
            cluster.callMethod(
                GroupMethods.DELETE_GROUP,
                GroupName.newBuilder().setGroup(GroupCluster.GROUP).build()))
        .matches(result -> result.hasErrorCode(ErrorCode.COORDINATOR_LOADING));
    assertThat(cluster.sendCommit(null, TOPIC, 0)).contains(ErrorCode.COORDINATOR_LOADING);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(5L);
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.sendCommit(null, TOPIC, 0)).isEmpty();
  }

  @Test
  void acceptsResetAtOnceIfGroupWasEmptyBeforeMove() {
    GroupCluster.TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(1);
    member.commitOffset(5);
    member.machine.killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(40));
    pauseCoordinator();

    assertThat(cluster.sendCommit(null, TOPIC, 0)).isEmpty();
  }

  @Test
  void refusesDelayedNativeCommitAfterLaterOne() {
    var request =
        GroupCommitRequest.newBuilder()
            .setGroup(GroupCluster.GROUP)
            .addTopics(TopicOffsets.newBuilder().setTopic(TOPIC));
    request.setSendTime(
        cluster.callMethod(GroupMethods.COMMIT_OFFSETS, request.build()).getValue().getSendTime());
    request.getTopicsBuilder(0).addOffsetsBuilder().setOffset(1);
    cluster.sendCommit(null, TOPIC, 2);

    assertThat(
            GroupCluster.findError(
                cluster.callMethod(GroupMethods.COMMIT_OFFSETS, request.build())))
        .contains(ErrorCode.STALE_EPOCH);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesKafkaConnectionOfDelayedCommit(boolean coordinatorMoves) {
    SimulatedBroker oldCoordinator = cluster.getCoordinator();
    SimulatedKafkaClient delayed = cluster.connectKafkaClient();
    delayed.callApi(createCommit(0), 8);
    if (coordinatorMoves) {
      pauseCoordinator();
    }
    // A new coordinator closes the connection of the first attempt.
    for (int attempt = 0; attempt < 2; attempt++) {
      SimulatedKafkaClient retrying = cluster.connectKafkaClient();
      retrying.sendRequest(createCommit(2), 8);
      retrying.awaitResponse();
    }
    oldCoordinator.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    delayed.sendRequest(createCommit(1), 8);
    assertThat(delayed.awaitResponse()).isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOvertakenFirstCommitOfOtherLibrary(boolean coordinatorMoves) {
    SimulatedBroker oldCoordinator = cluster.getCoordinator();
    SimulatedKafkaClient delayed = cluster.connectKafkaClient("librdkafka");
    if (coordinatorMoves) {
      pauseCoordinator();
    }
    assertThat(commitOnNewConnection("librdkafka", 2)).containsExactly(Errors.NONE);
    oldCoordinator.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    delayed.sendRequest(createCommit(1), 8);
    assertThat(delayed.awaitResponse()).isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  /** librdkafka's admin client repeats no commit. */
  @Test
  void acceptsFirstCommitOfOtherLibraryAfterMove() {
    assertThat(commitOnNewConnection("librdkafka", 1)).containsExactly(Errors.NONE);
    pauseCoordinator();
    assertThat(commitOnNewConnection("librdkafka", 2)).containsExactly(Errors.NONE);
  }

  /** aiokafka commits without a member id before it joins again, and retries a retryable error. */
  @Test
  void refusesCommitOfFormerMemberWithErrorThatMakesItJoin() {
    loseMemberAndCoordinator();

    assertThat(commitOnNewConnection("aiokafka", 6)).containsExactly(Errors.UNKNOWN_MEMBER_ID);
  }

  /** A fenced KIP-848 member of Java cannot join again until its {@code commitSync} returns. */
  @Test
  void refusesCommitOfFencedJavaMemberWhileMembersAreAwaited() {
    loseMemberAndCoordinator();

    assertThat(commitAsFencedMember(6)).containsExactly(Errors.UNKNOWN_MEMBER_ID);
    assertThat(commitOnNewConnection(SimulatedKafkaClient.JAVA, 6))
        .containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(5L);
  }

  @Test
  void refusesCommitOfFencedJavaMemberToRecreatedTopic() {
    var member = new ClassicMember(cluster, SimulatedKafkaClient.JAVA, TOPIC, "instance");
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    pauseCoordinator();
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    member.reconnect(SimulatedKafkaClient.JAVA);
    member.leaveGroup();
    cluster.createTopic(TOPIC, 1);
    assertThat(commitOnNewConnection("librdkafka", 1)).containsExactly(Errors.NONE);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(commitAsFencedMember(6)).containsExactly(Errors.UNKNOWN_MEMBER_ID);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionFailedError.class)
  void refusesCommitOfFencedJavaMemberOfEmptyGroup() {
    assertThat(commitAsFencedMember(6)).containsExactly(Errors.UNKNOWN_MEMBER_ID);
  }

  private void loseMemberAndCoordinator() {
    TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(1);
    member.commitOffset(5);
    member.machine.killProcess();
    cluster.removeStoredMembers();
    pauseCoordinator();
  }

  private List<Errors> commitAsFencedMember(long offset) {
    return GroupCluster.listErrors(
        cluster.connectKafkaClient().callApi(createCommit(offset).setMemberId("fenced"), 9));
  }

  private List<Errors> commitOnNewConnection(String softwareName, long offset) {
    return GroupCluster.listErrors(
        cluster.connectKafkaClient(softwareName).callApi(createCommit(offset), 8));
  }

  private void pauseCoordinator() {
    SimulatedBroker coordinator = cluster.getCoordinator();
    coordinator.getMachine().getProcess().setPaused(true);
    cluster.runUntil(() -> !cluster.getCoordinator().equals(coordinator));
    cluster.simulator.runFor(Duration.ofSeconds(3));
  }

  private static OffsetCommitRequestData createCommit(long offset) {
    return GroupCluster.createKafkaCommit(
        TOPIC, new OffsetCommitRequestPartition().setCommittedOffset(offset));
  }
}
