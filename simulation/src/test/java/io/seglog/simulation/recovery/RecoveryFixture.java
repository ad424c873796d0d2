package io.seglog.simulation.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.admin.TopicListing;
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
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.DescribeClusterResponse;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.compaction.CompactionSettings;
import io.seglog.replication.maintenance.MaintenanceSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.storage.StorageSettings;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A simulated cluster with one shard, its acknowledged records, and an operator who recovers it.
 */
final class RecoveryFixture {
  static final int SHARD_ID = 0;
  static final Map<String, String> SMALL_SEGMENTS = Map.of("segment.bytes", "8192");
  static final Map<String, String> COMPACTED_SEGMENTS =
      Map.of(
          "segment.bytes", "8192", "cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0");

  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int RECORD_BYTES = 1024;

  record Position(RangeId rangeId, long offset) {}

  final Simulator simulator;
  final SimulatedCluster cluster;
  final AdminCore admin;
  final Map<Position, Long> acknowledgedIds = new LinkedHashMap<>();
  final List<Failure> appendFailures = new ArrayList<>();

  final ClientContext client;
  private final String clientHost;
  private ProducerCore producer;
  private long sentCount;

  RecoveryFixture(long seed, int brokerCount) {
    this(seed, brokerCount, Settings.DEFAULTS);
  }

  RecoveryFixture(long seed, int brokerCount, Settings baseSettings) {
    simulator = new Simulator(seed);
    Settings settings =
        baseSettings
            .withValue(StorageSettings.CACHE_BYTES, "256KiB")
            .withValue(StorageSettings.FILE_BYTES, "128KiB")
            .withValue(StorageSettings.RESERVED_BYTES, "8MiB")
            .withValue(CompactionSettings.PRODUCER_DELAY, "0s")
            .withValue(HostingSettings.MIN_COMPACTION_BYTES, "8KiB")
            .withValue(MaintenanceSettings.RECONCILE_INTERVAL, "20s")
            // Two silent voters are replaced after 90 s.
            .withValue(HostingSettings.REPLACEMENT_DELAY, "1350s");
    cluster = new SimulatedCluster(simulator, new ClusterProfile(brokerCount, 3, 2, 1, settings));
    IntStream.range(0, brokerCount).forEach(_ -> cluster.addBroker());
    cluster.getOperator().initializeCluster();
    client = cluster.addClient(Duration.ofSeconds(10));
    clientHost = cluster.getMachines().getLast().getHostName();
    admin = new AdminCore(client);
    producer = createProducer();
    awaitHealth();
  }

  <T> T requireSuccess(Consumer<Consumer<Result<T>>> operation) {
    Result<T> result = simulator.awaitResult(operation);
    assertThat(result).matches(Result::isSuccess);
    return result.getValue();
  }

  TopicInfo createTopic(String name, int rangeCount, Map<String, String> config) {
    return requireSuccess(callback -> admin.createTopic(name, rangeCount, config, callback));
  }

  TopicInfo alterTopic(String name, int rangeCount, Map<String, String> config) {
    return requireSuccess(
        callback -> admin.alterTopic(name, rangeCount, config, Set.of(), callback));
  }

  TopicDescription describeTopic(String name) {
    return requireSuccess(callback -> admin.describeTopic(name, callback));
  }

  List<TopicSummary> listTopics() {
    return this.<TopicListing>requireSuccess(callback -> admin.listTopics("", callback)).topics();
  }

  String getClientHost() {
    return clientHost;
  }

  ClusterHealth getHealth() {
    return requireSuccess(admin::getClusterHealth);
  }

