package io.seglog.metadata.state;

import static io.seglog.metadata.TestOperations.assertFailure;
import static io.seglog.metadata.TestOperations.buildCreate;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.OperationResult;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No client and no single clock can raise the horizon of a history above honest requests. */
class FutureIssueTimeTest {
  private static final int HISTORY_SIZE = 4096;
  private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

  private final TestShard shard = new TestShard();

  FutureIssueTimeTest() {
    shard.maxHistoryEntryCount = HISTORY_SIZE;
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 1L << 40})
  void createsAfterDeletionOfTopicsFromFuture(long skewMillis) {
    createAndDeleteTopics(HISTORY_SIZE + 10, shard.timeMillis + skewMillis);
    shard.timeMillis += 10;

    assertThat(createTopic("honest", shard.timeMillis)).matches(Result::isSuccess);
  }

  @Test
  void createsAfterUpperBoundWasWrong() {
    long correctMillis = shard.timeMillis;
    createAndDeleteTopics(2000, correctMillis);
    shard.timeMillis += YEAR_MILLIS;
    shard.timeUncertaintyMillis = YEAR_MILLIS;
    createAndDeleteTopics(2000, shard.timeMillis);
    shard.timeMillis += Duration.ofMinutes(11).toMillis();
    createAndDeleteTopics(1, shard.timeMillis);
    // The clocks of a majority are still at the correct time.
    shard.timeMillis = correctMillis + Duration.ofMinutes(11).toMillis();
    shard.timeUncertaintyMillis = 0;

    assertThat(createTopic("honest", shard.timeMillis)).matches(Result::isSuccess);
  }

  @Test
  void recoversHistoryThatEarlierVersionMovedToFuture() {
    shard.commandVersion = 3;
    createAndDeleteTopics(HISTORY_SIZE + 10, shard.timeMillis + YEAR_MILLIS);
    assertFailure(createTopic("honest", shard.timeMillis), ErrorCode.OUTCOME_UNKNOWN);
    shard.restoreFromSnapshot();
    shard.commandVersion = ShardState.TOPIC_RULES_COMMAND_VERSION;

    for (int round = 0; round < 3; round++) {
      shard.timeMillis += 10;
      createAndDeleteTopics(10, shard.timeMillis);
    }
  }

  private void createAndDeleteTopics(int count, long issuedAtMillis) {
    List<TopicId> topicIds =
        IntStream.range(0, count)
            .mapToObj(index -> createTopic("t" + index, issuedAtMillis))
            .map(result -> TopicId.fromKey(result.getValue().getTopic().getTopicId()))
            .toList();
    topicIds.forEach(shard::removeTopic);
    assertThat(shard.state.getTopics().listTopics()).isEmpty();
  }

  private Result<OperationResult> createTopic(String name, long issuedAtMillis) {
    return shard.executeOperation(buildCreate(name, shard.generateId(name), 1, issuedAtMillis));
  }
}
