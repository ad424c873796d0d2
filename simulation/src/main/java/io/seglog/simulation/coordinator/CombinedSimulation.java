package io.seglog.simulation.coordinator;

import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.hosting.HostingSettings;
import io.seglog.runtime.config.Setting;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.SeededSimulation;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.SimulationResult;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.coordinator.TransactionTopic.Feature;
import io.seglog.simulation.fault.RandomSplits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed of a {@link TransactionWorkload} whose topics each combine several kinds of deletion,
 * with splits, wrong clocks, and faults, shard recoveries or tiny limits.
 */
public final class CombinedSimulation implements SeededSimulation {
  private enum Scenario {
    FAULTS("Faults"),
    RECOVERY("Recovery"),
    TINY_LIMITS("LimitsTiny"),
    FALLING_LIMITS("LimitsFalling");

    final String displayName;

    Scenario(String displayName) {
      this.displayName = displayName;
    }

    static Scenario selectScenario(long seed) {
      return switch (Math.floorMod(seed, 8)) {
        case 3 -> TINY_LIMITS;
        case 4 -> FALLING_LIMITS;
        case 1, 5, 7 -> RECOVERY;
        default -> FAULTS;
      };
    }

    boolean hasLimits() {
      return this == TINY_LIMITS || this == FALLING_LIMITS;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(CombinedSimulation.class);

  private final long seed;
  private final Scenario scenario;
  private final Map<Setting<?>, Long> limitsBySetting;
  private final Simulator simulator;
  private final Sampler sampler;
  private final SimulatedCluster cluster;
  private final TransactionPhases phases;

  public CombinedSimulation(long seed) {
    this.seed = seed;
    scenario = Scenario.selectScenario(seed);
    simulator = new Simulator(seed);
    sampler = new Sampler(simulator.getRandom());
    ClusterProfile profile = ClusterProfile.drawProfile(sampler, 3, 9);
    if (sampler.drawBoolean(0.15)) {
      profile =
          profile
              .withSetting(MetadataSettings.SPLIT_RANGES, 1)
              .withSetting(HostingSettings.SPLIT_INTERVAL, "5s");
    }
    limitsBySetting = scenario.hasLimits() ? LimitRound.drawLimits(sampler) : Map.of();
    // With fewer than three shards, the loss of one is a loss of transactional ids.
    int minShardCount = scenario == Scenario.RECOVERY && sampler.drawBoolean(0.7) ? 3 : 1;
    cluster =
        new SimulatedCluster(
            simulator,
            new ClusterProfile(
                profile.brokerCount(),
                profile.datacenterCount(),
                profile.racksPerDatacenter(),
                Math.max(minShardCount, profile.shardCount()),
                scenario == Scenario.TINY_LIMITS
                    ? LimitRound.applyLimits(profile.settings(), limitsBySetting)
                    : profile.settings()));
    phases = new TransactionPhases(cluster);
  }

  public static String getScenarioName(long seed) {
    return Scenario.selectScenario(seed).displayName;
  }

  @Override
  public Simulator getSimulator() {
    return simulator;
  }

  @Override
  public SimulationResult runSimulation() {
    try {
      LOG.info("starting {}", cluster.getProfile());
      phases.startCluster();
      var workload = new TransactionWorkload(cluster, drawTopics());
      workload.producers.forEach(producer -> observePosition(workload, producer.getPosition()));
      Optional<RandomSplits> splits =
          Optional.of(cluster).filter(_ -> sampler.drawBoolean(0.3)).map(RandomSplits::new);
      if (sampler.drawBoolean(0.3)) {
        shiftBrokerClock();
      }
      simulator.runFor(sampler.drawDuration(100, 5000));
      switch (scenario) {
        case FAULTS -> phases.runWithFaults();
        case RECOVERY -> runRecoveries(workload);
        case TINY_LIMITS, FALLING_LIMITS ->
            new LimitRound(workload, phases, limitsBySetting)
                .runRound(/* lowersLimits= */ scenario == Scenario.FALLING_LIMITS);
      }

      splits.ifPresent(operator -> operator.setRunning(false));
      phases.awaitCommits(workload);
      phases.verifyFinalState(workload);
    } catch (AssertionError | RuntimeException e) {
      if (!cluster.getHistory().hasViolations()) {
        cluster.getHistory().addViolation(e);
      }
    }
    return SimulationResult.collectResult(seed, getScenarioName(seed), cluster);
  }

  private List<TransactionTopic> drawTopics() {
    var topics = new ArrayList<TransactionTopic>();
    for (int count = sampler.drawInteger(2, 3); topics.size() < count; ) {
      var features = EnumSet.noneOf(Feature.class);
      for (Feature feature : Feature.values()) {
        double probability =
            switch (feature) {
              case COMPACTED, TRIMMED -> 0.6;
              case EXPIRING -> 0.2;
              case MANY_KEYS -> features.contains(Feature.COMPACTED) ? 0.7 : 0;
              case LARGE_SEGMENTS -> scenario.hasLimits() ? 1 : 0;
              case RECREATED -> topics.isEmpty() ? 0 : 0.25;
            };
        if (sampler.drawBoolean(probability)) {
          features.add(feature);
        }
      }
      // The number selects the shard.
      String name =
          features.stream()
              .filter(feature -> feature.compareTo(Feature.RECREATED) <= 0)
              .map(feature -> "-" + feature.name().toLowerCase(Locale.ROOT))
              .collect(
                  Collectors.joining("", "t" + topics.size() + sampler.drawInteger(0, 99), ""));
      topics.add(new TransactionTopic(cluster, name, features));
    }
    return topics;
  }

  /** Fetches {@code position} at random times, also during its producer's transactions. */
  private void observePosition(TransactionWorkload workload, GroupPosition position) {
    var route =
        new KafkaRoute(
            cluster,
            sampler.drawElement(workload.readerClients).getEnvironment(),
            SimulatedKafkaClient.JAVA,
            0);
    scheduleFetch(workload, position, route);
  }

  private void scheduleFetch(
      TransactionWorkload workload, GroupPosition position, KafkaRoute route) {
    cluster.scheduleTask(
        sampler.drawDuration(5, 1000),
        () -> {
          if (workload.isRunning) {
            position.fetchOffset(
                cluster,
                route,
                sampler.drawElement(
                    List.of(GroupPosition.FetchMode.UNSTABLE, GroupPosition.FetchMode.ALL_TOPICS)),
                () -> scheduleFetch(workload, position, route));
          }
        });
  }

  /** The clock stays wrong until the end of the seed. */
  private void shiftBrokerClock() {
    SimulatedBroker broker = sampler.drawElement(cluster.getBrokers());
    Duration offset =
        sampler
            .drawDuration(1000, (double) Duration.ofDays(30).toMillis())
            .multipliedBy(sampler.drawBoolean(0.5) ? 1 : -1);
    LOG.info("shifting the clock of {} by {}", broker, offset);
    cluster.reportClockJump(broker.getMachine());
    broker.getMachine().shiftWallClock(offset);
  }

  private void runRecoveries(TransactionWorkload workload) {
    var round = new ShardLossRound(workload, phases);
    round.takeBackup();
    do {
      if (sampler.drawBoolean(0.3)) {
        phases.runWithFaults();
      }
      if (sampler.drawBoolean(0.3)) {
        round.takeBackup();
      }
      round.runRound();
    } while (sampler.drawBoolean(0.2));
  }
}
