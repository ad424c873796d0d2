package io.seglog.metadata.register;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.hosting.FoundingTerms;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.operation.Registers;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.ScanRegisters;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Linearizable values that stay available while any one shard is down. Each callback runs exactly
 * once, never inline. A failure has one of these codes:
 *
 * <ul>
 *   <li>{@code TIMEOUT}: no quorum was reached in time;
 *   <li>{@code STORAGE_QUOTA_EXCEEDED}: the acceptors are full;
 *   <li>{@code INVALID_REQUEST}: the key or the value exceeds its limit;
 *   <li>{@code OVERLOADED} or {@code SHARD_UNAVAILABLE}: the operation was not started.
 * </ul>
 *
 * <p>A failed update whose function was called can still take effect. The recovery of two acceptors
 * with data loss may revert or remove a value (rule 14).
 */
public final class RegisterClient {
  /** The account of values without a quota. */
  public static final String NO_ACCOUNT = "";

  /** See {@link #addSweepListener}. */
  public interface SweepListener {
    /** {@code earliestMillis} has passed, by the clocks of a majority of the shard's voters. */
    void onValueSwept(RegisterKey key, ByteString value, long earliestMillis);
  }

  private static final int MAX_PENDING_COUNT = 16_384;

  private final Environment environment;
  private final Proposer proposer;
  private final AcceptorMap acceptorMap;
  private final ValueCache cache = new ValueCache();
  private final Map<RegisterKey, UpdateQueue> queuesByKey = new TreeMap<>(Registers.KEY_ORDER);
  private final List<SweepListener> sweepListeners = new ArrayList<>();
  private int pendingCount;

  /**
   * No two clients may share both {@code incarnation} and {@code loopIndex}. {@code shards} returns
   * all shards in id order, or none until all are known.
   */
  public RegisterClient(
      Environment environment,
      MetadataService metadata,
      Supplier<List<ShardInfo>> shards,
      long incarnation,
      int loopIndex) {
    this.environment = environment;
    proposer =
        new Proposer(
            environment,
            metadata,
            new BallotGenerator(environment.clock(), incarnation, loopIndex),
            new AcceptorClock(environment.clock()),
            new HashMap<>());
    acceptorMap = new AcceptorMap(shards);
  }

  /** Replaces or deletes the value. It takes one round if this client wrote the previous one. */
  public <R> void updateValue(
      RegisterKey key,
      RegisterFunction<R> function,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    updateValue(key, NO_ACCOUNT, function, timeoutNanos, callback);
  }

  /**
   * As the other overload. If it creates the value, that counts toward the quota of {@code
   * account}.
   */
  public <R> void updateValue(
      RegisterKey key,
      String account,
      RegisterFunction<R> function,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    admitOperation(
        key,
        callback,
        (acceptors, done) ->
            getQueue(acceptors, key)
                .addUpdate(function, account, /* usesReserve= */ false, timeoutNanos, done));
  }

  /** Returns the value, or nothing if it is absent. It usually writes nothing. */
  public void readValue(
      RegisterKey key, long timeoutNanos, Consumer<Result<Optional<ByteString>>> callback) {
    admitOperation(
        key,
        callback,
        (acceptors, done) ->
            Retries.runAttempts(
                environment,
                timeoutNanos,
                attemptDone ->
                    proposer.readValue(
                        acceptors,
                        key,
                        result -> {
                          if (result.hasErrorCode(QuorumCall.PREEMPTED)) {
                            rewriteValue(acceptors, key, timeoutNanos, attemptDone);
                          } else {
                            attemptDone.accept(result.map(Proposer::getData));
                          }
                        }),
                done));
  }

