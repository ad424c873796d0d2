package io.seglog.systemtests.scale;

import io.seglog.cli.output.Json;
import io.seglog.cli.output.Tables;
import io.seglog.cli.output.Terminal;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.Phase;
import io.seglog.loadgen.TopicSetup;
import io.seglog.loadgen.VerificationResult;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.KafkaDriver;
import io.seglog.loadgen.driver.NativeDriver;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.systemtests.scale.FaultPlan.Action;
import io.seglog.systemtests.scale.Timeline.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs scenarios one after another on the same topics, in step with the other parts. */
final class ScenarioRunner implements AutoCloseable {
  private static final Executor AFTER_CHURN_LIFETIME =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  private static final int KAFKA_BOOTSTRAP_COUNT = 5;
  private static final int PRINTED_TRACE_COUNT = 5;

  private record PartResult(
      VerificationResult load, long failureCount, List<String> historyViolations) {}

  private final ScenarioContext context;
  private final ScenarioOptions options;
  private final Terminal terminal;
  private final Consumer<FaultPlan> faultInjector;
  private final PartExchange exchange;
  private final PhaseLog phaseLog;
  private final Driver driver;
  private final LoadGenerator generator;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<Figure> allFigures = new ArrayList<>();

  /** Creates the topics, subscribes to all ranges at once, and gives each an active segment. */
  ScenarioRunner(ScenarioContext context, Terminal terminal, Consumer<FaultPlan> faultInjector)
      throws IOException {
    this.context = context;
    this.terminal = terminal;
    this.faultInjector = faultInjector;
    options = context.options;
    exchange = PartExchange.openForLoadParts(context.client, context.topics);
    phaseLog = new PhaseLog(options.outputDirectory);
    driver = new TimelineDriver(createDriver(), context);
    runSetupStep(
        "Created the topics",
        "shard_commands",
        () -> TopicSetup.createTopics(driver, context.topics));
    generator = new LoadGenerator(driver, context.topics, context.config.timeout(), List::of);
    runSetupStep(
        "Wrote and read a record in every range",
        "replication_opened_segments",
        generator::fillRanges);
  }

  void runScenario(String name, Scenario scenario, Duration faultDuration, long recordsPerSecond)
      throws IOException {
    FaultPlan draft = sharePlan(scenario::planFault);
    Predicate<String> isolatedTopics = scenario.preparePart(draft);
    List<ShardInfo> initialShards = context.probe.listShards();
    exchange.waitForParts();
    Duration notice =
        options
            .warmUp
            .plus(options.baseline)
            .plus(draft.action() == Action.ISOLATE ? options.partitionNotice : Duration.ZERO);
    FaultPlan plan =
        sharePlan(() ->
            scenario
                .selectBrokers(draft)
                .withTimes(System.currentTimeMillis() + notice.toMillis(), faultDuration));
    terminal.printMessage(plan.formatInstruction());
    Timeline timeline = context.startTimeline(plan, isolatedTopics);
    List<Figure> observations = runUnderLoad(scenario, plan, recordsPerSecond);
    var mergedTimeline = new Timeline(0);
    exchange
        .exchangeValues(timeline.encodeBuckets(), Timeline.Bucket[].class)
        .forEach(mergedTimeline::addBuckets);
    String partStalls = summarizeParts(timeline.getStallMillis(Series.APPEND) / 1000);
    List<SlowAppends.Trace[]> traces =
        exchange.exchangeValues(
            context.getSlowAppends().traceAppends(context, plan, initialShards),
            SlowAppends.Trace[].class);
    scenario.finishPart();
    if (context.isCoordinator()) {
      terminal.printMessage("Longest append: " + partStalls);
      reportSlowAppends(name, traces);
      logPhases(name, plan, scenario.getWorkMetric(plan));
      reportScenario(name, scenario, plan, mergedTimeline, observations);
      writeTimeline(name, plan, mergedTimeline, recordsPerSecond);
    }
  }

