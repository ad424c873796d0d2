package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchRackFaultTest {
  @ParameterizedTest
  @ValueSource(strings = {"kill", "stop"})
  void reportsStallsAndLosesNoRecord(String signal, @TempDir Path directory) {
    String report =
        CommandResult.runCommand(
                "bench --brokers 3 --memory-per-broker 256MiB --workload few-topics -w producers=1 -w topic.config.retention.ms=-1 --rate 500 --warmup 1s --duration 6s --timeout 2m --rack-fault %s --temp-dir %s"
                    .formatted(signal, directory))
            .requireSuccess();

    assertThat(report)
        .contains(" 0 failed, ", " 0 pending", " 0 violations", "Stall, leader kept:")
        .containsPattern("Stall, leader lost: +[1-9]");
    assertThat(directory).isEmptyDirectory();
  }
}
