package io.seglog.systemtests;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientCommandsTest {
  @RegisterExtension static final ClusterExtension CLUSTER = ClusterExtension.createSecured(3);

  @Test
  void consumesProducedLinesAcrossSegments() {
    String lines =
        IntStream.range(0, 100_000).mapToObj(index -> "größe " + index + "\n").collect(joining());
    runCommand("topic create lines --config segment.bytes=262144");

    assertThat(CLUSTER.runCommand("produce lines", lines).requireSuccess()).isEmpty();

    assertThat(runCommand("consume lines --from-beginning --until-end")).isEqualTo(lines);
    assertThat(runCommand("consume lines --from-offset 70000 --max-records 1"))
        .isEqualTo("größe 70000\n");
    assertThat(runCommand("consume lines --from-time 1h --max-records 1")).isEqualTo("größe 0\n");
    assertThat(runCommand("consume lines --from-time 2999-01-01T00:00:00Z --until-end")).isEmpty();
    assertThat(runCommand("consume lines --until-end")).isEmpty();
    JsonObject topic = runJsonCommand("topic describe lines");
    JsonObject range = topic.getAsJsonArray("ranges").get(0).getAsJsonObject();
    JsonObject segment = range.getAsJsonArray("segments").get(0).getAsJsonObject();
    assertThat(topic.keySet()).contains("name", "topic_id", "shard");
    assertThat(range.keySet()).contains("index", "leader");
    assertThat(segment.get("state").getAsString()).isEqualTo("SEALED");
    assertThat(segment.get("base_offset").getAsLong()).isZero();
    assertThat(segment.get("end_offset").getAsLong()).isPositive();
    assertThat(segment.getAsJsonArray("replicas")).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"none", "gzip", "snappy", "lz4", "zstd"})
  void keepsKeysAndHeaders(String codec) {
    runCommand("topic create " + codec + " --ranges 3");

    CLUSTER
        .runCommand(
            "produce %s --compression %s --range 2 --key-separator :: --header a=1 --header b=2"
                .formatted(codec, codec),
            "k::v::w\r\n::\n")
        .requireSuccess();

    assertThat(
            runCommand(
                "consume "
                    + codec
                    + " --from-beginning --until-end --print-offset --print-headers --print-key"
                    + " --separator |"))
        .isEqualTo("2:0|a=1,b=2|k|v::w\n2:1|a=1,b=2||\n");
  }

  @Test
  void keepsEveryHeaderWithRepeatedKey() {
    runCommand("topic create headers");
    CLUSTER
        .runCommand("produce headers --header a=1 --header b= --header a=2=3", "v\n")
        .requireSuccess();

    assertThat(
            runCommand(
                "consume headers --from-beginning --until-end --print-headers --separator |"))
        .isEqualTo("a=1,b=,a=2=3|v\n");
    CLUSTER.runCommand("produce headers --header a", "v\n").requireFailure(2, "KEY=VALUE");
  }

  @ParameterizedTest
  @CsvSource({"create repeated", "alter repeated", "defaults"})
  void refusesRepeatedConfigKey(String subcommand) {
    CLUSTER
        .runCommand("topic " + subcommand + " --config retention.ms=-1 --config retention.ms=1000")
        .requireFailure(1, "INVALID_CONFIG", "retention.ms");
  }

  @Test
  void followsRangeThatIsAddedWhileItWaits() {
    runCommand("topic create growing");
    CLUSTER.runCommand("produce growing", "a\n").requireSuccess();
    String script =
        """
        timeout 60 "$0" consume growing --from-beginning --max-records 2 | {
          read -r first_line
          "$0" topic alter growing --ranges 2 >/dev/null
          echo b | "$0" produce growing --range 1
          cat
        }
        """;
    var builder =
        new ProcessBuilder("bash", "-c", script, Programs.HOME.resolve("bin/seglog").toString());
    builder.environment().put("SEGLOG_CLUSTER_DIR", CLUSTER.getDirectory().toString());

    assertThat(Programs.runProgram(builder, "").requireSuccess()).isEqualTo("b\n");
  }

  @Test
  void sendsOnlyNullValueTextAsTombstone() {
    runCommand("topic create tombstones");
    CLUSTER
        .runCommand(
            "produce tombstones --key-separator : --null-value NULL", "a:NULL\nb:\nc:NULLS\n")
        .requireSuccess();

    assertThat(runCommand("consume tombstones --from-beginning --until-end --json"))
        .containsSubsequence(
            "\"key\":\"a\",\"value\":null",
            "\"key\":\"b\",\"value\":\"\"",
            "\"key\":\"c\",\"value\":\"NULLS\"");
  }

  @Test
  void printsBinaryValueAsBase64InJson() {
    runCommand("topic create binary");
    CLUSTER.runCommand("produce binary", new byte[] {0, -1, '\n'}).requireSuccess();

    JsonObject record = runJsonCommand("consume binary --from-beginning --until-end");

    assertThat(record.get("value_base64").getAsString()).isEqualTo("AP8=");
    assertThat(record.get("key").isJsonNull()).isTrue();
  }

  @Test
  void createsAltersTrimsAndDeletesTopic() {
    runCommand("topic create orders");
    CLUSTER.runCommand("topic create orders").requireFailure(1, "TOPIC_EXISTS", "--if-not-exists");
    runCommand("topic create orders --if-not-exists");
    CLUSTER.runCommand("produce orders", "a\nb\nc").requireSuccess();

    runCommand("topic alter orders --ranges 2 --config retention.ms=3600000");
    runCommand("topic trim orders --range 0 --before-offset 2");

    assertThat(runCommand("topic describe orders")).contains("retention.ms=3600000", "EMPTY");
    assertThat(runCommand("topic offsets orders")).containsPattern("0 +2 +3\n1 +0 +0\n");
    assertThat(runCommand("consume orders --from-beginning --until-end")).isEqualTo("c\n");
    CLUSTER
        .runCommand("consume orders --range 0 --from-offset 9 --until-end")
        .requireFailure(1, "OFFSET_OUT_OF_RANGE");
    CLUSTER.runCommand("consume orders --range 2").requireFailure(1, "no range 2");
    assertThat(runCommand("topic list --prefix ord")).isEqualTo("orders\n");
    runCommand("topic delete orders");
    assertThat(runCommand("topic list --prefix ord")).isEmpty();
  }

  @Test
  void stopsAtInvalidLineAndKeepsEarlierRecords() {
    runCommand("topic create limited");

    CLUSTER
        .runCommand("produce limited", "a\n" + "x".repeat(20 << 20) + "\nb\n")
        .requireFailure(1, "line 2", "max.message.bytes");
    CLUSTER
        .runCommand("produce limited --key-separator :", "k:c\nd\nk:e\n")
        .requireFailure(1, "line 2", "no key separator");

    assertThat(runCommand("consume limited --from-beginning --until-end")).isEqualTo("a\nc\n");
  }

  @Test
  void listsBrokersAndShards() {
    JsonObject shard =
        CLUSTER
            .runCommand("shard list --json")
            .parseJson()
            .getAsJsonArray()
            .get(15)
            .getAsJsonObject();

    assertThat(shard.get("id").getAsInt()).isEqualTo(15);
    assertThat(shard.keySet()).contains("leader");
    assertThat(shard.getAsJsonArray("voters")).hasSize(3);
    assertThat(runCommand("broker list"))
        .hasLineCount(4)
        .contains(CLUSTER.readState().getBroker(2).address(), "dc2");
    assertThat(runJsonCommand("cluster status").get("healthy").getAsBoolean()).isTrue();
    assertThat(runCommand("cluster init")).contains("initialized");
    assertThat(runCommand("cluster init --shards 16")).contains("initialized");
    CLUSTER.runCommand("cluster init --shards 32").requireFailure(1, "--shards=32", "16 shards");
  }

  @Test
  void benchmarksAndRemovesItsTopics() {
    JsonObject report =
        runJsonCommand(
            "bench -w topics=6 -w producers=2 --rate 1000 --part 1/2 --warmup 1s --duration 1s");

    JsonObject verification = report.getAsJsonObject("verification");
    assertThat(verification.get("verified_read_count").getAsLong())
        .isPositive()
        .isEqualTo(3 * verification.get("acknowledged_count").getAsLong());
    assertThat(runCommand("topic list --prefix bench-")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "topic create a/b, 1, INVALID_TOPIC_NAME",
    "topic create valid --config retention.sec=1, 1, retention.sec",
    "topic create valid --config segment.bytes=many, 1, segment.bytes",
    "topic describe absent, 1, seglog topic list",
    "topic delete absent, 1, UNKNOWN_TOPIC",
    "produce absent, 1, UNKNOWN_TOPIC",
    "consume absent, 1, UNKNOWN_TOPIC",
    "cluster restart --broker 3, 1, broker 3 does not exist",
    "bench --workload absent, 1, does not exist",
    "topic create valid --ranges 0, 2, --ranges",
    "topic create, 2, NAME",
    "topic alter valid, 2, --config",
    "topic list --timeout 10, 2, such as 500ms",
    "topic list --bootstrap localhost, 2, HOST:PORT",
    "topics list, 2, seglog topic",
    "consume valid --from-beginning --from-offset 1, 2, mutually exclusive",
    "consume valid --from-time 01/02/2027, 2, expected a time",
    "bench -w topicz=1, 2, topicz",
    "bench --rate 1 --saturate, 2, exclude each other",
    "bench --cores-per-broker 2, 2, require --brokers"
  })
  void rejectsInvalidCommand(String commandLine, int expectedStatus, String expectedText) {
    CommandResult result = CLUSTER.runCommand(commandLine);

    result.requireFailure(expectedStatus, expectedText);
    assertThat(result.output()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"--create-topics 20, Topic creations:", "--catch-up, Catch-up read:"})
  void reportsBenchEventAndDeletesItsTopics(String eventOption, String expectedLabel) {
    assertThat(
            runCommand(
                "bench --workload few-topics -w producers=1 -w topics=1 -w"
                    + " topic.config.retention.ms=-1 --rate 200 --warmup 0s --duration 1s"
                    + " --topic-prefix event- "
                    + eventOption))
        .contains(expectedLabel, " 0 violations");
    assertThat(runCommand("topic list")).doesNotContain("event-");
  }

  @Test
  void mergesTheReportsOfSeveralGenerators(@TempDir Path directory) throws IOException {
    var reportFiles = new ArrayList<String>();
    long expectedRate = 0;
    for (int part = 0; part < 2; part++) {
      JsonObject report =
          runJsonCommand(
              "bench --workload teams -w teams=2 -w topics=1 -w producers=1 -w readers=1 --rate 400"
                  + " --warmup 0s --duration 1s --part %d/2".formatted(part));
      expectedRate += report.get("records_per_second").getAsLong();
      reportFiles.add(
          Files.writeString(directory.resolve(part + ".json"), report.toString()).toString());
    }

    JsonObject phase =
        CommandResult.runCommand("bench --json --merge " + String.join(" ", reportFiles))
            .parseJson()
            .getAsJsonArray()
            .get(0)
            .getAsJsonObject();

    assertThat(phase.get("records_per_second").getAsLong()).isEqualTo(expectedRate);
    assertThat(phase.get("ack_p99").getAsDouble())
        .isPositive()
        .isLessThanOrEqualTo(phase.get("highest_part_p99").getAsDouble());
  }

  @Test
  void printsHelpAndCompletion() {
    assertThat(CommandResult.runCommand("--help").requireSuccess())
        .contains("Examples:", "bench", "Exit status:");
    assertThat(CommandResult.runCommand("topic create --help").requireSuccess())
        .contains("Examples:", "--ranges");
    assertThat(CommandResult.runCommand("completion").requireSuccess())
        .contains("--from-beginning", "--base-port");
  }

  private static String runCommand(String commandLine) {
    return CLUSTER.runCommand(commandLine).requireSuccess();
  }

  private static JsonObject runJsonCommand(String commandLine) {
    return CLUSTER.runCommand(commandLine + " --json").parseJson().getAsJsonObject();
  }
}
