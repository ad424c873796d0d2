package io.seglog.systemtests.fault;

import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.history.History;
import io.seglog.runtime.Environment;
import io.seglog.runtime.system.SystemHost;
import io.seglog.simulation.cluster.ClusterAccess;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.workload.Workload;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Runs the simulator's workloads against real brokers, on one event loop. */
final class NativeClients implements RecordingClients, ClusterAccess {
  private final Recording recording;
  private final ClientConfig config;
  private final Sampler sampler;
  private final SystemHost host;
  private final Environment environment;
  private final List<Workload> workloads;

  NativeClients(
      Recording recording, ClientConfig config, SuiteOptions options, String topicPrefix) {
    this.recording = recording;
    this.config = config;
    sampler = new Sampler(new SplittableRandom(options.seed()).split());
    host = new SystemHost(recording::recordException);
    environment = host.createEnvironment("native-clients");
    workloads =
        callOnLoop(() ->
            IntStream.range(0, options.workloadCount())
                .mapToObj(index -> new Workload(this, topicPrefix + index + "-"))
                .toList());
  }

  @Override
  public void startOperations() {
    forEachWorkload(Workload::createTopics);
    awaitResults();
    forEachWorkload(workload -> {
      // Short timeouts produce unknown outcomes. The other clients must outlast every fault.
      boolean shortTimeouts = workloads.indexOf(workload) % 2 == 1;
      workload.getMonitor().requireAvailability(_ -> !shortTimeouts, TestCluster.TIMEOUT);
      workload.startClients(shortTimeouts);
      workload.setRunning(true);
    });
  }

  @Override
  public void awaitProgress() {
    forEachWorkload(Workload::resetProgress);
    recording.awaitAbsence(() -> findProblem(Workload::probeProducers));
  }

  @Override
  public void stopOperations() {
    forEachWorkload(workload -> workload.setRunning(false));
    awaitResults();
    forEachWorkload(Workload::lookUpTopics);
    awaitResults();
    recording.awaitReaders(() -> findProblem(Workload::findLaggingReader));
  }

  @Override
  public void readAllRanges() {
    forEachWorkload(Workload::readAllRanges);
    recording.awaitReaders(() -> findProblem(Workload::findLaggingReader));
    forEachWorkload(Workload::lookUpTopics);
    awaitResults();
  }

  @Override
  public void close() {
    host.close();
  }

  @Override
  public ClientContext addClient(Duration timeout) {
    return new ClientContext(environment, config.withTimeout(timeout));
  }

  @Override
  public History getHistory() {
    return recording.getHistory();
  }

  @Override
  public Sampler getSampler() {
    return sampler;
  }

  @Override
  public long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  @Override
  public void scheduleTask(Duration delay, Runnable task) {
    environment.eventLoop().schedule(delay.toNanos(), task);
  }

  @Override
  public void countEvent(String name) {
    recording.countEvent("native_" + name);
  }

  private void awaitResults() {
    recording.awaitAbsence(
        () -> findProblem(workload -> workload.getMonitor().findRunningOperation()));
  }

  /** Calls {@code problemFinder} for every workload, because it may send probes. */
  private Optional<String> findProblem(Function<Workload, Optional<String>> problemFinder) {
    return callOnLoop(() -> workloads.stream().map(problemFinder).toList()).stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  private void forEachWorkload(Consumer<Workload> action) {
    CompletableFuture.runAsync(() -> workloads.forEach(action), environment.eventLoop()).join();
  }

  private <T> T callOnLoop(Supplier<T> function) {
    return CompletableFuture.supplyAsync(function, environment.eventLoop()).join();
  }
}
