package io.seglog.simulation.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;

/**
 * Whole simulated brokers, by default in three data centers, and a client of topics that have one
 * range.
 */
public final class ClusterFixture {
  public static final String TOPIC = "events";
  static final int RECORD_BYTES = 4096;
  static final int ALL_REPLICAS_COMPLETE = 0b111;

  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  public final Simulator simulator = new Simulator(Long.getLong("simulation.seed", 1));
  public final SimulatedCluster cluster;
  public final ClientContext client;
  public final AdminCore admin;
  final List<Failure> appendFailures = new ArrayList<>();

  private final ProducerCore producer;
  private final Map<String, NavigableMap<Long, Long>> recordIdsByTopic = new HashMap<>();
  private long sentCount;
  private long completedCount;

  /** {@code overrides} changes settings whose defaults here suit a few MiB of data. */
  public ClusterFixture(int brokerCount, int shardCount, UnaryOperator<Settings> overrides) {
    this(brokerCount, 3, shardCount, overrides);
  }

  ClusterFixture(
      int brokerCount, int datacenterCount, int shardCount, UnaryOperator<Settings> overrides) {
    Settings settings =
        Settings.DEFAULTS
            .withValue(StorageSettings.CACHE_BYTES, "256KiB")
            .withValue(StorageSettings.FILE_BYTES, "128KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB");
    cluster =
        new SimulatedCluster(
            simulator,
            new ClusterProfile(
                brokerCount, datacenterCount, 2, shardCount, overrides.apply(settings)));
    for (int i = 0; i < brokerCount; i++) {
      cluster.addBroker();
    }
    cluster.getOperator().initializeCluster();
    client = cluster.addClient(Duration.ofSeconds(10));
    admin = new AdminCore(client);
    producer =
        new ProducerCore(
            client,
            ProducerConfig.DEFAULT
                .withBatchBytes(16 << 10)
                .withDeliveryTimeout(Duration.ofSeconds(20)));
    awaitHealth();
  }

  public ClusterFixture(int brokerCount, UnaryOperator<Settings> overrides) {
    this(brokerCount, 1, overrides);
    createTopic(TOPIC);
  }

  /** Appends to a segment whose replicas can all fail without costing the shard its quorum. */
  public static ClusterFixture createWithFewVotingReplicas(int recordCount) {
    return createWithVotingReplicas(recordCount, count -> count <= 1);
  }

  /** Appends to a segment for whose number of replicas on voters {@code countFilter} holds. */
  static ClusterFixture createWithVotingReplicas(int recordCount, LongPredicate countFilter) {
    for (int brokerCount = 9; ; brokerCount++) {
      var fixture = new ClusterFixture(brokerCount, settings -> settings);
      fixture.appendRecords(recordCount);
      List<Integer> voterIds = fixture.getShard(0).getVoterIdsList();
      if (countFilter.test(
          fixture.listActiveReplicas().stream()
              .filter(broker -> voterIds.contains(broker.getId()))
              .count())) {
        return fixture;
      }
    }
  }

  public TopicInfo createTopic(String name) {
    return requireSuccess(
        callback -> admin.createTopic(name, 1, Map.of("segment.bytes", "65536"), callback));
  }

  public <T> T requireSuccess(Consumer<Consumer<Result<T>>> operation) {
    Result<T> result = simulator.awaitResult(operation);
    assertThat(result).matches(Result::isSuccess);
    return result.getValue();
  }

  void sendRecord(String topic) {
    sendRecord(producer, topic);
  }

  void sendRecord(ProducerCore sender, String topic) {
    sendRecord(sender, topic, createValue(sentCount));
  }

