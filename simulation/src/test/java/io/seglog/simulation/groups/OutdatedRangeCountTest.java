package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TopicInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A classic member enters a rebalance with an earlier range count of a topic. */
class OutdatedRangeCountTest {
  private static final String TOPIC = "clicks";
  private static final int RANGE_COUNT = 3;
  private static final TopicPartition LAST_RANGE = new TopicPartition(TOPIC, RANGE_COUNT - 1);

  private final GroupCluster cluster = new GroupCluster(3);

  OutdatedRangeCountTest() {
    cluster.createTopic(TOPIC, RANGE_COUNT);
  }

  /** A Java member that never owned an added range keeps its metadata for 5 minutes. */
  @Test
  void reportsAddedRangeToNextLeaderThatOmitsIt() {
    ClassicMember successor = removeLeaderAfterGrowth();
    assertThat(successor.takeRanges(TOPIC, RANGE_COUNT)).hasSize(RANGE_COUNT);
    cluster.simulator.runFor(Duration.ofSeconds(6));

    Errors error = successor.sendHeartbeat();

    assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS);
    successor.client.sendRequest(new ApiVersionsRequestData(), 0);
    boolean isConnected = successor.client.awaitResponse().isPresent();
    assertAll(() -> assertThat(isConnected).as("connected after the heartbeat").isFalse());
  }

  /** With outdated metadata, Java's sticky assignors throw before the leader sends SyncGroup. */
  @Test
  void disconnectsNextStickyLeaderBeforeItsFirstAssignmentAfterGrowth() {
    ClassicMember successor = removeLeaderAfterGrowth();

    successor.sendHeartbeat();

    successor.client.sendRequest(new ApiVersionsRequestData(), 0);
    var response = successor.client.awaitResponse();
    assertAll(() -> assertThat(response).as("response after the heartbeat").isEmpty());
  }

  @Test
  void disconnectsNextStickyLeaderOnceIfItJoinsWithoutHeartbeat() {
    ClassicMember successor = removeLeaderAfterGrowth("cooperative-sticky");

    successor.client.sendRequest(successor.createJoin(), 5);

    assertThat(successor.client.awaitResponse()).isEmpty();
    successor.reconnect(JAVA);
    assertThat(successor.takeRanges(TOPIC, RANGE_COUNT + 1)).hasSize(RANGE_COUNT + 1);
  }

  /** In a rebalance listener, {@code position} blocks on an absent range. */
  @Test
  void withholdsAssignedRangeThatRecreatedTopicLacks() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    recreateTopicWithoutLastRange();
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).isEmpty();

    List<TopicPartition> ranges = member.takeRanges(TOPIC, RANGE_COUNT);

    assertAll(() -> assertThat(ranges).doesNotContain(LAST_RANGE));
  }

  /** Java's sticky assignors count an owned range toward a quota even if it is absent. */
  @Test
  void omitsAbsentOwnedRangeFromLeadersJoinResponse() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "cooperative-sticky";
    var subscription =
        new Subscription(List.of(TOPIC), null, member.takeRanges(TOPIC, RANGE_COUNT));
    member.subscription = Utils.toArray(ConsumerProtocol.serializeSubscription(subscription));
    recreateTopicWithoutLastRange();

    List<TopicPartition> ownedRanges = joinAsLeader(member).ownedPartitions();

    assertAll(() -> assertThat(ownedRanges).doesNotContain(LAST_RANGE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void omitsStickyUserDataOnlyIfItHasAbsentRange(boolean hasAbsentRange) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "sticky";
    member.takeRanges(TOPIC, RANGE_COUNT);
    // After its version, an assignment has the format of that user data, with generation -1.
    ByteBuffer userData =
        ByteBuffer.wrap(ClassicMember.encodeAssignment(TOPIC, hasAbsentRange ? RANGE_COUNT : 1))
            .position(Short.BYTES)
            .slice();
    member.subscription =
        Utils.toArray(
            ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC), userData)));
    recreateTopicWithoutLastRange();

    assertThat(joinAsLeader(member).userData()).isEqualTo(hasAbsentRange ? null : userData);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsWithheldRangeOnceItIsAdded(boolean movesCoordinator) {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT + 1)).hasSize(RANGE_COUNT);
    if (movesCoordinator) {
      cluster.drainCoordinator();
    }
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, RANGE_COUNT + 1, Map.of(), Set.of(), callback));
    cluster.simulator.runFor(Duration.ofSeconds(6));
    member.reconnect(JAVA);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT + 1)).hasSize(RANGE_COUNT + 1);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** Returns the remaining member, which has never owned the added range. */
  private ClassicMember removeLeaderAfterGrowth() {
    return removeLeaderAfterGrowth("range");
  }

  private ClassicMember removeLeaderAfterGrowth(String protocolName) {
    var leader =
        new ClassicMember(cluster, JAVA, ClassicMember.encodeSubscription(TOPIC), protocolName);
    leader.takeRanges(TOPIC, RANGE_COUNT);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic(TOPIC, RANGE_COUNT + 1, Map.of(), Set.of(), callback));
    var successor =
        new ClassicMember(cluster, JAVA, ClassicMember.encodeSubscription(TOPIC), protocolName);
    successor.client.sendRequest(successor.createJoin(), 5);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(leader.takeRanges(TOPIC, RANGE_COUNT + 1)).hasSize(RANGE_COUNT + 1);
    successor.awaitJoin();
    assertThat(leader.sendHeartbeat()).isEqualTo(Errors.NONE);
    leader.leaveGroup();
    return successor;
  }

  /** Returns the member's own subscription in its JoinGroup response. */
  private static Subscription joinAsLeader(ClassicMember member) {
    var response = (JoinGroupResponseData) member.client.callApi(member.createJoin(), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return ConsumerProtocol.deserializeSubscription(
        ByteBuffer.wrap(response.members().getFirst().metadata()));
  }

  private void recreateTopicWithoutLastRange() {
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, RANGE_COUNT - 1);
  }
}
