package io.seglog.cli.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.cli.Main;
import io.seglog.cli.output.Terminal;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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

  /** A broker can need 40 s to store a backlog with acks=0. */
  @Test
  void awaitsBrokerThatExitsSlowlyAtStopCommand() throws IOException {
    LocalBroker broker = LocalBroker.create(directory.toRealPath(), OPTIONS, 0);
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "trap 'sleep 17; exit 0' TERM; echo; while :; do sleep 0.1; done",
                "-Dseglog.launched=" + broker.configFile())
            .start();
    try {
      assertThat(process.getInputStream().read()).as("the output after the trap").isPositive();
      ClusterState.create("test", true, OPTIONS, List.of(broker.withPid(process.pid())))
          .writeTo(directory);
      var terminal =
          new Terminal(InputStream.nullInputStream(), OutputStream.nullOutputStream(), System.err);

      assertThat(Main.runCommand(terminal, "cluster", "stop", "--dir", directory.toString()))
          .isZero();

      assertThat(process.onExit().join().exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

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
  void acceptsKafkaListenersOnlyForSingleBroker() {
    var settings = Map.of("kafka.listeners", "outer=127.0.0.2:2000");
    var options = new ClusterOptions(0, 4, 1000, 0, 0, settings, List.of(), null);
    LocalBroker broker = LocalBroker.create(directory, options, 0);
    var oneBroker = ClusterState.create("test", false, options, List.of(broker));
    var twoBrokers =
        ClusterState.create(
            "test", false, options, List.of(broker, LocalBroker.create(directory, options, 1)));

    assertThat(BrokerConfigFiles.createSettings(oneBroker, broker)).containsAllEntriesOf(settings);
    assertThatThrownBy(() -> BrokerConfigFiles.createSettings(twoBrokers, broker))
        .hasMessageContainingAll("kafka.listeners", "2 local brokers");
  }

  @Test
  void keepsEachRackInOneDatacenter() {
    var options = new ClusterOptions(0, 4, 1000, 0, 0, Map.of(), List.of(), null);

    assertThat(IntStream.range(0, 6).mapToObj(id -> LocalBroker.create(directory, options, id)))
        .extracting(broker -> broker.datacenter() + "/" + broker.rack())
        .containsExactly("dc0/r0", "dc1/r1", "dc2/r2", "dc0/r3", "dc0/r0", "dc1/r1");
  }

  @Test
  void placesBrokersOfHostShare() throws IOException {
    HostShare share = readShare("host.a = dc0 r0 0-19\r\n\r\nHOST.B = dc1  r7 20 - 29\r\n");
    ClusterOptions options = OPTIONS.withHostShare(share);
    var state =
        ClusterState.create(
            share.clusterId(), false, options, List.of(LocalBroker.create(directory, options, 20)));

    assertThat(share.getBrokerCount()).isEqualTo(10);
    assertThat(BrokerConfigFiles.createSettings(state, state.getBroker(20)))
        .containsAllEntriesOf(
            Map.of(
                "advertised.host",
                "b",
                "port",
                "9093",
                "rack",
                "r7",
                "seeds",
                "a:9093",
                "cluster.id",
                "test"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "host.a=dc0 r0 0-9",
        "host.b=dc0 r0 9-0",
        "host.b=dc0 0-9",
        "b=dc0 r0 0-9",
        "host.a=dc0 r0 0-9\nhost.b=dc1 r1 9-12"
      })
  void rejectsInvalidTopology(String hostLines) {
    assertThatThrownBy(() -> readShare(hostLines))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("topology");
  }

  @Test
  void refusesMoreBrokersThanTheTopologyAssigns() throws IOException {
    ClusterOptions options =
        ClusterOptions.createDefault(ClusterOptions.DEFAULT_BASE_PORT)
            .withHostShare(readShare("host.b=dc0 r0 10-12"));
    var cluster =
        new LocalCluster(
            directory.resolve("cluster"), /* detached= */ false, Duration.ofSeconds(1), _ -> {});

    assertThatThrownBy(() -> cluster.startCluster(4, options))
        .hasMessageContaining("only the broker ids 10 to 12");
  }

  @Test
  void refusesBrokersBeyondHostCapacity() {
    new HostCapacity(1L << 30, 1024, 10_240).requireCapacity(10);

    assertThatThrownBy(() -> new HostCapacity(1L << 30, 1024, 99_999).requireCapacity(11))
        .hasMessageContainingAll("1100 MiB", "1024 MiB");
    assertThatThrownBy(() -> new HostCapacity(1L << 30, 256, 99_999).requireCapacity(1))
        .hasMessageContainingAll("256", "ulimit");
    assertThatThrownBy(() -> new HostCapacity(1L << 30, 1024, 5000).requireCapacity(5))
        .hasMessageContainingAll("5120", "5000");
  }

  private HostShare readShare(String hostLines) throws IOException {
    return HostShare.readFrom(
        Files.writeString(
            directory.resolve("hosts"), "cluster.id=test\nseeds=a:9093\n" + hostLines),
        "b");
  }

  @Test
  void sizesJvmFromBrokerCount() {
    assertThat(SIZING.createJvmOptions(OPTIONS, 1))
        .contains("-Xmx8192m", "-XX:ActiveProcessorCount=16", "-Xmn1024m");
    assertThat(SIZING.createJvmOptions(OPTIONS, 6))
        .contains("-Xmx2048m", "-XX:ActiveProcessorCount=2")
        .doesNotContain("-XX:TieredStopAtLevel=1");
    assertThat(SIZING.createJvmOptions(OPTIONS, 1000))
        .contains(
            "-Xmx48m", "-XX:ActiveProcessorCount=1", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");
  }

  @Test
  void lowersPriorityOfCompilersOnlyWithSeveralCores() {
    assertThat(SIZING.createJvmOptions(OPTIONS, 6))
        .filteredOn(option -> option.contains("ThreadPriorityPolicy"))
        .endsWith("-XX:ThreadPriorityPolicy=1");
    assertThat(SIZING.createJvmOptions(OPTIONS, 12))
        .filteredOn(option -> option.contains("ThreadPriorityPolicy"))
        .endsWith("-XX:ThreadPriorityPolicy=0");
  }

  @Test
  void lengthensRoundsWithBrokersPerCore() {
    assertThat(SIZING.createSmallNodeSettings(32)).doesNotContainKey("network.round.limit");
    assertThat(SIZING.createSmallNodeSettings(64))
        .containsEntry("network.round.limit", "7000us")
        .containsEntry("network.frame.interval", "3500us");
    assertThat(SIZING.createSmallNodeSettings(1000))
        .containsEntry("network.round.limit", "10000us");
  }

  @Test
  void omitsOwnCollectorIfOptionSelectsOne() {
    var options =
        new ClusterOptions(0, 3, 1000, 0, 0, Map.of(), List.of("-XX:+UseEpsilonGC"), null);

    assertThat(SIZING.createJvmOptions(options, 3))
        .filteredOn(option -> option.endsWith("GC"))
        .containsExactly("-XX:+UseEpsilonGC");
  }

  @Test
  void parsesCoreList() {
    assertThat(CpuAffinity.parseCoreList("\t0-2,8,10-11")).containsExactly(0, 1, 2, 8, 10, 11);
  }
}
