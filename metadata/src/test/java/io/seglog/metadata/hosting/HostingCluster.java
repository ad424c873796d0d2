package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.RecoveryState;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A simulated cluster of {@link HostingBroker}s. */
final class HostingCluster {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  final Simulator simulator;
  final List<HostingBroker> brokers = new ArrayList<>();
  final List<Metrics> processMetrics = new ArrayList<>();
  final Settings settings =
      Settings.DEFAULTS
          .withValue(HostingSettings.MIN_COMPACTION_BYTES, "1KiB")
          .withValue(HostingSettings.REPLACEMENT_DELAY, "10s");

  private final RpcNode client;
  private final Map<Integer, List<String>> historiesByShard = new TreeMap<>();
  private int commandCount;

  /** Starts brokers, and waits until they know each other. */
  HostingCluster(long seed, int brokerCount) {
    simulator = new Simulator(seed);
    client = new RpcNode(simulator.createEnvironment("client"), Hello.getDefaultInstance());
    addBrokers(brokerCount);
    runUntil(() ->
        brokers.stream().allMatch(broker -> broker.membership.listMembers().size() == brokerCount));
  }

  static HostingCluster createInitialized(long seed, int brokerCount, int shardCount) {
    var cluster = new HostingCluster(seed, brokerCount);
    assertThat(cluster.initializeCluster(0, shardCount).isSuccess()).isTrue();
    cluster.awaitStableShards();
    return cluster;
  }

  void addBrokers(int count) {
    for (int index = 0; index < count; index++) {
      brokers.add(new HostingBroker(this, brokers.size()));
      brokers.getLast().startProcess();
    }
  }

  Stream<HostingBroker> streamActiveBrokers() {
    return brokers.stream().filter(HostingBroker::isActive);
  }

  List<String> getHistory(int shardId) {
    return historiesByShard.computeIfAbsent(shardId, _ -> new ArrayList<>());
  }

  /** Returns the sum of a metric over all processes, including the stopped ones. */
  long sumMetric(String name) {
    return processMetrics.stream().mapToLong(metrics -> metrics.getValue(name)).sum();
  }

  /** Evaluates {@code condition} every 10 ms of simulated time. */
  void runUntil(BooleanSupplier condition) {
    long startNanos = simulator.getNanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(getElapsedTime(startNanos))
          .withFailMessage(this::describeState)
          .isLessThan(PROGRESS_TIMEOUT);
      simulator.runFor(Duration.ofMillis(10));
    }
  }

  Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(simulator.getNanoTime() - startNanos);
  }

  void sendInitializeRequest(int brokerId, int shardCount, Consumer<Result<Empty>> callback) {
    client.call(
        Endpoint.ofControlLoop(HostingBroker.getAddress(brokerId)),
        ClientMethods.INITIALIZE_CLUSTER,
        InitializeClusterRequest.newBuilder().setShardCount(shardCount).build(),
        TimeUnit.SECONDS.toNanos(30),
        callback);
  }

  Result<Empty> initializeCluster(int brokerId, int shardCount) {
    return simulator.awaitResult(callback -> sendInitializeRequest(brokerId, shardCount, callback));
  }

  List<ShardInfo> listShards() {
    return streamActiveBrokers().findFirst().orElseThrow().membership.getShardMap().listShards();
  }

  /** Waits until each shard has a leader and an odd number of members, all recovered voters. */
  void awaitStableShards() {
    runUntil(() -> !listShards().isEmpty() && listShards().stream().allMatch(this::isStable));
  }

  Optional<HostingBroker> findLeader(int shardId) {
    return brokers.stream()
        .filter(broker -> broker.leadsShard(shardId))
        .max(Comparator.comparingLong(broker -> broker.getGroup(shardId).getShardInfo().getTerm()));
  }

  HostingBroker awaitLeader(int shardId) {
    runUntil(() -> findLeader(shardId).isPresent());
    return findLeader(shardId).orElseThrow();
  }

  List<HostingBroker> listFollowers(int shardId) {
    HostingBroker leader = awaitLeader(shardId);
    return leader.getGroup(shardId).getShardInfo().getVoterIdsList().stream()
        .filter(brokerId -> brokerId != leader.id)
        .map(brokers::get)
        .toList();
  }

  /** Proposes a unique command, and checks that a successful result is its index in the history. */
  void proposeCommand(HostingBroker broker, int shardId, Consumer<Result<Integer>> callback) {
    String command = "command-" + commandCount++;
    broker
        .getGroup(shardId)
        .proposeCommand(
            ByteString.copyFromUtf8(command),
            result -> {
              if (result.isSuccess()) {
                assertThat(getHistory(shardId).get(result.getValue())).isEqualTo(command);
              }
              callback.accept(result);
            });
  }

  Result<Integer> awaitProposal(HostingBroker broker, int shardId) {
    return simulator.awaitResult(callback -> proposeCommand(broker, shardId, callback));
  }

  /** Proposes commands one by one until {@code count} have succeeded. */
  void commitCommands(int shardId, int count) {
    for (int index = 0; index < count; index++) {
      runUntil(() -> awaitProposal(awaitLeader(shardId), shardId).isSuccess());
    }
  }

  /** Checks that each shard commits, and that all of its voters then have its whole history. */
  void assertConvergence() {
    for (ShardInfo shard : listShards()) {
      int shardId = shard.getShardId();
      commitCommands(shardId, 1);
      runUntil(() ->
          listFollowers(shardId).stream()
              .map(follower -> follower.applicationsByShard.get(shardId))
              .allMatch(
                  replica -> replica != null && replica.commands.equals(getHistory(shardId))));
    }
    assertThat(sumMetric("shard_replica_failures")).isZero();
  }

  private boolean isStable(ShardInfo shard) {
    HostingBroker leader = brokers.get(shard.getLeaderId());
    return leader.leadsShard(shard.getShardId())
        && leader
            .getGroup(shard.getShardId())
            .getShardInfo()
            .getVoterIdsList()
            .equals(shard.getVoterIdsList())
        && shard.getVoterIdsCount() % 2 == 1
        && leader.shardHost.describeReplicas().stream()
            .filter(status -> status.getShardId() == shard.getShardId())
            .flatMap(status -> status.getMembersList().stream())
            .allMatch(member ->
                member.getVoter()
                    && member.getReachable()
                    && !member.getLost()
                    && member.getRecoveryState() == RecoveryState.RECOVERED
                    && brokers.get(member.getMember().getBrokerId()).shardHost.isCaughtUp());
  }

  private String describeState() {
    return streamActiveBrokers()
        .flatMap(broker ->
            broker.shardHost.describeReplicas().stream()
                .map(status ->
                    "broker %d: %s"
                        .formatted(broker.id, status.toString().replaceAll("\\s+", " "))))
        .collect(Collectors.joining("\n", "no progress within " + PROGRESS_TIMEOUT + "\n", ""));
  }
}
