package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** A group changes between the classic and the consumer type while it has a classic member. */
class GroupConversionTest {
  private static final String TOPIC = "clicks";
  private static final int RANGE_COUNT = 4;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");

  GroupConversionTest() {
    cluster.createTopic(TOPIC, RANGE_COUNT);
  }

  @Test
  void delaysConversionUntilCooperativeRevocationHasEnded() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "cooperative-sticky";
    member.takeRanges(TOPIC, RANGE_COUNT);
    member.subscription = encodeSubscription(RANGE_COUNT);
    member.takeRanges(TOPIC, 2);

    TestMember nativeMember = cluster.addMember(TOPIC);
    cluster.simulator.runFor(Duration.ofSeconds(8));

    assertThat(nativeMember.getRanges()).as("ranges during their revocation").isEmpty();
    assertThat(member.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
    member.subscription = encodeSubscription(2);
    member.joinGroup();
    member.syncGroup(ClassicMember.encodeAssignment(TOPIC, 2));
    nativeMember.awaitRangeCount(2);
  }

  @Test
  void delaysConversionUntilRebalanceAfterConversionToClassicTypeHasEnded() {
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.protocolName = "cooperative-sticky";
    member.takeRanges(TOPIC, RANGE_COUNT);
    member.subscription = encodeSubscription(RANGE_COUNT);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    sendHeartbeats(client, 0);
    sendHeartbeats(client, -1);
    member.joinGroup();

    TestMember nativeMember = cluster.addMember(TOPIC);
    cluster.simulator.runFor(Duration.ofSeconds(4));

    assertThat(nativeMember.getRanges()).as("ranges that the classic member owns").isEmpty();
    member.syncGroup(ClassicMember.encodeAssignment(TOPIC, RANGE_COUNT));
    cluster.simulator.runFor(Duration.ofSeconds(4));
    assertThat(nativeMember.getRanges()).as("ranges before their revocation").isEmpty();
    member.subscription = encodeSubscription(0);
    member.joinGroup();
    nativeMember.awaitRangeCount(2);
  }

  @Test
  void keepsClassicMemberThatMissedEpochsBeforeConversionToClassicType() {
    ClassicMember member = startMemberAndConvertTwice();

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(Errors.forCode(member.syncGroup(new byte[0]).errorCode()))
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.commitOffset(TOPIC, 7)).isEqualTo(Errors.NONE);
    assertThat(member.takeRanges(TOPIC, RANGE_COUNT)).hasSize(RANGE_COUNT);
  }

  @Test
  void refusesOutdatedEpochsAfterConversionToClassicType() {
    ClassicMember member = startMemberAndConvertTwice();
    OffsetCommitRequestData commit = member.createCommit(TOPIC, 7);
    int epoch = commit.generationIdOrMemberEpoch();

    assertThat(sendCommit(member, commit.duplicate().setGenerationIdOrMemberEpoch(epoch - 1)))
        .isEqualTo(Errors.ILLEGAL_GENERATION);
    member.takeRanges(TOPIC, RANGE_COUNT);
    assertThat(sendCommit(member, commit)).isEqualTo(Errors.ILLEGAL_GENERATION);
  }

  /** A group's snapshot lacks the members' epochs from before the conversion. */
  @Test
  void keepsClassicMemberIfCoordinatorMovesAfterConversionToClassicType() {
    ClassicMember member = startMemberAndConvertTwice();

    cluster.drainCoordinator();
    member.reconnect("librdkafka");

    Errors error = member.sendHeartbeat();
    assertThat(error).isIn(Errors.REBALANCE_IN_PROGRESS, Errors.ILLEGAL_GENERATION);
    assertAll(() -> assertThat(error).isEqualTo(Errors.REBALANCE_IN_PROGRESS));
  }

  @Test
  void rebalancesWhenStaticMemberRestartsAsClassicWhileAnotherAwaitsRanges() {
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    var request =
        GroupRequests.createJoin().setInstanceId("static").setSubscribedTopicNames(List.of(TOPIC));
    for (int count = 0; count < 3; count++) {
      var response = (ConsumerGroupHeartbeatResponseData) client.callApi(request, 1);
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
      request.setMemberEpoch(response.memberEpoch());
      cluster.simulator.runFor(Duration.ofSeconds(2));
    }
    // This epoch leaves without releasing the ranges.
    client.callApi(request.setMemberEpoch(-2), 1);
    var waitingMember = new ClassicMember(cluster, JAVA, TOPIC);
    assertThat(waitingMember.takeRanges(TOPIC, 0)).isEmpty();

    var replacement = new ClassicMember(cluster, "librdkafka", TOPIC, "static");
    replacement.joinGroup();
    Errors syncError = Errors.forCode(replacement.syncGroup(new byte[0]).errorCode());

    assertThat(waitingMember.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(syncError).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
  }

  /** Two KIP-848 members join and leave, and the classic member does not join after the leaves. */
  private ClassicMember startMemberAndConvertTwice() {
    var member = new ClassicMember(cluster, "librdkafka", TOPIC);
    member.takeRanges(TOPIC, RANGE_COUNT);
    SimulatedKafkaClient client = cluster.connectKafkaClient();
    sendHeartbeats(client, 0);
    member.joinGroup();
    assertThat(member.syncGroup(new byte[0]).errorCode()).isZero();
    sendHeartbeats(client, -1);
    return member;
  }

  private void sendHeartbeats(SimulatedKafkaClient client, int epoch) {
    for (String memberId : List.of("first", "second")) {
      var request =
          GroupRequests.createJoin()
              .setMemberId(memberId)
              .setMemberEpoch(epoch)
              .setSubscribedTopicNames(List.of(TOPIC));
      var response = (ConsumerGroupHeartbeatResponseData) client.callApi(request, 1);
      assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
      cluster.simulator.runFor(Duration.ofSeconds(2));
    }
  }

  private static Errors sendCommit(ClassicMember member, OffsetCommitRequestData commit) {
    return GroupCluster.listErrors(member.client.callApi(commit, 8)).getFirst();
  }

  private static byte[] encodeSubscription(int ownedRangeCount) {
    List<TopicPartition> ownedRanges =
        IntStream.range(0, ownedRangeCount)
            .mapToObj(index -> new TopicPartition(TOPIC, index))
            .toList();
    return Utils.toArray(
        ConsumerProtocol.serializeSubscription(
            new ConsumerPartitionAssignor.Subscription(List.of(TOPIC), null, ownedRanges)));
  }
}
