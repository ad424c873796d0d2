package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.TransactionResolver;
import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.Failures;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;
import io.seglog.protocol.message.ParticipantOutcome;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerListings;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves {@link ParticipantMethods} on one data loop, and drives its {@link RangeParticipant}s. */
public final class ParticipantService {
  private static final int WORK_INTERVAL_TICKS = Ticker.TICKS_PER_SECOND / 4;
  private static final long OLD_TRANSACTION_MILLIS = TimeUnit.MINUTES.toMillis(15);

  /** Keeps a listing far below the size limit of a frame. */
  private static final int MAX_LISTED_COUNT = 20_000;

  /** Bounds the heap of the batches that await a register, whose bytes may be few. */
  private static final int MAX_NUMBER_READ_COUNT = 4096;

  private final LeaderContext context;
  private final Set<RangeParticipant> activeParticipants = new LinkedHashSet<>();
  private @Nullable TransactionResolver resolver;
  private int numberReadCount;
  private volatile long openCount;
  private volatile long oldCount;
  private volatile long unknownCount;

  ParticipantService(LeaderContext context) {
    this.context = context;
  }

  public void startService(TransactionResolver loopResolver) {
    resolver = loopResolver;
    RpcNode rpc = context.getLoop().rpc();
    rpc.registerNotice(ParticipantMethods.APPLY_OUTCOMES, this::applyOutcomes);
    rpc.registerMethod(ParticipantMethods.BEGIN_TRANSACTION, this::beginTransaction);
    rpc.registerMethod(ParticipantMethods.LIST_PRODUCERS, this::listProducers);
    Metrics metrics = context.getLoop().environment().metrics();
    metrics.registerGauge(
        "replication_open_transactions",
        "Pairs of led range and transaction without a marker.",
        () -> openCount);
    metrics.registerGauge(
        "replication_old_transactions",
        "Open transactions that have held a last stable offset for 15 minutes.",
        () -> oldCount);
    metrics.registerGauge(
        "replication_unknown_transactions",
        "Open transactions whose outcome is lost, and that only an operator can end.",
        () -> unknownCount);
    context.peers().ticker().addTask(this::onTick);
  }

  TransactionResolver getResolver() {
    return requireNonNull(resolver);
  }

  /** Returns why no further pair of range and producer may await a register, or null. */
  @Nullable Failure checkReadLimit() {
    return numberReadCount < MAX_NUMBER_READ_COUNT
        ? null
        : Failures.createOverloaded(
            "%d transactional batches await their registers".formatted(numberReadCount),
            AppendAdmission.OVERLOAD_RETRY_DELAY_MILLIS);
  }

  void readBegunNumber(BatchSender sender, Consumer<Result<BegunNumber>> callback) {
    numberReadCount++;
    getResolver()
        .readBegunNumber(
            sender,
            result -> {
              numberReadCount--;
              callback.accept(result);
            });
  }

  void addParticipant(RangeParticipant participant) {
    activeParticipants.add(participant);
  }

  private boolean onTick() {
    if (context.getTick() % WORK_INTERVAL_TICKS == 0) {
      activeParticipants.removeIf(participant -> !participant.isActive());
      List.copyOf(activeParticipants).forEach(RangeParticipant::runPeriodicWork);
      int nowSeconds = context.getSeconds();
      openCount = countTransactions(_ -> true);
      oldCount =
          countTransactions(
              open -> open.getTransaction().getAgeMillis(nowSeconds) >= OLD_TRANSACTION_MILLIS);
      unknownCount =
          countTransactions(open -> open.getOutcome() == TransactionOutcome.TRANSACTION_UNKNOWN);
    }
    return !activeParticipants.isEmpty();
  }

  private long countTransactions(Predicate<OpenTransaction> filter) {
    return activeParticipants.stream()
        .flatMap(participant -> participant.getOpenTransactions().stream())
        .filter(filter)
        .count();
  }

  private void applyOutcomes(ApplyOutcomesRequest request) {
    for (ParticipantOutcome outcome : request.getOutcomesList()) {
      RangeLeaderStateMachine range =
          context.table().findRange(RangeId.fromKey(outcome.getParticipant().getRange()));
      RangeParticipant participant = range == null ? null : range.getParticipant();
      if (participant != null) {
        participant.applyOutcome(outcome.getParticipant().getTransaction(), outcome.getOutcome());
      }
    }
  }

  /** A leader that has been replaced must not answer, or its successor keeps an earlier number. */
  private void beginTransaction(RpcCall<BeginTransactionRequest, Empty> call) {
    TransactionParticipant request = call.getRequest().getParticipant();
    context
        .table()
        .loadRange(
            RangeId.fromKey(request.getRange()),
            Result.forwardFailure(
                call::sendResult,
                range -> {
                  RangeParticipant participant = ((RangeLeaderStateMachine) range).getParticipant();
                  if (participant != null) {
                    participant.raiseBegunNumber(
                        request.getTransaction(), (short) call.getRequest().getProducerEpoch());
                  }
                  range.confirmCommitOffset(
                      result -> call.sendResult(result.flatMap(_ -> Result.DONE)));
                }));
  }

  private void listProducers(RpcCall<ListProducersRequest, ListProducersResponse> call) {
    if (!call.getRequest().hasRange()) {
      call.sendResult(listOpenTransactions());
      return;
    }
    RangeId rangeId = RangeId.fromKey(call.getRequest().getRange());
    context
        .table()
        .loadRange(
            rangeId,
            Result.forwardFailure(
                call::sendResult,
                loaded -> listRangeProducers((RangeLeaderStateMachine) loaded, call::sendResult)));
  }

  /** Only the shard has the producer state of a range without an active segment. */
  private void listRangeProducers(
      RangeLeaderStateMachine range, Consumer<Result<ListProducersResponse>> callback) {
    ActiveSegment segment = range.getSegment();
    if (segment != null) {
      callback.accept(describeProducers(range, segment.getProducers()));
    } else {
      range.refreshState(result ->
          callback.accept(
              result.flatMap(state ->
                  describeProducers(
                      range, ProducerSnapshots.restoreTable(state, context.getSeconds())))));
    }
  }

  private Result<ListProducersResponse> describeProducers(
      RangeLeaderStateMachine range, ProducerTable producers) {
    return createListing(
        ProducerListings.listProducers(producers, context.getSeconds()).stream()
            .map(producer -> addRange(producer, range)));
  }

  private Result<ListProducersResponse> listOpenTransactions() {
    return createListing(
        activeParticipants.stream()
            .filter(RangeParticipant::isActive)
            .flatMap(participant ->
                participant.getOpenTransactions().stream()
                    .map(open ->
                        addRange(
                            ProducerListings.describeTransaction(
                                open.getTransaction(), context.getSeconds()),
                            participant.getRange()))));
  }

  private static RangeProducer addRange(
      RangeProducer.Builder producer, RangeLeaderStateMachine range) {
    return producer.setRange(range.getRangeId().toKey()).setTopicName(range.getTopicName()).build();
  }

  private static Result<ListProducersResponse> createListing(Stream<RangeProducer> producers) {
    List<RangeProducer> listed = producers.limit(MAX_LISTED_COUNT + 1).toList();
    return listed.size() > MAX_LISTED_COUNT
        ? Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "a listing is limited to " + MAX_LISTED_COUNT + " producers per range or data loop")
        : Result.ofValue(ListProducersResponse.newBuilder().addAllProducers(listed).build());
  }
}
