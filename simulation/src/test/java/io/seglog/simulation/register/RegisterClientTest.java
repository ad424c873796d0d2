package io.seglog.simulation.register;

import static io.seglog.simulation.register.RegisterWorkload.NAMESPACE;
import static io.seglog.simulation.register.RegisterWorkload.TIMEOUT_NANOS;
import static io.seglog.simulation.register.RegisterWorkload.createKey;
import static io.seglog.simulation.register.RegisterWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.Registers;
import io.seglog.metadata.register.RegisterFunction;
import io.seglog.metadata.register.RegisterScan;
import io.seglog.metadata.register.WorkClass;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.simulation.register.SimulatedAcceptors.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegisterClientTest {
  private static final RegisterKey KEY = createKey(0, "key");
  private static final RegisterKey OTHER_KEY = createKey(0, "other");

  private SimulatedAcceptors acceptors = new SimulatedAcceptors(1, 6);
  private Caller caller = acceptors.addCaller();

  @ParameterizedTest(name = "stoppedShardId={0}")
  @ValueSource(ints = {0, 1, 2, 5})
  void needsNoMoreRoundTripsWhileOneShardIsDown(int stoppedShardId) {
    acceptors.stoppedShardIds.add(stoppedShardId);
    Caller first = caller;
    assertThat(countRoundTrips(() -> writeValue(KEY, 1))).isEqualTo(2);
    assertThat(countRoundTrips(() -> writeValue(KEY, 2))).isEqualTo(1);
    caller = acceptors.addCaller();
    assertThat(countRoundTrips(() -> assertThat(readSize(KEY)).contains(2))).isEqualTo(1);
    assertThat(countRoundTrips(() -> writeValue(KEY, 3))).isEqualTo(2);
    caller = first;
    assertThat(countRoundTrips(() -> writeValue(KEY, 4))).isEqualTo(3);
  }

  @Test
  void sendsNothingWhileIdleOrUnableToPurge() {
    writeValue(OTHER_KEY, 1);
    acceptors.sentOperations.clear();
    runSeconds(60);
    assertThat(acceptors.sentOperations).isEmpty();

    writeValue(KEY, 1);
    acceptors.stoppedShardIds.add(2);
    deleteValue(KEY);
    deleteValue(OTHER_KEY);
    acceptors.sentOperations.clear();
    runSeconds(60);
    assertThat(acceptors.sentOperations).allMatch(RegisterOperation::hasRead);

    acceptors.stoppedShardIds.clear();
    runSeconds(30);
    assertThat(acceptors.sumSizeBytes()).isZero();
  }

  /** The read reaches shard 0 before a chosen tombstone does, and shard 1 after its purge. */
  @Test
  void doesNotReadDeletedValueAcrossPurge() {
    writeValue(KEY, 1);
    runSeconds(1);
    RegisterOperation.Builder tombstone = acceptors.sentOperations.getLast().toBuilder();
    tombstone.getAcceptBuilder().clearData().getVersionBuilder().setSequence(2);
    RegisterOperation accept = tombstone.build();
    acceptors.tables.get(1).executeOperation(accept, acceptors.limits);
    acceptors.tables.get(2).executeOperation(accept, acceptors.limits);
    RegisterOperation purge = tombstone.setPurge(accept.getAccept().getVersion()).build();
    acceptors.tables.get(1).executeOperation(purge, acceptors.limits);
    acceptors.simulator.schedule(
        Duration.ofNanos(1_500_000),
        () -> acceptors.tables.get(0).executeOperation(accept, acceptors.limits));

    caller = acceptors.addCaller();
    assertThat(readSize(KEY)).isEmpty();
  }

  @Test
  void refusesOversizedValuesAndIllegalKeys() {
    assertThat(writeValue(KEY, Registers.MAX_VALUE_BYTES).isSuccess()).isTrue();
    assertThat(
            List.of(
                writeValue(KEY, Registers.MAX_VALUE_BYTES + 1),
                writeValue(createKey(-1, "key"), 1),
                writeValue(createKey(0, "k".repeat(Registers.MAX_NAME_BYTES + 1)), 1)))
        .allMatch(result -> result.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(readSize(KEY)).contains(Registers.MAX_VALUE_BYTES);
  }

  @Test
  void keepsReserveForExistingKeyThatOneAcceptorMissed() {
    acceptors.stoppedShardIds.add(2);
    writeValue(KEY, 1);
    acceptors.stoppedShardIds.clear();
    acceptors.limits = SimulatedAcceptors.createLimits(0, 2000);
    assertThat(writeValue(OTHER_KEY, 1).hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED)).isTrue();

    acceptors.stoppedShardIds.add(0);
    caller = acceptors.addCaller();
    assertThat(writeValue(KEY, 1000).getValue()).isTrue();
    acceptors.stoppedShardIds.clear();
    assertThat(writeValue(KEY, 3000).hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED)).isTrue();

    acceptors.limits = SimulatedAcceptors.createLimits(0, 0);
    deleteValue(KEY);
    runSeconds(1);
    assertThat(acceptors.sumSizeBytes()).isZero();
  }

  @Test
  void finishesUpdateThatSharesRoundWithRefusedGrowth() {
    writeValue(KEY, 1);
    acceptors.limits = SimulatedAcceptors.createLimits(0, 0);
    var results = new ArrayList<Result<Boolean>>();

    for (WorkClass workClass : List.of(WorkClass.CONTINUE, WorkClass.FINISH)) {
      caller
          .client()
          .updateValue(
              KEY,
              value ->
                  new RegisterFunction.Change<>(
                      value.map(bytes -> bytes.concat(ByteString.copyFromUtf8("x"))),
                      true,
                      workClass),
              TIMEOUT_NANOS,
              results::add);
    }
    runSeconds(1);

    assertThat(results).map(Result::isSuccess).containsExactly(false, true);
    assertThat(readSize(KEY)).contains(2);
  }

  @Test
  void readsAndRebuildsAboveLimit() {
    writeValue(KEY, 1);
    acceptors.stoppedShardIds.add(2);
    writeValue(KEY, 100);
    acceptors.stoppedShardIds.clear();
    acceptors.limits = SimulatedAcceptors.createLimits(0, 0);

    acceptors.stoppedShardIds.add(0);
    assertThat(readSize(KEY)).contains(100);

    acceptors.stoppedShardIds.clear();
    acceptors.recoverShard(0);
    runSeconds(5);
    acceptors.stoppedShardIds.add(1);
    assertThat(readSize(KEY)).contains(100);
  }

  @Test
  void scansAndRebuildsManyPages() {
    List<RegisterKey> keys =
        IntStream.range(0, 600)
            .mapToObj(index -> createKey(index / 2 * 7_000_000, "k" + index % 2))
            .toList();
    for (RegisterKey key : keys) {
      acceptors.stoppedShardIds.add(acceptors.sampler.drawInteger(0, 5));
      writeValue(key, 1);
      writeValue(key.toBuilder().setNamespace(NAMESPACE + 1).build(), 1);
      acceptors.stoppedShardIds.clear();
    }
    assertThat(scanKeys(RegisterScan.ofNamespace(NAMESPACE))).isEqualTo(keys);
    assertThat(scanKeys(RegisterScan.ofHash(NAMESPACE, 7_000_000))).isEqualTo(keys.subList(2, 4));

    for (int shardId = 0; shardId < 6; shardId++) {
      acceptors.recoverShard(shardId);
      runSeconds(2);
    }
    assertThat(keys).allMatch(key -> readSize(key).isPresent());
  }

  @Test
  void resumesInterruptedRebuildUnderNewLeader() {
    List<RegisterKey> keys =
        IntStream.range(0, 300).mapToObj(hash -> createKey(hash, "key")).toList();
    keys.forEach(key -> writeValue(key, 100));
    acceptors.recoverShard(0);
    acceptors.simulator.runUntil(
        () -> acceptors.tables.getFirst().getSizeBytes() > 0, Duration.ofSeconds(5));
    acceptors.stoppedShardIds.addAll(List.of(0, 1, 2));
    runSeconds(30);
    acceptors.stoppedShardIds.removeAll(List.of(1, 2));
    assertThat(acceptors.isRebuilding(0)).isTrue();
    assertThat(writeValue(keys.getFirst(), 99).getValue()).isTrue();
    deleteValue(keys.get(1));

    acceptors.stoppedShardIds.clear();
    acceptors.startLeader(0);
    runSeconds(5);
    acceptors.stoppedShardIds.add(1);
    assertThat(readSize(keys.getFirst())).contains(99);
    assertThat(readSize(keys.get(1))).isEmpty();
    assertThat(keys.subList(2, 300)).allMatch(key -> readSize(key).equals(Optional.of(100)));
  }

  @Test
  void rebuildsFromSurvivorAfterTwoLosses() {
    RegisterKey unsharedKey = createKey(acceptors.shards.get(1).getFirstHash(), "unshared");
    List.of(KEY, unsharedKey).forEach(key -> writeValue(key, 1));
    acceptors.stoppedShardIds.add(1);
    List.of(KEY, OTHER_KEY).forEach(key -> writeValue(key, 2));
    acceptors.recoverShard(0);
    acceptors.recoverShard(2);
    runSeconds(300);
    assertThat(readValue(KEY).hasErrorCode(ErrorCode.TIMEOUT)).as("without the survivor").isTrue();

    acceptors.stoppedShardIds.clear();
    runSeconds(10);
    assertThat(readSize(unsharedKey)).contains(1);
    assertThat(IntStream.range(0, 6)).noneMatch(acceptors::isRebuilding);
    assertThat(readSize(KEY)).contains(1);
    // The cached ballot must not let the update build on the lost value.
    assertThat(writeValue(OTHER_KEY, 3).getValue()).as("had a value").isFalse();
  }

  /** A deposed leader's late vote on one acceptor could supersede what the other two chose. */
  @Test
  void addsNoVoteToSingleSurvivor() {
    writeValue(KEY, 1);
    acceptors.recoverShard(0);
    acceptors.recoverShard(2);
    acceptors.sentOperations.clear();
    runSeconds(5);

    assertThat(acceptors.sentOperations).noneMatch(RegisterOperation::hasAccept);
    acceptors.stoppedShardIds.add(1);
    assertThat(readSize(KEY)).contains(1);
  }

  /** Shard 1 is recovered twice, and an outdated route reaches its unfinished generation. */
  @Test
  void doesNotTakeRefusalOfEarlierGenerationForSecondLoss() {
    acceptors.stoppedShardIds.add(1);
    acceptors.recoverShard(1);
    acceptors.recoverShard(1);
    runSeconds(2);
    acceptors.stoppedShardIds.clear();
    runSeconds(5);
    acceptors.stoppedShardIds.add(2);
    writeValue(KEY, 1);
    acceptors.stoppedShardIds.clear();
    acceptors.outdatedShardIds.add(1);
    acceptors.recoverShard(0);
    runSeconds(5);
    acceptors.outdatedShardIds.clear();
    runSeconds(5);

    acceptors.stoppedShardIds.add(1);
    assertThat(readSize(KEY)).contains(1);
  }

  @ParameterizedTest(name = "shardCount={0}")
  @ValueSource(ints = {1, 2, 3})
  void startsEmptyAfterLossOfAllAcceptors(int shardCount) {
    acceptors = new SimulatedAcceptors(1, shardCount);
    caller = acceptors.addCaller();
    writeValue(KEY, 1);
    writeValue(OTHER_KEY, 1);
    assertThat(readSize(KEY)).contains(1);
    IntStream.range(0, shardCount).forEach(acceptors::recoverShard);
    assertThat(writeValue(OTHER_KEY, 2).getValue()).as("had a value").isFalse();
  }

  private Result<Boolean> writeValue(RegisterKey key, int sizeBytes) {
    return updateValue(key, Optional.of(ByteString.copyFrom(new byte[sizeBytes])));
  }

  private void deleteValue(RegisterKey key) {
    assertThat(updateValue(key, Optional.empty()).getValue()).isTrue();
  }

  private Result<Boolean> updateValue(RegisterKey key, Optional<ByteString> value) {
    return awaitResult(
        callback -> caller.client().updateValue(key, createWrite(value), TIMEOUT_NANOS, callback));
  }

  private Optional<Integer> readSize(RegisterKey key) {
    return readValue(key).getValue().map(ByteString::size);
  }

  private Result<Optional<ByteString>> readValue(RegisterKey key) {
    return awaitResult(callback -> caller.client().readValue(key, TIMEOUT_NANOS, callback));
  }

  private List<RegisterKey> scanKeys(RegisterScan scan) {
    RegisterScan.Page page =
        this.<RegisterScan.Page>awaitResult(
                callback -> caller.client().scanKeys(scan, 7, TIMEOUT_NANOS, callback))
            .getValue();
    var keys = new ArrayList<>(page.keys());
    page.next().map(this::scanKeys).ifPresent(keys::addAll);
    return keys;
  }

  private <T> Result<T> awaitResult(Consumer<Consumer<Result<T>>> operation) {
    return acceptors.simulator.awaitResult(operation);
  }

  private long countRoundTrips(Runnable operation) {
    acceptors.simulator.runFor(Duration.ofMillis(10));
    long startNanos = acceptors.simulator.getNanoTime();
    operation.run();
    return (acceptors.simulator.getNanoTime() - startNanos) / Duration.ofMillis(2).toNanos();
  }

  private void runSeconds(int seconds) {
    acceptors.simulator.runFor(Duration.ofSeconds(seconds));
  }
}
