package io.seglog.simulation.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Activity;
import io.seglog.protocol.message.ActivityWindow;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.InspectRangeRequest;
import io.seglog.protocol.message.Problem;
import io.seglog.protocol.message.RangeInspection;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.UsageTables;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.Broker;
import io.seglog.server.activity.RangeInspector;
import io.seglog.server.usage.ConsoleQueries;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    UsageTables tables = queryActivity(fixture, broker);

    assertThat(
            tables.getActivity().getWindowsList().stream()
                .mapToLong(ActivityWindow::getAppendedBytes)
                .sum())
        .isPositive()
        .isEqualTo(appendedBytes);
    assertThat(tables.getActivity().getAppendLatenciesList()).isNotEmpty();
    assertThat(tables.getMissingBrokerIdsList()).containsExactly(others.getLast().getId());
  }

  @Test
  void reportsLagsOfShardWithoutQuorumAsMissing() {
    var fixture = new ClusterFixture(3, 1, settings -> settings);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    Broker broker = brokers.getFirst().findInstance().orElseThrow();
    assertThat(queryActivity(fixture, broker).getMissingShardIdsList()).isEmpty();

    brokers.subList(1, 3).forEach(other -> other.getMachine().killProcess());
    fixture.runSeconds(30);

    assertThat(queryActivity(fixture, broker).getMissingShardIdsList()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksHistoryBeforeStopOfBrokerAsIncomplete(boolean restarts) {
    var fixture = new ClusterFixture(3, settings -> settings);
    List<SimulatedBroker> brokers = fixture.cluster.getBrokers();
    Broker broker = brokers.getFirst().findInstance().orElseThrow();
    fixture.runSeconds(60);
    Activity before = queryActivity(fixture, broker).getActivity();
    assertThat(before.getCompleteSinceMillis()).isLessThan(before.getReportedAtMillis() - 50_000);

    brokers.getLast().getMachine().killProcess();
    fixture.runSeconds(5);
    if (restarts) {
      brokers.getLast().startIfStopped();
    }
    fixture.runSeconds(30);

    Activity after = queryActivity(fixture, broker).getActivity();
    assertThat(after.getCompleteSinceMillis())
        .isBetween(before.getReportedAtMillis(), after.getReportedAtMillis());
  }

  @Test
  void countsLatestRecordsTowardNoUsage() {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(50);
    TopicInfo topic =
        fixture.requireSuccess(
            callback -> fixture.admin.lookupTopic(ClusterFixture.TOPIC, callback));
    RangeId rangeId = TopicId.fromKey(topic.getTopicId()).getRangeId(0);
    Broker leader = fixture.listActiveReplicas().getFirst().findInstance().orElseThrow();
    var request =
        InspectRangeRequest.newBuilder().setRange(rangeId.toKey()).setIncludesRecords(true).build();

    for (int second = 0; second < 12; second++) {
      RangeInspection inspection =
          fixture.requireSuccess(callback ->
              leader
                  .getEventLoop()
                  .execute(() ->
                      leader
                          .controlLoop()
                          .rpc()
                          .call(
                              Endpoint.ofRange(leader.context().info(), rangeId),
                              RangeInspector.INSPECT_RANGE,
                              request,
                              TimeUnit.SECONDS.toNanos(2),
                              callback)));
      assertThat(inspection.getRecordsCount()).isEqualTo(20);
      fixture.runSeconds(1);
    }

    UsageTables tables =
        fixture.requireSuccess(callback ->
            leader
                .getEventLoop()
                .execute(() ->
                    new ConsoleQueries(leader).queryTopicUsage(ClusterFixture.TOPIC, callback)));
    assertThat(tables.getTopics().getRowsList())
        .singleElement()
        .matches(usage -> usage.getReadBytesPerSecond() == 0, "has no reads");
  }

  private static UsageTables queryActivity(ClusterFixture fixture, Broker broker) {
    return fixture.requireSuccess(callback ->
        broker
            .getEventLoop()
            .execute(() ->
                new ConsoleQueries(broker)
                    .queryClusterActivity(answer -> callback.accept(Result.ofValue(answer)))));
  }

  private static List<String> listTopicNames(ClusterHealth health) {
    return health.getProblemsList().stream()
        .map(Problem::getTopicName)
        .filter(name -> !name.isEmpty())
        .toList();
  }
}
