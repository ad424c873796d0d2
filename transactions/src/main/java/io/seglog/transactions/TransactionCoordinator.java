package io.seglog.transactions;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.TransactionResolver;
import io.seglog.metadata.operation.Registers;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ReadLeasedIdRequest;
import io.seglog.protocol.message.RegisterParticipantsRequest;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.protocol.message.TransactionalIdNotice;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of any transactional id. It keeps only caches, so any broker gives the same
 * answers. Callers authorize a request before they pass it in. Callbacks may run inline.
 */
public final class TransactionCoordinator {
  /** The low bits of a first producer id are below this, which leaves room for as many more. */
  private static final long FIRST_LOW_BOUND = 1L << 31;

  private final RpcNode rpc;
  private final Membership membership;
  private final CoordinatorSelector selector;
  private final ShardSurvey shardSurvey;
  private final IdRegisters ids;
  private final AbortPages pages;
  private final ParticipantNotifier notifier;
  private final long maxTimeoutMillis;
  private final LongAdder commitCount;
  private final LongAdder abortCount;
  private final LongAdder timeoutCount;

  /** Registers the broker-only methods with {@code rpc}, which belongs to the control loop. */
  public TransactionCoordinator(
      RpcNode rpc,
      RegisterClient registers,
      MetadataService metadata,
      Membership membership,
      ShardMap shardMap,
      Settings settings) {
    this.rpc = rpc;
    this.membership = membership;
    Environment environment = rpc.getEnvironment();
    selector = new CoordinatorSelector(membership, environment.clock());
    notifier = new ParticipantNotifier(rpc, membership);
    shardSurvey = new ShardSurvey(metadata, shardMap);
    ids =
        new IdRegisters(
            environment,
            registers,
            membership.getLocalMember().identity(),
            new EvidenceSearch(rpc, membership, shardSurvey),
            this::publishState);
    pages = new AbortPages(registers, ids);
    maxTimeoutMillis =
        TimeUnit.NANOSECONDS.toMillis(settings.getValue(TransactionSettings.MAX_TIMEOUT));
    registers.addSweepListener(new IdExpirer(registers, ids, settings)::checkRegister);
    commitCount =
        environment
            .metrics()
            .registerCounter(
                "transaction_commits", "Successful commit requests of transactional producers.");
    abortCount =
        environment
            .metrics()
            .registerCounter(
                "transaction_aborts", "Successful abort requests of transactional producers.");
    timeoutCount =
        environment
            .metrics()
            .registerCounter(
                "transaction_timeouts",
                "Fences that ranges and shards have requested for a timeout.");
    rpc.registerNotice(CoordinatorMethods.REGISTER_PARTICIPANTS, this::addHints);
    rpc.registerNotice(
        CoordinatorMethods.ANNOUNCE_ID,
        notice ->
            ids.recordState(
                new IdState(notice.getTransactionalId(), notice.getRecord()),
                /* isWritten= */ false));
    rpc.registerMethod(
        CoordinatorMethods.READ_LEASED_ID,
        call -> call.sendResponse(readLeasedId(call.getRequest())));
  }

