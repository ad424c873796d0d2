package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.SeglogClient;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.BrokerIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthAccessTest {
  private static final String TOPIC = "secret.plans";

  @Test
  void blocksStopOfBrokerThatCouldNotStartWithItsSecurityFile(@TempDir Path directory)
      throws IOException {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    try (var cluster = new TestCluster(3, files.getBrokerSettings())) {
      cluster.startCluster();
      cluster.waitUntilHealthy();

      files.appendLines("users.conf", "twice certificate", "twice certificate");

      TestCluster.waitUntil(
          "the broker is not safe to stop",
          () -> cluster.runCommand("broker status 1").output().contains("could not start again"));
      assertThat(cluster.runCommand("cluster status").output()).contains("invalid file");
      assertThat(files.readMetric(cluster.readState().getBroker(1), "security_invalid_files"))
          .isOne();
      files.removeLines("users.conf", "twice");
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void passesReadinessCommandOfRestartProcedure(@TempDir Path directory) throws IOException {
    Path page = Path.of(System.getProperty("seglog.home"), "docs/operating/operations.md");
    Matcher command = Pattern.compile("until (curl .*/readyz);").matcher(Files.readString(page));
    assertThat(command.find()).isTrue();
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    try (var cluster = new TestCluster(3, files.getBrokerSettings())) {
      cluster.startCluster();
      cluster.waitUntilHealthy();

      String localCommand =
          command
              .group(1)
              .replace("/etc/seglog/security/ca.pem", files.getFile("ca.pem").toString())
              .replace("broker3.example.com:9094", cluster.readState().getBroker(0).httpAddress());
      assertThat(localCommand).contains("://127.0.0.1:");
      Programs.runProgram(new ProcessBuilder((localCommand + " --noproxy *").split(" ")), "")
          .requireSuccess();
    }
  }

  /** Of six brokers, each shard has five voters and so keeps its quorum without any two. */
  @Test
  void namesStalledTopicOnlyToPrincipalsThatMayDescribeIt(@TempDir Path directory)
      throws IOException {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    files.addUser("monitor", "allow monitor describe cluster");
    try (var cluster = new TestCluster(6, files.getBrokerSettings())) {
      cluster.startCluster();
      cluster.waitUntilHealthy();
      cluster.getAdmin().createTopic(TOPIC, 1, Map.of()).join();
      try (var producer = cluster.getClient().createProducer()) {
        producer.send(ProducerRecord.of(TOPIC, new byte[1])).join();
      }
      List<Integer> replicaIds =
          cluster
              .getAdmin()
              .describeTopic(TOPIC)
              .join()
              .ranges()
              .getFirst()
              .segments()
              .getLast()
              .getReplicasList()
              .stream()
              .map(BrokerIdentity::getBrokerId)
              .toList();
      // Both stop at once, so that neither can seal the segment without the other.
      cluster.pauseBrokers(replicaIds.subList(0, 2));
      cluster.killBrokers(replicaIds.subList(0, 2));
      LocalBroker survivor = cluster.readState().getBroker(replicaIds.getLast());
      TestCluster.waitUntil(
          "the health names the topic to the administrator",
          () ->
              files
                  .requestPage(survivor, "/api/health", "--cert", files.getFile("admin.pem"))
                  .output()
                  .contains(TOPIC));

      assertThat(files.requestPage(survivor, "/api/health", "-u", "monitor:" + PASSWORD).output())
          .endsWith("status=200")
          .doesNotContain(TOPIC);
      try (var client =
          SeglogClient.connect(
              cluster
                  .createClientConfig()
                  .withSecurityFile(files.writePasswordFile("monitor", PASSWORD)))) {
        assertThat(client.getAdmin().getClusterHealth().join().toString()).doesNotContain(TOPIC);
      }
    }
  }
}
