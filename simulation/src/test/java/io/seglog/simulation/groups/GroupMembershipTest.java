package io.seglog.simulation.groups;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.group.GroupSession;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupHeartbeatRequest;
import io.seglog.protocol.message.GroupName;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.groups.GroupCluster.TestMember;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GroupMembershipTest {
  private final GroupCluster cluster = new GroupCluster(1, 3, "64KiB");

  @Test
  void assignsRangeOnlyAfterItsOwnerReleasesIt() {
    TestMember first = startOnlyMember();
    first.isBlocked = true;
    TestMember second = cluster.addMember("clicks");
    first.awaitRangeCount(2);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(second.getRanges()).isEmpty();

    first.session.confirmAssignment(first.assignment);
    second.awaitRangeCount(2);
    assertThat(second.getRanges()).doesNotContainAnyElementsOf(first.getRanges());
  }

  @Test
  void refusesCommitOfMemberWhoseSessionExpired() {
    TestMember zombie = startOnlyMember();
    zombie.machine.getProcess().setPaused(true);
    TestMember successor = cluster.addMember("clicks");
    successor.awaitRangeCount(4);
    assertThat(successor.commitOffset(20).isSuccess()).isTrue();

    assertThat(
            cluster.sendCommit(
                CommittingMember.newBuilder().setMemberId(zombie.assignment.memberId()).build(),
                "clicks",
                10))
        .contains(ErrorCode.UNKNOWN_MEMBER);
    zombie.machine.getProcess().setPaused(false);
    assertThat(GroupCluster.findError(zombie.commitOffset(10))).contains(ErrorCode.UNKNOWN_MEMBER);
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(20L, 20L, 20L, 20L);
    zombie.awaitRangeCount(2);
  }

  @Test
  void leavesWhileConsumerDoesNotPoll() {
    TestMember stalled = startOnlyMember();
    stalled.isPolling = false;
    cluster.addMember("clicks").awaitRangeCount(4);
    assertThat(stalled.getRanges()).isEmpty();

    stalled.isPolling = true;
    stalled.awaitRangeCount(2);
  }

  @Test
  void refusesDelayedCommitAfterLaterOne() {
    cluster.createTopic("clicks", 1);
    var join =
        GroupHeartbeatRequest.newBuilder()
            .setGroup(GroupCluster.GROUP)
            .setMemberId("m")
            .addTopics("clicks")
            .build();
    var member =
        CommittingMember.newBuilder()
            .setMemberId("m")
            .setEpoch(cluster.callMethod(GroupMethods.HEARTBEAT, join).getValue().getEpoch());

    assertThat(cluster.sendCommit(member.setSequence(2).build(), "clicks", 20)).isEmpty();
    assertThat(cluster.sendCommit(member.setSequence(1).build(), "clicks", 10))
        .contains(ErrorCode.INVALID_REQUEST);
    assertThat(cluster.fetchOffsets("clicks")).containsExactly(20L);
  }

  @Test
  void acceptsResetAndDeleteOnlyWithoutMembers() {
    TestMember member = startOnlyMember();
    var name = GroupName.newBuilder().setGroup(GroupCluster.GROUP).build();
    assertThat(cluster.sendCommit(null, "clicks", 5)).contains(ErrorCode.GROUP_NOT_EMPTY);
    assertThat(
            cluster
                .callMethod(GroupMethods.DELETE_GROUP, name)
                .hasErrorCode(ErrorCode.GROUP_NOT_EMPTY))
        .isTrue();

    cluster.<Empty>awaitValue(
        callback -> member.session.leaveGroup(() -> callback.accept(Result.DONE)));
    assertThat(cluster.sendCommit(null, "clicks", 5)).isEmpty();
    assertThat(cluster.callMethod(GroupMethods.DELETE_GROUP, name).isSuccess()).isTrue();
    assertThat(cluster.fetchOffsets("clicks")).isEmpty();
  }

  @Test
  void followsCreationGrowthAndRecreationOfTopic() {
    TestMember member = cluster.addMember("clicks");
    cluster.simulator.runFor(Duration.ofSeconds(2));
    cluster.createTopic("clicks", 1);
    member.awaitRangeCount(1);
    cluster.<TopicInfo>awaitValue(
        callback -> cluster.admin.alterTopic("clicks", 3, Map.of(), Set.of(), callback));
    member.awaitRangeCount(3);
    GroupSession.Assignment oldAssignment = member.assignment;
    assertThat(member.commitOffset(7).isSuccess()).isTrue();

    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic("clicks", callback));
    cluster.createTopic("clicks", 2);
    member.awaitRangeCount(2);
    Result<GroupOffsetsResponse> oldCommit =
        cluster.simulator.awaitResult(callback ->
            member.session.commitOffsets(
                oldAssignment, Map.of(new TopicRange("clicks", 0), 8L), 0, callback));
    assertThat(GroupCluster.findError(oldCommit)).contains(ErrorCode.UNKNOWN_TOPIC);
    assertThat(cluster.fetchOffsets("clicks")).isEmpty();
  }

  @Test
  void expiresOffsetsAndFreesMemoryOnlyAfterLastMemberEnds() {
    TestMember member = startOnlyMember();
    assertThat(member.commitOffset(7).isSuccess()).isTrue();
    cluster.simulator.runFor(Duration.ofMinutes(4));
    assertThat(cluster.fetchOffsets("clicks")).hasSize(4);

    member.machine.killProcess();
    cluster.simulator.runFor(Duration.ofMinutes(5));
    assertThat(cluster.fetchOffsets("clicks")).isEmpty();
    assertThat(cluster.getCoordinatorMetric("coordinated_groups")).isZero();
    assertThat(cluster.getCoordinatorMetric("group_memory_bytes")).isZero();
  }

  @Test
  void keepsServingMembersAtMemoryLimit() {
    TestMember member = startOnlyMember();
    cluster.createTopic("wide", 1000);
    TestMember wideMember = cluster.addMember("wide");
    for (int i = 0; i < 30; i++) {
      cluster.addMember("absent-" + i);
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getCoordinatorMetric("group_memory_bytes")).isBetween(56L << 10, 64L << 10);
    assertThat(wideMember.getRanges()).isEmpty();
    assertThat(member.commitOffset(1).isSuccess()).isTrue();
  }

  @Test
  void reportsIllegalTopicName() {
    TestMember member = cluster.addMember("two words");
    cluster.runUntil(() -> member.refusal != null);
    assertThat(requireNonNull(member.refusal).getCode()).isEqualTo(ErrorCode.INVALID_TOPIC_NAME);
  }

  private TestMember startOnlyMember() {
    cluster.createTopic("clicks", 4);
    TestMember member = cluster.addMember("clicks");
    member.awaitRangeCount(4);
    return member;
  }
}
