package io.seglog.metadata.routing;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationOutcome;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.loop.SharedCallbacks;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Batches and retries this broker's operations on one shard. It has no timer while it is idle. */
final class ShardClient {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MAX_REQUESTS_IN_FLIGHT = 4;

  /**
   * After a large failure, each of thousands of brokers has a few range operations for each shard.
   * Sending them one by one would exhaust the shard's leader with the cost per request.
   */
  private static final int MIN_PIPELINED_RANGE_OPERATION_COUNT = 8;

  private static final int MAX_REQUEST_BYTES = 256 << 10;
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(5, 200);
  private static final Failure TARGET_CHANGED =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the shard's leader or relay changed");

  /** The target id of a request that goes through the relay. */
  private static final int RELAY_ID = Integer.MIN_VALUE;

  /** The operations of one priority class. */
  private static final class ClassQueue {
    final SequencedSet<PendingOperation> unsent = new LinkedHashSet<>();
    final List<Request> requests = new ArrayList<>();

    /** Also counts the operations that are in flight or wait for a retry. */
    long sizeBytes;

    /** Fewer operations than this wait until no request is in flight. */
    final int minPipelinedCount;

    ClassQueue(OperationClass operationClass) {
      minPipelinedCount =
          operationClass == OperationClass.SEAL || operationClass == OperationClass.RANGE_READ
              ? MIN_PIPELINED_RANGE_OPERATION_COUNT
              : 1;
    }

    boolean canSendRequest() {
      return requests.size() < MAX_REQUESTS_IN_FLIGHT
          && unsent.size() >= (requests.isEmpty() ? 1 : minPipelinedCount);
    }
  }

  private static final class Request {
    final int targetId;
    final List<PendingOperation> operations = new ArrayList<>();

    Request(int targetId) {
      this.targetId = targetId;
    }
  }

  /** Routes an operation, as {@link #submitOperation} does for one shard. */
  interface Router {
    void routeOperation(
        Operation operation,
        boolean isRelayed,
        long timeoutNanos,
        Consumer<Result<OperationResult>> callback);
  }

  private final Environment environment;
  private final ShardMap shardMap;
  private final Router router;
  private final int shardId;
  private final long maxQueueBytes;
  private final Map<OperationClass, ClassQueue> queuesByClass = new EnumMap<>(OperationClass.class);
  private final CoalescedTask sendTask;
  private final LeaderLocator locator;
  private final RelayRoute relayRoute;
  private final LongAdder overloadCount;
  private final LongAdder resendCount;
  private Cancellable tickTimer = Cancellable.NONE;
  private int pendingCount;
  private int requestCount;
  private int intervalEpoch;

  ShardClient(
      RpcNode rpc,
      Membership membership,
      ProbeLimiter probeLimiter,
      RelaySelector relaySelector,
      ShardMap shardMap,
      Router router,
      ShardInfo shard,
      long maxQueueBytes) {
    this.shardMap = shardMap;
    this.router = router;
    intervalEpoch = shard.getIntervalEpoch();
    this.maxQueueBytes = maxQueueBytes;
    environment = rpc.getEnvironment();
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
    locator = new LeaderLocator(rpc, membership, probeLimiter, shard, sendTask::requestRun);
    relayRoute = new RelayRoute(rpc, relaySelector, probeLimiter, shardId, sendTask::requestRun);
  }

