package io.seglog.cli.launcher;

import io.seglog.runtime.system.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** A cluster in a new directory, which is killed and deleted on close or when this JVM exits. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration STAGE_TIMEOUT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Consumer<String> progress;
  private final Thread shutdownHook = new Thread(this::destroyCluster, "seglog-cluster-cleanup");
  private volatile boolean logsRetained;

  /** Creates a directory in {@code parentDirectory}, and starts no broker. */
  public TemporaryCluster(Path parentDirectory, Consumer<String> progress) {
    this.progress = progress;
    try {
      Files.createDirectories(parentDirectory);
      Path directory = Files.createTempDirectory(parentDirectory, "seglog-cluster-");
      cluster = new LocalCluster(directory, false, STAGE_TIMEOUT, progress);
    } catch (IOException e) {
      throw new LauncherException("cannot create a directory in " + parentDirectory, e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Sets whether closing deletes only the data directories, and keeps the logs. */
  public void setLogsRetained(boolean retained) {
    logsRetained = retained;
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      // The JVM is exiting, so the hook is already running.
      return;
    }
    destroyCluster();
  }

  private void destroyCluster() {
    Path directory = cluster.getDirectory();
    if (ClusterState.existsIn(directory)) {
      ClusterState state = cluster.stopCluster(Duration.ZERO);
      if (logsRetained) {
        state.brokers().forEach(broker -> deleteDirectory(Path.of(broker.dataDir())));
        progress.accept("The broker logs are in " + directory);
        return;
      }
    }
    deleteDirectory(directory);
  }

  /** Deletes {@code directory} with its content, if it exists. */
  public static void deleteDirectory(Path directory) {
    try {
      Directories.deleteRecursively(directory);
    } catch (IOException e) {
      throw new LauncherException("cannot delete " + directory, e);
    }
  }
}
