package io.seglog.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LauncherTest {
  private static final ClusterOptions OPTIONS =
      ClusterOptions.createDefault(ClusterOptions.DEFAULT_BASE_PORT);
  private static final JvmSizing SIZING = new JvmSizing(32, 128L << 30);

  @TempDir Path directory;

  @Test
  void doesNotSignalAnotherProgramWithRecordedPid() throws IOException {
    Process otherProgram = new ProcessBuilder("sleep", "600").start();
    try {
      LocalBroker broker = LocalBroker.create(directory, OPTIONS, 0).withPid(otherProgram.pid());
      ClusterState.create("test", true, OPTIONS, List.of(broker)).writeTo(directory);

      ClusterState state =
          new LocalCluster(directory, false, Duration.ZERO, _ -> {}).stopCluster(Duration.ZERO);

      assertThat(otherProgram.toHandle().isAlive()).isTrue();
      assertThat(state.getBroker(0).pid()).isNull();
    } finally {
      otherProgram.destroy();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "{", "[]", "{\"version\": 1}", "{\"version\": 2}"})
  void rejectsInvalidClusterFile(String text) throws IOException {
    Files.writeString(directory.resolve("cluster.json"), text);

    assertThatThrownBy(() -> ClusterState.readFrom(directory))
        .isInstanceOf(LauncherException.class)
        .hasMessageContaining("cluster.json");
  }

  @Test
  void keepsEachRackInOneDatacenter() {
    var options = new ClusterOptions(0, 4, 1000, 0, 0, Map.of(), List.of());

    assertThat(IntStream.range(0, 6).mapToObj(id -> LocalBroker.create(directory, options, id)))
        .extracting(broker -> broker.datacenter() + "/" + broker.rack())
        .containsExactly("dc0/r0", "dc1/r1", "dc2/r2", "dc0/r3", "dc0/r0", "dc1/r1");
  }

  @Test
  void sizesJvmFromBrokerCount() {
    assertThat(SIZING.createJvmOptions(OPTIONS, 3))
        .contains("-Xmx2048m", "-XX:ActiveProcessorCount=4")
        .doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(SIZING.createJvmOptions(OPTIONS, 1000))
        .contains(
            "-Xmx48m", "-XX:ActiveProcessorCount=1", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  }

  @Test
  void omitsOwnCollectorIfOptionSelectsOne() {
    var options = new ClusterOptions(0, 3, 1000, 0, 0, Map.of(), List.of("-XX:+UseEpsilonGC"));

    assertThat(SIZING.createJvmOptions(options, 3))
        .filteredOn(option -> option.endsWith("GC"))
        .containsExactly("-XX:+UseEpsilonGC");
  }

  @Test
  void parsesCoreList() {
    assertThat(CpuAffinity.parseCoreList("\t0-2,8,10-11")).containsExactly(0, 1, 2, 8, 10, 11);
  }
}
