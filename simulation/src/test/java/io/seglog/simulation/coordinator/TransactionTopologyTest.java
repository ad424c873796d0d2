package io.seglog.simulation.coordinator;

import static io.seglog.simulation.coordinator.WireProducer.startProducer;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The coordinator's requests while topics are deleted or created again, and brokers are down. */
class TransactionTopologyTest {
  private static final String TOPIC = "output";

  @Test
  void listsTransactionOnceAfterDeletionOfHintedTopics() {
    String[] topics = IntStream.range(0, 8).mapToObj(index -> "t" + index).toArray(String[]::new);
    var cluster = new TransactionCluster(1, 3, Settings.DEFAULTS, topics);
    WireProducer producer = startProducer(cluster, "id", Protocol.VERSION_2);
    for (String topic : topics) {
      assertThat(producer.sendValue(topic, "open")).isEqualTo(NONE);
    }
    List<String> topicsByLeader =
        List.of(topics).stream()
            .sorted(Comparator.comparingInt(topic -> cluster.findLeader(topic).getId()))
            .toList();
    assertThat(cluster.findLeader(topicsByLeader.getFirst()))
        .isNotEqualTo(cluster.findLeader(topicsByLeader.getLast()));
    assertThat(listTransactionalIds(cluster)).containsExactly("id");

    topicsByLeader.subList(0, topics.length - 1).forEach(topic -> deleteTopic(cluster, topic));
    cluster.shards.runSeconds(5);

    assertThat(listTransactionalIds(cluster)).containsExactly("id");
  }

  @Test
  void refusedAdditionBeginsNoTransaction() {
    var cluster = new TransactionCluster(1, 3, Settings.DEFAULTS, TOPIC);
    WireProducer producer = startProducer(cluster, "id", Protocol.KAFKAJS);
    var request = (AddPartitionsToTxnRequestData) producer.createAddPartitionRequest(TOPIC);
    request
        .v3AndBelowTopics()
        .add(new AddPartitionsToTxnTopic().setName("absent").setPartitions(List.of(0)));

    var response =
        (AddPartitionsToTxnResponseData)
            cluster.connect(cluster.drawBroker(), "kafkajs").callApi(request, 1);

    assertThat(response.resultsByTopicV3AndBelow())
        .map(topic -> Errors.forCode(topic.resultsByPartition().find(0).partitionErrorCode()))
        .containsExactly(Errors.OPERATION_NOT_ATTEMPTED, Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(cluster.fetchCommitted(TOPIC, 0).highWatermark()).isZero();
    assertThat(cluster.readRecord("id").orElseThrow().hasBegunNumber()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void writesToTopicThatWasCreatedAgainBetweenTransactions(Protocol protocol) {
    var cluster = new TransactionCluster(1, 3, Settings.DEFAULTS, TOPIC);
    WireProducer producer = startProducer(cluster, "id", protocol);
    for (int round = 0; round < 4; round++) {
      String value = "v" + round;
      Errors error = producer.sendValue(TOPIC, value);
      // KafkaJS repeats a Produce request, but WireProducer leaves that to its caller.
      if (protocol == Protocol.KAFKAJS && error.exception() instanceof RetriableException) {
        error = producer.produceValue(TOPIC, value);
      }
      assertThat(error).as("round=%d", round).isEqualTo(NONE);
      assertThat(producer.endTransaction(true)).isEqualTo(NONE);
      assertThat(cluster.readCommittedValues(TOPIC)).containsExactly(value);
      deleteTopic(cluster, TOPIC);
      cluster.createTopic(TOPIC);
    }
  }

  @ParameterizedTest
  @EnumSource
  void continuesTransactionAfterOutageOfAllShards(Protocol protocol) {
    var cluster = new TransactionCluster(1, 3, Settings.DEFAULTS, TOPIC, "other");
    WireProducer producer = startProducer(cluster, "id", protocol);
    assertThat(producer.sendValue(TOPIC, "before")).isEqualTo(NONE);
    assertThat(producer.sendOffset(TOPIC, 4)).isEqualTo(NONE);

    stopMajorityTemporarily(cluster, producer);
    if (protocol != Protocol.VERSION_2) {
      assertThat(producer.addPartition("other")).isEqualTo(NONE);
    }
    cluster.shards.runSeconds(10);
    cluster.shards.awaitHealth();
    assertThat(producer.produceValue("other", "after")).isEqualTo(NONE);
    stopMajorityTemporarily(cluster, producer);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);

    cluster.shards.awaitHealth();
    assertThat(cluster.readCommittedValues(TOPIC)).containsExactly("before");
    assertThat(cluster.readCommittedValues("other")).containsExactly("after");
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(4L);
  }

  /** The producer's coordinator stays, and the other brokers return during the next request. */
  private static void stopMajorityTemporarily(TransactionCluster cluster, WireProducer producer) {
    cluster.shards.awaitHealth();
    SimulatedBroker coordinator = producer.coordinatorSelector.get();
    producer.coordinatorSelector = () -> coordinator;
    for (SimulatedBroker broker : cluster.shards.cluster.getBrokers()) {
      if (!broker.equals(coordinator)) {
        broker.getMachine().killProcess();
        cluster.simulator.schedule(Duration.ofSeconds(8), broker::startIfStopped);
      }
    }
  }

  private static void deleteTopic(TransactionCluster cluster, String topic) {
    Result<Empty> result =
        cluster.simulator.awaitResult(done -> cluster.shards.admin.deleteTopic(topic, done));
    assertThat(result.isSuccess()).isTrue();
  }

  private static List<String> listTransactionalIds(TransactionCluster cluster) {
    return cluster.shards.cluster.getBrokers().stream()
        .map(broker -> cluster.callOnce(broker, new ListTransactionsRequestData(), 1))
        .flatMap(response -> ((ListTransactionsResponseData) response).transactionStates().stream())
        .map(ListTransactionsResponseData.TransactionState::transactionalId)
        .toList();
  }
}
