package io.seglog.simulation;

import io.seglog.runtime.simulated.Simulator;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line of {@code bin/simulate}. */
@Command(
    name = "simulate",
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
  int seedCount = 100;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--coverage", description = "Prints how often each counted path was reached.")
  boolean coverageRequested;

  public static void main(String[] arguments) {
    System.setProperty(LOGGER_PROPERTY_PREFIX + "defaultLogLevel", "off");
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--seeds=%d and --threads=%d must be positive".formatted(seedCount, threadCount));
    }
    var coverage = new CoverageReport();
    int failureCount = 0;
    Duration virtualTime = Duration.ZERO;
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Queue<Future<SimulationResult>> results = new ArrayDeque<>();
      LongStream.range(firstSeed, firstSeed + seedCount)
          .forEach(
              seed -> results.add(executor.submit(() -> new Simulation(seed).runSimulation())));
      while (!results.isEmpty()) {
        SimulationResult result = results.remove().get();
        coverage.addResult(result);
        virtualTime = virtualTime.plus(result.virtualTime());
        if (!result.violations().isEmpty()) {
          failureCount++;
          System.out.printf(
              "seed %d (%s): %s%n",
              result.seed(),
              result.description(),
              result.violations().getFirst().toString().lines().findFirst().orElseThrow());
        }
      }
    }
    if (coverageRequested) {
      coverage.printTable(System.out);
    }
    System.out.printf(
        "%d of %d seeds failed, in %d s of virtual time%n",
        failureCount, seedCount, virtualTime.toSeconds());
    return Integer.signum(failureCount);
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
    var simulation = new Simulation(seed);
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
}
