package io.seglog.metadata.routing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.routing.OperationQueue.Request;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationOutcome;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Batches and retries this broker's operations on one shard. It has no timer while it is idle. */
final class ShardClient {
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(5, 200);
  private static final Failure TARGET_CHANGED =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the shard's leader or relay changed");

  /** Routes an operation, as {@link #submitOperation} does for one shard. */
  interface Router {
    void routeOperation(
        Operation operation,
        boolean isRelayed,
        long timeoutNanos,
        Consumer<Result<OperationResult>> callback);
  }

  private final Environment environment;
  private final RouterContext context;
  private final Router router;
  private final int shardId;
  private final Map<OperationClass, OperationQueue> queuesByClass =
      new EnumMap<>(OperationClass.class);
  private final CoalescedTask sendTask;
  private final LeaderLocator locator;
  private final RelayRoute relayRoute;
  private final LongAdder overloadCount;
  private final LongAdder resendCount;
  private final Runnable tickTask = this::runTick;
  private int pendingCount;
  private int requestCount;
  private int intervalEpoch;

  ShardClient(RouterContext context, Router router, ShardInfo shard) {
    this.context = context;
    this.router = router;
    intervalEpoch = shard.getIntervalEpoch();
    environment = context.rpc().getEnvironment();
    shardId = shard.getShardId();
    overloadCount =
        environment
            .metrics()
            .registerCounter(
                "router_overload_refusals",
                "Metadata operations refused by a full queue of the router.");
    resendCount =
        environment
            .metrics()
            .registerCounter(
                "router_resent_requests",
                "Shard requests that failed or whose leader was replaced.");
    sendTask = new CoalescedTask(environment.eventLoop(), this::sendRequests);
    locator =
        new LeaderLocator(
            context.rpc(),
            context.membership(),
            context.probeLimiter(),
            shard,
            sendTask::requestRun);
    relayRoute = new RelayRoute(context, shardId, sendTask::requestRun);
  }

  /** Called for each request that this broker relays. */
  void serveAsRelay() {
    relayRoute.serveAsRelay();
  }

  /** Returns whether operations of a class wait only because the shard has others to do first. */
  boolean isBacklogged(OperationClass operationClass) {
    OperationQueue queue = queuesByClass.get(operationClass);
    return queue != null
        && (queue.hasRecentAnswer(getNanoTime())
            || (relayRoute.isWaitingForBacklog() && !queue.requests.isEmpty()));
  }

  void onShardChange(ShardInfo shard) {
    locator.onShardChange(shard);
    if (intervalEpoch != shard.getIntervalEpoch()) {
      intervalEpoch = shard.getIntervalEpoch();
      // The relay may pass a moved lookup to this broker as the child's relay. That lookup would
      // wait for the one in flight, which waits for it.
      relayRoute.abandonRelay();
      for (OperationQueue queue : List.copyOf(queuesByClass.values())) {
        List.copyOf(queue.unsent).forEach(pending -> rerouteIfMoved(queue, pending));
      }
    }
  }

  /** {@code isRelayed} says that another broker is the origin of {@code operation}. */
  void submitOperation(
      Operation operation,
      boolean isRelayed,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    OperationClass operationClass = OperationClass.classifyOperation(operation);
    OperationQueue queue =
        queuesByClass.computeIfAbsent(
            operationClass, _ -> new OperationQueue(operationClass, getNanoTime()));
    if (queue.sizeBytes >= context.maxQueueBytes()) {
      overloadCount.increment();
      Failure failure = Operations.createQueueFullFailure(shardId, operationClass);
      environment.eventLoop().execute(() -> callback.accept(Result.ofFailure(failure)));
      return;
    }
    var pending =
        new PendingOperation(operation, isRelayed, getNanoTime() + timeoutNanos, callback);
    boolean waitsForBacklog = Operations.waitsForBacklog(operation);
    pending.timeoutTimer =
        new BacklogTimer(
            environment.eventLoop(),
            timeoutNanos,
            () -> waitsForBacklog && pending.retryCount == 0 && isBacklogged(operationClass),
            () ->
                completeOperation(
                    queue, pending, Result.ofFailure(pending.createTimeoutFailure(shardId))));
    queue.sizeBytes += pending.sizeBytes;
    if (pendingCount++ == 0) {
      locator.startMonitoring();
      context.ticker().addTask(tickTask);
    }
    enqueueOperation(queue, pending);
  }

