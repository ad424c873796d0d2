package io.seglog.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.replication.RollTarget;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The longest wait of an append in simulated time, which has round trips and syncs but no CPU time.
 */
class AppendStallTest {
  private static final String TOPIC = "orders";
  private static final int RANGE_COUNT = 600;
  private static final int RECORDS_PER_STEP = 3;
  private static final Duration STEP = Duration.ofMillis(10);

  private final ClusterFixture fixture = new ClusterFixture(6, 1, settings -> settings);
  private ProducerCore producer = new ProducerCore(fixture.client, ProducerConfig.DEFAULT);
  private final long[] stallNanosByRange = new long[RANGE_COUNT];

  @BeforeEach
  void openSegments() {
    fixture.simulator.getNetwork().setLatency(Duration.ofNanos(500_000), Duration.ofMillis(1));
    fixture.<TopicInfo>requireSuccess(
        callback -> fixture.admin.createTopic(TOPIC, RANGE_COUNT, Map.of(), callback));
    IntStream.range(0, RANGE_COUNT).forEach(this::sendRecord);
    runLoad(8);
    Arrays.fill(stallNanosByRange, 0);
  }

  @ParameterizedTest(name = "killed={0}")
  @CsvSource({"true, 500", "false, 1500"})
  void rackLossStallsOnlyRangesThatItLed(boolean killed, long limitMillis) {
    List<Route> routes = updateProducerRoutes();
    List<Integer> rackIds = failRackOfShardLeader(killed);
    runLoad(8);

    long ledMillis = getStallMillis(index -> rackIds.contains(routes.get(index).getLeaderId()));
    long otherMillis = getStallMillis(index -> !rackIds.contains(routes.get(index).getLeaderId()));
    assertThat(ledMillis).isBetween(1L, limitMillis);
    assertThat(otherMillis).isLessThanOrEqualTo(100);
    assertThat(fixture.appendFailures).isEmpty();
  }

  @Test
  void producerLearnsOfMoveFromRepliesForOtherRanges() {
    List<Route> routes = updateProducerRoutes();
    TopicInfo topic = fixture.requireSuccess(done -> fixture.admin.lookupTopic(TOPIC, done));
    TopicId topicId = TopicId.fromKey(topic.getTopicId());
    int movedIndex = RANGE_COUNT - 1;
    Route former = routes.get(movedIndex);
    SimulatedBroker formerLeader = fixture.cluster.findBroker(former.getLeaderId()).orElseThrow();
    List<DataLoop> loops = formerLeader.findInstance().orElseThrow().dataLoops();
    RangeId rangeId = topicId.getRangeId(movedIndex);
    DataLoop loop = loops.get(rangeId.getLoopIndex(loops.size()));
    var target = new RollTarget(former.getFollowerIds(0), List.of());
    loop.getEventLoop().execute(() -> loop.replication().rollRange(rangeId, target));
    fixture.simulator.runFor(Duration.ofMillis(200));
    assertThat(lookUpRoutes().get(movedIndex).getLeaderId()).isEqualTo(target.leaderId());
    IntStream.range(0, movedIndex).forEach(this::sendRecord);
    fixture.simulator.runFor(Duration.ofMillis(200));

    ClusterFixture.setPaused(List.of(formerLeader), true);
    stallNanosByRange[movedIndex] = 0;
    sendRecord(movedIndex);
    fixture.runSeconds(3);

    assertThat(getStallMillis(index -> index == movedIndex)).isBetween(1L, 100L);
  }

  /** A range also stalls if its previous leader is in the rack, or if it has no active segment. */
  @ParameterizedTest(name = "killed={0}")
  @CsvSource({"true, 500", "false, 1500"})
  void rackLossStallsNoRangeLongerWithStaleRoutes(boolean killed, long limitMillis) {
    failRackOfShardLeader(killed);
    runLoad(8);

    assertThat(getStallMillis(_ -> true)).isBetween(1L, limitMillis);
    assertThat(fixture.appendFailures).isEmpty();
  }

