package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildAlter;
import static io.seglog.metadata.TestOperations.buildCreate;
import static io.seglog.metadata.TestOperations.buildDelete;
import static io.seglog.metadata.TestOperations.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicPage;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.message.shard.Command;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicCommandsTest {
  private final TestShard shard = new TestShard();
  private final TopicId topicId = shard.generateId("t");
  private final Operation create = buildCreate("t", topicId, 4, shard.timeMillis);

  @Test
  void repeatsResultOfRetriedCreate() {
    TopicInfo topic = shard.executeOperation(create).getValue().getTopic();

    assertThat(topic.getRoutesList()).extracting(Route::getLeaderId).containsExactly(1, 2, 3, 1);
    assertThat(shard.executeOperation(create).getValue().getTopic()).isEqualTo(topic);
  }

  /** With 1,025 names, at least one shares its epoch floor with an earlier one. */
  @Test
  void reportsNoDeletedEpochsForNewName() {
    for (int index = 0; index <= 1024; index++) {
      TopicId id = shard.createTopic("t" + index, 1);

      assertThat(readPredecessorEndEpoch(id)).isZero();
      shard.rollRange(id.getRangeId(0), null, TestShard.REPLICAS);
      shard.removeTopic(id);
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 3", "5, 7, 3", "5, 8, 0", "6, 8, 3", "6, 100, 3", "4, 8, 3"})
  void remembersLatestDeletedNames(int commandVersion, int laterCount, int expectedEpoch) {
    shard.commandVersion = commandVersion;
    shard.maxHistoryEntryCount = 8;
    shard.removeTopic(shard.createRange(0).getTopicId());
    // A successor without records passes the name on, and a new name without records is not kept.
    shard.removeTopic(shard.createTopic("t", 1));
    for (int index = 0; index < laterCount; index++) {
      shard.timeMillis++;
      shard.removeTopic(shard.createTopic("empty" + index, 1));
      TopicId id = shard.createTopic("other" + index, 1);
      shard.rollRange(id.getRangeId(0), null, TestShard.REPLICAS);
      shard.removeTopic(id);
      shard.restoreFromSnapshot();
    }

    TopicId id = shard.createTopic("t", 1);
    shard.restoreFromSnapshot();

    assertThat(readPredecessorEndEpoch(id)).isEqualTo(expectedEpoch);
  }

  private int readPredecessorEndEpoch(TopicId id) {
    return shard.listSegments(id.getRangeId(0), ListSegments.newBuilder()).getTopicFirstEpoch();
  }

  @Test
  void delayedCreateDoesNotResurrectDeletedTopic() {
    shard.executeOperation(create);
    shard.removeTopic(topicId);
    shard.restoreFromSnapshot();

    assertThat(shard.executeOperation(create).isSuccess()).isTrue();
    assertFailure(shard.lookUpTopic("t"), ErrorCode.UNKNOWN_TOPIC);
  }

  @Test
  void refusesDelayedCreateAfterItsEvictionFromHistory() {
    shard.executeOperation(create);
    shard.removeTopic(topicId);
    shard.timeMillis += Duration.ofHours(1).toMillis();
    for (int count = 0; count < RequestHistory.MIN_ENTRY_COUNT; count++) {
      shard.removeTopic(shard.createTopic("other", 1));
    }
    shard.restoreFromSnapshot();

    assertFailure(shard.executeOperation(create), ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(shard.lookUpTopic("t"), ErrorCode.UNKNOWN_TOPIC);
  }

  @Test
  void requesterWithFastClockDoesNotRaiseHorizon() {
    shard.executeOperation(buildCreate("t", topicId, 1, Long.MAX_VALUE));
    shard.removeTopic(topicId);
    for (int count = 0; count < 2 * RequestHistory.MIN_ENTRY_COUNT; count++) {
      shard.timeMillis += Duration.ofMinutes(1).toMillis();
      shard.removeTopic(shard.createTopic("other", 1));
    }

    assertThat(
            shard
                .executeOperation(buildCreate("t", shard.generateId("t"), 1, shard.timeMillis))
                .isSuccess())
        .isTrue();
  }

  @Test
  void evictsRecentRequestsBeyondTheHistoryLimitOfTheLeader() {
    shard.maxHistoryEntryCount = 4096;
    shard.executeOperation(create);
    shard.removeTopic(topicId);
    shard.timeMillis++;
    for (int count = 0; count < shard.maxHistoryEntryCount; count++) {
      shard.removeTopic(shard.createTopic("other", 1));
    }

    assertFailure(shard.executeOperation(create), ErrorCode.OUTCOME_UNKNOWN);
  }

  @ParameterizedTest
  @CsvSource({"4, 200, true", "5, 200, false", "5, 100, true"})
  void appliesHistoryLimitBelow4096FromVersion5(int version, int churnCount, boolean isRemembered) {
    shard.commandVersion = version;
    shard.maxHistoryEntryCount = 128;
    shard.executeOperation(create);
    shard.removeTopic(topicId);
    shard.timeMillis++;
    for (int count = 0; count < churnCount; count++) {
      shard.timeMillis++;
      shard.removeTopic(shard.createTopic("other", 1));
    }

    assertThat(shard.executeOperation(create).isSuccess()).isEqualTo(isRemembered);
  }

  @Test
  void churnWithFutureIssueTimesDoesNotBlockOtherRequesters() {
    shard.maxHistoryEntryCount = 4096;
    long futureMillis = shard.timeMillis + Duration.ofDays(365).toMillis();
    for (int count = 0; count <= shard.maxHistoryEntryCount; count++) {
      TopicId churnedId = shard.generateId("other");
      shard.executeOperation(buildCreate("other", churnedId, 1, futureMillis));
      shard.removeTopic(churnedId);
    }

    assertThat(shard.executeOperation(buildCreate("t", topicId, 1, shard.timeMillis)).isSuccess())
        .isTrue();
  }

  @Test
  void delayedAttemptOfRefusedCreateStaysRefused() {
    TopicId existingId = shard.createTopic("t", 1);
    assertFailure(shard.executeOperation(create), ErrorCode.TOPIC_EXISTS);
    shard.removeTopic(existingId);

    assertFailure(shard.executeOperation(create), ErrorCode.TOPIC_EXISTS);
    assertFailure(shard.lookUpTopic("t"), ErrorCode.UNKNOWN_TOPIC);
  }

  @Test
  void delayedDeleteDoesNotRemoveRecreatedTopic() {
    shard.executeOperation(create);
    assertThat(shard.executeOperation(buildDelete(topicId, 7)).isSuccess()).isTrue();
    TopicId recreatedId = shard.createTopic("t", 1);

    assertThat(shard.executeOperation(buildDelete(topicId, 7)).isSuccess()).isTrue();
    assertFailure(shard.executeOperation(buildDelete(topicId, 8)), ErrorCode.UNKNOWN_TOPIC);
    assertThat(shard.lookUpTopic("t").getValue().getTopicId()).isEqualTo(recreatedId.toKey());
  }

  @Test
  void markedTopicStaysVisibleAndOnlyFirstDeleteSucceeds() {
    RangeId rangeId = shard.createRange(2);
    TopicId markedId = rangeId.getTopicId();

    assertFailure(shard.executeOperation(buildDelete(markedId, 7)), ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(shard.executeOperation(buildDelete(markedId, 8)), ErrorCode.OUTCOME_UNKNOWN);
    assertThat(shard.lookUpTopic("t").isSuccess()).isTrue();
    assertFailure(shard.executeOperation(create), ErrorCode.TOPIC_EXISTS);
    assertThat(shard.deletedSegments).isEmpty();

    shard.applyCommand(Command.newBuilder().setRemoveTopic(markedId.toKey()));

    assertThat(shard.executeOperation(buildDelete(markedId, 7)).isSuccess()).isTrue();
    assertFailure(shard.executeOperation(buildDelete(markedId, 8)), ErrorCode.UNKNOWN_TOPIC);
    assertThat(shard.deletedSegments).extracting(SegmentId::epoch).containsExactly(1, 2, 3);
    assertThat(shard.changedRanges).containsExactly(rangeId);
  }

  /** Kafka clients discard metadata whose leader epoch is below one that they have seen. */
  @Test
  void epochsIncreaseAcrossRecreationWithOtherRangeCounts() {
    shard.executeOperation(create);
    int lastEpoch = shard.rollRange(topicId.getRangeId(3), null, TestShard.REPLICAS).getEpoch();
    shard.removeTopic(topicId);
    shard.removeTopic(shard.createTopic("t", 1));
    shard.restoreFromSnapshot();

    shard.executeOperation(buildAlter(shard.createTopic("t", 2), 1, 4));

    assertThat(shard.lookUpTopic("t").getValue().getRoutesList())
        .hasSize(4)
        .allMatch(route -> route.getEpoch() > lastEpoch + 1);
  }

  @Test
  void delayedAlterDoesNotOverwriteLaterAlter() {
    shard.executeOperation(create);
    Operation first = buildAlter(topicId, 1, 0, "retention.ms=1", "segment.ms=5");
    shard.executeOperation(first);
    shard.executeOperation(buildAlter(topicId, 2, 0, "retention.ms"));

    TopicInfo topic = shard.executeOperation(first).getValue().getTopic();

    assertThat(topic.getConfigOverridesList()).isEqualTo(parseConfig("segment.ms=5"));
    assertThat(topic.getConfig().getRetentionMillis()).isEqualTo(Duration.ofDays(7).toMillis());
    assertThat(shard.changedRanges).hasSize(8);
  }

  @Test
  void refusesToDecreaseRangeCount() {
    shard.executeOperation(create);

    assertFailure(
        shard.executeOperation(buildAlter(topicId, 1, 3, "segment.ms=5")),
        ErrorCode.INVALID_REQUEST);
    assertThat(shard.lookUpTopic("t").getValue().getConfigOverridesList()).isEmpty();
  }

  @Test
  void refusesRangesBeyondShardLimitUntilSomeAreDeleted() {
    shard.maxRangeCount = 5;
    TopicId otherId = shard.createTopic("other", 2);

    assertFailure(shard.executeOperation(create), ErrorCode.INVALID_REQUEST);
    assertFailure(shard.executeOperation(buildAlter(otherId, 1, 6)), ErrorCode.INVALID_REQUEST);
    shard.removeTopic(otherId);
    shard.createTopic("t", 5);
    assertThat(shard.state.getTopics().getRangeCount()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({
    "'','',a b,true",
    "b,'',b b1,true",
    "b,b,b1 b2,false",
    "'',b2,c,false",
    "b,c,'',false"
  })
  void listsTopicsByPrefixAndCursor(
      String prefix, String afterName, String expectedNames, boolean expectedHasMore) {
    List.of("b2", "a", "c", "b", "b1").forEach(name -> shard.createTopic(name, 1));
    var request = ListTopics.newBuilder().setNamePrefix(prefix).setAfterName(afterName).setLimit(2);

    TopicPage page =
        shard
            .executeOperation(Operation.newBuilder().setListTopics(request).build())
            .getValue()
            .getTopicPage();

    assertThat(
            page.getTopicsList().stream()
                .map(TopicSummary::getName)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedNames);
    assertThat(page.getHasMore()).isEqualTo(expectedHasMore);
  }
}
