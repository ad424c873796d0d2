package io.seglog.systemtests.fault;

import static java.util.Comparator.comparingInt;

import io.seglog.client.admin.Admin;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.cluster.Sampler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Splits shards while faults start, and checks that each request adds exactly one shard. */
public final class ConcurrentSplits {
  private static final Logger LOG = LoggerFactory.getLogger(ConcurrentSplits.class);

  /** Bounds the shard replicas of the small brokers in a long run. */
  private static final int MAX_SHARD_COUNT = 48;

  /** The median delay of a request, so that half of the splits are running when a fault starts. */
  private static final Duration FAULT_DELAY = Duration.ofMillis(200);

  private final Admin admin;
  private final int splitsPerFault;
  private final Sampler sampler;
  private final List<ShardInfo> initialShards;
  private final List<CompletableFuture<ShardInfo>> splits = new ArrayList<>();

  /** Has its own generator, so that a seed gives the same faults with and without splits. */
  public ConcurrentSplits(Admin admin, int splitsPerFault, long seed) {
    this.admin = admin;
    this.splitsPerFault = splitsPerFault;
    sampler = new Sampler(new SplittableRandom(~seed));
    initialShards = listShards();
  }

  public int getSplitCount() {
    return splits.size();
  }

  /** Schedules splits of the widest shards, and returns when the next fault should start. */
  public void startSplits() throws InterruptedException {
    List<ShardInfo> shards = listShards();
    sampler.drawElements(shards, shards.size()).stream()
        .sorted(comparingInt(ShardInfo::getIntervalEpoch))
        .limit(Math.clamp(MAX_SHARD_COUNT - shards.size(), 0, splitsPerFault))
        .forEach(shard -> splits.add(splitShard(shard, sampler.drawDuration(20, 2000))));
    Thread.sleep(FAULT_DELAY);
  }

  /** Describes a split that is running or has failed, or a shard map that contradicts them. */
  public Optional<String> findProblem() {
    var expectedIds = new TreeSet<Integer>();
    initialShards.forEach(shard -> expectedIds.add(shard.getShardId()));
    for (CompletableFuture<ShardInfo> split : splits) {
      if (split.state() != Future.State.SUCCESS) {
        return Optional.of(
            split.isDone() ? "a split has failed: " + split.exceptionNow() : "a split is running");
      }
      if (!expectedIds.add(split.join().getShardId())) {
        return Optional.of("two splits have returned shardId=" + split.join().getShardId());
      }
    }
    return findMapProblem(listShards(), expectedIds);
  }

  /** Requires that {@code shards} have {@code expectedIds}, and that one owns each hash. */
  static Optional<String> findMapProblem(List<ShardInfo> shards, Set<Integer> expectedIds) {
    List<Integer> shardIds = shards.stream().map(ShardInfo::getShardId).sorted().toList();
    if (!shardIds.equals(expectedIds.stream().sorted().toList())) {
      return Optional.of("shardIds=%s differ from expectedIds=%s".formatted(shardIds, expectedIds));
    }
    long nextHash = 0;
    for (ShardInfo shard : shards.stream().sorted(comparingInt(ShardInfo::getFirstHash)).toList()) {
      if (shard.getFirstHash() != nextHash) {
        return Optional.of(
            "shardId=%d has firstHash=%d instead of %d"
                .formatted(shard.getShardId(), shard.getFirstHash(), nextHash));
      }
      nextHash = shard.getLastHash() + 1L;
    }
    return nextHash > Integer.MAX_VALUE
        ? Optional.empty()
        : Optional.of("no shard owns hash=" + nextHash);
  }

  private CompletableFuture<ShardInfo> splitShard(ShardInfo shard, Duration delay) {
    return new CompletableFuture<ShardInfo>()
        .completeOnTimeout(shard, delay.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(_ -> {
          LOG.info("Splitting shard {}", shard.getShardId());
          return admin.splitShard(shard);
        })
        .thenApply(child -> {
          LOG.info("Shard {} has split off shard {}", shard.getShardId(), child.getShardId());
          return child;
        });
  }

  private List<ShardInfo> listShards() {
    return admin.describeCluster().join().getShardsList();
  }
}
