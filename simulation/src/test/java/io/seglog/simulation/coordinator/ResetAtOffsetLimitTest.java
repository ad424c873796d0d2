package io.seglog.simulation.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.coordinator.GroupSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.runtime.config.Settings;
import io.seglog.simulation.SimulatedKafkaClient;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;

/** Resets on full shards, of more topics than a coordinator keeps the commit order of. */
class ResetAtOffsetLimitTest {
  private static final List<String> TOPICS =
      IntStream.range(0, 200).mapToObj(index -> "t".repeat(200) + index).toList();

  private final TransactionCluster cluster =
      new TransactionCluster(
          1,
          3,
          Settings.DEFAULTS
              .withValue(MetadataSettings.SHARD_MAX_OFFSET_BYTES, "48KiB")
              .withValue(GroupSettings.MEMORY_BYTES, "1MiB"),
          TOPICS.toArray(String[]::new));

  @Test
  void answersEachRepetitionOfReset() {
    int closeCount = 0;
    for (int attempt = 0; attempt < 10; attempt++) {
      cluster.shards.runSeconds(2);
      closeCount += sendReset("group") ? 0 : 1;
    }

    assertThat(closeCount).isZero();
  }

  @Test
  void namesShardInStatusWhileItRefusesOffsets() {
    sendReset("group");
    assertThat(cluster.shards.listProblems()).anyMatch(text -> text.contains("committed offsets"));

    cluster.shards.runSeconds(60);

    assertThat(cluster.shards.listProblems()).isEmpty();
  }

  /** Returns false if the broker closes the connection instead of answering. */
  private boolean sendReset(String group) {
    var partition = new OffsetCommitRequestPartition().setCommittedMetadata("m".repeat(200));
    var request = new OffsetCommitRequestData().setGroupId(group);
    TOPICS.forEach(name ->
        request
            .topics()
            .add(new OffsetCommitRequestTopic().setName(name).setPartitions(List.of(partition))));
    SimulatedKafkaClient client =
        cluster.connect(
            cluster.findCoordinator(CoordinatorType.GROUP, group), SimulatedKafkaClient.JAVA);
    client.sendRequest(request, 8);
    boolean isAnswered = client.awaitResponse().isPresent();
    client.close();
    return isAnswered;
  }
}
