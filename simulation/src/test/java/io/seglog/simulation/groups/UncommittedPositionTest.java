package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A Kafka member that joins again applies {@code auto.offset.reset} to each range for which
 * OffsetFetch returns no offset. With {@code latest}, it then skips records.
 */
class UncommittedPositionTest {
  private static final String TOPIC = "orders";
  private static final String KAFKAJS = "kafkajs";
  private static final long NO_OFFSET = -1;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 6, "64MiB");

  UncommittedPositionTest() {
    cluster.createTopic(TOPIC, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void keepsPositionOfStaticMemberAfterCoordinatorCrash(int runSeconds) {
    startStaticMember();
    runForSeconds(runSeconds);

    crashCoordinator();
    cluster.appendRecords(TOPIC, 0, 1);
    startStaticMember();

    assertThat(fetchOffset()).isZero();
  }

  @Test
  void keepsPositionOfKip848MemberAfterCoordinatorCrash() {
    startKip848Member();

    crashCoordinator();
    cluster.appendRecords(TOPIC, 0, 1);
    startKip848Member();

    assertThat(fetchOffset()).isZero();
  }

  /** A member's heartbeat makes the successor restore the copy, but only its next poll joins. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70})
  void keepsPositionIfCoordinatorReturnsBeforeMember(int runSeconds) {
    runForSeconds(runSeconds);
    startStaticMember();
    runForSeconds(10);
    SimulatedBroker coordinator = cluster.getCoordinator();
    crashCoordinator();
    cluster.acquireGroup();

    coordinator.restartProcess();
    runForSeconds(10);
    cluster.appendRecords(TOPIC, 0, 1);
    startStaticMember();

    assertThat(cluster.getCoordinator()).isSameAs(coordinator);
    assertThat(fetchOffset()).isZero();
  }

  /** KafkaJS leaves and restarts once its retries of the crashed broker are exhausted. */
  @Test
  void keepsPositionOfMemberThatRestartsAfterCoordinatorCrash() {
    ClassicMember member = startDynamicMember();

    crashCoordinator();
    member.reconnect(KAFKAJS);
    member.leaveGroup();
    cluster.appendRecords(TOPIC, 0, 1);
    startDynamicMember();

    assertThat(fetchOffset()).isZero();
  }

  /** The position is 0 or 1, depending on a reset policy that the coordinator does not know. */
  @Test
  void returnsNoOffsetInRangeWithEarlierRecordToMemberThatJoinsAgain() {
    cluster.appendRecords(TOPIC, 0, 1);
    startKip848Member();
    fetchOffset();

    crashCoordinator();
    cluster.appendRecords(TOPIC, 0, 1);
    startKip848Member();

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  /** A lost heartbeat response makes the member drop its ranges, and join again with its id. */
  @Test
  void keepsPositionOfKip848MemberThatJoinsAgain() {
    startKip848Member();
    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
    cluster.appendRecords(TOPIC, 0, 1);

    startKip848Member();

    assertThat(fetchOffset()).isZero();
  }

  /** The group never becomes empty, but no member that had a position remains. */
  @Test
  void returnsNoOffsetToNewProcessOfStaticMember() {
    startStaticMember();
    fetchOffset();
    cluster.appendRecords(TOPIC, 0, 1);

    startStaticMember();

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  /** KafkaJS joins again after each {@code NOT_LEADER_OR_FOLLOWER} in a fetch. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsPositionOfMemberThatJoinsStableGroupAgain(boolean movesCoordinator) {
    ClassicMember member = startDynamicMember();
    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
    cluster.appendRecords(TOPIC, 0, 1);

    member.takeRanges(TOPIC, 1);
    if (movesCoordinator) {
      cluster.drainCoordinator();
    }

    assertThat(fetchOffset()).isZero();
  }

  /** A member with {@code auto.offset.reset=none} must fail at its first start. */
  @Test
  void returnsNoOffsetToFirstOwnerThatFetchesIt() {
    ClassicMember first = startDynamicMember();
    var second = new ClassicMember(cluster, KAFKAJS, TOPIC);
    second.client.sendRequest(second.createJoin(), 5);
    runForSeconds(1);
    first.takeRanges(TOPIC, 1);

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  @Test
  void returnsNoOffsetAfterCooperativeRevocation() {
    ClassicMember member = startDynamicMember();
    member.leaveGroup();
    var subscription =
        new ConsumerPartitionAssignor.Subscription(
            List.of(TOPIC), ByteBuffer.allocate(0), List.of(new TopicPartition(TOPIC, 0)));
    member =
        new ClassicMember(
            cluster, JAVA, Utils.toArray(ConsumerProtocol.serializeSubscription(subscription)));
    member.takeRanges(TOPIC, 0);

    member.takeRanges(TOPIC, 1);

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsNoOffsetAfterAllMembersHaveLeft(boolean crashesCoordinator) {
    ClassicMember member = startDynamicMember();
    fetchOffset();
    member.takeRanges(TOPIC, 1);
    assertThat(fetchOffset()).isZero();
    member.leaveGroup();
    if (crashesCoordinator) {
      crashCoordinator();
    }
    cluster.appendRecords(TOPIC, 0, 1);
    runForSeconds(6);

    member = startDynamicMember();
    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);

    member.takeRanges(TOPIC, 1);
    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  @Test
  void returnsNoOffsetIfOnlyCoordinatorReturnsAfterCrash() {
    startStaticMember();
    SimulatedBroker coordinator = cluster.getCoordinator();
    crashCoordinator();
    cluster.acquireGroup();
    coordinator.restartProcess();
    runForSeconds(10);
    cluster.acquireGroup();
    cluster.appendRecords(TOPIC, 0, 1);
    runForSeconds(50);

    startStaticMember();

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  @Test
  void returnsNoOffsetIfNoMemberReturnsAfterCoordinatorCrash() {
    startStaticMember();
    crashCoordinator();
    cluster.acquireGroup();
    cluster.appendRecords(TOPIC, 0, 1);
    runForSeconds(50);

    startStaticMember();

    assertThat(fetchOffset()).isEqualTo(NO_OFFSET);
  }

  private void startStaticMember() {
    assertThat(new ClassicMember(cluster, "librdkafka", TOPIC, "instance").takeRanges(TOPIC, 1))
        .hasSize(1);
  }

  private ClassicMember startDynamicMember() {
    var member = new ClassicMember(cluster, KAFKAJS, TOPIC);
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    runForSeconds(6);
    return member;
  }

  private void startKip848Member() {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var heartbeat = GroupRequests.createJoin().setSubscribedTopicNames(List.of(TOPIC));
    client.callApi(heartbeat, 1);
    runForSeconds(2);
    var response = (ConsumerGroupHeartbeatResponseData) client.callApi(heartbeat, 1);
    assertThat(response.assignment().topicPartitions()).hasSize(1);
    runForSeconds(6);
  }

  private void crashCoordinator() {
    cluster.getCoordinator().getMachine().killProcess();
    runForSeconds(10);
  }

  private void runForSeconds(int seconds) {
    cluster.simulator.runFor(Duration.ofSeconds(seconds));
  }

  private long fetchOffset() {
    var response =
        (OffsetFetchResponseData)
            cluster.connectKafkaClient().callApi(GroupRequests.createOffsetFetch(TOPIC), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }
}
