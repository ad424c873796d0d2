package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.Gson;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.Ports;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Reads the HTTP endpoints with an HTTP client and a real Prometheus. */
class MonitoringTest {
  private static final Path ALERT_RULES = Programs.HOME.resolve("distribution/config/alerts.yml");
  private static final Path DASHBOARD = ALERT_RULES.resolveSibling("grafana-dashboard.json");

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3);

  @TempDir Path directory;

  @BeforeAll
  static void produceRecords() {
    CLUSTER.runCommand("topic create clicks --ranges 1").requireSuccess();
    CLUSTER.runCommand("produce clicks", "a\nb\n").requireSuccess();
  }

  @Test
  void reportsHealthAndRefusesInvalidQueries() {
    assertThat(fetchPage(getUrl("/healthz"))).isEqualTo("200 ok\n");
    TestCluster.waitUntil(
        "the broker is ready", () -> fetchPage(getUrl("/readyz")).startsWith("200"));
    assertThat(fetchPage(getUrl("/api/topic?name=absent"))).startsWith("404");
    assertThat(fetchPage(getUrl("/api/segments?name=clicks&range=x"))).startsWith("400");
    assertThat(fetchPage(getUrl("/api/segments?name=clicks&range=7"))).startsWith("404");
    assertThat(fetchPage(getUrl("/HttpListener.class"))).startsWith("404");
  }

  @Test
  void refusesRecordsForForeignHostHeader() throws IOException {
    URI uri = URI.create(getUrl("/api/records?name=clicks"));
    assertThat(fetchPage(uri.toString())).startsWith("200");

    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      String request = "GET /api/records?name=clicks HTTP/1.0\r\nHost: other.example:80\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("HTTP/1.1 403");
    }
  }

  @Test
  void answersHealthCheckWhileManyClientsKeepConnectionsAlive() throws IOException {
    var sockets = new ArrayList<Socket>();
    URI uri = URI.create(getUrl("/healthz"));
    try {
      while (sockets.size() < 128) {
        sockets.add(new Socket(uri.getHost(), uri.getPort()));
        sockets
            .getLast()
            .getOutputStream()
            .write("GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        assertThat(sockets.getLast().getInputStream().read()).isPositive();
      }

      assertThat(fetchPage(uri.toString())).isEqualTo("200 ok\n");
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void exportsEveryMetricThatAnAlertOrTheDashboardUses() throws IOException {
    List<String> names =
        Pattern.compile("(?<![:\\w])seglog_\\w+")
            .matcher(Files.readString(ALERT_RULES) + Files.readString(DASHBOARD))
            .results()
            .map(MatchResult::group)
            // Only a broker with OAuth exports this one, which KafkaLoginTest checks.
            .filter(name -> !name.equals("seglog_security_jwks_stale"))
            // Only a secured one exports this, which HealthAccessTest checks.
            .filter(name -> !name.equals("seglog_security_invalid_files"))
            // These have no series yet, and SlowTeamTest checks them.
            .filter(name -> !SlowTeamTest.METRIC_NAMES.contains(name))
            .toList();
    String page = fetchPage(getUrl("/metrics"));
    assertThat(names)
        .hasSizeGreaterThan(30)
        .allSatisfy(name -> assertThat(page).containsPattern("\n" + name + "[{ ]"));
    assertThat(page).doesNotContain("clicks");
  }

  @Test
  void dashboardHasOnlyValidQueries() throws IOException {
    var rules = new ArrayList<Map<String, String>>();
    for (JsonElement panel :
        JsonParser.parseString(Files.readString(DASHBOARD))
            .getAsJsonObject()
            .getAsJsonArray("panels")) {
      if (panel.getAsJsonObject().get("targets") instanceof JsonArray targets) {
        for (JsonElement target : targets) {
          String query = target.getAsJsonObject().get("expr").getAsString();
          rules.add(
              Map.of(
                  "record",
                  "query" + rules.size(),
                  "expr",
                  query.replace("$__rate_interval", "1m")));
        }
      }
    }
    Path file =
        Files.writeString(
            directory.resolve("queries.yml"),
            new Gson()
                .toJson(Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules)))));

    assertThat(rules).hasSizeGreaterThan(15);
    assertThat(runPromtool("check", "rules", file.toString()))
        .contains("SUCCESS: " + rules.size() + " rules found");
  }

  @Test
  void alertsNameOnlyThrottledTeamLaggingGroupAndSlowBroker() throws IOException {
    Path file = Programs.HOME.resolve("system-tests/src/test/resources/alerts-test.yml");

    assertThat(runPromtool("test", "rules", file.toString())).contains("SUCCESS");
  }

  @Test
  void prometheusScrapesBrokerAndAlertsOnStoppedOne() throws IOException {
    int port = Ports.findFreeBasePort(1);
    String stoppedAddress = "127.0.0.1:" + (port + 1);
    Path config =
        Files.writeString(
            directory.resolve("prometheus.yml"),
            """
            global: {scrape_interval: 2s, evaluation_interval: 1s}
            rule_files: ["%s"]
            scrape_configs: [{job_name: seglog, static_configs: [{targets: ["%s", "%s"]}]}]
            """
                .formatted(ALERT_RULES, getAddress(), stoppedAddress));
    Process prometheus =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + config,
                "--storage.tsdb.path=" + directory.resolve("data"),
                "--web.listen-address=127.0.0.1:" + port)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      String api = "http://127.0.0.1:" + port + "/api/v1/";
      TestCluster.waitUntil(
          "Prometheus has a sample",
          () -> fetchPage(api + "query?query=seglog_ready").contains(getAddress()));
      TestCluster.waitUntil(
          "an alert names the stopped target",
          () -> fetchPage(api + "alerts").contains(stoppedAddress + " does not answer"));
      assertThat(fetchPage(api + "rules"))
          .contains("\"health\":\"ok\"")
          .doesNotContain("\"health\":\"err\"");
    } finally {
      prometheus.destroyForcibly().onExit().join();
    }
  }

  private static String runPromtool(String... arguments) throws IOException {
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of("promtool"), Stream.of(arguments)).toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }

  private static String getAddress() {
    return CLUSTER.readState().brokers().getFirst().httpAddress();
  }

  private static String getUrl(String path) {
    return "http://" + getAddress() + path;
  }

  /** Returns the status and the body, or the connection error. */
  static String fetchPage(String url) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .sendAsync(
              HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.ofString())
          .handle((response, error) ->
              error == null ? response.statusCode() + " " + response.body() : error.toString())
          .join();
    }
  }
}
