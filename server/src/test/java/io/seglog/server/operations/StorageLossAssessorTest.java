package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.InspectShardLogsResponse;
import io.seglog.protocol.message.raft.ShardReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class StorageLossAssessorTest {
  @Test
  void blocksReplacementUnlessEveryLogIsInspected() {
    List<ShardReplicaStatus> replicas =
        List.of(
            ShardReplicaStatus.newBuilder().setLastIndex(5).build(),
            ShardReplicaStatus.newBuilder().setLastIndex(9).build());

    assertThat(
            StorageLossAssessor.findLogBlocker(
                List.of(0),
                replicas,
                List.of(createInspection(5), InspectShardLogsResponse.getDefaultInstance())))
        .contains("cannot replay");
    assertThat(
            StorageLossAssessor.findLogBlocker(
                List.of(0), replicas, List.of(createInspection(5), createInspection(9))))
        .isEmpty();
  }

  @Test
  void ignoresOnlyReplicaThatLacksCommittedEntriesOfItsShard() {
    ShardReplicaStatus newest = createReplica(0, 472, 503);
    ShardReplicaStatus current = createReplica(0, 100, 472);
    ShardReplicaStatus stale = createReplica(0, 195, 218);
    ShardReplicaStatus ofOtherShard = createReplica(1, 5, 5);

    assertThat(
            StorageLossAssessor.listCurrentReplicas(List.of(newest, current, stale, ofOtherShard)))
        .containsExactly(newest, current, ofOtherShard);
  }

  private static ShardReplicaStatus createReplica(int shardId, long commitIndex, long lastIndex) {
    return ShardReplicaStatus.newBuilder()
        .setShardId(shardId)
        .setCommitIndex(commitIndex)
        .setLastIndex(lastIndex)
        .build();
  }

  private static InspectShardLogsResponse createInspection(long lastIndex) {
    var response = InspectShardLogsResponse.newBuilder();
    response.addShardsBuilder().getLastPositionBuilder().setIndex(lastIndex);
    return response.build();
  }
}