  void onShardChange(ShardInfo shard) {
    locator.onShardChange(shard);
    if (intervalEpoch != shard.getIntervalEpoch()) {
      intervalEpoch = shard.getIntervalEpoch();
      for (ClassQueue queue : List.copyOf(queuesByClass.values())) {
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
    ClassQueue queue = queuesByClass.computeIfAbsent(operationClass, ClassQueue::new);
    if (queue.sizeBytes >= maxQueueBytes) {
      overloadCount.increment();
      Failure failure = Operations.createQueueFullFailure(shardId, operationClass);
      environment.eventLoop().execute(() -> callback.accept(Result.ofFailure(failure)));
      return;
    }
    var pending =
        new PendingOperation(
            operation, isRelayed, environment.clock().getNanoTime() + timeoutNanos, callback);
    pending.timeoutTimer =
        environment
            .eventLoop()
            .schedule(
                timeoutNanos,
                () ->
                    completeOperation(
                        queue, pending, Result.ofFailure(pending.createTimeoutFailure(shardId))));
    queue.sizeBytes += pending.sizeBytes;
    if (pendingCount++ == 0) {
      locator.startMonitoring();
      tickTimer = environment.eventLoop().scheduleRepeating(TICK_NANOS, this::runTick);
    }
    enqueueOperation(queue, pending);
  }

  private void enqueueOperation(ClassQueue queue, PendingOperation pending) {
    queue.unsent.add(pending);
    sendTask.requestRun();
  }

  private void retryOperation(ClassQueue queue, PendingOperation pending) {
    if (!rerouteIfMoved(queue, pending)) {
      enqueueOperation(queue, pending);
    }
  }

  /** Returns whether a split has moved {@code pending}, which then continues in another queue. */
  private boolean rerouteIfMoved(ClassQueue queue, PendingOperation pending) {
    ShardInfo owner = ShardRouter.findShard(shardMap, pending.operation);
    if (owner == null
        || (owner.getShardId() == shardId
            && !SplitListings.predatesSplit(pending.operation, owner))) {
      return false;
    }
    removeOperation(queue, pending);
    router.routeOperation(
        pending.operation,
        pending.isRelayed,
        Math.max(0, pending.deadlineNanos - environment.clock().getNanoTime()),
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
  }

  private boolean hasTarget() {
    return relayRoute.hasRelay() || locator.hasLeader();
  }

  private int getTargetId() {
    return relayRoute.hasRelay() ? RELAY_ID : locator.getLeaderId();
  }

  private void abandonMisdirectedRequests(ClassQueue queue) {
    for (Request request : List.copyOf(queue.requests)) {
      if (request.targetId != getTargetId() && (hasTarget() || request.targetId == RELAY_ID)) {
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
    for (ClassQueue queue : queuesByClass.values()) {
      while (hasTarget() && queue.canSendRequest()) {
        sendRequest(queue);
      }
    }
  }

  private void sendRequest(ClassQueue queue) {
    var request = new Request(getTargetId());
    var operations = new ArrayList<Operation>();
    int requestBytes = 0;
    while (!queue.unsent.isEmpty() && requestBytes < MAX_REQUEST_BYTES) {
      PendingOperation pending = queue.unsent.removeFirst();
      pending.isInFlight = true;
      request.operations.add(pending);
      operations.add(pending.operation);
      requestBytes += pending.sizeBytes;
    }
    queue.requests.add(request);
    requestCount++;
    Consumer<Result<ShardResponse>> callback = response -> handleResponse(queue, request, response);
    if (relayRoute.hasRelay()) {
      relayRoute.callRelay(operations, callback);
    } else {
      locator.callLeader(operations, callback);
    }
  }

  private void handleResponse(ClassQueue queue, Request request, Result<ShardResponse> response) {
    if (!queue.requests.remove(request)) {
      return;
    }
    requestCount--;
    sendTask.requestRun();
    if (response.isFailure()) {
      requeueRequest(queue, request, response.getFailure());
      return;
    }
    if (response.getValue().hasShard()) {
      shardMap.mergeShard(response.getValue().getShard());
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
  private void requeueRequest(ClassQueue queue, Request request, Failure failure) {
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
      ClassQueue queue, PendingOperation pending, Result<OperationResult> outcome) {
    if (outcome.isSuccess()) {
      completeOperation(queue, pending, outcome);
      return;
    }
    Failure failure = outcome.getFailure();
    pending.recordFailure(failure);
    if (failure.equals(Operations.MOVED) && rerouteIfMoved(queue, pending)) {
      return;
    }
    // RANGE_UNAVAILABLE refuses this particular successor, so only the caller can change the
    // result.
    if (!pending.isRelayed
        && Failures.isRetryable(failure)
        && failure.getCode() != ErrorCode.RANGE_UNAVAILABLE) {
      long delayNanos =
          RETRY_BACKOFF.computeDelayNanos(pending.retryCount++, failure, environment.random());
      pending.retryTimer =
          environment.eventLoop().schedule(delayNanos, () -> retryOperation(queue, pending));
    } else {
      completeOperation(queue, pending, Result.ofFailure(pending.createFinalFailure(failure)));
    }
  }

  private void completeOperation(
      ClassQueue queue, PendingOperation pending, Result<OperationResult> result) {
    removeOperation(queue, pending);
    SharedCallbacks.completeCaller(pending.callback, result);
  }

  private void removeOperation(ClassQueue queue, PendingOperation pending) {
    pending.isDone = true;
    pending.timeoutTimer.cancel();
    pending.retryTimer.cancel();
    queue.unsent.remove(pending);
    queue.sizeBytes -= pending.sizeBytes;
    if (--pendingCount == 0) {
      tickTimer.cancel();
    }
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