  /** Verifies the records and histories of all parts, and returns every figure of the run. */
  List<Figure> finishRun() throws IOException {
    if (!options.rereadSkipped) {
      runSetupStep("Read every range again", "shard_reads", generator::rereadTopics);
    }
    List<PartResult> results =
        exchange.exchangeValues(
            new PartResult(
                generator.finishVerification(),
                context.failureCount.get(),
                context.history.checkHistory().stream().map(Object::toString).toList()),
            PartResult.class);
    results.stream()
        .flatMap(result ->
            Stream.of(result.load.violations(), result.load.failures(), result.historyViolations))
        .flatMap(List::stream)
        .forEach(terminal::printMessage);
    ToLongFunction<ToLongFunction<PartResult>> sum =
        getCount -> results.stream().mapToLong(getCount).sum();
    reportFigures(
        "verification",
        List.of(
            Figure.createInfo(
                "records acknowledged",
                (double) sum.applyAsLong(result -> result.load.acknowledgedCount())),
            Figure.createInfo(
                "reads verified",
                (double) sum.applyAsLong(result -> result.load.verifiedReadCount())),
            Figure.createRequiredZero(
                "failed operations",
                sum.applyAsLong(result -> result.load.failedCount() + result.failureCount)),
            Figure.createRequiredZero(
                "record violations", sum.applyAsLong(result -> result.load.violationCount())),
            Figure.createRequiredZero(
                "history violations", sum.applyAsLong(result -> result.historyViolations.size()))));
    return allFigures;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    generator.close();
    driver.close();
  }

  private Driver createDriver() {
    if (!options.usesKafka) {
      return new NativeDriver(context.config);
    }
    var brokers = new ArrayList<>(context.probe.listBrokers());
    Collections.shuffle(brokers);
    return new KafkaDriver(
        brokers.stream()
            .limit(KAFKA_BOOTSTRAP_COUNT)
            .map(broker -> broker.getHost() + ":" + broker.getKafkaPort())
            .collect(Collectors.joining(",")),
        options.kafkaProperties);
  }

  private void runSetupStep(String description, String workMetric, Runnable step)
      throws IOException {
    exchange.waitForParts();
    long startEpochMillis = System.currentTimeMillis();
    step.run();
    String durations = summarizeParts((System.currentTimeMillis() - startEpochMillis) / 1000.0);
    terminal.printMessage(description + " in " + durations);
    if (context.isCoordinator()) {
      phaseLog.addPhase(description, startEpochMillis, System.currentTimeMillis(), workMetric);
    }
  }

  /** Waits for the {@code seconds} of all parts, and formats their distribution. */
  private String summarizeParts(double seconds) {
    // JSON has no NaN, which is the stall of a part that is cut off.
    List<Double> values =
        exchange.exchangeValues(String.valueOf(seconds), String.class).stream()
            .map(Double::valueOf)
            .filter(value -> !value.isNaN())
            .sorted()
            .toList();
    return values.size() <= 1
        ? "%.1f s".formatted(seconds)
        : "%.1f s (half of the parts: %.1f s, 90%%: %.1f s)"
            .formatted(
                values.getLast(),
                values.get(Math.ceilDiv(values.size(), 2) - 1),
                values.get(Math.ceilDiv(9 * values.size(), 10) - 1));
  }

  private void reportSlowAppends(String name, List<SlowAppends.Trace[]> tracesByPart)
      throws IOException {
    List<SlowAppends.Trace> traces =
        tracesByPart.stream()
            .flatMap(Stream::of)
            .sorted(Comparator.comparingLong(SlowAppends.Trace::latencyMs).reversed())
            .toList();
    if (!traces.isEmpty()) {
      terminal.printMessage(
          Tables.formatTable(traces.stream().limit(PRINTED_TRACE_COUNT).toList()));
      Files.writeString(
          Files.createDirectories(options.outputDirectory).resolve(name + "-slow-appends.txt"),
          Tables.formatTable(traces) + "\n");
    }
  }

  private void logPhases(String name, FaultPlan plan, String workMetric) throws IOException {
    phaseLog.addPhase(name, plan.startEpochMillis(), plan.endEpochMillis(), workMetric);
    if (plan.brokerIds().stream().anyMatch(plan::silencesBroker)) {
      phaseLog.addPhase(
          "after " + name,
          plan.endEpochMillis(),
          plan.endEpochMillis() + options.baseline.toMillis(),
          PhaseLog.NO_WORK_METRIC);
    }
  }

  /** Returns the coordinator's plan on every part. */
  private FaultPlan sharePlan(Supplier<FaultPlan> planner) {
    return exchange
        .exchangeValues(
            context.isCoordinator() ? planner.get() : FaultPlan.create(Action.NONE, List.of(), ""),
            FaultPlan.class)
        .getFirst();
  }

