package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupName;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A crashed coordinator returns after its group has continued. */
class ReturningCoordinatorTest {
  private static final String TOPIC = "clicks";

  private GroupCluster cluster = new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");

  @BeforeEach
  void createTopic() {
    cluster.createTopic(TOPIC, 1);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 0", "false, 120, 90", "true, 1, 90", "true, 120, 0"})
  void givesNoOffsetIfMemberLeftBeforeDeletion(
      boolean isStatic, int downtimeSeconds, int uptimeSeconds) {
    ClassicMember member = startMember(isStatic);
    SimulatedBroker coordinator = killCoordinator();
    rejoinGroup(member);
    member.leaveGroup();
    cluster.simulator.runFor(Duration.ofSeconds(downtimeSeconds));
    deleteTopic();
    restartBroker(coordinator, uptimeSeconds);

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void givesNoOffsetAfterDeletionOfGroup(boolean deletesTopicFirst, boolean rejoinsFirst) {
    ClassicMember member = startMember(false);
    SimulatedBroker coordinator = killCoordinator();
    if (rejoinsFirst) {
      rejoinGroup(member);
    }
    if (deletesTopicFirst) {
      deleteTopic();
    }
    member.reconnect(JAVA);
    member.leaveGroup();
    var name = GroupName.newBuilder().setGroup(GroupCluster.GROUP).build();
    cluster.simulator.runFor(Duration.ofSeconds(deletesTopicFirst ? 6 : 44));
    // A group without members or offsets is unknown, but its markers are removed too.
    assertThat(cluster.callMethod(GroupMethods.DELETE_GROUP, name))
        .matches(result -> result.isSuccess() || result.hasErrorCode(ErrorCode.UNKNOWN_GROUP));
    if (!deletesTopicFirst) {
      deleteTopic();
    }
    restartBroker(coordinator, 0);

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(-1);
  }

  @Test
  void givesNoOffsetIfSuccessorHasRestartedToo() {
    SimulatedBroker coordinator = leaveSuccessorAndDeleteTopic();
    cluster.getCoordinator().restartProcess();
    restartBroker(coordinator, 10);

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(-1);
  }

  /** The returned coordinator has not seen the member leave before the deletion. */
  @Test
  void givesNoOffsetWhileSuccessorIsDown() {
    SimulatedBroker coordinator = leaveSuccessorAndDeleteTopic();
    SimulatedBroker successor = cluster.getCoordinator();
    restartBroker(coordinator, 10);
    successor.getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isEqualTo(-1);
  }

  @Test
  void startsAtFirstRecordIfMemberLeftAfterDeletion() {
    ClassicMember member = startMember(false);
    SimulatedBroker coordinator = killCoordinator();
    rejoinGroup(member);
    deleteTopic();
    member.leaveGroup();
    restartBroker(coordinator, 0);

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isZero();
  }

  /** The successor discards the group before the member's time to join again has ended. */
  @Test
  void startsAtFirstRecordIfSuccessorStillAwaitedMember() {
    startMember(true);
    SimulatedBroker coordinator = killCoordinator();
    cluster.describeGroup();
    restartBroker(coordinator, 3);
    deleteTopic();

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isZero();
  }

  @Test
  void startsAtFirstRecordAfterSecondCrashUnderLaterMember() {
    ClassicMember member = startMember(false);
    SimulatedBroker coordinator = killCoordinator();
    rejoinGroup(member);
    member.leaveGroup();
    restartBroker(coordinator, 0);
    startMember(true);
    killCoordinator();
    deleteTopic();
    restartBroker(coordinator, 0);

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void startsAtFirstRecordIfAllBrokersRestartUnderLaterMember(int earlierCrashCount) {
    cluster = new GroupCluster(Long.getLong("simulation.seed", 1), 7, "64MiB");
    createTopic();
    ClassicMember member = startMember(false);
    for (int count = 0; count < earlierCrashCount; count++) {
      killCoordinator();
      rejoinGroup(member);
    }
    member.leaveGroup();
    cluster.simulator.runFor(Duration.ofMinutes(2));
    startMember(false);
    cluster.brokers.getBrokers().forEach(SimulatedBroker::restartProcess);
    cluster.runUntil(
        () -> cluster.brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
    deleteTopic();

    assertThat(fetchOffsetOfNewMemberAfterCreation()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 90})
  void restoresNoDepartedConnectWorker(int uptimeSeconds) {
    var worker = new ClassicMember(cluster, JAVA, new byte[0]);
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    worker.syncGroup(new byte[0]);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    SimulatedBroker coordinator = killCoordinator();
    worker.reconnect(JAVA);
    assertThat(worker.sendHeartbeat()).isEqualTo(Errors.NONE);
    worker.leaveGroup();
    restartBroker(coordinator, uptimeSeconds);

    worker.reconnect(JAVA);
    assertThat(worker.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  private ClassicMember startMember(boolean isStatic) {
    var member =
        isStatic
            ? new ClassicMember(cluster, JAVA, TOPIC, "instance")
            : new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.simulator.runFor(Duration.ofSeconds(6));
    return member;
  }

  /** Returns the killed coordinator. */
  private SimulatedBroker leaveSuccessorAndDeleteTopic() {
    ClassicMember member = startMember(false);
    SimulatedBroker coordinator = killCoordinator();
    rejoinGroup(member);
    member.leaveGroup();
    cluster.simulator.runFor(Duration.ofMinutes(2));
    deleteTopic();
    return coordinator;
  }

  private void rejoinGroup(ClassicMember member) {
    member.reconnect(JAVA);
    if (member.sendHeartbeat() == Errors.UNKNOWN_MEMBER_ID) {
      member.memberId = "";
      member.takeRanges(TOPIC, 1);
    }
    cluster.simulator.runFor(Duration.ofSeconds(6));
  }

  private SimulatedBroker killCoordinator() {
    SimulatedBroker coordinator = cluster.getCoordinator();
    coordinator.getMachine().killProcess();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    return coordinator;
  }

  private void restartBroker(SimulatedBroker broker, int uptimeSeconds) {
    broker.restartProcess();
    cluster.runUntil(() -> broker.isReady() && cluster.getCoordinator().equals(broker));
    cluster.simulator.runFor(Duration.ofSeconds(uptimeSeconds));
  }

  private void deleteTopic() {
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
  }

  private long fetchOffsetOfNewMemberAfterCreation() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRangeAfterRebalanceTimeout(TOPIC);
    var response =
        (OffsetFetchResponseData) member.client.callApi(GroupRequests.createOffsetFetch(TOPIC), 5);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }
}
