package io.seglog.metadata.routing;

import static io.seglog.metadata.TestOperations.buildGetRange;
import static io.seglog.metadata.TestOperations.buildSealAndOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.TestBroker;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Operations that may wait for a backlog do not wait for a failed shard or a failed relay. */
class BacklogFaultTest {
  private static final long SEED = Long.getLong("simulation.seed", 1);
  private static final int BROKER_COUNT = 18;
  private static final int RANGE_COUNT = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  enum Fault {
    KILL,
    PAUSE,
    ISOLATE,
    BLOCK_OUTPUT,
    BLOCK_INPUT,
    HANG_DISK
  }

  private record Outcome(int shardId, long durationMillis, Result<OperationResult> result) {}

  private final List<Outcome> outcomes = new ArrayList<>();
  private MetadataCluster cluster;
  private List<TopicId> topicIds;
  private int submittedCount;

  static Stream<Arguments> generateShardFaults() {
    return Arrays.stream(Fault.values())
        .flatMap(fault -> Stream.of(Arguments.of(fault, false), Arguments.of(fault, true)));
  }

  /** The leader keeps running, so it still accepts requests. */
  @ParameterizedTest(name = "{0}, usesRelays={1}")
  @MethodSource("generateShardFaults")
  void refusesOperationsOfFailedShardAndServesOthers(Fault fault, boolean usesRelays) {
    startCluster(usesRelays);
    List<TestBroker> victims =
        cluster.listShards().getFirst().getVoterIdsList().stream()
            .map(cluster.brokers::get)
            .filter(broker -> !broker.equals(cluster.getShardLeader()))
            .sorted(Comparator.comparing(this::votesInOtherShard))
            .limit(3)
            .toList();
    assertThat(victims).filteredOn(this::votesInOtherShard).hasSizeLessThan(3);
    List<TestBroker> origins = listOtherBrokers(victims);
    runLoad(origins, 1);

    victims.forEach(victim -> injectFault(fault, victim, origins));
    runLoad(origins, 12);
    awaitOutcomes();

    assertThat(outcomes)
        .filteredOn(outcome -> outcome.result().isFailure())
        .isNotEmpty()
        .allMatch(outcome -> outcome.shardId() == 0 && isRetryable(outcome));
    assertThat(getMaxMillis(0)).isLessThan(usesRelays ? 5000 : 2600);
    assertThat(getMaxMillis(1)).isLessThan(2000);
  }

  @ParameterizedTest
  @EnumSource
  void bypassesRelayThatFailsTowardItsGroup(Fault fault) {
    TestBroker relay = startClusterAndFindRelay();
    List<TestBroker> origins = listOtherBrokers(List.of(relay));
    List<Integer> voterIds = cluster.listShards().getFirst().getVoterIdsList();

    // The voters still reach the relay, so gossip does not remove it.
    injectFault(
        fault,
        relay,
        origins.stream().filter(broker -> !voterIds.contains(broker.getBrokerId())).toList());
    runLoad(origins, 12);
    awaitOutcomes();

    assertThat(outcomes).allMatch(outcome -> outcome.result().isSuccess());
    assertThat(getMaxMillis(0)).isLessThan(2000);
  }

  @ParameterizedTest
  @EnumSource(names = {"ISOLATE", "BLOCK_OUTPUT", "BLOCK_INPUT"})
  void bypassesRelayThatReachesNoVoter(Fault fault) {
    TestBroker relay = startClusterAndFindRelay();

    injectFault(
        fault,
        relay,
        cluster.listShards().getFirst().getVoterIdsList().stream()
            .map(cluster.brokers::get)
            .toList());
    runLoad(listOtherBrokers(List.of(relay)), 20);
    awaitOutcomes();

    assertThat(outcomes)
        .filteredOn(outcome -> outcome.result().isFailure())
        .hasSizeLessThan(submittedCount / 50)
        .allMatch(BacklogFaultTest::isRetryable);
    assertThat(getMaxMillis(0)).isLessThan(5000);
  }

  private void startCluster(boolean usesRelays) {
    Settings settings =
        Settings.DEFAULTS.withValue(MetadataSettings.RELAY_MIN_BROKERS, usesRelays ? 1 : 64);
    cluster = new MetadataCluster(SEED, BROKER_COUNT, 2, settings);
    topicIds =
        Stream.of(0, 1)
            .map(shardId -> cluster.createTopic(findName(shardId), RANGE_COUNT))
            .toList();
  }

