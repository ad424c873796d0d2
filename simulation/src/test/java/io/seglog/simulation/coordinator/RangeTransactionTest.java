package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.Segments;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortInterval;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ParticipantOutcome;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.fixture.Version2Appends;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The rules by which a range admits, ends and serves transactions. */
final class RangeTransactionTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  /** With fewer than six brokers, the loss of two also stops the shards of a transactional id. */
  private final TransactionCluster cluster =
      new TransactionCluster(
          SEED, 6, Settings.DEFAULTS.withValue(CompactionSettings.PRODUCER_DELAY, "0s"));

  private final RangeProbe probe = new RangeProbe(cluster, TOPIC, Map.of());

  @Test
  void nextTransactionWaitsForMarkerWhoseNoticeIsLost() {
    verifyLostNotice();
  }

  @Test
  void waitingBatchContinuesInNextSegment() {
    probe.<TopicInfo>callAdmin(
        (admin, done) -> admin.alterTopic(TOPIC, 0, Map.of("segment.bytes", "1"), Set.of(), done));

    verifyLostNotice();

    assertThat(probe.describeRange().segments()).hasSize(2);
  }

  private void verifyLostNotice() {
    WireProducer first = sendValue(Protocol.VERSION_2, "aborted");
    long number = first.getFirstTransaction().getNumber();
    cluster.changeRecord(
        first.id,
        record ->
            record
                .setCurrentNumber(number + 1)
                .addAborts(AbortInterval.newBuilder().setFirstNumber(number).setCount(1)));
    first.setIdentity(first.producerId, (short) (first.epoch + 1));
    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED))
        .as("end without a marker")
        .isEqualTo(1);

    long startNanos = cluster.simulator.getNanoTime();
    assertThat(first.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
    assertThat(Duration.ofNanos(cluster.simulator.getNanoTime() - startNanos))
        .isLessThan(Duration.ofMillis(200));
    assertThat(first.endTransaction(true)).isEqualTo(Errors.NONE);

    probe.verifyCommittedValues(List.of("committed"));
    assertThat(probe.findEndOffset(Isolation.READ_UNCOMMITTED)).isEqualTo(4);
  }

  @Test
  void refusesLateBatchOfCommittedTransaction() {
    WireProducer producer = sendValue(Protocol.VERSION_2, "committed");
    assertThat(producer.copyIdentity(producer.id, Protocol.VERSION_2).endTransaction(true))
        .isEqualTo(Errors.NONE);
    probe.verifyCommittedValues(List.of("committed"));

    assertThat(producer.sendValue(TOPIC, "late")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
  }

  @Test
  void ignoresLateOutcomeOfEarlierTransaction() {
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);
    TransactionParticipant earlier = createParticipant(producer);
    commitValue(producer, "committed");
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(Errors.NONE);

    applyOutcome(earlier, TransactionOutcome.TRANSACTION_COMMITTED);

    probe.verifyCommittedValues(List.of("committed"));
  }

  @Test
  void keepsTransactionOpenAcrossSealUntilItsOutcome() {
    WireProducer producer = sendValue(Protocol.VERSION_2, "slow");
    probe.sealSegment(/* moves= */ true);
    cluster.shards.runSeconds(20);
    probe.verifyCommittedValues(List.of());

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);

    probe.verifyCommittedValues(List.of("slow"));
  }

  @Test
  void refusesLateBatchOfEndedTransactionAfterSeal() {
    WireProducer producer = sendValue(Protocol.VERSION_2, "committed");
    assertThat(producer.copyIdentity(producer.id, Protocol.VERSION_2).endTransaction(true))
        .isEqualTo(Errors.NONE);
    probe.verifyCommittedValues(List.of("committed"));
    probe.sealSegment(/* moves= */ true);

    assertThat(producer.sendValue(TOPIC, "late")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
  }

  /** Without the producer's sequence state, only the number can refuse the batch. */
  @Test
  void refusesLateBatchDuringNextTransaction() {
    var expiring =
        new TransactionCluster(
            SEED, 3, Settings.DEFAULTS.withValue(ReplicationSettings.PRODUCER_EXPIRY, "1s"));
    var idle = new RangeProbe(expiring, TOPIC, Map.of("segment.ms", "1000"));
    WireProducer producer = WireProducer.startProducer(expiring, "id", Protocol.VERSION_2);
    WireProducer late = producer.copyIdentity(producer.id, Protocol.VERSION_2);
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    assertThat(producer.sendValue(idle.topic, "open")).isEqualTo(Errors.NONE);
    expiring.shards.runSeconds(45);

    assertThat(late.sendValue(idle.topic, "late")).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
  }

  @Test
  void refusesSequenceOfEarlierTransaction() {
    WireProducer producer = sendValue(Protocol.KAFKAJS, "aborted");
    assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);

    assertThat(producer.copyIdentity(producer.id, Protocol.KAFKAJS).sendValue(TOPIC, "other"))
        .isEqualTo(Errors.INVALID_TXN_STATE);

    // After a commit, neither an abort nor different records can explain the refusal.
    WireProducer committer = WireProducer.startProducer(cluster, "committer", Protocol.VERSION_1);
    assertThat(committer.sendValue(TOPIC, "equal")).isEqualTo(Errors.NONE);
    assertThat(committer.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(committer.copyIdentity(committer.id, Protocol.VERSION_1).sendValue(TOPIC, "equal"))
        .isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void abortsTimedOutTransactionOfRangeThatNoBrokerHasLoaded() {
    var idle = new RangeProbe(cluster, "idle", Map.of("segment.ms", "1000"));
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);
    assertThat(producer.sendValue(idle.topic, "abandoned")).isEqualTo(Errors.NONE);
    cluster.shards.runSeconds(10);
    assertThat(idle.describeRange().segments()).allMatch(SegmentInfo::hasEndOffset);

    cluster.restartBrokers();
    cluster.shards.runSeconds(90);

    // The description asks only the shard, so it loads no range.
    assertThat(idle.describeRange().segments().getLast().getEndOffset()).isEqualTo(2);
    assertThat(idle.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(2);
    idle.verifyCommittedValues(List.of());
  }

  @Test
  void countsIdleTimeOfRangeTowardTimeout() {
    var idle = new RangeProbe(cluster, "idle", Map.of("segment.ms", "1000"));
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);
    assertThat(producer.sendValue(idle.topic, "abandoned")).isEqualTo(Errors.NONE);
    WireProducer other = WireProducer.startProducer(cluster, "other", Protocol.VERSION_2);

    // Each of these transactions opens a segment, which restores the table from the last seal.
    for (int seconds = 0; seconds < 50; seconds += 10) {
      cluster.shards.runSeconds(10);
      assertThat(other.sendValue(idle.topic, "committed")).isEqualTo(Errors.NONE);
      assertThat(other.endTransaction(true)).isEqualTo(Errors.NONE);
      assertThat(idle.findEndOffset(Isolation.READ_COMMITTED)).isZero();
    }
    cluster.shards.runSeconds(22);

    assertThat(idle.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(12);
  }

  @Test
  void holdsTransactionWithUnknownOutcomeUntilOperatorEndsIt() {
    WireProducer producer = sendValue(Protocol.VERSION_2, "unknown");
    cluster.changeRecord(producer.id, _ -> null);
    cluster.shards.runSeconds(16 * 60);

    Metrics metrics = probe.getLoop(probe.getLeader()).context().environment().metrics();
    assertThat(metrics.getValue("replication_unknown_transactions")).isEqualTo(1);
    assertThat(metrics.getValue("replication_old_transactions")).isEqualTo(1);
    assertThat(
            probe
                .callLeader(
                    ParticipantMethods.LIST_PRODUCERS, ListProducersRequest.getDefaultInstance())
                .getValue()
                .getProducersList())
        .extracting(RangeProducer::getProducerId)
        .containsExactly(producer.producerId);
    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isZero();

    applyOutcome(createParticipant(producer), TransactionOutcome.TRANSACTION_ABORTED);
    cluster.shards.runSeconds(1);

    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(2);
    assertThat(metrics.getValue("replication_open_transactions")).isZero();
    probe.verifyCommittedValues(List.of());
  }

  @Test
  void findsUnlistedAbortsForReadersAndCompaction() {
    WireProducer spanning = WireProducer.startProducer(cluster, "spanning", Protocol.VERSION_1);
    assertThat(spanning.sendValue(TOPIC, "first")).isEqualTo(Errors.NONE);
    probe.sealSegment(/* moves= */ false);
    List<String> expected = writeAlternatingOutcomes(2 * AbortedIntervals.MAX_LISTED_COUNT);
    assertThat(spanning.sendValue(TOPIC, "second")).isEqualTo(Errors.NONE);
    assertThat(spanning.endTransaction(false)).isEqualTo(Errors.NONE);
    probe.verifyCommittedValues(expected);
    probe.sealSegment(/* moves= */ true);

    probe.verifyCommittedValues(expected);
    assertThat(cluster.shards.cluster.sumCounters().get("read_abort_scan_bytes")).isPositive();

    Map<String, String> config = Map.of("cleanup.policy", "compact");
    probe.<TopicInfo>callAdmin((admin, done) -> admin.alterTopic(TOPIC, 0, config, Set.of(), done));
    cluster.shards.runSeconds(45);

    probe.verifyCommittedValues(expected);
    assertThat(probe.consumeValues(Isolation.READ_UNCOMMITTED, expected.size()))
        .isEqualTo(expected);

    // After a record, each pair of transactions takes 4 offsets. Compaction has merged them.
    probe.trimRange(1 + 4 * 10);
    probe.verifyCommittedValues(expected.subList(10, expected.size()));
  }

  @Test
  void refusesNewProducerIdsAtLimitUntilOneExpires() {
    int limit = TransactionTable.MAX_ENTRY_COUNT;
    int callCount = 256;
    for (int firstId = 0; firstId < limit; firstId += callCount) {
      var outcomes = ApplyOutcomesRequest.newBuilder();
      for (int producerId = firstId; producerId < firstId + callCount; producerId++) {
        var participant =
            TransactionParticipant.newBuilder()
                .setRange(probe.rangeId.toKey())
                .setTransaction(
                    TransactionKey.newBuilder()
                        .setProducerId(producerId)
                        .setNumber(TransactionNumbers.computeNumber(producerId, 0)));
        outcomes
            .addOutcomesBuilder()
            .setParticipant(participant)
            .setOutcome(TransactionOutcome.TRANSACTION_ABORTED);
      }
      assertThat(openTransactions(LongStream.range(firstId, firstId + callCount).boxed().toList()))
          .allMatch(Result::isSuccess);
      assertThat(probe.callLeader(ParticipantMethods.APPLY_OUTCOMES, outcomes.build()).isSuccess())
          .isTrue();
    }
    assertThat(probe.describeRange().segments())
        .hasSize(limit / TransactionTable.MAX_SEGMENT_ABORT_COUNT);
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);

    assertThat(openTransactions(List.of(producer.producerId)).getFirst().getFailure().getMessage())
        .contains("32768 transactional producers");

    cluster.shards.runSeconds(Range.MIN_PRODUCER_RETENTION_SECONDS + 5);
    commitValue(producer, "admitted");
    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(2L * limit + 2);
  }

  @Test
  void hidesAbortedVersion1BatchesOnBothSidesOfUncleanSeal() {
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_1);
    commitValue(producer, "committed");
    assertThat(producer.sendValue(TOPIC, "interrupted")).isEqualTo(Errors.NONE);
    cluster.shards.runSeconds(1);
    List<SimulatedBroker> lost =
        List.of(
            probe.getLeader(), probe.getBroker(probe.describeRange().route().getFollowerIds(0)));
    lost.forEach(SimulatedBroker::wipeDisk);

    lost.forEach(SimulatedBroker::startIfStopped);
    cluster.shards.runSeconds(30);
    probe.<Empty>callAdmin((admin, done) -> admin.sealUncleanly(new TopicRange(TOPIC, 0), done));

    assertThat(producer.produceValue(TOPIC, "after the gap")).isEqualTo(Errors.NONE);

    assertThat(producer.initialize(60_000)).isEqualTo(Errors.NONE);
    commitValue(producer, "next");
    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED))
        .isGreaterThan(Segments.MAX_RECORD_COUNT);
    probe.verifyCommittedValues(List.of("committed", "next"));
  }

  @Test
  void recreatedTopicKnowsNothingOfEarlierTransaction() {
    WireProducer producer = sendValue(Protocol.VERSION_2, "deleted");
    probe.<Empty>callAdmin((admin, done) -> admin.deleteTopic(TOPIC, done));
    var recreated = new RangeProbe(cluster, TOPIC, Map.of());

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    commitValue(producer, "new");

    recreated.verifyCommittedValues(List.of("new"));
    assertThat(recreated.findEndOffset(Isolation.READ_UNCOMMITTED)).isEqualTo(2);
  }

  private List<String> writeAlternatingOutcomes(int abortCount) {
    WireProducer producer = WireProducer.startProducer(cluster, "id", Protocol.VERSION_2);
    var committed = new ArrayList<String>();
    for (int index = 0; index < abortCount; index++) {
      assertThat(producer.sendValue(TOPIC, index + "=aborted")).isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
      committed.add(index + "=committed");
      commitValue(producer, committed.getLast());
    }
    return committed;
  }

  private WireProducer sendValue(Protocol protocol, String value) {
    WireProducer producer = WireProducer.startProducer(cluster, "id", protocol);
    assertThat(producer.sendValue(TOPIC, value)).isEqualTo(Errors.NONE);
    return producer;
  }

  private static void commitValue(WireProducer producer, String value) {
    assertThat(producer.sendValue(TOPIC, value)).isEqualTo(Errors.NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
  }

  private TransactionParticipant createParticipant(WireProducer producer) {
    return TransactionParticipant.newBuilder()
        .setRange(probe.rangeId.toKey())
        .setTransaction(producer.getFirstTransaction())
        .build();
  }

  /** Appends a version 2 batch of epoch 0 for each producer id, without a check of that id. */
  private List<Result<Empty>> openTransactions(List<Long> producerIds) {
    DataLoop loop = probe.getLoop(probe.getLeader());
    return cluster.simulator.awaitResult(done ->
        loop.getEventLoop()
            .execute(() ->
                FanOut.<Long, Result<Empty>>collectValues(
                    producerIds,
                    (producerId, callback) ->
                        Version2Appends.appendValue(
                            loop, probe.rangeId, producerId, 0, "open", callback),
                    done)));
  }

  private void applyOutcome(TransactionParticipant participant, TransactionOutcome outcome) {
    var request =
        ApplyOutcomesRequest.newBuilder()
            .addOutcomes(
                ParticipantOutcome.newBuilder().setParticipant(participant).setOutcome(outcome));
    assertThat(probe.callLeader(ParticipantMethods.APPLY_OUTCOMES, request.build()).isSuccess())
        .isTrue();
  }
}
