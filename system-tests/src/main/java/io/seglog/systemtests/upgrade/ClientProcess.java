package io.seglog.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.launcher.ClusterState;
import io.seglog.client.common.TopicRange;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs an {@link UpgradeClient} on a topic of its own, and checks its output. Thread-safe. */
final class ClientProcess implements AutoCloseable {
  enum Library {
    NATIVE,
    JAVA_CLASSIC,
    JAVA_CONSUMER,
    LIBRDKAFKA
  }

  static final int RANGE_COUNT = 6;
  private static final int SETTLING_RECORD_COUNT = 250;

  private final Library library;
  private final Process process;
  private final long[] nextOffsets = new long[RANGE_COUNT];
  private final long[] committedOffsets = new long[RANGE_COUNT];
  private final Pauses appendPauses = new Pauses();
  private final Pauses readPauses = new Pauses();
  private long acknowledgedCount;
  private long redeliveredCount;
  private @Nullable String firstViolation;

  ClientProcess(Library library, TestCluster cluster, Path oldHome) throws IOException {
    this.library = library;
    ClusterState state = cluster.readState();
    var command = new ArrayList<>(getProgram(library, oldHome));
    command.add(library.name());
    command.add(library == Library.NATIVE ? state.bootstrap() : state.kafkaBootstrap());
    command.addAll(List.of(library.name(), String.valueOf(RANGE_COUNT)));
    process =
        new ProcessBuilder(command)
            .redirectError(cluster.getDirectory().resolve(library + ".log").toFile())
            .start();
    Thread.ofPlatform()
        .daemon()
        .start(() -> process.inputReader(UTF_8).lines().forEach(this::parseLine));
  }

  /** Makes it a violation to read a record again that the group has committed by now. */
  void recordCommits(TestCluster cluster) {
    cluster
        .getClient()
        .getGroupAdmin()
        .fetchOffsets(library.name(), library.name())
        .join()
        .forEach(this::recordCommit);
  }

  /** Returns an offset beyond all acknowledged records, which the client reaches in 5 s. */
  synchronized long computeSettledOffset() {
    return acknowledgedCount / RANGE_COUNT + SETTLING_RECORD_COUNT;
  }

  /** Throws {@link AssertionError} after a failed send, or a lost or duplicated record. */
  synchronized boolean hasReached(long offset) {
    if (firstViolation != null || !process.isAlive()) {
      throw new AssertionError(
          library + ": " + (firstViolation == null ? "exited" : firstViolation));
    }
    return Arrays.stream(nextOffsets).allMatch(nextOffset -> nextOffset >= offset);
  }

  /** Returns the figures since the last call. */
  synchronized String takeFigures() {
    String figures =
        "%-14s appends paused %,6d ms, reads paused %,6d ms, %d records delivered again"
            .formatted(
                library,
                appendPauses.takeMaxMillis(),
                readPauses.takeMaxMillis(),
                redeliveredCount);
    redeliveredCount = 0;
    return figures;
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private synchronized void parseLine(String line) {
    String[] fields = line.split(" ", -1);
    if (line.equals("acknowledged")) {
      acknowledgedCount++;
      appendPauses.addEvent();
    } else if (!fields[0].equals("read")) {
      addViolation("a send failed with " + line);
    } else {
      int index = Integer.parseInt(fields[1]);
      long offset = Long.parseLong(fields[2]);
      if (!fields[2].equals(fields[3]) || offset > nextOffsets[index]) {
        addViolation("expected offset and value=%d, got: %s".formatted(nextOffsets[index], line));
      } else if (offset < committedOffsets[index]) {
        addViolation("committedOffset=%d, but got: %s".formatted(committedOffsets[index], line));
      } else if (offset < nextOffsets[index]) {
        redeliveredCount++;
      } else {
        nextOffsets[index]++;
        readPauses.addEvent();
      }
    }
  }

  private synchronized void recordCommit(TopicRange range, long offset) {
    committedOffsets[range.index()] = offset;
  }

  private void addViolation(String violation) {
    firstViolation = firstViolation == null ? violation : firstViolation;
  }

  private static List<String> getProgram(Library library, Path oldHome) {
    Path sources = Programs.HOME.resolve("system-tests/src");
    return library == Library.LIBRDKAFKA
        ? List.of("/usr/bin/python3", sources.resolve("test/clients/upgrade_client.py").toString())
        : List.of(
            Path.of(System.getProperty("java.home"), "bin/java").toString(),
            "-Xmx256m",
            "-cp",
            oldHome.resolve("cli/target/lib") + "/*",
            sources
                .resolve("main/java/io/seglog/systemtests/upgrade/UpgradeClient.java")
                .toString());
  }

  private static final class Pauses {
    private long lastNanos = System.nanoTime();
    private long maxNanos;

    void addEvent() {
      long nowNanos = System.nanoTime();
      maxNanos = Math.max(maxNanos, nowNanos - lastNanos);
      lastNanos = nowNanos;
    }

    long takeMaxMillis() {
      long maxMillis = TimeUnit.NANOSECONDS.toMillis(maxNanos);
      maxNanos = 0;
      return maxMillis;
    }
  }
}
