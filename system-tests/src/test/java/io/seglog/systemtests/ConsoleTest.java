package io.seglog.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uses the console in a real browser. The last test makes brokers fail. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(5);

  private static final String LONG_NAME = "w".repeat(240);
  private static final String MARKUP_GROUP = "<hr>";

  @AutoClose private static Browser browser;

  /** A topic, and the leader and one follower of its active segment. */
  private record StallPlan(String topic, List<Integer> brokerIds) {}

  @BeforeAll
  static void createTopicsAndGroups() throws IOException {
    browser = Browser.startInBuildDirectory();
    IntStream.range(10, 70)
        .mapToObj(index -> CLUSTER.getAdmin().createTopic("shop.Orders-" + index, 1, Map.of()))
        .toList()
        .forEach(CompletableFuture::join);
    runCommand("topic create clicks --ranges 201");
    runCommand("topic create " + LONG_NAME + " --ranges 1");
    CLUSTER.runCommand("produce clicks --range 0", "a\nb\n").requireSuccess();
    createGroup(MARKUP_GROUP, "clicks");
    CLUSTER.runCommand("produce clicks --range 0", "c\n").requireSuccess();
    createGroup("Billing", LONG_NAME);
    CLUSTER.waitUntilHealthy();
  }

  @Test
  void showsStatusDetailsAndNamesAsVisibleText() {
    openConsole(0, "topic=clicks&group=%3Chr%3E");
    browser.clickButton("brokers", "2");
    browser.clickButton("shards", "0");

    String text =
        browser.waitForText(
            "Healthy",
            "Updated at ",
            MARKUP_GROUP + ": Empty",
            "clicks\t0\t2\t3\t1",
            "Total lag: 1.",
            "Showing the 200 of 201 ranges",
            "Later ranges",
            "Broker 2 at",
            "Shard 0 is healthy",
            "clicks: 201 ranges",
            "\t-\t-\tActive",
            " leader\n",
            "sealed segments have three copies");
    assertThat(text).doesNotContain("at least");
    // If the first segment has been sealed, the active one starts at a sealed one's end offset.
    assertThat(text)
        .containsPattern("\n0\t-\t-\tActive|\n(\\d)\t-\t-\tActive(?s:.*)\t\\1\t[^\t]+\tSealed");
    openConsole(0, "topic=%3Cimg%3E");
    browser.waitForText("<img>");
    assertThat(browser.evaluateScript("document.querySelector('hr, img')")).isEqualTo("null");
  }

  @Test
  void searchesAnyPartOfNameInAnyCaseWithPaging() {
    CLUSTER.getAdmin().createTopic("a.first", 1, Map.of()).join();
    openConsole(0, "");
    browser.waitForText("a.first");

    browser.typeText("topicSearch", "oRDERS");
    waitForLinkCount("topics", 50, "shop.Orders-10");
    browser.clickButton("topics", "Next");
    waitForLinkCount("topics", 10, "shop.Orders-60");
    browser.clickButton("topics", "Previous");
    waitForLinkCount("topics", 50, "shop.Orders-10");
    browser.typeText("topicSearch", "-69");
    waitForLinkCount("topics", 1, "shop.Orders-69");
    browser.typeText("groupSearch", "LLI");
    waitForLinkCount("groups", 1, "Billing");
  }

  @Test
  void refreshesGroupsAndKeepsScrollFocusAndSelection() {
    runCommand("topic create views --ranges 60");
    createGroup("Archive", "views");
    openConsole(0, "group=Archive");
    browser.waitForText("Total lag", "Billing", "Updated at ");
    browser.waitForCondition(
        """
        {
          document.querySelector('#groups [data-key="Billing"]').focus();
          document.querySelector('#group .scroll').scrollTop = 500;
          getSelection().selectAllChildren(document.querySelector('#group h3'));
          return true;
        }\
        """);
    String updateTime = browser.evaluateScript("updated.textContent");

    createGroup("Audit", "views");
    CLUSTER.runCommand("produce views --range 7", "a\n".repeat(41)).requireSuccess();
    browser.waitForText("Audit", "views\t7\t0\t41\t41");

    browser.waitForCondition("updated.textContent !== '%s'".formatted(updateTime));
    assertThat(
            browser.evaluateScript(
                "[document.activeElement.textContent, document.querySelector('#group"
                    + " .scroll').scrollTop > 400, getSelection()]"))
        .isEqualTo("Billing,true,Archive: Empty, 0 members");
  }

  @Test
  void opensSelectionInViewAndKeepsLagBesideLongName() {
    openConsole(0, "");
    browser.clickButton("topics", "clicks");
    waitUntilInView("#topic h3");

    openConsole(0, "");
    browser.clickButton("groups", "Billing");
    browser.waitForText(LONG_NAME + "\t0");
    waitUntilInView("#group td:last-child");
  }

  @Test
  void ranksTopicsAndPrefixesByUsage() {
    for (int index = 10; index < 22; index++) {
      CLUSTER
          .runCommand("produce shop.Orders-" + index, "x".repeat(index * 1000) + "\n")
          .requireSuccess();
    }
    openConsole(0, "");
    browser.clickButton("navigation", "Usage");

    browser.waitForText("shop.Orders-21\t21.1 kB\nshop.Orders-20\t20.1 kB\n", "shop.\t187 kB");
    browser.waitForCondition("usage.querySelectorAll('.ranking')[2].rows.length === 11");
    browser.clickButton("usage", "shop.");
    browser.waitForText("shop.Orders-\t187 kB");
    browser.clickButton("usage", "shop.Orders-21");
    waitUntilInView("#topic h3");
  }

  @Test
  void showsLatestCommittedRecordsAsText() {
    runCommand("topic create payments --ranges 1");
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            CLUSTER.readState().kafkaBootstrap(),
            "transactional.id",
            "console",
            "compression.type",
            "zstd");
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      IntStream.range(0, 30).forEach(index -> sendText(producer, "early-" + index + ";"));
      producer.commitTransaction();
      producer.beginTransaction();
      sendText(producer, "<img src=x>");
      sendText(producer, "\u20ac".repeat(100_000));
      ProducerRecord<String, byte[]> binary =
          new ProducerRecord<>("payments", "<hr>", new byte[] {0, -1, 16});
      binary.headers().add("trace", "abc".getBytes(UTF_8));
      var _ = producer.send(binary);
      producer.commitTransaction();
      producer.beginTransaction();
      IntStream.range(0, 500).forEach(_ -> sendText(producer, "aborted"));
      producer.flush();
      producer.abortTransaction();
      producer.beginTransaction();
      sendText(producer, "uncommitted");
      producer.flush();

      openConsole(0, "topic=payments");
      browser.clickButton("records", "Show latest records");
      String text =
          browser.waitForText(
              "<hr>",
              "00 ff 10 binary, 3 B",
              "trace: abc",
              "\u20ac\u2026 300 kB in all",
              "<img src=x>",
              "early-29;",
              "early-13;",
              "An open transaction hides the records from offset 536 on.");
      assertThat(text).doesNotContain("aborted", "uncommitted", "early-12;");
      assertThat(
              browser.evaluateScript(
                  "[records.querySelectorAll('tr').length, document.querySelector('hr, img')]"))
          .isEqualTo("21,");
      producer.abortTransaction();
    }
  }

  @Test
  void showsTopicFiguresAndQuotaRefusal() {
    runCommand("topic create full.logs --ranges 1 --config retention.ms=7200000");
    CLUSTER.runCommand("produce full.logs", "x".repeat(5000) + "\n").requireSuccess();
    openConsole(0, "topic=full.logs");
    assertThat(
            browser.waitForText(
                "5.07 kB\nstored", "2 h\nretention", "starts at offset 0 and ends at 1."))
        .doesNotContain("Appends are refused");

    runCommand("quota set full. 1KiB");
    browser.waitForText("Appends are refused: the topics with prefix \"full.\"");
    runCommand("topic delete full.logs");
    runCommand("quota remove full.");
  }

  /** A real broker's last load is 0 unless it dies under traffic, so this renders fixed data. */
  @Test
  void scalesLoadByLiveBrokers() {
    openConsole(0, "");

    assertThat(
            browser.evaluateScript(
                """
                (await import('./cluster.js')).renderBrokers({
                  brokers: Object.entries({ALIVE: 1000, DEAD: 9000}).map(([liveness, writeBytesPerSecond], brokerId) => ({
                    info: {brokerId, datacenter: 'a', rack: 'b'},
                    load: {writeBytesPerSecond, activeReplicaCount: 0, freeDiskBytes: 0},
                    liveness,
                    state: 'ACTIVE',
                  })),
                }).map(element => element.outerHTML)\
                """))
        .contains("up to 1 kB/s", "cell load5");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void neverPresentsPartialOrStaleStateAsHealthy() {
    StallPlan plan = planStall();
    int consoleBrokerId =
        CLUSTER.getBrokerIds().stream()
            .filter(id -> !plan.brokerIds().contains(id))
            .findFirst()
            .orElseThrow();
    openConsole(consoleBrokerId, "topic=" + plan.topic());
    browser.waitForText("\tActive", "Healthy");

    CLUSTER.killBrokers(plan.brokerIds());
    String text =
        browser.waitForText(
            "Partly unavailable",
            plan.brokerIds().getFirst() + " unavailable",
            "\tStalled",
            "Range 0 takes no appends",
            "Range 0 has no leader",
            "The totals omit shards",
            "at least ");
    assertThat(text)
        .doesNotContain("\tActive", "is led by", "Healthy", "sealed segments have three copies");
    CLUSTER.runCommand("cluster status").requireFailure(75, "unavailable");

    CLUSTER.pauseBrokers(List.of(consoleBrokerId));
    Instant pauseTime = Instant.now();
    assertThat(
            browser.waitForText(
                "Status unknown",
                "Health\n\nThe broker at",
                "Brokers\n\nThe broker at",
                "Metadata shards\n\nThe broker at"))
        .doesNotContain("Partly unavailable");
    assertThat(Instant.parse(browser.evaluateScript("updated.firstElementChild.dateTime")))
        .isBefore(pauseTime.plusSeconds(5));

    browser.waitForText("Open this page on:");
    browser.evaluateScript("fallback.querySelector('a').click()");
    assertThat(browser.waitForText("as seen by broker"))
        .doesNotContain("as seen by broker " + consoleBrokerId);
    assertThat(browser.evaluateScript("location.hash")).isEqualTo("#topic=" + plan.topic());
  }

  private static void runCommand(String commandLine) {
    CLUSTER.runCommand(commandLine).requireSuccess();
  }

  private static void sendText(KafkaProducer<String, byte[]> producer, String text) {
    var _ = producer.send(new ProducerRecord<>("payments", text.getBytes(UTF_8)));
  }

  private static void createGroup(String group, String topic) {
    runCommand("group reset " + group + " --topic " + topic + " --to-latest");
  }

  private static void waitForLinkCount(String panelId, int expectedCount, String firstName) {
    browser.waitForCondition(
        "(links => links.length === %d && links[0].textContent === '%s')(%s.querySelectorAll('.names button'))"
            .formatted(expectedCount, firstName, panelId));
  }

  /** Waits until the element is what the user sees at its own center. */
  private static void waitUntilInView(String selector) {
    browser.waitForCondition(
        """
        {
          const element = document.querySelector('%s');
          const {x, y, width, height} = element.getBoundingClientRect();
          return document.elementFromPoint(x + width / 2, y + height / 2) === element;
        }\
        """
            .formatted(selector));
  }

  /** Finds two brokers without which a range and some shard stall, but not the range's shard. */
  private static StallPlan planStall() {
    CLUSTER.waitUntilHealthy();
    for (int index = 0; index < 100; index++) {
      String name = "stalled-" + index;
      CLUSTER.runCommand("topic create " + name + " --ranges 1").requireSuccess();
      CLUSTER.runCommand("produce " + name, "a\n").requireSuccess();
      TopicInfo topic = CLUSTER.getAdmin().describeTopic(name).join().info();
      List<Integer> brokerIds =
          List.of(topic.getRoutes(0).getLeaderId(), topic.getRoutes(0).getFollowerIds(0));
      List<Integer> failingShardIds =
          CLUSTER.getAdmin().describeCluster().join().getShardsList().stream()
              .filter(shard -> shard.getVoterIdsList().containsAll(brokerIds))
              .map(ShardInfo::getShardId)
              .toList();
      if (!failingShardIds.isEmpty() && !failingShardIds.contains(topic.getShardId())) {
        return new StallPlan(name, brokerIds);
      }
    }
    throw new AssertionError("every topic would lose its shard together with its replicas");
  }

  private static void openConsole(int brokerId, String selection) {
    browser.openPage(
        "http://" + CLUSTER.readState().getBroker(brokerId).httpAddress() + "/#" + selection);
    browser.waitForText("Updated at ");
  }
}
