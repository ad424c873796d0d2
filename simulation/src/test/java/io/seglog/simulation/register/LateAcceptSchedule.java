package io.seglog.simulation.register;

import static io.seglog.simulation.register.RegisterWorkload.TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.protocol.message.RegisterVersion;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * An order that few random schedules contain. Shard 1 has a vote that was never chosen. A higher
 * ballot is prepared without shard 1, and its Accept arrives after the rebuild of shard 0.
 */
public final class LateAcceptSchedule implements LongFunction<Optional<String>> {
  private static final RegisterKey KEY = RegisterWorkload.createKey(0, "key");

  @Override
  public Optional<String> apply(long seed) {
    var acceptors = new SimulatedAcceptors(seed, 3);
    executeOperation(acceptors, 1, createAccept(1));
    executeOperation(acceptors, 0, RegisterOperation.newBuilder().setPrepare(createBallot(2)));
    executeOperation(acceptors, 2, RegisterOperation.newBuilder().setPrepare(createBallot(2)));
    acceptors.recoverShard(0);
    acceptors.simulator.runUntil(() -> !acceptors.isRebuilding(0), Duration.ofSeconds(3));

    Optional<ByteString> firstValue = readWithout(acceptors, 2);
    executeOperation(acceptors, 2, createAccept(2));
    Optional<ByteString> secondValue = readWithout(acceptors, 0);

    return firstValue.isPresent() && !firstValue.equals(secondValue)
        ? Optional.of("%s was replaced by an update that saw no value".formatted(firstValue))
        : Optional.empty();
  }

  private static Optional<ByteString> readWithout(SimulatedAcceptors acceptors, int shardId) {
    acceptors.stoppedShardIds.clear();
    acceptors.stoppedShardIds.add(shardId);
    return acceptors
        .simulator
        .<Result<Optional<ByteString>>>awaitResult(
            callback -> acceptors.addCaller().client().readValue(KEY, TIMEOUT_NANOS, callback))
        .getValue();
  }

  private static void executeOperation(
      SimulatedAcceptors acceptors, int shardId, RegisterOperation.Builder operation) {
    acceptors.tables.get(shardId).executeOperation(operation.setKey(KEY).build(), acceptors.limits);
  }

  private static RegisterOperation.Builder createAccept(int counter) {
    return RegisterOperation.newBuilder()
        .setAccept(
            RegisterValue.newBuilder()
                .setVersion(
                    RegisterVersion.newBuilder().setBallot(createBallot(counter)).setSequence(1))
                .setData(ByteString.copyFromUtf8("value-" + counter)));
  }

  private static Ballot createBallot(int counter) {
    return Ballot.newBuilder().setCounter(counter).build();
  }
}
