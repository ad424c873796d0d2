package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs commands and reads during random faults. Only one broker of a run loses data, so that it is
 * a minority of each configuration. The property {@code raft.seeds} sets the number of runs.
 */
class ShardHostSimulationTest {
  private static final int SHARD_COUNT = 3;
  private static final int FAULT_COUNT = 30;

  private HostingCluster cluster;
  private RandomGenerator random;
  private HostingBroker unreliableBroker;
  private SimulatedDisk.Snapshot oldDisk;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("raft.seeds", 20));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsOneHistoryAndRecoversAfterRandomFaults(long seed) {
    cluster = HostingCluster.createInitialized(seed, 3 + (int) (seed % 5), SHARD_COUNT);
    random = cluster.simulator.getRandom();
    unreliableBroker = selectBroker();
    oldDisk = unreliableBroker.machine.getDisk().createSnapshot();

    for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
      injectFault(selectBroker());
      for (int remaining = random.nextInt(30); remaining > 0; remaining--) {
        cluster.streamActiveBrokers().forEach(this::sendRequests);
        cluster.simulator.runFor(Duration.ofMillis(1L << random.nextInt(11)));
      }
    }
    repairAllFaults();

    cluster.awaitStableShards();
    cluster.assertConvergence();
  }

  private HostingBroker selectBroker() {
    return cluster.brokers.get(random.nextInt(cluster.brokers.size()));
  }

  private void injectFault(HostingBroker broker) {
    if (!broker.isActive()) {
      repairBroker(broker);
      return;
    }
    SimulatedMachine machine = broker.machine;
    SimulatedNetwork network = cluster.simulator.getNetwork();
    switch (random.nextInt(14)) {
      case 0 -> machine.killProcess();
      case 1 -> machine.cutPower();
      case 2 -> machine.getProcess().setPaused(true);
      case 3 -> machine.getDisk().setHung(true);
      case 4 -> machine.getDisk().setErrorProbabilities(0, 0.1);
      case 5 -> network.isolateHost(machine.getHostName());
      case 6 -> network.blockLink(machine.getHostName(), selectBroker().machine.getHostName());
      case 7 -> restartUnreliableBroker(disk -> oldDisk = disk.createSnapshot());
      case 8 -> restartUnreliableBroker(disk -> disk.restoreSnapshot(oldDisk));
      case 9 -> restartUnreliableBroker(disk -> disk.flipRandomBit("raft/journal"));
      case 10 -> cluster.addBrokers(1);
      default -> repairAllFaults();
    }
  }

  private void restartUnreliableBroker(Consumer<SimulatedDisk> diskChange) {
    repairBroker(unreliableBroker);
    unreliableBroker.restartProcess(diskChange);
  }

  private void repairAllFaults() {
    cluster.simulator.getNetwork().healPartitions();
    cluster.brokers.forEach(ShardHostSimulationTest::repairBroker);
  }

  private static void repairBroker(HostingBroker broker) {
    broker.machine.getDisk().setHung(false);
    broker.machine.getDisk().setErrorProbabilities(0, 0);
    if (broker.machine.isProcessRunning() && broker.shardHost.isStorageHealthy()) {
      broker.machine.getProcess().setPaused(false);
    } else {
      broker.restartProcess();
    }
  }

  /** A failed assertion in a callback stops its replica, which the final check detects. */
  private void sendRequests(HostingBroker broker) {
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      if (broker.leadsShard(shardId)) {
        RecordingApplication application = broker.applicationsByShard.get(shardId);
        int committedCount = cluster.getHistory(shardId).size();
        cluster.proposeCommand(broker, shardId, _ -> {});
        application.group.awaitReadIndex(read ->
            assertThat(read.isFailure() || application.commands.size() >= committedCount).isTrue());
      }
    }
  }
}
