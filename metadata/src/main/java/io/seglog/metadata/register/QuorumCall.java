package io.seglog.metadata.register;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.RegisterReply;
import io.seglog.protocol.message.RegisterReply.Status;
import io.seglog.runtime.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Sends one operation to its acceptors, and completes as soon as the outcome is known. */
final class QuorumCall {
  /** A higher ballot exists, so the caller needs a new one. */
  static final ErrorCode PREEMPTED = ErrorCode.STALE_EPOCH;

  private final Proposer proposer;
  private final Acceptors acceptors;
  private final RegisterOperation operation;
  private final Consumer<Result<List<RegisterReply>>> callback;
  private final Map<Integer, Result<RegisterReply>> resultsByShard = new TreeMap<>();
  private Runnable unanimityListener = () -> {};
  private Cancellable refusalTimer = Cancellable.NONE;
  private boolean hasRefusalTimer;
  private boolean isDone;

  /** {@code callback} gets the replies of a quorum. */
  QuorumCall(
      Proposer proposer,
      Acceptors acceptors,
      RegisterOperation.Builder operation,
      Consumer<Result<List<RegisterReply>>> callback) {
    this.proposer = proposer;
    this.acceptors = acceptors;
    this.operation = operation.setInterval(acceptors.interval()).build();
    this.callback = callback;
  }

  /** Counts {@code reply} in place of sending the operation to its acceptor. */
  QuorumCall addEarlierReply(RegisterReply reply) {
    resultsByShard.put(reply.getShardId(), Result.ofValue(reply));
    return this;
  }

  /** {@code listener} runs if all acceptors grant the operation, possibly after the callback. */
  QuorumCall setUnanimityListener(Runnable listener) {
    unanimityListener = listener;
    return this;
  }

  void sendOperations() {
    acceptors.shardIds().stream()
        .filter(shardId -> !resultsByShard.containsKey(shardId))
        .forEach(shardId -> sendOperation(shardId, operation));
  }

  private void sendOperation(int shardId, RegisterOperation request) {
    proposer.callAcceptor(
        request.toBuilder().setShardId(shardId),
        result -> {
          resultsByShard.put(shardId, result);
          evaluateReplies();
        });
  }

  private void evaluateReplies() {
    List<RegisterReply> granted = listCurrentReplies(Status.GRANTED);
    if (granted.size() == acceptors.shardIds().size()) {
      unanimityListener.run();
    }
    if (isDone) {
      return;
    }
    if (granted.size() >= acceptors.quorumSize()) {
      completeCall(Result.ofValue(granted));
      return;
    }
    if (operation.hasPrepare() && granted.stream().anyMatch(RegisterReply::hasAccepted)) {
      resendWithReserve();
    }
    int pendingCount = acceptors.shardIds().size() - resultsByShard.size();
    if (granted.size() + pendingCount < acceptors.quorumSize()) {
      completeCall(Result.ofFailure(describeFailure()));
    } else if (!hasRefusalTimer && listReplies().stream().anyMatch(this::needsRetry)) {
      // The pending acceptor can still complete the quorum, but it may be down.
      hasRefusalTimer = true;
      refusalTimer =
          proposer.scheduleRefusal(() -> completeCall(Result.ofFailure(describeFailure())));
    }
  }

  /** A full acceptor that missed an existing key has mistaken it for a new one. */
  private void resendWithReserve() {
    for (RegisterReply refusal : listCurrentReplies(Status.FULL)) {
      resultsByShard.remove(refusal.getShardId());
      sendOperation(refusal.getShardId(), operation.toBuilder().setUsesReserve(true).build());
    }
  }

  private boolean needsRetry(RegisterReply reply) {
    return reply.getStatus() == Status.PREEMPTED
        || (reply.getStatus() == Status.GRANTED && isOutdated(reply));
  }

  private List<RegisterReply> listReplies() {
    return resultsByShard.values().stream()
        .filter(Result::isSuccess)
        .map(Result::getValue)
        .toList();
  }

  /** A refusal of any generation counts, because it can only fail the call. */
  private List<RegisterReply> listCurrentReplies(Status status) {
    return listReplies().stream()
        .filter(reply -> reply.getStatus() == status)
        .filter(reply -> status != Status.GRANTED || !isOutdated(reply))
        .toList();
  }

  /** Rule 12. */
  static boolean isOutdated(RegisterReply reply, Map<Integer, Long> knownGenerations) {
    return knownGenerations.getOrDefault(reply.getShardId(), 0L)
        > reply.getGenerationsOrDefault(reply.getShardId(), 0);
  }

  private boolean isOutdated(RegisterReply reply) {
    return isOutdated(reply, acceptors.knownGenerations())
        || listReplies().stream().anyMatch(other -> isOutdated(reply, other.getGenerationsMap()));
  }

  private Failure describeFailure() {
    int toleratedCount = acceptors.shardIds().size() - acceptors.quorumSize();
    String replies =
        resultsByShard.entrySet().stream()
            .map(entry ->
                "shard %d: %s".formatted(entry.getKey(), entry.getValue().map(this::describeReply)))
            .collect(Collectors.joining("; ", " (", ")"));
    if (listCurrentReplies(Status.FULL).size() > toleratedCount) {
      return Failures.create(
          ErrorCode.STORAGE_QUOTA_EXCEEDED,
          "registers have reached their share of metadata.state.bytes or"
              + " metadata.shard.max.register.bytes, or the principal its"
              + " metadata.register.principal.percent"
              + replies);
    }
    return Failures.create(
        listCurrentReplies(Status.PREEMPTED).isEmpty() ? ErrorCode.SHARD_UNAVAILABLE : PREEMPTED,
        "no quorum of shards granted the register operation" + replies);
  }

  private String describeReply(RegisterReply reply) {
    return reply.getStatus() == Status.GRANTED && isOutdated(reply)
        ? "earlier generation"
        : reply.getStatus().name();
  }

  private void completeCall(Result<List<RegisterReply>> result) {
    isDone = true;
    refusalTimer.cancel();
    callback.accept(result);
  }
}
