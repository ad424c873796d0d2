package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** A transactional producer that sends single Kafka requests, and repeats them as clients do. */
final class WireProducer {
  enum Protocol {
    VERSION_1,
    VERSION_2,
    /** Version 1 through a gateway, without any retry of the coordinator's requests. */
    KAFKAJS
  }

  /** A request that is still in the network when its client continues on a new connection. */
  record DelayedRequest(SimulatedKafkaClient connection, ApiMessage request, int version) {
    void deliverRequest() {
      connection.sendRequest(request, version);
    }
  }

  final String id;
  final List<DelayedRequest> delayedRequests = new ArrayList<>();
  long producerId = -1;
  short epoch = -1;

  /** Returns whether the next request times out, and is repeated on a new connection. */
  BooleanSupplier delaysRequest = () -> false;

  /** Selects the broker of a new connection to the transaction coordinator. */
  Supplier<SimulatedBroker> coordinatorSelector;

  private final TransactionCluster cluster;
  private final Protocol protocol;
  private final Map<String, SimulatedKafkaClient> connectionsByTarget = new HashMap<>();
  private final Map<String, SimulatedBroker> brokersByTarget = new HashMap<>();
  private final Map<String, Integer> sequencesByTopic = new HashMap<>();

  WireProducer(TransactionCluster cluster, String id, Protocol protocol) {
    this.cluster = cluster;
    this.id = id;
    this.protocol = protocol;
    coordinatorSelector = () -> cluster.findCoordinator(CoordinatorType.TRANSACTION, id);
  }

  static WireProducer startProducer(TransactionCluster cluster, String id, Protocol protocol) {
    var producer = new WireProducer(cluster, id, protocol);
    assertThat(producer.initialize(60_000)).isEqualTo(Errors.NONE);
    return producer;
  }

