package io.seglog.simulation;

import io.seglog.runtime.simulated.Simulator;
import io.seglog.simulation.coordinator.CombinedSimulation;
import io.seglog.simulation.locality.LocalityCommand;
import io.seglog.simulation.mutation.MutantClassLoader;
import io.seglog.simulation.mutation.Mutation;
import io.seglog.simulation.scale.ScaleCommand;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code bin/simulate}. */
@Command(
    name = "simulate",
    subcommands = {LocalityCommand.class, ScaleCommand.class},
    description = "Runs seeded simulations of whole clusters under faults.",
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  private static final String LOGGER_PROPERTY_PREFIX = "org.slf4j.simpleLogger.";

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Prints this help.")
  boolean helpRequested;

  @Option(names = "--first-seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  int seedCount = 1000;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--coverage", description = "Prints how often each counted path was reached.")
  boolean coverageRequested;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "Skips the seeds whose scenario's name does not start with this, such as DoubleLoss.")
  String scenarioPrefix = "";

  @Option(
      names = "--combined",
      scope = CommandLine.ScopeType.INHERIT,
      description = "Runs the workload that combines transactions, cleanup, recoveries and limits.")
  boolean usesCombinedWorkload;

  public static void main(String[] arguments) {
    System.setProperty(LOGGER_PROPERTY_PREFIX + "defaultLogLevel", "off");
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    var report = new RunReport(System.out);
    try (Stream<SimulationResult> results =
        runSeeds(seed -> createSimulation(seed).runSimulation())) {
      results.forEach(report::addResult);
    }
    if (coverageRequested) {
      report.printCoverage();
    }
    report.printSummary();
    return report.hasFailures() ? 1 : 0;
  }

  @Command(
      name = "mutations",
      description = "Plants each bug, and searches the seeds for a wrong answer that it causes.")
  int checkMutations(
      @Parameters(
              paramLabel = "MUTATION",
              description = "Default: all of ${COMPLETION-CANDIDATES}.")
          @Nullable List<Mutation> mutations)
      throws IOException, ReflectiveOperationException {
    if (usesCombinedWorkload) {
      throw new CommandLine.ParameterException(
          new CommandLine(this), "--combined does not apply to mutations");
    }
    boolean allDetected = true;
    for (Mutation mutation : mutations == null ? List.of(Mutation.values()) : mutations) {
      try (var classLoader =
              new MutantClassLoader(Path.of(System.getProperty("seglog.home")), mutation);
          Stream<Optional<String>> results =
              runSeeds(SafetyViolationFinder.createMutantFinder(classLoader))) {
        Optional<String> safetyViolation = results.flatMap(Optional::stream).findFirst();
        System.out.println(
            mutation
                + ": "
                + safetyViolation.map(text -> "detected by " + text).orElse("NOT DETECTED"));
        allDetected &= safetyViolation.isPresent();
      }
    }
    return allDetected ? 0 : 1;
  }

  @Command(name = "replay", description = "Runs one seed, and logs with virtual time and thread.")
  int replaySeed(
      @Parameters(paramLabel = "SEED") long seed,
      @Option(
              names = "--log-level",
              paramLabel = "LEVEL",
              defaultValue = "info",
              description = "off, warn, info or debug.")
          String logLevel) {
    System.setProperty(LOGGER_PROPERTY_PREFIX + "defaultLogLevel", logLevel);
    System.setProperty(LOGGER_PROPERTY_PREFIX + "showThreadName", "false");
    System.setProperty(LOGGER_PROPERTY_PREFIX + "showDateTime", "false");
    System.setProperty(LOGGER_PROPERTY_PREFIX + "showShortLogName", "true");
    SeededSimulation simulation = createSimulation(seed);
    Simulator simulator = simulation.getSimulator();
    System.setErr(
        new PrintStream(System.out, true, StandardCharsets.UTF_8) {
          @Override
          public void println(String line) {
            super.println(
                "%10.6f %s %s"
                    .formatted(
                        simulator.getNanoTime() / 1e9, simulator.getCurrentThreadName(), line));
          }
        });
    SimulationResult result = simulation.runSimulation();
    result.violations().forEach(System.out::println);
    System.out.printf(
        "seed %d (%s): %d violations after %s, trace hash %016x%n",
        seed,
        result.description(),
        result.violations().size(),
        result.virtualTime(),
        result.traceHash());
    return result.violations().isEmpty() ? 0 : 1;
  }

  private SeededSimulation createSimulation(long seed) {
    return usesCombinedWorkload ? new CombinedSimulation(seed) : new Simulation(seed);
  }

  private String getScenarioName(long seed) {
    return usesCombinedWorkload
        ? CombinedSimulation.getScenarioName(seed)
        : Simulation.getScenarioName(seed);
  }

  /** Runs the seeds in parallel, and returns results in seed order. Closing cancels the rest. */
  private <T> Stream<T> runSeeds(LongFunction<T> runner) {
    if (seedCount < 1 || threadCount < 1) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--seeds=%d and --threads=%d must be positive".formatted(seedCount, threadCount));
    }
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    Queue<CompletableFuture<T>> results = new ArrayDeque<>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .filter(seed -> getScenarioName(seed).startsWith(scenarioPrefix))
        .forEach(
            seed -> results.add(CompletableFuture.supplyAsync(() -> runner.apply(seed), executor)));
    return Stream.generate(() -> results.remove().join())
        .limit(results.size())
        .onClose(() -> {
          executor.shutdownNow();
          executor.close();
        });
  }
}
