package io.seglog.kafka.transaction;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Failures;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;
import io.seglog.protocol.message.OpenTransaction;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionListing;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdDescription;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;

/** ListTransactions, DescribeTransactions and DescribeProducers. */
public record TransactionQueryHandler(
    AdapterContext context, TopicDirectory directory, KnownRoutes routes) {
  private static final String ONGOING = "Ongoing";
  private static final Set<String> STATE_NAMES =
      Set.of(
          ONGOING,
          "Empty",
          "PrepareCommit",
          "PrepareAbort",
          "CompleteCommit",
          "CompleteAbort",
          "PrepareEpochFence",
          "Dead");
  private static final int MAX_CONCURRENT_ID_COUNT = 128;
  private static final int HEAP_BYTES_PER_PRODUCER = 128;

  /** A client repeats a refused listing without asking a broker that has returned meanwhile. */
  private static final class ListingRole {
    boolean isLister;
  }

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.LIST_TRANSACTIONS, 1, ListTransactionsRequest.class, this::listTransactions);
    registry.registerApi(
        ApiKeys.DESCRIBE_TRANSACTIONS,
        0,
        DescribeTransactionsRequest.class,
        this::describeTransactions);
    registry.registerApi(
        ApiKeys.DESCRIBE_PRODUCERS, 0, DescribeProducersRequest.class, this::describeProducers);
  }

  private void listTransactions(KafkaCall<ListTransactionsRequest> call) {
    ListTransactionsRequestData request = call.getRequest().data();
    var response =
        new ListTransactionsResponseData()
            .setUnknownStateFilters(
                request.stateFilters().stream()
                    .filter(name -> !STATE_NAMES.contains(name))
                    .toList());
    if (!request.stateFilters().isEmpty() && !request.stateFilters().contains(ONGOING)) {
      call.sendResponse(response);
      return;
    }
    ListingRole role = call.getConnection().getState(ListingRole.class, _ -> new ListingRole());
    ClientNetwork network = call.getConnection().getNetwork();
    if (role.isLister) {
      sendListing(call, role, response);
      return;
    }
    context.<Result<Boolean>>callControlLoop(
        done ->
            context
                .broker()
                .transactionAdmin()
                .getListerSelector()
                .checkLocalRole(network::hasListener, done),
        isLister -> {
          if (isLister.isFailure()) {
            call.sendResponse(response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
          } else if (isLister.getValue()) {
            sendListing(call, role, response);
          } else {
            call.sendResponse(response);
          }
        });
  }

  private void sendListing(
      KafkaCall<ListTransactionsRequest> call,
      ListingRole role,
      ListTransactionsResponseData response) {
    ListTransactionsRequestData request = call.getRequest().data();
    var producerIds = new HashSet<>(request.producerIdFilters());
    context.<TransactionListing>callControlLoop(
        done ->
            context
                .broker()
                .transactionAdmin()
                .getLister()
                .listTransactions(
                    io.seglog.protocol.message.ListTransactionsRequest.getDefaultInstance(), done),
        listing -> {
          role.isLister = listing.getProblemsCount() > 0;
          if (role.isLister) {
            call.sendResponse(response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
            return;
          }
          for (OpenTransaction open : listing.getTransactionsList()) {
            long producerId = open.getTransaction().getProducerId();
            if (open.getOutcome() == TransactionOutcome.TRANSACTION_OPEN
                && (producerIds.isEmpty() || producerIds.contains(producerId))
                && open.getRangesList().stream()
                    .anyMatch(range ->
                        range.getOpenTransaction().getAgeMillis() > request.durationFilter())
                && mayDescribe(call, open.getTransactionalId())) {
              response
                  .transactionStates()
                  .add(
                      new ListTransactionsResponseData.TransactionState()
                          .setTransactionalId(open.getTransactionalId())
                          .setProducerId(producerId)
                          .setTransactionState(ONGOING));
            }
          }
          call.sendResponse(response);
        });
  }

  private void describeTransactions(KafkaCall<DescribeTransactionsRequest> call) {
    Map<Boolean, List<String>> idsByPermission =
        call.getRequest().data().transactionalIds().stream()
            .distinct()
            .collect(Collectors.partitioningBy(id -> mayDescribe(call, id)));
    List<String> ids = idsByPermission.getOrDefault(true, List.of());
    var response = new DescribeTransactionsResponseData();
    for (String id : idsByPermission.getOrDefault(false, List.of())) {
      response
          .transactionStates()
          .add(
              new TransactionState()
                  .setTransactionalId(id)
                  .setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()));
    }
    var limiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_ID_COUNT);
    context.<List<Result<TransactionalIdDescription>>>callControlLoop(
        done -> context.broker().transactionAdmin().describeIds(ids, done),
        results ->
            FanOut.<Integer, TransactionState>collectValues(
                IntStream.range(0, ids.size()).boxed().toList(),
                (index, done) ->
                    limiter.submitTask(
                        slotDone ->
                            convertDescription(call, ids.get(index), results.get(index), slotDone),
                        done),
                states -> {
                  response.transactionStates().addAll(states);
                  call.sendResponse(response);
                }));
  }

  private void convertDescription(
      KafkaCall<?> call,
      String id,
      Result<TransactionalIdDescription> result,
      Consumer<TransactionState> callback) {
    var state = new TransactionState().setTransactionalId(id);
    if (result.isFailure()) {
      Errors error =
          Failures.isRetryable(result.getFailure())
              ? Errors.COORDINATOR_LOAD_IN_PROGRESS
              : Errors.TRANSACTIONAL_ID_NOT_FOUND;
      callback.accept(state.setErrorCode(error.code()));
      return;
    }
    TransactionalIdDescription description = result.getValue();
    List<RangeProducer> participants =
        description.getOpenTransactions().getTransactionsList().stream()
            .filter(open -> open.getOutcome() == TransactionOutcome.TRANSACTION_OPEN)
            .flatMap(open -> open.getRangesList().stream())
            .toList();
    long nowMillis = context.getEnvironment().clock().getEpochMillis();
    state
        .setTransactionState(description.getState())
        .setTransactionTimeoutMs(description.getTimeoutMillis())
        .setTransactionStartTimeMs(
            participants.stream()
                .mapToLong(range -> nowMillis - range.getOpenTransaction().getAgeMillis())
                .min()
                .orElse(-1))
        .setProducerId(description.getProducerId())
        .setProducerEpoch((short) description.getProducerEpoch());
    addTopics(call, participants, state, callback);
  }

  /** Omits the topics that are deleted, or that the client may not describe. */
  private void addTopics(
      KafkaCall<?> call,
      List<RangeProducer> participants,
      TransactionState state,
      Consumer<TransactionState> callback) {
    TopicDirectory visibleTopics =
        directory.restrictAccess(call.getConnection(), Permission.DESCRIBE);
    var indexesByTopic = new LinkedHashMap<TopicId, List<Integer>>();
    for (RangeProducer participant : participants) {
      RangeId rangeId = RangeId.fromKey(participant.getRange());
      indexesByTopic
          .computeIfAbsent(rangeId.getTopicId(), _ -> new ArrayList<>())
          .add(rangeId.index());
    }
    FanOut.<Map.Entry<TopicId, List<Integer>>, Empty>collectResults(
        List.copyOf(indexesByTopic.entrySet()),
        (entry, done) ->
            visibleTopics.lookUpTopic(
                TopicSelector.of(null, TopicUuids.toUuid(entry.getKey().toKey())),
                result -> {
                  if (result.isSuccess()) {
                    state
                        .topics()
                        .add(
                            new DescribeTransactionsResponseData.TopicData()
                                .setTopic(result.getValue().getName())
                                .setPartitions(
                                    entry.getValue().stream().distinct().sorted().toList()));
                  }
                  boolean isUnknown =
                      result.isFailure() && Failures.isRetryable(result.getFailure());
                  done.accept(Result.fromRefusal(isUnknown ? result.getFailure() : null));
                }),
        result ->
            callback.accept(
                result.isSuccess()
                    ? state
                    : state.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code())));
  }

  private void describeProducers(KafkaCall<DescribeProducersRequest> call) {
    var caller =
        new RangeCaller(
            context, directory.restrictAccess(call.getConnection(), Permission.READ), routes);
    FanOut.<DescribeProducersRequestData.TopicRequest, TopicResponse>collectValues(
        List.copyOf(call.getRequest().data().topics()),
        (request, topicDone) -> {
          var topic = TopicSelector.of(request.name(), Uuid.ZERO_UUID);
          FanOut.<Integer, PartitionResponse>collectValues(
              request.partitionIndexes(),
              (index, done) ->
                  caller.callLeader(
                      topic,
                      index,
                      ParticipantMethods.LIST_PRODUCERS,
                      range -> ListProducersRequest.newBuilder().setRange(range).build(),
                      result ->
                          done.accept(
                              describePartition(
                                      topic,
                                      result.flatMap(producers -> reserveMemory(call, producers)))
                                  .setPartitionIndex(index))),
              partitions ->
                  topicDone.accept(
                      new TopicResponse().setName(request.name()).setPartitions(partitions)));
        },
        topics -> call.sendResponse(new DescribeProducersResponseData().setTopics(topics)));
  }

  private static Result<ListProducersResponse> reserveMemory(
      KafkaCall<?> call, ListProducersResponse producers) {
    return producers.getProducersCount() == 0
            || call.getReservation()
                .tryGrow((long) HEAP_BYTES_PER_PRODUCER * producers.getProducersCount())
        ? Result.ofValue(producers)
        : Result.ofFailure(ErrorCode.OVERLOADED, "request.memory.bytes is exhausted");
  }

  private static PartitionResponse describePartition(
      TopicSelector topic, Result<ListProducersResponse> result) {
    var partition = new PartitionResponse();
    if (result.isFailure()) {
      return partition
          .setErrorCode(KafkaErrors.toPartitionError(result.getFailure(), topic).code())
          .setErrorMessage(result.getFailure().getMessage());
    }
    return partition.setActiveProducers(
        result.getValue().getProducersList().stream()
            .map(producer ->
                new ProducerState()
                    .setProducerId(producer.getProducerId())
                    .setProducerEpoch(producer.getProducerEpoch())
                    .setLastSequence(producer.getLastSequence())
                    .setLastTimestamp(producer.getLastTimestampMillis())
                    .setCoordinatorEpoch(-1)
                    .setCurrentTxnStartOffset(
                        producer.hasOpenTransaction()
                            ? producer.getOpenTransaction().getFirstOffset()
                            : -1))
            .toList());
  }

  private static boolean mayDescribe(KafkaCall<?> call, String transactionalId) {
    TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
    return authorizer == null
        || authorizer
            .getPrincipal()
            .isAllowed(Permission.DESCRIBE, ResourceKind.TRANSACTIONAL_ID, transactionalId);
  }
}
