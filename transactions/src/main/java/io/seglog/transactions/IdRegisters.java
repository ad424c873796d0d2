package io.seglog.transactions;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.metadata.register.RegisterScan;
import io.seglog.metadata.register.WorkClass;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ReadLease;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.TransactionalIdRecord;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Stores the states of transactional ids, and caches those that it has seen chosen. */
final class IdRegisters {
  static final int NAMESPACE = 1;

  /** Covers the election of a shard's leader. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long CACHE_BYTES = 8 << 20;
  private static final int CACHE_ENTRY_BYTES = 320;
  private static final int SCAN_PAGE_SIZE = 64;
  private static final int FULL_RETRY_DELAY_MILLIS = 1000;

  /** An existing id may take this much on a full shard, enough to begin an ordinary transaction. */
  private static final int GUARANTEED_VALUE_BYTES = 1024;

  private static final int MAX_AWAITED_LEASE_COUNT = 8;

  /** What must precede a change. */
  private enum Obstacle {
    NONE,
    FOREIGN_LEASE,
    POSSIBLE_REVERSION
  }

  private record Decision<T>(Optional<IdState> state, Result<T> result, Obstacle obstacle) {
    Decision(Optional<IdState> state, Result<T> result) {
      this(state, result, Obstacle.NONE);
    }
  }

  /** One request's change of a register, which may have to await an {@link Obstacle}. */
  private final class Update<T> {
    final String transactionalId;
    final String account;
    final boolean requestsLease;
    final Function<Optional<IdState>, Decision<T>> decider;
    final Consumer<Result<T>> callback;
    @Nullable ReadLease expiredLease;
    int awaitedLeaseCount;

    /** The recoveries for which {@code decider} itself restores the lost outcomes. */
    int repairedCount;

    Update(
        String transactionalId,
        String account,
        boolean requestsLease,
        Function<Optional<IdState>, Decision<T>> decider,
        Consumer<Result<T>> callback) {
      this.transactionalId = transactionalId;
      this.account = account;
      this.requestsLease = requestsLease;
      this.decider = decider;
      this.callback = callback;
    }

    void startAttempt() {
      registers.<Decision<T>>updateValue(
          createKey(transactionalId),
          account,
          value -> computeChange(value.map(bytes -> parseState(transactionalId, bytes))),
          TIMEOUT_NANOS,
          Result.forwardFailure(callback, this::handleDecision));
    }

    RegisterFunction.Change<Decision<T>> computeChange(Optional<IdState> old) {
      Decision<T> decision = decider.apply(old);
      WorkClass workClass =
          old.flatMap(previous -> decision.state().map(next -> classifyChange(previous, next)))
              .orElse(WorkClass.GROW);
      Decision<T> proposed;
      if (old.filter(state -> mayBeReverted(state, repairedCount)).isPresent()) {
        proposed = new Decision<>(old, decision.result(), Obstacle.POSSIBLE_REVERSION);
      } else {
        proposed = decision.state().equals(old) ? decision : applyLeaseRules(old, decision);
      }
      return new RegisterFunction.Change<>(
          proposed.state().map(state -> state.record().toByteString()), proposed, workClass);
    }

    Decision<T> applyLeaseRules(Optional<IdState> old, Decision<T> decision) {
      IdState next = decision.state().orElseThrow();
      if (old.isPresent()
          && next.getCurrentNumber() > old.get().getCurrentNumber()
          && leases.hasForeignLease(old.get(), expiredLease)) {
        return new Decision<>(
            old.map(ReadLeases::suspendLeases), decision.result(), Obstacle.FOREIGN_LEASE);
      }
      IdState stamped =
          next.withRecord(
              next.record().toBuilder()
                  .setWriteTimeMillis(registers.getLatestMillis())
                  .setRecoveryCount(
                      Math.max(next.record().getRecoveryCount(), countRecoveries(next))));
      return new Decision<>(
          Optional.of(leases.prepareChange(stamped, requestsLease, expiredLease)),
          decision.result());
    }

    void handleDecision(Decision<T> decision) {
      if (decision.obstacle() == Obstacle.POSSIBLE_REVERSION) {
        repairState(
            decision.state().orElseThrow(), Result.forwardFailure(callback, _ -> startAttempt()));
      } else if (decision.obstacle() == Obstacle.NONE) {
        decision.state().ifPresent(leases::confirmChange);
        decision.state().ifPresent(state -> recordState(state, /* isWritten= */ true));
        callback.accept(decision.result());
      } else if (++awaitedLeaseCount > MAX_AWAITED_LEASE_COUNT) {
        callback.accept(
            Result.ofFailure(
                ErrorCode.TIMEOUT,
                "other brokers keep changing transactional id "
                    + Failures.quoteText(transactionalId)));
      } else {
        eventLoop.schedule(
            ReadLeases.EXPIRY_DELAY_NANOS,
            () -> {
              expiredLease = decision.state().orElseThrow().record().getLease();
              startAttempt();
            });
      }
    }
  }

