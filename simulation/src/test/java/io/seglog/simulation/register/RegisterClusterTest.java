package io.seglog.simulation.register;

import static io.seglog.simulation.register.RegisterCluster.getInstance;
import static io.seglog.simulation.register.RegisterWorkload.TIMEOUT_NANOS;
import static io.seglog.simulation.register.RegisterWorkload.createKey;
import static io.seglog.simulation.register.RegisterWorkload.createWrite;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.metadata.MetadataSettings;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.runtime.config.Settings;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fault.FaultInjector;
import io.seglog.simulation.fault.FaultType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Registers on whole brokers, with Raft, snapshots, the router and the recovery command. */
class RegisterClusterTest {
  private static final List<Integer> HASHES = List.of(0, 1, 1 << 30, Integer.MAX_VALUE);

  static LongStream generateSeeds() {
    return RegisterScheduleTest.generateSeeds(2);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void staysLinearizableUnderBrokerFaults(long seed) {
    var fixture =
        new RegisterCluster(seed, 5, List.of(1, 3, 4, 3).get((int) (seed % 4)), Settings.DEFAULTS);
    RegisterWorkload workload = startWorkload(fixture);
    var types = new ArrayList<>(FaultType.listTransientTypes());
    types.add(FaultType.DISK_ROLLBACK);

    new FaultInjector(fixture.cluster).runWithFaults(types, Duration.ofSeconds(25));
    fixture.awaitHealth();
    new FaultInjector(fixture.cluster).runWithStaleMajority();
    fixture.awaitHealth();

    verifyHistory(fixture, workload);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void staysAvailableThroughOutageAndRecoveryOfEachShard(long seed) {
    var fixture = new RegisterCluster(seed, 12, 3, Settings.DEFAULTS);
    RegisterWorkload workload = startWorkload(fixture);
    Optional<ByteString> idleValue = Optional.of(ByteString.copyFromUtf8("idle"));
    RegisterKey idleKey = createKey(5, "idle");
    assertThat(writeValue(fixture, idleKey, idleValue).isSuccess()).isTrue();
    // The earlier generation then serves its side of the partition.
    boolean keepsMajorityRunning = seed % 2 == 0;
    int recoveryCount = 0;
    for (int shardId = 0; shardId < 3; shardId++) {
      List<SimulatedBroker> majority = fixture.findExclusiveMajority(shardId);
      if (majority.isEmpty()) {
        continue;
      }
      if (keepsMajorityRunning) {
        fixture.isolateBrokers(majority);
      } else {
        majority.forEach(broker -> broker.getMachine().killProcess());
      }
      fixture.runSeconds(5);
      int successCount = workload.getSuccessCount();
      fixture.runSeconds(3);
      assertThat(workload.getSuccessCount() - successCount).isGreaterThan(100);
      fixture.recoverShard(shardId);
      recoveryCount++;
      fixture.runSeconds(3);
      fixture.simulator.getNetwork().healPartitions();
      majority.forEach(SimulatedBroker::startIfStopped);
      fixture.awaitHealth();
      fixture.runSeconds(5);
    }
    assertThat(recoveryCount).isPositive();
    if (!keepsMajorityRunning) {
      assertThat(workload.listFailureCodes()).isEmpty();
    }
    assertThat(writeValue(fixture, idleKey, Optional.empty()).getValue())
        .as("had a value")
        .isTrue();
    fixture.awaitHealth();
    verifyHistory(fixture, workload);
  }

  @Test
  void servesRegistersAfterRecoveryOfAllAcceptors() {
    var fixture = new RegisterCluster(1, 3, 3, Settings.DEFAULTS);
    fixture.cluster.addBroker();
    fixture.awaitHealth();
    fixture.cluster.getBrokers().subList(1, 3).forEach(broker -> broker.getMachine().killProcess());
    fixture.runSeconds(5);
    IntStream.range(0, 3).forEach(fixture::recoverShard);
    fixture.cluster.getBrokers().forEach(SimulatedBroker::startIfStopped);
    RegisterWorkload workload = startWorkload(fixture);
    fixture.runSeconds(15);

    verifyHistory(fixture, workload);
  }

  @Test
  void countsRegistersAsShardStateAndRefusesNewKeysWhenFull() {
    var fixture =
        new RegisterCluster(
            1, 3, 3, Settings.DEFAULTS.withValue(MetadataSettings.STATE_BYTES, "3MiB"));
    Optional<ByteString> value = Optional.of(ByteString.copyFrom(new byte[10_000]));
    long emptyBytes = estimateStateBytes(fixture);

    List<Result<Boolean>> results =
        IntStream.range(0, 30)
            .mapToObj(hash -> writeValue(fixture, createKey(hash, "key"), value))
            .toList();

    assertThat(results.subList(0, 22)).allMatch(Result::isSuccess);
    assertThat(results.subList(22, 30))
        .allMatch(result -> result.hasErrorCode(ErrorCode.STORAGE_QUOTA_EXCEEDED));
    assertThat(estimateStateBytes(fixture) - emptyBytes).isBetween(220_000L, 256L << 10);
    assertThat(
            writeValue(fixture, createKey(0, "key"), value.map(bytes -> bytes.concat(bytes)))
                .isSuccess())
        .isTrue();
  }

  @Test
  void refusesRegisterOperationsOfClients() {
    var fixture = new RegisterCluster(1, 3, 1, Settings.DEFAULTS);
    Operation operation =
        Operation.newBuilder().setRegister(RegisterOperation.newBuilder().setRead(true)).build();

    Result<OperationResult> result =
        fixture.simulator.awaitResult(callback ->
            getFirstBroker(fixture)
                .controlLoop()
                .topicAdmin()
                .executeOperation(operation, TIMEOUT_NANOS, callback));

    assertThat(result.hasErrorCode(ErrorCode.NOT_AUTHORIZED)).isTrue();
  }

  /** Starts a caller on each broker, and again after each of its restarts. */
  private static RegisterWorkload startWorkload(RegisterCluster fixture) {
    var workload = new RegisterWorkload(fixture.cluster.getSampler(), HASHES);
    startCallers(fixture, workload, Collections.newSetFromMap(new IdentityHashMap<>()));
    return workload;
  }

  private static void startCallers(
      RegisterCluster fixture, RegisterWorkload workload, Set<Broker> startedBrokers) {
    fixture.cluster.getBrokers().stream()
        .filter(SimulatedBroker::isReady)
        .map(RegisterCluster::getInstance)
        .filter(startedBrokers::add)
        .forEach(broker ->
            workload.startCaller(broker.controlLoop().registers(), broker.getEventLoop(), 300));
    fixture.simulator.schedule(
        Duration.ofMillis(500), () -> startCallers(fixture, workload, startedBrokers));
  }

  private static void verifyHistory(RegisterCluster fixture, RegisterWorkload workload) {
    workload.stopCallers();
    fixture.runSeconds(21);
    assertThat(workload.listFailureCodes()).isSubsetOf(ErrorCode.TIMEOUT);
    workload.failures.clear();
    for (RegisterKey key : workload.listKeys()) {
      fixture.simulator.<Boolean>awaitResult(done ->
          workload.readValue(
              getFirstBroker(fixture).controlLoop().registers(), key, () -> done.accept(true)));
    }
    assertThat(workload.failures).isEmpty();
    assertThat(workload.getSuccessCount()).isGreaterThan(100);
    assertThat(workload.findViolation()).isEmpty();
  }

  private static Result<Boolean> writeValue(
      RegisterCluster fixture, RegisterKey key, Optional<ByteString> value) {
    return fixture.simulator.awaitResult(callback ->
        getFirstBroker(fixture)
            .controlLoop()
            .registers()
            .updateValue(key, createWrite(value), TIMEOUT_NANOS, callback));
  }

  private static long estimateStateBytes(RegisterCluster fixture) {
    return getFirstBroker(fixture).controlLoop().shardServer().estimateStateBytes(0);
  }

  private static Broker getFirstBroker(RegisterCluster fixture) {
    return getInstance(fixture.cluster.getBrokers().getFirst());
  }
}
