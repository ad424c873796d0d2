package io.seglog.systemtests.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.systemtests.Programs;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TimeProfileTest {
  @TempDir Path directory;

  @Test
  void reportsWorkOfRecordedBrokers() throws IOException {
    Path recording = directory.resolve("host.csv");
    Path phases = directory.resolve("phases.csv");
    long startMillis = System.currentTimeMillis();
    Files.writeString(
        phases, "appends,%d,%d,appended_records%n".formatted(startMillis, startMillis + 3_600_000));
    try (var cluster = new TestCluster(3, Map.of())) {
      cluster.startCluster();
      Process recorder =
          createCommand("record.py", recording, "--dir", cluster.getDirectory()).start();
      try {
        // The report omits the first row, whose interval is unknown.
        TestCluster.waitUntil("the recorder has written a row", () -> countLines(recording) >= 2);
        cluster.runCommand("topic create events").requireSuccess();
        cluster.runCommand("produce events", "a\nb\nc\n").requireSuccess();

        TestCluster.waitUntil(
            "the report has the records",
            () -> createReport(phases, recording).contains("| appended_records | 3 |"));
      } finally {
        recorder.destroyForcibly();
      }
    }

    assertThat(createReport(phases, recording))
        .containsPattern("Hosts done at 50%; 90%; all, s \\| \\d+; \\d+; \\d+ ")
        .containsPattern("A loop runs \\| \\d+% ")
        .containsPattern("Synced write, p50; p99, ms \\| ≤");
  }

  private static String createReport(Path phases, Path recording) {
    return Programs.runProgram(createCommand("report.py", phases, recording), "").requireSuccess();
  }

  private static ProcessBuilder createCommand(String scriptName, Object... arguments) {
    var command = new ArrayList<>(List.of("python3", "-B", "-X", "utf8"));
    command.add(Programs.HOME.resolve("benchmarks/time-profile").resolve(scriptName).toString());
    List.of(arguments).forEach(argument -> command.add(argument.toString()));
    return new ProcessBuilder(command);
  }

  private static int countLines(Path file) {
    try {
      return Files.exists(file) ? Files.readAllLines(file).size() : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
