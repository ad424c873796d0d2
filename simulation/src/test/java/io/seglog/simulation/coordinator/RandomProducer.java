package io.seglog.simulation.coordinator;

import io.seglog.history.TransactionHistory;
import io.seglog.history.TransactionHistory.Transaction;
import io.seglog.history.Violation;
import io.seglog.runtime.Environment;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Commits, aborts and abandons random transactions, and records them in the history. */
final class RandomProducer extends ProducerRequests {
  static final int KEY_COUNT = 8;

  /** A late InitProducerId, a timeout or a recreated topic causes these. */
  private static final Set<Errors> EXPECTED_ERRORS =
      Set.of(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_EPOCH, Errors.INVALID_TXN_STATE);

  private final TransactionWorkload workload;
  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final TransactionHistory history;
  private final Environment environment;
  private final String offsetTopic;
  private final double disturbanceProbability;
  private final double abortProbability;
  private final Map<String, KafkaRoute> routesByTarget = new HashMap<>();
  private String activity = "initializes";
  private boolean isStopped;

  RandomProducer(TransactionWorkload workload, String offsetTopic, Protocol protocol) {
    super(offsetTopic + "-" + protocol, protocol);
    this.workload = workload;
    this.offsetTopic = offsetTopic;
    cluster = workload.cluster;
    sampler = cluster.getSampler();
    history = cluster.getHistory().getTransactions();
    environment = cluster.addClient(Duration.ofSeconds(10)).getEnvironment();
    disturbanceProbability = sampler.drawElement(List.of(0.0, 0.01, 0.1));
    abortProbability = sampler.drawElement(List.of(0.1, 0.5, 0.8));
    initializeProducer();
  }

  Optional<String> findRunningOperation() {
    return isStopped ? Optional.empty() : Optional.of("producer " + id + " " + activity);
  }

  /** Checks the group's offset, and then runs {@code callback}. */
  void fetchPosition(Runnable callback) {
    activity = "fetches its offset";
    TransactionHistory.PositionFetch fetch = history.beginPositionFetch(offsetTopic);
    getRoute("group")
        .callApi(
            TransactionCluster.createOffsetFetch(offsetTopic, /* requiresStable= */ true),
            7,
            RandomProducer::readFetchError,
            response -> {
              if (checkError(readFetchError(response), response)) {
                fetch.recordResult(getPosition(response).committedOffset());
              }
              callback.run();
            });
  }

  private void initializeProducer() {
    if (sampler.drawBoolean(0.3)) {
      setIdentity(-1, (short) -1);
    }
    callApi(
        "coordinator",
        createInitRequest((int) sampler.drawLogUniform(1000, 20_000)),
        4,
        response -> {
          var identity = (InitProducerIdResponseData) response;
          setIdentity(identity.producerId(), identity.producerEpoch());
          startTransaction();
        });
  }

  private void startTransaction() {
    if (!workload.isRunning) {
      isStopped = true;
      return;
    }
    Transaction transaction = history.beginTransaction(id);
    scheduleStep(() -> writeRecords(transaction, sampler.drawInteger(1, 4), new HashSet<>()));
  }

  private void writeRecords(Transaction transaction, int count, Set<String> addedTopics) {
    if (!workload.isRunning) {
      // Only its timeout ends this transaction.
      isStopped = true;
      return;
    }
    if (count == 0) {
      writePosition(transaction);
      return;
    }
    String topic = sampler.drawElement(TransactionWorkload.TOPICS);
    Runnable produce =
        () -> {
          TransactionWorkload.Value value = workload.addRecord(transaction, topic);
          if (sampler.drawBoolean(disturbanceProbability)) {
            // As librdkafka does, it gives the sequence to its next batch, in the same epoch.
            getRoute(topic)
                .abandonRequest(createProduceRequest(topic, value.toString()), getProduceVersion());
            requestOutcome(transaction, /* commits= */ false);
            return;
          }
          callApi(
              topic,
              createProduceRequest(topic, value.toString()),
              getProduceVersion(),
              response -> {
                advanceSequence(topic);
                workload.recordOffset(
                    topic,
                    value,
                    getPartitionResponse((ProduceResponseData) response).baseOffset());
                scheduleStep(() -> writeRecords(transaction, count - 1, addedTopics));
              });
        };
    if (protocol == Protocol.VERSION_1 && addedTopics.add(topic)) {
      callApi("coordinator", createAddPartitionRequest(topic), 3, _ -> produce.run());
    } else {
      produce.run();
    }
  }

