package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.TopicSummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Appends that seal often, topic churn and listings, each checked as it returns. */
final class SplitLoad {
  static final List<String> TOPICS =
      IntStream.range(0, 12).mapToObj(index -> "stable-" + index).toList();

  private final RecoveryFixture fixture;
  private final Set<String> createdNames = new TreeSet<>();
  private boolean isRunning = true;
  private int churnCount;
  private int listingCount;

  SplitLoad(RecoveryFixture fixture) {
    this.fixture = fixture;
    for (String topic : TOPICS) {
      fixture.createTopic(topic, 1, RecoveryFixture.SMALL_SEGMENTS);
      fixture.appendRecords(topic, 1, 10);
    }
    repeatAction(() -> fixture.sendRecord(fixture.cluster.getSampler().drawElement(TOPICS), 0, 0));
    churnTopic();
    listTopics();
  }

  /** Stops the load, and requires every acknowledged record and topic on a healthy cluster. */
  void verifyResults() {
    isRunning = false;
    fixture.awaitAppends();
    fixture.awaitHealth();
    // Covers an audit by each broker, which would delete the replicas of a forgotten topic.
    fixture.runSeconds(25);
    assertThat(fixture.appendFailures).isEmpty();
    assertThat(listingCount).isPositive();
    assertThat(fixture.listTopics())
        .extracting(TopicSummary::getName)
        .containsAll(createdNames)
        .containsAll(TOPICS)
        .doesNotHaveDuplicates();
    fixture.verifyAllRecords();
    assertThat(fixture.cluster.sumCounters()).containsEntry("shard_replica_failures", 0L);
  }

  private void repeatAction(Runnable action) {
    if (isRunning) {
      action.run();
      fixture.simulator.schedule(Duration.ofMillis(8), () -> repeatAction(action));
    }
  }

  /** G3: a lookup reflects each acknowledged creation and deletion. */
  private void churnTopic() {
    if (!isRunning) {
      return;
    }
    String name = "churn-" + churnCount++;
    boolean isKept = churnCount % 20 == 0;
    fixture.admin.createTopic(
        name,
        1,
        Map.of(),
        creation ->
            fixture.admin.describeTopic(
                name,
                lookup -> {
                  assertThat(creation.isSuccess() && lookup.hasErrorCode(ErrorCode.UNKNOWN_TOPIC))
                      .as("%s is lost", name)
                      .isFalse();
                  if (isKept && creation.isSuccess()) {
                    createdNames.add(name);
                    churnTopic();
                  } else {
                    deleteTopic(name);
                  }
                }));
  }

  private void deleteTopic(String name) {
    fixture.admin.deleteTopic(
        name,
        deletion ->
            fixture.admin.describeTopic(
                name,
                lookup -> {
                  assertThat(deletion.isSuccess() && lookup.isSuccess())
                      .as("%s has returned", name)
                      .isFalse();
                  fixture.simulator.schedule(Duration.ofMillis(5), this::churnTopic);
                }));
  }

  private void listTopics() {
    if (!isRunning) {
      return;
    }
    fixture.admin.listTopics(
        "stable-",
        listing -> {
          if (listing.isSuccess() && listing.getValue().unavailableShardIds().isEmpty()) {
            listingCount++;
            assertThat(listing.getValue().topics())
                .extracting(TopicSummary::getName)
                .containsExactlyInAnyOrderElementsOf(TOPICS);
          }
          fixture.simulator.schedule(Duration.ofMillis(3), this::listTopics);
        });
  }
}