  private final EventLoop eventLoop;
  private final RegisterClient registers;
  private final ReadLeases leases;
  private final EvidenceSearch evidenceSearch;
  private final BiConsumer<IdState, Boolean> stateListener;

  /** A cached state may be outdated, but its decided numbers keep their outcomes. */
  private final LruCache<Long, IdState> statesByProducerId;

  /** {@code stateListener} gets each chosen state, and whether this broker has written it. */
  IdRegisters(
      Environment environment,
      RegisterClient registers,
      BrokerIdentity localBroker,
      EvidenceSearch evidenceSearch,
      BiConsumer<IdState, Boolean> stateListener) {
    eventLoop = environment.eventLoop();
    leases = new ReadLeases(environment.clock(), localBroker);
    this.registers = registers;
    this.evidenceSearch = evidenceSearch;
    this.stateListener = stateListener;
    statesByProducerId =
        new LruCache<>(
            environment,
            CACHE_BYTES,
            state ->
                CACHE_ENTRY_BYTES
                    + 2L * state.transactionalId().length()
                    + 4L * state.record().getSerializedSize());
  }

  static RegisterKey createKey(String transactionalId) {
    return RegisterKey.newBuilder()
        .setNamespace(NAMESPACE)
        .setHash(TopicNames.hashName(transactionalId))
        .setName(transactionalId)
        .build();
  }

