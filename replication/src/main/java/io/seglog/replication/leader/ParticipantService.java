package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.TransactionResolver;
import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.EvidenceCollector;
import io.seglog.protocol.Failures;
import io.seglog.protocol.ParticipantMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListEvidenceRequest;
import io.seglog.protocol.message.ListEvidenceResponse;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListProducersResponse;
import io.seglog.protocol.message.ParticipantOutcome;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.ProducerListings;
import io.seglog.replication.producer.ProducerSnapshots;
import io.seglog.replication.producer.ProducerTable;
import io.seglog.replication.producer.Transaction;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.SlicedIteration;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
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

  /** Leaves most of the broker's pending register operations to the requests of producers. */
  private static final int MAX_OUTCOME_READ_COUNT = 1024;

  /** A broker at {@code state.bytes} still admits this many open pairs per loop. */
  private static final int RESERVED_OPEN_COUNT = 4096;

  private static final int FULL_RETRY_DELAY_MILLIS = 1000;

  /**
   * Covers an {@link OpenTransaction} with its nodes, and either its entry in {@link BegunNumbers}
   * or its table entry in an idle range, which no producer state counts.
   */
  private static final int OPEN_TRANSACTION_BYTES = 320;

  private static final int WATCH_BYTES = 512;

  private final LeaderContext context;
  private final Map<TransactionKey, OutcomeWatch> watchesByKey = new LinkedHashMap<>();
  private final ConcurrencyLimiter outcomeReads;
  private final Set<RangeParticipant> activeParticipants = new LinkedHashSet<>();
  private @Nullable TransactionResolver resolver;
  private int numberReadCount;
  private volatile long openCount;
  private volatile long formerRangeCount;
  private volatile long watchCount;
  private volatile long oldCount;
  private volatile long unknownCount;

  ParticipantService(LeaderContext context) {
    this.context = context;
    outcomeReads = new ConcurrencyLimiter(context.peers().getEventLoop(), MAX_OUTCOME_READ_COUNT);
  }

  public void startService(TransactionResolver loopResolver) {
    resolver = loopResolver;
    RpcNode rpc = context.getLoop().rpc();
    rpc.registerNotice(ParticipantMethods.APPLY_OUTCOMES, this::applyOutcomes);
    rpc.registerMethod(ParticipantMethods.BEGIN_TRANSACTION, this::beginTransaction);
    rpc.registerMethod(ParticipantMethods.LIST_PRODUCERS, this::listProducers);
    rpc.registerMethod(ParticipantMethods.LIST_EVIDENCE, this::listEvidence);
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
    context
        .getLoop()
        .environment()
        .memory()
        .addSource(
            MemoryKind.OPEN_TRANSACTIONS,
            () ->
                (openCount + formerRangeCount) * OPEN_TRANSACTION_BYTES + watchCount * WATCH_BYTES);
    context.peers().ticker().addTask(this::onTick);
  }

  public TransactionResolver getResolver() {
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

  /** Returns why no range may open another transaction, or null. Ending one needs no memory. */
  @Nullable Failure checkOpenLimit() {
    if (openCount < RESERVED_OPEN_COUNT || !context.getLoop().membership().isMemoryExhausted()) {
      return null;
    }
    context.getLoop().environment().memory().recordRefusal(MemoryKind.LED_PRODUCERS);
    return Failures.createOverloaded(
        "the leader has reached state.bytes with %d pairs of range and open transaction"
            .formatted(openCount),
        FULL_RETRY_DELAY_MILLIS);
  }

  OutcomeWatch addToWatch(Transaction transaction, RangeParticipant participant) {
    OutcomeWatch watch =
        watchesByKey.computeIfAbsent(
            TransactionKey.newBuilder()
                .setProducerId(transaction.getProducerId())
                .setNumber(transaction.getNumber())
                .build(),
            key -> new OutcomeWatch(context, this, key, transaction));
    watch.addParticipant(participant, transaction);
    return watch;
  }

  void removeFromWatch(OutcomeWatch watch, RangeParticipant participant) {
    watch.removeParticipant(participant);
    if (!watch.hasRanges()) {
      watchesByKey.remove(watch.getKey(), watch);
    }
  }

  /** As {@link TransactionResolver#resolveOutcome}, but the read may first wait for others. */
  void readOutcome(
      TransactionKey key, long ageMillis, Consumer<Result<TransactionOutcome>> callback) {
    outcomeReads.<Result<TransactionOutcome>>startOrQueueTask(
        done -> getResolver().resolveOutcome(key, ageMillis, done), callback);
  }

  private boolean onTick() {
    if (context.getTick() % WORK_INTERVAL_TICKS == 0) {
      for (RangeParticipant participant : List.copyOf(activeParticipants)) {
        if (participant.isActive()) {
          participant.runPeriodicWork();
        } else {
          participant.removeAllTransactions();
          activeParticipants.remove(participant);
        }
      }
      watchesByKey.values().removeIf(watch -> !watch.hasRanges());
      watchesByKey.values().forEach(OutcomeWatch::readOutcomeIfDue);
      watchCount = watchesByKey.size();
      formerRangeCount =
          watchesByKey.values().stream().mapToLong(OutcomeWatch::getFormerRangeCount).sum();
      openCount = countTransactions(_ -> true);
      oldCount = countTransactions(watch -> watch.getAgeMillis() >= OLD_TRANSACTION_MILLIS);
      unknownCount =
          countTransactions(watch -> watch.getOutcome() == TransactionOutcome.TRANSACTION_UNKNOWN);
    }
    return !activeParticipants.isEmpty() || !watchesByKey.isEmpty();
  }

  private long countTransactions(Predicate<OutcomeWatch> filter) {
    return watchesByKey.values().stream()
        .filter(filter)
        .mapToLong(OutcomeWatch::getParticipantCount)
        .sum();
  }

  private void applyOutcomes(ApplyOutcomesRequest request) {
    for (ParticipantOutcome outcome : request.getOutcomesList()) {
      OutcomeWatch watch = watchesByKey.get(outcome.getParticipant().getTransaction());
      if (watch != null) {
        watch.applyOutcome(outcome.getOutcome());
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
      call.sendResult(listOpenTransactions(call.getRequest()));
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

  private void listEvidence(RpcCall<ListEvidenceRequest, ListEvidenceResponse> call) {
    var collector = new EvidenceCollector(call.getRequest().getIdHashesList());
    watchesByKey.forEach((key, watch) ->
        collector.addOutcome(key.getProducerId(), key.getNumber(), watch.getOutcome()));
    SlicedIteration.visitItems(
        context.peers().getEventLoop(),
        context.table().listRanges().iterator(),
        range -> {
          RangeParticipant participant = range.getParticipant();
          return participant == null
              ? 1
              : 1
                  + collector.addRange(
                      participant.getTable().createSnapshot(Long.MAX_VALUE, context.getSeconds()));
        },
        () ->
            call.sendResponse(
                ListEvidenceResponse.newBuilder()
                    .addAllEvidence(collector.listEvidence())
                    .setIncarnation(
                        context.getLoop().membership().getLocalMember().identity().getIncarnation())
                    .build()));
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

  private Result<ListProducersResponse> listOpenTransactions(ListProducersRequest request) {
    var idHashes = new HashSet<>(request.getSelectedIdHashesList());
    LongPredicate isSelected =
        producerId ->
            idHashes.isEmpty() || idHashes.contains(TransactionNumbers.getHash(producerId));
    return createListing(
        Stream.concat(
            activeParticipants.stream()
                .flatMap(participant ->
                    participant.getOpenTransactions().stream()
                        .filter(open -> isSelected.test(open.getTransaction().getProducerId()))
                        .map(open -> participant.describeTransaction(open).build())),
            watchesByKey.values().stream()
                .filter(watch -> isSelected.test(watch.getKey().getProducerId()))
                .flatMap(OutcomeWatch::streamFormerRanges)));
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
