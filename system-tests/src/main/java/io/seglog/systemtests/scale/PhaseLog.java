package io.seglog.systemtests.scale;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The wall-clock times of a run's phases, in the format of benchmarks/time-profile/report.py. */
final class PhaseLog {
  /** The work metric of a phase that has no end, such as steady load. */
  static final String NO_WORK_METRIC = "";

  private final Path directory;
  private final List<String> lines = new ArrayList<>();

  PhaseLog(Path directory) {
    this.directory = directory;
  }

  /** Adds a phase, which a broker has finished when its counter {@code workMetric} stops rising. */
  void addPhase(String name, long startEpochMillis, long endEpochMillis, String workMetric)
      throws IOException {
    lines.add("%s,%d,%d,%s".formatted(name, startEpochMillis, endEpochMillis, workMetric));
    Files.write(Files.createDirectories(directory).resolve("phases.csv"), lines);
  }
}
