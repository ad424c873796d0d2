package io.seglog.membership.gossip.table;

import io.seglog.membership.ShardIntervals;
import io.seglog.membership.ShardMap;
import io.seglog.membership.VersionedCache;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardSplit;
import io.seglog.runtime.EventLoop;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the newest known value of each shard. */
public final class ShardTable implements ShardMap {
  private static final Comparator<ShardInfo> VERSION_ORDER =
      Comparator.comparingLong(ShardInfo::getTerm).thenComparingLong(ShardInfo::getRevision);

  public interface ShardSpreader {
    void spreadShard(ShardInfo shard, boolean urgent);
  }

  /** {@code completeShards} is empty unless the intervals cover every hash. */
  private record Index(
      NavigableMap<Integer, ShardInfo> shardsByFirstHash, List<ShardInfo> completeShards) {}

  private final Map<Integer, ShardInfo> shardsById = new ConcurrentHashMap<>();
  private final Listeners<ShardInfo> listeners = new Listeners<>();
  private final LongAdder changeCount = new LongAdder();
  private final VersionedCache<Index> index =
      new VersionedCache<>(changeCount::sum, this::buildIndex);
  private final ShardSpreader disseminator;
  private long checksum;

  public ShardTable(ShardSpreader disseminator) {
    this.disseminator = disseminator;
  }

  public static long computeChecksum(ShardInfo shard) {
    return Hashes.mixBits(
        Hashes.mixBits(Hashes.mixBits(~shard.getShardId()) + shard.getTerm())
            + shard.getRevision());
  }

  @Override
  public List<ShardInfo> listShards() {
    return index.getValue().completeShards();
  }

  @Override
  public @Nullable ShardInfo findShard(int shardId) {
    return shardsById.get(shardId);
  }

  @Override
  public @Nullable ShardInfo findShardByHash(int nameHash) {
    var floor = index.getValue().shardsByFirstHash().floorEntry(nameHash);
    return floor != null && nameHash <= floor.getValue().getLastHash() ? floor.getValue() : null;
  }

  @Override
  public void mergeShard(ShardInfo shard) {
    ShardInfo previous = findShard(shard.getShardId());
    if (storeShard(shard)) {
      // Nobody waits for a change of voters, and replacing a rack causes dozens of them.
      disseminator.spreadShard(
          shard,
          previous == null
              || previous.getTerm() != shard.getTerm()
              || previous.getIntervalEpoch() != shard.getIntervalEpoch()
              || !previous.hasLeaderId());
    }
  }

  @Override
  public void addListener(EventLoop eventLoop, Consumer<ShardInfo> listener) {
    listeners.addListener(eventLoop, listener);
  }

  /** Stores {@code shard} without gossiping it. Returns false if it is not newer. */
  public boolean storeShard(ShardInfo shard) {
    ShardInfo previous = findShard(shard.getShardId());
    if (previous != null && VERSION_ORDER.compare(shard, previous) <= 0) {
      return false;
    }
    // Storing the children first leaves no hash without a shard.
    for (ShardSplit split : shard.getSplitsList()) {
      storeShard(
          ShardIntervals.describeChild(shard, split).toBuilder()
              .setTerm(split.getTerm())
              .addAllVoterIds(shard.getVoterIdsList())
              .build());
    }
    shardsById.put(shard.getShardId(), shard);
    checksum ^= computeChecksum(shard) ^ (previous == null ? 0 : computeChecksum(previous));
    changeCount.increment();
    listeners.publishEvent(shard);
    return true;
  }

  /** Returns the known shards, even if some are missing. */
  Collection<ShardInfo> getKnownShards() {
    return shardsById.values();
  }

  public long getVersion() {
    return changeCount.sum();
  }

  public long getChecksum() {
    return checksum;
  }

  private Index buildIndex() {
    List<ShardInfo> shards =
        shardsById.values().stream()
            .filter(shard -> !shard.hasParentShardId())
            .flatMap(this::streamSubtree)
            .sorted(Comparator.comparingInt(ShardInfo::getShardId))
            .toList();
    NavigableMap<Integer, ShardInfo> shardsByFirstHash = new TreeMap<>();
    shards.forEach(shard -> shardsByFirstHash.put(shard.getFirstHash(), shard));
    long firstUncoveredHash = 0;
    for (ShardInfo shard : shardsByFirstHash.values()) {
      if (shard.getFirstHash() <= firstUncoveredHash) {
        firstUncoveredHash = shard.getLastHash() + 1L;
      }
    }
    return new Index(
        shardsByFirstHash, firstUncoveredHash > Integer.MAX_VALUE ? shards : List.of());
  }

  private Stream<ShardInfo> streamSubtree(ShardInfo shard) {
    return Stream.concat(
        Stream.of(shard),
        shard.getSplitsList().stream()
            .map(split -> Objects.requireNonNull(findShard(split.getChildId())))
            .flatMap(this::streamSubtree));
  }
}
