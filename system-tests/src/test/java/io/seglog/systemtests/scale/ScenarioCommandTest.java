package io.seglog.systemtests.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.seglog.cli.output.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioCommandTest {
  private static final List<String> SCENARIO_NAMES =
      List.of(
          "rack-loss",
          "stampede",
          "kafka-stampede",
          "shard-loss",
          "datacenter-loss",
          "starvation",
          "growth",
          "decommission");
  private static final String SMALL_RUN_OPTIONS =
      "--brokers 6 --shards 4 -w topics=40 -w ranges=3 --rate 200 --creations 20 --clients 20"
          + " --churn 3 --warm-up 100ms --baseline 1s --fault-duration 3s --ignore-misses --output";

  @TempDir Path outputDirectory;

  @Test
  void keepsGuaranteesInEachScenario() {
    assertThat(runScenarios(SCENARIO_NAMES))
        .containsPattern("topics created +20 ")
        .containsPattern("clients refreshed +20 ");
    assertThat(outputDirectory.resolve("rack-loss-slow-appends.txt"))
        .content()
        .containsPattern("^LATENCY_MS .* PART .* RANGE .* SHARD .* REPLICAS ")
        .containsPattern("\\n\\d+ .*:[012] +(true|false) +[0-3] +\\d\\S* +-?\\d+ +\\d,\\d");
  }

  @Test
  void cutsOffDatacenterInNamespaces() {
    assumeTrue(NamespaceNetwork.isSupported(), "the system allows no network namespace");

    assertThat(runScenarios(List.of("datacenter-loss", "datacenter-and-broker-loss")))
        .containsPattern("silenced brokers that answered +0 ")
        .containsPattern("replication_recoveries +[1-9]");
  }

  @Test
  void cutsOffClientsWithTheirDatacenter() {
    assumeTrue(NamespaceNetwork.isSupported(), "the system allows no network namespace");

    assertThat(runScenarios(List.of("datacenter-loss"), "--parts=3", "--run=test", "-w", "teams=3"))
        .containsPattern("acknowledged while cut off +0 ");
  }

  /** Requires that no guarantee is violated and that each plot exists, and returns the report. */
  private String runScenarios(List<String> names, String... options) {
    var arguments = new ArrayList<>(names);
    arguments.addAll(List.of(options));
    arguments.addAll(List.of(SMALL_RUN_OPTIONS.split(" ")));
    arguments.add(outputDirectory.toString());
    var output = new ByteArrayOutputStream();

    int exitStatus =
        ScenarioCommand.runCommand(
            new Terminal(InputStream.nullInputStream(), output, System.err),
            arguments.toArray(String[]::new));

    String report = output.toString(StandardCharsets.UTF_8);
    assertThat(exitStatus).as(report).isZero();
    assertThat(names)
        .allSatisfy(name ->
            assertThat(outputDirectory.resolve(name + ".svg")).content().contains("append p99"));
    return report;
  }
}
