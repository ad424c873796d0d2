package io.seglog.systemtests.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.runtime.Address;
import io.seglog.systemtests.ClusterExtension;
import io.seglog.systemtests.kafka.WireClient;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.requests.SyncGroupResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a classic member with opaque payloads, as in Kafka Connect, at every request version. */
class GroupApiVersionsTest {
  @RegisterExtension
  static final ClusterExtension cluster =
      new ClusterExtension(3, Map.of(GroupSettings.INITIAL_REBALANCE_DELAY.key(), "0s"));

  private static final byte[] PAYLOAD = {1, 2, 3};

  /** Sends each request at {@code maxVersion}, or at the nearest version of its API. */
  private record VersionedClient(WireClient connection, int maxVersion) {
    AbstractResponse sendRequest(AbstractRequest.Builder<?> builder) {
      ApiKeys key = builder.apiKey();
      short version = (short) Math.clamp(maxVersion, key.oldestVersion(), key.latestVersion(false));
      AbstractResponse response = connection.callApi(builder.build(version));
      assertThat(response.errorCounts().keySet())
          .as("%s version %d", key, version)
          .isNotEmpty()
          .isSubsetOf(Errors.NONE, Errors.MEMBER_ID_REQUIRED);
      return response;
    }

    FindCoordinatorResponseData.Coordinator findCoordinator(String group) {
      var request =
          new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setKey(group));
      return ((FindCoordinatorResponse) sendRequest(request)).coordinators().getFirst();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void servesMemberFromJoinToGroupDeletion(int maxVersion) {
    String name = "version-" + maxVersion;
    cluster.getAdmin().createTopic(name, 1, Map.of()).join();
    int coordinatorId = CheckedGroup.findCoordinator(cluster, name, name);
    runMember(WireClient.connectNamed(cluster, coordinatorId), coordinatorId, name, maxVersion);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void servesUnnamedMemberOnItsGateway(int maxVersion) {
    String name = "unnamed-" + maxVersion;
    cluster.getAdmin().createTopic(name, 1, Map.of()).join();
    int gatewayId;
    try (var connection = new WireClient(cluster, 0)) {
      gatewayId = new VersionedClient(connection, maxVersion).findCoordinator(name).nodeId();
    }
    runMember(new WireClient(cluster, gatewayId), gatewayId, name, maxVersion);
  }

  /** Closes {@code connection}, whose broker must name itself as the coordinator. */
  private static void runMember(WireClient connection, int brokerId, String name, int maxVersion) {
    try (connection) {
      var client = new VersionedClient(connection, maxVersion);
      assertThat(client.findCoordinator(name).port())
          .isEqualTo(Address.parse(cluster.readState().getBroker(brokerId).kafkaAddress()).port());

      JoinGroupResponseData member = joinGroup(client, name);
      client.sendRequest(
          new HeartbeatRequest.Builder(
              new HeartbeatRequestData()
                  .setGroupId(name)
                  .setMemberId(member.memberId())
                  .setGenerationId(member.generationId())));
      commitAndFetchOffset(client, name, member);
      client.sendRequest(
          new DescribeGroupsRequest.Builder(
              new DescribeGroupsRequestData().setGroups(List.of(name))));
      client.sendRequest(new ListGroupsRequest.Builder(new ListGroupsRequestData()));
      client.sendRequest(
          new LeaveGroupRequest.Builder(
              name,
              List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(member.memberId()))));
      client.sendRequest(
          new DeleteGroupsRequest.Builder(
              new DeleteGroupsRequestData().setGroupsNames(List.of(name))));
    }
  }

  /** As librdkafka does, describes each group on the broker that lists it. */
  @Test
  void listsNativeGroupOnOneBrokerAndDescribesItInVersionZero() {
    String name = "native";
    cluster.getAdmin().createTopic(name, 1, Map.of()).join();
    cluster.runCommand("consume native --group native --until-end").requireSuccess();
    int listingCount = 0;
    for (int brokerId : cluster.getBrokerIds()) {
      try (var connection = new WireClient(cluster, brokerId)) {
        var client = new VersionedClient(connection, 0);
        var listing =
            (ListGroupsResponse)
                client.sendRequest(new ListGroupsRequest.Builder(new ListGroupsRequestData()));
        if (listing.data().groups().stream().anyMatch(group -> group.groupId().equals(name))) {
          listingCount++;
          client.sendRequest(
              new DescribeGroupsRequest.Builder(
                  new DescribeGroupsRequestData().setGroups(List.of(name))));
        }
      }
    }
    assertThat(listingCount).isOne();
  }

  private static JoinGroupResponseData joinGroup(VersionedClient client, String name) {
    var join =
        new JoinGroupRequestData()
            .setGroupId(name)
            .setProtocolType("connect")
            .setSessionTimeoutMs(60_000)
            .setRebalanceTimeoutMs(60_000);
    join.protocols().add(new JoinGroupRequestProtocol().setName("default").setMetadata(PAYLOAD));
    JoinGroupResponseData member =
        ((JoinGroupResponse) client.sendRequest(new JoinGroupRequest.Builder(join))).data();
    if (member.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
      member =
          ((JoinGroupResponse)
                  client.sendRequest(
                      new JoinGroupRequest.Builder(join.setMemberId(member.memberId()))))
              .data();
    }
    var sync =
        new SyncGroupRequestData()
            .setGroupId(name)
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId())
            .setAssignments(
                List.of(
                    new SyncGroupRequestAssignment()
                        .setMemberId(member.memberId())
                        .setAssignment(PAYLOAD)));
    assertThat(
            ((SyncGroupResponse) client.sendRequest(new SyncGroupRequest.Builder(sync)))
                .data()
                .assignment())
        .isEqualTo(PAYLOAD);
    return member;
  }

  private static void commitAndFetchOffset(
      VersionedClient client, String name, JoinGroupResponseData member) {
    var topic =
        new OffsetCommitRequestTopic()
            .setName(name)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(7)));
    client.sendRequest(
        OffsetCommitRequest.Builder.forTopicNames(
            new OffsetCommitRequestData()
                .setGroupId(name)
                .setMemberId(member.memberId())
                .setGenerationIdOrMemberEpoch(member.generationId())
                .setTopics(List.of(topic))));
    var group =
        new OffsetFetchRequestGroup()
            .setGroupId(name)
            .setTopics(
                List.of(
                    new OffsetFetchRequestTopics().setName(name).setPartitionIndexes(List.of(0))));
    var response =
        (OffsetFetchResponse)
            client.sendRequest(
                OffsetFetchRequest.Builder.forTopicNames(
                    new OffsetFetchRequestData().setGroups(List.of(group)), false));
    assertThat(response.group(name).topics().getFirst().partitions().getFirst().committedOffset())
        .isEqualTo(7);
  }
}
