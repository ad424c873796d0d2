package io.seglog.kafka.transaction;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KeyedArrayCost;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Failures;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.policy.Permission;
import io.seglog.transactions.NumberCheck;
import io.seglog.transactions.TransactionalProducer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;

/**
 * One AddPartitionsToTxn request. It records the ranges in the register of the transaction and, in
 * parallel, tells each range's leader its number. It succeeds once all have answered.
 */
public final class PartitionAddition {
  private record Partition(String topicName, int index) {}

  private final AdapterContext context;
  private final KafkaCall<AddPartitionsToTxnRequest> call;
  private final TransactionalProducer producer;
  private final RangeCaller caller;
  private final List<Partition> partitions;
  private final Map<String, List<Partition>> partitionsByTopic;
  private final Map<Partition, Errors> finalErrors = new HashMap<>();

  private PartitionAddition(
      AdapterContext context,
      TopicDirectory directory,
      KnownRoutes routes,
      KafkaCall<AddPartitionsToTxnRequest> call) {
    this.context = context;
    this.call = call;
    AddPartitionsToTxnRequestData request = call.getRequest().data();
    producer =
        new TransactionalProducer(
            request.v3AndBelowTransactionalId(),
            request.v3AndBelowProducerId(),
            request.v3AndBelowProducerEpoch());
    caller =
        new RangeCaller(
            context, directory.restrictAccess(call.getConnection(), Permission.WRITE), routes);
    partitions =
        request.v3AndBelowTopics().stream()
            .flatMap(topic ->
                topic.partitions().stream().map(index -> new Partition(topic.name(), index)))
            .distinct()
            .toList();
    partitionsByTopic =
        partitions.stream()
            .collect(
                Collectors.groupingBy(
                    Partition::topicName, LinkedHashMap::new, Collectors.toList()));
  }

  /** Only Kafka's brokers send versions above 3. */
  public static void registerApi(
      ApiRegistry registry, AdapterContext context, TopicDirectory directory, KnownRoutes routes) {
    registry.registerApi(
        ApiKeys.ADD_PARTITIONS_TO_TXN,
        3,
        AddPartitionsToTxnRequest.class,
        call -> new PartitionAddition(context, directory, routes, call).addPartitions());
  }

  private void addPartitions() {
    ConnectionNumbers.getNumbers(call).recordAttempt(producer);
    new NumberedRequest(
            context,
            call,
            ConnectionNumbers.Key.ofProducer(producer),
            this::runAttempt,
            this::sendResponse)
        .sendRequest();
  }

  /** A client sends no EndTxn after its first addition is refused, so that must begin nothing. */
  private void runAttempt(long number, Consumer<Result<NumberCheck>> callback) {
    finalErrors.clear();
    FanOut.<Map.Entry<String, List<Partition>>, Empty>collectResults(
        List.copyOf(partitionsByTopic.entrySet()),
        (entry, done) -> {
          var topic = TopicSelector.of(entry.getKey(), Uuid.ZERO_UUID);
          caller.resolveTopic(
              topic, result -> done.accept(recordFinalError(entry.getValue(), topic, result)));
        },
        result -> {
          if (!finalErrors.isEmpty()) {
            callback.accept(Result.ofFailure(ErrorCode.INVALID_REQUEST, "a topic is refused"));
          } else if (result.isFailure()) {
            callback.accept(Result.ofFailure(result.getFailure()));
          } else {
            beginTransaction(number, callback);
          }
        });
  }

  private void beginTransaction(long number, Consumer<Result<NumberCheck>> callback) {
    // Without a number, no register has confirmed that the producer id is the client's.
    List<Partition> addedPartitions = number == NumberCheck.NO_NUMBER ? List.of() : partitions;
    var rangeIndexesByTopic = new LinkedHashMap<String, BitSet>();
    for (Partition partition : partitions) {
      // No topic has any other index, and its range refuses the addition.
      if (partition.index() >= 0 && partition.index() < OperationValidator.MAX_RANGE_COUNT) {
        rangeIndexesByTopic
            .computeIfAbsent(partition.topicName(), _ -> new BitSet())
            .set(partition.index());
      }
    }
    List<Consumer<Consumer<Result<NumberCheck>>>> steps =
        List.of(
            done ->
                context.callControlLoop(
                    controlDone ->
                        context
                            .broker()
                            .transactions()
                            .beginTransaction(
                                producer,
                                number,
                                rangeIndexesByTopic,
                                /* group= */ null,
                                controlDone),
                    done),
            done ->
                FanOut.<Partition, Empty>collectResults(
                    addedPartitions,
                    (partition, rangeDone) -> beginInRange(partition, number, rangeDone),
                    result -> done.accept(result.map(_ -> new NumberCheck(true, number)))));
    FanOut.<Consumer<Consumer<Result<NumberCheck>>>, Result<NumberCheck>>collectValues(
        steps,
        Consumer::accept,
        results -> {
          Result<NumberCheck> registration = results.getFirst();
          if (registration.isSuccess() && registration.getValue().isApplied()) {
            callback.accept(results.getLast());
          } else {
            finalErrors.clear();
            callback.accept(registration);
          }
        });
  }

  private void beginInRange(Partition partition, long number, Consumer<Result<Empty>> callback) {
    var topic = TopicSelector.of(partition.topicName(), Uuid.ZERO_UUID);
    caller.callLeader(
        topic,
        partition.index(),
        ParticipantMethods.BEGIN_TRANSACTION,
        range ->
            BeginTransactionRequest.newBuilder()
                .setParticipant(
                    TransactionParticipant.newBuilder()
                        .setRange(range)
                        .setTransaction(producer.createKey(number)))
                .setProducerEpoch(producer.epoch())
                .build(),
        result -> callback.accept(recordFinalError(List.of(partition), topic, result)));
  }

  /** Fails only retryably. A final error of {@code affected} goes to {@link #finalErrors}. */
  private Result<Empty> recordFinalError(
      List<Partition> affected, TopicSelector topic, Result<?> result) {
    if (result.isSuccess()) {
      return Result.DONE;
    }
    if (Failures.isRetryable(result.getFailure())) {
      return Result.ofFailure(ErrorCode.COORDINATOR_LOADING, result.getFailure().getMessage());
    }
    Errors error = KafkaErrors.toPartitionError(result.getFailure(), topic);
    affected.forEach(partition -> finalErrors.put(partition, error));
    return Result.DONE;
  }

  private void sendResponse(Result<Long> result) {
    if (result.isSuccess()) {
      ConnectionNumbers.getNumbers(call).setAddedNumber(producer, result.getValue());
    }
    Errors commonError;
    if (!finalErrors.isEmpty()) {
      commonError = Errors.OPERATION_NOT_ATTEMPTED;
    } else {
      commonError =
          result.isSuccess()
              ? Errors.NONE
              : TransactionHandler.selectError(call, result.getFailure());
    }
    var topics =
        new AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResultCollection(
            partitionsByTopic.size() + KeyedArrayCost.PRESIZE_MARGIN);
    partitionsByTopic.forEach((name, topicPartitions) -> {
      var results =
          new AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResultCollection(
              topicPartitions.size() + KeyedArrayCost.PRESIZE_MARGIN);
      for (Partition partition : topicPartitions) {
        results.add(
            new AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult()
                .setPartitionIndex(partition.index())
                .setPartitionErrorCode(finalErrors.getOrDefault(partition, commonError).code()));
      }
      topics.add(
          new AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult()
              .setName(name)
              .setResultsByPartition(results));
    });
    call.sendResponse(new AddPartitionsToTxnResponseData().setResultsByTopicV3AndBelow(topics));
  }
}
