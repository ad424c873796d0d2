package io.seglog.simulation.coordinator;

import static io.seglog.simulation.coordinator.WireProducer.startProducer;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.recovery.RaftFileLoss;
import io.seglog.simulation.recovery.ShardBackup;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Transactions across the recovery of shards from backups that predate their outcomes. */
class TransactionRecoveryTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 15, Settings.DEFAULTS);

  /** Each batch with records gets a segment of its own. */
  private final int topicShardId =
      this.<TopicInfo>requireSuccess(done ->
              cluster.shards.admin.createTopic(TOPIC, 1, Map.of("segment.bytes", "1"), done))
          .getShardId();

  @ParameterizedTest(name = "isEarlierOpenInBackup={0}")
  @ValueSource(booleans = {false, true})
  void givesNoEarlierOutcomeToVersion1TransactionWhoseStartIsTrimmed(
      boolean isEarlierOpenInBackup) {
    ShardBackup backup = readBackup(topicShardId);
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_1);
    sendValues(producer, "committed", "committed");
    if (isEarlierOpenInBackup) {
      backup = readBackup(topicShardId);
    }
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    sendValues(producer, "trimmed", "undecided");
    long startOffset = trimToLastSegment();

    recoverShards(backup);

    assertThat(cluster.readCommittedValues(TOPIC, startOffset)).isEmpty();
    assertThat(producer.endTransaction(true)).as("commit of hidden records").isNotEqualTo(NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void commitsTransactionWhoseStartIsTrimmed(Protocol protocol) {
    ShardBackup backup = readBackup(topicShardId);
    WireProducer producer = startProducer(cluster, "id", protocol);
    sendValues(producer, "aborted");
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    sendValues(producer, "trimmed", "committed");
    long startOffset = trimToLastSegment();

    recoverShards(backup);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC, startOffset)).containsExactly("committed");
  }

  @Test
  void givesNoEarlierOutcomeToVersion1BatchAfterGapThatEndsRange() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_1);
    sendValues(producer, "first", "second");
    ShardBackup backup = readBackup(topicShardId);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    assertThat(producer.addPartition(TOPIC)).isEqualTo(NONE);
    ShardInfo shard = getShard(topicShardId);
    List<SimulatedBroker> voters = listVoters(shard).toList();
    voters.forEach(SimulatedBroker::wipeDisk);
    cluster.shards.runSeconds(15);

    assertThat(backup.recoverShard(shard).getLeavesGaps()).isTrue();

    assertThat(producer.produceValue(TOPIC, "aborted")).isEqualTo(NONE);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).doesNotContain("aborted");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void keepsOutcomesAfterRecoveryOfTwoAcceptors(Protocol protocol) {
    WireProducer committed = startProducer(cluster, "committed", protocol);
    WireProducer aborted = startProducer(cluster, "aborted", protocol);
    WireProducer fenced = startProducer(cluster, "fenced", protocol);
    TransactionKey committedKey = committed.getFirstTransaction();
    TransactionKey abortedKey = aborted.getFirstTransaction();
    sendValues(committed, "committed");
    assertThat(committed.sendOffset(TOPIC, 7)).isEqualTo(NONE);
    sendValues(aborted, "aborted");
    assertThat(aborted.sendOffset(TOPIC, 9)).isEqualTo(NONE);
    sendValues(fenced, "fenced");
    ShardBackup first = readBackup(topicShardId);
    ShardBackup second = readBackup((topicShardId + 1) % 3);
    assertThat(committed.endTransaction(true)).isEqualTo(NONE);
    assertThat(aborted.endTransaction(false)).isEqualTo(NONE);
    WireProducer successor = startProducer(cluster, "fenced", protocol);
    sendValues(successor, "open");
    cluster.shards.runSeconds(2);

    recoverShards(first, second);

    assertThat(cluster.resolveOutcome(committedKey))
        .isEqualTo(TransactionOutcome.TRANSACTION_COMMITTED);
    assertThat(cluster.resolveOutcome(abortedKey))
        .isEqualTo(TransactionOutcome.TRANSACTION_ABORTED);
    assertThat(fenced.endTransaction(true)).isNotEqualTo(NONE);
    assertThat(successor.endTransaction(true)).isEqualTo(NONE);
    sendValues(committed, "later");
    assertThat(committed.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("committed", "open", "later");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(7L);
  }

  @Test
  void keepsCommitThatOnlyTwoRecoveredAcceptorsHad() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    TransactionKey key = producer.getFirstTransaction();
    ShardBackup[] backups = {readBackup(topicShardId), readBackup((topicShardId + 1) % 3)};
    List<SimulatedBroker> absent = killVotersOfThirdShard(producer);
    sendValues(producer, "committed");
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    cluster.shards.runSeconds(15);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("committed");
    absent.forEach(SimulatedBroker::startIfStopped);

    recoverShards(backups);

    assertThat(cluster.resolveOutcome(key)).isEqualTo(TransactionOutcome.TRANSACTION_COMMITTED);
  }

  @Test
  @ExpectedToFail(
      value = "no remaining disk tells a commit without a marker from none",
      withExceptions = MultipleFailuresError.class)
  void keepsCommitWithoutMarkerThatOnlyTwoRecoveredAcceptorsHad() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    TransactionKey key = producer.getFirstTransaction();
    ShardBackup[] backups = {readBackup(topicShardId), readBackup((topicShardId + 1) % 3)};
    var _ = killVotersOfThirdShard(producer);
    sendValues(producer, "committed");
    // This is a commit whose notice is lost.
    cluster.changeRecord(producer.id, record -> record.setCurrentNumber(key.getNumber() + 1));
    assertThat(cluster.resolveOutcome(key)).isEqualTo(TransactionOutcome.TRANSACTION_COMMITTED);
    // With a quorum of acceptors after the restart, the range would get its marker.
    List<SimulatedBroker> lostVoters = listVotersOfBackups(backups);
    List<SimulatedBroker> brokers = cluster.shards.cluster.getBrokers();
    brokers.forEach(broker -> broker.getMachine().killProcess());
    RaftFileLoss.destroyRaftFiles(lostVoters);
    brokers.forEach(SimulatedBroker::startIfStopped);
    cluster.shards.runSeconds(5);

    recoverShards(backups);

    TransactionOutcome outcome = cluster.resolveOutcome(key);
    assertAll(() -> assertThat(outcome).isEqualTo(TransactionOutcome.TRANSACTION_COMMITTED));
  }

  /** The new producer's fence is the first use of the register after the recovery. */
  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void guessesNoOutcomeThatOnlyTwoRecoveredAcceptorsHad(Protocol protocol) {
    WireProducer producer = startProducer(cluster, "id", protocol);
    TransactionKey first = producer.getFirstTransaction();
    ShardBackup[] backups = {readBackup(topicShardId), readBackup((topicShardId + 1) % 3)};
    List<SimulatedBroker> absent = killVotersOfThirdShard(producer);
    for (String value : List.of("first", "second", "aborted")) {
      sendValues(producer, value);
      assertThat(producer.endTransaction(!value.equals("aborted"))).isEqualTo(NONE);
    }
    cluster.shards.runSeconds(15);
    absent.forEach(SimulatedBroker::startIfStopped);
    recoverShards(backups);

    WireProducer successor = startProducer(cluster, "id", protocol);

    // The range remembers only its last commit and its last transaction.
    assertThat(LongStream.range(0, 3))
        .map(index ->
            cluster.resolveOutcome(first.toBuilder().setNumber(first.getNumber() + index).build()))
        .containsExactly(
            TransactionOutcome.TRANSACTION_UNKNOWN,
            TransactionOutcome.TRANSACTION_COMMITTED,
            TransactionOutcome.TRANSACTION_ABORTED);
    sendValues(successor, "later");
    assertThat(successor.endTransaction(true)).isEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("first", "second", "later");
  }

  @Test
  void restoresNoTransactionalIdFromBackupsOfAllAcceptors() {
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    sendValues(producer, "aborted");
    ShardBackup[] backups = {readBackup(0), readBackup(1), readBackup(2)};
    WireProducer zombie = producer.copyIdentity("id", Protocol.VERSION_2);
    assertThat(producer.endTransaction(false)).isEqualTo(NONE);
    cluster.shards.runSeconds(2);

    recoverShards(backups);

    assertThat(cluster.readRecord("id")).isEmpty();
    assertThat(zombie.endTransaction(true)).isNotEqualTo(NONE);
    assertThat(cluster.readCommittedValues(TOPIC)).isEmpty();
  }

  private static void sendValues(WireProducer producer, String... values) {
    for (String value : values) {
      assertThat(producer.sendValue(TOPIC, value)).isEqualTo(NONE);
    }
  }

  private List<SimulatedBroker> killVotersOfThirdShard(WireProducer producer) {
    List<SimulatedBroker> voters = listVoters(getShard((topicShardId + 2) % 3)).toList();
    voters.forEach(broker -> broker.getMachine().killProcess());
    producer.closeConnections();
    cluster.shards.runSeconds(5);
    return voters;
  }

  private ShardBackup readBackup(int shardId) {
    return ShardBackup.readBackup(
        cluster.simulator, cluster.shards.admin, getShard(shardId).getFirstHash());
  }

  private long trimToLastSegment() {
    TopicDescription topic =
        requireSuccess(done -> cluster.shards.admin.describeTopic(TOPIC, done));
    List<SegmentInfo> segments = topic.ranges().getFirst().segments();
    long startOffset = segments.getLast().getBaseOffset();
    this.<Long>requireSuccess(
        done -> cluster.shards.admin.trimRange(new TopicRange(TOPIC, 0), startOffset, done));
    cluster.shards.runSeconds(5);
    return startOffset;
  }

  /** Destroys the Raft files of all voters of the shards at once. */
  private List<ShardGeneration> recoverShards(ShardBackup... backups) {
    RaftFileLoss.destroyRaftFiles(listVotersOfBackups(backups));
    cluster.shards.runSeconds(5);
    List<ShardGeneration> generations =
        Stream.of(backups)
            .map(backup -> backup.recoverShard(getShard(backup.header().getShardId())))
            .toList();
    cluster.shards.awaitHealth();
    return generations;
  }

  private List<SimulatedBroker> listVotersOfBackups(ShardBackup... backups) {
    return Stream.of(backups)
        .flatMap(backup -> listVoters(getShard(backup.header().getShardId())))
        .distinct()
        .toList();
  }

  private Stream<SimulatedBroker> listVoters(ShardInfo shard) {
    return shard.getVoterIdsList().stream()
        .map(brokerId -> cluster.shards.cluster.findBroker(brokerId).orElseThrow());
  }

  private ShardInfo getShard(int shardId) {
    return cluster.shards.cluster.getShardMap().listShards().get(shardId);
  }

  private <T> T requireSuccess(Consumer<Consumer<Result<T>>> operation) {
    return cluster.simulator.awaitResult(operation).getValue();
  }
}
