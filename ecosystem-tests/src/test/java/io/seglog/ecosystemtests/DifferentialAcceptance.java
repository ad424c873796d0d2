package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.ecosystemtests.DifferentialClient.Framing;
import io.seglog.ecosystemtests.RequestTemplate.Mutation;
import io.seglog.runtime.Address;
import io.seglog.systemtests.Programs;
import io.seglog.systemtests.kafka.WireClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Sends the same requests to Apache Kafka and to Seglog. The differences between their responses
 * must be exactly those of differential/differences.txt.
 */
class DifferentialAcceptance {
  private static final Path DIRECTORY =
      Programs.HOME.resolve("ecosystem-tests/src/test/resources/differential");
  private static final int CONCURRENT_CASE_COUNT = 48;

  /** Kafka's brokers apply a change of metadata after its response. */
  private static final Duration PROPAGATION_DELAY = Duration.ofSeconds(2);

  private record Case(
      RequestTemplate template, String input, short version, Mutation mutation, Framing framing) {}

  @AutoClose private ReferenceKafka kafka;
  @AutoClose private AcceptanceCluster seglog;

  private final Map<String, RequestTemplate> templatesByName = new LinkedHashMap<>();
  private ApiVersionsResponseData.ApiVersionCollection apis;

  @Test
  void differsFromKafkaOnlyAsListed() throws Exception {
    readRows("requests.txt")
        .forEach(row -> templatesByName.put(row.getFirst(), RequestTemplate.parseRow(row)));
    seglog = new AcceptanceCluster();
    kafka = new ReferenceKafka();
    List<Address> kafkaBrokers = kafka.listKafkaAddresses();
    List<Address> seglogBrokers = seglog.listKafkaAddresses();
    try (var connection = new WireClient(seglogBrokers.getFirst())) {
      apis =
          ((ApiVersionsResponseData) connection.callApi(WireClient.createHandshake(), 3)).apiKeys();
    }
    assertThat(templatesByName.values().stream().map(RequestTemplate::key))
        .as("the APIs of requests.txt")
        .containsAll(apis.stream().map(api -> ApiKeys.forId(api.apiKey())).toList());
    // These requests make Kafka create its internal topics.
    for (String name : List.of("FindCoordinator", "FindCoordinator/transaction")) {
      try (var client = new DifferentialClient(kafkaBrokers, "case-setup")) {
        callUnmodified(client, name);
      }
    }

    List<Case> cases =
        templatesByName.values().stream()
            .filter(template -> apis.find(template.key().id) != null)
            .flatMap(template -> listCases(template).stream())
            .toList();
    var results = new ArrayList<Future<String>>();
    try (var executor = Executors.newFixedThreadPool(CONCURRENT_CASE_COUNT)) {
      for (Case testCase : cases) {
        String name = "case-%04d".formatted(results.size());
        results.add(
            executor.submit(() -> {
              try (var kafkaClient = new DifferentialClient(kafkaBrokers, name);
                  var seglogClient = new DifferentialClient(seglogBrokers, name)) {
                return compareClusters(testCase, kafkaClient, seglogClient);
              }
            }));
      }
    }
    var differences = new TreeSet<String>();
    for (int index = 0; index < cases.size(); index++) {
      String difference = results.get(index).get();
      if (!difference.isEmpty()) {
        Case testCase = cases.get(index);
        differences.add(testCase.template().name() + " | " + testCase.input() + " | " + difference);
      }
    }
    Files.write(ExternalPrograms.getLogFile("differences"), differences);
    System.out.printf(
        "apiCount=%d caseCount=%d differenceCount=%d%n",
        apis.size(), cases.size(), differences.size());

    seglog.requireNoUnexpectedExit();
    List<String> listed = readListedDifferences();
    assertThat(
            Stream.concat(
                differences.stream().filter(row -> !listed.contains(row)).map("unlisted: "::concat),
                listed.stream()
                    .filter(row -> !differences.contains(row))
                    .map("vanished: "::concat)))
        .isEmpty();
  }