  private void enqueueOperation(OperationQueue queue, PendingOperation pending) {
    queue.unsent.add(pending);
    sendTask.requestRun();
  }

  private void retryOperation(OperationQueue queue, PendingOperation pending) {
    if (!rerouteIfMoved(queue, pending)) {
      enqueueOperation(queue, pending);
    }
  }

  /** Returns whether a split has moved {@code pending}, which then continues in another queue. */
  private boolean rerouteIfMoved(OperationQueue queue, PendingOperation pending) {
    ShardInfo owner = ShardRouter.findShard(context.shardMap(), pending.operation);
    if (owner == null
        || (owner.getShardId() == shardId
            && !SplitListings.predatesSplit(pending.operation, owner))) {
      return false;
    }
    removeOperation(queue, pending);
    router.routeOperation(
        pending.operation,
        pending.isRelayed,
        // The child has not answered yet, which must not end an operation that waited for a
        // backlog.
        Math.max(
            Operations.waitsForBacklog(pending.operation) ? ShardRouter.RELAYED_TIMEOUT_NANOS : 0,
            pending.deadlineNanos - getNanoTime()),
        result ->
            pending.callback.accept(
                result.isSuccess()
                    ? result
                    : Result.ofFailure(pending.createFinalFailure(result.getFailure()))));
    return true;
  }

  private void runTick() {
    if (relayRoute.hasRelay()) {
      relayRoute.runTick();
    } else {
      locator.runTick();
    }
    for (OperationQueue queue : queuesByClass.values()) {
      if (queue.isRequestDue(getNanoTime())) {
        sendTask.requestRun();
      }
    }
  }

  private boolean hasTarget() {
    return relayRoute.hasRelay() || locator.hasLeader();
  }

  private int getTargetId() {
    return relayRoute.hasRelay() ? OperationQueue.RELAY_ID : locator.getLeaderId();
  }

  private void abandonMisdirectedRequests(OperationQueue queue) {
    for (Request request : List.copyOf(queue.requests)) {
      if (request.targetId != getTargetId()
          && (hasTarget() || request.targetId == OperationQueue.RELAY_ID)) {
        handleResponse(queue, request, Result.ofFailure(TARGET_CHANGED));
      }
    }
  }

  private void sendRequests() {
    if (requestCount > 0) {
      queuesByClass.values().forEach(this::abandonMisdirectedRequests);
    }
    if (requestCount == 0 && pendingCount > 0) {
      relayRoute.selectRelay();
    }
    for (OperationQueue queue : queuesByClass.values()) {
      while (hasTarget() && !queue.unsent.isEmpty()) {
        // A relay sends for its whole group, but keeps work that nobody awaits at a minimum.
        int senderCount =
            queue.isUrgent()
                ? context.relaySelector().estimateGroupCount()
                : context.membership().getMemberCount();
        Request request = queue.startRequest(getTargetId(), senderCount, getNanoTime());
        if (request == null) {
          break;
        }
        sendRequest(queue, request);
      }
    }
  }

  private void sendRequest(OperationQueue queue, Request request) {
    List<Operation> operations =
        request.operations.stream().map(pending -> pending.operation).toList();
    requestCount++;
    Consumer<Result<ShardResponse>> callback = response -> handleResponse(queue, request, response);
    if (relayRoute.hasRelay()) {
      relayRoute.callRelay(operations, callback);
    } else {
      locator.callLeader(operations, callback);
    }
  }