  static <M> M parseValue(Parser<M> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a register of a transactional id is malformed", e);
    }
  }

  static IdState parseState(String transactionalId, ByteString value) {
    return new IdState(transactionalId, parseValue(TransactionalIdRecord.parser(), value));
  }

  /**
   * Applies {@code transition} to an existing id, and otherwise fails with {@code absence}.
   *
   * @param requestsLease whether batches are about to follow, and the next change is expected here
   */
  <T> void updateState(
      String transactionalId,
      boolean requestsLease,
      Function<IdState, IdState.Transition<T>> transition,
      Supplier<Failure> absence,
      Consumer<Result<T>> callback) {
    new Update<T>(
            transactionalId,
            RegisterClient.NO_ACCOUNT,
            requestsLease,
            state ->
                state
                    .map(existing -> createDecision(transition.apply(existing)))
                    .orElseGet(() -> new Decision<>(state, Result.ofFailure(absence.get()))),
            result ->
                callback.accept(
                    result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED)
                        ? Result.ofFailure(createFullFailure(result.getFailure().getMessage()))
                        : result))
        .startAttempt();
  }

  /** Applies {@code change} to an existing id, and reports the resulting state. */
  void changeState(
      String transactionalId, UnaryOperator<IdState> change, Consumer<Result<IdState>> callback) {
    updateState(
        transactionalId,
        /* requestsLease= */ false,
        state -> {
          IdState next = change.apply(state);
          return new IdState.Transition<>(next, Result.ofValue(next));
        },
        () -> createAbsenceFailure(transactionalId),
        callback);
  }

  /** Applies {@code transition} to the id, which starts as {@code initialState} if it is absent. */
  <T> void createOrUpdateState(
      IdState initialState,
      String account,
      Function<IdState, IdState.Transition<T>> transition,
      Consumer<Result<T>> callback) {
    new Update<T>(
            initialState.transactionalId(),
            account,
            /* requestsLease= */ false,
            state -> createDecision(transition.apply(state.orElse(initialState))),
            callback)
        .startAttempt();
  }

  /** Reads linearizably. An absent id fails with {@code UNKNOWN_TRANSACTIONAL_ID}. */
  void readState(String transactionalId, Consumer<Result<IdState>> callback) {
    registers.readValue(
        createKey(transactionalId),
        TIMEOUT_NANOS,
        Result.forwardFailure(
            callback,
            value -> {
              if (value.isEmpty()) {
                callback.accept(Result.ofFailure(createAbsenceFailure(transactionalId)));
                return;
              }
              IdState state = parseState(transactionalId, value.get());
              if (mayBeReverted(state, /* repairedCount= */ 0)) {
                repairState(
                    state,
                    Result.forwardFailure(callback, _ -> readState(transactionalId, callback)));
                return;
              }
              recordState(state, /* isWritten= */ false);
              callback.accept(Result.ofValue(state));
            }));
  }

  /** Reads the id that has issued {@code producerId}, or fails as {@link #readState}. */
  void readIssuer(long producerId, Consumer<Result<IdState>> callback) {
    var scan = RegisterScan.ofHash(NAMESPACE, TransactionNumbers.getHash(producerId));
    IdState cached = statesByProducerId.findValue(producerId);
    selectIssuer(
        producerId,
        cached == null ? List.of() : List.of(cached.transactionalId()),
        Optional.of(scan),
        callback);
  }

  Optional<IdState> findCachedState(long producerId) {
    return Optional.ofNullable(statesByProducerId.findValue(producerId));
  }

  /** As {@link ReadLeases#findLeasedState}, for the id that has issued {@code producerId}. */
  Optional<IdState> findLeasedState(long producerId) {
    return findCachedState(producerId)
        .flatMap(cached -> leases.findLeasedState(cached.transactionalId()))
        .filter(state -> state.hasIssued(producerId));
  }

  /** Takes note of a chosen state. */
  void recordState(IdState state, boolean isWritten) {
    int hash = state.computeHash();
    // A version 1 producer keeps the producer id of its first number.
    LongStream.of(
            state.record().getPreviousNumber(),
            state.record().getOwnerNumber(),
            Math.max(state.record().getFirstNumber(), state.getCurrentNumber() - 1),
            state.getCurrentNumber())
        .map(number -> TransactionNumbers.computeProducerId(hash, number))
        .distinct()
        .forEach(producerId -> cacheState(producerId, state));
    stateListener.accept(state, isWritten);
  }

  private int countRecoveries(IdState state) {
    return registers.countRecoveries(state.computeHash());
  }

  /** The one acceptor that has kept its data may have missed the last changes. */
  private boolean mayBeReverted(IdState state, int repairedCount) {
    return countRecoveries(state) - Math.max(repairedCount, state.record().getRecoveryCount()) >= 2;
  }

  /** Adds the outcomes that ranges know to the register of {@code reverted}. */
  private void repairState(IdState reverted, Consumer<Result<Empty>> callback) {
    int recoveryCount = countRecoveries(reverted);
    evidenceSearch.findEvidence(
        reverted.computeHash(),
        Result.forwardFailure(
            callback,
            evidence -> {
              UnaryOperator<IdState> repair =
                  state ->
                      mayBeReverted(state, /* repairedCount= */ 0)
                          ? LostOutcomes.restoreOutcomes(
                              state.withRecord(
                                  state.record().toBuilder().setRecoveryCount(recoveryCount)),
                              evidence)
                          : state;
              var update =
                  new Update<Empty>(
                      reverted.transactionalId(),
                      RegisterClient.NO_ACCOUNT,
                      /* requestsLease= */ false,
                      state -> new Decision<>(state.map(repair), Result.DONE),
                      callback);
              update.repairedCount = recoveryCount;
              update.startAttempt();
            }));
  }

  private void cacheState(long producerId, IdState state) {
    IdState cached = statesByProducerId.findValue(producerId);
    if (cached == null || cached.getCurrentNumber() <= state.getCurrentNumber()) {
      statesByProducerId.putValue(producerId, state);
    }
  }

  /** Hashes collide, so each id with the producer id's hash is a candidate. */
  private void selectIssuer(
      long producerId,
      List<String> candidateIds,
      Optional<RegisterScan> remainingScan,
      Consumer<Result<IdState>> callback) {
    FanOut.<String, Result<IdState>>collectValues(
        candidateIds,
        this::readState,
        results -> {
          Optional<Result<IdState>> answer =
              results.stream()
                  .filter(result -> result.isSuccess() && result.getValue().hasIssued(producerId))
                  .findFirst()
                  .or(() ->
                      results.stream()
                          .filter(Result::isFailure)
                          .filter(
                              result -> !result.hasErrorCode(ErrorCode.UNKNOWN_TRANSACTIONAL_ID))
                          .findFirst());
          if (answer.isPresent()) {
            if (answer.get().isSuccess()) {
              cacheState(producerId, answer.get().getValue());
            }
            callback.accept(answer.get());
          } else if (remainingScan.isEmpty()) {
            callback.accept(
                Result.ofFailure(
                    ErrorCode.UNKNOWN_TRANSACTIONAL_ID,
                    "no transactional id has issued producerId=" + producerId));
          } else {
            registers.scanKeys(
                remainingScan.get(),
                SCAN_PAGE_SIZE,
                TIMEOUT_NANOS,
                Result.forwardFailure(
                    callback,
                    page ->
                        selectIssuer(
                            producerId,
                            page.keys().stream().map(RegisterKey::getName).toList(),
                            page.next(),
                            callback)));
          }
        });
  }

  private static <T> Decision<T> createDecision(IdState.Transition<T> transition) {
    return new Decision<>(Optional.of(transition.state()), transition.result());
  }

  /**
   * Each commit, abort, fence and timeout ends a number. {@link IdState#MAX_ABORT_COUNT} bounds
   * what those add.
   */
  private static WorkClass classifyChange(IdState previous, IdState next) {
    return next.getCurrentNumber() > previous.getCurrentNumber()
            || next.record().getRecoveryCount() > previous.record().getRecoveryCount()
            || next.record().getSerializedSize() <= GUARANTEED_VALUE_BYTES
        ? WorkClass.FINISH
        : WorkClass.CONTINUE;
  }

  /** Returns the retryable refusal for an existing id on full shards. */
  static Failure createFullFailure(String message) {
    return Failures.createOverloaded(message, FULL_RETRY_DELAY_MILLIS);
  }

  private static Failure createAbsenceFailure(String transactionalId) {
    return Failures.create(
        ErrorCode.UNKNOWN_TRANSACTIONAL_ID,
        "transactional id " + Failures.quoteText(transactionalId) + " does not exist");
  }
}
