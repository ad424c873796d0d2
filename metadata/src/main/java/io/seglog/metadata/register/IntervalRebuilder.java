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
    recordLocally(/* hasLossFloor= */ false);
  }

  /** The shard's refusals then name its generation, and its restored promises reach the floor. */
  private void recordLocally(boolean hasLossFloor) {
    shard
        .log()
        .accept(
            createGenerationRecord(shard.shardId()).build(),
            Result.forwardFailure(callback, _ -> recordOnPeers(hasLossFloor)));
  }

  private RegisterOperation.Builder createGenerationRecord(int receiverId) {
    return RegisterOperation.newBuilder()
        .setShardId(receiverId)
        .setInterval(peers.interval())
        .setRecordGeneration(
            AcceptorGeneration.newBuilder()
                .setShardId(shard.shardId())
                .setFoundingTerm(shard.foundingTerm())
                .setFloor(floor));
  }

  /** Each peer must answer, because a silent one may still have its data. */
  private void recordOnPeers(boolean hasLossFloor) {
    FanOut.<Integer, RegisterReply>collectResults(
        peers.shardIds(),
        (peerId, done) -> proposer.callAcceptor(createGenerationRecord(peerId), done),
        Result.forwardFailure(callback, replies -> selectSurvivors(replies, hasLossFloor)));
  }

  private void selectSurvivors(List<RegisterReply> replies, boolean hasLossFloor) {
    replies.forEach(this::mergeGenerations);
    if (replies.stream().anyMatch(reply -> QuorumCall.isOutdated(reply, generations))) {
      callback.accept(
          Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "a peer's earlier generation replied"));
      return;
    }
    // Otherwise a quorum could serve a reverted value, and name only one recovery.
    if (replies.stream()
        .anyMatch(reply ->
            reply.getStatus() == RegisterReply.Status.REBUILDING
                && !reply.containsGenerations(reply.getShardId()))) {
      callback.accept(
          Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "a peer has yet to record its generation"));
      return;
    }
    List<Integer> survivorIds =
        replies.stream()
            .filter(reply -> reply.getStatus() == RegisterReply.Status.GRANTED)
            .map(RegisterReply::getShardId)
            .toList();
    if (survivorIds.size() < 2 && !hasLossFloor) {
      floor = lossFloor.get();
      recordLocally(/* hasLossFloor= */ true);
    } else if (survivorIds.isEmpty()) {
      finishRebuild();
    } else {
      peers = peers.requireAll(survivorIds).withKnownGenerations(generations);
      rebuildPage(RegisterKey.getDefaultInstance());
    }
  }

  private void mergeGenerations(RegisterReply reply) {
    reply.getGenerationsMap().forEach((id, term) -> generations.merge(id, term, Math::max));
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
                mergeGenerations(reply);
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
        attemptDone -> {
          if (peers.shardIds().size() == 1) {
            copyValue(key, attemptDone);
          } else {
            chooseValue(key, attemptDone);
          }
        },
        Result.forwardFailure(
            done,
            value -> {
              if (value.hasVersion()) {
                applyLocally(Proposer.createWrite(key, WorkClass.FINISH).setRestore(value), done);
              } else {
                done.accept(Result.DONE);
              }
            }));
  }

  /**
   * Rule 14. One acceptor is no quorum, so it gets only a promise, which excludes the lost ballots.
   * A new vote from a deposed leader could supersede a value that the other two have chosen since.
   */
  private void copyValue(RegisterKey key, Consumer<Result<RegisterValue>> done) {
    proposer.callQuorum(
        peers,
        Proposer.createOperation(key, true).setPrepare(proposer.ballots().generateBallot()),
        result -> done.accept(result.map(replies -> replies.getFirst().getAccepted())));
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
                  Proposer.createWrite(key, WorkClass.FINISH).setAccept(value),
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
            result -> done.accept(result.flatMap(_ -> Result.DONE)));
  }
}