  /** Returns a relay of shard 0 that is not one of its voters. */
  private TestBroker startClusterAndFindRelay() {
    startCluster(/* usesRelays= */ true);
    List<Long> initialCounts = cluster.brokers.stream().map(this::getRelayedCount).toList();
    cluster.brokers.forEach(
        broker -> cluster.executeOperation(broker, Operations.createLookup(findName(0))));
    List<Integer> voterIds = cluster.listShards().getFirst().getVoterIdsList();
    return cluster.brokers.stream()
        .filter(broker -> getRelayedCount(broker) > initialCounts.get(broker.getBrokerId()))
        .filter(broker -> !voterIds.contains(broker.getBrokerId()))
        .findFirst()
        .orElseThrow();
  }

  private long getRelayedCount(TestBroker broker) {
    return broker.environment.metrics().getValue("router_relayed_operations");
  }

  private String findName(int shardId) {
    ShardRouter router = cluster.listRunningBrokers().getFirst().router;
    return IntStream.range(0, 100)
        .mapToObj(index -> "topic-" + index)
        .filter(name -> router.getShardId(TopicNames.hashName(name)) == shardId)
        .findFirst()
        .orElseThrow();
  }

  private boolean votesInOtherShard(TestBroker broker) {
    return cluster.listShards().get(1).getVoterIdsList().contains(broker.getBrokerId());
  }

  private List<TestBroker> listOtherBrokers(List<TestBroker> brokers) {
    return cluster.brokers.stream().filter(broker -> !brokers.contains(broker)).toList();
  }

  /** A network fault affects the links between {@code victim} and {@code peers}. */
  private void injectFault(Fault fault, TestBroker victim, List<TestBroker> peers) {
    SimulatedNetwork network = cluster.simulator.getNetwork();
    String host = victim.machine.getHostName();
    List<String> peerHosts = peers.stream().map(peer -> peer.machine.getHostName()).toList();
    switch (fault) {
      case KILL -> victim.machine.killProcess();
      case PAUSE -> victim.machine.getProcess().setPaused(true);
      case ISOLATE -> network.partitionHosts(List.of(host), peerHosts);
      case BLOCK_OUTPUT -> peerHosts.forEach(peer -> network.blockLink(host, peer));
      case BLOCK_INPUT -> peerHosts.forEach(peer -> network.blockLink(peer, host));
      case HANG_DISK -> victim.machine.getDisk().setHung(true);
    }
  }

  /** Each origin looks up, reads and opens a range in each shard, five times a second. */
  private void runLoad(List<TestBroker> origins, int durationSeconds) {
    List<BrokerIdentity> replicas =
        origins.stream().limit(3).map(broker -> broker.identity).toList();
    for (int round = 0; round < 5 * durationSeconds; round++) {
      for (TestBroker origin : origins) {
        for (int shardId = 0; shardId < topicIds.size(); shardId++) {
          RangeId rangeId = topicIds.get(shardId).getRangeId(submittedCount / 6 % RANGE_COUNT);
          submitOperation(origin, shardId, Operations.createLookup(findName(shardId)));
          submitOperation(origin, shardId, buildGetRange(rangeId));
          submitOperation(origin, shardId, buildSealAndOpen(rangeId, 0, null, replicas));
        }
      }
      cluster.simulator.runFor(Duration.ofMillis(200));
    }
  }

  private void submitOperation(TestBroker origin, int shardId, Operation operation) {
    long startMillis = getMillis();
    submittedCount++;
    origin.dataLoopService.submitOperation(
        operation.toBuilder().setWaitsForBacklog(true).build(),
        TIMEOUT.toNanos(),
        result -> outcomes.add(new Outcome(shardId, getMillis() - startMillis, result)));
  }

  private void awaitOutcomes() {
    cluster.simulator.runUntil(() -> outcomes.size() == submittedCount, Duration.ofMinutes(1));
  }

  private long getMillis() {
    return Duration.ofNanos(cluster.simulator.getNanoTime()).toMillis();
  }

  private long getMaxMillis(int shardId) {
    return outcomes.stream()
        .filter(outcome -> outcome.shardId() == shardId)
        .mapToLong(Outcome::durationMillis)
        .max()
        .orElseThrow();
  }

  private static boolean isRetryable(Outcome outcome) {
    return Failures.isRetryable(outcome.result().getFailure());
  }
}
