package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.client.admin.AdminCore;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The brokers that a shard loses also hold replicas of active segments. */
class SharedBrokerOutageTest {
  private static final int SHARD_COUNT = 4;

  private final ClusterFixture fixture =
      new ClusterFixture(
          12,
          SHARD_COUNT,
          settings -> settings.withValue(HostingSettings.REBALANCE_INTERVAL, "1h"));
  private final List<TopicInfo> topics = new ArrayList<>();
  private final List<ShardInfo> shards = new ArrayList<>();

  /** Three paused voters of a shard, and the topics of other shards that keep their quorum. */
  private record Outage(List<Integer> pausedIds, List<TopicInfo> otherTopics) {
    long countDoubleLosses() {
      return otherTopics.stream().filter(topic -> hasDoubleLoss(topic, pausedIds)).count();
    }
  }

  @BeforeEach
  void openSegments() {
    List<String> names = IntStream.range(0, 60).mapToObj(index -> "topic-" + index).toList();
    for (String name : names) {
      // Topics that share a client would start on the same few leaders.
      var admin = new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(10)));
      fixture.<TopicInfo>requireSuccess(callback -> admin.createTopic(name, 1, Map.of(), callback));
      fixture.sendRecord(name);
    }
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    names.forEach(name ->
        topics.add(fixture.requireSuccess(callback -> fixture.admin.lookupTopic(name, callback))));
    IntStream.range(0, SHARD_COUNT).mapToObj(fixture::getShard).forEach(shards::add);
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void appendsToTopicsOfOtherShardsWhileThreeVotersArePaused() {
    Outage worstOutage =
        shards.stream()
            .map(ShardInfo::getVoterIdsList)
            .flatMap(ids -> IntStream.range(0, 3).mapToObj(start -> ids.subList(start, start + 3)))
            .map(this::createOutage)
            .max(Comparator.comparingLong(Outage::countDoubleLosses))
            .orElseThrow();

    List<String> stalledTopics =
        listStalledTopics(worstOutage.pausedIds(), worstOutage.otherTopics());

    assertAll(() -> assertThat(stalledTopics).isEmpty());
  }

  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void appendsWhileRangeLeaderAndShardLeaderArePaused() {
    TopicInfo topic =
        topics.stream()
            .filter(candidate -> hasDoubleLoss(candidate, listLeaderIds(candidate)))
            .findFirst()
            .orElse(topics.getFirst());

    List<String> stalledTopics = listStalledTopics(listLeaderIds(topic), List.of(topic));

    assertAll(() -> assertThat(stalledTopics).isEmpty());
  }

  private Outage createOutage(List<Integer> pausedIds) {
    return new Outage(
        pausedIds,
        topics.stream()
            .filter(
                topic -> !shards.get(topic.getShardId()).getVoterIdsList().containsAll(pausedIds))
            .toList());
  }

  private List<Integer> listLeaderIds(TopicInfo topic) {
    return List.of(topic.getRoutes(0).getLeaderId(), shards.get(topic.getShardId()).getLeaderId());
  }

  private static boolean hasDoubleLoss(TopicInfo topic, List<Integer> pausedIds) {
    Route route = topic.getRoutes(0);
    return pausedIds.contains(route.getLeaderId())
        && route.getFollowerIdsList().stream().anyMatch(pausedIds::contains);
  }

  /** Returns the topics that acknowledge no append in a pause of 10 s, but do so after it. */
  private List<String> listStalledTopics(List<Integer> pausedIds, List<TopicInfo> candidates) {
    List<String> names = candidates.stream().map(TopicInfo::getName).toList();
    List<SimulatedBroker> pausedBrokers =
        pausedIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList();
    ClusterFixture.setPaused(pausedBrokers, true);
    names.forEach(fixture::sendRecord);
    fixture.runSeconds(10);
    List<String> stalledTopics =
        names.stream().filter(name -> fixture.getRecordIds(name).size() < 2).toList();
    ClusterFixture.setPaused(pausedBrokers, false);
    fixture.awaitAppends();
    assertThat(fixture.appendFailures).isEmpty();
    return stalledTopics;
  }
}
