package io.seglog.simulation.groups;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A range has two records before a KafkaJS member subscribes, which never commits. */
class ListedStartTest {
  private static final String TOPIC = "orders";

  /** KafkaJS sends no software name. */
  private static final String KAFKAJS = "";

  private static final long NO_OFFSET = -1;

  enum Fault {
    NONE,
    COORDINATOR_CRASH,
    COORDINATOR_DRAIN,
    FULL_RESTART
  }

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 4, "64MiB");
  private final ClassicMember member;

  ListedStartTest() {
    cluster.createTopic(TOPIC, 1);
    cluster.appendRecords(TOPIC, 0, 2);
    member = startMember();
  }

  @ParameterizedTest
  @EnumSource
  void resumesAtListedEnd(Fault fault) {
    assertThat(member.resolvePosition(TOPIC, LATEST_TIMESTAMP)).isEqualTo(2);
    cluster.appendRecords(TOPIC, 0, 3);

    injectFault(fault);
    member.reconnect(KAFKAJS);

    assertThat(rejoinGroup()).isEqualTo(2);
  }

  /** The member that has listed the end stays a reader, as in a rolling deployment. */
  @Test
  void givesListedEndOnlyToOwnerThatListsEnd() {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    cluster.appendRecords(TOPIC, 0, 3);

    member.takeRanges(TOPIC, 1);

    assertThat(member.resolvePosition(TOPIC, EARLIEST_TIMESTAMP)).isZero();
    assertThat(rejoinGroup()).isEqualTo(2);
    assertThat(ClassicMember.listOffset(member.client, TOPIC, LATEST_TIMESTAMP))
        .as("the request of another KafkaJS fetcher")
        .isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void givesListedEndToNoEarliestMemberSoonAfterFault(Fault fault) {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    injectFault(fault);
    member.reconnect(KAFKAJS);
    member.leaveGroup();

    assertThat(startMember().resolvePosition(TOPIC, EARLIEST_TIMESTAMP)).isZero();
  }

  /** The member's ListOffsets may then go to a broker that has not seen its OffsetFetch. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void returnsListedEndAsOffsetOfItsMemberSoonAfterFault(Fault fault) {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    cluster.appendRecords(TOPIC, 0, 3);
    injectFault(fault);
    member.reconnect(KAFKAJS);

    member.takeRanges(TOPIC, 1);

    assertThat(ClassicMember.fetchOffset(member.client, TOPIC, 4)).isEqualTo(2);
    assertThat(ClassicMember.fetchOffset(cluster.connectKafkaClient(KAFKAJS), TOPIC, 4))
        .as("the fetch of a lag monitor")
        .isEqualTo(NO_OFFSET);
  }

  @Test
  void givesListedEndToNoLagMonitor() {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    cluster.appendRecords(TOPIC, 0, 3);
    rejoinGroup();
    SimulatedKafkaClient admin = cluster.connectKafkaClient(KAFKAJS);

    assertThat(ClassicMember.fetchOffset(admin, TOPIC, 4)).isEqualTo(NO_OFFSET);
    assertThat(ClassicMember.listOffset(admin, TOPIC, LATEST_TIMESTAMP)).isEqualTo(5);
  }

  /** KafkaJS leaves and restarts itself once its retries of a broker are exhausted. */
  @ParameterizedTest
  @CsvSource({"false, 0, 5", "true, 0, 2", "true, 30, 2", "true, 50, 5"})
  void resumesAfterRestartOnlySoonAfterBrokerFailure(
      boolean killsBroker, int downtimeSeconds, long expectedOffset) {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    cluster.appendRecords(TOPIC, 0, 3);
    if (killsBroker) {
      cluster.brokers.getBrokers().stream()
          .filter(broker -> !broker.equals(cluster.getCoordinator()))
          .findFirst()
          .orElseThrow()
          .getMachine()
          .killProcess();
      runForSeconds(10);
    }

    member.leaveGroup();
    runForSeconds(downtimeSeconds);

    assertThat(startMember().resolvePosition(TOPIC, LATEST_TIMESTAMP)).isEqualTo(expectedOffset);
  }

  @Test
  void keepsStartOfIdleRangeAndEndsItAfterFiveMinutesWithRecords() {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    runWithHeartbeats(500);
    cluster.appendRecords(TOPIC, 0, 3);

    runWithHeartbeats(295);
    assertThat(rejoinGroup()).isEqualTo(2);
    runWithHeartbeats(75);
    assertThat(rejoinGroup()).isEqualTo(5);
  }

  /** KafkaJS's admin client fetches the offsets and lists the ends to compute the lag. */
  @Test
  void storesNoEndForMemberThatStartsAtFirstRecord() {
    assertThat(member.resolvePosition(TOPIC, EARLIEST_TIMESTAMP)).isZero();
    ClassicMember.listOffset(member.client, TOPIC, LATEST_TIMESTAMP);
    SimulatedKafkaClient admin = cluster.connectKafkaClient(KAFKAJS);
    ClassicMember.fetchOffset(admin, TOPIC, 4);
    ClassicMember.listOffset(admin, TOPIC, LATEST_TIMESTAMP);

    member.takeRanges(TOPIC, 1);

    assertThat(ClassicMember.fetchOffset(member.client, TOPIC, 4)).isEqualTo(NO_OFFSET);
  }

  /** sarama lists the end first, also with {@code OffsetOldest}. */
  @Test
  void storesNoEndForSaramaWithoutSoftwareName() {
    ClassicMember.fetchOffset(member.client, TOPIC, 5);
    ClassicMember.listOffset(member.client, TOPIC, LATEST_TIMESTAMP);

    member.takeRanges(TOPIC, 1);

    assertThat(ClassicMember.fetchOffset(member.client, TOPIC, 5)).isEqualTo(NO_OFFSET);
  }

  @Test
  void storesNoEndOfDeletedTopicForItsSuccessor() {
    ClassicMember.fetchOffset(member.client, TOPIC, 4);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.createTopic(TOPIC, 1);
    cluster.appendRecords(TOPIC, 0, 3);
    runForSeconds(6);
    ClassicMember.listOffset(member.client, TOPIC, LATEST_TIMESTAMP);

    member.takeRanges(TOPIC, 1);

    assertThat(rejoinGroup()).isZero();
  }

  @Test
  void initializesOffsetOfRunningGroupAtKnownStartAndOnlyOnce() {
    member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
    cluster.appendRecords(TOPIC, 0, 3);

    assertThat(initializeOffset(0, 5)).isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(2L);

    assertThat(member.commitOffset(TOPIC, 4)).isEqualTo(Errors.NONE);
    assertThat(initializeOffset(0, 1)).isEmpty();
    assertThat(cluster.fetchOffsets(TOPIC)).containsExactly(4L);
    assertThat(initializeOffset(1, 0)).contains(ErrorCode.INVALID_REQUEST);
    assertThat(initializeOffset(0, -1)).contains(ErrorCode.INVALID_REQUEST);
  }

  private Optional<ErrorCode> initializeOffset(int rangeIndex, long offset) {
    var request = GroupCommitRequest.newBuilder().setGroup(GroupCluster.GROUP);
    request
        .addTopicsBuilder()
        .setTopic(TOPIC)
        .addInitialOffsetsBuilder()
        .setRangeIndex(rangeIndex)
        .setOffset(offset);
    return GroupCluster.findError(cluster.callMethod(GroupMethods.COMMIT_OFFSETS, request.build()));
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case NONE -> {}
      case COORDINATOR_CRASH -> cluster.getCoordinator().getMachine().killProcess();
      case COORDINATOR_DRAIN -> cluster.setState(cluster.getCoordinator(), BrokerState.DRAINING);
      case FULL_RESTART -> {
        cluster.brokers.getBrokers().forEach(SimulatedBroker::restartProcess);
        cluster.runUntil(
            () -> cluster.brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
      }
    }
    runForSeconds(10);
  }

  private ClassicMember startMember() {
    var newMember = new ClassicMember(cluster, KAFKAJS, TOPIC);
    newMember.takeRanges(TOPIC, 1);
    return newMember;
  }

  private long rejoinGroup() {
    member.takeRanges(TOPIC, 1);
    return member.resolvePosition(TOPIC, LATEST_TIMESTAMP);
  }

  private void runWithHeartbeats(int seconds) {
    for (int second = 0; second < seconds; second += 5) {
      runForSeconds(5);
      assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }
  }

  private void runForSeconds(int seconds) {
    cluster.simulator.runFor(Duration.ofSeconds(seconds));
  }
}
