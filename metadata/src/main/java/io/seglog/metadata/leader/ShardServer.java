package io.seglog.metadata.leader;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.seglog.membership.Membership;
import io.seglog.membership.Placement;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.TransactionResolver;
import io.seglog.metadata.hosting.ShardApplication;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.register.RegisterClient;
import io.seglog.metadata.state.Reply;
import io.seglog.metadata.state.ShardSnapshots;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Creates the broker's shard replicas, and dispatches shard requests to them. */
public final class ShardServer implements ShardApplication.Factory<List<Result<Reply>>> {
  private final ShardContext context;
  private final Map<Integer, HostedShard> shardsById = new TreeMap<>();
  private @Nullable RegisterClient registers;
  private @Nullable MetadataService router;
  private @Nullable ShardMap shardMap;
  private @Nullable TransactionResolver transactions;

  public ShardServer(RpcNode rpc, Membership membership, Placement placement, Settings settings) {
    MemoryTree memory = rpc.getEnvironment().memory();
    context =
        new ShardContext(
            rpc,
            membership,
            placement,
            settings,
            new ShardCapacity(settings, memory, shardsById.values(), () -> 0),
            () -> requireNonNull(registers),
            () -> requireNonNull(transactions),
            () -> requireNonNull(router),
            () -> requireNonNull(shardMap).listShards());
    rpc.registerMethod(Operations.SHARD_REQUEST, this::dispatchRequest);
    rpc.registerMethod(
        Operations.READ_REPLICA_TOPIC,
        call -> call.sendResult(readReplicaTopic(call.getRequest())));
    memory.addSource(MemoryKind.SHARD_STATE, this::estimateTotalStateBytes);
    memory.addSource(
        MemoryKind.HISTORIES,
        () -> shardsById.values().stream().mapToLong(HostedShard::getHistoryBytes).sum());
    // Snapshots are encoded one at a time. Encoding shrinks topics, but hardly the ranges'
    // contents and the registers.
    memory.addSource(
        MemoryKind.SNAPSHOT_RESERVE,
        () ->
            shardsById.values().stream()
                .mapToLong(HostedShard::estimateSnapshotBytes)
                .max()
                .orElse(0));
    rpc.getEnvironment()
        .metrics()
        .registerGauge(
            "shard_full_leaders",
            "Shards led by this broker that refuse segments or seals for lack of memory.",
            () -> shardsById.values().stream().filter(HostedShard::isFullLeader).count());
    rpc.getEnvironment()
        .metrics()
        .registerGauge(
            "shard_max_register_bytes",
            "Estimated heap of the registers, such as transactional ids, in the hosted shard with"
                + " the most.",
            () ->
                shardsById.values().stream()
                    .mapToLong(HostedShard::getRegisterBytes)
                    .max()
                    .orElse(0));
    // The data loops add the segments for which a replica is alive.
    rpc.getEnvironment()
        .metrics()
        .registerGauge(
            "replication_blocked_recoveries",
            "Segments whose recovery waits for a replica or an operator.",
            () ->
                shardsById.values().stream().mapToLong(HostedShard::getBlockedRecoveryCount).sum());
    rpc.getEnvironment()
        .metrics()
        .registerGauge(
            "repair_degraded_sets",
            "Replica sets without three healthy copies, in the last full scan of each led shard.",
            () -> shardsById.values().stream().mapToLong(HostedShard::getDegradedSetCount).sum());
    membership.addConfirmedChangeListener(
        context.getEventLoop(),
        () -> List.copyOf(shardsById.values()).forEach(HostedShard::onMemberChange));
  }

  /** Gives the leaders their proposer. Call it in the task that creates this server. */
  public void setRegisterClient(RegisterClient client) {
    registers = client;
  }

  /** Lets the leaders count capped prefixes. Call it in the task that creates this server. */
  public void setRouter(MetadataService router, ShardMap shardMap) {
    this.router = router;
    this.shardMap = shardMap;
  }

  /** Lets the leaders resolve pending offsets. Call it in the task that creates this server. */
  public void setTransactionResolver(TransactionResolver resolver) {
    transactions = resolver;
  }

  @Override
  public ShardApplication<List<Result<Reply>>> createApplication(
      ShardGroup<List<Result<Reply>>> group) {
    int shardId = group.getShardInfo().getShardId();
    var shard =
        new HostedShard(context, group, closedShard -> shardsById.remove(shardId, closedShard));
    shardsById.put(shardId, shard);
    return shard;
  }

  @Override
  public ShardApplication.Restorer decodeSnapshot(int shardId, List<ByteString> chunks) {
    return HostedShard.createRestorer(ShardSnapshots.decodeState(shardId, chunks));
  }

  @Override
  public long computeLogBudgetBytes() {
    return context.capacity().computeLogBudgetBytes(estimateTotalStateBytes());
  }

  private long estimateTotalStateBytes() {
    return shardsById.values().stream().mapToLong(HostedShard::estimateStateBytes).sum();
  }

  /** Returns the topics in the local replica of a shard, without confirming that it is current. */
  public Optional<TopicTable> findReplicaTopics(int shardId) {
    return Optional.ofNullable(shardsById.get(shardId)).map(HostedShard::getTopics);
  }

  /** Returns the applied states of the led shards, by shard id. They must not be changed. */
  public Map<Integer, ShardState> collectLedStates() {
    var statesByShardId = new TreeMap<Integer, ShardState>();
    shardsById.forEach((shardId, shard) -> {
      if (shard.isLeader()) {
        statesByShardId.put(shardId, shard.getState());
      }
    });
    return statesByShardId;
  }

  /** Returns the heap of the applied state of a shard's local replica, or 0 if there is none. */
  public long estimateStateBytes(int shardId) {
    HostedShard shard = shardsById.get(shardId);
    return shard == null ? 0 : shard.estimateStateBytes();
  }

  /**
   * Returns whether the shard has a local replica that knows a leader, and so receives its entries.
   */
  public boolean hasCurrentReplica(int shardId) {
    HostedShard shard = shardsById.get(shardId);
    return shard != null && shard.hasLeader();
  }

  /** Returns whether the applied state of a shard's local replica has {@code intervalEpoch}. */
  public boolean hasInterval(int shardId, int intervalEpoch) {
    HostedShard shard = shardsById.get(shardId);
    return shard != null && shard.getShardInfo().getIntervalEpoch() == intervalEpoch;
  }

  /** Returns whether the local replica leads the shard, and so has applied all earlier terms. */
  public boolean isShardLeader(int shardId) {
    HostedShard shard = shardsById.get(shardId);
    return shard != null && shard.isLeader();
  }

  private void dispatchRequest(RpcCall<ShardRequest, ShardResponse> call) {
    HostedShard shard = shardsById.get(call.getRequest().getShardId());
    if (shard == null) {
      call.sendFailure(ShardLeader.NOT_LEADER);
    } else {
      shard.handleRequest(call);
    }
  }

  private Result<TopicInfo> readReplicaTopic(LookupTopic lookup) {
    int nameHash = TopicNames.hashName(lookup.getName());
    return shardsById.values().stream()
        .filter(shard -> shard.ownsHash(nameHash))
        .findFirst()
        .map(shard -> shard.readAppliedTopic(lookup))
        .orElseGet(() -> Result.ofFailure(ShardLeader.NOT_LEADER));
  }
}
