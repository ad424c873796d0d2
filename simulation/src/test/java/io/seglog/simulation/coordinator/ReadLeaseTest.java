package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.INVALID_PRODUCER_EPOCH;
import static org.apache.kafka.common.protocol.Errors.INVALID_TXN_STATE;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.PRODUCER_FENCED;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.register.RegisterCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator's lease replaces the register read that opens a transaction in a range. */
final class ReadLeaseTest {
  private static final String ID = "id";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);
  private final RangeProbe first = new RangeProbe(cluster, "first", Map.of());
  private final RangeProbe second = new RangeProbe(cluster, "second", Map.of());
  private final SimulatedBroker preferred =
      cluster.findCoordinator(CoordinatorType.TRANSACTION, ID);
  private final SimulatedBroker other =
      cluster.shards.cluster.getBrokers().stream()
          .filter(broker -> !broker.equals(preferred))
          .findFirst()
          .orElseThrow();

  @ParameterizedTest(name = "protocol={0}, usesPreferredCoordinator={1}")
  @CsvSource({"VERSION_1, true", "VERSION_1, false", "VERSION_2, true", "VERSION_2, false"})
  void consecutiveTransactionsReadNoShard(Protocol protocol, boolean usesPreferredCoordinator) {
    WireProducer producer = startProducer(protocol, usesPreferredCoordinator ? preferred : other);
    long startCount = countShardReads();
    int transactionCount = 50;

    commitTransactions(producer, transactionCount);

    // Without a lease, each of the two ranges reads three shards per transaction.
    assertThat(countShardReads() - startCount).isLessThan(transactionCount);
  }

  @ParameterizedTest(name = "protocol={0}, endsOnHolder={1}")
  @CsvSource({"VERSION_1, true", "VERSION_1, false", "VERSION_2, true", "VERSION_2, false"})
  void refusesBatchRightAfterCommit(Protocol protocol, boolean endsOnHolder) {
    WireProducer producer = startProducer(protocol, preferred);
    WireProducer committer = producer.copyIdentity(ID, protocol);
    committer.coordinatorSelector = () -> endsOnHolder ? preferred : other;
    assertThat(producer.sendValue(first.topic, "committed")).isEqualTo(NONE);
    if (protocol == Protocol.VERSION_1) {
      assertThat(producer.addPartition(second.topic)).isEqualTo(NONE);
    }

    assertThat(committer.endTransaction(true)).isEqualTo(NONE);

    assertThat(producer.produceValue(second.topic, "late"))
        .isEqualTo(protocol == Protocol.VERSION_1 ? INVALID_TXN_STATE : INVALID_PRODUCER_EPOCH);
    assertThat(cluster.readCommittedValues(second.topic)).doesNotContain("late");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_1", "VERSION_2"})
  void refusesBatchRightAfterFenceOnAnotherBroker(Protocol protocol) {
    WireProducer producer = startProducer(protocol, preferred);
    if (protocol == Protocol.VERSION_1) {
      assertThat(producer.addPartition(second.topic)).isEqualTo(NONE);
    }
    var successor = new WireProducer(cluster, ID, protocol);
    successor.coordinatorSelector = () -> other;

    assertThat(successor.initialize(60_000)).isEqualTo(NONE);

    assertThat(producer.produceValue(second.topic, "fenced")).isEqualTo(INVALID_PRODUCER_EPOCH);
  }

  @Test
  void admitsBatchOfRangeThatAnotherBrokerHasAdded() {
    WireProducer producer = startProducer(Protocol.VERSION_1, preferred);
    assertThat(producer.sendValue(first.topic, "value")).isEqualTo(NONE);
    WireProducer moved = producer.copyIdentity(ID, Protocol.VERSION_1);
    moved.coordinatorSelector = () -> other;

    assertThat(moved.addPartition(second.topic)).isEqualTo(NONE);

    assertThat(producer.produceValue(second.topic, "value")).isEqualTo(NONE);
  }

  @Test
  void busyProducerDoesNotStarveAbortOnAnotherBroker() {
    for (SimulatedBroker coordinator : List.of(preferred, other)) {
      WireProducer producer = startProducer(Protocol.VERSION_2, coordinator);
      var results = new ArrayList<Result<Empty>>();
      cluster.shards.admin.callMethod(
          TransactionMethods.ABORT_TRANSACTION,
          AbortTransactionRequest.newBuilder().setTransactionalId(ID).build(),
          results::add);

      Errors error = NONE;
      while (error == NONE && results.stream().allMatch(Result::isSuccess)) {
        error = producer.endTransaction(true);
      }

      assertThat(error).isEqualTo(PRODUCER_FENCED);
    }
  }

  /** Returns a producer whose coordinator has a lease, and is known to both ranges. */
  private WireProducer startProducer(Protocol protocol, SimulatedBroker coordinator) {
    var producer = new WireProducer(cluster, ID, protocol);
    producer.coordinatorSelector = () -> coordinator;
    assertThat(producer.initialize(60_000)).isEqualTo(NONE);
    commitTransactions(producer, 3);
    return producer;
  }

  private void commitTransactions(WireProducer producer, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(producer.sendValue(first.topic, "value")).isEqualTo(NONE);
      assertThat(producer.sendValue(second.topic, "value")).isEqualTo(NONE);
      assertThat(producer.endTransaction(true)).isEqualTo(NONE);
    }
  }

  private long countShardReads() {
    return cluster.shards.cluster.getBrokers().stream()
        .mapToLong(broker ->
            RegisterCluster.getInstance(broker)
                .controlLoop()
                .rpc()
                .getEnvironment()
                .metrics()
                .getValue("shard_reads"))
        .sum();
  }
}