  /** After a first success, this sends the expected epoch (KIP-360). */
  Errors initialize(int timeoutMillis) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(id)
            .setTransactionTimeoutMs(timeoutMillis)
            .setProducerId(producerId)
            .setProducerEpoch(epoch);
    var response = (InitProducerIdResponseData) callCoordinator(request, 4);
    if (response.errorCode() == 0) {
      setIdentity(response.producerId(), response.producerEpoch());
    }
    return Errors.forCode(response.errorCode());
  }

  TransactionKey getFirstTransaction() {
    return TransactionKey.newBuilder()
        .setProducerId(producerId)
        .setNumber(TransactionNumbers.computeNumber(producerId, epoch))
        .build();
  }

  Errors sendValue(String topic, String value) {
    Errors error = protocol == Protocol.VERSION_2 ? Errors.NONE : addPartition(topic);
    return error == Errors.NONE ? produceValue(topic, value) : error;
  }

  Errors addPartition(String topic) {
    var request =
        new AddPartitionsToTxnRequestData()
            .setV3AndBelowTransactionalId(id)
            .setV3AndBelowProducerId(producerId)
            .setV3AndBelowProducerEpoch(epoch);
    request
        .v3AndBelowTopics()
        .add(
            new AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic()
                .setName(topic)
                .setPartitions(List.of(0)));
    return readError(callCoordinator(request, 3));
  }

  Errors produceValue(String topic, String value) {
    int sequence = sequencesByTopic.getOrDefault(topic, 0);
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producerId,
            epoch,
            sequence,
            new SimpleRecord(
                1,
                value.split("=", 2)[0].getBytes(StandardCharsets.UTF_8),
                value.getBytes(StandardCharsets.UTF_8)));
    var request =
        new ProduceRequestData().setTransactionalId(id).setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    int version =
        switch (protocol) {
          case VERSION_1 -> 11;
          case VERSION_2 -> 12;
          case KAFKAJS -> 7;
        };
    Errors error =
        readError(
            callTarget(
                topic,
                () ->
                    protocol == Protocol.KAFKAJS ? cluster.drawBroker() : cluster.findLeader(topic),
                request,
                version));
    sequencesByTopic.put(topic, error == Errors.NONE ? sequence + 1 : sequence);
    return error;
  }

  Errors sendOffset(String topic, long offset) {
    Errors error = protocol == Protocol.VERSION_2 ? Errors.NONE : addGroup();
    return error == Errors.NONE ? commitOffset(topic, offset) : error;
  }

  Errors addGroup() {
    return readError(
        callCoordinator(
            new AddOffsetsToTxnRequestData()
                .setTransactionalId(id)
                .setProducerId(producerId)
                .setProducerEpoch(epoch)
                .setGroupId(TransactionCluster.GROUP),
            3));
  }

  Errors commitOffset(String topic, long offset) {
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setGroupId(TransactionCluster.GROUP)
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(
                            List.of(
                                new TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition()
                                    .setCommittedOffset(offset)))));
    return readError(
        callTarget(
            "group coordinator",
            () ->
                protocol == Protocol.KAFKAJS
                    ? cluster.drawBroker()
                    : cluster.findCoordinator(CoordinatorType.GROUP, TransactionCluster.GROUP),
            request,
            protocol == Protocol.VERSION_2 ? 5 : 3));
  }

  Errors endTransaction(boolean commits) {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(commits);
    var response =
        (EndTxnResponseData) callCoordinator(request, protocol == Protocol.VERSION_2 ? 5 : 3);
    if (response.errorCode() == 0 && protocol == Protocol.VERSION_2) {
      setIdentity(response.producerId(), response.producerEpoch());
    }
    return Errors.forCode(response.errorCode());
  }

  /** Returns a producer with this identity on new connections, as Flink creates to resume. */
  WireProducer copyIdentity(String transactionalId, Protocol newProtocol) {
    var copy = new WireProducer(cluster, transactionalId, newProtocol);
    copy.setIdentity(producerId, epoch);
    return copy;
  }

  void closeConnections() {
    connectionsByTarget.values().forEach(SimulatedKafkaClient::close);
    connectionsByTarget.clear();
  }

  void setIdentity(long newProducerId, short newEpoch) {
    producerId = newProducerId;
    epoch = newEpoch;
    sequencesByTopic.clear();
  }

  private ApiMessage callCoordinator(ApiMessage request, int version) {
    return callTarget("transaction coordinator", coordinatorSelector, request, version);
  }

  private ApiMessage callTarget(
      String target, Supplier<SimulatedBroker> selector, ApiMessage request, int version) {
    return cluster.retryUntilPresent(() -> {
      SimulatedKafkaClient connection =
          connectionsByTarget.computeIfAbsent(
              target,
              _ ->
                  cluster.connect(
                      brokersByTarget.compute(target, (_, _) -> selector.get()),
                      protocol == Protocol.KAFKAJS ? "kafkajs" : SimulatedKafkaClient.JAVA));
      if (delaysRequest.getAsBoolean()) {
        delayedRequests.add(new DelayedRequest(connection, request, version));
        connectionsByTarget.remove(target);
        return Optional.empty();
      }
      connection.sendRequest(request, version);
      Optional<ApiMessage> response = connection.awaitResponse();
      Errors error = response.map(WireProducer::readError).orElse(Errors.NETWORK_EXCEPTION);
      if (!(error.exception() instanceof RetriableException)
          || (protocol == Protocol.KAFKAJS && response.isPresent())) {
        return response;
      }
      // A client keeps its connection to a broker that is still the target.
      if (response.isEmpty()
          || (error != Errors.COORDINATOR_LOAD_IN_PROGRESS
              && !selector.get().equals(brokersByTarget.get(target)))) {
        requireNonNull(connectionsByTarget.remove(target)).close();
      }
      return Optional.empty();
    });
  }

  private static Errors readError(ApiMessage response) {
    return Errors.forCode(
        switch (response) {
          case InitProducerIdResponseData data -> data.errorCode();
          case EndTxnResponseData data -> data.errorCode();
          case AddOffsetsToTxnResponseData data -> data.errorCode();
          case AddPartitionsToTxnResponseData data ->
              data.resultsByTopicV3AndBelow()
                  .iterator()
                  .next()
                  .resultsByPartition()
                  .iterator()
                  .next()
                  .partitionErrorCode();
          case TxnOffsetCommitResponseData data ->
              data.topics().getFirst().partitions().getFirst().errorCode();
          case ProduceResponseData data ->
              data.responses().iterator().next().partitionResponses().getFirst().errorCode();
          default ->
              throw new IllegalArgumentException("response=" + response + " is not a producer's");
        });
  }
}
