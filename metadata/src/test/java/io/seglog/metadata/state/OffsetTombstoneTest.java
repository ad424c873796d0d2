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
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import org.junit.jupiter.api.Test;

/** The empty entries of deleted groups do not displace other groups. */
class OffsetTombstoneTest {
  private final TestShard shard = new TestShard();
  private final TopicId topicId = shard.createTopic("t", 1);

  @Test
  void evictsOldestTombstonesFromFullShard() {
    shard.maxOffsetBytes = 4 * GroupEntry.EMPTY_SIZE_BYTES;
    commitOffset("live", 1, buildOffset(0, 5));
    for (int index = 0; index < 20; index++) {
      createTombstone("deleted-" + index);
      shard.restoreFromSnapshot();
    }

    assertThat(fetchEntry("live").getOffsetsList()).containsExactly(buildOffset(0, 5));
    assertThat(fetchEntry("deleted-0").getEpoch()).isZero();
    assertThat(fetchEntry("deleted-19").getEpoch()).isPositive();
  }

  @Test
  void keepsEntryOfOpenedSession() {
    shard.maxOffsetBytes = 2 * GroupEntry.EMPTY_SIZE_BYTES - 1;
    createTombstone("reused");
    advanceEpoch("reused", 3);

    assertFailure(advanceEpoch("other", 1), ErrorCode.RANGE_UNAVAILABLE);
  }

  @Test
  void evictsNothingBeforeCommandVersion4() {
    shard.commandVersion = 3;
    shard.maxOffsetBytes = 2 * GroupEntry.EMPTY_SIZE_BYTES - 1;
    createTombstone("deleted");

    assertFailure(advanceEpoch("other", 1), ErrorCode.RANGE_UNAVAILABLE);
  }

  @Test
  void omitsTombstonesFromListingOfAllGroups() {
    createTombstone("deleted");
    commitOffset("live", 1, buildOffset(0, 5));
    var listing = Operation.newBuilder().setListGroupTopics(ListGroupTopics.getDefaultInstance());

    assertThat(
            shard.executeOperation(listing.build()).getValue().getGroupTopicPage().getEntriesList())
        .extracting(entry -> entry.getKey().getGroup())
        .containsExactly("live");
  }

  private void createTombstone(String group) {
    commitOffset(group, 1, buildOffset(0, 5));
    commitOffset(group, 2, CommittedOffset.getDefaultInstance());
  }

  private void commitOffset(String group, long requestId, CommittedOffset offset) {
    Result<OperationResult> advance = advanceEpoch(group, requestId);
    assertThat(advance.isSuccess()).as("%s", advance).isTrue();
    GroupTopic key = buildGroupKey(group, topicId);
    long epoch = advance.getValue().getGroupOffsets().getEpoch();
    assertThat(shard.executeOperation(buildCommit(key, epoch, 1, offset)).isSuccess()).isTrue();
  }

  private Result<OperationResult> advanceEpoch(String group, long requestId) {
    return shard.executeOperation(buildAdvance(buildGroupKey(group, topicId), requestId, 1000));
  }

  private GroupOffsets fetchEntry(String group) {
    return shard
        .executeOperation(buildFetch(buildGroupKey(group, topicId)))
        .getValue()
        .getGroupOffsets();
  }
}
