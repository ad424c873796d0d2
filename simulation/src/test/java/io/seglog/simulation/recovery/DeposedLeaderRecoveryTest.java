package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TrimRange;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The only surviving log is that of a deposed leader, and ends with entries that never commit. */
class DeposedLeaderRecoveryTest {
  private static final String TOPIC = "events";
  private static final int RANGE_COUNT = 6;
  private static final int RECORD_COUNT = 4;

  private final RecoveryFixture fixture =
      new RecoveryFixture(Long.getLong("simulation.seed", 1), 3);
  private final TopicKey topicId = fixture.createTopic(TOPIC, RANGE_COUNT, Map.of()).getTopicId();

  DeposedLeaderRecoveryTest() {
    fixture.appendRecords(TOPIC, RANGE_COUNT, RECORD_COUNT);
    fixture.runSeconds(1);
  }

  @ParameterizedTest(name = "opensSuccessor={0}, restartsSurvivor={1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void keepsSegmentWhoseEpochUncommittedSealHasUsed(
      boolean opensSuccessor, boolean restartsSurvivor) {
    var seals = new ArrayList<Operation.Builder>();
    int leaderId = fixture.getShard().getLeaderId();
    for (int index = 0; index < RANGE_COUNT; index++) {
      SegmentInfo active = fixture.describeTopic(TOPIC).ranges().get(index).segments().getLast();
      if (active.getReplicas(0).getBrokerId() == leaderId) {
        seals.add(
            Operation.newBuilder()
                .setSealAndOpen(
                    SealAndOpen.newBuilder()
                        .setRange(getRangeKey(index))
                        .setExpectedEpoch(active.getEpoch())
                        .setSeal(
                            Seal.newBuilder().setEndOffset(RECORD_COUNT).setCompleteReplicaMask(7))
                        .setIdleLeaderId(leaderId)
                        .addAllSuccessorReplicas(
                            opensSuccessor ? active.getReplicasList() : List.of())));
      }
    }
    assertThat(seals).isNotEmpty();

    recoverAfterUncommittedOperations(seals, restartsSurvivor);

    verifyRecordsAfterCleanup();
  }

  @ParameterizedTest(name = "restartsSurvivor={0}")
  @ValueSource(booleans = {false, true})
  void omitsAndReportsUncommittedDelete(boolean restartsSurvivor) {
    var delete = DeleteTopic.newBuilder().setTopicId(topicId).setRequestId(1);

    ShardRecoveryReport report =
        recoverAfterUncommittedOperations(
            List.of(Operation.newBuilder().setDeleteTopic(delete)), restartsSurvivor);

    verifyRecordsAfterCleanup();
    assertThat(report.getUnprovenTopicNamesList()).containsExactly(TOPIC);
  }

  @Test
  void omitsAndReportsUncommittedTrim() {
    var trim = TrimRange.newBuilder().setRange(getRangeKey(0)).setStartOffset(RECORD_COUNT);

    ShardRecoveryReport report =
        recoverAfterUncommittedOperations(List.of(Operation.newBuilder().setTrimRange(trim)), true);

    verifyRecordsAfterCleanup();
    assertThat(report.getUnprovenTopicNamesList()).containsExactly(TOPIC);
  }

  @Test
  void omitsAndReportsUncommittedShorterRetention() {
    var alter =
        AlterTopic.newBuilder()
            .setTopicId(topicId)
            .setRequestId(1)
            .setIssuedAtMillis(fixture.client.getEnvironment().clock().getEpochMillis())
            .addConfigChanges(ConfigEntry.newBuilder().setKey("retention.ms").setValue("1000"));

    ShardRecoveryReport report =
        recoverAfterUncommittedOperations(
            List.of(Operation.newBuilder().setAlterTopic(alter)), true);

    verifyRecordsAfterCleanup();
    assertThat(report.getUnprovenTopicNamesList()).containsExactly(TOPIC);
  }

