package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.buildAdvance;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildCommit;
import static io.seglog.metadata.TestOperations.buildFetch;
import static io.seglog.metadata.TestOperations.buildGroupKey;
import static io.seglog.metadata.TestOperations.buildOffset;
import static io.seglog.metadata.TestOperations.buildSeal;
import static io.seglog.metadata.TestOperations.buildTrim;
import static io.seglog.protocol.message.RangeStart.Source.NATIVE_LATEST;
import static io.seglog.protocol.message.RangeStart.Source.OBSERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StartChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Start positions and offset reset markers. Each read follows a restore from a snapshot. */
class StoredStartsTest {
  private static final String GROUP = "g";

  private final TestShard shard = new TestShard();
  private TopicId topicId = shard.createTopic("t", 3);
  private long requestId;

  @Test
  void storesStartOnlyForRangesWithoutRecordOrOffset() {
    topicId = shard.createTopic("wide", 5);
    shard.rollRange(topicId.getRangeId(0), null, TestShard.REPLICAS);
    appendSegment(1);
    appendSegment(2);
    shard.executeOperation(buildTrim(topicId.getRangeId(2), 10));
    commitChange(StartChange.newBuilder(), buildOffset(3, 0));

    commitChange(StartChange.newBuilder().setObservesEmptyRanges(true));

    assertThat(listStarts()).containsExactly("OBSERVED 2=10", "OBSERVED 4=0");
  }

  @Test
  void keepsFirstStartUntilCommit() {
    commitChange(createChange(OBSERVED, 0, 5));
    commitChange(createChange(OBSERVED, 0, 9));
    assertThat(listStarts()).containsExactly("OBSERVED 0=5");

    commitChange(StartChange.newBuilder(), buildOffset(0, 7));
    commitChange(createChange(OBSERVED, 0, 9));
    assertThat(listStarts()).isEmpty();
  }

  @Test
  void returnsNoStartBelowStartOffset() {
    commitChange(StartChange.newBuilder().setObservesEmptyRanges(true));
    appendSegment(0);
    shard.executeOperation(buildTrim(topicId.getRangeId(0), 4));

    assertThat(listStarts()).startsWith("OBSERVED 0=4");
    assertThat(fetchEntry().getStarts().getRangesList())
        .map(RangeStart::getMayHaveRecords)
        .containsExactly(true, false, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 3, Integer.MAX_VALUE})
  void ignoresStartOfAbsentRange(int index) {
    commitChange(createChange(OBSERVED, index, 5));
    commitChange(createChange(OBSERVED, index, 5).setCommitsRanges(true));

    assertThat(listStarts()).isEmpty();
    assertThat(fetchEntry().getOffsetsList()).isEmpty();
  }

