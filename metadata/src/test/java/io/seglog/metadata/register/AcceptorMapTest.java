package io.seglog.metadata.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ShardInfo;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptorMapTest {
  /** The initial shards start at multiples of 100, and the first has been split at 50. */
  @ParameterizedTest
  @CsvSource({
    "1, 70, [0], 1",
    "2, 100, [1], 1",
    "3, 0, '[0, 1, 2]', 2",
    "3, 99, '[0, 1, 2]', 2",
    "3, 100, '[1, 2, 0]', 2",
    "16, 2147483647, '[15, 0, 1]', 2"
  })
  void selectsInitialShards(int shardCount, int hash, String expectedIds, int quorumSize) {
    var shards = new ArrayList<ShardInfo>();
    var map = new AcceptorMap(() -> shards);
    assertThat(map.findAcceptors(hash).isFailure()).isTrue();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      shards.add(ShardInfo.newBuilder().setShardId(shardId).setFirstHash(100 * shardId).build());
    }
    shards.add(
        ShardInfo.newBuilder().setShardId(shardCount).setFirstHash(50).setParentShardId(0).build());

    Acceptors acceptors = map.findAcceptors(hash).getValue();

    assertThat(acceptors.shardIds()).hasToString(expectedIds);
    assertThat(acceptors.quorumSize()).isEqualTo(quorumSize);
    assertThat(map.listIntervals(shardCount)).isEmpty();
  }
}
