package io.seglog.groups.coordinator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.RangeStart;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A topic has two empty ranges, of which members get only the first. */
class StartPositionsTest implements StartPositions.Owner {
  private static final int RANGE_COUNT = 2;
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(45);

  private final LocalShard shard = new LocalShard();
  private StartPositions starts;
  private OpenTopic topic;
  private boolean hasReader;
  private long brokerChangeNanos = getNanoTime();

  StartPositionsTest() {
    shard.createTopic(RANGE_COUNT);
    topic = shard.openTopic();
    starts = new StartPositions(topic, GRACE_PERIOD.toNanos(), this);
  }

  @ParameterizedTest
  @CsvSource({
    // steps, the ranges whose starts a fetch returns, the stored has_kafka_readers
    "assign, '', true",
    "assign assign, '', true",
    "assign fetch fetch, '', true",
    "fetch assign, '', true",
    "assign fetch assign, 0, true",
    "assign fetch wait assign, 0, true",
    "assign fetch assign leave, '', false",
    "assign fetch leave assign, '', true",
    "assign outage, 0, true",
    "assign outage leave assign, 0, true",
    "assign outage leave wait assign, '', true",
    "assign outage wait leave assign, '', true",
    "assign fetch brokerChange leave, '', false",
    "assign fetch brokerChange leave assign, 0, true",
    "assign fetch brokerChange wait leave assign, '', true",
    "brokerChange assign fetch leave assign, '', true",
    "assign takeover, 0 1, true",
    "assign takeover leave assign, 0 1, true",
    "assign loseMembers takeover, 0 1, true",
    "assign loseMembers takeover wait, '', false",
    "assign leave takeover assign, '', true",
    "assign fetch brokerChange leave takeover assign, 0 1, true",
    "assign fetch brokerChange leave idle takeover assign, '', true",
    "assign recreate takeover, 0 1, true",
    "assign leave recreate takeover assign, '', true",
    "assign recreate takeover leave assign, 0 1, true",
    "assign recreate takeover assign fetch leave assign, '', true",
    "fail assign recover fetch assign, 0, true"
  })
  void returnsStartOnlyWhereMemberMayHaveLostIt(String steps, String indexes, boolean hasReaders) {
    for (String step : steps.split(" ", -1)) {
      runStep(step);
      shard.completeRequests();
    }

    assertThat(
            fetchStarts().stream()
                .map(start -> String.valueOf(start.getRangeIndex()))
                .distinct()
                .collect(joining(" ")))
        .isEqualTo(indexes);
    assertThat(shard.fetchEntry().getStarts().getHasKafkaReaders()).isEqualTo(hasReaders);
  }

  @Override
  public boolean hasKafkaReader() {
    return hasReader;
  }

  @Override
  public long getNanoTime() {
    return shard.environment.clock().getNanoTime();
  }

  @Override
  public long getBrokerChangeNanos() {
    return brokerChangeNanos;
  }

  private void runStep(String step) {
    switch (step) {
      case "assign" -> {
        starts.recordAssignment(List.of(0, -1, RANGE_COUNT), RANGE_COUNT);
        hasReader = true;
      }
      case "fetch" -> fetchStarts();
      case "loseMembers" -> hasReader = false;
      case "leave" -> {
        hasReader = false;
        starts.updateReaders(RANGE_COUNT);
      }
      case "idle" -> shard.simulator.runFor(GRACE_PERIOD.plusSeconds(1));
      case "wait" -> {
        runStep("idle");
        starts.updateReaders(RANGE_COUNT);
      }
      case "outage" -> starts.recordOutage();
      case "brokerChange" -> brokerChangeNanos = getNanoTime();
      case "takeover" -> {
        topic = shard.openTopic();
        starts = new StartPositions(topic, GRACE_PERIOD.toNanos(), this);
        starts.updateReaders(RANGE_COUNT);
      }
      case "recreate" -> {
        shard.deleteTopic();
        shard.createTopic(RANGE_COUNT);
      }
      case "fail" -> shard.isAvailable = false;
      case "recover" -> {
        shard.isAvailable = true;
        topic.session().commitOffsets(List.of(), _ -> {});
      }
      default -> throw new IllegalArgumentException("step=" + step + " is unknown");
    }
  }

  private List<RangeStart> fetchStarts() {
    return starts.selectStarts(
        shard.fetchEntry().getStarts().getRangesList(), /* usesLatest= */ false);
  }
}
