package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.RollTarget;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.fixture.Version2Appends;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The memory that aborts and closed transactions take in replicas and shards. */
final class EndedTransactionMemoryTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  /** The soft limit is 128 aborts, and the hard limit 256. */
  private static final Settings SMALL_BUDGET =
      Settings.DEFAULTS.withValue(ReplicationSettings.PRODUCER_STATE_BYTES, "16KiB");

  private TransactionCluster cluster;
  private RangeProbe probe;

  @Test
  void rollsSegmentAtSoftLimitOfAborts() {
    startCluster(SMALL_BUDGET);
    abortTransactions(127);
    cluster.shards.runSeconds(20);
    assertThat(probe.describeRange().segments()).hasSize(1);

    abortTransactions(1);
    cluster.shards.runSeconds(3);

    assertThat(probe.describeRange().segments().getFirst().getEndOffset()).isEqualTo(256);
    probe.verifyCommittedValues(List.of());
  }

  @Test
  void rollsSegmentWithFewerAbortsIfFollowerLacksMemory() {
    startCluster(SMALL_BUDGET);
    abortTransactions(40);
    SimulatedBroker follower = probe.getBroker(probe.describeRange().route().getFollowerIds(0));
    long stateBytes = follower.getSettings().getValue(BrokerSettings.STATE_BYTES);

    follower.getMachine().getProcess().getMemory().addSource(MemoryKind.GROUPS, () -> stateBytes);
    cluster.shards.runSeconds(20);

    assertThat(probe.describeRange().segments().getFirst().getEndOffset()).isEqualTo(80);
  }

  @Test
  void refusesOnlyNewTransactionsAtHardLimitOfAbortsUntilRoll() {
    // A store with 8 segments is at its limit, where aborts cause no roll.
    startCluster(SMALL_BUDGET.withValue(ReplicationSettings.RANGE_STATE_BYTES, "16KiB"));
    WireProducer open = WireProducer.startProducer(cluster, "open", Protocol.VERSION_2);
    for (int index = 0; index < 8; index++) {
      assertThat(open.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
      probe.sealSegment(/* moves= */ false);
    }
    abortTransactions(256);
    cluster.shards.runSeconds(2);

    Result<Empty> refused = appendValues(probe, List.of(1L)).getFirst();

    assertThat(refused).matches(result -> result.hasErrorCode(ErrorCode.OVERLOADED));
    assertThat(refused.getFailure().getMessage()).contains("abortCount=256");
    assertThat(appendPlainValue(probe)).matches(Result::isSuccess);
    assertThat(open.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
    assertThat(open.endTransaction(true)).isEqualTo(Errors.NONE);

    probe.sealSegment(/* moves= */ false);

    assertThat(appendValues(probe, List.of(1L))).allMatch(Result::isSuccess);
  }

  @Test
  void refusedSealDropsClosedTransactionsAfterMinimumRetention() {
    startCluster(Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "64KiB"));
    fillShardWithProducerState();
    startRoll();
    cluster.shards.runSeconds(Range.MIN_PRODUCER_RETENTION_SECONDS - 30);

    assertThat(appendPlainValue(probe))
        .matches(result -> result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE));

    cluster.shards.runSeconds(45);

    assertThat(appendPlainValue(probe)).matches(Result::isSuccess);
  }

  @Test
  void fullShardAdmitsSealThatPrecedesMarker() {
    commitBehindSealInFullShard(/* voterStatePercent= */ 0);
  }

  @Test
  @ExpectedToFail(
      value = "the seal waits for the eviction of producers, which the voter could not hold",
      withExceptions = AssertionError.class)
  void fullShardAdmitsSealThatPrecedesMarkerWhileVoterIsFull() {
    commitBehindSealInFullShard(/* voterStatePercent= */ 90);
  }

  private void commitBehindSealInFullShard(int voterStatePercent) {
    startCluster(Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "64KiB"));
    WireProducer producer = WireProducer.startProducer(cluster, "open", Protocol.VERSION_2);
    assertThat(producer.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
    fillShardWithProducerState();
    SimulatedBroker voter = cluster.drawBroker();
    long addedBytes =
        voter.getSettings().getValue(BrokerSettings.STATE_BYTES) * voterStatePercent / 100;
    voter.getMachine().getProcess().getMemory().addSource(MemoryKind.SHARD_STATE, () -> addedBytes);
    cluster.shards.runSeconds(3);
    startRoll();
    cluster.shards.runSeconds(2);

    assertThat(producer.endTransaction(true)).isEqualTo(Errors.NONE);
    cluster.shards.runSeconds(10);

    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(4002);
  }

  /** The next seal then has more producer state than the shard has memory for. */
  private void fillShardWithProducerState() {
    RangeProbe filler =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> new RangeProbe(cluster, "filler-" + index, Map.of()))
            .filter(candidate -> getShardId(candidate) == getShardId(probe))
            .findFirst()
            .orElseThrow();
    commitTransactions(probe, 2000);
    commitTransactions(filler, 4000);
    filler.sealSegment(/* moves= */ false);
  }

  private void startRoll() {
    SimulatedBroker leader = probe.getLeader();
    DataLoop loop = probe.getLoop(leader);

    loop.getEventLoop()
        .execute(() ->
            loop.replication().rollRange(probe.rangeId, new RollTarget(leader.getId(), List.of())));
  }

  private void startCluster(Settings settings) {
    cluster = new TransactionCluster(SEED, 3, settings);
    probe = new RangeProbe(cluster, TOPIC, Map.of());
  }

  private int getShardId(RangeProbe range) {
    return cluster
        .shards
        .cluster
        .getShardMap()
        .getShardId(range.rangeId.getTopicId().getNameHash());
  }

  private void abortTransactions(int count) {
    WireProducer producer = WireProducer.startProducer(cluster, "aborting", Protocol.VERSION_2);
    for (int index = 0; index < count; index++) {
      assertThat(producer.sendValue(TOPIC, "aborted")).isEqualTo(Errors.NONE);
      assertThat(producer.endTransaction(false)).isEqualTo(Errors.NONE);
    }
  }

  /** Each transaction has a producer id of its own, which no register has issued. */
  private void commitTransactions(RangeProbe range, int count) {
    int callCount = 250;
    for (long firstId = 0; firstId < count; firstId += callCount) {
      List<Long> producerIds = LongStream.range(firstId, firstId + callCount).boxed().toList();
      assertThat(appendValues(range, producerIds)).allMatch(Result::isSuccess);
      var request = ApplyOutcomesRequest.newBuilder();
      for (long producerId : producerIds) {
        request
            .addOutcomesBuilder()
            .setOutcome(TransactionOutcome.TRANSACTION_COMMITTED)
            .getParticipantBuilder()
            .setRange(range.rangeId.toKey())
            .getTransactionBuilder()
            .setProducerId(producerId)
            .setNumber(TransactionNumbers.computeNumber(producerId, 0));
      }
      assertThat(range.callLeader(ParticipantMethods.APPLY_OUTCOMES, request.build()))
          .matches(Result::isSuccess);
    }
    cluster.shards.runSeconds(1);
  }

  private Result<Empty> appendPlainValue(RangeProbe range) {
    return appendValues(range, List.of(BatchView.NO_PRODUCER_ID)).getFirst();
  }

  private List<Result<Empty>> appendValues(RangeProbe range, List<Long> producerIds) {
    DataLoop loop = range.getLoop(range.getLeader());
    return cluster.simulator.awaitResult(done ->
        loop.getEventLoop()
            .execute(() ->
                FanOut.<Long, Result<Empty>>collectValues(
                    producerIds,
                    (producerId, callback) ->
                        Version2Appends.appendValue(
                            loop, range.rangeId, producerId, 0, "value", callback),
                    done)));
  }
}
