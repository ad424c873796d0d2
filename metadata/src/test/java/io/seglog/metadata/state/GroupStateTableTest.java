package io.seglog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.GroupStateRecords;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ReadGroupState;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.protocol.message.shard.Command;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Group "g" starts with epoch 1, writer 1, sequence 5 and the records a=1 and b=2. */
class GroupStateTableTest {
  private final TestShard shard = new TestShard();

  @BeforeEach
  void createEntry() {
    applyWrite(createWrite("g", 1, 5, "a=1", "b=2").setExpectedEpoch(0)).getValue();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the next write,              g, 1, 6,   ,                      , b=2 a=9",
    "a repetition,                g, 1, 5,   ,                      , a=1 b=2",
    "a delayed write,             g, 1, 4,   , OUT_OF_ORDER_SEQUENCE, a=1 b=2",
    "a write without a claim,     g, 2, 6,   , STALE_EPOCH,           a=1 b=2",
    "a claim,                     g, 2, 1,  1,                      , b=2 a=9",
    "an unconditional claim,      g, 2, 1, -1,                      , b=2 a=9",
    "a delayed claim,             g, 2, 1,  7, STALE_EPOCH,           a=1 b=2",
    "a second creation,           g, 2, 1,  0, STALE_EPOCH,           a=1 b=2",
    "a write of an absent entry,  h, 1, 6,   , UNKNOWN_GROUP,         ''",
    "a claim of an absent entry,  h, 2, 1,  1, UNKNOWN_GROUP,         ''"
  })
  void appliesOnlyWritesOfCurrentWriter(
      String description,
      String group,
      long writerId,
      long sequence,
      @Nullable Long expectedEpoch,
      @Nullable ErrorCode expectedError,
      String expectedRecords)
      throws InvalidProtocolBufferException {
    WriteGroupState.Builder write = createWrite(group, writerId, sequence, "a=9");
    if (expectedEpoch != null) {
      write.setExpectedEpoch(expectedEpoch);
    }
    shard.restoreFromSnapshot();

    Result<OperationResult> result = applyWrite(write);

    assertThat(result.isFailure() ? result.getFailure().getCode() : null)
        .as(description)
        .isEqualTo(expectedError);
    assertThat(String.join(" ", readRecords(group))).isEqualTo(expectedRecords);
  }

  @Test
  void deletesAndReplacesRecords() throws InvalidProtocolBufferException {
    applyWrite(createWrite("g", 1, 6, "a", "c=3"));
    assertThat(readRecords("g")).containsExactly("b=2", "c=3");

    applyWrite(createWrite("g", 1, 7, "d=4").setReplacesRecords(true));
    assertThat(readRecords("g")).containsExactly("d=4");

    applyWrite(createWrite("g", 1, 8).setRemovesEntry(true));
    assertThat(shard.state.getOffsetBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void appliesPartsTogetherOrNotAtAll(boolean isInterrupted) throws InvalidProtocolBufferException {
    String large = "c=" + "x".repeat(3 * GroupStateTable.PART_SIZE_BYTES);
    ByteString changes = encodeRecords("a", large);
    applyWrite(createWrite("g", 1, 6).setChanges(changes.substring(0, 100)).setHasMore(true));
    long sizeBytes = shard.state.getOffsetBytes();
    shard.restoreFromSnapshot();
    assertThat(shard.state.getOffsetBytes()).isEqualTo(sizeBytes);
    assertThat(readRecords("g")).containsExactly("a=1", "b=2");

    if (isInterrupted) {
      applyWrite(createWrite("g", 2, 1).setExpectedEpoch(1)).getValue();
    }
    applyWrite(createWrite("g", 1, 7).setChanges(changes.substring(100)));

    assertThat(readRecords("g"))
        .isEqualTo(isInterrupted ? List.of("a=1", "b=2") : List.of("b=2", large));
  }

  @Test
  void removesEntryWhoseWriteIsTooLargeOrMalformed() {
    applyWrite(createWrite("h", 1, 1, "a=1").setExpectedEpoch(0));
    shard.maxOffsetBytes = shard.state.getOffsetBytes();

    assertThat(
            List.of(
                applyWrite(createWrite("g", 1, 6, "c=3")),
                applyWrite(createWrite("h", 1, 2).setChanges(ByteString.copyFromUtf8("\n\n")))))
        .allMatch(result -> result.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(shard.state.getOffsetBytes()).isZero();
  }

  @Test
  void evictsOldestEntryForCommittedOffsets() {
    var advance = AdvanceGroupEpoch.newBuilder().setRetentionMillis(1000);
    advance.getKeyBuilder().setGroup("g").setTopicId(shard.createTopic("t", 1).toKey());
    applyWrite(createWrite("h", 1, 1, "a=1").setExpectedEpoch(0));
    shard.maxOffsetBytes = shard.state.getOffsetBytes();

    shard.executeOperation(Operation.newBuilder().setAdvanceGroupEpoch(advance).build()).getValue();

    assertThat(listGroups()).containsExactly("h");
    assertThat(shard.state.getOffsetBytes()).isLessThanOrEqualTo(shard.maxOffsetBytes);
  }

  @Test
  void expiresOnlyEntriesWithoutLaterWrite() {
    applyWrite(createWrite("h", 1, 1).setExpectedEpoch(0));
    long earlierWrite = shard.state.getGroupStates().getLastWrite();
    applyWrite(createWrite("g", 1, 6));
    shard.restoreFromSnapshot();

    shard.applyCommand(Command.newBuilder().setExpireGroupStates(earlierWrite));

    assertThat(listGroups()).containsExactly("g");
  }

  @Test
  void listsOnlyGroupsOfEndedProcessesAsOrphaned() {
    applyWrite(createWrite("h", 1, 1).setExpectedEpoch(0).setCoordinatorIncarnation(7));
    WriteGroupState.Builder marker = createWrite("i", 1, 1).setExpectedEpoch(0);
    marker.getKeyBuilder().setIsOutageMarker(true);
    applyWrite(marker);
    shard.restoreFromSnapshot();

    assertThat(shard.state.getGroupStates().listOrphanedGroups(Set.of(7L))).containsExactly("g");
  }

  @Test
  void continuesAboveLostEpochsAfterRemovingAllEntries() {
    shard.state.getGroupStates().removeEntries(1000);

    assertThat(listGroups()).isEmpty();
    assertThat(
            applyWrite(createWrite("g", 1, 6).setExpectedEpoch(0))
                .getValue()
                .getGroupState()
                .getEpoch())
        .isGreaterThan(1000);
  }

  private List<String> listGroups() {
    return shard.state.getGroupStates().listOrphanedGroups(Set.of());
  }

  private Result<OperationResult> applyWrite(WriteGroupState.Builder write) {
    return shard.executeOperation(Operation.newBuilder().setWriteGroupState(write).build());
  }

  private List<String> readRecords(String group) throws InvalidProtocolBufferException {
    var read = ReadGroupState.newBuilder().setKey(GroupStateKey.newBuilder().setGroup(group));
    ByteString bytes = ByteString.EMPTY;
    GroupStatePage page;
    do {
      read.setOffsetBytes(bytes.size());
      page =
          shard
              .executeOperation(Operation.newBuilder().setReadGroupState(read).build())
              .getValue()
              .getGroupState();
      assertThat(page.getRecords().size()).isLessThanOrEqualTo(GroupStateTable.PART_SIZE_BYTES);
      bytes = bytes.concat(page.getRecords());
    } while (page.getHasMore());
    return GroupStateRecords.parseFrom(bytes).getRecordsList().stream()
        .map(record -> record.getKey().toStringUtf8() + "=" + record.getValue().toStringUtf8())
        .toList();
  }

  private static WriteGroupState.Builder createWrite(
      String group, long writerId, long sequence, String... records) {
    return WriteGroupState.newBuilder()
        .setKey(GroupStateKey.newBuilder().setGroup(group))
        .setWriterId(writerId)
        .setSequence(sequence)
        .setChanges(encodeRecords(records));
  }

  /** A record is a key of one character, and optionally "=" and a value. */
  private static ByteString encodeRecords(String... records) {
    var encoded = GroupStateRecords.newBuilder();
    for (String text : records) {
      var record =
          encoded.addRecordsBuilder().setKey(ByteString.copyFromUtf8(text.substring(0, 1)));
      if (text.length() > 1) {
        record.setValue(ByteString.copyFromUtf8(text.substring(2)));
      }
    }
    return encoded.build().toByteString();
  }
}
