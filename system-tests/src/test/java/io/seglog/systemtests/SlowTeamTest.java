package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.client.producer.ProducerRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Finds each cause of a slow team in the metrics and in the console. The last slows a broker. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SlowTeamTest {
  private static final String THROTTLE = "seglog_throttle_seconds_total";
  private static final String LAG = "seglog_group_lag_records";
  private static final String ERRORS = "seglog_request_errors_total";

  /** The metrics that have no series in a cluster without such a cause. */
  static final Set<String> METRIC_NAMES = Set.of(THROTTLE, LAG, ERRORS);

  /** Has the characters that are special in a label and in a page. */
  private static final String TEAM = "<hr>\"pay\\ments\"";

  private static final String TEAM_LABEL = "\"<hr>\\\"pay\\\\ments\\\"\"";

  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(4);

  @AutoClose private static Browser browser;

  @BeforeAll
  static void startBrowser() throws IOException {
    browser = Browser.startInBuildDirectory();
  }

  @Test
  void namesThrottledClientAndNoOther() throws Exception {
    runCommand("topic create invoices --ranges 1", "");
    try (Admin admin = Admin.create(createKafkaConfig("admin"))) {
      admin
          .alterClientQuotas(
              List.of(
                  new ClientQuotaAlteration(
                      new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, TEAM)),
                      List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 50_000.0)))))
          .all()
          .get();
    }
    String series = THROTTLE + "{client_id=" + TEAM_LABEL + ",principal=\"\",quota=\"write.rate\"}";
    try (var throttled = createProducer(TEAM);
        var other = createProducer("other-team")) {
      TestCluster.waitUntil(
          "the team has waited for 2 s",
          () -> {
            sendRecord(throttled, "invoices", "x".repeat(25_000));
            sendRecord(other, "invoices", "x".repeat(25_000));
            return sumSeries(series) >= 2;
          });
    }

    assertThat(sumSeries(THROTTLE)).isEqualTo(sumSeries(series));
    browser.openPage(getUrl(0));
    assertThat(browser.waitForText(TEAM + "\nclient id, write.rate")).doesNotContain("other-team");
    assertThat(browser.evaluateScript("document.querySelector('hr')")).isEqualTo("null");
  }

  @Test
  void reportsLagOfGroupWithoutMembersUntilItCatchesUp() {
    runCommand("topic create clicks --ranges 3", "");
    runCommand("topic create views --ranges 1", "");
    runCommand("produce clicks --range 0", "a\n".repeat(5));
    String series = LAG + "{group=" + TEAM_LABEL + "}";
    List<String> topics = List.of("clicks", "views");
    topics.forEach(SlowTeamTest::resetGroup);
    runCommand("produce clicks --range 0", "a\n".repeat(1000));
    runCommand("produce clicks --range 2", "a\n".repeat(200));
    runCommand("produce views", "a\n".repeat(34));

    TestCluster.waitUntil("the lag is complete", () -> sumSeries(series) == 1234);
    browser.openPage(getUrl(0));
    browser.waitForText(TEAM + "\n\t1,234");
    browser.evaluateScript("causes.querySelector('[data-key=\"Lagging groups\"] button').click()");
    browser.waitForText("Total lag: 1,234.");

    topics.forEach(SlowTeamTest::resetGroup);
    TestCluster.waitUntil("the lag is gone", () -> sumSeries(series) == 0);
  }

  @Test
  void measuresLatencyWithoutLongPollsAndCountsErrorsOnBothProtocols() {
    runCommand("topic create events --ranges 1", "");
    runCommand("produce events", "a\n");
    runCommand("consume events --from-beginning --max-records 1", "");
    CLUSTER.runCommand("topic describe absent").requireFailure(1, "absent");
    try (var producer = createProducer("writer");
        var consumer =
            new KafkaConsumer<>(
                createKafkaConfig("reader"), new StringDeserializer(), new StringDeserializer());
        Admin admin = Admin.create(createKafkaConfig("admin"))) {
      sendRecord(producer, "events", "b");
      consumer.assign(List.of(new TopicPartition("events", 0)));
      consumer.seekToBeginning(List.of());
      TestCluster.waitUntil(
          "a record arrives", () -> !consumer.poll(Duration.ofMillis(100)).isEmpty());
      double fetchCount = sumSeries("seglog_requests_total{api=\"Fetch\"");
      TestCluster.waitUntil(
          "five long polls have ended",
          () -> {
            consumer.poll(Duration.ofMillis(500));
            return sumSeries("seglog_requests_total{api=\"Fetch\"") > fetchCount + 5;
          });
      assertThatThrownBy(() -> admin.deleteTopics(List.of("absent")).all().get());
    }

    assertThat(sumSeries("seglog_fetch_duration_seconds_count{protocol=\"kafka\"}"))
        .isBetween(1.0, 3.0);
    assertThat(
            List.of(
                "seglog_append_duration_seconds_sum{protocol=\"kafka\"}",
                "seglog_append_duration_seconds_sum{protocol=\"native\"}",
                "seglog_fetch_duration_seconds_count{protocol=\"native\"}",
                "seglog_fetched_bytes_total",
                ERRORS
                    + "{api=\"DeleteTopics\",error=\"UNKNOWN_TOPIC_OR_PARTITION\",protocol=\"kafka\"}",
                ERRORS + "{api=\"METADATA\",error=\"UNKNOWN_TOPIC\",protocol=\"native\"}"))
        .allSatisfy(series -> assertThat(sumSeries(series)).as(series).isPositive());
    browser.openPage(getUrl(0));
    browser.waitForText("UNKNOWN_TOPIC_OR_PARTITION\nkafka DeleteTopics");
    browser.waitForCondition(
        "[...plots.querySelectorAll('path.line0')].filter(path => path.getAttribute('d')).length"
            + " === 4");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void marksBrokerThatRunsQuarterOfTheTime() {
    int slowId = CLUSTER.getBrokerIds().getLast();
    runCommand("topic create load --ranges 8", "");
    var stopped = new AtomicBoolean();
    var fault =
        CompletableFuture.runAsync(() -> {
          while (!stopped.get()) {
            CLUSTER.pauseBrokers(List.of(slowId));
            LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            CLUSTER.resumeBrokers(List.of(slowId));
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
          }
        });
    try (var producer = CLUSTER.getClient().createProducer()) {
      TestCluster.waitUntil(
          "the slow broker is degraded",
          () -> {
            IntStream.range(0, 8)
                .mapToObj(_ -> producer.send(ProducerRecord.of("load", new byte[100])))
                .toList()
                .forEach(CompletableFuture::join);
            return sumSeries(slowId, "seglog_degraded ") == 1;
          });

      assertThat(sumSeries(slowId, "seglog_degraded_delay_milliseconds")).isGreaterThan(25);
      browser.openPage(getUrl(0));
      browser.waitForText("Broker " + slowId + " Slow\n", "peers measured");
      browser.waitForCondition(
          "brokers.querySelector('.cell.slow')?.textContent === '%d'".formatted(slowId));
      browser.clickButton("causes", "Broker " + slowId);
      browser.waitForText("Only broker " + slowId, "It is slow, and hands over its load");
    } finally {
      stopped.set(true);
      fault.join();
    }
  }

  private static void runCommand(String commandLine, String input) {
    CLUSTER.runCommand(commandLine, input).requireSuccess();
  }

  private static void resetGroup(String topic) {
    runCommand("group reset " + TEAM + " --topic " + topic + " --to-latest", "");
  }

  private static Map<String, Object> createKafkaConfig(String clientId) {
    return Map.of("bootstrap.servers", CLUSTER.readState().kafkaBootstrap(), "client.id", clientId);
  }

  private static KafkaProducer<String, String> createProducer(String clientId) {
    return new KafkaProducer<>(
        createKafkaConfig(clientId), new StringSerializer(), new StringSerializer());
  }

  private static void sendRecord(
      KafkaProducer<String, String> producer, String topic, String value) {
    var future =
        producer.send(new org.apache.kafka.clients.producer.ProducerRecord<>(topic, value));
    producer.flush();
    assertThat(future).succeedsWithin(Duration.ZERO);
  }

  /** Returns the sum, over all brokers, of the samples whose lines start with {@code prefix}. */
  private static double sumSeries(String prefix) {
    return CLUSTER.getBrokerIds().stream().mapToDouble(id -> sumSeries(id, prefix)).sum();
  }

  private static double sumSeries(int brokerId, String prefix) {
    return MonitoringTest.fetchPage(getUrl(brokerId) + "metrics")
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static String getUrl(int brokerId) {
    return "http://" + CLUSTER.readState().getBroker(brokerId).httpAddress() + "/";
  }
}
