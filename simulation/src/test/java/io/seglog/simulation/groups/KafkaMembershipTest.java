package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.seglog.groups.coordinator.ClassicMembership;
import io.seglog.groups.coordinator.GroupCoordinator;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes Kafka's membership requests directly to the coordinator. */
class KafkaMembershipTest {
  private static final String GROUP = GroupCluster.GROUP;
  private static final MemberClient CLIENT = new MemberClient("test", "192.0.2.1", 5);

  private final GroupCluster cluster = new GroupCluster(3);
  private final ControlLoop coordinator =
      cluster.getCoordinator().findInstance().orElseThrow().controlLoop();
  private HostedGroup group = cluster.acquireGroup();
  private ClassicMembership classic = group.getClassicMembership();

  @Test
  void removesUnassignableTopicFromClassicAssignmentUntilItIsAvailable() {
    cluster.createTopic("clicks", 1);
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    var clicks = new TopicPartition("clicks", 0);
    SyncGroupRequestData sync = createSync(member, clicks, new TopicPartition("views", 0));

    SyncGroupResponseData response =
        cluster.simulator.awaitResult(callback -> classic.syncGroup(CLIENT, sync, callback));
    assertThat(
            ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
                .partitions())
        .containsExactly(clicks);
    assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);

    cluster.createTopic("views", 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(sendHeartbeat(member)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** A conversion forgets the classic members' ranges of a topic that is still loading. */
  @Test
  void releasesNoClassicAssignmentThatConversionHasForgotten() {
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    // The group is convertible only after an assignment that omits the missing topics.
    classic.syncGroup(CLIENT, createSync(member, new TopicPartition("clicks", 0)), _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.createTopic("clicks", 2);
    SyncGroupResponseData response =
        cluster.simulator.awaitResult(callback -> {
          classic.syncGroup(
              CLIENT,
              createSync(member, new TopicPartition("clicks", 0), new TopicPartition("clicks", 1)),
              callback);
          joinConsumerGroup("converter");
        });
    joinConsumerGroup("converter");

    assertThat(group.getStateMachine().describeConsumerGroup().members())
        .filteredOn(described -> described.memberId().equals("converter"))
        .flatMap(described -> described.assignment().topicPartitions())
        .isNotEmpty();
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** The conversion to KIP-848 forgets the assignments of topics that are not assignable yet. */
  @Test
  void delaysConversionWhileClassicMemberOwnsUnassignableTopic() {
    cluster.createTopic("clicks", 1);
    classic.syncGroup(
        CLIENT, createSync(joinGroup(reserveMemberId()), new TopicPartition("clicks", 0)), _ -> {});
    Throwable refusal = catchThrowable(() -> joinConsumerGroup("other"));
    cluster.simulator.runFor(Duration.ofSeconds(1));
    joinConsumerGroup("other");

    assertThat(group.getStateMachine().describeConsumerGroup().members())
        .filteredOn(member -> !member.assignment().topicPartitions().isEmpty())
        .extracting(member -> member.memberId())
        .singleElement()
        .isNotEqualTo("other");
    assertThat(refusal).isInstanceOf(CoordinatorLoadInProgressException.class);
  }

  @Test
  void refusesCommitOfTopicThatClassicAssignmentOmitted() {
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    classic.syncGroup(CLIENT, createSync(member, new TopicPartition("clicks", 0)), _ -> {});
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.createTopic("clicks", 1);

    var sender =
        CommittingMember.newBuilder()
            .setMemberId(member.memberId())
            .setEpoch(member.generationId());
    assertThat(cluster.sendCommit(sender.build(), "clicks", 1))
        .contains(ErrorCode.REBALANCE_IN_PROGRESS);
  }

  @Test
  void answersWaitingJoinWhenItIsRepeatedOrCoordinatorMoves() {
    joinGroup(reserveMemberId());
    JoinGroupRequestData request = createJoin(reserveMemberId());
    var errors = new ArrayList<Errors>();
    for (int i = 0; i < 2; i++) {
      classic.joinGroup(
          CLIENT, request, response -> errors.add(Errors.forCode(response.errorCode())));
    }
    coordinator.membership().setLocalState(BrokerState.STOPPING);

    cluster.runUntil(() -> errors.size() == 2);
    assertThat(errors).containsExactly(Errors.REBALANCE_IN_PROGRESS, Errors.NOT_COORDINATOR);
    assertThat(coordinator.environment().metrics().getValue("group_memory_bytes")).isZero();
  }

  @Test
  void keepsStaticClassicMemberAndItsGenerationAcrossMove() {
    cluster.createTopic("clicks", 1);
    JoinGroupRequestData join = createJoin("").setGroupInstanceId("instance");
    JoinGroupResponseData member = sendJoin(join);
    byte[] assignment = syncGroup(member).assignment();
    SimulatedKafkaClient oldConnection = cluster.connectKafkaClient("sarama");
    SimulatedKafkaClient oldJavaConnection = cluster.connectKafkaClient();
    moveCoordinator();

    assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);
    assertThat(List.of(oldConnection, oldJavaConnection))
        .map(client ->
            ((HeartbeatResponseData) client.callApi(createHeartbeat(member), 4)).errorCode())
        .containsExactly(Errors.NONE.code(), Errors.NOT_COORDINATOR.code());
    JoinGroupResponseData restarted = sendJoin(join);
    assertThat(restarted.generationId()).isEqualTo(member.generationId());
    assertThat(syncGroup(restarted).assignment()).isEqualTo(assignment);
    assertThat(sendHeartbeat(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void keepsClassicMemberAndItsGenerationAcrossCrash() {
    JoinGroupResponseData member = startStableGroup();
    crashCoordinator();

    assertThat(sendHeartbeat(member)).isEqualTo(Errors.NONE);
    assertThat(commitOffset(member, 7)).isEmpty();
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(7L);
    assertThat(joinGroup(member.memberId()).generationId()).isEqualTo(member.generationId() + 1);
  }

  @Test
  void restoresNoRemovedMember() {
    JoinGroupResponseData removed = startStableGroup();
    leaveGroup(removed.memberId());
    JoinGroupResponseData owner = joinGroup(reserveMemberId());
    syncGroup(owner);
    assertThat(commitOffset(owner, 20)).isEmpty();
    crashCoordinator();

    assertThat(commitOffset(removed, 10)).contains(ErrorCode.UNKNOWN_MEMBER);
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(20L);
  }

  /** The last record of the group still lists the member that has left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesClassicRebalanceAfterMove(boolean hasJoinCompleted) {
    cluster.createTopic("clicks", 1);
    String leaverId = reserveMemberId();
    String stayerId = reserveMemberId();
    classic.joinGroup(CLIENT, createJoin(leaverId), _ -> {});
    JoinGroupResponseData stayer = joinGroup(stayerId);
    syncGroup(stayer.duplicate().setMemberId(leaverId));
    leaveGroup(leaverId);
    if (hasJoinCompleted) {
      stayer = joinGroup(stayerId);
    }
    moveCoordinator();

    assertThat(sendHeartbeat(stayer)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    JoinGroupResponseData rejoined = joinGroup(stayerId);
    assertThat(rejoined.generationId()).isEqualTo(stayer.generationId() + 1);
    assertThat(rejoined.members())
        .extracting(member -> member.memberId())
        .containsExactly(stayerId);
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, REBALANCE_IN_PROGRESS", "apache-kafka-java, NONE"})
  void rebalancesIfLibrdkafkaLeaderOmitsAvailableTopic(String library, Errors expectedError) {
    cluster.createTopic("clicks", 1);
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    assignPartitions(member);
    SimulatedKafkaClient client = cluster.connectKafkaClient(library);
    assertThat(client.callApi(createHeartbeat(member), 4))
        .isEqualTo(new HeartbeatResponseData().setErrorCode(expectedError.code()));

    JoinGroupResponseData rejoined = joinGroup(member.memberId());
    assignPartitions(rejoined, new TopicPartition("clicks", 0));
    assertThat(client.callApi(createHeartbeat(rejoined), 4)).isEqualTo(new HeartbeatResponseData());
  }

  /** aiokafka then refreshes its metadata. The topic may also be omitted on purpose. */
  @Test
  void disconnectsLeaderOfUnknownLibraryThreeTimesIfItOmitsAvailableTopic() {
    cluster.createTopic("clicks", 1);
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    assignPartitions(member);

    for (int i = 0; i < 4; i++) {
      SimulatedKafkaClient client = cluster.connectKafkaClient("aiokafka");
      assertThat(client.callApi(createHeartbeat(member), 4)).isEqualTo(new HeartbeatResponseData());
      client.sendRequest(new ApiVersionsRequestData(), 0);
      assertThat(client.awaitResponse().isPresent()).isEqualTo(i == 3);
    }
  }

  /** sarama leaves its generation after any error of a heartbeat. */
  @Test
  void answersEveryHeartbeatOfUnknownLibraryAtAnyBrokerDuringMove() {
    cluster.createTopic("clicks", 1);
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    syncGroup(member);
    List<SimulatedKafkaClient> clients =
        cluster.brokers.getBrokers().stream()
            .map(broker -> cluster.connectKafkaClient(broker, "sarama"))
            .toList();
    for (BrokerState state : List.of(BrokerState.DRAINING, BrokerState.ACTIVE)) {
      coordinator.membership().setLocalState(state);
      for (int i = 0; i < 300; i++) {
        clients.forEach(client -> client.sendRequest(createHeartbeat(member), 4));
        assertThat(clients)
            .map(client -> client.awaitResponse().orElseThrow())
            .containsOnly(new HeartbeatResponseData());
      }
    }
  }

  @Test
  void keepsAssignmentHistoryAcrossMove() {
    cluster.createTopic("clicks", 1);
    joinConsumerGroup("owner");
    cluster.simulator.runFor(Duration.ofSeconds(1));
    CommittingMember owner = joinConsumerGroup("owner");
    CommittingMember other = joinConsumerGroup("other");
    moveCoordinator();

    assertThat(cluster.sendCommit(owner, "clicks", 20)).isEmpty();
    assertThat(cluster.sendCommit(other, "clicks", 10)).contains(ErrorCode.STALE_MEMBER_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsExistingAndLaterTopicsThatMatchPattern(boolean movesCoordinator) {
    cluster.createTopic("clicks-eu", 1);
    cluster.createTopic("views", 1);
    assertThat(listTopicsAfterHeartbeats(3)).containsExactly("clicks-eu");
    if (movesCoordinator) {
      moveCoordinator();
      assertThat(listTopicsAfterHeartbeats(70)).containsExactly("clicks-eu");
    }
    cluster.createTopic("clicks-us", 1);
    assertThat(listTopicsAfterHeartbeats(35)).containsExactlyInAnyOrder("clicks-eu", "clicks-us");
  }

  /** Kafka's Java consumer sends a commit from before a coordinator move with its new epoch. */
  @Test
  void refusesCommitOfRangeThatMemberLostBeforeItJoinedAgain() {
    cluster.createTopic("clicks", 1);
    joinConsumerGroup("owner");
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(cluster.sendCommit(joinConsumerGroup("owner"), "clicks", 20)).isEmpty();

    assertThat(cluster.sendCommit(joinConsumerGroup("former-owner"), "clicks", 10))
        .contains(ErrorCode.STALE_MEMBER_EPOCH);
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(20L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(", "((a{1000}){1,1000}){1000,}"})
  void refusesMalformedOrOversizedPattern(String pattern) {
    assertThatThrownBy(() -> subscribeToPattern(pattern))
        .isInstanceOf(InvalidRegularExpression.class);
  }

  @Test
  void refusesOversizedSubscriptionBeforeParsingIt() {
    JoinGroupRequestData request = createJoin("");
    request.protocols().find("range").setMetadata(new byte[8 << 20]);
    assertThatThrownBy(() -> classic.joinGroup(CLIENT, request, _ -> {}))
        .hasMessageContaining("payload sizeBytes");
  }

  private List<String> listTopicsAfterHeartbeats(int heartbeatCount) {
    for (int i = 0; i < heartbeatCount; i++) {
      subscribeToPattern("clicks-[a-z]{2}");
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
    return group
        .getStateMachine()
        .describeConsumerGroup()
        .members()
        .getFirst()
        .assignment()
        .topicPartitions()
        .stream()
        .map(topic -> topic.topicName())
        .toList();
  }

  private void subscribeToPattern(String pattern) {
    group
        .getConsumerMembership()
        .handleHeartbeat(
            CLIENT,
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP)
                .setMemberId("m")
                .setRebalanceTimeoutMs(60_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicRegex(pattern));
  }

  private CommittingMember joinConsumerGroup(String memberId) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setRebalanceTimeoutMs(60_000)
            .setTopicPartitions(List.of())
            .setSubscribedTopicNames(List.of("clicks"));
    int epoch = group.getConsumerMembership().handleHeartbeat(CLIENT, request).memberEpoch();
    return CommittingMember.newBuilder().setMemberId(memberId).setEpoch(epoch).build();
  }

  private String reserveMemberId() {
    return joinGroup("").memberId();
  }

  private JoinGroupResponseData startStableGroup() {
    cluster.createTopic("clicks", 1);
    cluster.createTopic("views", 1);
    JoinGroupResponseData member = joinGroup(reserveMemberId());
    syncGroup(member);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    return member;
  }

  private void leaveGroup(String memberId) {
    group
        .getStateMachine()
        .applyClassicLeave(
            CLIENT,
            new LeaveGroupRequestData()
                .setGroupId(GROUP)
                .setMembers(
                    List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId))));
  }

  private Optional<ErrorCode> commitOffset(JoinGroupResponseData member, long offset) {
    var request = GroupCommitRequest.newBuilder().setGroup(GROUP);
    request.getMemberBuilder().setMemberId(member.memberId()).setEpoch(member.generationId());
    request.addTopicsBuilder().setTopic("clicks").addOffsetsBuilder().setOffset(offset);
    GroupCoordinator local = cluster.getGroupService().getLocalCoordinator();
    request.setSendTime(local.createCurrentSendTime());
    return GroupCluster.findError(
        cluster.simulator.awaitResult(callback -> local.commitOffsets(request.build(), callback)));
  }

  private void crashCoordinator() {
    SimulatedBroker crashed = cluster.getCoordinator();
    crashed.getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getCoordinator()).isNotEqualTo(crashed);
    acquireGroup();
  }

  private void moveCoordinator() {
    cluster.drainCoordinator();
    acquireGroup();
  }

  private void acquireGroup() {
    group = cluster.acquireGroup();
    classic = group.getClassicMembership();
  }

  private JoinGroupResponseData joinGroup(String memberId) {
    return sendJoin(createJoin(memberId));
  }

  private JoinGroupResponseData sendJoin(JoinGroupRequestData request) {
    return cluster.simulator.awaitResult(callback -> classic.joinGroup(CLIENT, request, callback));
  }

  private SyncGroupResponseData syncGroup(JoinGroupResponseData member) {
    return cluster.simulator.awaitResult(callback ->
        classic.syncGroup(CLIENT, createSync(member, new TopicPartition("clicks", 0)), callback));
  }

  private Errors sendHeartbeat(JoinGroupResponseData member) {
    var response =
        (HeartbeatResponseData) cluster.connectKafkaClient().callApi(createHeartbeat(member), 4);
    return Errors.forCode(response.errorCode());
  }

  private void assignPartitions(JoinGroupResponseData leader, TopicPartition... partitions) {
    cluster.simulator.<SyncGroupResponseData>awaitResult(
        callback -> classic.syncGroup(CLIENT, createSync(leader, partitions), callback));
  }

  private static HeartbeatRequestData createHeartbeat(JoinGroupResponseData member) {
    return new HeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(member.memberId())
        .setGenerationId(member.generationId());
  }

  private static JoinGroupRequestData createJoin(String memberId) {
    var request =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(memberId)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setSessionTimeoutMs(45_000)
            .setRebalanceTimeoutMs(60_000);
    ByteBuffer subscription =
        ConsumerProtocol.serializeSubscription(
            new ConsumerPartitionAssignor.Subscription(List.of("clicks", "views")));
    request
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(subscription)));
    return request;
  }

  private static SyncGroupRequestData createSync(
      JoinGroupResponseData member, TopicPartition... partitions) {
    ByteBuffer payload =
        ConsumerProtocol.serializeAssignment(
            new ConsumerPartitionAssignor.Assignment(List.of(partitions)));
    return new SyncGroupRequestData()
        .setGroupId(GROUP)
        .setMemberId(member.memberId())
        .setGenerationId(member.generationId())
        .setAssignments(
            List.of(
                new SyncGroupRequestAssignment()
                    .setMemberId(member.memberId())
                    .setAssignment(Utils.toArray(payload))));
  }
}
