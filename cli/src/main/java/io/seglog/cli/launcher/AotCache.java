package io.seglog.cli.launcher;

import io.seglog.client.common.ClientConfig;
import io.seglog.loadgen.LoadGenerator;
import io.seglog.loadgen.Phase;
import io.seglog.loadgen.TopicSetup;
import io.seglog.loadgen.driver.Driver;
import io.seglog.loadgen.driver.KafkaDriver;
import io.seglog.loadgen.driver.NativeDriver;
import io.seglog.loadgen.workload.TopicSet;
import io.seglog.loadgen.workload.Workload;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache of a cluster directory. It holds the broker's loaded and linked
 * classes, so brokers start faster, share that memory, and load no class during their first
 * failover. A small node also compiles the training's methods at its start instead of under load.
 */
final class AotCache {
  /** With fewer brokers, the shared memory does not justify the training run. */
  private static final int MIN_BROKER_COUNT = 8;

  private static final int TRAINING_BROKER_COUNT = 4;
  private static final long TRAINING_MEMORY_BYTES = 512L << 20;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Phase TRAINING_PHASE =
      Phase.createOpenLoop("training", Duration.ofSeconds(2), 2000);
  private static final Map<String, String> TRAINING_WORKLOAD =
      Map.of(
          "topics",
          "50",
          "ranges",
          "4",
          "producers",
          "1",
          "readers",
          "1",
          "churn.rate",
          "20",
          "churn.lifetime",
          "500ms");

  private final Path file;

  AotCache(Path clusterDirectory) {
    file = clusterDirectory.toAbsolutePath().resolve("broker.aot");
  }

  /** Returns the options that make a JVM use the cache, or none if it is missing or stale. */
  List<String> getJvmOptions(boolean isSmallNode) {
    if (!isCurrent()) {
      return List.of();
    }
    return List.of(
        "-XX:AOTCache=" + file,
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:+UnlockExperimentalVMOptions",
        // Relocation would write to the mapped pages, which makes them private to each process.
        "-XX:ArchiveRelocationMode=0",
        // The training is too short for the profiles that the optimizing compiler needs.
        isSmallNode ? "-XX:+AOTCompileEagerly" : "-XX:-AOTReplayTraining");
  }

  /** Creates the cache if enough brokers are about to start. They also run without it. */
  void prepareCache(int brokerCount, Consumer<String> progress) {
    if (brokerCount < MIN_BROKER_COUNT || isCurrent() || !listClassPath().allMatch(File::isFile)) {
      return;
    }
    progress.accept("Creating the brokers' class cache with a training run");
    try (var trainingCluster = new TemporaryCluster(file.resolveSibling("."), _ -> {})) {
      runTraining(trainingCluster.getCluster());
    } catch (IOException | LauncherException | CompletionException e) {
      progress.accept("Warning: starting without a class cache: " + e);
    }
  }

  private void runTraining(LocalCluster cluster) throws IOException {
    var options =
        new ClusterOptions(
            0,
            TRAINING_BROKER_COUNT,
            Ports.findFreeBasePort(TRAINING_BROKER_COUNT),
            0,
            TRAINING_MEMORY_BYTES,
            Map.of(),
            List.of("-XX:AOTCacheOutput=" + cluster.getDirectory().resolve("%p.aot")),
            null);
    ClusterState state = cluster.startCluster(TRAINING_BROKER_COUNT, options);
    runKafkaTraining(state);
    try (var driver = new NativeDriver(ClientConfig.of(state.bootstrap()));
        LoadGenerator generator = startGenerator(driver, "training-")) {
      generator.runPhase(TRAINING_PHASE, _ -> {});
      cluster.stopBrokers(List.of(1), Duration.ZERO);
      generator.runPhase(TRAINING_PHASE, _ -> {});
      generator.rereadTopics();
    }
    // A JVM writes the cache when it exits normally, and only this one does.
    cluster.stopBrokers(List.of(2), TIMEOUT);
    Files.move(
        cluster.getDirectory().resolve("pid" + state.getBroker(2).pid() + ".aot"),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Otherwise a broker's first Kafka client stops its event loop for half a second of CPU time. */
  private static void runKafkaTraining(ClusterState state) {
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "error");
    try (var driver = new KafkaDriver(state.kafkaBootstrap(), Map.of());
        LoadGenerator generator = startGenerator(driver, "kafka-training-")) {
      generator.runPhase(Phase.createOpenLoop("training", Duration.ofMillis(500), 500), _ -> {});
    }
  }

  private static LoadGenerator startGenerator(Driver driver, String namePrefix) {
    var topics = new TopicSet(Workload.fromValues(TRAINING_WORKLOAD), namePrefix);
    TopicSetup.createTopics(driver, topics);
    return new LoadGenerator(driver, topics, TIMEOUT, List::of);
  }

  private boolean isCurrent() {
    long createdMillis = file.toFile().lastModified();
    return listClassPath()
        .allMatch(entry -> entry.isFile() && entry.lastModified() < createdMillis);
  }

  private static Stream<File> listClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(File::new);
  }
}
