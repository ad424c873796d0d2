package io.seglog.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ActivityWindow;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.UsageTables;
import io.seglog.server.Broker;
import io.seglog.server.usage.ConsoleQueries;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConsoleQueryTest {
  @Test
  void namesSameStalledRangesInEachReportAndCountsTheRest() {
    var fixture = new ClusterFixture(6, 4, settings -> settings);
    IntStream.range(0, 100)
        .mapToObj(index -> "topic-" + index)
        .forEach(name -> {
          fixture.createTopic(name);
          fixture.sendRecord(name);
        });
    fixture.createTopic(ClusterFixture.TOPIC);
    fixture.appendRecords(1);

    ClusterFixture.setPaused(fixture.listActiveReplicas().subList(0, 2), true);
    fixture.runSeconds(30);

    ClusterHealth health = fixture.getHealth();
    long stalledCount = health.getCounts().getStalledCount();
    assertThat(stalledCount).isGreaterThan(10);
    assertThat(listTopicNames(health))
        .hasSize(10)
        .isSorted()
        .isEqualTo(listTopicNames(fixture.getHealth()));
    assertThat(health.getProblemsList())
        .extracting(Problem::getDescription)
        .contains((stalledCount - 10) + " more ranges take no appends, and are not listed");
  }

  /** More than 64 brokers are asked through relays. */
  @Test
  void sumsActivityOfLargeClusterAndNamesSilentBroker() {
    var fixture = new ClusterFixture(66, settings -> settings);
    fixture.appendRecords(50);
    fixture.runSeconds(6);
    List<SimulatedBroker> others =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !fixture.listActiveReplicas().contains(broker))
            .toList();
    long appendedBytes = fixture.sumCounter("appended_bytes");
    Broker broker = others.getFirst().findInstance().orElseThrow();

    ClusterFixture.setPaused(List.of(others.getLast()), true);
    UsageTables tables =
        fixture.requireSuccess(callback ->
            broker
                .getEventLoop()
                .execute(() ->
                    new ConsoleQueries(broker)
                        .queryClusterActivity(answer -> callback.accept(Result.ofValue(answer)))));

    assertThat(
            tables.getActivity().getWindowsList().stream()
                .mapToLong(ActivityWindow::getAppendedBytes)
                .sum())
        .isPositive()
        .isEqualTo(appendedBytes);
    assertThat(tables.getActivity().getAppendLatenciesList()).isNotEmpty();
    assertThat(tables.getMissingBrokerIdsList()).containsExactly(others.getLast().getId());
  }

  private static List<String> listTopicNames(ClusterHealth health) {
    return health.getProblemsList().stream()
        .map(Problem::getTopicName)
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