  /** Sends a record whose value starts with its id, and fails the test if its offset is reused. */
  void sendRecord(String topic, int rangeIndex, long key) {
    long recordId = sentCount++;
    producer.send(
        ProducerRecord.of(
                topic,
                ByteBuffer.allocate(Long.BYTES).putLong(key).array(),
                ByteBuffer.allocate(RECORD_BYTES).putLong(recordId).array())
            .withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            assertThat(acknowledgedIds.put(new Position(rangeId, offset), recordId))
                .as("earlier record at offset=%d of rangeId=%s", offset, rangeId)
                .isNull();
          }

          @Override
          public void onFailed(Failure failure) {
            appendFailures.add(failure);
          }
        });
  }

  void awaitAppends() {
    simulator.runUntil(() -> acknowledgedIds.size() + appendFailures.size() == sentCount, TIMEOUT);
  }

  /** Appends {@code count} records with distinct keys to each range. */
  void appendRecords(String topic, int rangeCount, int count) {
    int failureCount = appendFailures.size();
    for (int index = 0; index < count * rangeCount; index++) {
      sendRecord(topic, index % rangeCount, sentCount);
    }
    awaitAppends();
    assertThat(appendFailures).hasSize(failureCount);
  }

  /** Replaces the producer, as an application does whose records were lost. */
  void restartProducer() {
    producer.close();
    producer = createProducer();
  }

  /** Returns the voters, with the leader first. */
  List<SimulatedBroker> listVoters() {
    ShardInfo shard = getShard();
    return shard.getVoterIdsList().stream()
        .sorted(Comparator.comparing(brokerId -> brokerId != shard.getLeaderId()))
        .map(brokerId -> cluster.findBroker(brokerId).orElseThrow())
        .toList();
  }

  List<SimulatedBroker> listMajority() {
    List<SimulatedBroker> voters = listVoters();
    return voters.subList(0, voters.size() / 2 + 1);
  }

  List<SimulatedBroker> listMinority() {
    List<SimulatedBroker> voters = listVoters();
    return voters.subList(voters.size() / 2 + 1, voters.size());
  }

  ShardInfo getShard() {
    return this.<DescribeClusterResponse>requireSuccess(admin::describeCluster).getShards(SHARD_ID);
  }

  /** Cuts a minority of the voters off, one at a time so that no segment loses two replicas. */
  void isolateMinority() {
    for (SimulatedBroker broker : listMinority()) {
      partitionBrokers(List.of(broker));
      runSeconds(10);
    }
  }

  /** Cuts {@code brokers} off from all other machines. */
  void partitionBrokers(List<SimulatedBroker> brokers) {
    List<String> hosts = brokers.stream().map(broker -> broker.getMachine().getHostName()).toList();
    simulator
        .getNetwork()
        .partitionHosts(
            hosts,
            cluster.getMachines().stream()
                .map(SimulatedMachine::getHostName)
                .filter(host -> !hosts.contains(host))
                .toList());
  }

  void destroyRaftFiles(List<SimulatedBroker> brokers) {
    RaftFileLoss.destroyRaftFiles(brokers);
  }

  /** Removes the stored names of topics, which the data directories of release 0.4 lack. */
  void deleteTopicLogs() {
    for (SimulatedBroker broker : cluster.getBrokers()) {
      SimulatedDisk disk = broker.getMachine().getDisk();
      try {
        for (String name : disk.listDirectory("")) {
          if (name.startsWith("topics-")) {
            disk.deleteFile(name);
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  Result<OperationResult> submitOperation(Operation.Builder operation) {
    Broker broker =
        listVoters().stream()
            .flatMap(member -> member.findInstance().stream())
            .findFirst()
            .orElseThrow();
    return simulator.awaitResult(callback ->
        broker
            .getEventLoop()
            .execute(() ->
                broker
                    .controlLoop()
                    .router()
                    .submitOperation(operation.build(), TIMEOUT.toNanos(), callback)));
  }

  List<SimulatedBroker> listOtherBrokers(List<SimulatedBroker> brokers) {
    return cluster.getBrokers().stream().filter(broker -> !brokers.contains(broker)).toList();
  }

  Result<RecoverShardResponse> requestRecovery(AdminCore sender, int knownGeneration) {
    return simulator.awaitResult(
        callback -> sender.recoverShard(SHARD_ID, knownGeneration, callback));
  }

  /** Polls until a generation after {@code knownGeneration} runs, and also after a refusal. */
  void startRecovery(
      AdminCore sender, int knownGeneration, Consumer<Result<RecoverShardResponse>> observer) {
    sender.recoverShard(
        SHARD_ID,
        knownGeneration,
        result -> {
          observer.accept(result);
          if (result.isFailure() || !result.getValue().hasGeneration()) {
            simulator.schedule(
                Duration.ofMillis(250), () -> startRecovery(sender, knownGeneration, observer));
          }
        });
  }

  ShardGeneration recoverShard() {
    var results = new ArrayList<Result<RecoverShardResponse>>();
    startRecovery(admin, getShard().getGeneration(), results::add);
    simulator.tryRunUntil(
        () -> !results.isEmpty() && isComplete(results.getLast()), Duration.ofMinutes(2));
    assertThat(results).last().matches(RecoveryFixture::isComplete);
    return results.getLast().getValue().getGeneration();
  }

  static boolean isComplete(Result<RecoverShardResponse> result) {
    return result.isSuccess() && result.getValue().hasGeneration();
  }

  void resumeCleanup(boolean deletesUnlisted) {
    var request =
        ResumeCleanup.newBuilder()
            .setShardId(SHARD_ID)
            .setGeneration(getShard().getGeneration())
            .setDeletesUnlistedReplicas(deletesUnlisted);
    this.<Empty>requireSuccess(callback -> admin.resumeShardCleanup(request.build(), callback));
  }

  Result<ManageBrokerResponse> declareLost(SimulatedBroker broker, boolean acceptsShardLoss) {
    var request =
        ManageBrokerRequest.newBuilder()
            .setBrokerId(broker.getId())
            .setAction(ManageBrokerRequest.Action.DECLARE_LOST)
            .setAcceptsShardLoss(acceptsShardLoss);
    return simulator.awaitResult(callback -> admin.manageBroker(request.build(), callback));
  }

  /** Accepts the loss only if the refusal says that the disk held a last copy. */
  void excludeDestroyedDisk(SimulatedBroker broker) {
    Result<ManageBrokerResponse> result = declareLost(broker, false);
    if (result.isFailure() && result.getFailure().getMessage().contains("last copy")) {
      declareLost(broker, true);
    }
  }

  /** Runs each unclean seal that the status advises, until it reports nothing as unavailable. */
  void followAdviceUntilAvailable() {
    Pattern advice = Pattern.compile("seal-unclean (\\S+) --range (\\d+)");
    runSeconds(20);
    for (int round = 0; round < 60; round++) {
      Result<ClusterHealth> health = simulator.awaitResult(admin::getClusterHealth);
      List<Problem> problems = health.isSuccess() ? health.getValue().getProblemsList() : List.of();
      if (health.isSuccess() && problems.stream().noneMatch(Problem::getUnavailable)) {
        break;
      }
      for (Problem problem : problems) {
        Matcher matcher = advice.matcher(problem.getRemedy());
        if (matcher.find()) {
          var range = new TopicRange(matcher.group(1), Integer.parseInt(matcher.group(2)));
          // The next round repeats a refused seal.
          var _ =
              simulator.<Result<Empty>>awaitResult(
                  callback -> admin.sealUncleanly(range, callback));
        }
      }
      runSeconds(3);
    }
  }

  void followAdviceUntilHealthy() {
    followAdviceUntilAvailable();
    try {
      awaitHealth();
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\n" + describeRanges(), e);
    }
  }

  void awaitHealth() {
    simulator.runUntil(
        () -> cluster.getBrokers().stream().allMatch(SimulatedBroker::isReady), TIMEOUT);
    cluster.getOperator().waitUntilHealthy();
  }

  /**
   * Returns the acknowledged positions that an original segment on a running one of {@code brokers}
   * holds.
   */
  Set<Position> findStoredPositions(List<SimulatedBroker> brokers) {
    Map<RangeId, List<StoredSegment>> replicasByRange =
        brokers.stream()
            .flatMap(broker -> broker.findInstance().stream())
            .flatMap(instance -> instance.dataLoops().stream())
            .flatMap(loop -> loop.context().store().listSegments().stream())
            .collect(Collectors.groupingBy(replica -> replica.getSegmentId().rangeId()));
    return acknowledgedIds.keySet().stream()
        .filter(position ->
            replicasByRange.getOrDefault(position.rangeId(), List.of()).stream()
                .anyMatch(replica ->
                    replica.getBaseOffset() <= position.offset()
                        && position.offset() < replica.getEndOffset()))
        .collect(Collectors.toSet());
  }

  /**
   * Reads every topic until it has the {@code expected} records. No record may be wrong or
   * repeated.
   */
  Map<Position, Long> verifyRecords(Set<Position> expected) {
    var readIds = new HashMap<Position, Long>();
    List<ConsumerCore> consumers = startConsumers(readIds);
    for (int second = 0;
        second < 60 && (second < 2 || !readIds.keySet().containsAll(expected));
        second++) {
      runSeconds(1);
    }
    consumers.forEach(ConsumerCore::close);
    assertThat(expected.stream().filter(position -> !readIds.containsKey(position)))
        .as("unread positions")
        .isEmpty();
    readIds.forEach((position, id) ->
        assertThat(acknowledgedIds.getOrDefault(position, id)).as("%s", position).isEqualTo(id));
    assertThat(readIds.values()).doesNotHaveDuplicates();
    return readIds;
  }

  /** Starts reading every topic from its beginning into {@code readIds}. */
  List<ConsumerCore> startConsumers(Map<Position, Long> readIds) {
    var consumers = new ArrayList<ConsumerCore>();
    for (TopicSummary topic : listTopics()) {
      var consumer =
          new ConsumerCore(
              client,
              ConsumerConfig.DEFAULT,
              createHandler(TopicId.fromKey(topic.getTopicId()), readIds));
      IntStream.range(0, topic.getRangeCount())
          .forEach(index ->
              consumer.assign(new TopicRange(topic.getName(), index), StartPosition.EARLIEST));
      consumers.add(consumer);
    }
    return consumers;
  }

  void verifyAllRecords() {
    assertThat(verifyRecords(acknowledgedIds.keySet())).hasSameSizeAs(acknowledgedIds);
  }

  void runSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  private String describeRanges() {
    return listTopics().stream()
        .flatMap(topic ->
            describeTopic(topic.getName()).ranges().stream()
                .map(range -> topic.getName() + " " + range))
        .map(text -> text.replaceAll("\\s+", " "))
        .collect(Collectors.joining("\n"));
  }

  private ProducerCore createProducer() {
    return new ProducerCore(
        client,
        ProducerConfig.DEFAULT
            .withBatchBytes(2 * RECORD_BYTES)
            .withDeliveryTimeout(Duration.ofMinutes(3)));
  }

  private static RecordHandler createHandler(TopicId topicId, Map<Position, Long> readIds) {
    return new RecordHandler() {
      @Override
      public void onRecord(TopicRange range, RecordCursor record) {
        readIds.put(
            new Position(topicId.getRangeId(range.index()), record.getOffset()),
            ByteBuffer.wrap(requireNonNull(record.copyValue())).getLong());
      }

      @Override
      public void onFailure(TopicRange range, Failure failure) {
        throw new AssertionError("reading " + range + " failed with " + failure);
      }
    };
  }
}
