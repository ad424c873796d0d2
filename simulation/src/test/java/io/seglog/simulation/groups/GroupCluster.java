package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupConsumerConfig;
import io.seglog.client.group.GroupSession;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.groups.GroupService;
import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.groups.coordinator.HostedGroup;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.metadata.state.GroupStateTable;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.ControlLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Complete simulated brokers, and the calls with which tests drive the group {@link #GROUP}. */
final class GroupCluster {
  static final String GROUP = "billing";
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  final Simulator simulator;
  final SimulatedCluster brokers;
  final AdminCore admin;
  private final ClientContext client;

  /**
   * A native member on its own machine. It applies each assignment at once unless it is blocked.
   */
  final class TestMember {
    final GroupSession session;
    final SimulatedMachine machine;
    GroupSession.Assignment assignment = new GroupSession.Assignment("", 0, Map.of());
    @Nullable Failure refusal;
    boolean isPolling = true;
    boolean isBlocked;

    TestMember(String group, List<String> topics) {
      session =
          new GroupSession(
              brokers.addClient(TIMEOUT),
              GroupConsumerConfig.of(group, topics),
              () -> isPolling,
              this::handleUpdate);
      machine = brokers.getMachines().getLast();
    }

    Set<TopicRange> getRanges() {
      return assignment.topicIdsByRange().keySet();
    }

    void awaitRangeCount(int expectedCount) {
      runUntil(() -> getRanges().size() == expectedCount);
    }

    /** Returns the member's id and its epoch on the coordinator, for {@link #sendCommit}. */
    CommittingMember.Builder createSender() {
      var sender = CommittingMember.newBuilder().setMemberId(assignment.memberId());
      describeConsumerGroup().members().stream()
          .filter(member -> member.memberId().equals(sender.getMemberId()))
          .forEach(member -> sender.setEpoch(member.memberEpoch()));
      return sender;
    }

    /** Commits {@code offset} in every assigned range, in one attempt. */
    Result<GroupOffsetsResponse> commitOffset(long offset) {
      Map<TopicRange, Long> offsets =
          getRanges().stream().collect(Collectors.toMap(range -> range, _ -> offset));
      return simulator.awaitResult(
          callback -> session.commitOffsets(assignment, offsets, 0, callback));
    }

    private void handleUpdate(Result<GroupSession.Assignment> update) {
      if (update.isFailure()) {
        refusal = update.getFailure();
        return;
      }
      assignment = update.getValue();
      if (!isBlocked) {
        session.confirmAssignment(assignment);
      }
    }
  }

  GroupCluster(int brokerCount) {
    this(1, brokerCount, "64MiB");
  }

  GroupCluster(long seed, int brokerCount, String groupMemoryBytes) {
    simulator = new Simulator(seed);
    Settings settings =
        ClusterProfile.drawProfile(new Sampler(simulator.getRandom()), brokerCount, brokerCount)
            .settings()
            .withValue(HostingSettings.REPLACEMENT_DELAY, "1h")
            .withValue(HostingSettings.REBALANCE_INTERVAL, "1h")
            .withValue(GroupSettings.OFFSET_RETENTION, "2m")
            .withValue(GroupSettings.MEMORY_BYTES, groupMemoryBytes);
    brokers = new SimulatedCluster(simulator, new ClusterProfile(brokerCount, 3, 3, 4, settings));
    for (int i = 0; i < brokerCount; i++) {
      brokers.addBroker();
    }
    brokers.getOperator().initializeCluster();
    runUntil(() -> brokers.getBrokers().stream().allMatch(SimulatedBroker::isReady));
    client = brokers.addClient(TIMEOUT);
    admin = new AdminCore(client);
  }

  TestMember addMember(String... topics) {
    return addMember(GROUP, List.of(topics));
  }

  TestMember addMember(String group, List<String> topics) {
    return new TestMember(group, topics);
  }

  /** Returns the drained broker. */
  SimulatedBroker drainCoordinator() {
    SimulatedBroker coordinator = getCoordinator();
    setState(coordinator, BrokerState.DRAINING);
    return coordinator;
  }

  void setState(SimulatedBroker broker, BrokerState state) {
    broker.findMembership().orElseThrow().setLocalState(state);
    simulator.runFor(Duration.ofSeconds(2));
  }

  /** Removes the group's entry from its shard, as an eviction or a recovery would. */
  void removeStoredMembers() {
    var removal =
        WriteGroupState.newBuilder()
            .setKey(GroupStateKey.newBuilder().setGroup(GROUP))
            .setExpectedEpoch(GroupStateTable.ANY_EPOCH)
            .setRemovesEntry(true);
    submitOperation(Operation.newBuilder().setWriteGroupState(removal));
  }

  OperationResult submitOperation(Operation.Builder operation) {
    return awaitValue(callback ->
        getControlLoop().router().submitOperation(operation.build(), TIMEOUT.toNanos(), callback));
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  <T> T awaitValue(Consumer<Consumer<Result<T>>> operation) {
    return simulator.awaitResult(operation).getValue();
  }

  TopicInfo createTopic(String name, int rangeCount) {
    return awaitValue(callback -> admin.createTopic(name, rangeCount, Map.of(), callback));
  }

  <Q extends MessageLite, R extends MessageLite> Result<R> callMethod(
      RpcMethod<Q, R> method, Q request) {
    return simulator.awaitResult(callback ->
        client.getControlClient().call(method, request, TimeUnit.SECONDS.toNanos(20), callback));
  }

  /**
   * Commits range 0 with a hand-built request, and returns the failure of the request or the topic.
   */
  Optional<ErrorCode> sendCommit(@Nullable CommittingMember member, String topic, long offset) {
    var request = GroupCommitRequest.newBuilder().setGroup(GROUP);
    Optional.ofNullable(member).ifPresent(request::setMember);
    request.addTopicsBuilder().setTopic(topic).addOffsetsBuilder().setOffset(offset);
    return findError(callMethod(GroupMethods.COMMIT_OFFSETS, request.build()));
  }

  static Optional<ErrorCode> findError(Result<GroupOffsetsResponse> result) {
    return result.isFailure()
        ? Optional.of(result.getFailure().getCode())
        : result.getValue().getTopicsList().stream()
            .filter(TopicOffsets::hasFailure)
            .map(topic -> topic.getFailure().getCode())
            .findFirst();
  }

  TopicOffsets fetchTopic(String topic) {
    return callMethod(
            GroupMethods.FETCH_OFFSETS,
            GroupFetchRequest.newBuilder().setGroup(GROUP).addTopics(topic).build())
        .getValue()
        .getTopics(0);
  }

  List<Long> fetchOffsets(String topic) {
    TopicOffsets offsets = fetchTopic(topic);
    assertThat(offsets.hasFailure()).as("%s", offsets).isFalse();
    return offsets.getOffsetsList().stream().map(CommittedOffset::getOffset).toList();
  }

  /** Returns the control loop of a running broker. */
  ControlLoop getControlLoop() {
    return brokers.getBrokers().stream()
        .filter(broker ->
            broker.getMachine().isProcessRunning() && !broker.getMachine().getProcess().isPaused())
        .flatMap(broker -> broker.findInstance().stream())
        .findFirst()
        .orElseThrow()
        .controlLoop();
  }

  SimulatedBroker getCoordinator() {
    return brokers
        .findBroker(
            getControlLoop().groups().getLocator().findCoordinator(GROUP).getValue().getBrokerId())
        .orElseThrow();
  }

  GroupService getGroupService() {
    return getCoordinator().findInstance().orElseThrow().controlLoop().groups();
  }

  GroupDescription describeGroup() {
    return callMethod(GroupMethods.DESCRIBE_GROUP, GroupName.newBuilder().setGroup(GROUP).build())
        .getValue();
  }

  HostedGroup acquireGroup() {
    return awaitValue(
        callback -> getGroupService().getLocalCoordinator().acquireGroup(GROUP, callback));
  }

  ConsumerGroupDescribeResponseData.DescribedGroup describeConsumerGroup() {
    return acquireGroup().getStateMachine().describeConsumerGroup();
  }

  void appendRecords(String topic, int rangeIndex, int recordCount) {
    var offsets = new ArrayList<Long>();
    var producer = new ProducerCore(client, ProducerConfig.DEFAULT);
    for (int i = 0; i < recordCount; i++) {
      producer.send(
          ProducerRecord.of(topic, new byte[1]).withRangeIndex(rangeIndex),
          new SendCallback() {
            @Override
            public void onAcknowledged(RangeId rangeId, long offset) {
              offsets.add(offset);
            }

            @Override
            public void onFailed(Failure failure) {
              throw new AssertionError(failure);
            }
          });
    }
    runUntil(() -> offsets.size() == recordCount);
  }

  SimulatedKafkaClient connectKafkaClient() {
    return connectKafkaClient(SimulatedKafkaClient.JAVA);
  }

  SimulatedKafkaClient connectKafkaClient(String softwareName) {
    return connectKafkaClient(getCoordinator(), softwareName);
  }

  SimulatedKafkaClient connectKafkaClient(SimulatedBroker broker, String softwareName) {
    return new SimulatedKafkaClient(brokers, client.getEnvironment(), broker, softwareName);
  }

  /** Returns a commit from outside the group. */
  static OffsetCommitRequestData createKafkaCommit(
      String topic, OffsetCommitRequestPartition... partitions) {
    return new OffsetCommitRequestData()
        .setGroupId(GROUP)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic().setName(topic).setPartitions(List.of(partitions))));
  }

  static List<Errors> listErrors(ApiMessage commitResponse) {
    return ((OffsetCommitResponseData) commitResponse)
        .topics().getFirst().partitions().stream()
            .map(partition -> Errors.forCode(partition.errorCode()))
            .toList();
  }

  long getCoordinatorMetric(String name) {
    return getCoordinator().getMachine().getProcess().getMetrics().getValue(name);
  }
}
