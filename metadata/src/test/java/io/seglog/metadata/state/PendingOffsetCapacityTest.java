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
import io.seglog.protocol.message.EndPendingOffsets;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.shard.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory that pending offsets and ended transactions take, and when they need none. */
class PendingOffsetCapacityTest {
  private static final int RANGE_COUNT = 10_000;

  private final TestShard shard = new TestShard();
  private final TopicId topicId = shard.createTopic("t", RANGE_COUNT);
  private long requestId;

  @ParameterizedTest
  @CsvSource({"5, false", "6, true"})
  void fullShardTakesOneTransactionPerExistingOffset(int version, boolean isAdmitted) {
    commitTransaction("job", createWrite(100, 0, 0, 20));
    shard.commandVersion = version;
    shard.maxOffsetBytes = 1;

    for (int number = 1; number <= 10; number++) {
      for (int index = 0; index < 20; index++) {
        var write = createWrite(index, number, index, index + 1).setCommittedPredecessorCount(1);
        assertThat(writeOffsets("job", write).isSuccess()).isEqualTo(isAdmitted);
        assertThat(writeOffsets("job", write).isSuccess()).isEqualTo(isAdmitted);
      }
    }
  }

  @Test
  void fullShardRefusesNewRangeAndWritesBeyondAllowanceRetryably() {
    commitTransaction("job", createWrite(100, 0, 0, 1));
    shard.maxOffsetBytes = 1;

    assertFailure(writeOffsets("job", createWrite(1, 1, 0, 2)), ErrorCode.RANGE_UNAVAILABLE);
    for (int producerId = 1; producerId <= 3; producerId++) {
      assertThat(writeOffsets("job", createWrite(producerId, 1, 0, 1)).isSuccess()).isTrue();
    }
    assertFailure(writeOffsets("job", createWrite(4, 1, 0, 1)), ErrorCode.RANGE_UNAVAILABLE);
    endTransaction("job", createWrite(1, 1, 0, 1), /* commits= */ false);
    assertThat(writeOffsets("job", createWrite(4, 1, 0, 1)).isSuccess()).isTrue();
  }

  @Test
  void takesSuccessiveTransactionsOfAllRanges() {
    for (int number = 0; number < 5; number++) {
      var write = createWrite(1, number, 0, RANGE_COUNT).setCommittedPredecessorCount(1);
      assertThat(writeOffsets("job", write).isSuccess()).as("number=%d", number).isTrue();
    }
    endTransaction("job", createWrite(1, 4, 0, 0), /* commits= */ true);

    assertThat(fetchOffsets("job"))
        .hasSize(RANGE_COUNT)
        .allMatch(offset -> offset.getOffset() == 4);
  }

  @Test
  void countsPendingOffsetsOfOtherRangesTowardEntryLimit() {
    PendingOffsets.Builder first = createWrite(1, 0, 0, 200);
    PendingOffsets.Builder second = createWrite(2, 0, 200, 400);
    for (PendingOffsets.Builder write : List.of(first, second)) {
      write.getOffsetsBuilderList().forEach(offset -> offset.setMetadata("m".repeat(4000)));
    }

    assertThat(writeOffsets("job", first).isSuccess()).isTrue();
    assertFailure(writeOffsets("job", second), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void boundsPendingOffsetsOfOneEntry() {
    assertThat(
            IntStream.range(0, 10)
                .filter(id -> writeOffsets("job", createWrite(id, 0, 0, RANGE_COUNT)).isSuccess())
                .count())
        .isEqualTo(3);
  }

  @Test
  void evictsEndedTransactionsOfEntryWithMostProducers() {
    shard.maxOffsetBytes = 16 << 10;
    commitTransaction("steady", createWrite(1, 1, 0, 1));
    commitTransaction("steady", createWrite(2, 2, 0, 1));
    for (int producerId = 10; producerId < 300; producerId++) {
      commitTransaction("changing", createWrite(producerId, 1, 0, 1));
    }
    shard.restoreFromSnapshot();

    assertThat(shard.state.getOffsetBytes()).isLessThan(4 << 10);
    commitTransaction("steady", createWrite(1, 1, 0, 1));
    assertThat(fetchOffsets("steady")).containsExactly(buildOffset(0, 2));
  }

  /** Each offset is the transaction's {@code number}. */
  private static PendingOffsets.Builder createWrite(
      long producerId, long number, int firstIndex, int endIndex) {
    return PendingOffsets.newBuilder()
        .setTransaction(TransactionKey.newBuilder().setProducerId(producerId).setNumber(number))
        .addAllOffsets(
            IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> buildOffset(index, number))
                .toList());
  }

  private void commitTransaction(String group, PendingOffsets.Builder write) {
    assertThat(writeOffsets(group, write)).matches(Result::isSuccess);
    endTransaction(group, write, /* commits= */ true);
  }

  private Result<OperationResult> writeOffsets(String group, PendingOffsets.Builder write) {
    GroupTopic key = buildGroupKey(group, topicId);
    long epoch =
        shard
            .executeOperation(buildAdvance(key, ++requestId, 1000))
            .getValue()
            .getGroupOffsets()
            .getEpoch();
    Operation.Builder commit = buildCommit(key, epoch, 1).toBuilder();
    commit.getCommitOffsetsBuilder().addPendingOffsets(write);
    return shard.executeOperation(commit.build());
  }

  private void endTransaction(String group, PendingOffsets.Builder write, boolean commits) {
    shard.applyCommand(
        Command.newBuilder()
            .setEndPendingOffsets(
                EndPendingOffsets.newBuilder()
                    .setKey(buildGroupKey(group, topicId))
                    .setTransaction(write.getTransaction())
                    .setCommits(commits)));
  }

  private List<CommittedOffset> fetchOffsets(String group) {
    return shard
        .executeOperation(buildFetch(buildGroupKey(group, topicId)))
        .getValue()
        .getGroupOffsets()
        .getOffsetsList();
  }
}