  /**
   * After one timeout, a client gives each new connection longer, unless its broker is suspected.
   */
  @Test
  void newConnectionToSuspectedLeaderFailsEarly() {
    List<SimulatedBroker> rack =
        fixture.cluster.listNeighbors(
            fixture.cluster.getBrokers().getFirst(), List.of(BrokerSettings.DATACENTER));
    List<Route> routes = lookUpRoutes();
    int[] indexes =
        rack.stream()
            .mapToInt(broker ->
                IntStream.range(0, RANGE_COUNT)
                    .filter(index -> routes.get(index).getLeaderId() == broker.getId())
                    .findFirst()
                    .orElseThrow())
            .toArray();
    producer =
        new ProducerCore(fixture.cluster.addClient(Duration.ofSeconds(10)), ProducerConfig.DEFAULT);
    sendRecord(indexes[0]);
    fixture.runSeconds(1);

    ClusterFixture.setPaused(rack, true);
    sendRecord(indexes[0]);
    fixture.runSeconds(1);
    sendRecord(indexes[1]);
    fixture.runSeconds(8);

    assertThat(getStallMillis(index -> index == indexes[1])).isBetween(500L, 1500L);
    assertThat(fixture.appendFailures).isEmpty();
  }

  /**
   * A follower that all clients of a failed leader reach at once is slow, and gossip suspects it.
   */
  @Test
  void clientKeepsItsConnectionToSlowFollowerOfFailedLeader() {
    Route route = lookUpRoutes().getFirst();
    List<SimulatedBroker> replicas =
        Stream.concat(Stream.of(route.getLeaderId()), route.getFollowerIdsList().stream())
            .map(id -> fixture.cluster.findBroker(id).orElseThrow())
            .toList();
    // The client's broker for lookups keeps running, so it does learn of the suspicion.
    SimulatedBroker seed =
        fixture.cluster.getBrokers().stream()
            .filter(broker -> !replicas.contains(broker))
            .findFirst()
            .orElseThrow();
    var client =
        new ClientContext(
            fixture.cluster.addClient(Duration.ofSeconds(10)).getEnvironment(),
            ClientConfig.of(seed.getMachine().getHostName() + ":9093"));
    producer = new ProducerCore(client, ProducerConfig.DEFAULT);
    sendRecord(0);
    fixture.runSeconds(1);

    ClusterFixture.setPaused(replicas, true);
    sendRecord(0);
    fixture.runSeconds(4);

    assertThat(client.getEnvironment().metrics().getValue("client_silent_connections"))
        .as("the connection to the leader, and one probe of it")
        .isBetween(1L, 2L);
    ClusterFixture.setPaused(replicas.subList(1, 3), false);
    fixture.runSeconds(4);
    assertThat(getStallMillis(index -> index == 0)).isBetween(4000L, 6500L);
  }

  @Test
  void addingAndDecommissioningStallNoAppend() {
    fixture.cluster.addBroker();
    runLoad(20);
    SimulatedBroker leaving = fixture.cluster.getBrokers().get(3);
    // The simulated operator would cut the power before the process has closed its connections.
    leaving.getMachine().getProcess().setFailureHandler(_ -> leaving.getMachine().killProcess());
    fixture.waitUntil(() -> {
      fixture.admin.manageBroker(leaving.getId(), ManageBrokerRequest.Action.DECOMMISSION, _ -> {});
      runLoad(1);
      return !leaving.getMachine().isProcessRunning();
    });
    runLoad(2);

    assertThat(getStallMillis(_ -> true)).isLessThanOrEqualTo(250);
    assertThat(fixture.appendFailures).isEmpty();
  }

