package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.UNNAMED;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway passes group requests to the coordinator. KafkaJS joins again after {@code
 * NOT_COORDINATOR}, and otherwise never changes its broker.
 */
class GatewayGroupTest {
  private static final String TOPIC = "clicks";
  private static final int KAFKAJS_VERSION = 5;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 5, "64MiB");
  private final SimulatedBroker gateway = listOtherBrokers().getFirst();
  private final ClassicMember member = new ClassicMember(cluster, UNNAMED, TOPIC);

  @BeforeEach
  void joinGroup() {
    cluster.createTopic(TOPIC, 1);
    moveMember(gateway);
    member.takeRanges(TOPIC, 1);
    assertThat(commitOffset(member.client, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void namesOneGatewayForAllGroupsOnEveryBroker() {
    var brokerIds = new HashSet<Integer>();
    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      for (int index = 0; index < 10; index++) {
        var request = new FindCoordinatorRequestData().setKey("group-" + index);
        brokerIds.add(
            ((FindCoordinatorResponseData)
                    cluster.connectKafkaClient(broker, UNNAMED).callApi(request, 2))
                .nodeId());
      }
    }
    assertThat(brokerIds).singleElement().matches(brokerId -> brokerId >= 0);
  }

  @ParameterizedTest(name = "usesCoordinator={0}")
  @ValueSource(booleans = {false, true})
  void hidesMovesOfCoordinator(boolean usesCoordinator) {
    selectGateway(usesCoordinator);
    SimulatedBroker former = cluster.drainCoordinator();
    assertThat(cluster.describeGroup().getCoordinatorId()).isNotEqualTo(former.getId());
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);

    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);

    cluster.setState(former, BrokerState.ACTIVE);

    assertThat(commitOffset(member.client, 3)).isEqualTo(Errors.NONE);
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(3L);
  }

  @ParameterizedTest(name = "usesCoordinator={0}")
  @ValueSource(booleans = {false, true})
  void acceptsPipelinedCommitsInOrderWhileGroupMoves(boolean usesCoordinator) {
    selectGateway(usesCoordinator);
    cluster.getCoordinator().findMembership().orElseThrow().setLocalState(BrokerState.DRAINING);
    for (int offset = 2; offset <= 100; offset++) {
      member.client.sendRequest(member.createCommit(TOPIC, offset), KAFKAJS_VERSION);
      cluster.simulator.runFor(Duration.ofMillis(10));
    }

    for (int offset = 2; offset <= 100; offset++) {
      assertThat(GroupCluster.listErrors(member.client.awaitResponse().orElseThrow()))
          .containsExactly(Errors.NONE);
    }
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(100L);
  }

  @Test
  void hidesCrashOfCoordinatorFromKafkaJs() {
    cluster.getCoordinator().getMachine().killProcess();

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
  }

  /** kafka-python finds its coordinator after the error, and has a session timeout of 10 s. */
  @Test
  void refusesHeartbeatOfOtherLibraryBeforeItsSessionEndsIfCoordinatorIsUnreachable() {
    moveMember(gateway);
    cluster
        .simulator
        .getNetwork()
        .blockLink(
            gateway.getMachine().getHostName(),
            cluster.getCoordinator().getMachine().getHostName());
    long startNanos = cluster.brokers.getNanoTime();

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(Duration.ofNanos(cluster.brokers.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(7));
  }

  @Test
  void keepsKafkaJsMemberAtDrainedGateway() {
    cluster.setState(gateway, BrokerState.DRAINING);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
  }

  /** sarama 1.22 finds its new coordinator only by this error. */
  @Test
  void sendsOtherLibraryFromDrainedGatewayToNextOneWithoutRebalance() {
    moveMember(gateway);
    cluster.setState(gateway, BrokerState.DRAINING);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(member.commitOffset(TOPIC, 2)).isEqualTo(Errors.NOT_COORDINATOR);
    moveMember(listOtherBrokers().getLast());
    assertThat(member.commitOffset(TOPIC, 2)).isEqualTo(Errors.NONE);
  }

  /**
   * sarama 1.22 commits every second, and looks for a coordinator in the commit after a refusal.
   */
  @Test
  void keepsStoppingGatewayUpUntilMemberCanHaveMoved() {
    moveMember(gateway);
    assertThat(member.commitOffset(TOPIC, 2)).isEqualTo(Errors.NONE);

    gateway.stopGracefully();

    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(member.commitOffset(TOPIC, 3)).isEqualTo(Errors.NOT_COORDINATOR);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.simulator.runFor(Duration.ofSeconds(3));
    assertThat(gateway.findInstance()).isEmpty();
  }

  @Test
  void letsKafkaJsMemberCommitBeforeItLeavesDecommissioningGateway() {
    cluster.setState(gateway, BrokerState.DECOMMISSIONING);

    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesCommitOfEarlierConnection(boolean changesGateway, boolean movesCoordinator) {
    SimulatedKafkaClient delayed =
        moveMember(changesGateway ? listOtherBrokers().getLast() : gateway);
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);
    if (movesCoordinator) {
      cluster.drainCoordinator();
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    delayed.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @ParameterizedTest(name = "usesCoordinator={0}")
  @ValueSource(booleans = {false, true})
  void refusesCommitOfEarlierConnectionAsFirstRequestAtNextCoordinator(boolean usesCoordinator) {
    SimulatedKafkaClient delayed = moveMember(selectGateway(usesCoordinator));
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);
    cluster.drainCoordinator();

    delayed.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  /** The commit has the current generation, which a follower keeps when it joins again. */
  @ParameterizedTest(name = "usesCoordinator={0}, returnsGroup={1}")
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesCommitAtGatewayOfEarlierJoin(boolean usesCoordinator, boolean returnsGroup) {
    selectGateway(usesCoordinator);
    SimulatedBroker former = cluster.drainCoordinator();
    SimulatedKafkaClient delayed = moveMember(cluster.getCoordinator());
    member.takeRanges(TOPIC, 1);
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);
    if (returnsGroup) {
      cluster.setState(former, BrokerState.ACTIVE);
    }

    delayed.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);

    assertThat(delayed.awaitResponse()).as("the response on the closed connection").isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  /** A response does not prove that the client still uses the connection. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCommitsBehindDelayedHeartbeatAtNextCoordinator(boolean killsCoordinator) {
    SimulatedKafkaClient delayed = moveMember(listOtherBrokers().getLast());
    SimulatedKafkaClient current = member.client;
    assertThat(commitOffset(current, 10)).isEqualTo(Errors.NONE);
    if (killsCoordinator) {
      cluster.getCoordinator().getMachine().killProcess();
    } else {
      cluster.drainCoordinator();
    }
    cluster.simulator.runFor(Duration.ofSeconds(1));

    member.client = delayed;
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    delayed.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);
    delayed.sendRequest(member.createCommit(TOPIC, 6), KAFKAJS_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
    assertThat(commitOffset(current, 11)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsCommitOfIdleConnectionAtNextCoordinator() {
    cluster.simulator.runFor(Duration.ofSeconds(1));
    cluster.getCoordinator().getMachine().killProcess();

    assertThat(commitOffset(member.client, 2)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesCommitThatPausedGatewayForwardsLate() {
    gateway.getMachine().getProcess().setPaused(true);
    member.client.sendRequest(member.createCommit(TOPIC, 5), KAFKAJS_VERSION);
    cluster.simulator.runFor(Duration.ofSeconds(1));
    moveMember(listOtherBrokers().getLast());
    assertThat(commitOffset(member.client, 10)).isEqualTo(Errors.NONE);

    gateway.getMachine().getProcess().setPaused(false);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(10L);
  }

  @ParameterizedTest(name = "usesCoordinator={0}")
  @ValueSource(booleans = {false, true})
  void acceptsLeaveAfterMoveOfCoordinator(boolean usesCoordinator) {
    selectGateway(usesCoordinator);
    cluster.drainCoordinator();

    assertThat(((LeaveGroupResponseData) member.client.callApi(createLeave(), 3)).errorCode())
        .isZero();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void refusesLeaveAtGatewayOfEarlierJoin() {
    SimulatedKafkaClient delayed = moveMember(listOtherBrokers().getLast());
    member.takeRanges(TOPIC, 1);

    delayed.sendRequest(createLeave(), 3);
    assertThat(delayed.awaitResponse()).as("the response on the closed connection").isEmpty();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void describesAndDeletesGroupsOfAllCoordinators() {
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "group-" + index).toList();
    SimulatedKafkaClient admin = cluster.connectKafkaClient(gateway, UNNAMED);
    for (String name : names) {
      var commit =
          GroupCluster.createKafkaCommit(
              TOPIC, new OffsetCommitRequestPartition().setCommittedOffset(1));
      assertThat(GroupCluster.listErrors(admin.callApi(commit.setGroupId(name), 2)))
          .containsExactly(Errors.NONE);
    }

    var descriptions =
        (DescribeGroupsResponseData)
            admin.callApi(new DescribeGroupsRequestData().setGroups(names), 2);
    var deletions =
        (DeleteGroupsResponseData)
            admin.callApi(new DeleteGroupsRequestData().setGroupsNames(names), 1);

    assertThat(descriptions.groups()).extracting(group -> group.groupId()).isEqualTo(names);
    assertThat(descriptions.groups()).allMatch(group -> group.groupState().equals("Empty"));
    assertThat(deletions.results())
        .hasSameSizeAs(names)
        .allMatch(result -> result.errorCode() == 0);
  }

  /** Returns the member's gateway, which becomes the coordinator if {@code usesCoordinator}. */
  private SimulatedBroker selectGateway(boolean usesCoordinator) {
    if (!usesCoordinator) {
      return gateway;
    }
    moveMember(cluster.getCoordinator());
    member.takeRanges(TOPIC, 1);
    assertThat(commitOffset(member.client, 1)).isEqualTo(Errors.NONE);
    return cluster.getCoordinator();
  }

  /** Continues on a new connection, and returns the old one, which stays open. */
  private SimulatedKafkaClient moveMember(SimulatedBroker broker) {
    cluster.simulator.runFor(Duration.ofMillis(100));
    SimulatedKafkaClient previous = member.client;
    member.client = cluster.connectKafkaClient(broker, UNNAMED);
    return previous;
  }

  private List<SimulatedBroker> listOtherBrokers() {
    SimulatedBroker coordinator = cluster.getCoordinator();
    return cluster.brokers.getBrokers().stream()
        .filter(broker -> !broker.equals(coordinator))
        .toList();
  }

  private LeaveGroupRequestData createLeave() {
    var identity = new LeaveGroupRequestData.MemberIdentity().setMemberId(member.memberId);
    return new LeaveGroupRequestData().setGroupId(GroupCluster.GROUP).setMembers(List.of(identity));
  }

  private Errors commitOffset(SimulatedKafkaClient client, long offset) {
    return GroupCluster.listErrors(
            client.callApi(member.createCommit(TOPIC, offset), KAFKAJS_VERSION))
        .getFirst();
  }
}