  public static Result<Empty> validateId(String transactionalId) {
    int sizeBytes = transactionalId.getBytes(StandardCharsets.UTF_8).length;
    return sizeBytes > 0 && sizeBytes <= Registers.MAX_NAME_BYTES
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.INVALID_REQUEST,
            "transactional id sizeBytes=%d must be in [1, %d]"
                .formatted(sizeBytes, Registers.MAX_NAME_BYTES));
  }

  /** Returns the control loop. Thread-safe. */
  public EventLoop getEventLoop() {
    return rpc.getEnvironment().eventLoop();
  }

  /** Returns the resolver for the loop of {@code loopRpc}. Thread-safe. */
  public TransactionResolver createLoopResolver(RpcNode loopRpc, int loopIndex) {
    return new LoopResolver(this, loopRpc, membership, loopIndex);
  }

  /** Returns the broker that has the id's hints, and so completes its transactions soonest. */
  public Result<Member> findCoordinator(String transactionalId) {
    return validateId(transactionalId)
        .map(_ -> selector.selectCoordinator(TopicNames.hashName(transactionalId)));
  }

  /**
   * Creates the id or fences its producer, and reports the first number of its owner. An invalid
   * timeout fails with {@code INVALID_CONFIG}.
   *
   * @param expected the identity that the producer has had so far (KIP-360)
   * @param account the principal toward whose quota a new id counts
   */
  public void initializeProducer(
      String transactionalId,
      int timeoutMillis,
      @Nullable TransactionalProducer expected,
      long connectionNumber,
      String account,
      Consumer<Result<NumberCheck>> callback) {
    Result<Empty> validation =
        validateId(transactionalId).flatMap(_ -> checkTimeout(timeoutMillis));
    if (validation.isFailure()) {
      callback.accept(Result.ofFailure(validation.getFailure()));
      return;
    }
    RandomGenerator random = rpc.getEnvironment().random();
    long firstNumber = random.nextLong(FIRST_LOW_BOUND) * TransactionNumbers.EPOCH_COUNT;
    long requestId = random.nextLong() | 1;
    ids.createOrUpdateState(
        IdState.createState(transactionalId, firstNumber, timeoutMillis, requestId),
        account,
        state -> state.initializeProducer(expected, connectionNumber, timeoutMillis, requestId),
        callback);
  }

  /** Marks a version 1 transaction as begun, and records its ranges and {@code group}. */
  public void beginTransaction(
      TransactionalProducer producer,
      long connectionNumber,
      Map<String, BitSet> rangeIndexesByTopic,
      @Nullable String group,
      Consumer<Result<NumberCheck>> callback) {
    updateState(
        producer,
        /* requestsLease= */ true,
        state -> state.beginTransaction(producer, connectionNumber, rangeIndexesByTopic, group),
        callback);
  }

  /** See {@link IdState#endTransaction}. {@code acceptsNewEpoch} is set for a version 2 request. */
  public void endTransaction(
      TransactionalProducer producer,
      long connectionNumber,
      boolean commits,
      boolean acceptsNewEpoch,
      boolean followsAddition,
      Consumer<Result<NumberCheck>> callback) {
    updateState(
        producer,
        /* requestsLease= */ acceptsNewEpoch,
        state ->
            state.endTransaction(
                producer, connectionNumber, commits, acceptsNewEpoch, followsAddition),
        result -> {
          if (result.isSuccess() && result.getValue().isApplied()) {
            (commits ? commitCount : abortCount).increment();
          }
          callback.accept(result);
        });
  }

  /** Succeeds if {@code transactionalId} has issued {@code producerId}, and has not expired. */
  public void verifyProducerId(
      String transactionalId, long producerId, Consumer<Result<Empty>> callback) {
    ids.readState(
        transactionalId,
        result -> callback.accept(result.flatMap(state -> state.checkProducerId(producerId))));
  }

  /** Fails with {@code PRODUCER_FENCED} if {@code producer} no longer owns its id. */
  public void verifyOwner(TransactionalProducer producer, Consumer<Result<Empty>> callback) {
    ids.readState(
        producer.transactionalId(),
        result -> callback.accept(result.flatMap(state -> state.checkOwner(producer))));
  }

  /** Reports the open transaction that the producer's offsets for {@code group} join. */
  public void admitOffsets(
      TransactionalProducer producer,
      long connectionNumber,
      String group,
      boolean isVersion2,
      Consumer<Result<OffsetAdmission>> callback) {
    Function<IdState, IdState.Transition<OffsetAdmission>> transition =
        state -> state.admitOffsets(producer, connectionNumber, group, isVersion2);
    // Only a change of the connection needs more than a read.
    ids.readState(
        producer.transactionalId(),
        Result.forwardFailure(
            callback,
            state -> {
              IdState.Transition<OffsetAdmission> outcome = transition.apply(state);
              if (outcome.state().equals(state)) {
                callback.accept(outcome.result());
              } else {
                updateState(producer, /* requestsLease= */ false, transition, callback);
              }
            }));
  }

  /** As {@link TransactionResolver#resolveOutcome}, but {@code callback} may run inline. */
  void resolveOutcome(
      TransactionKey transaction, long ageMillis, Consumer<Result<TransactionOutcome>> callback) {
    long number = transaction.getNumber();
    Optional<TransactionOutcome> cached =
        ids.findCachedState(transaction.getProducerId())
            .flatMap(state -> state.findOutcome(number))
            .filter(outcome -> outcome != TransactionOutcome.TRANSACTION_UNKNOWN);
    if (cached.isPresent()) {
      callback.accept(Result.ofValue(cached.get()));
      return;
    }
    Consumer<Result<IdState>> report = result -> reportOutcome(transaction, result, callback);
    ids.readIssuer(
        transaction.getProducerId(),
        result -> {
          if (result.isSuccess() && result.getValue().isTimedOut(number, ageMillis)) {
            timeoutCount.increment();
            ids.changeState(
                result.getValue().transactionalId(),
                state -> state.applyTimeout(number, ageMillis),
                report);
          } else {
            report.accept(result);
          }
        });
  }

  /** Reports the outcome of {@code transaction} by the result of a read of its issuer. */
  void reportOutcome(
      TransactionKey transaction,
      Result<IdState> issuer,
      Consumer<Result<TransactionOutcome>> callback) {
    long number = transaction.getNumber();
    if (issuer.isFailure() && !issuer.hasErrorCode(ErrorCode.UNKNOWN_TRANSACTIONAL_ID)) {
      callback.accept(Result.ofFailure(issuer.getFailure()));
    } else if (issuer.isFailure() || !issuer.getValue().hasIssued(transaction.getProducerId())) {
      pages.readOperatorAbort(transaction, callback);
    } else if (number == issuer.getValue().getCurrentNumber()) {
      callback.accept(Result.ofValue(TransactionOutcome.TRANSACTION_OPEN));
    } else if (number > issuer.getValue().getCurrentNumber()) {
      callback.accept(Result.ofValue(TransactionOutcome.TRANSACTION_ABORTED));
    } else {
      Consumer<TransactionOutcome> report =
          outcome -> {
            if (outcome == TransactionOutcome.TRANSACTION_UNKNOWN) {
              pages.readOperatorAbort(transaction, callback);
            } else {
              callback.accept(Result.ofValue(outcome));
            }
          };
      issuer
          .getValue()
          .findOutcome(number)
          .ifPresentOrElse(
              report,
              () ->
                  pages.readOutcome(
                      issuer.getValue(), number, Result.forwardFailure(callback, report)));
    }
  }

  /** Stores that the transactions of {@code producerId} whose outcomes are lost have aborted. */
  void abortUnknownOutcomes(long producerId, Consumer<Result<Empty>> callback) {
    ids.readIssuer(
        producerId,
        issuer -> {
          if (issuer.isSuccess()) {
            pages.writeOperatorAbort(producerId, issuer.getValue().getCurrentNumber(), callback);
          } else if (issuer.hasErrorCode(ErrorCode.UNKNOWN_TRANSACTIONAL_ID)) {
            pages.writeOperatorAbort(producerId, Long.MAX_VALUE, callback);
          } else {
            callback.accept(Result.ofFailure(issuer.getFailure()));
          }
        });
  }

  TransactionalIdNotice readLeasedId(ReadLeasedIdRequest request) {
    Optional<IdState> state = ids.findLeasedState(request.getProducerId());
    if (state.isEmpty()) {
      return TransactionalIdNotice.getDefaultInstance();
    }
    if (request.hasParticipantLoop()) {
      addHints(
          request.getParticipantLoop().toBuilder()
              .addParticipants(
                  TransactionParticipant.newBuilder()
                      .setTransaction(state.get().createCurrentKey()))
              .build());
    }
    return state.get().toNotice();
  }

  void addHints(RegisterParticipantsRequest request) {
    notifier.addHints(request, ids);
  }

  ShardSurvey getShardSurvey() {
    return shardSurvey;
  }

  IdRegisters getIds() {
    return ids;
  }

  CoordinatorSelector getSelector() {
    return selector;
  }

  private <T> void updateState(
      TransactionalProducer producer,
      boolean requestsLease,
      Function<IdState, IdState.Transition<T>> transition,
      Consumer<Result<T>> callback) {
    ids.updateState(
        producer.transactionalId(),
        requestsLease,
        transition,
        () -> IdState.createUnknownFailure(producer.transactionalId(), producer.producerId()),
        callback);
  }

  private Result<Empty> checkTimeout(int timeoutMillis) {
    return timeoutMillis > 0 && timeoutMillis <= maxTimeoutMillis
        ? Result.DONE
        : Result.ofFailure(
            ErrorCode.INVALID_CONFIG,
            "transaction.timeout.ms=%d must be in [1, %d]; see %s"
                .formatted(timeoutMillis, maxTimeoutMillis, TransactionSettings.MAX_TIMEOUT.key()));
  }

  private void publishState(IdState state, boolean isWritten) {
    notifier.sendOutcomes(state);
    // An id at its limit begins no transaction, so only the reads of its refused batches remain.
    if (isWritten || state.checkAbortLimit().isFailure()) {
      pages.moveExcessAborts(state);
    }
    if (!isWritten) {
      return;
    }
    Member preferred = selector.selectCoordinator(state.computeHash());
    if (!selector.isLocal(preferred)) {
      rpc.call(
          Endpoint.ofControlLoop(preferred.info()),
          CoordinatorMethods.ANNOUNCE_ID,
          state.toNotice(),
          CoordinatorMethods.TIMEOUT_NANOS,
          _ -> {});
    }
  }
}