  @Test
  void commitsOnlyInitialRangesWithoutOffsetAtTheirLowestStart() {
    commitChange(createChange(OBSERVED, 1, 2).setMaxInitialRangeCount(2), buildOffset(0, 1));
    var change = StartChange.newBuilder().setCommitsRanges(true);
    for (int index = 0; index < 3; index++) {
      change.mergeFrom(createChange(NATIVE_LATEST, index, 9).build());
    }

    commitChange(change);

    assertThat(fetchEntry().getOffsetsList()).containsExactly(buildOffset(0, 1), buildOffset(1, 2));
    assertThat(listStarts()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5, 9", "6, 0"})
  void commitsFirstRecordOfRecreatedTopicFromVersion6(int version, long expectedOffset) {
    shard.commandVersion = version;
    commitChange(StartChange.newBuilder().setHasKafkaReaders(true));
    recreateTopic();
    appendSegment(0);

    commitChange(createChange(OBSERVED, 0, 9).setCommitsRanges(true));

    assertThat(fetchEntry().getOffsetsList()).containsExactly(buildOffset(0, expectedOffset));
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "6, 4"})
  void commitsNoStartBelowTrimFromVersion6(int version, long expectedOffset) {
    shard.commandVersion = version;
    commitChange(StartChange.newBuilder().setObservesEmptyRanges(true));
    appendSegment(0);
    shard.executeOperation(buildTrim(topicId.getRangeId(0), 4));

    commitChange(createChange(OBSERVED, 0, 9).setCommitsRanges(true));

    assertThat(fetchEntry().getOffsetsList()).containsExactly(buildOffset(0, expectedOffset));
  }

  @Test
  void keepsInitialRangeCountWhileEntryHasOffset() {
    commitChange(StartChange.newBuilder(), buildOffset(0, 1));
    assertThat(shard.executeOperation(buildAlter(topicId, 1, 5)).isSuccess()).isTrue();
    commitChange(StartChange.newBuilder().setMaxInitialRangeCount(0));
    assertThat(fetchEntry().getStarts().getInitialRangeCount()).isEqualTo(3);

    commitChange(StartChange.newBuilder(), CommittedOffset.getDefaultInstance());
    assertThat(fetchEntry().getStarts().hasInitialRangeCount()).isFalse();
  }

  @Test
  void storesNoInitialRangeCountForOffsetsOfEarlierCommandVersion() {
    shard.commandVersion = 4;
    shard.executeOperation(buildCommit(getKey(), advanceEpoch(), 1, buildOffset(0, 1)));
    shard.commandVersion = ShardState.COMMAND_VERSION;

    commitChange(StartChange.newBuilder(), buildOffset(0, 2));

    assertThat(fetchEntry().getStarts().hasInitialRangeCount()).isFalse();
  }

  @Test
  void limitsStartsToQuarterOfOffsetBytes() {
    topicId = shard.createTopic("wide", 100);
    shard.maxOffsetBytes = 40 * EntryStarts.START_SIZE_BYTES;

    commitChange(StartChange.newBuilder().setObservesEmptyRanges(true));

    assertThat(listStarts()).hasSize(10);
    assertThat(shard.state.getOffsetBytes())
        .isEqualTo(GroupEntry.EMPTY_SIZE_BYTES + 10 * EntryStarts.START_SIZE_BYTES);
    shard.removeTopic(topicId);
    assertThat(shard.state.getOffsetBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAtFirstRecordOnlyIfDeletedTopicHadKafkaReaders(boolean hasReaders) {
    commitChange(StartChange.newBuilder().setHasKafkaReaders(hasReaders));
    recreateTopic();
    recreateTopic();

    commitChange(StartChange.newBuilder(), buildOffset(1, 4));

    assertThat(listStarts())
        .isEqualTo(hasReaders ? List.of("FIRST_RECORD 0=0", "FIRST_RECORD 2=0") : List.of());
    assertThat(fetchEntry().getStarts().getInitialRangeCount()).isEqualTo(hasReaders ? 0 : 3);
    commitChange(StartChange.newBuilder().setClearsResetMarker(true));
    assertThat(listStarts()).isEmpty();
  }

  @Test
  void evictsOldestMarkersAndExpiresTheOthers() {
    shard.maxOffsetBytes = 64 << 10;
    for (int index = 0; index < 100; index++) {
      deleteTopicWithReaders("churn-" + index);
    }
    shard.restoreFromSnapshot();
    ResetMarkers markers = shard.state.getOffsets().getMarkers();
    assertThat(shard.state.getOffsetBytes()).isBetween(7L << 10, 8L << 10);
    assertThat(markers.hasMarker(GROUP, "churn-0")).isFalse();
    assertThat(markers.hasMarker(GROUP, "churn-99")).isTrue();

    shard.timeMillis += ResetMarkers.LIFETIME_MILLIS;
    shard.createTopic("later", 1);

    assertThat(shard.state.getOffsetBytes()).isZero();
  }

  @Test
  void listsOneItemThroughWhichAllMarkersOfGroupAreDeleted() {
    deleteTopicWithReaders("a");
    deleteTopicWithReaders("b");
    assertThat(listEntries("")).isEmpty();
    assertThat(listEntries("f")).isEmpty();
    List<GroupTopicSummary> entries = listEntries(GROUP);
    assertThat(entries).singleElement().matches(GroupTopicSummary::getIsResetMarker);

    shard.executeOperation(
        Operation.newBuilder().setDeleteResetMarkers(entries.getFirst().getKey()).build());

    assertThat(shard.state.getOffsetBytes()).isZero();
  }

  private static StartChange.Builder createChange(
      RangeStart.Source source, int index, long offset) {
    return StartChange.newBuilder()
        .addRanges(
            RangeStart.newBuilder().setSource(source).setRangeIndex(index).setOffset(offset));
  }

  private void appendSegment(int index) {
    shard.rollRange(topicId.getRangeId(index), null, TestShard.REPLICAS);
    shard.rollRange(topicId.getRangeId(index), buildSeal(10), List.of());
  }

  private void recreateTopic() {
    shard.removeTopic(topicId);
    topicId = shard.createTopic("t", 3);
  }

  private void deleteTopicWithReaders(String name) {
    topicId = shard.createTopic(name, 1);
    commitChange(StartChange.newBuilder().setHasKafkaReaders(true));
    shard.removeTopic(topicId);
  }

  private GroupTopic getKey() {
    return buildGroupKey(GROUP, topicId);
  }

  private long advanceEpoch() {
    return shard
        .executeOperation(buildAdvance(getKey(), ++requestId, 1000))
        .getValue()
        .getGroupOffsets()
        .getEpoch();
  }

  private void commitChange(StartChange.Builder change, CommittedOffset... offsets) {
    Operation.Builder commit = buildCommit(getKey(), advanceEpoch(), 1, offsets).toBuilder();
    commit.getCommitOffsetsBuilder().addStartChanges(change);
    assertThat(shard.executeOperation(commit.build()).isSuccess()).isTrue();
  }

  private GroupOffsets fetchEntry() {
    long sizeBytes = shard.state.getOffsetBytes();
    shard.restoreFromSnapshot();
    assertThat(shard.state.getOffsetBytes()).isEqualTo(sizeBytes);
    return shard.executeOperation(buildFetch(getKey())).getValue().getGroupOffsets();
  }

  private List<String> listStarts() {
    return fetchEntry().getStarts().getRangesList().stream()
        .map(start -> start.getSource() + " " + start.getRangeIndex() + "=" + start.getOffset())
        .toList();
  }

  private List<GroupTopicSummary> listEntries(String group) {
    var listing = ListGroupTopics.newBuilder().setGroup(group);
    return shard
        .executeOperation(Operation.newBuilder().setListGroupTopics(listing).build())
        .getValue()
        .getGroupTopicPage()
        .getEntriesList();
  }
}
