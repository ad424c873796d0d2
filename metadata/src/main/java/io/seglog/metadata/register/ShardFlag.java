package io.seglog.metadata.register;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A flag that is never cleared. Setting it needs every initial shard, so that reading it needs only
 * one. Each interval has a register for it, which all acceptors store.
 */
public final class ShardFlag {
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** What the shards that answer know. */
  public enum State {
    SET,
    /** No {@link #setFlag} had succeeded before the read. */
    UNSET,
    /** No shard answered, except for recovered ones, which may have lost the flag. */
    UNKNOWN
  }

  private final Proposer proposer;
  private final AcceptorMap acceptorMap;
  private final int namespace;

  public ShardFlag(RegisterClient client, int namespace) {
    proposer = client.getProposer();
    acceptorMap = client.getAcceptorMap();
    this.namespace = namespace;
  }

  public void readFlag(Consumer<State> callback) {
    FanOut.<Acceptors, Result<RegisterReply>>collectValues(
        acceptorMap.listIntervals(),
        this::readFirstAcceptor,
        results -> {
          List<RegisterReply> replies =
              results.stream().filter(Result::isSuccess).map(Result::getValue).toList();
          if (replies.stream().anyMatch(ShardFlag::hasFlag)) {
            callback.accept(State.SET);
          } else if (replies.stream().allMatch(ShardFlag::isRecovered)) {
            callback.accept(State.UNKNOWN);
          } else {
            callback.accept(State.UNSET);
          }
        });
  }

  /** Writes nothing unless every shard answers a read. A later failure can leave the flag set. */
  public void setFlag(Consumer<Result<Empty>> callback) {
    List<Acceptors> intervals = acceptorMap.listIntervals();
    if (intervals.isEmpty()) {
      callback.accept(Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE));
      return;
    }
    FanOut.<Acceptors, RegisterReply>collectResults(
        intervals,
        this::readFirstAcceptor,
        Result.forwardFailure(
            callback,
            replies ->
                FanOut.<Acceptors, List<RegisterReply>>collectResults(
                    IntStream.range(0, intervals.size())
                        .filter(index -> !hasFlag(replies.get(index)))
                        .mapToObj(intervals::get)
                        .toList(),
                    this::writeAllAcceptors,
                    result -> callback.accept(result.flatMap(_ -> Result.DONE)))));
  }

  private void readFirstAcceptor(Acceptors acceptors, Consumer<Result<RegisterReply>> callback) {
    Retries.<List<RegisterReply>>runAttempts(
        proposer.environment(),
        READ_TIMEOUT_NANOS,
        done ->
            proposer.callQuorum(
                acceptors.requireAll(List.of(acceptors.shardIds().getFirst())),
                Proposer.createOperation(createKey(acceptors), /* usesReserve= */ false)
                    .setRead(true),
                done),
        result -> callback.accept(result.map(List::getFirst)));
  }

  private void writeAllAcceptors(
      Acceptors acceptors, Consumer<Result<List<RegisterReply>>> callback) {
    RegisterKey key = createKey(acceptors);
    Retries.runAttempts(
        proposer.environment(),
        WRITE_TIMEOUT_NANOS,
        done ->
            proposer.prepareBallot(
                acceptors,
                key,
                /* usesReserve= */ true,
                Result.forwardFailure(
                    done,
                    previous ->
                        proposer.acceptValue(
                            acceptors.requireAll(acceptors.shardIds()),
                            key,
                            Proposer.createNextValue(previous, Optional.of(ByteString.EMPTY)),
                            WorkClass.FINISH,
                            done))),
        callback);
  }

  private RegisterKey createKey(Acceptors acceptors) {
    return RegisterKey.newBuilder()
        .setNamespace(namespace)
        .setHash(acceptorMap.getLastHash(acceptors.interval()))
        .setName("flag")
        .build();
  }

  private static boolean hasFlag(RegisterReply reply) {
    return reply.getAccepted().hasData();
  }

  private static boolean isRecovered(RegisterReply reply) {
    return reply.containsGenerations(reply.getShardId());
  }
}
