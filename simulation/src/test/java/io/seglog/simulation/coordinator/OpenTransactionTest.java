package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Isolation;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.AbortTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.register.RegisterCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an open transaction costs, how it is described, and what may end it. */
final class OpenTransactionTest {
  private static final String TOPIC = "events";

  private final TransactionCluster cluster =
      new TransactionCluster(Long.getLong("simulation.seed", 1), 3, Settings.DEFAULTS);

  @ParameterizedTest(name = "rangeCount={0}")
  @ValueSource(ints = {10, 100})
  void idleTransactionsReadTheirRegistersOncePerLoop(int rangeCount) {
    List<String> topics = IntStream.range(0, rangeCount).mapToObj(index -> TOPIC + index).toList();
    topics.forEach(cluster::createTopic);
    List<WireProducer> producers = startProducers(10);
    for (WireProducer producer : producers) {
      topics.forEach(topic -> assertThat(producer.sendValue(topic, "open")).isEqualTo(NONE));
    }
    cluster.shards.runSeconds(20);

    long startCount = sumMetric("shard_reads");
    cluster.shards.runSeconds(20);

    long loopCount =
        cluster.shards.cluster.getBrokers().stream()
            .mapToLong(broker -> RegisterCluster.getInstance(broker).dataLoops().size())
            .sum();
    // Each of two polls reads three shards. The margin covers the brokers' other reads.
    assertThat(sumMetric("shard_reads") - startCount)
        .isLessThan(producers.size() * loopCount * 2 * 3 + 3L * rangeCount + 200);
    assertThat(sumMetric("replication_open_transaction_bytes"))
        .isGreaterThan(100L * rangeCount * producers.size());

    producers.forEach(producer -> assertThat(producer.endTransaction(true)).isEqualTo(NONE));
    cluster.simulator.runFor(Duration.ofMillis(600));
    assertThat(sumMetric("replication_open_transactions")).isZero();
    assertThat(sumMetric("replication_open_transaction_bytes")).isZero();
  }

