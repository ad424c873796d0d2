package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.SimulatedKafkaClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A classic member of {@link GroupCluster#GROUP} that speaks Kafka's protocol. */
final class ClassicMember {
  SimulatedKafkaClient client;
  String memberId = "";
  String protocolName = "range";
  byte[] subscription;
  @Nullable String instanceId;

  private final GroupCluster cluster;
  private int generation;

  ClassicMember(GroupCluster cluster, String library, byte[] subscription) {
    this(cluster, library, subscription, "range");
  }

  ClassicMember(GroupCluster cluster, String library, byte[] subscription, String protocolName) {
    this.cluster = cluster;
    this.protocolName = protocolName;
    this.subscription = subscription.clone();
    client = cluster.connectKafkaClient(library);
    memberId = ((JoinGroupResponseData) client.callApi(createJoin(), 5)).memberId();
  }

  /** Creates a static member, which gets its id in its first join. */
  ClassicMember(GroupCluster cluster, String library, String topic, String instanceId) {
    this.cluster = cluster;
    this.instanceId = instanceId;
    subscription = encodeSubscription(topic);
    client = cluster.connectKafkaClient(library);
  }

  ClassicMember(GroupCluster cluster, String library, String topic) {
    this(cluster, library, encodeSubscription(topic));
  }

  /** Returns a subscription of version 0. */
  static byte[] encodeSubscription(String topic) {
    return Utils.toArray(
        ConsumerProtocol.serializeSubscription(
            new ConsumerPartitionAssignor.Subscription(List.of(topic)), (short) 0));
  }

  static byte[] encodeAssignment(String topic, int rangeCount) {
    return Utils.toArray(
        ConsumerProtocol.serializeAssignment(
            new ConsumerPartitionAssignor.Assignment(
                IntStream.range(0, rangeCount)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList())));
  }

  JoinGroupRequestData createJoin() {
    var request =
        new JoinGroupRequestData()
            .setGroupId(GroupCluster.GROUP)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(60_000);
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName(protocolName)
                .setMetadata(subscription));
    return request;
  }

  void joinGroup() {
    client.sendRequest(createJoin(), 5);
    awaitJoin();
  }

  /** Joins as a new process of the static leader, which skips the assignment (KIP-814). */
  void restartStaticLeader(String library) {
    reconnect(library);
    memberId = "";
    var response = (JoinGroupResponseData) client.callApi(createJoin(), 9);
    assertThat(response.skipAssignment()).isTrue();
    memberId = response.memberId();
    generation = response.generationId();
    var sync =
        new SyncGroupRequestData()
            .setGroupId(GroupCluster.GROUP)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setGenerationId(generation);
    assertThat(((SyncGroupResponseData) client.callApi(sync, 3)).errorCode()).isZero();
  }

  void awaitJoin() {
    var response = (JoinGroupResponseData) client.awaitResponse().orElseThrow();
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    memberId = response.memberId();
    generation = response.generationId();
  }

  /** Joins, assigns itself the first ranges of {@code topic}, and returns those that it gets. */
  List<TopicPartition> takeRanges(String topic, int rangeCount) {
    joinGroup();
    SyncGroupResponseData response = syncGroup(encodeAssignment(topic, rangeCount));
    return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
        .partitions();
  }

  /** As {@link #takeRanges} of one range, in a group whose other members may be silent. */
  void takeRangeAfterRebalanceTimeout(String topic) {
    client.sendRequest(createJoin(), 5);
    cluster.runUntil(client::hasResponse);
    awaitJoin();
    assertThat(syncGroup(encodeAssignment(topic, 1)).errorCode()).isZero();
  }

  SyncGroupResponseData syncGroup(byte[] assignment) {
    return syncGroup(Map.of(memberId, assignment));
  }

  SyncGroupResponseData syncGroup(Map<String, byte[]> assignmentsByMemberId) {
    List<SyncGroupRequestData.SyncGroupRequestAssignment> parts =
        new TreeMap<>(assignmentsByMemberId)
            .entrySet().stream()
                .map(entry ->
                    new SyncGroupRequestData.SyncGroupRequestAssignment()
                        .setMemberId(entry.getKey())
                        .setAssignment(entry.getValue()))
                .toList();
    return (SyncGroupResponseData)
        client.callApi(
            new SyncGroupRequestData()
                .setGroupId(GroupCluster.GROUP)
                .setMemberId(memberId)
                .setGenerationId(generation)
                .setAssignments(parts),
            3);
  }

  /**
   * Returns where KafkaJS starts range 0, under the reset policy that {@code timestamp} stands for.
   */
  long resolvePosition(String topic, long timestamp) {
    long offset = fetchOffset(client, topic, 4);
    return offset >= 0 ? offset : listOffset(client, topic, timestamp);
  }

  static long fetchOffset(SimulatedKafkaClient client, String topic, int version) {
    var response =
        (OffsetFetchResponseData) client.callApi(GroupRequests.createOffsetFetch(topic), version);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    return response.topics().getFirst().partitions().getFirst().committedOffset();
  }

  static long listOffset(SimulatedKafkaClient client, String topic, long timestamp) {
    var request = new ListOffsetsRequestData().setReplicaId(-1);
    request
        .topics()
        .add(
            new ListOffsetsTopic()
                .setName(topic)
                .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp))));
    var partition =
        ((ListOffsetsResponseData) client.callApi(request, 3))
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(Errors.forCode(partition.errorCode())).isEqualTo(Errors.NONE);
    return partition.offset();
  }

  Errors sendHeartbeat() {
    var request =
        new HeartbeatRequestData()
            .setGroupId(GroupCluster.GROUP)
            .setMemberId(memberId)
            .setGroupInstanceId(instanceId)
            .setGenerationId(generation);
    return Errors.forCode(((HeartbeatResponseData) client.callApi(request, 4)).errorCode());
  }

  OffsetCommitRequestData createCommit(String topic, long offset) {
    return GroupCluster.createKafkaCommit(
            topic, new OffsetCommitRequestPartition().setCommittedOffset(offset))
        .setMemberId(memberId)
        .setGenerationIdOrMemberEpoch(generation);
  }

  Errors commitOffset(String topic, long offset) {
    return GroupCluster.listErrors(client.callApi(createCommit(topic, offset), 8)).getFirst();
  }

  LeaveGroupRequestData createLeave() {
    return new LeaveGroupRequestData()
        .setGroupId(GroupCluster.GROUP)
        .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId)));
  }

  void leaveGroup() {
    client.callApi(createLeave(), 4);
  }

  /**
   * Continues on a new connection to the coordinator, and returns the old one, which stays open.
   */
  SimulatedKafkaClient reconnect(String library) {
    SimulatedKafkaClient previous = client;
    client = cluster.connectKafkaClient(library);
    return previous;
  }
}