  /**
   * Returns the next page of {@code scan}. The pages list every key that has a value throughout the
   * scan, and may list absent ones. Only {@link #readValue} tells them apart.
   */
  public void scanKeys(
      RegisterScan scan,
      int limit,
      long timeoutNanos,
      Consumer<Result<RegisterScan.Page>> callback) {
    ScanRegisters request =
        ScanRegisters.newBuilder()
            .setLastNamespace(scan.firstKey().getNamespace())
            .setLastHash(scan.lastHash())
            .setLimit(Math.clamp(limit, 1, Registers.MAX_PAGE_SIZE))
            .build();
    // The successor of a key may exceed the limit on names.
    admitOperation(
        scan.firstKey().toBuilder().clearName().build(),
        callback,
        (acceptors, done) ->
            Retries.<Proposer.Page>runAttempts(
                environment,
                timeoutNanos,
                attemptDone -> proposer.scanPage(acceptors, scan.firstKey(), request, attemptDone),
                result ->
                    done.accept(
                        result.map(page ->
                            scan.createPage(
                                page.keys(),
                                page.nextKey(),
                                acceptorMap.getLastHash(acceptors.interval()))))));
  }

  /**
   * Returns a time for a value that expires. Within a {@link RegisterFunction}, it is not in the
   * past even if the local clock is behind.
   */
  public long getLatestMillis() {
    return proposer.clock().getLatestMillis();
  }

  /**
   * Returns how often the acceptors of {@code hash} have been recovered, according to the replies
   * so far. A value can revert only between two times at which this count differs by at least 2.
   */
  public int countRecoveries(int hash) {
    Map<Integer, Long> foundingTerms = proposer.foundingTermsByShard();
    if (foundingTerms.isEmpty()) {
      return 0;
    }
    return acceptorMap.findAcceptors(hash).getValue().shardIds().stream()
        .mapToInt(shardId -> FoundingTerms.getGeneration(foundingTerms.getOrDefault(shardId, 0L)))
        .sum();
  }

  /**
   * Passes each value to {@code listener} every few minutes, on the broker that leads its first
   * acceptor. The value may be outdated or never chosen, so it only tells which keys to update.
   */
  public void addSweepListener(SweepListener listener) {
    sweepListeners.add(listener);
  }

  void reportSweptValue(RegisterKey key, ByteString value, long earliestMillis) {
    sweepListeners.forEach(listener -> listener.onValueSwept(key, value, earliestMillis));
  }

  Proposer getProposer() {
    return proposer;
  }

  AcceptorMap getAcceptorMap() {
    return acceptorMap;
  }

  /** Runs an identity update of a key that some acceptor stores. */
  void rewriteValue(
      Acceptors acceptors,
      RegisterKey key,
      long timeoutNanos,
      Consumer<Result<Optional<ByteString>>> callback) {
    getQueue(acceptors, key)
        .addUpdate(
            RegisterFunction.IDENTITY, NO_ACCOUNT, /* usesReserve= */ true, timeoutNanos, callback);
  }

  private <T> void admitOperation(
      RegisterKey key,
      Consumer<Result<T>> callback,
      BiConsumer<Acceptors, Consumer<Result<T>>> operation) {
    Result<Acceptors> acceptors =
        Result.fromRefusal(
                pendingCount < MAX_PENDING_COUNT
                    ? OperationValidator.validateRegisterKey(key)
                    : Failures.createOverloaded(
                        "pending register operations have reached the limit of "
                            + MAX_PENDING_COUNT,
                        Operations.OVERLOAD_RETRY_DELAY_MILLIS))
            .flatMap(_ -> acceptorMap.findAcceptors(key.getHash()));
    if (acceptors.isFailure()) {
      environment
          .eventLoop()
          .execute(() -> callback.accept(Result.ofFailure(acceptors.getFailure())));
      return;
    }
    pendingCount++;
    operation.accept(
        acceptors.getValue(),
        result -> {
          pendingCount--;
          callback.accept(result);
        });
  }

  private UpdateQueue getQueue(Acceptors acceptors, RegisterKey key) {
    return queuesByKey.computeIfAbsent(
        key, _ -> new UpdateQueue(proposer, acceptors, key, cache, () -> queuesByKey.remove(key)));
  }
}
