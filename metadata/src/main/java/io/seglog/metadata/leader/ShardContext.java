package io.seglog.metadata.leader;

import com.google.protobuf.MessageLite;
import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Membership;
import io.seglog.membership.Placement;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.TransactionResolver;
import io.seglog.metadata.health.ReplicaClassifier;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.LoopLoad;
import io.seglog.runtime.PacingPolicy;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The collaborators and limits that all shards of one broker share. */
record ShardContext(
    RpcNode rpc,
    BrokerRelay relay,
    Membership membership,
    Placement placement,
    ReplicaClassifier replicaClassifier,
    EncodedTopicCache encodedTopics,
    long maxQueueBytes,
    ShardCapacity capacity,
    Supplier<RegisterClient> registers,
    Supplier<TransactionResolver> transactions,
    Supplier<MetadataService> router,
    Supplier<List<ShardInfo>> shardLister,
    Executor guard) {
  private static final long REPLICA_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  ShardContext(
      RpcNode rpc,
      Membership membership,
      Placement placement,
      Settings settings,
      ShardCapacity capacity,
      Supplier<RegisterClient> registers,
      Supplier<TransactionResolver> transactions,
      Supplier<MetadataService> router,
      Supplier<List<ShardInfo>> shardLister) {
    this(
        rpc,
        new BrokerRelay(rpc, membership),
        membership,
        placement,
        new ReplicaClassifier(membership, rpc.getEnvironment().clock(), settings),
        new EncodedTopicCache(
            rpc.getEnvironment(), settings.getValue(MetadataSettings.CACHE_BYTES)),
        settings.getValue(MetadataSettings.QUEUE_BYTES),
        capacity,
        registers,
        transactions,
        router,
        shardLister,
        Runnable::run);
  }

  /**
   * Returns a context with the limits of {@code group}, whose guard runs all tasks and callbacks.
   */
  ShardContext forGroup(ShardGroup<?> group) {
    return new ShardContext(
        rpc,
        relay,
        membership,
        placement,
        replicaClassifier,
        encodedTopics,
        maxQueueBytes,
        capacity.forShard(() -> group.getShardInfo().getIntervalEpoch()),
        registers,
        transactions,
        router,
        shardLister,
        group::runGuarded);
  }

  EventLoop getEventLoop() {
    return new GuardedEventLoop(rpc.getEnvironment().eventLoop(), guard);
  }

  LongAdder registerCounter(String name, String help) {
    return rpc.getEnvironment().metrics().registerCounter(name, help);
  }

  <Q extends MessageLite, R extends MessageLite> void callReplica(
      Endpoint endpoint, RpcMethod<Q, R> method, Q request, Consumer<Result<R>> callback) {
    relay.callBroker(
        endpoint,
        method,
        request,
        REPLICA_CALL_TIMEOUT_NANOS,
        (result, _) -> guard.execute(() -> callback.accept(result)));
  }

  /** Executes {@code operation} on another shard. */
  void submitOperation(
      Operation operation, long timeoutNanos, Consumer<Result<OperationResult>> callback) {
    router
        .get()
        .submitOperation(
            operation, timeoutNanos, result -> guard.execute(() -> callback.accept(result)));
  }

  private record GuardedEventLoop(EventLoop delegate, Executor guard) implements EventLoop {
    @Override
    public void execute(Runnable task) {
      delegate.execute(() -> guard.execute(task));
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return delegate.schedule(delayNanos, () -> guard.execute(task));
    }

    @Override
    public Cancellable scheduleTick(long delayNanos, Runnable task) {
      return delegate.scheduleTick(delayNanos, () -> guard.execute(task));
    }

    @Override
    public PacingPolicy getPacing() {
      return delegate.getPacing();
    }

    @Override
    public LoopLoad getLoad() {
      return delegate.getLoad();
    }
  }
}