  private List<Figure> runUnderLoad(Scenario scenario, FaultPlan plan, long recordsPerSecond) {
    long endMillis = plan.getDurationMillis() + options.baseline.toMillis();
    List<CompletableFuture<List<Figure>>> observations =
        Stream.<Supplier<List<Figure>>>of(
                () -> scenario.observeCluster(plan),
                () -> FaultObserver.observeFault(context.probe, plan))
            .filter(_ -> context.isCoordinator())
            .map(observer -> CompletableFuture.supplyAsync(observer, threads))
            .toList();
    List<CompletableFuture<Void>> tasks =
        Stream.<Runnable>of(
                () -> faultInjector.accept(plan),
                () -> scenario.runClients(plan),
                () -> churnTopics(plan, endMillis))
            .map(task -> CompletableFuture.runAsync(task, threads))
            .toList();
    scenario.offerLoad(
        (phaseEndMillis, rate) ->
            generator.runPhase(
                Phase.createOpenLoop(
                    "scenario",
                    Duration.ofMillis(Math.max(1, phaseEndMillis - plan.getElapsedMillis())),
                    rate),
                _ -> {}),
        plan,
        endMillis,
        recordsPerSecond);
    tasks.forEach(CompletableFuture::join);
    return observations.stream().flatMap(figures -> figures.join().stream()).toList();
  }

  /**
   * Each topic is written before and after its lifetime, so some span the start and the end of the
   * fault.
   */
  private void churnTopics(FaultPlan plan, long endMillis) {
    double intervalMillis = 1000.0 * context.topics.partCount() / options.churnPerSecond;
    var lifecycles = new ArrayList<CompletableFuture<?>>();
    for (double dueMillis = (double) plan.getElapsedMillis();
        dueMillis < (double) endMillis;
        dueMillis += intervalMillis) {
      plan.sleepUntil((long) dueMillis);
      lifecycles.add(
          context
              .createWrittenTopic(Series.CHURN, System.nanoTime())
              .thenComposeAsync(
                  topic -> context.checkedClient.lookUpTopic(topic.getName()), AFTER_CHURN_LIFETIME)
              .thenCompose(context.checkedClient::appendRecord)
              .thenCompose(context::verifyAndDeleteTopic));
    }
    context.waitForOperations(lifecycles);
  }

  private void reportScenario(
      String name, Scenario scenario, FaultPlan plan, Timeline timeline, List<Figure> observations)
      throws IOException {
    int baselineSeconds = (int) options.baseline.toSeconds();
    int lastSecond = plan.getDurationSeconds() + baselineSeconds;
    // The last second before the fault has operations that the fault delays.
    double baselineP99Millis =
        timeline.getPercentileMillis(Series.APPEND, -baselineSeconds, -1, 99);
    var figures =
        new ArrayList<>(
            List.of(
                Figure.createInfo(
                    "acknowledged (records/s)",
                    (double) timeline.countOperations(Series.APPEND, -baselineSeconds, lastSecond)
                        / (baselineSeconds + lastSecond)),
                Figure.createInfo(
                    "baseline append p50 (ms)",
                    timeline.getPercentileMillis(Series.APPEND, -baselineSeconds, -1, 50)),
                Figure.createInfo("baseline append p99 (ms)", baselineP99Millis)));
    figures.addAll(scenario.evaluateTimeline(plan, timeline, baselineP99Millis));
    figures.addAll(observations);
    figures.add(
        Figure.createRequiredZero(
            "failed appends",
            timeline.countOperations(Series.FAILURE, Integer.MIN_VALUE, Timeline.END_SECOND)));
    reportFigures(name, figures);
  }

  private void writeTimeline(String name, FaultPlan plan, Timeline timeline, long recordsPerSecond)
      throws IOException {
    int baselineSeconds = (int) options.baseline.toSeconds();
    Files.writeString(options.outputDirectory.resolve(name + ".csv"), timeline.formatTable());
    String title =
        "%s: %d brokers, %d topics, %d records/s"
            .formatted(
                name,
                options.brokerCount,
                context.topics.workload().topicCount(),
                recordsPerSecond);
    Files.writeString(
        options.outputDirectory.resolve(name + ".svg"),
        new TimelinePlot(timeline, -baselineSeconds, plan.getDurationSeconds() + baselineSeconds)
            .drawImage(title, plan.getDurationSeconds()));
  }

  private void reportFigures(String name, List<Figure> figures) throws IOException {
    allFigures.addAll(figures);
    terminal.printLine("== " + name + "\n" + Tables.formatTable(figures));
    if (context.isCoordinator()) {
      Files.writeString(
          Files.createDirectories(options.outputDirectory).resolve(name + ".json"),
          Json.GSON.toJson(figures));
    }
  }
}
