package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.Empty;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stable classic group whose coordinator crashes, restarts, is drained or is cut off. */
class CoordinatorLossTest {
  private static final String TOPIC = "clicks";

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  /** The control of the tests that crash a coordinator. */
  @Test
  void keepsConsumerGenerationIfCoordinatorStaysDown() {
    ClassicMember member = startConsumer(JAVA);

    cluster.getCoordinator().getMachine().killProcess();

    assertThat(sendHeartbeatAfterFailover(member)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsConsumerGenerationIfCoordinatorRestartsAtOnce() {
    ClassicMember member = startConsumer(JAVA);

    SimulatedBroker coordinator = cluster.getCoordinator();
    coordinator.restartProcess();
    cluster.runUntil(coordinator::isReady);
    Errors error = sendHeartbeatAfterFailover(member);

    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  @Test
  void keepsConnectGenerationIfCoordinatorStaysDown() {
    ClassicMember worker = startConnectWorker();

    cluster.getCoordinator().getMachine().killProcess();
    Errors error = sendHeartbeatAfterFailover(worker);

    assertAll(() -> assertThat(error).isEqualTo(Errors.NONE));
  }

  /** Connect's assignor withholds the tasks of a member id that has vanished for 5 minutes. */
  @Test
  void keepsConnectMemberIdIfMajorityPausesBeyondSessionTimeout() {
    var worker = new ClassicMember(cluster, JAVA, new byte[0]);
    worker.client.sendRequest(
        ClassicJoins.createJoin(worker, "connect", "sessioned").setSessionTimeoutMs(10_000), 5);
    worker.awaitJoin();
    worker.syncGroup(new byte[0]);
    verifyStableMember(worker);
    SimulatedBroker coordinator = cluster.getCoordinator();
    List<SimulatedBroker> majority =
        List.of(coordinator, cluster.brokers.getBrokers().get((coordinator.getId() + 1) % 3));

    majority.forEach(broker -> broker.getMachine().getProcess().setPaused(true));
    cluster.simulator.runFor(Duration.ofSeconds(30));
    majority.forEach(broker -> broker.getMachine().getProcess().setPaused(false));
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(worker.sendHeartbeat()).isEqualTo(Errors.NONE);
    cluster.simulator.runFor(Duration.ofSeconds(11));
    assertThat(worker.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  /** A worker that has lost its member id must rebalance. */
  @Test
  void keepsConnectMemberIdIfAllBrokersRestart() {
    ClassicMember worker = startConnectWorker();

    cluster.brokers.getBrokers().forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(
        () -> cluster.brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
    Errors error = sendHeartbeatAfterFailover(worker);

    assertThat(error).isEqualTo(Errors.NONE);
  }

  /** Without an offset, the member applies {@code auto.offset.reset}. */
  @Test
  void startsMemberAtFirstRecordOfRecreatedTopicAfterCoordinatorCrash() {
    ClassicMember member = startConsumer(JAVA);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(member.takeRanges(TOPIC, 1)).isEmpty();
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    verifyStableMember(member);
    assertThat(fetchKafkaOffset()).isZero();

    cluster.getCoordinator().getMachine().killProcess();
    assertThat(sendHeartbeatAfterFailover(member)).isNotEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    long offset = fetchKafkaOffset();

    assertAll(() -> assertThat(offset).isZero());
  }

  /** A member looks for another coordinator only after one of the expected errors. */
  @Test
  void sendsMemberOfIsolatedCoordinatorToAnotherBroker() {
    ClassicMember member = startConsumer(JAVA);

    List<SimulatedBroker> others = isolateBroker(cluster.getCoordinator());
    cluster.simulator.runFor(Duration.ofSeconds(40));
    var lookup = new FindCoordinatorRequestData().setKey(GroupCluster.GROUP);
    var successor =
        (FindCoordinatorResponseData)
            cluster.connectKafkaClient(others.getFirst(), JAVA).callApi(lookup, 3);
    assertThat(others).map(SimulatedBroker::getId).contains(successor.nodeId());
    Errors error = member.sendHeartbeat();

    assertAll(
        () -> assertThat(error).isIn(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE));
  }

  @Test
  void acceptsCommitOfMemberRestoredWithoutTopics() {
    ClassicMember worker = startConnectWorker();
    cluster.getCoordinator().getMachine().killProcess();
    assertThat(sendHeartbeatAfterFailover(worker)).isEqualTo(Errors.NONE);

    assertThat(worker.commitOffset(TOPIC, 1)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsLaterConnectGenerationAfterIsolatedCoordinatorReturns() {
    ClassicMember worker = startConnectWorker();
    List<SimulatedBroker> others = isolateBroker(cluster.getCoordinator());
    cluster.simulator.runFor(Duration.ofSeconds(20));
    var lookup = new FindCoordinatorRequestData().setKey(GroupCluster.GROUP);
    var successor =
        (FindCoordinatorResponseData)
            cluster.connectKafkaClient(others.getFirst(), JAVA).callApi(lookup, 3);
    worker.client =
        cluster.connectKafkaClient(
            cluster.brokers.findBroker(successor.nodeId()).orElseThrow(), JAVA);
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    worker.syncGroup(new byte[0]);

    cluster.simulator.getNetwork().healPartitions();
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(sendHeartbeatAfterFailover(worker)).isEqualTo(Errors.NONE);
  }

  /** A member cannot send heartbeats while no broker names a coordinator. */
  @Test
  void suspendsSessionTimeoutWhileCoordinatorIsIsolated() {
    ClassicMember member = startConsumer(JAVA);
    SimulatedBroker coordinator = cluster.getCoordinator();
    List<SimulatedBroker> others =
        cluster.brokers.getBrokers().stream()
            .filter(broker -> !broker.equals(coordinator))
            .toList();

    others.forEach(broker -> broker.getMachine().killProcess());
    cluster.simulator.runFor(Duration.ofMinutes(11));
    var lookup = new FindCoordinatorRequestData().setKey(GroupCluster.GROUP);
    assertThat(((FindCoordinatorResponseData) member.client.callApi(lookup, 3)).errorCode())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    others.forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(() -> others.stream().allMatch(SimulatedBroker::isReady));

    assertThat(sendHeartbeatAfterFailover(member)).isEqualTo(Errors.NONE);
    cluster.simulator.runFor(Duration.ofMinutes(11));
    assertThat(sendHeartbeatAfterFailover(member)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void movesNativeMembersOfIsolatedCoordinator() {
    cluster.createTopic("views", 6);
    var members = Stream.generate(() -> cluster.addMember("views")).limit(6).toList();
    members.forEach(member -> member.awaitRangeCount(1));

    isolateBroker(cluster.getCoordinator());
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(members)
        .allSatisfy(member -> {
          assertThat(member.getRanges()).hasSize(1);
          assertThat(GroupCluster.findError(member.commitOffset(0))).isEmpty();
        });
  }

  /** Returns the other brokers. Clients still reach all of them. */
  private List<SimulatedBroker> isolateBroker(SimulatedBroker isolated) {
    List<SimulatedBroker> others =
        cluster.brokers.getBrokers().stream().filter(broker -> !broker.equals(isolated)).toList();
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(isolated.getMachine().getHostName()),
            others.stream().map(broker -> broker.getMachine().getHostName()).toList());
    return others;
  }

  private ClassicMember startConsumer(String library) {
    var member = new ClassicMember(cluster, library, TOPIC);
    assertThat(member.takeRanges(TOPIC, 1)).hasSize(1);
    verifyStableMember(member);
    return member;
  }

  private ClassicMember startConnectWorker() {
    var worker = new ClassicMember(cluster, JAVA, ClassicMember.encodeSubscription(TOPIC));
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    worker.syncGroup(new byte[0]);
    verifyStableMember(worker);
    return worker;
  }

  private long fetchKafkaOffset() {
    var response =
        (OffsetFetchResponseData)
            cluster.connectKafkaClient().callApi(GroupRequests.createOffsetFetch(TOPIC), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    var partition = response.topics().getFirst().partitions().getFirst();
    assertThat(Errors.forCode(partition.errorCode())).isEqualTo(Errors.NONE);
    return partition.committedOffset();
  }

  private void verifyStableMember(ClassicMember member) {
    cluster.simulator.runFor(Duration.ofSeconds(6));
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  /** Requires an answer of a broker that acts as the coordinator. */
  private Errors sendHeartbeatAfterFailover(ClassicMember member) {
    cluster.simulator.runFor(Duration.ofSeconds(10));
    member.reconnect(JAVA);
    Errors error = member.sendHeartbeat();
    assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS, Errors.UNKNOWN_MEMBER_ID);
    return error;
  }
}
