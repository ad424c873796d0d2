package io.seglog.metadata.register;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ShardInfo;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Assigns each hash to the initial shard that owned it and to the next two. A split leaves the
 * first hash with the parent, so the assignment never changes.
 */
final class AcceptorMap {
  private static final int ACCEPTOR_COUNT = 3;

  private final Supplier<List<ShardInfo>> shards;
  private int[] firstHashes = {};

  /** {@code shards} returns all shards in id order, or none until all are known. */
  AcceptorMap(Supplier<List<ShardInfo>> shards) {
    this.shards = shards;
  }

  Result<Acceptors> findAcceptors(int hash) {
    if (countIntervals() == 0) {
      return Result.ofFailure(Operations.SHARD_MAP_INCOMPLETE);
    }
    int index = Arrays.binarySearch(firstHashes, hash);
    return Result.ofValue(getAcceptors(index >= 0 ? index : -index - 2));
  }

  /** Returns the acceptors of each interval, or none until all shards are known. */
  List<Acceptors> listIntervals() {
    return IntStream.range(0, countIntervals()).mapToObj(this::getAcceptors).toList();
  }

  /** Returns the acceptors of each interval that {@code shardId} stores. */
  List<Acceptors> listIntervals(int shardId) {
    return listIntervals().stream()
        .filter(acceptors -> acceptors.shardIds().contains(shardId))
        .toList();
  }

  int getLastHash(int interval) {
    return interval + 1 < firstHashes.length ? firstHashes[interval + 1] - 1 : Integer.MAX_VALUE;
  }

  private Acceptors getAcceptors(int interval) {
    int count = firstHashes.length < ACCEPTOR_COUNT ? 1 : ACCEPTOR_COUNT;
    return new Acceptors(
        interval,
        IntStream.range(0, count)
            .mapToObj(index -> (interval + index) % firstHashes.length)
            .toList(),
        count / 2 + 1,
        Map.of());
  }

  private int countIntervals() {
    if (firstHashes.length == 0) {
      firstHashes =
          shards.get().stream()
              .filter(shard -> !shard.hasParentShardId())
              .mapToInt(ShardInfo::getFirstHash)
              .toArray();
    }
    return firstHashes.length;
  }
}
