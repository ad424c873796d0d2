package io.seglog.simulation.register;

import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.register.RegisterMaintenance;
import io.seglog.metadata.state.RegisterTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RegisterLimits;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterTableRecord;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The production acceptors, proposers and maintenance without Raft. Its network can delay, repeat
 * and drop single operations, which reaches orders that are rare in a whole cluster.
 */
final class SimulatedAcceptors {
  final Simulator simulator;
  final Sampler sampler;
  final List<ShardInfo> shards = new ArrayList<>();
  final List<RegisterTable> tables = new ArrayList<>();
  final Set<Integer> stoppedShardIds = new HashSet<>();
  final Set<Integer> outdatedShardIds = new HashSet<>();
  final List<RegisterOperation> sentOperations = new ArrayList<>();
  RegisterLimits limits = createLimits(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Of each kind of fault of one message. Without faults, a round trip takes 2 ms. */
  double faultProbability;

  Duration tickInterval = Duration.ofSeconds(1);

  /** Each shard's previous generation, which an outdated route still reaches. */
  private final List<RegisterTable> previousTables = new ArrayList<>();

  private int clientCount;

  record Caller(RegisterClient client, Environment environment) {}

  SimulatedAcceptors(long seed, int shardCount) {
    simulator = new Simulator(seed);
    sampler = new Sampler(simulator.getRandom());
    for (int shardId = 0; shardId < shardCount; shardId++) {
      int firstHash = (int) ((1L << 31) * shardId / shardCount);
      shards.add(ShardInfo.newBuilder().setShardId(shardId).setFirstHash(firstHash).build());
      tables.add(new RegisterTable(shardId, RegisterTableRecord.getDefaultInstance()));
    }
    previousTables.addAll(tables);
    IntStream.range(0, shardCount).forEach(this::startLeader);
  }

  static RegisterLimits createLimits(long newKeyBytes, long existingKeyBytes) {
    return RegisterLimits.newBuilder()
        .setNewKeyBytes(newKeyBytes)
        .setExistingKeyBytes(existingKeyBytes)
        .build();
  }

  Caller addCaller() {
    SimulatedMachine machine = simulator.addMachine("proposer-" + ++clientCount);
    if (faultProbability > 0) {
      machine.shiftWallClock(Duration.ofMillis(sampler.drawInteger(-500, 500)));
    }
    Environment environment = machine.startProcess().createEnvironment("main");
    return new Caller(
        new RegisterClient(
            environment,
            (operation, timeoutNanos, callback) ->
                submitOperation(
                    operation, timeoutNanos, environment.eventLoop().bindCallback(callback)),
            () -> shards,
            clientCount,
            0),
        environment);
  }

  void recoverShard(int shardId) {
    RegisterTable table = tables.get(shardId);
    previousTables.set(shardId, table);
    tables.set(shardId, table.createRecoveredTable(table.getGenerationNumber() + 1));
    startLeader(shardId);
  }

  boolean isRebuilding(int shardId) {
    return IntStream.range(0, tables.size() < 3 ? 1 : 3)
        .anyMatch(distance ->
            tables.get(shardId).isRebuilding(Math.floorMod(shardId - distance, tables.size())));
  }

  long sumSizeBytes() {
    return tables.stream().mapToLong(RegisterTable::getSizeBytes).sum();
  }

  /** Makes the shard's previous generation unreachable. */
  void stopPreviousGeneration(int shardId) {
    previousTables.set(shardId, tables.get(shardId));
  }

  /** The previous leader of the same generation keeps running. */
  void startLeader(int shardId) {
    RegisterTable table = tables.get(shardId);
    Caller caller = addCaller();
    var maintenance =
        new RegisterMaintenance(
            caller.client(),
            new RegisterMaintenance.LocalShard(
                shardId,
                table.getGenerationNumber(),
                table,
                (operation, callback) ->
                    deliverOperation(
                        table,
                        operation,
                        reply ->
                            caller
                                .environment()
                                .eventLoop()
                                .execute(() -> callback.accept(Result.ofValue(reply)))),
                callback -> callback.accept(caller.environment().clock().getEpochMillis())));
    scheduleTick(caller, shardId, table, maintenance);
  }

  private void scheduleTick(
      Caller caller, int shardId, RegisterTable table, RegisterMaintenance maintenance) {
    caller
        .environment()
        .eventLoop()
        .schedule(
            tickInterval.toNanos(),
            () -> {
              if (!stoppedShardIds.contains(shardId)) {
                maintenance.runTick();
              }
              if (table.equals(tables.get(shardId))) {
                scheduleTick(caller, shardId, table, maintenance);
              }
            });
  }

  private void submitOperation(
      Operation request, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    RegisterOperation operation = request.getRegister();
    sentOperations.add(operation);
    var results = new ArrayList<Result<OperationResult>>();
    Consumer<Result<OperationResult>> firstResultCallback =
        result -> {
          results.add(result);
          if (results.size() == 1) {
            callback.accept(result);
          }
        };
    boolean isStopped = stoppedShardIds.contains(operation.getShardId());
    boolean isDropped = isStopped || drawFault();
    if (isDropped || drawFault()) {
      simulator.schedule(
          isStopped ? Duration.ofNanos(timeoutNanos) : sampler.drawDuration(1, 30),
          () -> firstResultCallback.accept(Result.ofFailure(ErrorCode.TIMEOUT, "no reply")));
    }
    int copyCount = isDropped ? 0 : drawFault() ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      simulator.schedule(
          drawDelay(),
          () -> {
            boolean isOutdated = drawFault() || outdatedShardIds.contains(operation.getShardId());
            RegisterReply reply =
                (isOutdated ? previousTables : tables)
                    .get(operation.getShardId())
                    .executeOperation(operation, limits);
            simulator.schedule(
                drawDelay(),
                () ->
                    firstResultCallback.accept(
                        Result.ofValue(OperationResult.newBuilder().setRegister(reply).build())));
          });
    }
  }

  private void deliverOperation(
      RegisterTable table, RegisterOperation operation, Consumer<RegisterReply> callback) {
    simulator.schedule(
        drawDelay(), () -> callback.accept(table.executeOperation(operation, limits)));
  }

  private boolean drawFault() {
    return sampler.drawBoolean(faultProbability);
  }

  private Duration drawDelay() {
    if (faultProbability == 0) {
      return Duration.ofMillis(1);
    }
    return drawFault() ? sampler.drawDuration(3, 300) : sampler.drawDuration(0.1, 3);
  }
}
