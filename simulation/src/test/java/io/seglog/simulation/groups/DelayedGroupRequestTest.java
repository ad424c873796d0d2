package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static io.seglog.simulation.groups.GroupCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Environment;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A request on an abandoned connection arrives late, and the close of the connection never does.
 */
class DelayedGroupRequestTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster = new GroupCluster(3);
  private final Environment clientEnvironment = cluster.simulator.createEnvironment("unnamed");

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka", "sarama"})
  void refusesMemberCommitOfEarlierConnection(String library) {
    var member = new ClassicMember(cluster, library, TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedKafkaClient delayed = member.reconnect(library);
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);

    deliverRequest(delayed, member.createCommit(TOPIC, 5), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "sarama"})
  void refusesMemberCommitThatPrecedesOneOnAnotherCoordinator(String library) {
    var member = new ClassicMember(cluster, library, TOPIC);
    member.takeRanges(TOPIC, 1);
    member.commitOffset(TOPIC, 1);
    SimulatedBroker first = cluster.drainCoordinator();
    SimulatedKafkaClient delayed = member.reconnect(library);
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);
    cluster.setState(first, BrokerState.ACTIVE);

    deliverRequest(delayed, member.createCommit(TOPIC, 5), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
    member.reconnect(library);
    assertThat(member.commitOffset(TOPIC, 11)).isEqualTo(Errors.NONE);
  }

  /** sarama also fetches on a connection, so that can precede its first commit by any time. */
  @Test
  void refusesFirstCommitOfConnectionAfterGroupMovedAwayAndBack() {
    var member = new ClassicMember(cluster, "sarama", TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedKafkaClient idle = cluster.connectKafkaClient("sarama");
    SimulatedBroker first = cluster.drainCoordinator();
    SimulatedKafkaClient delayed = member.reconnect("sarama");
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);
    cluster.setState(first, BrokerState.ACTIVE);

    deliverRequest(delayed, member.createCommit(TOPIC, 5), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
    member.client = idle;
    assertThat(member.commitOffset(TOPIC, 11)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(member.commitOffset(TOPIC, 11)).isEqualTo(Errors.NONE);
  }

  /** sarama 1.30 to 1.45 can send a request before its name, and then gets a gateway. */
  @Test
  void refusesGatewayCommitThatPrecedesDirectOneAndMove() {
    var member = new ClassicMember(cluster, "sarama", TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedKafkaClient delayed = connectWithoutName(findOtherBroker());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    member.reconnect("sarama");
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);
    cluster.drainCoordinator();

    deliverRequest(delayed, member.createCommit(TOPIC, 5), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  /** The kernel of the paused broker takes the connection and its commit. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesMemberCommitThatWaitedInPausedBroker(boolean isCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedBroker paused = isCoordinator ? cluster.getCoordinator() : findOtherBroker();
    paused.getMachine().getProcess().setPaused(true);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    connectWithoutName(paused).sendRequest(member.createCommit(TOPIC, 10), 8);
    cluster.simulator.runFor(Duration.ofSeconds(15));
    member.client = connectWithoutName(cluster.getCoordinator());
    assertThat(member.commitOffset(TOPIC, 100)).isEqualTo(Errors.NONE);

    paused.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(100L);
    member.client = connectWithoutName(paused);
    assertThat(member.commitOffset(TOPIC, 101)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesMemberCommitThatIsFirstRequestOfEarlierConnection() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedKafkaClient delayed = connectWithoutName(findOtherBroker());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    member.client = connectWithoutName(findOtherBroker());
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);

    deliverRequest(delayed, member.createCommit(TOPIC, 5), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @Test
  @ExpectedToFail("it equals the commit of a member that has reconnected to commit a lower offset")
  void refusesMemberCommitThatProxyDelaysWithItsConnection() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    OffsetCommitRequestData delayed = member.createCommit(TOPIC, 5);
    assertThat(member.commitOffset(TOPIC, 10)).isEqualTo(Errors.NONE);

    deliverRequest(connectWithoutName(cluster.getCoordinator()), delayed, 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @Test
  void keepsLastOfMemberCommitsThatWaitedInOnePause() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    SimulatedBroker gateway = findOtherBroker();
    gateway.getMachine().getProcess().setPaused(true);
    for (int offset = 1; offset <= 8; offset++) {
      connectWithoutName(gateway).sendRequest(member.createCommit(TOPIC, offset), 8);
      cluster.simulator.runFor(Duration.ofMillis(250));
    }

    gateway.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(8L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOffsetDeletionInTopicOfPattern(boolean isAfterMove) {
    cluster.createTopic("clicks-2", 1);
    cluster.sendCommit(null, "clicks-2", 5);
    cluster
        .connectKafkaClient()
        .callApi(GroupRequests.createJoin().setSubscribedTopicRegex("clicks-.*"), 1);
    cluster.simulator.runFor(Duration.ofSeconds(2));
    if (isAfterMove) {
      cluster.drainCoordinator();
    } else {
      cluster.createTopic("clicks-3", 1);
    }

    var response =
        (OffsetDeleteResponseData)
            cluster
                .connectKafkaClient()
                .callApi(
                    GroupRequests.createOffsetDeletion(isAfterMove ? "clicks-2" : "clicks-3"), 0);

    assertThat(response.topics())
        .flatMap(topic -> topic.partitions())
        .map(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(Errors.GROUP_SUBSCRIBED_TO_TOPIC);
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka"})
  void refusesOvertakenResetAfterGroupWasIdle(String library) {
    SimulatedKafkaClient delayed = cluster.connectKafkaClient(library);
    SimulatedKafkaClient current = cluster.connectKafkaClient(library);
    current.callApi(createReset(2), 8);
    cluster.simulator.runFor(Duration.ofSeconds(80));

    deliverRequest(delayed, createReset(1), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
    assertThat(GroupCluster.listErrors(current.callApi(createReset(3), 8)))
        .containsExactly(Errors.NONE);
  }

  @Test
  void keepsSubscriptionThatFollowsDelayedJoin() {
    SimulatedKafkaClient delayed = cluster.connectKafkaClient();
    cluster
        .connectKafkaClient()
        .callApi(GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC)), 1);

    deliverRequest(
        delayed, GroupRequests.createJoin().setSubscribedTopicNames(List.of("views")), 1);

    assertThat(cluster.describeConsumerGroup().members())
        .flatMap(member -> member.subscribedTopicNames())
        .containsExactly(TOPIC);
  }

  @Test
  void keepsStaticMemberThatFollowsDelayedJoin() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    JoinGroupRequestData join = member.createJoin().setMemberId("").setGroupInstanceId("instance");
    SimulatedKafkaClient delayed = member.reconnect(JAVA);
    var joined = (JoinGroupResponseData) member.client.callApi(join, 5);

    deliverRequest(delayed, join, 5);

    assertThat(cluster.describeGroup().getMembersList())
        .map(described -> described.getMemberId())
        .containsExactly(joined.memberId());
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka"})
  void refusesRepeatedResetInRecreatedTopic(String library) {
    SimulatedKafkaClient delayed = cluster.connectKafkaClient(library);
    cluster.connectKafkaClient(library).callApi(createReset(100), 8);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    deliverRequest(delayed, createReset(100), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  @Test
  void refusesResetThatPrecedesOneOnOlderConnection() {
    SimulatedKafkaClient other = cluster.connectKafkaClient();
    SimulatedKafkaClient delayed = cluster.connectKafkaClient();
    other.callApi(createReset(2), 8);

    deliverRequest(delayed, createReset(1), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @Test
  void refusesResetThatPrecedesMemberCommit() {
    checkResetAfterMemberCommit(JAVA);
  }

  @Test
  @ExpectedToFail("the request cannot be told from a new one of a client that does not retry")
  void refusesTimedOutLibrdkafkaResetThatPrecedesMemberCommit() {
    checkResetAfterMemberCommit("librdkafka");
  }

  /** The members commit on another coordinator while the requests wait in the paused one. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void keepsCommitsThatFollowRequestToPausedCoordinator(boolean isDeletion, boolean isConnected) {
    commitAsMember(1);
    SimulatedBroker coordinator = cluster.getCoordinator();
    SimulatedKafkaClient connected = cluster.connectKafkaClient("librdkafka");
    coordinator.getMachine().getProcess().setPaused(true);
    SimulatedKafkaClient delayed =
        isConnected
            ? connected
            : new SimulatedKafkaClient(
                cluster.brokers, cluster.simulator.createEnvironment("late"), coordinator);
    if (isDeletion) {
      delayed.sendRequest(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), 2);
    } else {
      delayed.sendRequest(createReset(2), 8);
    }
    cluster.simulator.runFor(Duration.ofSeconds(20));
    commitAsMember(10);
    cluster.simulator.runFor(Duration.ofSeconds(2));

    coordinator.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka"})
  void keepsCommitsThatFollowRepeatedKafkaDeletion(String library) {
    commitAsMember(1);
    SimulatedKafkaClient delayed = cluster.connectKafkaClient(library);
    assertThat(deleteGroup(cluster.connectKafkaClient(library))).isEqualTo(Errors.NONE);
    commitAsMember(10);

    Errors lateError = deleteGroup(delayed);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
    assertThat(lateError).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(deleteGroup(cluster.connectKafkaClient(library))).isEqualTo(Errors.NONE);
    assertThat(deleteGroup(cluster.connectKafkaClient(library)))
        .isEqualTo(Errors.GROUP_ID_NOT_FOUND);
  }

  @Test
  void acceptsChangesOnOldConnectionOfLibraryWithoutRetries() {
    SimulatedKafkaClient admin = cluster.connectKafkaClient("librdkafka");
    admin.callApi(createReset(1), 8);
    commitAsMember(10);
    assertThat(GroupCluster.listErrors(admin.callApi(createReset(2), 8)))
        .containsExactly(Errors.NONE);
    cluster.connectKafkaClient("librdkafka").callApi(createReset(3), 8);

    assertThat(deleteGroup(admin)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  @Test
  void deletesOffsetOnOldConnectionOfLibraryWithoutRetries() {
    SimulatedKafkaClient admin = cluster.connectKafkaClient("librdkafka");
    SimulatedKafkaClient delayed = cluster.connectKafkaClient("librdkafka");
    cluster.connectKafkaClient("librdkafka").callApi(createReset(2), 8);

    deliverRequest(admin, GroupRequests.createOffsetDeletion(TOPIC), 0);
    deliverRequest(delayed, createReset(1), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {JAVA, "librdkafka"})
  void keepsResetThatFollowsRepeatedOffsetDeletion(String library) {
    cluster.connectKafkaClient(library).callApi(createReset(1), 8);
    SimulatedKafkaClient delayed = cluster.connectKafkaClient(library);
    cluster.connectKafkaClient(library).callApi(GroupRequests.createOffsetDeletion(TOPIC), 0);
    cluster.connectKafkaClient(library).callApi(createReset(2), 8);

    deliverRequest(delayed, GroupRequests.createOffsetDeletion(TOPIC), 0);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);
  }

  @Test
  void keepsGroupThatAnotherCoordinatorDeletedFromDelayedReset() {
    SimulatedKafkaClient delayed = cluster.connectKafkaClient();
    SimulatedBroker first = cluster.drainCoordinator();
    cluster.connectKafkaClient().callApi(createReset(1), 8);
    assertThat(deleteGroup(cluster.connectKafkaClient())).isEqualTo(Errors.NONE);
    cluster.setState(first, BrokerState.ACTIVE);

    deliverRequest(delayed, createReset(1), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).isEmpty();
  }

  @Test
  void describesGroupAsRebalancingWhileMembersMayReturn() {
    GroupCluster.TestMember member = cluster.addMember(TOPIC);
    member.awaitRangeCount(1);
    member.commitOffset(5);
    member.machine.killProcess();
    cluster.removeStoredMembers();
    cluster.getCoordinator().getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(listDescribedStates()).containsOnly("PreparingRebalance");
    cluster.simulator.runFor(Duration.ofSeconds(50));
    assertThat(listDescribedStates()).containsOnly("Empty");
  }

  @Test
  void refusesOffsetDeletionOfAbsentGroup() {
    var response =
        (OffsetDeleteResponseData)
            cluster.connectKafkaClient().callApi(GroupRequests.createOffsetDeletion(TOPIC), 0);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
  }

  private List<String> listDescribedStates() {
    var response =
        (DescribeGroupsResponseData)
            cluster
                .connectKafkaClient()
                .callApi(new DescribeGroupsRequestData().setGroups(List.of(GROUP)), 5);
    return List.of(
        response.groups().getFirst().groupState(), cluster.describeGroup().getSummary().getState());
  }

  private void checkResetAfterMemberCommit(String library) {
    SimulatedKafkaClient delayed = cluster.connectKafkaClient(library);
    commitAsMember(10);

    deliverRequest(delayed, createReset(1), 8);

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  private SimulatedBroker findOtherBroker() {
    return cluster.brokers.getBrokers().stream()
        .filter(broker -> !broker.equals(cluster.getCoordinator()))
        .findFirst()
        .orElseThrow();
  }

  private SimulatedKafkaClient connectWithoutName(SimulatedBroker broker) {
    return new SimulatedKafkaClient(cluster.brokers, clientEnvironment, broker);
  }

  private void commitAsMember(long offset) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    assertThat(member.commitOffset(TOPIC, offset)).isEqualTo(Errors.NONE);
    member.leaveGroup();
  }

  private static void deliverRequest(SimulatedKafkaClient client, ApiMessage request, int version) {
    client.sendRequest(request, version);
    client.awaitResponse();
  }

  private static Errors deleteGroup(SimulatedKafkaClient client) {
    var response =
        (DeleteGroupsResponseData)
            client.callApi(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)), 2);
    return Errors.forCode(response.results().find(GROUP).errorCode());
  }

  private static OffsetCommitRequestData createReset(long offset) {
    return GroupCluster.createKafkaCommit(
        TOPIC, new OffsetCommitRequestPartition().setCommittedOffset(offset));
  }
}
