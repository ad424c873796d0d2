package io.seglog.metadata.hosting;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.bootstrap.InitializationUpgrade;
import io.seglog.metadata.hosting.bootstrap.PlanAcceptor;
import io.seglog.metadata.hosting.bootstrap.PlanCoordinator;
import io.seglog.metadata.hosting.placement.LedShard;
import io.seglog.metadata.hosting.placement.ShardSupervisor;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.raft.DescribeShardReplicasResponse;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import io.seglog.raft.Configurations;
import io.seglog.raft.Leader;
import io.seglog.raft.RaftTimeouts;
import io.seglog.runtime.Environment;
import io.seglog.runtime.Host;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.rpc.RpcNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Runs all shard replicas of one broker, with one timer, two workers, one journal and one outgoing
 * connection per peer. Serves INITIALIZE_CLUSTER and DESCRIBE_SHARD_REPLICAS.
 */
public final class ShardHost {
  static final int SUPERVISION_TICKS = 5;
  private static final int HANDOVER_TIMEOUT_TICKS = 20;

  private record Handover(long deadlineTick, Consumer<Result<Empty>> callback) {}

  private final ReplicaTable replicas;
  private final HostingContext context;
  private final ShardSupervisor supervisor;
  private final GenerationInstaller installer;
  private final ShardSplitter splitter;
  private final InitializationUpgrade upgrade;
  private final Deque<Handover> handovers = new ArrayDeque<>();
  private long tick;
  private boolean stopping;
  private volatile int ledShardCount;
  private volatile long logBytes;

  private ShardHost(ReplicaTable replicas, Initialization initialization, Settings settings) {
    this.replicas = replicas;
    context = replicas.getContext();
    installer = new GenerationInstaller(replicas);
    Environment environment = context.environment();
    long tickNanos =
        settings.getValue(HostingSettings.ELECTION_TIMEOUT) / RaftTimeouts.ELECTION_TICKS;
    supervisor =
        new ShardSupervisor(
            context.membership(),
            context.shardMap(),
            environment.random(),
            Math.ceilDiv(settings.getValue(HostingSettings.REPLACEMENT_DELAY), tickNanos),
            Math.ceilDiv(settings.getValue(HostingSettings.REBALANCE_INTERVAL), tickNanos));
    splitter = new ShardSplitter(context, settings, tickNanos);
    upgrade = new InitializationUpgrade(initialization, context.shardMap(), environment.random());
    environment.eventLoop().scheduleRepeating(tickNanos, this::onTick);
    Metrics metrics = environment.metrics();
    metrics.registerGauge(
        "shard_replicas", "Shard replicas on this broker.", replicas.getReplicas()::size);
    metrics.registerGauge("shard_leaders", "Shards that this broker leads.", () -> ledShardCount);
    environment.memory().addSource(MemoryKind.SHARD_LOGS, () -> logBytes);
  }

  /**
   * Reads the stored replicas, which blocks, and starts them. Call it on the control loop, whose
   * node is {@code rpcNode}.
   */
  public static ShardHost start(
      Host host,
      RpcNode rpcNode,
      Disk disk,
      Settings settings,
      Membership membership,
      ShardMap shardMap,
      ShardApplication.Factory<?> applicationFactory)
      throws IOException {
    var replicas =
        new ReplicaTable(
            rpcNode,
            host,
            disk,
            settings.getValue(HostingSettings.MIN_COMPACTION_BYTES),
            membership,
            shardMap,
            applicationFactory);
    replicas.recoverReplicas();
    var shardHost = new ShardHost(replicas, rpcNode.getInitialization(), settings);
    shardHost.registerHandlers(rpcNode, disk);
    return shardHost;
  }

  /**
   * Transfers the leadership of every shard, and avoids it from now on. The replicas keep voting.
   * Fails with {@code TIMEOUT} if a shard has found no successor after 20 ticks (2 s by default).
   */
  public void handOverLeadership(Consumer<Result<Empty>> callback) {
    stopping = true;
    handovers.add(new Handover(tick + HANDOVER_TIMEOUT_TICKS, callback));
    replicas
        .getReplicas()
        .forEach(replica -> replica.updateNode(node -> node.setLowPriority(true)));
    supervisor.transferAllLeadership(listLedShards());
  }

  /**
   * Returns whether every replica has recovered since this broker started. Until then, this broker
   * counts toward no majority, so a rolling restart must not stop the next one.
   */
  public boolean isCaughtUp() {
    return !hasStorageFailed()
        && replicas.getReplicas().stream()
            .map(ShardReplica::getNode)
            .filter(node -> Configurations.isVoter(node.getConfiguration(), context.localId()))
            .allMatch(node -> node.getRecoveryState() == RecoveryState.RECOVERED);
  }

  /** Returns whether an I/O error on the Raft files has stopped every replica until a restart. */
  public boolean hasStorageFailed() {
    return context.store().hasFailed();
  }

