package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.ShardMap;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes, pauses and rolls back voters at each step of a split under load. */
class ShardSplitFaultTest {
  private static final int CHILD_ID = 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private enum Step {
    PROPOSED,
    APPLIED,
    FOUNDED,
    ELECTED,
    ON_ALL_VOTERS,
    RELEASED
  }

  private enum Fault {
    POWER_LOSS,
    /** Each voter loses its power between two of its next disk operations. */
    TORN_WRITES,
    PAUSE,
    /** The disk returns to its state before the split. */
    ROLLBACK
  }

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("simulation.seed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", 24));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void keepsRecordsAndTopics(long seed) {
    Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
    Step step = Step.values()[(int) (seed / Fault.values().length % Step.values().length)];
    var fixture = new RecoveryFixture(seed, new SplittableRandom(seed).nextBoolean() ? 3 : 6);
    Sampler sampler = fixture.cluster.getSampler();
    var load = new SplitLoad(fixture);
    List<SimulatedBroker> voters = fixture.listVoters();
    SimulatedBroker victim =
        sampler.drawBoolean(0.4) ? voters.getFirst() : sampler.drawElement(voters);
    SimulatedDisk.Snapshot oldDisk = victim.getMachine().getDisk().createSnapshot();
    ShardInfo parent = fixture.getShard();

    fixture.admin.splitShard(parent, _ -> {});
    fixture.simulator.runUntil(
        () -> voters.stream().anyMatch(voter -> hasReached(voter, step)), TIMEOUT);
    fixture.simulator.runFor(sampler.drawDuration(0.001, 3));
    switch (fault) {
      case POWER_LOSS -> victim.getMachine().cutPower();
      case TORN_WRITES ->
          voters.stream()
              .map(SimulatedBroker::getMachine)
              .forEach(machine ->
                  machine
                      .getDisk()
                      .runAfterModifications(sampler.drawInteger(0, 30), machine::cutPower));
      case PAUSE -> victim.getMachine().getProcess().setPaused(true);
      case ROLLBACK -> {
        victim.getMachine().killProcess();
        victim.getMachine().getDisk().restoreSnapshot(oldDisk);
      }
    }
    fixture.simulator.runFor(sampler.drawDuration(5, 5000));
    if (fault != Fault.TORN_WRITES && sampler.drawBoolean(0.5)) {
      // One failed voter delays neither half.
      fixture.<ShardInfo>requireSuccess(callback -> fixture.admin.splitShard(parent, callback));
    }
    for (SimulatedBroker voter : voters) {
      voter.getMachine().getDisk().cancelOperationTrigger();
      voter.startIfStopped();
      voter.getMachine().getProcess().setPaused(false);
    }

    ShardInfo child =
        fixture.requireSuccess(callback -> fixture.admin.splitShard(parent, callback));
    assertThat(child.getShardId()).isEqualTo(CHILD_ID);
    fixture.simulator.runUntil(
        () -> voters.stream().allMatch(voter -> hasReached(voter, Step.RELEASED)), TIMEOUT);
    load.verifyResults();
    assertThat(fixture.cluster.getShardMap().listShards()).hasSize(2);
  }

  private static boolean hasReached(SimulatedBroker voter, Step step) {
    Broker broker = voter.findInstance().orElse(null);
    if (broker == null) {
      return false;
    }
    Metrics metrics = voter.getMachine().getProcess().getMetrics();
    ShardMap shardMap = broker.controlLoop().membership().getShardMap();
    ShardInfo parent = shardMap.findShard(RecoveryFixture.SHARD_ID);
    ShardInfo child = shardMap.findShard(CHILD_ID);
    return switch (step) {
      case PROPOSED -> metrics.getValue("shard_splits") > 0;
      case APPLIED -> child != null;
      case FOUNDED -> metrics.getValue("shard_founded_children") > 0;
      case ELECTED -> child != null && child.hasLeaderId();
      case ON_ALL_VOTERS -> child != null && !child.getNeedsParent();
      case RELEASED -> parent != null && parent.getSplitsCount() > 0 && !parent.getRetainsChild();
    };
  }
}
