package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.Polling;
import io.seglog.protocol.message.Route;
import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Four brokers, so that compaction continues after one is killed. It spares no recent batches. */
final class AcceptanceCluster extends TestCluster {
  AcceptanceCluster() {
    super(4, Map.of("compaction.producer.delay", "0s"));
    startCluster();
  }

  String getKafkaBootstrap() {
    return readState().kafkaBootstrap();
  }

  /**
   * Kills the first leader of a range of the topic that passes {@code filter}, and returns its id.
   */
  int killLeader(String topic, IntPredicate filter) {
    int leaderId =
        getAdmin().lookupTopic(topic).join().getRoutesList().stream()
            .mapToInt(Route::getLeaderId)
            .filter(filter)
            .findFirst()
            .orElseThrow();
    killBrokers(List.of(leaderId));
    return leaderId;
  }

  /** Returns each record as {@code seglog consume --json} prints it, or none if the read fails. */
  List<JsonObject> readRecords(String topic) {
    CommandResult result = runCommand("consume " + topic + " --from-beginning --until-end --json");
    return result.exitStatus() != 0
        ? List.of()
        : result
            .output()
            .lines()
            .map(line -> JsonParser.parseString(line).getAsJsonObject())
            .toList();
  }

  /** Returns the latest value of each key that is not deleted. */
  Map<String, String> readLatestValues(String topic) {
    var valuesByKey = new TreeMap<String, String>();
    for (JsonObject record : readRecords(topic)) {
      JsonElement value = record.get("value");
      valuesByKey.compute(
          record.get("key").getAsString(),
          (_, _) -> value == null || value.isJsonNull() ? null : value.getAsString());
    }
    return valuesByKey;
  }

  /** Waits until some record of the topic has been removed. */
  void waitForCompaction(String topic) {
    waitUntil(
        "topic=" + topic + " is compacted",
        () -> {
          List<JsonObject> records = readRecords(topic);
          var endOffsetsByRange = new HashMap<Integer, Long>();
          records.forEach(record ->
              endOffsetsByRange.put(
                  record.get("range").getAsInt(), record.get("offset").getAsLong() + 1));
          return records.size()
              < endOffsetsByRange.values().stream().mapToLong(Long::longValue).sum();
        });
  }

  static <T> void waitForValue(Supplier<T> reader, T expected) {
    Polling.waitUntil(TIMEOUT, Duration.ofMillis(500), () -> expected.equals(reader.get()));
    assertThat(reader.get()).isEqualTo(expected);
  }
}