  void sendRecord(ProducerCore sender, String topic, byte[] value) {
    long recordId = sentCount++;
    sender.send(
        ProducerRecord.of(topic, value),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            completedCount++;
            assertThat(getRecordIds(topic).put(offset, recordId))
                .as("earlier record at offset=%d", offset)
                .isNull();
          }

          @Override
          public void onFailed(Failure failure) {
            completedCount++;
            appendFailures.add(failure);
          }
        });
  }

  public void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      sendRecord(TOPIC);
    }
    awaitAppends();
    assertThat(appendFailures).isEmpty();
  }

  long countPendingAppends() {
    return sentCount - completedCount;
  }

  boolean areAppendsComplete() {
    return completedCount == sentCount;
  }

  void awaitAppends() {
    simulator.runUntil(this::areAppendsComplete, TIMEOUT);
  }

  /** Returns the ids of the acknowledged records by offset. */
  public NavigableMap<Long, Long> getRecordIds(String topic) {
    return recordIdsByTopic.computeIfAbsent(topic, _ -> new TreeMap<>());
  }

  /** Starts a consumer at offset 0 that verifies each value and puts its id in {@code readIds}. */
  ConsumerCore startConsumer(String topic, ConsumerConfig config, Map<Long, Long> readIds) {
    return startConsumer(client, topic, config, readIds);
  }

  public static ConsumerCore startConsumer(
      ClientContext client, String topic, ConsumerConfig config, Map<Long, Long> readIds) {
    var consumer =
        new ConsumerCore(
            client,
            config,
            new RecordHandler() {
              @Override
              public void onRecord(TopicRange range, RecordCursor record) {
                byte[] value = requireNonNull(record.copyValue());
                long recordId = ByteBuffer.wrap(value).getLong();
                assertThat(value).isEqualTo(createValue(recordId));
                readIds.put(record.getOffset(), recordId);
              }

              @Override
              public void onFailure(TopicRange range, Failure failure) {
                throw new AssertionError("reading " + range + " failed with " + failure);
              }
            });
    consumer.assign(new TopicRange(topic, 0), StartPosition.ofOffset(0));
    return consumer;
  }

  /** Requires a new consumer to read exactly the acknowledged records. */
  public void verifyRecords(String topic) {
    Map<Long, Long> readIds = new TreeMap<>();
    ConsumerCore consumer = startConsumer(topic, ConsumerConfig.DEFAULT, readIds);
    simulator.runUntil(() -> readIds.size() >= getRecordIds(topic).size(), TIMEOUT);
    consumer.close();
    assertThat(readIds).isEqualTo(getRecordIds(topic));
  }

  List<SegmentInfo> listSegments() {
    return this.<TopicDescription>requireSuccess(callback -> admin.describeTopic(TOPIC, callback))
        .ranges()
        .getFirst()
        .segments();
  }

  List<SegmentInfo> listSealedSegments(SimulatedBroker holder) {
    return listSegments().stream()
        .filter(segment -> segment.hasEndOffset() && listReplicas(segment).contains(holder))
        .toList();
  }

  List<SimulatedBroker> listReplicas(SegmentInfo segment) {
    return segment.getReplicasList().stream()
        .flatMap(replica -> cluster.findBroker(replica.getBrokerId()).stream())
        .toList();
  }

  /** Returns the replicas of the newest segment, with its leader first. */
  List<SimulatedBroker> listActiveReplicas() {
    return listReplicas(listSegments().getLast());
  }

  /** Sends Kafka's OffsetForLeaderEpoch for {@link #TOPIC} on a new connection. */
  EpochEndOffset findEpochEnd(SimulatedBroker broker, int epoch) {
    var topic = new OffsetForLeaderTopic().setTopic(TOPIC);
    topic.partitions().add(new OffsetForLeaderPartition().setLeaderEpoch(epoch));
    var request = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
    request.topics().add(topic);
    var kafkaClient =
        new SimulatedKafkaClient(
            cluster, client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
    var response = (OffsetForLeaderEpochResponseData) kafkaClient.callApi(request, 4);
    return response.topics().find(TOPIC).partitions().getFirst();
  }

  public ShardInfo getShard(int shardId) {
    return this.<DescribeClusterResponse>requireSuccess(admin::describeCluster).getShards(shardId);
  }

  public ClusterHealth getHealth() {
    return requireSuccess(admin::getClusterHealth);
  }

  /** Waits until the cluster has all copies and no problem, and any one broker is safe to stop. */
  public void awaitHealth() {
    waitUntil(() -> cluster.getBrokers().stream().allMatch(SimulatedBroker::isReady));
    waitUntil(() -> {
      cluster.getOperator().waitUntilHealthy();
      return getHealth().getCounts().getUnderReplicatedCount() == 0;
    });
  }

  /** Each client starts at a random broker, so together they try most orders of brokers. */
  void requireLookupsOfNewClients(int timeoutSeconds) {
    int clientCount = 60;
    List<Result<TopicInfo>> results = new ArrayList<>();
    for (int i = 0; i < clientCount; i++) {
      new AdminCore(cluster.addClient(TIMEOUT)).lookupTopic(TOPIC, results::add);
    }
    runSeconds(timeoutSeconds);
    assertThat(results).hasSize(clientCount).allMatch(Result::isSuccess);
  }

  void decommissionBroker(SimulatedBroker broker) {
    cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECOMMISSION);
    waitUntil(() -> !cluster.getBrokers().contains(broker));
  }

  void loseBrokers(List<SimulatedBroker> brokers) {
    for (SimulatedBroker broker : brokers) {
      cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECLARE_LOST);
      cluster.removeBroker(broker);
    }
  }

  /** Makes every broker list a member that only gossips, and kills it. */
  void addStoppedMember(int brokerId) throws IOException {
    Broker peer = cluster.getBrokers().getFirst().findInstance().orElseThrow();
    String clusterId = peer.context().settings().getValue(BrokerSettings.CLUSTER_ID);
    SimulatedMachine machine = simulator.addMachine("gossip-only");
    SimulatedProcess process = machine.startProcess();
    Environment environment = process.createEnvironment("control");
    var identity =
        BrokerIdentity.newBuilder().setBrokerId(brokerId).setStorageId(1).setIncarnation(1).build();
    BrokerInfo info =
        peer.context().info().toBuilder()
            .setBrokerId(brokerId)
            .setHost(machine.getHostName())
            .build();
    var rpc =
        new RpcNode(
            environment, Hello.newBuilder().setClusterId(clusterId).setBroker(identity).build());
    List<Address> seeds = List.of(Endpoint.ofControlLoop(peer.context().info()).address());
    new MembershipService(
            identity,
            info,
            clusterId,
            seeds,
            process,
            environment,
            rpc,
            machine.getDisk(),
            Settings.DEFAULTS)
        .startGossip(Endpoint.ofControlLoop(info).address(), (_, _) -> {});
    waitUntil(() ->
        cluster.getBrokers().stream()
            .allMatch(
                broker -> broker.findMembership().orElseThrow().findMember(brokerId) != null));
    machine.killProcess();
  }

  public void blockLink(SimulatedBroker source, SimulatedBroker destination) {
    simulator
        .getNetwork()
        .blockLink(source.getMachine().getHostName(), destination.getMachine().getHostName());
  }

  public static void setPaused(List<SimulatedBroker> brokers, boolean paused) {
    brokers.forEach(broker -> broker.getMachine().getProcess().setPaused(paused));
  }

  /** Polls {@code condition}, which may itself run the simulator. */
  public void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulator.getNanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulator.getNanoTime())
          .as(() -> "simulated time, with the health " + getHealth())
          .isLessThan(deadlineNanos);
      simulator.runFor(Duration.ofMillis(250));
    }
  }

  public void runSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  public long sumCounter(String name) {
    return requireNonNull(cluster.sumCounters().get(name), name);
  }

  public static long getMetric(SimulatedBroker broker, String name) {
    return broker.getMachine().getProcess().getMetrics().getValue(name);
  }

  private static byte[] createValue(long recordId) {
    var value = new byte[RECORD_BYTES];
    new SplittableRandom(recordId).nextBytes(value);
    return ByteBuffer.wrap(value).putLong(recordId).array();
  }

  /** Flips a bit in each copy of a record on the broker's disk. */
  static void damageRecord(SimulatedBroker broker, long recordId) throws IOException {
    damageRecord(broker, recordId, broker.getMachine().getDisk()::flipBit);
  }

  /**
   * Passes the path and position of each copy of a record on the broker's disk to {@code fault}.
   */
  static void damageRecord(SimulatedBroker broker, long recordId, ObjLongConsumer<String> fault)
      throws IOException {
    SimulatedDisk disk = broker.getMachine().getDisk();
    ByteBuf pattern = Unpooled.wrappedBuffer(createValue(recordId), Long.BYTES, 16);
    int damagedCount = 0;
    for (String path : disk.listFiles()) {
      int position;
      try (DiskFile file = disk.openFile(path)) {
        position = ByteBufUtil.indexOf(pattern, Unpooled.wrappedBuffer(readIntactBlocks(file)));
      }
      if (position >= 0) {
        fault.accept(path, position);
        damagedCount++;
      }
    }
    assertThat(damagedCount).isPositive();
  }

  /** Returns zeros for each block that a power loss has left unreadable. */
  private static byte[] readIntactBlocks(DiskFile file) throws IOException {
    var contents = new byte[(int) file.getSizeBytes()];
    for (int position = 0; position < contents.length; position += Disk.BLOCK_SIZE_BYTES) {
      int length = Math.min(Disk.BLOCK_SIZE_BYTES, contents.length - position);
      try {
        file.read(ByteBuffer.wrap(contents, position, length), position);
      } catch (IOException _) {
        // The broker cannot read this block either.
      }
    }
    return contents;
  }
}
