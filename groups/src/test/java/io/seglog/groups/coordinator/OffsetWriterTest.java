package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetWriterTest implements OffsetWriter.Owner {
  private final LocalShard shard = new LocalShard();
  private final List<String> events = new ArrayList<>();
  private final OffsetWriter writer;
  private boolean isGroupActive;

  OffsetWriterTest() {
    shard.createTopic(1);
    writer =
        new OffsetWriter(
            shard.environment, shard.openTopic().session(), new CommitOrder(null), this);
  }

  @ParameterizedTest
  @CsvSource({
    "none, SUCCESS",
    "otherCoordinator, fenced OUTCOME_UNKNOWN",
    "outage, failure SHARD_UNAVAILABLE",
    "deletion, failure UNKNOWN_TOPIC"
  })
  void reportsWhatCommitReveals(String fault, String expectedEvents) {
    switch (fault) {
      case "otherCoordinator" -> shard.openTopic();
      case "outage" -> shard.isAvailable = false;
      case "deletion" -> shard.deleteTopic();
      default -> {}
    }
    shard.completeRequests();
    long faultNanos = shard.environment.clock().getNanoTime();
    assertThat(writer.wasValidAt(faultNanos)).isFalse();

    writer.commitOffsets(
        List.of(CommittedOffset.newBuilder().setOffset(1).build()), List.of(), this::addResult);
    shard.completeRequests();

    assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
    assertThat(writer.wasValidAt(faultNanos)).isEqualTo(fault.equals("none"));
  }

  @ParameterizedTest
  @CsvSource({
    // is active, rejoin timeout, elapsed time, stored value
    "true, 0, 1, true",
    "false, 0, 1, false",
    "false, 45, 44, true",
    "false, 45, 46, false",
    "true, 45, 46, true"
  })
  void storesWhetherMembersMayExist(
      boolean isActive, int timeoutSeconds, int elapsedSeconds, boolean hasMembers) {
    isGroupActive = isActive;
    writer.startRejoinTimer(Duration.ofSeconds(timeoutSeconds).toNanos());
    writer.storeMemberPresence();

    shard.simulator.runFor(Duration.ofSeconds(elapsedSeconds));

    assertThat(shard.fetchEntry().getHasMembers()).isEqualTo(hasMembers);
    assertThat(writer.awaitsEarlierMembers()).isEqualTo(elapsedSeconds < timeoutSeconds);
  }

  @ParameterizedTest
  @CsvSource({"1 2 3, 1 2 3", "1 3 2 4, 1 3 4", "2 2 1, 2 2"})
  void refusesOvertakenCommit(String submitted, String accepted) {
    assertThat(
            Arrays.stream(submitted.split(" ", -1))
                .filter(number -> writer.recordSubmission(Long.parseLong(number)))
                .toList())
        .containsExactly(accepted.split(" ", -1));
  }

  @Override
  public boolean isGroupActive() {
    return isGroupActive;
  }

  @Override
  public void onFenced() {
    events.add("fenced");
  }

  @Override
  public void onWriteFailure() {
    events.add("failure");
  }

  private void addResult(Result<Empty> result) {
    events.add(result.isSuccess() ? "SUCCESS" : result.getFailure().getCode().name());
  }
}