  @ParameterizedTest(name = "hadMembers={0}, hasMembers={1}, offset={2}")
  @CsvSource({
    "false, false, 4, 2",
    "false, true, 4, 2",
    "true, false, 4, 2",
    "false, false, 1, 1",
    "true, true, 4, 4"
  })
  void raisesOffsetOnlyForUncommittedCommitOfMember(
      boolean hadMembers, boolean hasMembers, long offset, long expectedOffset) {
    GroupTopic key = GroupTopic.newBuilder().setGroup("readers").setTopicId(topicId).build();
    var advance =
        AdvanceGroupEpoch.newBuilder().setKey(key).setRequestId(1).setRetentionMillis(3_600_000);
    long epoch =
        fixture
            .submitOperation(Operation.newBuilder().setAdvanceGroupEpoch(advance))
            .getValue()
            .getGroupOffsets()
            .getEpoch();
    GroupEpoch writer = GroupEpoch.newBuilder().setKey(key).setEpoch(epoch).build();
    assertThat(fixture.submitOperation(createCommit(writer, 1, hadMembers, 2)).isSuccess())
        .isTrue();

    recoverAfterUncommittedOperations(List.of(createCommit(writer, 2, hasMembers, offset)), true);

    assertThat(
            fixture
                .submitOperation(Operation.newBuilder().setFetchOffsets(key))
                .getValue()
                .getGroupOffsets()
                .getOffsetsList())
        .extracting(CommittedOffset::getOffset)
        .containsExactly(expectedOffset);
  }

  /** A restarted voter does not know that its last entry has committed. */
  @Test
  void keepsLastCreationOfRestartedSurvivor() {
    fixture.createTopic("last", 3, Map.of("retention.ms", "123000"));
    fixture.runSeconds(1);
    List<SimulatedBroker> survivors = fixture.listMinority();
    fixture.destroyRaftFiles(fixture.listMajority());
    survivors.forEach(SimulatedBroker::restartProcess);

    fixture.recoverShard();

    assertThat(fixture.describeTopic("last").info().getConfig().getRetentionMillis())
        .isEqualTo(123_000);
  }

  private static Operation.Builder createCommit(
      GroupEpoch writer, long sequence, boolean hasMembers, long offset) {
    return Operation.newBuilder()
        .setCommitOffsets(
            CommitOffsets.newBuilder()
                .setWriter(writer)
                .setSequence(sequence)
                .setHasMembers(hasMembers)
                .addOffsets(CommittedOffset.newBuilder().setOffset(offset)));
  }

  private RangeKey getRangeKey(int index) {
    return TopicId.fromKey(topicId).getRangeId(index).toKey();
  }

  private ShardRecoveryReport recoverAfterUncommittedOperations(
      List<Operation.Builder> operations, boolean restartsSurvivor) {
    SimulatedBroker deposed = fixture.listVoters().getFirst();
    Broker broker = deposed.findInstance().orElseThrow();
    List<SimulatedBroker> majority = fixture.listOtherBrokers(List.of(deposed));
    fixture.partitionBrokers(List.of(deposed));
    for (Operation.Builder operation : operations) {
      broker
          .getEventLoop()
          .execute(() ->
              broker
                  .controlLoop()
                  .router()
                  .submitOperation(operation.build(), Duration.ofSeconds(1).toNanos(), _ -> {}));
    }
    fixture.appendRecords(TOPIC, RANGE_COUNT, RECORD_COUNT);
    // The sockets would otherwise deliver the majority's log after the partition.
    fixture.simulator.getNetwork().resetConnections(deposed.getMachine().getHostName(), 1);
    fixture.destroyRaftFiles(majority);
    if (restartsSurvivor) {
      deposed.restartProcess();
    }
    fixture.simulator.getNetwork().healPartitions();
    return fixture.recoverShard().getReport();
  }

  private void verifyRecordsAfterCleanup() {
    fixture.resumeCleanup(/* deletesUnlisted= */ true);
    fixture.runSeconds(30);
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    fixture.verifyAllRecords();
  }
}