  @ParameterizedTest(name = "offsetDays={0}")
  @ValueSource(ints = {-9, 9})
  void oneWrongClockExpiresNoId(int offsetDays) {
    cluster.createTopic(TOPIC);
    for (SimulatedBroker broker : cluster.shards.cluster.getBrokers()) {
      broker.getMachine().shiftWallClock(Duration.ofDays(offsetDays));
      List<WireProducer> producers = startProducers(12);
      for (WireProducer producer : producers) {
        assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);
      }

      cluster.shards.runSeconds(130);

      producers.forEach(producer -> assertThat(producer.endTransaction(true)).isEqualTo(NONE));
      broker.getMachine().shiftWallClock(Duration.ofDays(-offsetDays));
    }
  }

  @Test
  void everyBrokerDescribesPartitionsRightAfterRestartOfCoordinator() {
    var probe = new RangeProbe(cluster, TOPIC, Map.of());
    List<WireProducer> producers = startProducers(12);
    producers.forEach(producer -> assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE));
    cluster.shards.runSeconds(20);
    SimulatedBroker leader = probe.getLeader();
    SimulatedBroker restarted =
        cluster.shards.cluster.getBrokers().stream()
            .filter(broker -> !broker.equals(leader))
            .findFirst()
            .orElseThrow();

    restarted.getMachine().killProcess();
    restarted.startIfStopped();
    cluster.simulator.runUntil(restarted::isReady, Duration.ofMinutes(1));

    var request =
        new DescribeTransactionsRequestData()
            .setTransactionalIds(producers.stream().map(producer -> producer.id).toList());
    List<DescribeTransactionsResponseData.TransactionState> states =
        cluster.retryUntilPresent(() ->
            Optional.of(
                    ((DescribeTransactionsResponseData) cluster.callOnce(leader, request, 0))
                        .transactionStates())
                .filter(all -> all.stream().allMatch(state -> state.errorCode() == 0)));
    assertThat(states).allMatch(state -> state.topics().find(TOPIC) != null);
  }

  @Test
  void listsOpenTransactionOrFailsRightAfterRestartOfItsLeader() {
    var probe = new RangeProbe(cluster, TOPIC, Map.of("segment.ms", "1000"));
    assertThat(startProducers(1).getFirst().sendValue(TOPIC, "open")).isEqualTo(NONE);
    cluster.shards.runSeconds(10);
    SimulatedBroker leader = probe.getLeader();

    leader.getMachine().killProcess();
    leader.startIfStopped();
    cluster.simulator.runUntil(leader::isReady, Duration.ofMinutes(1));

    assertThat(cluster.shards.cluster.getBrokers())
        .map(broker ->
            (ListTransactionsResponseData)
                cluster.callOnce(broker, new ListTransactionsRequestData(), 0))
        .anyMatch(response -> response.errorCode() != 0 || !response.transactionStates().isEmpty());
  }

  /** The client asks the brokers of one broker's Metadata, at different times. */
  @ParameterizedTest(name = "fault={0}, segmentMillis={1}")
  @CsvSource({
    "move, 600000",
    "kill, 600000",
    "kill, 1000",
    "restart, 600000",
    "restart, 1000",
    "partition, 600000"
  })
  void listsOpenTransactionOrFailsWhileItsRangeChangesLeaders(String fault, String segmentMillis) {
    var probe = new RangeProbe(cluster, TOPIC, Map.of("segment.ms", segmentMillis));
    assertThat(startProducers(1).getFirst().sendValue(TOPIC, "open")).isEqualTo(NONE);
    cluster.shards.runSeconds(10);
    SimulatedBroker leader = probe.getLeader();
    List<SimulatedBroker> askedBrokers = new ArrayList<>(cluster.shards.cluster.getBrokers());
    var responses = new ArrayList<ListTransactionsResponseData>();

    // The client's Metadata lacks a failed leader, also after its restart.
    askedBrokers.remove(leader);
    switch (fault) {
      case "move" -> {
        askedBrokers.forEach(broker -> responses.add(listTransactions(broker)));
        probe.sealSegment(/* moves= */ true);
        responses.add(listTransactions(leader));
        assertThat(responses).flatMap(ListTransactionsResponseData::transactionStates).hasSize(1);
        return;
      }
      case "partition" ->
          cluster
              .simulator
              .getNetwork()
              .partitionHosts(
                  List.of(leader.getMachine().getHostName()),
                  askedBrokers.stream().map(broker -> broker.getMachine().getHostName()).toList());
      default -> leader.getMachine().killProcess();
    }
    if (fault.equals("restart")) {
      leader.startIfStopped();
    }

    for (int round = 0; round < 50; round++) {
      responses.clear();
      askedBrokers.forEach(broker -> responses.add(listTransactions(broker)));
      assertThat(responses)
          .anyMatch(
              response -> response.errorCode() != 0 || !response.transactionStates().isEmpty());
      cluster.simulator.runFor(Duration.ofMillis(200));
    }
    assertThat(responses).allMatch(response -> response.errorCode() == 0);
    assertThat(responses).flatMap(ListTransactionsResponseData::transactionStates).hasSize(1);
  }

  @Test
  void listsTransactionOnceSoonAfterRestartOfLowestBroker() {
    cluster.createTopic(TOPIC);
    WireProducer producer = startProducers(1).getFirst();
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);
    List<SimulatedBroker> brokers = cluster.shards.cluster.getBrokers();

    brokers.getFirst().getMachine().killProcess();
    brokers.getFirst().startIfStopped();
    cluster.shards.runSeconds(20);

    assertThat(brokers).flatMap(broker -> listTransactions(broker).transactionStates()).hasSize(1);
  }

  @Test
  void formerLeaderForgetsTransactionAfterItsEnd() {
    var probe = new RangeProbe(cluster, TOPIC, Map.of());
    WireProducer producer = startProducers(1).getFirst();
    assertThat(producer.sendValue(TOPIC, "open")).isEqualTo(NONE);
    probe.sealSegment(/* moves= */ true);
    cluster.shards.runSeconds(2);

    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    assertThat(cluster.shards.cluster.getBrokers())
        .flatMap(broker -> listTransactions(broker).transactionStates())
        .isEmpty();
    cluster.shards.runSeconds(11);
    assertThat(sumMetric("replication_open_transaction_bytes")).isZero();
  }

  @Test
  void operatorAbortEndsUnknownOutcomeInRangeThatGetsNoNotice() {
    var probe = new RangeProbe(cluster, TOPIC, Map.of());
    cluster.createTopic("input");
    WireProducer producer = startProducers(1).getFirst();
    assertThat(producer.sendValue(TOPIC, "lost")).isEqualTo(NONE);
    assertThat(producer.sendOffset("input", 1)).isEqualTo(NONE);
    cluster.changeRecord(producer.id, _ -> null);

    var abort = AbortTransactionRequest.newBuilder().setProducerId(producer.producerId).build();
    Result<Empty> result =
        cluster.simulator.awaitResult(done ->
            cluster.shards.admin.callMethod(TransactionMethods.ABORT_TRANSACTION, abort, done));
    assertThat(result.isSuccess()).isTrue();
    cluster.restartBrokers();

    assertThat(cluster.resolveOutcome(producer.getFirstTransaction()))
        .isEqualTo(TransactionOutcome.TRANSACTION_ABORTED);
    assertThat(probe.findEndOffset(Isolation.READ_COMMITTED)).isEqualTo(2);
    assertThat(cluster.fetchOffset("input", /* requiresStable= */ true)).contains(-1L);
  }

  private ListTransactionsResponseData listTransactions(SimulatedBroker broker) {
    return (ListTransactionsResponseData)
        cluster.callOnce(broker, new ListTransactionsRequestData(), 0);
  }

  private List<WireProducer> startProducers(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> {
          var producer = new WireProducer(cluster, "id" + index, Protocol.VERSION_2);
          assertThat(producer.initialize(600_000)).isEqualTo(NONE);
          return producer;
        })
        .toList();
  }

  private long sumMetric(String name) {
    return cluster.shards.cluster.getBrokers().stream()
        .mapToLong(broker ->
            RegisterCluster.getInstance(broker)
                .controlLoop()
                .rpc()
                .getEnvironment()
                .metrics()
                .getValue(name))
        .sum();
  }
}
