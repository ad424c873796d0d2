package io.seglog.simulation.coordinator;

import io.seglog.history.TransactionHistory;
import io.seglog.history.TransactionHistory.Transaction;
import io.seglog.history.Violation;
import io.seglog.runtime.Environment;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Commits, aborts and abandons random transactions, and records them in the history. */
final class RandomProducer extends TransactionRequests {

  /** A late InitProducerId, a timeout or a recreated topic causes these. */
  private static final Set<Errors> EXPECTED_ERRORS =
      Set.of(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_EPOCH, Errors.INVALID_TXN_STATE);

  private final TransactionWorkload workload;
  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final TransactionHistory history;
  private final Environment environment;
  private final GroupPosition position;
  private final double disturbanceProbability;
  private final double abortProbability;
  private final Map<String, KafkaRoute> routesByTarget = new HashMap<>();
  private Supplier<String> activity = () -> "initializes";
  private boolean isStopped;
  private boolean isEnding;

  RandomProducer(
      TransactionWorkload workload, String id, GroupPosition position, boolean usesVersion2) {
    super(id, position.groupId(), usesVersion2);
    this.workload = workload;
    this.position = position;
    cluster = workload.cluster;
    sampler = cluster.getSampler();
    history = cluster.getHistory().getTransactions();
    environment = cluster.addClient(Duration.ofSeconds(10)).getEnvironment();
    disturbanceProbability = sampler.drawElement(List.of(0.0, 0.01, 0.1));
    abortProbability = sampler.drawElement(List.of(0.1, 0.5, 0.8));
    initializeProducer();
  }

  Optional<String> findRunningOperation() {
    return isStopped ? Optional.empty() : Optional.of("producer " + id + " " + activity.get());
  }

  Optional<String> findMissingId() {
    return findRunningOperation().filter(_ -> producerId < 0);
  }

  Optional<String> findUnansweredEnd() {
    return findRunningOperation().filter(_ -> isEnding);
  }

  GroupPosition getPosition() {
    return position;
  }

  /** Checks the group's offset, and then runs {@code callback}. */
  void fetchPosition(Runnable callback) {
    activity = () -> "fetches its offset with " + getRoute("group");
    position.fetchOffset(cluster, getRoute("group"), GroupPosition.FetchMode.STABLE, callback);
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
    TransactionTopic target = sampler.drawElement(workload.topics);
    String topic = target.name;
    Runnable produce =
        () -> {
          TransactionWorkload.Value value = workload.addRecord(transaction, target);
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
                target.recordOffset(
                    value, getPartitionResponse((ProduceResponseData) response).baseOffset());
                scheduleStep(() -> writeRecords(transaction, count - 1, addedTopics));
              });
        };
    if (!usesVersion2 && addedTopics.add(topic)) {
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
                createOffsetRequest(position.topic(), transaction.addPosition(position.toString())),
                getEndVersion(),
                _ -> endTransaction(transaction));
    if (sampler.drawBoolean(0.6)) {
      endTransaction(transaction);
    } else if (!usesVersion2) {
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
          if (usesVersion2) {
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
    activity = () -> "sends %s to %s with %s".formatted(request, target, getRoute(target));
    isEnding = request instanceof EndTxnRequestData;
    getRoute(target)
        .callApi(
            request,
            version,
            TransactionRequests::readError,
            response -> {
              isEnding = false;
              if (checkError(readError(response))) {
                onSuccess.accept(response);
              } else {
                scheduleStep(this::initializeProducer);
              }
            });
  }

  private boolean checkError(Errors error) {
    cluster.countEvent("transaction_response_" + error);
    if (error != Errors.NONE
        && !EXPECTED_ERRORS.contains(error)
        && !workload.excusedErrors.contains(error)) {
      cluster
          .getHistory()
          .addViolation(
              Violation.Kind.UNEXPECTED_FAILURE,
              "producer %s %s, and gets %s".formatted(id, activity.get(), error));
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
}