  private void handleResponse(
      OperationQueue queue, Request request, Result<ShardResponse> response) {
    boolean isAnswered = response.isSuccess() && showsProgress(response.getValue());
    if (!queue.endRequest(request, isAnswered, getNanoTime())) {
      return;
    }
    requestCount--;
    sendTask.requestRun();
    if (response.isFailure()) {
      requeueRequest(queue, request, response.getFailure());
      return;
    }
    if (response.getValue().hasShard()) {
      context.shardMap().mergeShard(response.getValue().getShard());
    }
    for (int index = 0; index < request.operations.size(); index++) {
      PendingOperation pending = request.operations.get(index);
      if (!pending.isDone) {
        handleOutcome(queue, pending, decodeOutcome(response.getValue(), index));
      }
    }
  }

  /**
   * Needs no backoff: the failure made the leader unknown, so the locator paces the next attempt.
   */
  private void requeueRequest(OperationQueue queue, Request request, Failure failure) {
    resendCount.increment();
    for (PendingOperation pending : request.operations.reversed()) {
      if (!pending.isDone) {
        pending.recordFailure(failure);
        if (!rerouteIfMoved(queue, pending)) {
          queue.unsent.addFirst(pending);
        }
      }
    }
  }

  private void handleOutcome(
      OperationQueue queue, PendingOperation pending, Result<OperationResult> outcome) {
    if (outcome.isSuccess()) {
      completeOperation(queue, pending, outcome);
      return;
    }
    Failure failure = outcome.getFailure();
    pending.recordFailure(failure);
    if (failure.equals(Operations.MOVED) && rerouteIfMoved(queue, pending)) {
      return;
    }
    // These codes refuse a particular successor or copy, so only the caller can change the result.
    if (!pending.isRelayed
        && getNanoTime() - pending.deadlineNanos < 0
        && Failures.isRetryable(failure)
        && failure.getCode() != ErrorCode.RANGE_UNAVAILABLE
        && failure.getCode() != ErrorCode.REPLICA_UNAVAILABLE) {
      long delayNanos =
          RETRY_BACKOFF.computeDelayNanos(pending.retryCount++, failure, environment.random());
      pending.retryTimer =
          environment.eventLoop().schedule(delayNanos, () -> retryOperation(queue, pending));
    } else {
      completeOperation(queue, pending, Result.ofFailure(pending.createFinalFailure(failure)));
    }
  }

  private void completeOperation(
      OperationQueue queue, PendingOperation pending, Result<OperationResult> result) {
    removeOperation(queue, pending);
    SharedCallbacks.completeCaller(pending.callback, result);
  }

  private void removeOperation(OperationQueue queue, PendingOperation pending) {
    pending.isDone = true;
    pending.timeoutTimer.cancel();
    pending.retryTimer.cancel();
    queue.unsent.remove(pending);
    queue.sizeBytes -= pending.sizeBytes;
    if (--pendingCount == 0) {
      context.ticker().removeTask(tickTask);
    }
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  /** A leader that has lost its quorum also responds, by failing all that it holds. */
  private static boolean showsProgress(ShardResponse response) {
    return !response.getIsShardSilent()
        && !response.getOutcomesList().stream()
            .map(outcome -> outcome.getFailure().getCode())
            .allMatch(code -> code == ErrorCode.NOT_LEADER || code == ErrorCode.OUTCOME_UNKNOWN);
  }

  private static Result<OperationResult> decodeOutcome(ShardResponse response, int index) {
    if (index >= response.getOutcomesCount()) {
      return Result.ofFailure(
          ErrorCode.OUTCOME_UNKNOWN, "shard response has no outcome at index=" + index);
    }
    OperationOutcome outcome = response.getOutcomes(index);
    try {
      return outcome.hasResult()
          ? Result.ofValue(OperationResult.parseFrom(outcome.getResult()))
          : Result.ofFailure(outcome.getFailure());
    } catch (InvalidProtocolBufferException e) {
      return Result.ofFailure(
          ErrorCode.OUTCOME_UNKNOWN, "shard response is malformed: " + e.getMessage());
    }
  }
}
