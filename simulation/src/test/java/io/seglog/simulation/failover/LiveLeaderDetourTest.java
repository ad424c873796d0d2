package io.seglog.simulation.failover;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.LeaderRange;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A request for a range whose leader is alive does not take a detour through the shard. */
class LiveLeaderDetourTest implements SendCallback {
  private static final int RANGE_COUNT = 3000;

  private int acknowledgedCount;

  @Test
  void followerRedirectsWaitingRequestWithoutShardOnceLeaderResumes() {
    ClusterFixture fixture = ClusterFixture.createWithFewVotingReplicas(1);
    TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
    RangeId rangeId = TopicId.fromKey(topic.getTopicId()).getRangeId(0);
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    List<DataLoop> loops = replicas.get(1).findInstance().orElseThrow().dataLoops();
    DataLoop loop = loops.get(rangeId.getLoopIndex(loops.size()));
    fixture.blockLink(replicas.getFirst(), replicas.get(1));
    fixture.simulator.runFor(Duration.ofMillis(800));
    var results = new ArrayList<Result<LeaderRange>>();
    loop.context()
        .environment()
        .eventLoop()
        .execute(() -> loop.replication().getRangeLeaders().loadRange(rangeId, results::add));
    fixture.simulator.runFor(Duration.ofMillis(50));
    assertThat(results).isEmpty();
    long readCount = fixture.sumCounter("shard_reads");

    fixture.simulator.getNetwork().healPartitions();
    fixture.simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(5));

    assertThat(results.getFirst().getFailure().getRoute()).isEqualTo(topic.getRoutes(0));
    assertThat(fixture.sumCounter("shard_reads")).isEqualTo(readCount);
  }

  @Test
  void appendWaitsForQueuedSealOfLeaderThatLostBothFollowers() {
    var fixture =
        new ClusterFixture(9, 1, settings -> settings.withValue(BrokerSettings.DATA_LOOP_COUNT, 1));
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), done));
    var producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
    appendRecords(fixture, producer, IntStream.range(0, RANGE_COUNT).boxed().toList());
    fixture.runSeconds(10);
    List<Route> routes =
        fixture
            .<TopicInfo>requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done))
            .getRoutesList();
    int shardLeaderId = fixture.getShard(0).getLeaderId();
    Route route =
        routes.stream()
            .filter(each -> !each.getFollowerIdsList().contains(shardLeaderId))
            .findFirst()
            .orElseThrow();
    fixture.simulator.getNetwork().setLatency(Duration.ofMillis(5), Duration.ofMillis(5));
    route
        .getFollowerIdsList()
        .forEach(id -> fixture.cluster.findBroker(id).orElseThrow().getMachine().killProcess());
    fixture.simulator.runFor(Duration.ofMillis(150));
    long readCount = fixture.sumCounter("shard_reads");

    appendRecords(
        fixture,
        producer,
        IntStream.range(0, RANGE_COUNT)
            .filter(index -> routes.get(index).equals(route))
            .boxed()
            .toList());

    assertThat(fixture.sumCounter("shard_reads")).as("lookups").isEqualTo(readCount);
  }

  @Override
  public void onAcknowledged(RangeId rangeId, long offset) {
    acknowledgedCount++;
  }

  @Override
  public void onFailed(Failure failure) {
    throw new AssertionError("append failed with " + failure);
  }

  private void appendRecords(
      ClusterFixture fixture, ProducerCore producer, List<Integer> rangeIndexes) {
    acknowledgedCount = 0;
    rangeIndexes.forEach(
        index -> producer.send(ProducerRecord.of(TOPIC, new byte[1]).withRangeIndex(index), this));
    fixture.simulator.runUntil(
        () -> acknowledgedCount == rangeIndexes.size(), Duration.ofMinutes(1));
  }
}
