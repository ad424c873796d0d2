package io.seglog.simulation.coordinator;

import static org.apache.kafka.common.protocol.Errors.COORDINATOR_LOAD_IN_PROGRESS;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.junit.jupiter.api.Test;

/** What ListTransactions and DescribeTransactions depend on, and what they cost. */
final class TransactionQueryTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final String TOPIC = "events";

  @Test
  void describesIdsWhileUnrelatedShardIsUnavailable() {
    var cluster = new TransactionCluster(SEED, 12, Settings.DEFAULTS);
    List<SimulatedBroker> majority = cluster.shards.findExclusiveMajority(0);
    assertThat(majority).isNotEmpty();
    majority.forEach(broker -> broker.getMachine().killProcess());
    cluster.shards.runSeconds(30);
    String topic =
        IntStream.range(0, 100)
            .mapToObj(index -> TOPIC + index)
            .filter(name ->
                cluster
                    .simulator
                    .<Result<TopicInfo>>awaitResult(
                        done -> cluster.shards.admin.createTopic(name, 1, Map.of(), done))
                    .isSuccess())
            .findFirst()
            .orElseThrow();
    assertThat(startProducer(cluster, "open", Protocol.VERSION_2).sendValue(topic, "value"))
        .isEqualTo(NONE);
    WireProducer ended = startProducer(cluster, "ended", Protocol.VERSION_1);
    assertThat(ended.sendValue(topic, "value")).isEqualTo(NONE);
    assertThat(ended.endTransaction(true)).isEqualTo(NONE);
    startProducer(cluster, "unknown", Protocol.VERSION_2);

    List<TransactionState> states =
        describeIds(cluster, cluster.drawBroker(), List.of("open", "ended", "unknown"));

    // Only its ranges know of a version 2 transaction, and those of the shard cannot answer.
    assertThat(states)
        .map(TransactionState::errorCode)
        .containsExactly(NONE.code(), NONE.code(), COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(states.get(0).transactionState()).isEqualTo("Ongoing");
    assertThat(states.get(0).topics().find(topic)).isNotNull();
    assertThat(states.get(1).transactionState()).isEqualTo("CompleteCommit");
  }

  @Test
  void describesIdsOfRequestWithOneListing() {
    var cluster = new TransactionCluster(SEED, 12, Settings.DEFAULTS, TOPIC);
    List<String> ids = IntStream.range(0, 200).mapToObj(index -> "id" + index).toList();
    List<WireProducer> producers =
        ids.stream().map(id -> startProducer(cluster, id, Protocol.VERSION_2)).toList();
    assertThat(producers.getFirst().sendValue(TOPIC, "value")).isEqualTo(NONE);
    long startCount = cluster.simulator.getNetwork().getDeliveredMessageCount();

    List<TransactionState> states = describeIds(cluster, cluster.drawBroker(), ids);

    // A read of a register takes at most six messages, and a listing two per broker.
    assertThat(cluster.simulator.getNetwork().getDeliveredMessageCount() - startCount)
        .isLessThan(10L * ids.size());
    assertThat(states.getFirst().transactionState()).isEqualTo("Ongoing");
    assertThat(states.subList(1, ids.size()))
        .allMatch(state -> state.transactionState().equals("Empty") && state.topics().isEmpty());
  }

  @Test
  void listsAndDescribesTransactionAcrossCutLink() {
    var cluster = new TransactionCluster(SEED, 6, Settings.DEFAULTS);
    List<SimulatedBroker> brokers = cluster.shards.cluster.getBrokers();
    SimulatedBroker lister = brokers.getFirst();
    RangeProbe probe =
        IntStream.range(0, 100)
            .mapToObj(index -> new RangeProbe(cluster, TOPIC + index, Map.of()))
            .filter(candidate -> !candidate.getLeader().equals(lister))
            .findFirst()
            .orElseThrow();
    assertThat(startProducer(cluster, "open", Protocol.VERSION_2).sendValue(probe.topic, "value"))
        .isEqualTo(NONE);
    cluster.shards.runSeconds(20);
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(lister.getMachine().getHostName()),
            List.of(probe.getLeader().getMachine().getHostName()));
    cluster.shards.runSeconds(10);

    assertThat(brokers)
        .map(broker ->
            (ListTransactionsResponseData)
                cluster.callOnce(broker, new ListTransactionsRequestData(), 0))
        .allMatch(response -> response.errorCode() == 0)
        .flatMap(ListTransactionsResponseData::transactionStates)
        .hasSize(1);
    assertThat(describeIds(cluster, lister, List.of("open")).getFirst().topics().find(probe.topic))
        .isNotNull();
  }

  private static WireProducer startProducer(
      TransactionCluster cluster, String id, Protocol protocol) {
    var producer = new WireProducer(cluster, id, protocol);
    assertThat(producer.initialize(600_000)).isEqualTo(NONE);
    return producer;
  }

  private static List<TransactionState> describeIds(
      TransactionCluster cluster, SimulatedBroker broker, List<String> ids) {
    var request = new DescribeTransactionsRequestData().setTransactionalIds(ids);
    return ((DescribeTransactionsResponseData) cluster.callOnce(broker, request, 0))
        .transactionStates();
  }
}
