package io.seglog.simulation.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** A transactional producer that sends single Kafka requests, and repeats them as clients do. */
final class WireProducer extends ProducerRequests {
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

  final List<DelayedRequest> delayedRequests = new ArrayList<>();

  /** Returns whether the next request times out, and is repeated on a new connection. */
  BooleanSupplier delaysRequest = () -> false;

  /** Selects the broker of a new connection to the transaction coordinator. */
  Supplier<SimulatedBroker> coordinatorSelector;

  /** Selects the broker of a new connection to the group coordinator. */
  Supplier<SimulatedBroker> groupCoordinatorSelector;

  private final TransactionCluster cluster;
  private final Map<String, SimulatedKafkaClient> connectionsByTarget = new HashMap<>();
  private final Map<String, SimulatedBroker> brokersByTarget = new HashMap<>();

  WireProducer(TransactionCluster cluster, String id, Protocol protocol) {
    super(id, protocol);
    this.cluster = cluster;
    coordinatorSelector = () -> cluster.findCoordinator(CoordinatorType.TRANSACTION, id);
    groupCoordinatorSelector =
        protocol == Protocol.KAFKAJS
            ? cluster::drawBroker
            : () -> cluster.findCoordinator(CoordinatorType.GROUP, TransactionCluster.GROUP);
  }

  static WireProducer startProducer(TransactionCluster cluster, String id, Protocol protocol) {
    var producer = new WireProducer(cluster, id, protocol);
    assertThat(producer.initialize(60_000)).isEqualTo(Errors.NONE);
    return producer;
  }

  /** After a first success, this sends the expected epoch (KIP-360). */
  Errors initialize(int timeoutMillis) {
    var response =
        (InitProducerIdResponseData)
            callCoordinator(
                createInitRequest(timeoutMillis), producerId < 0 ? selectVersion(4) : 4);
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
    return readError(callCoordinator(createAddPartitionRequest(topic), selectVersion(3)));
  }

  Errors produceValue(String topic, String value) {
    Errors error =
        readError(
            callTarget(
                topic,
                () ->
                    protocol == Protocol.KAFKAJS ? cluster.drawBroker() : cluster.findLeader(topic),
                createProduceRequest(topic, value),
                getProduceVersion()));
    if (error == Errors.NONE) {
      advanceSequence(topic);
    }
    return error;
  }

  Errors sendOffset(String topic, long offset) {
    Errors error = protocol == Protocol.VERSION_2 ? Errors.NONE : addGroup();
    return error == Errors.NONE ? commitOffset(topic, offset) : error;
  }

  Errors addGroup() {
    return readError(callCoordinator(createAddGroupRequest(), selectVersion(3)));
  }

  Errors commitOffset(String topic, long offset) {
    return readError(
        callTarget(
            "group coordinator",
            groupCoordinatorSelector,
            createOffsetRequest(topic, offset),
            getEndVersion()));
  }

  Errors endTransaction(boolean commits) {
    var response = (EndTxnResponseData) callCoordinator(createEndRequest(commits), getEndVersion());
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
      Errors error = response.map(ProducerRequests::readError).orElse(Errors.NETWORK_EXCEPTION);
      if (request instanceof TxnOffsetCommitRequestData
          && error == Errors.UNKNOWN_TOPIC_OR_PARTITION
          && protocol == Protocol.KAFKAJS) {
        // This is the one error of a coordinator that KafkaJS retries.
        return Optional.empty();
      }
      if (!(error.exception() instanceof RetriableException)
          || (protocol == Protocol.KAFKAJS
              && response.isPresent()
              && !(request instanceof ProduceRequestData))) {
        return response;
      }
      // A client keeps its connection to a broker that is still the target.
      if (response.isEmpty()
          || (error != Errors.COORDINATOR_LOAD_IN_PROGRESS
              && error != Errors.NOT_ENOUGH_REPLICAS
              && !selector.get().equals(brokersByTarget.get(target)))) {
        requireNonNull(connectionsByTarget.remove(target)).close();
      }
      return Optional.empty();
    });
  }
}
