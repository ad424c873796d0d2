package io.seglog.metadata.register;

import io.seglog.metadata.operation.Registers;
import io.seglog.metadata.register.RegisterMaintenance.LocalShard;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AcceptorGeneration;
import io.seglog.protocol.message.Ballot;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.FinishRebuild;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterValue;
import io.seglog.protocol.message.ScanRegisters;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One attempt of a recovered shard to rebuild the registers of one interval (rules 13 and 14). */
final class IntervalRebuilder {
  /** The values of two pages fit in the router's default queue. */
  private static final ScanRegisters SCAN =
      ScanRegisters.newBuilder()
          .setLastNamespace(Integer.MAX_VALUE)
          .setLastHash(Integer.MAX_VALUE)
          .setLimit(64)
          .build();

  private static final long KEY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Proposer proposer;
  private final LocalShard shard;
  private final Supplier<Ballot> lossFloor;
  private final Consumer<Result<Empty>> callback;
  private final Map<Integer, Long> generations = new TreeMap<>();
  private Acceptors peers;
  private Ballot floor = Ballot.getDefaultInstance();

  /** {@code callback} gets {@code DATA_DAMAGED} if the rebuild needs an operator's decision. */
  IntervalRebuilder(
      Proposer proposer,
      LocalShard shard,
      Acceptors acceptors,
      Supplier<Ballot> lossFloor,
      Consumer<Result<Empty>> callback) {
    this.proposer = proposer;
    this.shard = shard;
    this.lossFloor = lossFloor;
    this.callback = callback;
    peers =
        acceptors.requireAll(
            acceptors.shardIds().stream().filter(id -> id != shard.shardId()).toList());
  }

  void startRebuild() {
    Consumer<Result<List<RegisterReply>>> nextStep =
        result -> {
          if (result.isSuccess()) {
            rebuildPage(RegisterKey.getDefaultInstance());
          } else if (result.hasErrorCode(ErrorCode.DATA_DAMAGED) && shard.table().acceptsLoss()) {
            rebuildFromSurvivors();
          } else {
            callback.accept(Result.ofFailure(result.getFailure()));
          }
        };
    if (peers.shardIds().isEmpty()) {
      nextStep.accept(
          Result.ofFailure(
              ErrorCode.DATA_DAMAGED,
              "a cluster with fewer than three shards stores each register once, so their values"
                  + " are unknown until an operator accepts the loss"));
    } else {
      recordGeneration(peers, nextStep);
    }
  }

  private void recordGeneration(Acceptors targets, Consumer<Result<List<RegisterReply>>> nextStep) {
    proposer.callQuorum(
        targets,
        RegisterOperation.newBuilder()
            .setRecordGeneration(
                AcceptorGeneration.newBuilder()
                    .setShardId(shard.shardId())
                    .setFoundingTerm(shard.foundingTerm())
                    .setFloor(floor)),
        nextStep);
  }

  private void rebuildFromSurvivors() {
    floor = lossFloor.get();
    FanOut.<Integer, List<RegisterReply>>collectResults(
        peers.shardIds(),
        (peerId, done) ->
            recordGeneration(
                peers.requireAll(List.of(peerId)),
                result ->
                    done.accept(
                        result.hasErrorCode(ErrorCode.DATA_DAMAGED)
                            ? Result.ofValue(List.of())
                            : result)),
        Result.forwardFailure(
            callback,
            replies -> {
              peers =
                  peers.requireAll(
                      replies.stream()
                          .flatMap(List::stream)
                          .map(RegisterReply::getShardId)
                          .toList());
              if (peers.shardIds().isEmpty()) {
                finishRebuild();
              } else {
                rebuildPage(RegisterKey.getDefaultInstance());
              }
            }));
  }

  private void rebuildPage(RegisterKey firstKey) {
    proposer.scanPage(
        peers,
        firstKey,
        SCAN,
        Result.forwardFailure(
            callback,
            page -> {
              // A key that was purged before this page has left its promise only in the floor.
              for (RegisterReply reply : page.replies()) {
                floor = Registers.selectHigherBallot(floor, reply.getPromise());
                reply
                    .getGenerationsMap()
                    .forEach((id, term) -> generations.merge(id, term, Math::max));
              }
              FanOut.<RegisterKey, Empty>collectResults(
                  page.keys().stream()
                      .filter(key -> shard.table().findEntry(peers.interval(), key) == null)
                      .toList(),
                  this::rebuildKey,
                  Result.forwardFailure(
                      callback,
                      _ -> page.nextKey().ifPresentOrElse(this::rebuildPage, this::finishRebuild)));
            }));
  }

  private void rebuildKey(RegisterKey key, Consumer<Result<Empty>> done) {
    Retries.<RegisterValue>runAttempts(
        proposer.environment(),
        KEY_TIMEOUT_NANOS,
        attemptDone -> chooseValue(key, attemptDone),
        Result.forwardFailure(
            done,
            value -> applyLocally(Proposer.createOperation(key, true).setRestore(value), done)));
  }

  /** A copy of a peer's vote could complete a quorum for a value that was never chosen. */
  private void chooseValue(RegisterKey key, Consumer<Result<RegisterValue>> done) {
    proposer.prepareBallot(
        peers,
        key,
        /* usesReserve= */ true,
        Result.forwardFailure(
            done,
            latest -> {
              RegisterValue value = Proposer.createNextValue(latest, Proposer.getData(latest));
              proposer.callQuorum(
                  peers,
                  Proposer.createOperation(key, true).setAccept(value),
                  result -> done.accept(result.map(_ -> value)));
            }));
  }

  private void finishRebuild() {
    // The peers may know a concurrent recovery of this shard, whose term it must not claim.
    generations.put(shard.shardId(), shard.foundingTerm());
    applyLocally(
        RegisterOperation.newBuilder()
            .setFinishRebuild(
                FinishRebuild.newBuilder().setFloor(floor).putAllGenerations(generations)),
        callback);
  }

  private void applyLocally(RegisterOperation.Builder operation, Consumer<Result<Empty>> done) {
    shard
        .log()
        .accept(
            operation.setShardId(shard.shardId()).setInterval(peers.interval()).build(),
            result ->
                done.accept(
                    result.flatMap(reply ->
                        reply.getStatus() == RegisterReply.Status.GRANTED
                            ? Result.DONE
                            : Result.ofFailure(
                                ErrorCode.STORAGE_QUOTA_EXCEEDED,
                                "registers have reached their share of metadata.state.bytes"))));
  }
}