  /** At full speed, 90 replicas move per second. The same time at an eighth moves at most half. */
  @ParameterizedTest(name = "latencyMillis={0}")
  @CsvSource({"1, 0, 0", "30, 30, 95"})
  void decommissionSlowsDownWhileAppendsAreSlow(int latencyMillis, int minPercent, int maxPercent) {
    int leavingId = fixture.cluster.getBrokers().get(3).getId();
    long replicaCount = countActiveReplicas(leavingId);
    Duration latency = Duration.ofMillis(latencyMillis);
    fixture
        .simulator
        .getNetwork()
        .setLatency(latency.dividedBy(2).plus(latency.dividedBy(3)), latency);

    fixture.admin.manageBroker(leavingId, ManageBrokerRequest.Action.DECOMMISSION, _ -> {});
    runLoad((int) replicaCount / 90 + 3);

    assertThat(100.0 * (double) countActiveReplicas(leavingId) / (double) replicaCount)
        .isBetween((double) minPercent, (double) maxPercent);
    runLoad(latencyMillis > 1 ? 40 : 0);
    assertThat(countActiveReplicas(leavingId)).isZero();
    assertThat(fixture.appendFailures).isEmpty();
  }

  /** Returns the ids of the brokers that were killed or paused. */
  private List<Integer> failRackOfShardLeader(boolean killed) {
    int shardLeaderId = fixture.getShard(0).getLeaderId();
    SimulatedBroker victim = fixture.cluster.findBroker(shardLeaderId).orElseThrow();
    List<SimulatedBroker> rack =
        fixture.cluster.listNeighbors(victim, List.of(BrokerSettings.DATACENTER));
    if (killed) {
      rack.forEach(broker -> broker.getMachine().killProcess());
    } else {
      ClusterFixture.setPaused(rack, true);
    }
    return rack.stream().map(SimulatedBroker::getId).toList();
  }

  private long countActiveReplicas(int brokerId) {
    return lookUpRoutes().stream()
        .filter(route ->
            route.getLeaderId() == brokerId || route.getFollowerIdsList().contains(brokerId))
        .count();
  }

  private List<Route> lookUpRoutes() {
    return fixture
        .<TopicInfo>requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback))
        .getRoutesList();
  }

  /**
   * A producer learns of a move only with its next reply from the previous leader, and until then
   * depends on that one too. Returns routes that the producer and the shard agree on.
   */
  private List<Route> updateProducerRoutes() {
    List<Route> previousRoutes;
    List<Route> routes = lookUpRoutes();
    do {
      previousRoutes = routes;
      IntStream.range(0, RANGE_COUNT).forEach(this::sendRecord);
      fixture.simulator.runFor(Duration.ofMillis(100));
      routes = lookUpRoutes();
    } while (!routes.equals(previousRoutes));
    return routes;
  }

  private long getStallMillis(IntPredicate rangeFilter) {
    return TimeUnit.NANOSECONDS.toMillis(
        IntStream.range(0, RANGE_COUNT)
            .filter(rangeFilter)
            .mapToLong(index -> stallNanosByRange[index])
            .max()
            .orElse(0));
  }

  /** The traffic of a range is about inversely proportional to its index. */
  private void runLoad(int seconds) {
    for (long step = Duration.ofSeconds(seconds).dividedBy(STEP); step > 0; step--) {
      for (int count = 0; count < RECORDS_PER_STEP; count++) {
        sendRecord((int) Math.pow(RANGE_COUNT + 1, fixture.simulator.getRandom().nextDouble()) - 1);
      }
      fixture.simulator.runFor(STEP);
    }
  }

  private void sendRecord(int rangeIndex) {
    long startNanos = fixture.simulator.getNanoTime();
    producer.send(
        ProducerRecord.of(TOPIC, new byte[100]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            stallNanosByRange[rangeIndex] =
                Math.max(
                    stallNanosByRange[rangeIndex], fixture.simulator.getNanoTime() - startNanos);
          }

          @Override
          public void onFailed(Failure failure) {
            fixture.appendFailures.add(failure);
          }
        });
  }
}
