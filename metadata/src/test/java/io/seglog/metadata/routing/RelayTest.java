package io.seglog.metadata.routing;

import static io.seglog.metadata.MetadataCluster.TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.TestBroker;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayTest {
  private static final Settings SETTINGS =
      Settings.DEFAULTS.withValue(MetadataSettings.RELAY_MIN_BROKERS, 1);

  private final List<Result<OperationResult>> results = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"40,25", "1,63", "1000,16", "5,50"})
  void groupsPartitionBrokersForAnyRackSize(int rackSize, int expectedGroupCount) {
    List<BrokerInfo> brokers =
        IntStream.range(0, 1000)
            .mapToObj(
                id -> BrokerInfo.newBuilder().setBrokerId(id).setRack("r" + id / rackSize).build())
            .toList();

    List<List<Integer>> groups =
        brokers.stream()
            .map(broker -> RelaySelector.computeGroup(broker, brokers))
            .distinct()
            .toList();

    assertThat(groups).hasSize(expectedGroupCount).allMatch(group -> group.size() <= 64);
    assertThat(groups.stream().flatMap(List::stream)).hasSize(1000).doesNotHaveDuplicates();
  }

  @Test
  void shardReadsOfStampedeFollowGroupCountInsteadOfBrokerCount() {
    var cluster = new MetadataCluster(1, 30, 1, SETTINGS);
    cluster.createTopic("hot", 12);

    cluster.brokers.forEach(broker ->
        broker.router.submitOperation(Operations.createLookup("hot"), TIMEOUT_NANOS, results::add));
    cluster.runForSeconds(1);

    assertThat(results).hasSize(30).allMatch(result -> result.getValue().hasTopic());
    assertThat(cluster.sumMetric("shard_reads")).isBetween(3L, 9L);
  }

  @Test
  void keepsRelayWhileShardElectsLeader() {
    MetadataCluster cluster =
        LongStream.rangeClosed(1, 20)
            .mapToObj(seed -> new MetadataCluster(seed, 12, 1, SETTINGS))
            .filter(each -> !findRelays(each).contains(each.getShardLeader()))
            .findFirst()
            .orElseThrow();
    cluster.getShardLeader().machine.getProcess().setPaused(true);

    assertCreatesSucceed(cluster, cluster.listRunningBrokers(), Duration.ofMillis(1500));

    assertThat(cluster.sumMetric("router_relay_failures")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,100", "true,900"})
  void bypassesFailedRelayBeforeRequestTimeout(boolean isSilent, long limitMillis) {
    var cluster = new MetadataCluster(1, 12, 1, SETTINGS);
    SimulatedMachine relay = findRelays(cluster).getFirst().machine;
    if (isSilent) {
      relay.getProcess().setPaused(true);
    } else {
      relay.killProcess();
    }

    assertCreatesSucceed(cluster, cluster.listRunningBrokers(), Duration.ofMillis(limitMillis));
  }

  @Test
  void bypassesRelayThatCannotReachShardLeader() {
    var cluster = new MetadataCluster(1, 12, 1, SETTINGS);
    TestBroker relay = findRelays(cluster).getFirst();
    cluster
        .simulator
        .getNetwork()
        .partitionHosts(
            List.of(relay.machine.getHostName()),
            List.of(cluster.getShardLeader().machine.getHostName()));

    assertCreatesSucceed(
        cluster,
        cluster.brokers.stream().filter(broker -> !broker.equals(relay)).toList(),
        Duration.ofMillis(2200));

    assertThat(cluster.sumMetric("router_relay_failures")).isPositive();
  }

  @Test
  void leavesDrainingRelayAlthoughRequestsNeverPause() {
    var cluster = new MetadataCluster(1, 12, 1, SETTINGS);
    TestBroker relay = findRelays(cluster).getFirst();
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
    cluster.brokers.forEach(RelayTest::startLookups);
    relay
        .environment
        .eventLoop()
        .execute(() -> relay.membership.setLocalState(BrokerState.DRAINING));
    cluster.runForSeconds(2);
    long relayedCount = countRelayedOperations(relay);

    cluster.runForSeconds(1);

    assertThat(countRelayedOperations(relay)).isEqualTo(relayedCount);
  }

  @Test
  void avoidsRelayThatHasJustStarted() {
    var cluster = new MetadataCluster(1, 12, 1, SETTINGS);
    cluster.runForSeconds(60);
    int relayId = findRelays(cluster).getFirst().getBrokerId();
    cluster.restartBroker(cluster.brokers.get(relayId));
    cluster.runForSeconds(10);
    assertThat(findRelays(cluster)).doesNotContain(cluster.brokers.get(relayId));

    cluster.runForSeconds(60);

    assertThat(findRelays(cluster)).contains(cluster.brokers.get(relayId));
  }

  private static void startLookups(TestBroker broker) {
    broker
        .environment
        .eventLoop()
        .scheduleRepeating(
            Duration.ofMillis(25).toNanos(),
            () ->
                broker.router.submitOperation(
                    Operations.createLookup("t" + broker.environment.random().nextInt(1000)),
                    TIMEOUT_NANOS,
                    _ -> {}));
  }

  private static long countRelayedOperations(TestBroker broker) {
    return broker.environment.metrics().getValue("router_relayed_operations");
  }

  private static List<TestBroker> findRelays(MetadataCluster cluster) {
    cluster.brokers.forEach(
        broker -> cluster.executeOperation(broker, Operations.createLookup("absent")));
    return cluster.brokers.stream().filter(broker -> countRelayedOperations(broker) > 0).toList();
  }

  private void assertCreatesSucceed(
      MetadataCluster cluster, List<TestBroker> origins, Duration simulatedLimit) {
    origins.forEach(broker ->
        broker.router.submitOperation(
            cluster.generateCreate("t" + broker.getBrokerId(), 1), TIMEOUT_NANOS, results::add));
    cluster.simulator.runFor(simulatedLimit);
    assertThat(results).hasSameSizeAs(origins).allMatch(Result::isSuccess);
  }
}
