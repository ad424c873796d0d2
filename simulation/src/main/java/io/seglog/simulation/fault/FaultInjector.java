package io.seglog.simulation.fault;

import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts overlapping faults at random times, and reverts each after a random duration. */
public final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);

  /** The time after the start of a silent failure in which a health report may not show it. */
  private static final Duration DETECTION_DELAY = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final ProcessFaults processFaults;
  private final NetworkFaults networkFaults;
  private final DiskFaults diskFaults;
  private final DataLossFaults dataLossFaults;
  private final MembershipChanges membershipChanges;
  private final List<Fault> activeFaults = new ArrayList<>();

  /** Creates the injector for one round. The cluster must have healed from earlier rounds. */
  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    sampler = cluster.getSampler();
    processFaults = new ProcessFaults(cluster, sampler);
    networkFaults = new NetworkFaults(cluster, sampler, cluster.getSimulator().getNetwork());
    diskFaults = new DiskFaults(sampler);
    dataLossFaults = new DataLossFaults(cluster);
    membershipChanges = new MembershipChanges(cluster);
  }

  /** Runs the simulation for about {@code duration} with faults, and then reverts all of them. */
  public void runWithFaults(List<FaultType> types, Duration duration) {
    Simulator simulator = cluster.getSimulator();
    long endNanos = simulator.getNanoTime() + duration.toNanos();
    long maxGapMillis = sampler.drawLogUniform(1500, 8000);
    long maxFaultMillis = sampler.drawLogUniform(1000, 20_000);
    double triggerProbability = sampler.drawElement(List.of(0.0, 0.3, 0.7));
    Optional<SimulatedBroker> target = Optional.empty();
    while (simulator.getNanoTime() < endNanos && !cluster.getHistory().hasViolations()) {
      Fault fault =
          injectFault(
              sampler.drawElement(types),
              target.orElse(sampler.drawElement(cluster.getBrokers())),
              target
                  .map(SimulatedBroker::getMachine)
                  .orElse(sampler.drawElement(cluster.getMachines())));
      simulator.schedule(
          sampler.drawDuration(maxFaultMillis / 200.0, (double) maxFaultMillis),
          () -> revertFault(fault));
      // A short gap hits the reaction to the previous fault.
      double minGapMillis = sampler.drawBoolean(0.3) ? 0.2 : 100;
      Duration gap = sampler.drawDuration(minGapMillis, (double) maxGapMillis);
      if (sampler.drawBoolean(triggerProbability)) {
        target = new RarePathTrigger(cluster).awaitBroker(gap);
      } else {
        target = Optional.empty();
        simulator.tryRunUntil(cluster.getHistory()::hasViolations, gap);
      }
    }
    List.copyOf(activeFaults).forEach(this::revertFault);
  }

  /** Makes the first broker's wall clock wrong until the other faults are reverted. */
  public void shiftBrokerClock() {
    SimulatedBroker broker = cluster.getBrokers().getFirst();
    injectFault(FaultType.CLOCK_JUMP, broker, broker.getMachine());
  }

  /** Runs the simulation for a while, and then for {@code duration} with one faulty broker. */
  public void runWithBrokerFault(FaultType type, Duration duration) {
    cluster.getSimulator().runFor(sampler.drawDuration(1000, 8000));
    SimulatedBroker broker = sampler.drawElement(cluster.getBrokers());
    Fault fault = injectFault(type, broker, broker.getMachine());
    cluster.getSimulator().runFor(duration);
    revertFault(fault);
  }

  /** Runs the simulation for {@code duration} while a data center is off, paused or isolated. */
  public void runWithDatacenterOutage(Duration duration) {
    List<SimulatedBroker> brokers =
        cluster.listNeighbors(
            sampler.drawElement(cluster.getBrokers()), List.of(BrokerSettings.DATACENTER));
    FaultType type =
        sampler.drawElement(
            List.of(FaultType.KILL, FaultType.POWER_LOSS, FaultType.PAUSE, FaultType.PARTITION));
    if (type == FaultType.PARTITION) {
      activateFault(
          type,
          networkFaults.isolateMachines(
              brokers.stream().map(SimulatedBroker::getMachine).toList()));
    } else {
      brokers.forEach(broker -> injectFault(type, broker, broker.getMachine()));
    }
    cluster.getSimulator().runFor(duration);
    List.copyOf(activeFaults).forEach(this::revertFault);
    if (type == FaultType.POWER_LOSS && duration.compareTo(DETECTION_DELAY) < 0) {
      cluster.getSimulator().runFor(DETECTION_DELAY.minus(duration));
    }
  }

  /**
   * Cuts off some brokers, so that the others need one particular broker for their quorums. Then
   * rolls that broker back and moves it to the stale side, which must not form a quorum with it.
   */
  public void runWithStaleMajority() {
    Simulator simulator = cluster.getSimulator();
    SimulatedBroker victim = dataLossFaults.getBroker();
    List<SimulatedMachine> others =
        sampler.drawElements(
            cluster.getBrokers().stream()
                .filter(broker -> !broker.equals(victim))
                .map(SimulatedBroker::getMachine)
                .toList(),
            Integer.MAX_VALUE);
    int staleCount = others.size() / 2;
    simulator.runFor(sampler.drawDuration(500, 4000));
    Fault partition =
        activateFault(
            FaultType.PARTITION, networkFaults.isolateMachines(others.subList(0, staleCount)));
    simulator.runFor(sampler.drawDuration(1, 2000));
    Fault rollback = activateFault(FaultType.DISK_ROLLBACK, dataLossFaults.rollBackDisk());
    simulator.runFor(sampler.drawDuration(100, 4000));
    revertFault(partition);
    partition =
        activateFault(
            FaultType.PARTITION,
            networkFaults.isolateMachines(others.subList(staleCount, others.size())));
    revertFault(rollback);
    simulator.runFor(sampler.drawDuration(2000, 12_000));
    revertFault(partition);
  }

  /** A fault that also applies to clients hits {@code machine}, and any other, {@code broker}. */
  private Fault injectFault(FaultType type, SimulatedBroker broker, SimulatedMachine machine) {
    Fault fault =
        switch (type) {
          case KILL -> processFaults.killProcess(broker);
          case POWER_LOSS -> processFaults.cutPower(List.of(broker));
          case CRASH_DURING_WRITE -> processFaults.crashDuringWrite(broker);
          case CORRELATED_POWER_LOSS -> processFaults.cutPowerAround(broker);
          case PAUSE -> processFaults.pauseProcess(machine);
          case CLOCK_JUMP -> processFaults.shiftClock(machine);
          case ISOLATION -> networkFaults.isolateMachines(List.of(machine));
          case PARTITION -> networkFaults.partitionMachines();
          case ONE_WAY_PARTITION -> networkFaults.blockOneWayLinks(machine);
          case NETWORK_DELAY -> networkFaults.delayPackets(machine);
          case CONNECTION_RESET -> networkFaults.resetConnections(machine);
          case UNRELIABLE_DATAGRAMS -> networkFaults.injectDatagramFaults();
          case SLOW_DISK -> diskFaults.slowDisk(broker);
          case HUNG_DISK -> diskFaults.hangDisk(broker);
          case FULL_DISK -> diskFaults.fillDisk(broker);
          case IO_ERROR -> diskFaults.injectErrors(broker);
          case BIT_FLIP -> dataLossFaults.flipBits();
          case BAD_SECTOR -> dataLossFaults.createBadSectors();
          case DISK_ROLLBACK -> dataLossFaults.rollBackDisk();
          case DISK_WIPE -> dataLossFaults.wipeDisk();
          case UNMOUNTED_VOLUME -> new VolumeFaults(cluster).unmountVolumes(broker);
          case JOIN -> membershipChanges.addBroker();
          case SECOND_INITIALIZATION ->
              new SecondInitialization(cluster).runForeignCluster(dataLossFaults.getBroker());
          case GRACEFUL_STOP -> membershipChanges.stopGracefully(broker);
          case DRAIN -> membershipChanges.drainBroker(broker);
          case DECOMMISSION -> membershipChanges.decommissionBroker(broker);
          case PERMANENT_LOSS -> membershipChanges.destroyBroker(dataLossFaults.getBroker());
        };
    return activateFault(type, fault);
  }

  private Fault activateFault(FaultType type, Fault fault) {
    if (!fault.equals(Fault.SKIPPED)) {
      LOG.info("injected {}: {}", type, fault.description());
      cluster.countEvent("fault_" + type);
      activeFaults.add(fault);
    }
    return fault;
  }

  private void revertFault(Fault fault) {
    if (activeFaults.remove(fault)) {
      LOG.info("reverting: {}", fault.description());
      fault.reversal().run();
    }
  }
}
