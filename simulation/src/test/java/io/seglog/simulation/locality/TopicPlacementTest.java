package io.seglog.simulation.locality;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where the ranges of related topics start, and where they go. */
class TopicPlacementTest {
  private static final int RANGE_COUNT = 12;
  private static final Map<String, String> GROUP_CONFIG = Map.of("placement.group", "billing");

  private final ClusterFixture fixture = new ClusterFixture(15, 2, settings -> settings);

  @Test
  void startsEachApplicationOfOneClientOnOtherLeaders() {
    Set<Integer> firstIds = createTopics(fixture.admin, "orders-", 40, Map.of());
    Set<Integer> secondIds = createTopics(fixture.admin, "clicks-", 40, Map.of());

    assertThat(firstIds).hasSize(2);
    assertThat(secondIds).hasSize(2).doesNotContainAnyElementsOf(firstIds);
  }

  @Test
  void startsPlacementGroupOnSameLeadersForAnyClient() {
    Set<Integer> leaderIds = new HashSet<>();
    for (int index = 0; index < 5; index++) {
      var admin = new AdminCore(fixture.cluster.addClient(Duration.ofMinutes(1)));
      leaderIds.addAll(createTopics(admin, "client" + index + "-", 1, GROUP_CONFIG));
    }

    assertThat(leaderIds).hasSize(2);
  }

  @Test
  void labelsRangesByPlacementGroupInsteadOfWriters() {
    List<String> topicNames = List.of("invoices", "refunds");
    for (String name : topicNames) {
      fixture.createTopic(name);
      var client = fixture.cluster.addClient(Duration.ofMinutes(1));
      fixture.sendRecord(new ProducerCore(client, ProducerConfig.DEFAULT), name);
    }
    fixture.awaitAppends();
    assertThat(countLabels()).isEqualTo(2);

    for (String name : topicNames) {
      fixture.<TopicInfo>requireSuccess(
          callback -> fixture.admin.alterTopic(name, 0, GROUP_CONFIG, Set.of(), callback));
    }
    fixture.simulator.runFor(Duration.ofSeconds(1));

    assertThat(countLabels()).isEqualTo(1);
  }

  @Test
  void refusesInvalidPlacementGroup() {
    Result<TopicInfo> result =
        fixture.simulator.awaitResult(callback ->
            fixture.admin.createTopic("a", 1, Map.of("placement.group", "b c"), callback));

    assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.INVALID_CONFIG);
    assertThat(result.getFailure().getMessage()).contains("placement.group");
  }

  @Test
  void movesIdleRangesOfFailedLeaderToSameFewBrokers() {
    Set<Integer> leaderIds = createTopics(fixture.admin, "orders-", 10, Map.of());
    Integer failedId = leaderIds.iterator().next();
    fixture.cluster.findBroker(failedId).orElseThrow().getMachine().killProcess();

    fixture.simulator.runFor(Duration.ofSeconds(30));

    Set<Integer> newLeaderIds = new HashSet<>();
    for (int index = 0; index < 10; index++) {
      String name = "orders-" + index;
      TopicInfo topic =
          fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback));
      topic.getRoutesList().forEach(route -> newLeaderIds.add(route.getLeaderId()));
    }
    assertThat(newLeaderIds).hasSize(2).doesNotContain(failedId).containsAnyElementsOf(leaderIds);
  }

  private long countLabels() {
    return fixture.cluster.getBrokers().stream()
        .flatMap(broker -> broker.findInstance().orElseThrow().dataLoops().stream())
        .flatMap(loop -> loop.replication().listRangeLoads().stream())
        .map(range -> range.writers().minWriter())
        .distinct()
        .count();
  }

  /** Returns the leaders of the new topics. */
  private Set<Integer> createTopics(
      AdminCore admin, String prefix, int topicCount, Map<String, String> config) {
    return IntStream.range(0, topicCount)
        .mapToObj(index ->
            fixture.<TopicInfo>requireSuccess(
                callback -> admin.createTopic(prefix + index, RANGE_COUNT, config, callback)))
        .flatMap(topic -> topic.getRoutesList().stream())
        .map(Route::getLeaderId)
        .collect(Collectors.toSet());
  }
}