  private void writePosition(Transaction transaction) {
    Runnable commitOffset =
        () ->
            callApi(
                "group",
                createOffsetRequest(offsetTopic, transaction.addPosition(offsetTopic)),
                getEndVersion(),
                _ -> endTransaction(transaction));
    if (sampler.drawBoolean(0.6)) {
      endTransaction(transaction);
    } else if (protocol == Protocol.VERSION_1) {
      callApi("coordinator", createAddGroupRequest(), 3, _ -> commitOffset.run());
    } else {
      commitOffset.run();
    }
  }

  private void endTransaction(Transaction transaction) {
    if (sampler.drawBoolean(0.03)) {
      initializeProducer();
      return;
    }
    requestOutcome(transaction, /* commits= */ !sampler.drawBoolean(abortProbability));
  }

  private void requestOutcome(Transaction transaction, boolean commits) {
    if (commits) {
      transaction.beginCommit();
    }
    callApi(
        "coordinator",
        createEndRequest(commits),
        getEndVersion(),
        response -> {
          if (commits) {
            transaction.recordCommit();
          } else {
            transaction.recordAbort();
          }
          if (protocol == Protocol.VERSION_2) {
            var identity = (EndTxnResponseData) response;
            setIdentity(identity.producerId(), identity.producerEpoch());
          }
          if (sampler.drawBoolean(0.3)) {
            fetchPosition(this::startTransaction);
          } else {
            startTransaction();
          }
        });
  }

  /** After an error, the producer initializes again instead of running {@code onSuccess}. */
  private void callApi(
      String target, ApiMessage request, int version, Consumer<ApiMessage> onSuccess) {
    activity = "sends " + request + " to " + target;
    getRoute(target)
        .callApi(
            request,
            version,
            ProducerRequests::readError,
            response -> {
              if (checkError(readError(response), response)) {
                onSuccess.accept(response);
              } else {
                scheduleStep(this::initializeProducer);
              }
            });
  }

  private boolean checkError(Errors error, ApiMessage response) {
    cluster.countEvent("transaction_response_" + error);
    if (error != Errors.NONE && !EXPECTED_ERRORS.contains(error)) {
      cluster
          .getHistory()
          .addViolation(
              Violation.Kind.UNEXPECTED_FAILURE,
              "producer %s %s, and gets %s: %s".formatted(id, activity, error, response));
    }
    return error == Errors.NONE;
  }

  private void scheduleStep(Runnable step) {
    cluster.scheduleTask(sampler.drawDuration(0.01, sampler.drawBoolean(0.005) ? 5000 : 300), step);
  }

  private KafkaRoute getRoute(String target) {
    return routesByTarget.computeIfAbsent(
        target,
        _ ->
            new KafkaRoute(
                cluster, environment, SimulatedKafkaClient.JAVA, disturbanceProbability));
  }

  private static OffsetFetchResponseData.OffsetFetchResponsePartition getPosition(
      ApiMessage response) {
    return ((OffsetFetchResponseData) response).topics().getFirst().partitions().getFirst();
  }

  private static Errors readFetchError(ApiMessage response) {
    short errorCode = ((OffsetFetchResponseData) response).errorCode();
    return Errors.forCode(errorCode != 0 ? errorCode : getPosition(response).errorCode());
  }
}