  private List<Case> listCases(RequestTemplate template) {
    ApiVersion api = apis.find(template.key().id);
    short maxVersion = api.maxVersion();
    var cases = new ArrayList<Case>();
    boolean isVariant = template.name().contains("/");
    int minVersion =
        isVariant ? maxVersion : Math.max(api.minVersion(), template.key().oldestVersion());
    Framing validFraming =
        template.name().endsWith("/half_close") ? Framing.HALF_CLOSE : Framing.COMPLETE;
    for (int version = minVersion; version <= maxVersion; version++) {
      cases.add(new Case(template, "v" + version, (short) version, Mutation.NONE, validFraming));
    }
    if (isVariant) {
      return cases;
    }
    for (Mutation mutation : template.listMutations(maxVersion)) {
      String input = mutation.path().substring(1).replace(".0.", ".") + "=" + mutation.value();
      cases.add(new Case(template, input, maxVersion, mutation, Framing.COMPLETE));
    }
    List<Framing> framings =
        template.key() == ApiKeys.API_VERSIONS
            ? Stream.of(Framing.values()).filter(framing -> framing != Framing.COMPLETE).toList()
            : List.of(Framing.TRUNCATED_FRAME, Framing.TRUNCATED_BODY, Framing.UNSUPPORTED_VERSION);
    for (Framing framing : framings) {
      String input = framing.name().toLowerCase(Locale.ROOT);
      cases.add(new Case(template, input, maxVersion, Mutation.NONE, framing));
    }
    return cases;
  }

  private String compareClusters(
      Case testCase, DifferentialClient kafkaClient, DifferentialClient seglogClient)
      throws IOException, InterruptedException {
    ResponseSummary kafkaResult = runCase(testCase, kafkaClient);
    ResponseSummary seglogResult = runCase(testCase, seglogClient);
    String difference = ResponseSummary.describeDifference(kafkaResult, seglogResult);
    String checkName = testCase.template().checkName();
    if (!difference.isEmpty() || checkName.isEmpty()) {
      return difference;
    }
    Thread.sleep(PROPAGATION_DELAY);
    difference =
        ResponseSummary.describeDifference(
            callUnmodified(kafkaClient, checkName), callUnmodified(seglogClient, checkName));
    return difference.isEmpty() ? "" : "then " + difference;
  }

  private ResponseSummary runCase(Case testCase, DifferentialClient client)
      throws IOException, InterruptedException {
    for (String setupName : testCase.template().setupNames()) {
      ResponseSummary result = callUnmodified(client, setupName);
      assertThat(result.getErrors()).as("%s before %s", setupName, testCase).isEmpty();
      if (setupName.equals("CreateTopics")) {
        client.waitForTopic(
            templatesByName.get("Metadata"), apis.find(ApiKeys.METADATA.id).maxVersion());
      }
    }
    return client.callApi(
        testCase.template(), testCase.version(), testCase.mutation(), testCase.framing());
  }

  private ResponseSummary callUnmodified(DifferentialClient client, String name)
      throws IOException, InterruptedException {
    RequestTemplate template = templatesByName.get(name);
    return client.callApi(
        template, apis.find(template.key().id).maxVersion(), Mutation.NONE, Framing.COMPLETE);
  }

  private static List<String> readListedDifferences() throws IOException {
    var differences = new ArrayList<String>();
    for (List<String> row : readRows("differences.txt")) {
      assertThat(row).as("a difference with its reason").hasSize(5).doesNotContain("");
      for (String input : row.get(1).split(" ", -1)) {
        differences.add(String.join(" | ", row.get(0), input, row.get(2), row.get(3)));
      }
    }
    return differences;
  }

  private static List<List<String>> readRows(String fileName) throws IOException {
    return Files.readAllLines(DIRECTORY.resolve(fileName)).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(line -> Stream.of(line.split("\\|", -1)).map(String::strip).toList())
        .toList();
  }
}
