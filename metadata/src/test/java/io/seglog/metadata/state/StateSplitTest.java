package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildCommit;
import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildFetch;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.UpdateReplica;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StateSplitTest {
  private static final ShardInfo PARENT =
      ShardIntervals.splitShard(
          ShardInfo.newBuilder().setLastHash(Integer.MAX_VALUE).build(), 1, 1);
  private static final ShardInfo CHILD = ShardIntervals.describeChild(PARENT, PARENT.getSplits(0));
  private static final String KEPT_NAME = findName(PARENT);
  private static final String MOVED_NAME = findName(CHILD);

  private final TestShard parent = new TestShard();
  private final TestShard child = new TestShard();

  @Test
  void dividesSegmentsOffsetsAndMemory() {
    RangeId kept = createSealedRange(KEPT_NAME);
    RangeId moved = createSealedRange(MOVED_NAME);
    GroupTopic key = buildGroupKey("g", moved.getTopicId());
    long epoch =
        parent.executeOperation(buildAdvance(key, 1, 1000)).getValue().getGroupOffsets().getEpoch();
    parent.executeOperation(buildCommit(key, epoch, 1, buildOffset(0, 7)));
    RangeState expectedRange = parent.getRange(moved);
    long offsetBytes = parent.state.getOffsetBytes();
    assertThat(List.of(PARENT, CHILD))
        .map(shard ->
            parent.state.sumOffsetBytes(nameHash -> ShardIntervals.ownsHash(shard, nameHash)))
        .containsExactly(0L, offsetBytes);
    long segmentBytes = parent.state.getTopics().getRangeMemory().getTotalBytes();

    splitState();

    assertThat(child.getRange(moved).toBuilder().clearTopicVersion().build())
        .isEqualTo(expectedRange.toBuilder().clearTopicVersion().build());
    assertThat(child.lookUpTopic(MOVED_NAME).getValue().getShardId()).isEqualTo(CHILD.getShardId());
    assertThat(child.state.getTopics().listTopics()).hasSize(1);
    assertThat(parent.getRange(kept).getSealedEndOffset()).isEqualTo(10);
    assertThat(
            child
                .executeOperation(buildFetch(key))
                .getValue()
                .getGroupOffsets()
                .getOffsets(0)
                .getOffset())
        .isEqualTo(7);
    assertThat(child.executeOperation(buildCommit(key, epoch, 2, buildOffset(0, 8))).isSuccess())
        .isTrue();
    assertThat(List.of(parent.state.getOffsetBytes(), child.state.getOffsetBytes()))
        .containsExactly(0L, offsetBytes);
    assertThat(List.of(parent, child))
        .extracting(shard -> shard.state.getTopics().getRangeMemory().getTotalBytes())
        .containsOnly(segmentBytes / 2);
    assertThat(parent.deletedSegments).isEmpty();
    parent.restoreFromSnapshot();
  }

  @Test
  void refusesCommandsThatWereAdmittedBeforeSplit() {
    RangeId moved = createSealedRange(MOVED_NAME);
    var replica =
        CheckReplica.newBuilder()
            .setSegment(new SegmentId(moved, 1).toKey())
            .setBroker(TestShard.REPLICAS.getFirst());

    splitState();
    parent.restoreFromSnapshot();

    for (Operation operation :
        List.of(
            buildCreate(MOVED_NAME, parent.generateId(MOVED_NAME), 1, parent.timeMillis),
            buildSealAndOpen(moved, 2, buildSeal(20), List.of()),
            Operation.newBuilder()
                .setUpdateReplica(UpdateReplica.newBuilder().setReplica(replica).setComplete(true))
                .build())) {
      assertFailure(parent.executeOperation(operation), ErrorCode.SHARD_UNAVAILABLE);
    }
    assertThat(
            parent
                .executeOperation(Operation.newBuilder().setCheckReplica(replica).build())
                .getValue()
                .getReplicaStatus()
                .getDeletable())
        .isFalse();
  }

  @Test
  void childRemembersDeletedTopic() {
    RangeId deleted = createSealedRange(MOVED_NAME);
    int lastEpoch = parent.getRange(deleted).getEpoch();
    parent.removeTopic(deleted.getTopicId());

    splitState();

    child.executeOperation(buildCreate(MOVED_NAME, deleted.getTopicId(), 1, parent.timeMillis));
    assertFailure(child.lookUpTopic(MOVED_NAME), ErrorCode.UNKNOWN_TOPIC);
    TopicId topicId = parent.generateId(MOVED_NAME);
    child.executeOperation(buildCreate(MOVED_NAME, topicId, 1, parent.timeMillis));
    assertThat(child.getRange(topicId.getRangeId(0)).getTopicFirstEpoch()).isGreaterThan(lastEpoch);
  }

  @Test
  void halvesNumberTheirNewReplicasIndependently() {
    RangeId kept = createSealedRange(KEPT_NAME);
    RangeId moved = createSealedRange(MOVED_NAME);
    List<BrokerIdentity> childReplicas = TestShard.createReplicas(7, 8, 9);

    splitState();
    parent.rollRange(kept, buildSeal(20), TestShard.createReplicas(4, 5, 6));
    child.rollRange(moved, buildSeal(20), childReplicas);
    child.rollRange(moved, buildSeal(30), childReplicas);
    child.restoreFromSnapshot();
    parent.restoreFromSnapshot();

    assertThat(child.listSegments(moved, ListSegments.newBuilder()).getSegmentsList())
        .map(segment -> segment.getReplicas(0).getBrokerId())
        .containsExactly(1, 1, 7, 7);
  }

  private void splitState() {
    child.state = StateSplits.splitState(parent.state, PARENT, CHILD, parent).get();
  }

  private RangeId createSealedRange(String name) {
    RangeId rangeId = parent.createTopic(name, 1).getRangeId(0);
    parent.rollRange(rangeId, null, TestShard.REPLICAS);
    parent.rollRange(rangeId, buildSeal(10), TestShard.REPLICAS);
    return rangeId;
  }

  private static String findName(ShardInfo shard) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> "topic-" + index)
        .filter(name -> ShardIntervals.ownsHash(shard, TopicNames.hashName(name)))
        .findFirst()
        .orElseThrow();
  }
}
