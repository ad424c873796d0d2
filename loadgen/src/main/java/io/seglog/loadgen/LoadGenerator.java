package io.seglog.loadgen;

import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.verification.Violations;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Runs phases of load on the empty topics of a {@link TopicSet}, and then verifies all of their
 * records. Call its methods from one thread at a time, unless they state otherwise.
 */
public final class LoadGenerator implements AutoCloseable {
  private static final int MAX_PENDING_FILL_COUNT = 5000;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DRAIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Driver driver;
  private final TopicSet topics;
  private final LoadClients clients;
  private final List<TopicSet> extraTopicSets = new ArrayList<>();
  private final Optional<TopicChurn> churn;
  private final Violations violations = new Violations();
  private final double trafficShare;
  private final Duration drainTimeout;
  private final CpuMeter brokerCpu;
  private final CpuMeter generatorCpu = new CpuMeter(() -> List.of(ProcessHandle.current()));
  private final StealTimeMeter stealTime = new StealTimeMeter();
  private final ExecutorService producerThreads =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("loadgen-producer-", 0).daemon().factory());
  private long lastSampleNanos;

  /**
   * Opens the producers and consumers, and starts the topic churn.
   *
   * @param drainTimeout how long after a phase its records may take to be acknowledged and read
   * @param brokerProcesses supplies the processes whose CPU time is reported, once per second
   */
  public LoadGenerator(
      Driver driver,
      TopicSet topics,
      Duration drainTimeout,
      Supplier<List<ProcessHandle>> brokerProcesses) {
    this.driver = driver;
    this.topics = topics;
    this.drainTimeout = drainTimeout;
    trafficShare = topics.getTrafficShare();
    brokerCpu = new CpuMeter(brokerProcesses);
    clients = new LoadClients(driver, topics, violations);
    churn =
        topics.workload().churnTopicsPerSecond() > 0
            ? Optional.of(new TopicChurn(driver, topics, violations))
            : Optional.empty();
  }

  /** Offers the load of {@code phase}, and waits for its records. A violation ends it early. */
  public PhaseResult runPhase(Phase phase, Consumer<TimelineEntry> timelineListener) {
    takeMeasurement();
    clients.stalls.clearStalls();
    var statistics = new PhaseStatistics();
    Schedule schedule = createSchedule(phase);
    List<CompletableFuture<Long>> unsentCounts =
        clients.producers.stream()
            .map(producer ->
                CompletableFuture.supplyAsync(
                    () -> producer.runSchedule(schedule), producerThreads))
            .toList();
    try {
      sampleLoad(
          schedule,
          () -> hasViolations() || phase.stopCondition().test(statistics),
          () -> timelineListener.accept(statistics.addInterval(takeMeasurement(), true)));
    } finally {
      schedule.endNow();
    }
    sampleDrain(
        () ->
            unsentCounts.stream().allMatch(CompletableFuture::isDone)
                && clients.countPendingRecords() == 0,
        () -> timelineListener.accept(statistics.addInterval(takeMeasurement(), false)));
    long unsentCount = unsentCounts.stream().mapToLong(CompletableFuture::join).sum();
    long pendingCount = clients.countPendingRecords();
    statistics.addRemainder(takeMeasurement());
    Long offeredPerSecond =
        phase.recordsPerSecond() == Phase.UNLIMITED
            ? null
            : Math.round(phase.recordsPerSecond() * trafficShare);
    return statistics.createResult(phase.name(), offeredPerSecond, unsentCount, pendingCount);
  }

  /** Gives every range an active segment with one record, and waits until the readers have it. */
  public void fillRanges() {

    clients.fillRanges(MAX_PENDING_FILL_COUNT);
    sampleDrain(() -> clients.countPendingRecords() == 0, this::takeMeasurement);
  }

  /** Starts the workload's global reader, once every process has created its topics. */
  public void addGlobalReader() {
    clients.addGlobalReader();
  }

  public long getGlobalReadCount() {
    return clients.getGlobalReadCount();
  }

  /** Adds a reader that starts at offset 0, and waits until it has caught up or stalls. */
  public void rereadTopics() {
    clients.addReader();
    long readCount;
    do {
      readCount = clients.getReadCount();
      sampleDrain(() -> clients.countPendingRecords() == 0, this::takeMeasurement);
    } while (clients.getReadCount() > readCount && !hasViolations());
  }

  /**
   * Adds a reader that starts at offset 0, and returns the time until it has read as many records
   * as are acknowledged now. It may run during a phase, and ends early after a violation.
   */
  public Duration readBacklog() {
    long backlogCount = getAcknowledgedCount();
    long startNanos = System.nanoTime();
    LongSupplier readCount = clients.addReader();
    while (readCount.getAsLong() < backlogCount && !hasViolations()) {
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL_NANOS);
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /**
   * Creates {@code topicCount} more topics at once, and returns the time until each has an
   * acknowledged record. It may run during a phase.
   */
  public Duration createExtraTopics(int topicCount) {
    String namePrefix =
        "%sextra-%d-%d-".formatted(topics.namePrefix(), topics.partIndex(), extraTopicSets.size());
    var extraTopics =
        new TopicSet(Workload.fromValues(Map.of("topics", String.valueOf(topicCount))), namePrefix);
    extraTopicSets.add(extraTopics);
    try (var creator = new TopicCreator(driver, topics.workload(), violations)) {
      long startNanos = System.nanoTime();
      IntStream.range(0, topicCount)
          .mapToObj(extraTopics::getTopicName)
          .map(creator::createAndAppend)
          .toList()
          .forEach(CompletableFuture::join);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  /** Returns the topics of each call of {@link #createExtraTopics}. */
  public List<TopicSet> getExtraTopicSets() {
    return List.copyOf(extraTopicSets);
  }

  /** Returns the stalls of the running or last phase. Thread-safe. */
  public RangeStalls getStalls() {
    return clients.stalls;
  }

  /** Returns the number of acknowledged records so far. Thread-safe. */
  public long getAcknowledgedCount() {
    return clients.getAcknowledgedCount();
  }

  /** Returns whether a wrong answer has been found so far. Thread-safe. */
  public boolean hasViolations() {
    return violations.getCount() > 0;
  }

  /** Closes the clients, and checks that each reader received exactly the stored records. */
  public VerificationResult finishVerification() {
    close();
    clients.verifyCompleteness();
    var failures = new ArrayList<String>();
    clients.producers.forEach(producer -> producer.getLastFailure().ifPresent(failures::add));
    churn.flatMap(TopicChurn::getLastFailure).ifPresent(failures::add);
    return new VerificationResult(
        clients.getAcknowledgedCount(),
        clients.getFailedCount(),
        clients.getReadCount(),
        churn.map(TopicChurn::getCompletedCount).orElse(0L),
        violations.getCount(),
        violations.getDescriptions(),
        failures.stream().distinct().toList());
  }

  @Override
  public void close() {
    churn.ifPresent(TopicChurn::stopChurn);
    producerThreads.close();
    clients.closeClients();
  }

  private Schedule createSchedule(Phase phase) {
    double meanIntervalNanos =
        phase.recordsPerSecond() == Phase.UNLIMITED ? 0 : 1e9 / phase.recordsPerSecond();
    long maxBacklogCount = phase.maxBacklogCount();
    long startNanos = System.nanoTime();
    lastSampleNanos = startNanos;
    return new Schedule(
        startNanos,
        startNanos + phase.duration().toNanos(),
        meanIntervalNanos,
        () ->
            maxBacklogCount != Phase.UNLIMITED
                && clients.estimateBacklogCount() >= maxBacklogCount);
  }

  private static void sampleLoad(
      Schedule schedule, BooleanSupplier stopCondition, Runnable takeSample) {
    long sampleNanos = schedule.startNanos;
    while (schedule.isBeforeEnd(sampleNanos) && !stopCondition.getAsBoolean()) {
      sampleNanos += Math.min(SAMPLE_INTERVAL_NANOS, schedule.endNanos - sampleNanos);
      while (sampleNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(sampleNanos - System.nanoTime());
      }
      takeSample.run();
    }
  }

  private void sampleDrain(BooleanSupplier drained, Runnable takeSample) {
    long startNanos = System.nanoTime();
    while (!drained.getAsBoolean()
        && !hasViolations()
        && System.nanoTime() - startNanos < drainTimeout.toNanos()) {
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL_NANOS);
      if (System.nanoTime() - lastSampleNanos >= SAMPLE_INTERVAL_NANOS) {
        takeSample.run();
      }
    }
  }

  /** Returns what has happened since the last call. */
  private Measurement takeMeasurement() {
    var measurement = new Measurement();
    long nowNanos = System.nanoTime();
    measurement.durationNanos = nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    clients.drainLatenciesTo(measurement);
    measurement.brokerCpuNanos = brokerCpu.takeCpuNanos();
    measurement.generatorCpuNanos = generatorCpu.takeCpuNanos();
    measurement.stealNanos = stealTime.takeStealNanos();
    return measurement;
  }
}
