package io.seglog.membership.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are virtual. */
class FailureDetectionTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6, 9, 20})
  void spreadsRefusedConnectionWithin100Millis(int brokerCount) {
    var cluster = GossipCluster.startCluster(brokerCount, brokerCount);
    cluster.nodes.get(1).machine.killProcess();
    cluster.nodes.get(0).getService().reportUnreachable(1);

    assertThat(cluster.awaitConvergence()).isLessThan(Duration.ofMillis(100));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6, 9, 48})
  void suspectsSilentBrokerWithinOneSecondThenDeclaresItDead(int brokerCount) {
    var cluster = GossipCluster.startCluster(brokerCount, brokerCount);
    GossipNode silent = cluster.nodes.get(1);
    silent.machine.cutPower();

    assertThat(cluster.awaitConvergence()).isLessThan(Duration.ofSeconds(1));
    assertThat(cluster.awaitAll(node -> node.getMember(silent).isDead()))
        .isBetween(Duration.ofSeconds(2), Duration.ofSeconds(6));
  }

  @Test
  void ignoresFalseUnreachabilityReport() {
    var cluster = GossipCluster.startCluster(1, 6);
    Set<Liveness> observed = observeLiveness(cluster.nodes);
    IntStream.range(-1, 8).forEach(cluster.nodes.get(0).getService()::reportUnreachable);
    cluster.runSeconds(10);

    assertThat(observed).isEmpty();
  }

  @Test
  void relaysProbesAroundOneBlockedLink() {
    var cluster = GossipCluster.startCluster(1, 6);
    Set<Liveness> observed = observeLiveness(cluster.nodes);
    cluster.simulator.getNetwork().blockLink("broker-0", "broker-1");
    cluster.runSeconds(30);

    assertThat(observed).isEmpty();
  }

  /**
   * Guards against this: members that are starved of CPU time out their own probes and accuse
   * healthy ones.
   */
  @ParameterizedTest
  @ValueSource(ints = {300, 1000, 3000, 10_000})
  void declaresNoHealthyBrokerDeadWhenOneTenthIsStarved(int maxPauseMillis) {
    var cluster = GossipCluster.startCluster(maxPauseMillis, 40);
    cluster.simulator.getNetwork().setDatagramFaults(0.01, 0.01, 0.01);
    Set<Integer> deadIds = new TreeSet<>();
    cluster.nodes.forEach(node ->
        node.addListener(member -> {
          if (member.isDead()) {
            deadIds.add(member.getBrokerId());
          }
        }));
    cluster
        .nodes
        .subList(0, 4)
        .forEach(node -> starveProcess(cluster.simulator, node, maxPauseMillis));
    cluster.runSeconds(60);

    // A pause of 300 ms is shorter than the probe timeout; the longer ones must cause suspicions.
    if (maxPauseMillis > 300) {
      assertThat(cluster.sumMetric("gossip_refutations")).isPositive();
    }
    assertThat(deadIds).isSubsetOf(0, 1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"1, true, true", "1, true, false", "1, false, true", "8, true, true"})
  void healsLongPartitionWithoutSuspectingTheMajority(
      int minorityCount, boolean blocksIncoming, boolean blocksOutgoing) {
    var cluster = GossipCluster.startCluster(minorityCount, 24);
    List<GossipNode> majority = cluster.nodes.subList(0, 24 - minorityCount);
    List<GossipNode> minority = cluster.nodes.subList(24 - minorityCount, 24);
    Set<Liveness> observedInMajority = observeLiveness(majority);
    for (String majorityHost : GossipCluster.listHostNames(majority)) {
      for (String minorityHost : GossipCluster.listHostNames(minority)) {
        if (blocksIncoming) {
          cluster.simulator.getNetwork().blockLink(majorityHost, minorityHost);
        }
        if (blocksOutgoing) {
          cluster.simulator.getNetwork().blockLink(minorityHost, majorityHost);
        }
      }
    }
    cluster.runSeconds(120);
    assertThat(minority).allMatch(node -> majority.getFirst().getMember(node).isDead());

    cluster.simulator.getNetwork().healPartitions();

    assertThat(cluster.awaitConvergence()).isLessThan(Duration.ofSeconds(5));
    assertThat(observedInMajority).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
  void convergesAfterRandomFaults(long seed) {
    assertThat(runRandomFaults(seed).listRunningNodes()).hasSize(9);
  }

  @Test
  void producesOneTraceForOneSeed() {
    assertThat(runRandomFaults(99).simulator.getTraceHash())
        .isEqualTo(runRandomFaults(99).simulator.getTraceHash());
  }

  static GossipCluster runRandomFaults(long seed) {
    var cluster = GossipCluster.startCluster(seed, 9);
    RandomGenerator random = cluster.simulator.getRandom();
    SimulatedNetwork network = cluster.simulator.getNetwork();
    List<BrokerIdentity> originals = cluster.nodes.stream().map(GossipNode::getIdentity).toList();
    network.setDatagramFaults(0.1, 0.05, 0.1);
    for (int step = 0; step < 30; step++) {
      // Broker 0 is spared, so that some table always names the original storage ids.
      GossipNode node = cluster.nodes.get(random.nextInt(1, 9));
      switch (random.nextInt(6)) {
        case 0 -> node.machine.cutPower();
        case 1 -> node.wipeDisk();
        case 2 -> network.isolateHost(node.machine.getHostName());
        case 3 -> network.healPartitions();
        default -> node.startProcess();
      }
      cluster.simulator.runFor(Duration.ofMillis(random.nextInt(1500)));
    }
    network.healPartitions();
    network.setDatagramFaults(0, 0, 0);
    cluster.nodes.stream()
        .filter(node -> !node.machine.isProcessRunning())
        .forEach(GossipNode::startProcess);
    cluster.awaitConvergence();
    for (GossipNode subject : cluster.nodes) {
      BrokerIdentity original = originals.get(subject.getBrokerId());
      cluster.awaitAll(node ->
          node.getService().isLost(original) == (original.getStorageId() != subject.storageId));
      assertThat(subject.refusal).isNull();
    }
    cluster.runSeconds(15);
    long syncCount = cluster.sumMetric("gossip_syncs");
    cluster.runSeconds(3);
    assertThat(cluster.sumMetric("gossip_syncs"))
        .as("syncs after convergence")
        .isEqualTo(syncCount);
    return cluster;
  }

  /** Collects the liveness of each change that one of {@code nodes} sees in another of them. */
  private static Set<Liveness> observeLiveness(List<GossipNode> nodes) {
    Set<Liveness> observed = new TreeSet<>();
    List<Integer> brokerIds = nodes.stream().map(GossipNode::getBrokerId).toList();
    nodes.forEach(node ->
        node.addListener(member -> {
          if (brokerIds.contains(member.getBrokerId())) {
            observed.add(member.liveness());
          }
        }));
    return observed;
  }

  /** Lets the process run for 0.2 ms between pauses, which is less than most round trips. */
  private static void starveProcess(Simulator simulator, GossipNode node, int maxPauseMillis) {
    node.machine.getProcess().setPaused(true);
    Duration pause =
        Duration.ofMillis(simulator.getRandom().nextInt(maxPauseMillis / 2, maxPauseMillis));
    simulator.schedule(pause, () -> node.machine.getProcess().setPaused(false));
    simulator.schedule(
        pause.plusNanos(200_000), () -> starveProcess(simulator, node, maxPauseMillis));
  }
}