  /** A replica that an I/O error has stopped never learns of its removal, so the map decides. */
  public int countMemberships() {
    int brokerId = context.localId().getBrokerId();
    return (int)
        replicas.getReplicas().stream()
            .map(replica -> context.shardMap().findShard(replica.getShardId()))
            .filter(shard ->
                !hasStorageFailed() || shard == null || shard.getVoterIdsList().contains(brokerId))
            .count();
  }

  /** Returns false after an I/O error on the Raft files, and while a write to them is stalled. */
  public boolean isStorageHealthy() {
    return context.store().isHealthy();
  }

  /** Returns the status of each local replica, in shard id order. */
  public List<ShardReplicaStatus> describeReplicas() {
    return replicas.getReplicas().stream().map(ReplicaStatuses::describeReplica).toList();
  }

  public GenerationInstaller getInstaller() {
    return installer;
  }

  /** Returns the end of the log of a running local replica. */
  public Optional<LogPosition> findLastPosition(int shardId) {
    return findRunningReplica(shardId).map(replica -> replica.getNode().getLastPosition());
  }

  public Optional<CapturedLog> captureLog(int shardId) {
    return findRunningReplica(shardId).map(ShardReplica::captureLog);
  }

  /** Fails unless this broker leads the shard. {@code callback} may run inline. */
  public void captureState(int shardId, Consumer<Result<CapturedState>> callback) {
    findRunningReplica(shardId)
        .ifPresentOrElse(
            replica -> replica.captureState(callback),
            () ->
                callback.accept(
                    Result.ofFailure(
                        ErrorCode.NOT_LEADER,
                        "broker %d has no replica of shard %d"
                            .formatted(context.localId().getBrokerId(), shardId))));
  }

  /** Returns the heap of the log of a shard's running replica, or 0 if there is none. */
  public long getLogSizeBytes(int shardId) {
    return findRunningReplica(shardId)
        .map(replica -> replica.getNode().getLogSizeBytes())
        .orElse(0L);
  }

  private Optional<ShardReplica<?>> findRunningReplica(int shardId) {
    return replicas.getReplicas().stream()
        .filter(replica -> replica.getShardId() == shardId && replica.findStopReason() == null)
        .<ShardReplica<?>>map(replica -> replica)
        .findFirst();
  }

  private void registerHandlers(RpcNode rpcNode, Disk disk) throws IOException {
    var acceptor =
        new PlanAcceptor(
            context.localId().getStorageId(),
            rpcNode.getInitialization(),
            disk,
            context.store(),
            context.shardMap(),
            replicas::executePlan);
    var coordinator = new PlanCoordinator(rpcNode, context.membership(), context.shardMap());
    rpcNode.registerMessage(MessageType.SHARD_MESSAGES, replicas::handleFrame);
    rpcNode.registerMethod(PlanAcceptor.METHOD, acceptor::handleRequest);
    rpcNode.registerMethod(ClientMethods.INITIALIZE_CLUSTER, coordinator::handleRequest);
    rpcNode.registerMethod(
        ClientMethods.DESCRIBE_SHARD_REPLICAS,
        call ->
            call.sendResponse(
                DescribeShardReplicasResponse.newBuilder()
                    .addAllReplicas(describeReplicas())
                    .build()));
  }

  /** The tick makes every replica flush afterwards, which also covers the supervisor's changes. */
  private void onTick() {
    tick++;
    Member local = context.membership().getLocalMember();
    boolean lowPriority =
        stopping
            || local.isDegraded()
            || !isStorageHealthy()
            || local.state() != BrokerState.ACTIVE;
    replicas.onTick(tick, lowPriority);
    logBytes = replicas.getReplicas().stream().mapToLong(ShardReplica::getLogSizeBytes).sum();
    if (tick % SUPERVISION_TICKS == 0) {
      List<LedShard> ledShards = listLedShards();
      ledShardCount = ledShards.size();
      if (lowPriority) {
        supervisor.transferAllLeadership(ledShards);
      }

      supervisor.superviseShards(ledShards, tick);
      upgrade.runStep(ledShards);
      splitter.superviseSplits(replicas.getReplicas(), tick);
    }
    completeHandovers();
  }

  private void completeHandovers() {
    while (!handovers.isEmpty()) {
      List<Integer> ledShardIds = listLedShards().stream().map(LedShard::shardId).toList();
      if (ledShardIds.isEmpty()) {
        handovers.remove().callback().accept(Result.DONE);
      } else if (tick >= handovers.element().deadlineTick()) {
        String message = "no in-sync voter took over the leadership of shards " + ledShardIds;
        handovers.remove().callback().accept(Result.ofFailure(ErrorCode.TIMEOUT, message));
      } else {
        return;
      }
    }
  }

  private List<LedShard> listLedShards() {
    List<LedShard> shards = new ArrayList<>();
    for (ShardReplica<?> replica : replicas.getReplicas()) {
      Leader leader = replica.getNode().findReadyLeader();
      if (leader != null) {
        shards.add(
            new LedShard(replica.getShardId(), replica.getNode().getConfiguration(), leader));
      }
    }
    return shards;
  }
}
