package io.seglog.metadata.routing;

import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.operation.PendingResponse;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The control loop's {@link MetadataService}. Shards share no queue or limit here, so a dead shard
 * does not delay the others.
 */
public final class ShardRouter implements MetadataService {
  /** After this time without an answer, a relay reports that the shard is silent. */
  static final long RELAYED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RpcNode rpc;
  private final EventLoop eventLoop;
  private final Membership membership;
  private final ShardMap shardMap;
  private final RouterContext context;
  private final LookupCoalescer lookups;
  private final LookupCoalescer deferrableLookups;
  private final LongAdder relayedCount;
  private final Map<Integer, ShardClient> clientsByShard = new HashMap<>();

  public ShardRouter(RpcNode rpc, Membership membership, ShardMap shardMap, Settings settings) {
    this.rpc = rpc;
    this.membership = membership;
    this.shardMap = shardMap;
    eventLoop = rpc.getEnvironment().eventLoop();
    lookups = createCoalescer(settings, /* deferrable= */ false);
    deferrableLookups = createCoalescer(settings, /* deferrable= */ true);
    context =
        new RouterContext(
            rpc,
            membership,
            shardMap,
            new ProbeLimiter(rpc.getEnvironment().clock()),
            new RelaySelector(
                rpc.getEnvironment(),
                membership,
                settings.getValue(MetadataSettings.RELAY_MIN_BROKERS)),
            new RelayMonitor(rpc),
            new SharedTicker(eventLoop),
            settings.getValue(MetadataSettings.QUEUE_BYTES));
    relayedCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter(
                "router_relayed_operations", "Metadata operations passed on for other brokers.");
    rpc.registerMethod(Operations.RELAY_SHARD_REQUEST, this::relayRequest);
    shardMap.addListener(eventLoop, this::onShardChange);
  }

  /**
   * Returns the service of another loop. It forwards to this router, so that all loops of a broker
   * share connections, requests and lookups. Thread-safe.
   */
  public MetadataService createLoopService(EventLoop callerLoop) {
    return new MetadataService() {
      @Override
      public void submitOperation(
          Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
        eventLoop.execute(() ->
            ShardRouter.this.submitOperation(
                operation, timeoutNanos, callerLoop.bindCallback(callback)));
      }

      @Override
      public long getNoticeTerm(TopicId topicId) {
        ShardInfo shard = shardMap.findShardByHash(topicId.getNameHash());
        return shard == null ? NO_NOTICE_TERM : shard.getTerm();
      }

      @Override
      public int getShardId(int nameHash) {
        return shardMap.getShardId(nameHash);
      }
    };
  }

  @Override
  public int getShardId(int nameHash) {
    return shardMap.getShardId(nameHash);
  }

