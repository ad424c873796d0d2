package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Recovers a shard of real brokers whose disks are deleted. */
class ShardRecoveryCommandTest {

  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(7, Map.of("shard.rebalance.interval", "1h"));

  @Test
  void servesRecordsAndOffsetsWithoutAnotherCommand() {
    int shardId = cluster.getAdmin().createTopic("events", 1, Map.of()).join().getShardId();
    String recoverCommand = formatCommand(shardId);
    cluster.runCommand("produce events", "a\nb\n").requireSuccess();
    assertThat(consumeRecords("events --group readers")).isEqualTo("a\nb\n");
    cluster.runCommand("produce events", "c\n").requireSuccess();
    cluster.runCommand("shard recover " + shardId).requireFailure(2, "--accept-data-loss");
    cluster.runCommand("shard recover 999 --accept-data-loss").requireFailure(1, "does not exist");
    cluster.runCommand(recoverCommand).requireFailure(1, "has a quorum");
    int survivorId = cluster.getAdmin().lookupTopic("events").join().getRoutes(0).getLeaderId();
    List<Integer> lostIds =
        listVoterIds(shardId).stream().filter(id -> id != survivorId).limit(3).toList();
    deleteDisks(lostIds);

    JsonObject report = recoverShard(shardId);

    assertThat(report.getAsJsonArray("missing_brokers"))
        .map(JsonElement::getAsInt)
        .hasSameElementsAs(lostIds);
    assertThat(report.getAsJsonArray("blocked_ranges")).isEmpty();
    cluster.runCommand("produce events", "d\n").requireSuccess();
    assertThat(consumeRecords("events")).isEqualTo("a\nb\nc\nd\n");
    assertThat(consumeRecords("events --group readers")).isEqualTo("c\nd\n");
    cluster
        .runCommand(recoverCommand)
        .requireFailure(1, "has a quorum in the recovered generation");
    cluster.runCommand("shard resume-cleanup " + shardId).requireSuccess();
  }

  @Test
  void sealsRangeWhoseReplicasAreAllDeclaredLost() {
    TopicInfo topic = createTopicOnVoters();
    deleteDisks(listReplicaIds(topic));
    for (int brokerId : listReplicaIds(topic)) {
      cluster
          .runCommand("broker declare-lost --accept-data-loss --timeout 60s " + brokerId)
          .requireSuccess();
    }

    JsonObject report = recoverShard(topic.getShardId());

    assertThat(report.getAsJsonArray("uncleanly_sealed_ranges"))
        .map(JsonElement::getAsString)
        .contains(topic.getName() + "/0");
    cluster.runCommand("produce " + topic.getName(), "b\n").requireSuccess();
    assertThat(consumeRecords(topic.getName())).isEqualTo("b\n");
  }

  @Test
  void failsWhileRangeWaitsForItsReplicas() {
    TopicInfo topic = createTopicOnVoters();
    deleteDisks(listReplicaIds(topic));

    CommandResult result = cluster.runCommand(formatCommand(topic.getShardId()));

    assertThat(result.exitStatus()).isEqualTo(75);
    assertThat(result.error()).contains("has a quorum again", topic.getName() + "/0");
    assertThat(cluster.runCommand("cluster status").output())
        .contains("suspended in the recovered shards [%d]".formatted(topic.getShardId()));
  }

  /** Returns a topic whose active segment has all its replicas on voters of its shard. */
  private TopicInfo createTopicOnVoters() {
    return IntStream.range(0, 100)
        .mapToObj(index -> createWrittenTopic("events-" + index))
        .filter(info -> listVoterIds(info.getShardId()).containsAll(listReplicaIds(info)))
        .findFirst()
        .orElseThrow();
  }

  private TopicInfo createWrittenTopic(String name) {
    cluster.getAdmin().createTopic(name, 1, Map.of()).join();
    cluster.runCommand("produce " + name, "a\n").requireSuccess();
    // The next entry tells all voters that the segment's opening is committed. A lookup reaches
    // only a quorum, and a recovery leaves a gap instead of a segment that is not proven.
    cluster.getAdmin().alterTopic(name, 0, Map.of("retention.ms", "864000000"), Set.of()).join();
    return cluster.getAdmin().lookupTopic(name).join();
  }

  private static List<Integer> listReplicaIds(TopicInfo topic) {
    Route route = topic.getRoutes(0);
    return Stream.concat(Stream.of(route.getLeaderId()), route.getFollowerIdsList().stream())
        .toList();
  }

  private List<Integer> listVoterIds(int shardId) {
    return cluster.getAdmin().describeCluster().join().getShards(shardId).getVoterIdsList();
  }

  private void deleteDisks(List<Integer> brokerIds) {
    cluster.killBrokers(brokerIds);
    brokerIds.forEach(id ->
        TemporaryCluster.deleteDirectory(Path.of(cluster.readState().getBroker(id).dataDir())));
  }

  private JsonObject recoverShard(int shardId) {
    CommandResult result = cluster.runCommand(formatCommand(shardId) + " --json");
    result.requireSuccess();
    return result.parseJson().getAsJsonObject();
  }

  private static String formatCommand(int shardId) {
    return "shard recover %d --accept-data-loss --timeout 60s".formatted(shardId);
  }

  private String consumeRecords(String arguments) {
    return cluster.runCommand("consume --from-beginning --until-end " + arguments).requireSuccess();
  }
}
