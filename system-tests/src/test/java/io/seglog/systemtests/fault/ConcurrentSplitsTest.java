package io.seglog.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.ShardInfo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConcurrentSplitsTest {
  private static final ShardInfo PARENT = createShard(0, 0, 99);
  private static final ShardInfo CHILD = createShard(1, 100, Integer.MAX_VALUE);

  @Test
  void acceptsOneOwnerOfEachHash() {
    assertThat(findProblem(CHILD, PARENT)).isEmpty();
  }

  @Test
  void detectsUndoneAndRepeatedSplit() {
    assertThat(findProblem(createShard(0, 0, Integer.MAX_VALUE))).isPresent();
    assertThat(findProblem(createShard(0, 0, 49), createShard(2, 50, 99), CHILD)).isPresent();
  }

  @Test
  void detectsHashesWithTwoOwnersOrNone() {
    assertThat(findProblem(createShard(0, 0, 100), CHILD))
        .contains("shardId=1 has firstHash=100 instead of 101");
    assertThat(findProblem(createShard(0, 0, 98), CHILD))
        .contains("shardId=1 has firstHash=100 instead of 99");
    assertThat(findProblem(PARENT, createShard(1, 100, 199))).contains("no shard owns hash=200");
  }

  private static Optional<String> findProblem(ShardInfo... shards) {
    return ConcurrentSplits.findMapProblem(List.of(shards), Set.of(0, 1));
  }

  private static ShardInfo createShard(int shardId, int firstHash, int lastHash) {
    return ShardInfo.newBuilder()
        .setShardId(shardId)
        .setFirstHash(firstHash)
        .setLastHash(lastHash)
        .build();
  }
}
