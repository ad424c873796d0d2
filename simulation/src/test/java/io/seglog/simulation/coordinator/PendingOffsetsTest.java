package io.seglog.simulation.coordinator;

import static io.seglog.simulation.coordinator.TransactionCluster.GROUP;
import static io.seglog.simulation.coordinator.WireProducer.startProducer;
import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupSummary;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.coordinator.WireProducer.Protocol;
import io.seglog.simulation.register.RegisterCluster;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each path that uses a group's offsets also sees those of its transactions. */
class PendingOffsetsTest {
  private static final String TOPIC = "input";

  private TransactionCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsPendingOffsetAboveInitialOne(boolean commits) {
    WireProducer producer = startCluster(3, Settings.DEFAULTS);
    assertThat(producer.sendOffset(TOPIC, 100)).isEqualTo(NONE);
    var request = GroupCommitRequest.newBuilder().setGroup(GROUP);
    request.addTopicsBuilder().setTopic(TOPIC).addInitialOffsetsBuilder().setOffset(0);
    assertThat(callAdmin(GroupMethods.COMMIT_OFFSETS, request.build()).isSuccess()).isTrue();

    assertThat(producer.endTransaction(commits)).isEqualTo(NONE);

    assertThat(cluster.fetchOffset(TOPIC, true)).contains(commits ? 100L : 0L);
  }

  @Test
  void fetchOfAllTopicsHasFirstCommit() {
    commitTransaction(startCluster(3, Settings.DEFAULTS), 100);

    var request = new OffsetFetchRequestData().setGroupId(GROUP).setTopics(null);
    var response = (OffsetFetchResponseData) cluster.callOnce(cluster.drawBroker(), request, 7);

    assertThat(response.topics())
        .flatMap(topic -> topic.partitions())
        .map(partition -> partition.committedOffset())
        .containsExactly(100L);
  }

  @Test
  void listsAndDeletesGroupAfterFirstCommit() {
    commitTransaction(startCluster(3, Settings.DEFAULTS), 100);

    assertThat(
            callAdmin(GroupMethods.LIST_GROUPS, Empty.getDefaultInstance())
                .getValue()
                .getGroupsList())
        .map(GroupSummary::getGroup)
        .containsExactly(GROUP);
    assertThat(callAdmin(GroupMethods.DELETE_GROUP, GroupName.newBuilder().setGroup(GROUP).build()))
        .matches(Result::isSuccess);
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(-1L);
  }

