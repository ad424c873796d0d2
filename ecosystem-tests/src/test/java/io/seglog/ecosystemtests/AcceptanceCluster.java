package io.seglog.ecosystemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.seglog.cli.launcher.Polling;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Address;
import io.seglog.systemtests.CommandResult;
import io.seglog.systemtests.TestCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/** Four brokers, so that compaction continues after one is killed. It spares no recent batches. */
final class AcceptanceCluster extends TestCluster implements KafkaProtocolCluster {
  AcceptanceCluster() {
    super(4, Map.of("compaction.producer.delay", "0s"));
    startCluster();
  }

  @Override
  public List<Address> listKafkaAddresses() {
    return readState().brokers().stream()
        .map(broker -> Address.parse(broker.kafkaAddress()))
        .toList();
  }

  @Override
  public boolean leadsMetadata(int brokerId, String topic) {
    int shardId = getAdmin().lookupTopic(topic).join().getShardId();
    return getAdmin().describeCluster().join().getShardsList().stream()
        .anyMatch(shard -> shard.getShardId() == shardId && shard.getLeaderId() == brokerId);
  }

  @Override
  public void setBrokerPaused(int brokerId, boolean isPaused) {
    if (isPaused) {
      pauseBrokers(List.of(brokerId));
    } else {
      resumeBrokers(List.of(brokerId));
    }
  }

  @Override
  public void moveLeader(TopicPartition partition, int leaderId) {
    runCommand("broker drain " + leaderId).requireSuccess();
    runCommand("broker activate " + leaderId).requireSuccess();
  }

  @Override
  public String toString() {
    return "Seglog";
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
