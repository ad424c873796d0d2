package io.seglog.metadata;

import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.InitializeClusterRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.Seal;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An initialized, simulated cluster whose shard members and leaders move only on a failure. */
public final class MetadataCluster {
  public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  public final Simulator simulator;
  public final List<TestBroker> brokers = new ArrayList<>();

  private final Settings settings;
  private final RpcNode client;

  public MetadataCluster(int brokerCount, int shardCount) {
    this(1, brokerCount, shardCount, Settings.DEFAULTS);
  }

  public MetadataCluster(long seed, int brokerCount, int shardCount, Settings overrides) {
    simulator = new Simulator(seed);
    settings =
        overrides
            .withValue(HostingSettings.REBALANCE_INTERVAL, "1d")
            .withValue(HostingSettings.REPLACEMENT_DELAY, "1d");
    client = new RpcNode(simulator.createEnvironment("client"), Hello.getDefaultInstance());
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      brokers.add(new TestBroker(brokerId, simulator.addMachine("b" + brokerId), settings));
    }
    runForSeconds(3);
    var request =
        InitializeClusterRequest.newBuilder()
            .setShardCount(shardCount)
            .setMinBrokerCount(brokerCount);
    assertThat(callBroker(brokers.getFirst(), ClientMethods.INITIALIZE_CLUSTER, request.build()))
        .matches(Result::isSuccess);
    runForSeconds(5);
  }

  public void runForSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  /** Calls {@code broker} as a client. */
  public <Q extends MessageLite, R extends MessageLite> Result<R> callBroker(
      TestBroker broker, RpcMethod<Q, R> method, Q request) {
    return simulator.awaitResult(callback ->
        client.call(Endpoint.ofControlLoop(broker.info), method, request, TIMEOUT_NANOS, callback));
  }

  public Result<OperationResult> executeOperation(TestBroker broker, Operation operation) {
    return simulator.awaitResult(
        callback -> broker.dataLoopService.submitOperation(operation, TIMEOUT_NANOS, callback));
  }

  public Result<OperationResult> executeOperation(Operation operation) {
    return executeOperation(listRunningBrokers().getFirst(), operation);
  }

  public Operation generateCreate(String name, int rangeCount, String... config) {
    long nowMillis = client.getEnvironment().clock().getEpochMillis();
    return buildCreate(
        name, TopicId.generate(name, simulator.getRandom()), rangeCount, nowMillis, config);
  }

  public TopicId createTopic(String name, int rangeCount, String... config) {
    return TopicId.fromKey(
        executeOperation(generateCreate(name, rangeCount, config))
            .getValue()
            .getTopic()
            .getTopicId());
  }

  public Result<OperationResult> alterTopic(TopicId topicId, long requestId, String... config) {
    Operation.Builder alter = TestOperations.buildAlter(topicId, requestId, 0, config).toBuilder();
    alter
        .getAlterTopicBuilder()
        .setIssuedAtMillis(client.getEnvironment().clock().getEpochMillis());
    return executeOperation(alter.build());
  }

  public Result<TopicInfo> lookUpTopic(String name) {
    return executeOperation(Operations.createLookup(name)).map(OperationResult::getTopic);
  }

  public Result<RangeState> rollRange(
      RangeId rangeId, int expectedEpoch, @Nullable Seal seal, List<TestBroker> successor) {
    List<BrokerIdentity> replicas = successor.stream().map(broker -> broker.identity).toList();
    return executeOperation(buildSealAndOpen(rangeId, expectedEpoch, seal, replicas))
        .map(OperationResult::getRange);
  }

  public List<TestBroker> listRunningBrokers() {
    return brokers.stream()
        .filter(
            broker -> broker.machine.isProcessRunning() && !broker.machine.getProcess().isPaused())
        .toList();
  }

  public List<ShardInfo> listShards() {
    return listRunningBrokers().getFirst().membership.getShardMap().listShards();
  }

  /** Returns the leader of shard 0. */
  public TestBroker getShardLeader() {
    return brokers.get(listShards().getFirst().getLeaderId());
  }

  /** Returns the running brokers that do not lead shard 0. */
  public List<TestBroker> listNonLeaders() {
    return listRunningBrokers().stream()
        .filter(broker -> !broker.equals(getShardLeader()))
        .toList();
  }

  public void restartBroker(TestBroker broker) {
    broker.machine.killProcess();
    brokers.set(
        broker.getBrokerId(), new TestBroker(broker.getBrokerId(), broker.machine, settings));
  }

  public long sumMetric(String name) {
    return brokers.stream().mapToLong(broker -> broker.environment.metrics().getValue(name)).sum();
  }
}
