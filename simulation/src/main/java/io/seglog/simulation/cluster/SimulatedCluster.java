package io.seglog.simulation.cluster;

import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.history.History;
import io.seglog.membership.ShardMap;
import io.seglog.runtime.Address;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.server.BrokerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The brokers of one simulation, and the history against which they are checked. */
public final class SimulatedCluster implements ClusterAccess {
  private static final int PORT = 9093;
  private static final int MAX_SEED_COUNT = 12;

  private final Simulator simulator;
  private final Sampler sampler;
  private final ClusterProfile profile;
  private final History history = new History();
  private final List<SimulatedBroker> brokers = new ArrayList<>();
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<Metrics> processMetrics = new ArrayList<>();
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final List<Address> seeds;
  private final Operator operator;
  private int nextBrokerId;
  private boolean limitsCpu;
  private IntConsumer clockJumpListener = _ -> {};

  public SimulatedCluster(Simulator simulator, ClusterProfile profile) {
    this.simulator = simulator;
    this.profile = profile;
    sampler = new Sampler(simulator.getRandom());
    seeds =
        IntStream.range(0, Math.min(profile.brokerCount(), MAX_SEED_COUNT))
            .mapToObj(brokerId -> new Address(getHostName(brokerId), PORT))
            .toList();
    operator = new Operator(this);
  }

  /** Starts a broker with a new id on a new machine. */
  public SimulatedBroker addBroker() {
    int brokerId = nextBrokerId++;
    Settings settings =
        profile
            .settings()
            .withValue(BrokerSettings.BROKER_ID, brokerId)
            .withValue(BrokerSettings.ADVERTISED_HOST, getHostName(brokerId))
            .withValue(BrokerSettings.PORT, PORT)
            .withValue(
                BrokerSettings.SEEDS,
                seeds.stream().map(Address::toString).collect(Collectors.joining(",")))
            .withValue(BrokerSettings.DATACENTER, "dc" + brokerId % profile.datacenterCount())
            .withValue(
                BrokerSettings.RACK,
                "r" + brokerId / profile.datacenterCount() % profile.racksPerDatacenter())
            .withValue(BrokerSettings.CORE_COUNT, sampler.drawInteger(1, 2))
            .withValue(BrokerSettings.DATA_LOOP_COUNT, drawDataLoopCount());
    var broker = new SimulatedBroker(this, addMachine(getHostName(brokerId)), settings);
    if (limitsCpu) {
      broker.getMachine().getCpu().setCoreCount(settings.getValue(BrokerSettings.CORE_COUNT));
    }
    brokers.add(broker);
    broker.startIfStopped();
    return broker;
  }

  /** Makes the work of each broker that is added later take virtual time, which enables pacing. */
  public void limitCpu() {
    limitsCpu = true;
  }

  /** Starts a client process on a new machine. {@code timeout} limits its admin operations. */
  @Override
  public ClientContext addClient(Duration timeout) {
    // Every fourth client names no data center, and so reads from leaders.
    return addClient(
        timeout,
        machines.size() % 4 == 0 ? "" : "dc" + machines.size() % profile.datacenterCount());
  }

  /** As the other overload, for a client whose consumers read from {@code datacenter}. */
  public ClientContext addClient(Duration timeout, String datacenter) {
    SimulatedProcess process = startProcess(addMachine("client-" + machines.size()));
    return new ClientContext(
        process.createEnvironment("main"),
        ClientConfig.of(seeds).withTimeout(timeout).withDatacenter(datacenter));
  }

  /** Powers a broker off for good. */
  public void removeBroker(SimulatedBroker broker) {
    brokers.remove(broker);
    broker.getMachine().cutPower();
  }

  /** Returns the brokers that have not been removed, whether or not they are running. */
  public List<SimulatedBroker> getBrokers() {
    return Collections.unmodifiableList(brokers);
  }

  public Optional<SimulatedBroker> findBroker(int brokerId) {
    return brokers.stream().filter(broker -> broker.getId() == brokerId).findFirst();
  }

  /** Returns the brokers that agree with {@code broker} in {@code labels}, including itself. */
  public List<SimulatedBroker> listNeighbors(SimulatedBroker broker, List<Setting<String>> labels) {
    Function<SimulatedBroker, List<String>> failureDomain =
        member -> labels.stream().map(member.getSettings()::getValue).toList();
    return brokers.stream()
        .filter(other -> failureDomain.apply(other).equals(failureDomain.apply(broker)))
        .toList();
  }

  /** Returns the shard map of a running broker. */
  public ShardMap getShardMap() {
    return brokers.stream()
        .flatMap(broker -> broker.findInstance().stream())
        .findFirst()
        .orElseThrow()
        .controlLoop()
        .membership()
        .getShardMap();
  }

  /** Returns the machines of all brokers and clients. */
  public List<SimulatedMachine> getMachines() {
    return Collections.unmodifiableList(machines);
  }

  public Simulator getSimulator() {
    return simulator;
  }

  @Override
  public Sampler getSampler() {
    return sampler;
  }

  @Override
  public long getNanoTime() {
    return simulator.getNanoTime();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    simulator.schedule(delay, task);
  }

  public ClusterProfile getProfile() {
    return profile;
  }

  public Operator getOperator() {
    return operator;
  }

  @Override
  public History getHistory() {
    return history;
  }

  /** Counts an event of the simulation itself for the coverage report. */
  @Override
  public void countEvent(String name) {
    eventCounts.merge("simulation_" + name.toLowerCase(Locale.ROOT), 1L, Long::sum);
  }

  /** Sums the counted events and each counter of every process that has ever run. */
  public Map<String, Long> sumCounters() {
    Map<String, Long> totals = new TreeMap<>(eventCounts);
    for (Metrics metrics : processMetrics) {
      for (Metrics.Metric metric : metrics.getMetrics()) {
        if (metric instanceof Metrics.Counter counter) {
          totals.merge(counter.name(), counter.value().sum(), Long::sum);
        }
      }
    }
    return totals;
  }

  SimulatedProcess startProcess(SimulatedMachine machine) {
    SimulatedProcess process = machine.startProcess();
    processMetrics.add(process.getMetrics());
    return process;
  }

  private int drawDataLoopCount() {
    int fixedCount = profile.settings().getValue(BrokerSettings.DATA_LOOP_COUNT);
    return fixedCount > 0 ? fixedCount : sampler.drawElement(List.of(1, 1, 2, 3));
  }

  private SimulatedMachine addMachine(String hostName) {
    SimulatedMachine machine = simulator.addMachine(hostName);
    machines.add(machine);
    return machine;
  }

  private static String getHostName(int brokerId) {
    return "broker-" + brokerId;
  }

  /** Sets the listener that receives a broker's id before its wall clock jumps. */
  public void setClockJumpListener(IntConsumer listener) {
    clockJumpListener = listener;
  }

  public void reportClockJump(SimulatedMachine machine) {
    getBrokers().stream()
        .filter(broker -> broker.getMachine().equals(machine))
        .forEach(broker -> clockJumpListener.accept(broker.getId()));
  }
}
