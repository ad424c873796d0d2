package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.fixture.Version2Appends;
import io.seglog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transactions end in a range that a full disk, shard or broker refuses any further records. */
final class MarkerAtLimitTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  private TransactionCluster cluster;
  private RangeProbe probe;
  private WireProducer committing;
  private WireProducer aborting;

  /** Below 200% of the reserve a store takes no segments, and below 100% no records. */
  @ParameterizedTest
  @ValueSource(ints = {150, 80})
  void endsTransactionsOnFullDisks(int freePercent) {
    openTransactions(Settings.DEFAULTS);
    listBrokers().forEach(broker -> limitDisk(broker, freePercent));
    cluster.shards.runSeconds(5);
    probe.sealSegment(/* moves= */ false);

    endTransactionsAtLimit(ErrorCode.DISK_FULL);

    listBrokers()
        .forEach(broker ->
            broker.getMachine().getDisk().setTotalBytes(SimulatedDisk.DEFAULT_TOTAL_BYTES));
    verifyAppendsResume();
  }

  @Test
  void endsTransactionsOnFullDisksAfterLeaderIsKilled() {
    openTransactions(Settings.DEFAULTS);
    listBrokers().forEach(broker -> limitDisk(broker, 80));
    cluster.shards.runSeconds(5);
    probe.getLeader().getMachine().killProcess();
    cluster.shards.runSeconds(20);

    endTransactionsAtLimit(ErrorCode.DISK_FULL);
  }

  @Test
  void endsTransactionsOnPeersOfLeaderThatHasUsedUpItsReserve() {
    openTransactions(Settings.DEFAULTS);
    listBrokers().forEach(broker -> limitDisk(broker, 80));
    cluster.shards.runSeconds(5);
    limitDisk(probe.getLeader(), 40);
    cluster.shards.runSeconds(5);

    endTransactionsAtLimit(ErrorCode.DISK_FULL);
  }

  @Test
  @ExpectedToFail(
      value = "the last half of the reserve is kept for deletes and the cleaner",
      withExceptions = AssertionError.class)
  void endsTransactionsWhenAllBrokersHaveUsedUpTheirReserves() {
    openTransactions(Settings.DEFAULTS);
    listBrokers().forEach(broker -> limitDisk(broker, 40));
    cluster.shards.runSeconds(5);

    endTransactionsAtLimit(ErrorCode.DISK_FULL);
  }

  @Test
  void endsTransactionsOnBrokersAboveStateBytes() {
    openTransactions(Settings.DEFAULTS);
    var addedBytes =
        new AtomicLong(
            2 * listBrokers().getFirst().getSettings().getValue(BrokerSettings.STATE_BYTES));
    for (SimulatedBroker broker : listBrokers()) {
      broker
          .getMachine()
          .getProcess()
          .getMemory()
          .addSource(MemoryKind.SHARD_STATE, addedBytes::get);
    }
    cluster.shards.runSeconds(5);
    probe.sealSegment(/* moves= */ false);

    endTransactionsAtLimit(ErrorCode.RANGE_UNAVAILABLE);

    addedBytes.set(0);
    verifyAppendsResume();
  }

  @Test
  void endsTransactionsOnFullShard() {
    openTransactions(Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "16KiB"));
    var expected = new ArrayList<>(List.of("committed", "plain"));
    for (probe.sealSegment(false); appendPlainValue().isSuccess(); probe.sealSegment(false)) {
      expected.add("plain");
    }

    assertThat(committing.endTransaction(true)).isEqualTo(Errors.NONE);
    assertThat(aborting.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.shards.runSeconds(10);

    probe.verifyCommittedValues(expected);
    assertThat(appendPlainValue())
        .matches(result -> result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE));
  }

  private void openTransactions(Settings settings) {
    cluster = new TransactionCluster(SEED, 3, settings);
    probe = new RangeProbe(cluster, TOPIC, Map.of());
    committing = new WireProducer(cluster, "committing", Protocol.VERSION_2);
    aborting = new WireProducer(cluster, "aborting", Protocol.VERSION_1);
    for (WireProducer producer : List.of(committing, aborting)) {
      assertThat(producer.initialize(3_600_000)).isEqualTo(Errors.NONE);
    }
    assertThat(committing.sendValue(TOPIC, "committed")).isEqualTo(Errors.NONE);
    assertThat(aborting.sendValue(TOPIC, "aborted")).isEqualTo(Errors.NONE);
    assertThat(appendPlainValue()).matches(Result::isSuccess);
  }

  /** Each marker gets a segment of its own, and neither lets a record in. */
  private void endTransactionsAtLimit(ErrorCode refusalCode) {
    assertThat(appendPlainValue()).matches(result -> result.hasErrorCode(refusalCode));

    assertThat(committing.endTransaction(true)).isEqualTo(Errors.NONE);
    for (int index = 0; index < 100; index++) {
      assertThat(appendPlainValue()).matches(Result::isFailure);
    }
    cluster.shards.runSeconds(5);
    assertThat(aborting.endTransaction(false)).isEqualTo(Errors.NONE);
    cluster.shards.runSeconds(10);

    probe.verifyCommittedValues(List.of("committed", "plain"));
    assertThat(appendPlainValue()).matches(result -> result.hasErrorCode(refusalCode));
  }

  private void verifyAppendsResume() {
    cluster.shards.runSeconds(10);
    assertThat(committing.sendValue(TOPIC, "later")).isEqualTo(Errors.NONE);
    assertThat(committing.endTransaction(true)).isEqualTo(Errors.NONE);
    probe.verifyCommittedValues(List.of("committed", "plain", "later"));
  }

  private List<SimulatedBroker> listBrokers() {
    return cluster.shards.cluster.getBrokers();
  }

  private static void limitDisk(SimulatedBroker broker, int freePercent) {
    long reservedBytes = broker.getSettings().getValue(StorageSettings.RESERVED_BYTES);
    broker.getMachine().getDisk().limitFreeBytes(reservedBytes * freePercent / 100);
  }

  private Result<Empty> appendPlainValue() {
    DataLoop loop = probe.getLoop(probe.getLeader());
    return cluster.simulator.awaitResult(done ->
        loop.getEventLoop()
            .execute(() ->
                Version2Appends.appendValue(
                    loop, probe.rangeId, BatchView.NO_PRODUCER_ID, 0, "plain", done)));
  }
}
