package io.seglog.simulation.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Usage;
import io.seglog.protocol.message.UsageReport;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * The cluster's usage report agrees with what clients wrote and read, or says that it is partial.
 */
class UsageTest {
  private static final long RECORD_BYTES = ClusterFixture.RECORD_BYTES;

  @Test
  void countsSealedAndActiveSegmentsOnceByTopicAndPrefix() {
    var fixture = new ClusterFixture(6, 4, settings -> settings);
    Map<String, Integer> recordCounts = Map.of("a.big.one", 100, "a.small", 3, "b-middle", 40);
    new TreeMap<>(recordCounts).forEach((name, count) -> appendToNewTopic(fixture, name, count));

    UsageReport report = getUsage(fixture, "", 10);

    assertThat(report.getTopicsList())
        .extracting(Usage::getName)
        .containsExactly("a.big.one", "b-middle", "a.small");
    report
        .getTopicsList()
        .forEach(
            row -> assertSize(row.getStoredBytes(), recordCounts.getOrDefault(row.getName(), 0)));
    assertThat(report.getPrefixesList()).extracting(Usage::getName).containsExactly("a.", "b-");
    assertSize(report.getPrefixes(0).getStoredBytes(), 103);
    assertSize(report.getTotal().getStoredBytes(), 143);
    assertThat(report.getApproximate()).isFalse();
    assertThat(report.getMissingBrokerIdsList()).isEmpty();
    assertThat(report.getMissingShardIdsList()).isEmpty();
    assertThat(getUsage(fixture, "a.", 10).getPrefixesList())
        .extracting(Usage::getName)
        .containsExactly("a.big.", "a.small");
  }

  @Test
  void reportsRatesOfAppendsAndOfTailAndCatchUpReadsUntilTheyEnd() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.startConsumer(ClusterFixture.TOPIC, ConsumerConfig.DEFAULT, new TreeMap<>());
    fixture.startConsumer(ClusterFixture.TOPIC, ConsumerConfig.DEFAULT, new TreeMap<>());
    for (int tick = 0; tick < 240; tick++) {
      fixture.sendRecord(ClusterFixture.TOPIC);
      fixture.simulator.runFor(Duration.ofMillis(50));
    }
    Usage busy = getUsage(fixture, "", 1).getTopics(0);
    assertSize(busy.getAppendBytesPerSecond(), 20);
    assertSize(busy.getReadBytesPerSecond(), 40);

    fixture.runSeconds(11);
    Usage idle = getUsage(fixture, "", 1).getTopics(0);
    assertThat(idle.getAppendBytesPerSecond() + idle.getReadBytesPerSecond()).isZero();

    fixture.verifyRecords(ClusterFixture.TOPIC);
    fixture.runSeconds(6);
    assertSize(getUsage(fixture, "", 1).getTopics(0).getReadBytesPerSecond() * 5, 240);
  }

  @Test
  void completesFiguresOfCandidatesAndFlagsAnUncertainRanking() {
    var fixture = new ClusterFixture(3, 2, settings -> settings);
    for (int index = 0; index < 900; index++) {
      appendToNewTopic(fixture, "equal" + index, 1);
    }
    assertThat(getUsage(fixture, "", 1).getApproximate()).isTrue();

    appendToNewTopic(fixture, "large", 50);
    fixture.runSeconds(11);

    UsageReport report = getUsage(fixture, "", 1);
    assertThat(report.getApproximate()).isFalse();
    assertThat(report.getTopicsList()).extracting(Usage::getName).containsExactly("large");
    assertSize(report.getTopics(0).getStoredBytes(), 50);
    assertSize(report.getTotal().getStoredBytes(), 950);
  }

  @Test
  void asksLargeClusterThroughRelaysAndNamesHungBroker() {
    var fixture = new ClusterFixture(66, 4, settings -> settings);
    appendToNewTopic(fixture, ClusterFixture.TOPIC, 40);
    UsageReport complete = getUsage(fixture, "", 10);
    assertThat(complete.getMissingBrokerIdsList()).isEmpty();
    assertSize(complete.getTotal().getStoredBytes(), 40);

    SimulatedBroker hung = fixture.cluster.getBrokers().getLast();
    ClusterFixture.setPaused(List.of(hung), true);

    assertThat(getUsage(fixture, "", 10).getMissingBrokerIdsList()).contains(hung.getId());
    fixture.runSeconds(20);
    UsageReport partial = getUsage(fixture, "", 10);
    assertThat(partial.getMissingBrokerIdsList()).containsExactly(hung.getId());
    assertSize(partial.getTotal().getStoredBytes(), 40);
  }

  @Test
  void refusesInvalidLimitAndPrefix() {
    var fixture = new ClusterFixture(3, settings -> settings);
    for (var request : Map.of("", 101, "a", 0, "team*", 1).entrySet()) {
      assertThat(
              fixture.simulator.<Result<UsageReport>>awaitResult(callback ->
                  fixture.admin.getUsage(request.getKey(), request.getValue(), callback)))
          .matches(result -> result.hasErrorCode(ErrorCode.INVALID_REQUEST));
    }
  }

  private static void appendToNewTopic(ClusterFixture fixture, String name, int recordCount) {
    fixture.createTopic(name);
    for (int index = 0; index < recordCount; index++) {
      fixture.sendRecord(name);
    }
    fixture.awaitAppends();
  }

  private static UsageReport getUsage(ClusterFixture fixture, String prefix, int limit) {
    return fixture.requireSuccess(callback -> fixture.admin.getUsage(prefix, limit, callback));
  }

  private static void assertSize(long sizeBytes, int recordCount) {
    assertThat(sizeBytes).isCloseTo(recordCount * RECORD_BYTES, withinPercentage(5));
  }
}
