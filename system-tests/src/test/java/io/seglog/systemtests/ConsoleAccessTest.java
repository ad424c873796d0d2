package io.seglog.systemtests;

import static io.seglog.systemtests.SecurityFiles.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.cli.launcher.LocalBroker;
import io.seglog.client.SeglogClient;
import io.seglog.client.producer.ProducerRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConsoleAccessTest {
  @Test
  void showsRecordsThrottlingAndLagOnlyToPermittedPrincipals(@TempDir Path directory)
      throws IOException {
    SecurityFiles files = new SecurityFiles(directory).createDirectory();
    files.addUser("monitor", "allow monitor describe cluster", "allow monitor describe topic *");
    files.addUser(
        "payments",
        "allow payments read,write topic invoices",
        "allow payments read group billing",
        "quota payments write.rate=50KiB");
    files.addUser("stranger");
    try (var cluster = new TestCluster(3, files.getBrokerSettings())) {
      cluster.startCluster();
      cluster.runCommand("topic create invoices --ranges 1").requireSuccess();
      cluster.runCommand("group reset billing --topic invoices --to-latest").requireSuccess();
      try (var client =
              SeglogClient.connect(
                  cluster
                      .createClientConfig()
                      .withSecurityFile(files.writePasswordFile("payments", PASSWORD)));
          var producer = client.createProducer()) {
        for (int index = 0; index < 3; index++) {
          producer.send(ProducerRecord.of("invoices", new byte[25_000])).join();
        }
      }
      LocalBroker broker = cluster.readState().getBroker(0);
      BiFunction<String, String, String> request =
          (user, path) -> files.requestPage(broker, path, "-u", user + ":" + PASSWORD).output();

      assertThat(request.apply("payments", "/api/records?name=invoices"))
          .contains("\"sizeBytes\":25000")
          .endsWith("status=200");
      assertThat(request.apply("monitor", "/api/records?name=invoices")).endsWith("status=403");
      assertThat(request.apply("monitor", "/api/range?name=invoices"))
          .contains("\"endOffset\":\"3\"", "\"records\":[]");
      assertThat(request.apply("stranger", "/api/range?name=invoices")).endsWith("status=403");
      assertThat(request.apply("stranger", "/api/topic-usage?name=invoices"))
          .endsWith("status=403");

      TestCluster.waitUntil(
          "the team sees its own throttling and lag",
          () -> {
            String activity = request.apply("payments", "/api/activity");
            return activity.contains("[\"payments\",\"\",\"write.rate\"]")
                && activity.contains("[\"billing\"],\"value\":\"3\"");
          });
      assertThat(request.apply("monitor", "/api/activity"))
          .contains("payments")
          .doesNotContain("billing");
      assertThat(request.apply("stranger", "/api/activity"))
          .contains("\"points\":[]")
          .doesNotContain("payments", "billing");
      assertThat(
              cluster.readState().brokers().stream()
                  .map(source ->
                      files.requestPage(source, "/metrics", "-u", "monitor:" + PASSWORD).output())
                  .collect(Collectors.joining()))
          .contains(
              "seglog_throttle_seconds_total{client_id=\"\",principal=\"payments\",quota=\"write.rate\"}",
              "seglog_group_lag_records{group=\"(other)\"} 3.0")
          .doesNotContain("billing");

      cluster.runCommand("access add deny payments read topic invoices").requireSuccess();
      cluster.runCommand("access add deny payments describe group billing").requireSuccess();
      TestCluster.waitUntil(
          "the stored deny rules hide the records and the group",
          () ->
              request.apply("payments", "/api/records?name=invoices").endsWith("status=403")
                  && !request.apply("payments", "/api/activity").contains("billing"));
      assertThat(request.apply("payments", "/api/activity")).endsWith("status=200");
      assertThat(request.apply("payments", "/api/range?name=invoices")).endsWith("status=200");
    }
  }
}
