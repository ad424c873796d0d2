package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildCommit;
import static io.seglog.metadata.TestOperations.buildFetch;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicPage;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetTableTest {
  private static final long RETENTION_MILLIS = 1000;

  private final TestShard shard = new TestShard();
  private final TopicId topicId = shard.createTopic("t", 3);
  private final GroupTopic key = buildGroupKey("g", topicId);
  private final long epoch = advanceEpoch(key, 1).getEpoch();

  @Test
  void advanceFencesEarlierWriterAndReturnsItsOffsets() {
    commitOffsets(1, buildOffset(0, 5));

    GroupOffsets advanced = advanceEpoch(key, 2);

    assertThat(advanced.getOffsetsList()).containsExactly(buildOffset(0, 5));
    assertThat(advanced.getPreviousEpoch()).isEqualTo(epoch);
    assertThat(advanceEpoch(key, 2)).isEqualTo(advanced.toBuilder().clearPreviousEpoch().build());
    assertFailure(commitOffsets(2, buildOffset(0, 6)), ErrorCode.STALE_EPOCH);
    assertFailure(deleteOffsets(), ErrorCode.STALE_EPOCH);
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 5));
  }

  @Test
  void delayedCommitDoesNotOverwriteLaterCommit() {
    commitOffsets(2, buildOffset(0, 9));

    assertFailure(commitOffsets(1, buildOffset(0, 5)), ErrorCode.OUT_OF_ORDER_SEQUENCE);
    assertThat(commitOffsets(2, buildOffset(0, 9)).isSuccess()).isTrue();
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 9));
  }

  @Test
  void appliesNothingOfCommitWithUnknownRange() {
    assertFailure(commitOffsets(1, buildOffset(0, 5), buildOffset(3, 5)), ErrorCode.UNKNOWN_RANGE);
    assertThat(fetchOffsets()).isEmpty();
  }

  @Test
  void neverReusesEpochOfDeletedEntry() {
    commitOffsets(1, buildOffset(0, 5));
    assertThat(deleteOffsets().isSuccess()).isTrue();
    shard.restoreFromSnapshot();

    assertThat(advanceEpoch(key, 1).getOffsetsList()).isEmpty();
    assertFailure(commitOffsets(2, buildOffset(0, 6)), ErrorCode.STALE_EPOCH);
  }

  @Test
  void expiresEntryOneRetentionAfterLastCommit() {
    commitOffsets(1, buildOffset(0, 5));
    shard.applyRetentionAfter(RETENTION_MILLIS - 1, topicId);
    commitOffsets(2);

    shard.applyRetentionAfter(RETENTION_MILLIS - 1, topicId);
    assertThat(fetchOffsets()).hasSize(1);
    shard.applyRetentionAfter(1, topicId);
    assertThat(fetchOffsets()).isEmpty();
  }

  @Test
  void fullShardRefusesAdditionsButAcceptsUpdatesAndDeletions() {
    commitOffsets(1, buildOffset(0, 5), buildOffset(1, 5));
    shard.maxOffsetBytes = 1;

    assertFailure(commitOffsets(2, buildOffset(2, 5)), ErrorCode.RANGE_UNAVAILABLE);
    assertFailure(
        shard.executeOperation(buildAdvance(buildGroupKey("h", topicId), 1, 1)),
        ErrorCode.RANGE_UNAVAILABLE);
    commitOffsets(3, buildOffset(0, 6), CommittedOffset.newBuilder().setRangeIndex(1).build());
    assertThat(fetchOffsets()).containsExactly(buildOffset(0, 6));
  }

  @ParameterizedTest
  @CsvSource({"5, a, true", "5, \u4e2d, false", "4, \u4e2d, true"})
  void countsMetadataByItsEncodedSizeFromVersion5(int version, String character, boolean fits) {
    shard.commandVersion = version;
    shard.maxOffsetBytes = 10_000;
    CommittedOffset.Builder offset =
        buildOffset(0, 5).toBuilder().setMetadata(character.repeat(1000));
    assertThat(commitOffsets(1, offset.build()).isSuccess()).isTrue();
    shard.restoreFromSnapshot();

    assertThat(commitOffsets(2, offset.setRangeIndex(1).build()).isSuccess()).isEqualTo(fits);
    assertThat(commitOffsets(3, offset.setRangeIndex(0).setOffset(6).build()).isSuccess()).isTrue();
  }

  @Test
  void listsEntriesByGroupUntilTheirTopicIsRemoved() {
    TopicId otherId = shard.createTopic("other", 1);
    List.of("f", "g", "h").forEach(group -> advanceEpoch(buildGroupKey(group, otherId), 1));

    assertThat(listEntries(ListGroupTopics.newBuilder().setGroup("g")).getEntriesList())
        .extracting(GroupTopicSummary::getTopicName)
        .containsExactlyInAnyOrder("t", "other");
    GroupTopicPage firstPage = listEntries(ListGroupTopics.newBuilder().setLimit(3));
    assertThat(firstPage.getHasMore()).isTrue();
    assertThat(
            listEntries(ListGroupTopics.newBuilder().setAfter(firstPage.getEntries(2).getKey()))
                .getEntriesList())
        .extracting(GroupTopicSummary::getKey)
        .containsExactly(buildGroupKey("h", otherId));

    shard.removeTopic(otherId);
    assertThat(listEntries(ListGroupTopics.newBuilder()).getEntriesList())
        .extracting(GroupTopicSummary::getKey)
        .containsExactly(key);
  }

  private GroupOffsets advanceEpoch(GroupTopic advancedKey, long requestId) {
    return shard
        .executeOperation(buildAdvance(advancedKey, requestId, RETENTION_MILLIS))
        .getValue()
        .getGroupOffsets();
  }

  private Result<OperationResult> commitOffsets(long sequence, CommittedOffset... offsets) {
    return shard.executeOperation(buildCommit(key, epoch, sequence, offsets));
  }

  private Result<OperationResult> deleteOffsets() {
    return shard.executeOperation(
        Operation.newBuilder()
            .setDeleteGroupOffsets(GroupEpoch.newBuilder().setKey(key).setEpoch(epoch))
            .build());
  }

  private List<CommittedOffset> fetchOffsets() {
    return shard.executeOperation(buildFetch(key)).getValue().getGroupOffsets().getOffsetsList();
  }

  private GroupTopicPage listEntries(ListGroupTopics.Builder request) {
    return shard
        .executeOperation(Operation.newBuilder().setListGroupTopics(request).build())
        .getValue()
        .getGroupTopicPage();
  }
}
