package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildCommit;
import static io.seglog.metadata.TestOperations.buildFetch;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.GroupStarts;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeStart;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The start positions of a group whose members were in the memory of an earlier release. */
class UpgradedStartsTest {
  private final TestShard shard = new TestShard();

  @ParameterizedTest
  @CsvSource({"1, false", "3, true", "4, false", "4, true"})
  void storesRangesThatWereEmptyAtUpgrade(int commandVersion, boolean restoresSnapshots) {
    shard.commandVersion = commandVersion;
    TopicId topicId = shard.createTopic("t", 4);
    shard.rollRange(topicId.getRangeId(1), null, TestShard.REPLICAS);
    GroupTopic running = commitFirstRange("running", topicId, true);
    GroupTopic stopped = commitFirstRange("stopped", topicId, false);
    if (restoresSnapshots) {
      shard.restoreFromSnapshot();
    }

    shard.commandVersion = ShardState.COMMAND_VERSION;
    shard.rollRange(topicId.getRangeId(2), null, TestShard.REPLICAS);
    assertThat(shard.executeOperation(buildAlter(topicId, 1, 5)).isSuccess()).isTrue();
    long sizeBytes = shard.state.getOffsetBytes();
    if (restoresSnapshots) {
      shard.restoreFromSnapshot();
    }
    shard.createTopic("later", 1);

    assertThat(shard.state.getOffsetBytes()).isEqualTo(sizeBytes);
    assertThat(fetchStarts(running).getHasKafkaReaders()).isTrue();
    assertThat(fetchStarts(running).getRangesList())
        .map(RangeStart::getRangeIndex)
        .containsExactly(2, 3);
    assertThat(fetchStarts(stopped)).isEqualTo(GroupStarts.getDefaultInstance());
  }

  private GroupTopic commitFirstRange(String group, TopicId topicId, boolean hasMembers) {
    GroupTopic key = buildGroupKey(group, topicId);
    long epoch =
        shard.executeOperation(buildAdvance(key, 1, 1000)).getValue().getGroupOffsets().getEpoch();
    Operation.Builder commit = buildCommit(key, epoch, 1, buildOffset(0, 0)).toBuilder();
    commit.getCommitOffsetsBuilder().setHasMembers(hasMembers);
    assertThat(shard.executeOperation(commit.build()).isSuccess()).isTrue();
    return key;
  }

  private GroupStarts fetchStarts(GroupTopic key) {
    return shard.executeOperation(buildFetch(key)).getValue().getGroupOffsets().getStarts();
  }
}
