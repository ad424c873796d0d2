package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.producer.ProducerRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Starts a secured cluster for the tests of a subclass. Each test uses its own topics. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SecuredClusterTest {
  SecurityFiles files;
  SecurityFiles foreignFiles;
  TestCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory, @TempDir Path foreignDirectory) throws IOException {
    files = new SecurityFiles(directory).createDirectory();
    foreignFiles = new SecurityFiles(foreignDirectory).createDirectory();
    files.addUser(
        "alice",
        "allow alice all topic alice.*",
        "allow alice read group alice-*",
        "allow alice write,describe transactional-id alice-*",
        "allow alice describe topic visible");
    files.addUser(
        "limited",
        "allow limited all topic limited.*",
        "allow limited read group limited-*",
        "quota limited write.rate=64KiB read.rate=64KiB create.rate=5");
    files.addUser(
        "observer",
        "allow observer describe group alice-*",
        "allow observer describe transactional-id alice-*");
    files.addUser("revoked", "allow revoked all topic revoked");
    cluster = new TestCluster(3, files.getBrokerSettings());
    cluster.startCluster();
    for (String topic : List.of("visible", "hidden", "revoked")) {
      cluster.getAdmin().createTopic(topic, 1, Map.of()).join();
      try (var producer = cluster.getClient().createProducer()) {
        producer.send(ProducerRecord.of(topic, null, "private".getBytes(UTF_8))).join();
      }
    }
  }

  @AfterAll
  void checkLogsAndStopCluster() throws IOException {
    try (TestCluster _ = cluster) {
      cluster.requireNoUnexpectedExit();
      for (LocalBroker broker : cluster.readState().brokers()) {
        assertThat(Path.of(broker.logFile()))
            .content()
            .doesNotContain(
                "horse",
                "$4096:",
                "PRIVATE KEY-",
                Files.readAllLines(files.getFile("gossip.keys")).getLast());
      }
    }
  }

  /** Waits until every broker's metric is above {@code threshold}. */
  void waitForMetric(String name, long threshold) {
    for (LocalBroker broker : cluster.readState().brokers()) {
      TestCluster.waitUntil(
          name + " exceeds " + threshold, () -> files.readMetric(broker, name) > threshold);
    }
  }

  CommandResult runCommand(Path clientFile, String command, String input) {
    return CommandResult.runCommand(
        input.getBytes(UTF_8),
        command + " --timeout 120s",
        "--dir",
        cluster.getDirectory(),
        "--client-config",
        clientFile);
  }

  long sumMetric(String name) {
    return cluster.readState().brokers().stream()
        .mapToLong(broker -> files.readMetric(broker, name))
        .sum();
  }

  /**
   * The script's first arguments are the bootstrap servers and the authority. It reads the
   * password.
   */
  CompletableFuture<CommandResult> startPythonClient(String script, String... arguments) {
    var builder =
        new ProcessBuilder(
            "/usr/bin/python3",
            "-c",
            script,
            cluster.readState().kafkaBootstrap(),
            files.getFile("ca.pem").toString());
    builder.command().addAll(List.of(arguments));
    return CompletableFuture.supplyAsync(
        () -> Programs.runProgram(builder, SecurityFiles.PASSWORD), Thread::startVirtualThread);
  }
}