  /**
   * Some of the delays start the handover between the fetch's read of the outcome and its write.
   */
  @Test
  void fetchSeesCommitDuringHandoverOfShard() {
    WireProducer producer = startCluster(3, Settings.DEFAULTS);
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(2), Duration.ofMillis(2));
    for (int delayMillis = 0; delayMillis < 12; delayMillis++) {
      SimulatedBroker leader =
          cluster.shards.cluster.findBroker(getTopicShard().getLeaderId()).orElseThrow();
      Operation fetch = createFetch(leader);
      commitTransaction(producer, delayMillis);
      ControlLoop control = RegisterCluster.getInstance(leader).controlLoop();
      control
          .environment()
          .eventLoop()
          .schedule(
              Duration.ofMillis(delayMillis).toNanos(),
              () -> control.shardHost().handOverLeadership(_ -> {}));

      assertThat(submitOperation(leader, fetch).getValue().getGroupOffsets().getOffsetsList())
          .map(CommittedOffset::getOffset)
          .containsExactly((long) delayMillis);
      cluster.restartBrokers();
    }
  }

  @Test
  void refusesFetchWhileOutcomeIsUnreadable() {
    commitTransaction(startCluster(7, Settings.DEFAULTS), 1);
    assertThat(cluster.fetchOffset(TOPIC, false)).contains(1L);
    List<SimulatedBroker> survivors =
        cluster.shards.findExclusiveMajority(getTopicShard().getShardId());
    assertThat(survivors).isNotEmpty();
    List<WireProducer> producers =
        List.of("a", "b", "c", "d").stream()
            .map(id -> startProducer(cluster, id, Protocol.VERSION_2))
            .toList();
    // A surviving coordinator would have the outcome in its cache.
    WireProducer committer =
        producers.stream()
            .filter(producer -> !survivors.contains(producer.coordinatorSelector.get()))
            .findFirst()
            .orElseThrow();
    commitTransaction(committer, 2);
    cluster.shards.isolateBrokers(survivors);
    cluster.shards.runSeconds(10);

    assertThat(submitOperation(survivors.getFirst(), createFetch(survivors.getFirst())))
        .matches(result -> result.isFailure() && Failures.isRetryable(result.getFailure()));
    cluster.simulator.getNetwork().healPartitions();
    cluster.shards.awaitHealth();
    assertThat(cluster.fetchOffset(TOPIC, false)).contains(2L);
  }

  @Test
  void fullShardServesExistingJobAndRefusesNewGroupsRetryably() {
    WireProducer producer =
        startCluster(
            3, Settings.DEFAULTS.withValue(MetadataSettings.SHARD_MAX_OFFSET_BYTES, "16KiB"));
    commitTransaction(producer, 1);
    assertThat(cluster.fetchOffset(TOPIC, true)).contains(1L);
    int groupCount = 0;
    while (commitPlainOffset("other-" + groupCount) == NONE) {
      groupCount++;
    }

    for (int offset = 2; offset < 40; offset++) {
      commitTransaction(
          offset < 10 ? producer : startProducer(cluster, "id-" + offset, Protocol.VERSION_2),
          offset);
    }

    assertThat(cluster.fetchOffset(TOPIC, true)).contains(39L);
    assertThat(commitPlainOffset("new")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    for (int index = 0; index < groupCount; index++) {
      callAdmin(
          GroupMethods.DELETE_GROUP, GroupName.newBuilder().setGroup("other-" + index).build());
    }
    cluster.shards.runSeconds(1);
    assertThat(commitPlainOffset("new")).isEqualTo(NONE);
  }

  @Test
  void refusesDelayedResetThatPrecedesTransaction() {
    WireProducer producer = startCluster(3, Settings.DEFAULTS);
    SimulatedKafkaClient delayed =
        cluster.connect(
            cluster.findCoordinator(CoordinatorType.GROUP, GROUP), SimulatedKafkaClient.JAVA);
    commitTransaction(producer, 100);

    delayed.sendRequest(createPlainCommit(GROUP), 8);
    delayed.awaitResponse();

    assertThat(cluster.fetchOffset(TOPIC, true)).contains(100L);
  }

  @Test
  @ExpectedToFail("the broker gets the bytes of refusesDelayedResetThatPrecedesTransaction")
  void acceptsCommitOnOlderConnectionAfterTransaction() {
    WireProducer producer = startCluster(3, Settings.DEFAULTS);
    SimulatedKafkaClient consumer =
        cluster.connect(
            cluster.findCoordinator(CoordinatorType.GROUP, GROUP), SimulatedKafkaClient.JAVA);
    commitTransaction(producer, 100);

    consumer.sendRequest(createPlainCommit(GROUP), 8);
    consumer.awaitResponse();

    assertThat(cluster.fetchOffset(TOPIC, true)).contains(0L);
  }

  private WireProducer startCluster(int brokerCount, Settings settings) {
    cluster = new TransactionCluster(1, brokerCount, settings, TOPIC);
    return startProducer(cluster, "id", Protocol.VERSION_2);
  }

  private static void commitTransaction(WireProducer producer, long offset) {
    assertThat(producer.sendOffset(TOPIC, offset)).isEqualTo(NONE);
    assertThat(producer.endTransaction(true)).isEqualTo(NONE);
  }

  private ShardInfo getTopicShard() {
    return cluster.shards.cluster.getShardMap().findShardByHash(TopicNames.hashName(TOPIC));
  }

  private Operation createFetch(SimulatedBroker broker) {
    var topic = submitOperation(broker, Operations.createLookup(TOPIC)).getValue().getTopic();
    return Operation.newBuilder()
        .setFetchOffsets(GroupTopic.newBuilder().setGroup(GROUP).setTopicId(topic.getTopicId()))
        .build();
  }

  private Errors commitPlainOffset(String group) {
    var response =
        (OffsetCommitResponseData)
            cluster.callOnce(
                cluster.findCoordinator(CoordinatorType.GROUP, group), createPlainCommit(group), 8);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  private static OffsetCommitRequestData createPlainCommit(String group) {
    return new OffsetCommitRequestData()
        .setGroupId(group)
        .setTopics(
            List.of(
                new OffsetCommitRequestData.OffsetCommitRequestTopic()
                    .setName(TOPIC)
                    .setPartitions(
                        List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()))));
  }

  private Result<OperationResult> submitOperation(SimulatedBroker broker, Operation operation) {
    return cluster.simulator.awaitResult(done ->
        RegisterCluster.getInstance(broker)
            .controlLoop()
            .router()
            .submitOperation(operation, Duration.ofSeconds(10).toNanos(), done));
  }

  private <Q extends MessageLite, R extends MessageLite> Result<R> callAdmin(
      RpcMethod<Q, R> method, Q request) {
    return cluster.simulator.awaitResult(
        done -> cluster.shards.admin.callMethod(method, request, done));
  }
}