  @Override
  public void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    acceptOperation(operation, /* isRelayed= */ false, timeoutNanos, callback);
  }

  private void relayRequest(RpcCall<ShardRequest, ShardResponse> call) {
    ShardRequest request = call.getRequest();
    if (request.hasForwardToId()) {
      ForwardedLeaderRoute.forwardRequest(rpc, membership, call);
      return;
    }
    ShardInfo shard = shardMap.findShard(request.getShardId());
    if (shard == null) {
      call.sendFailure(
          ErrorCode.SHARD_UNAVAILABLE, "the relay does not know shardId=" + request.getShardId());
      return;
    }
    ShardClient client = getClient(shard);
    client.serveAsRelay();
    relayedCount.add(request.getOperationsCount());
    var response = new PendingResponse(call, shard);
    response.sendIfComplete();
    for (int index = 0; index < request.getOperationsCount(); index++) {
      int outcomeIndex = index;
      Operation operation = request.getOperations(index);
      acceptOperation(
          operation,
          /* isRelayed= */ true,
          RELAYED_TIMEOUT_NANOS,
          result -> {
            if ((result.hasErrorCode(ErrorCode.SHARD_UNAVAILABLE)
                    || result.hasErrorCode(ErrorCode.TIMEOUT))
                && !client.isBacklogged(OperationClass.classifyOperation(operation))) {
              response.reportSilentShard();
            }
            if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
              response.attachShard(Objects.requireNonNull(shardMap.findShard(shard.getShardId())));
            }
            response.encodeOutcome(outcomeIndex, result, value -> value);
          });
    }
  }

  private void acceptOperation(
      Operation operation,
      boolean isRelayed,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    Failure invalid = OperationValidator.validateOperation(operation);
    if (invalid != null) {
      eventLoop.execute(() -> callback.accept(Result.ofFailure(invalid)));
    } else if (operation.hasLookupTopic()) {
      (operation.getDeferrable() ? deferrableLookups : lookups)
          .lookUpTopic(
              operation.getLookupTopic(), operation.getWaitsForBacklog(), timeoutNanos, callback);
    } else {
      routeOperation(operation, isRelayed, timeoutNanos, callback);
    }
  }

  private void routeOperation(
      Operation operation,
      boolean isRelayed,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    ShardInfo shard = findShard(shardMap, operation);
    if (shard == null) {
      Failure failure = describeMissingShard(operation);
      eventLoop.execute(() -> callback.accept(Result.ofFailure(failure)));
      return;
    }
    if (SplitListings.predatesSplit(operation, shard)) {
      SplitListings.executeListing(
          operation,
          shard,
          (part, done) -> routeOperation(part, isRelayed, timeoutNanos, done),
          eventLoop.bindCallback(callback));
      return;
    }
    getClient(shard).submitOperation(operation, isRelayed, timeoutNanos, callback);
  }

  private ShardClient getClient(ShardInfo shard) {
    return clientsByShard.computeIfAbsent(
        shard.getShardId(), _ -> new ShardClient(context, this::routeOperation, shard));
  }

  /** A lookup must not join a request of the other kind, nor be refused because of its backlog. */
  private LookupCoalescer createCoalescer(Settings settings, boolean deferrable) {
    OperationClass operationClass =
        deferrable ? OperationClass.DEFERRABLE_READ : OperationClass.LOOKUP;
    return new LookupCoalescer(
        rpc.getEnvironment(),
        (lookup, timeoutNanos, callback) ->
            routeOperation(
                lookup.toBuilder().setDeferrable(deferrable).build(),
                /* isRelayed= */ false,
                timeoutNanos,
                callback),
        shardMap::getShardId,
        shardId -> hasBacklog(shardId, operationClass),
        settings.getValue(MetadataSettings.CACHE_BYTES) / 2,
        settings.getValue(MetadataSettings.QUEUE_BYTES));
  }

  private boolean hasBacklog(int shardId, OperationClass operationClass) {
    ShardClient client = clientsByShard.get(shardId);
    return client != null && client.isBacklogged(operationClass);
  }

  static @Nullable ShardInfo findShard(ShardMap shardMap, Operation operation) {
    OptionalInt listedShardId = Operations.findListedShardId(operation);
    return listedShardId.isPresent()
        ? shardMap.findShard(listedShardId.getAsInt())
        : shardMap.findShardByHash(Operations.getNameHash(operation));
  }

  /** The sender of a later epoch may know of a split that this broker has yet to learn. */
  private Failure describeMissingShard(Operation operation) {
    OptionalInt listedShardId = Operations.findListedShardId(operation);
    int shardCount = shardMap.listShards().size();
    return shardCount > 0 && listedShardId.isPresent() && operation.getIntervalEpoch() == 0
        ? Failures.create(
            ErrorCode.INVALID_REQUEST,
            "shard_id=%d is not one of the cluster's %d shards"
                .formatted(listedShardId.getAsInt(), shardCount))
        : Operations.SHARD_MAP_INCOMPLETE;
  }

  private void onShardChange(ShardInfo shard) {
    ShardClient client = clientsByShard.get(shard.getShardId());
    if (client != null) {
      client.onShardChange(shard);
    }
  }
}
