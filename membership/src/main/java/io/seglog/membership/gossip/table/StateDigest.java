package io.seglog.membership.gossip.table;

import io.seglog.protocol.message.ClusterSetting;
import io.seglog.protocol.message.GossipState;
import io.seglog.protocol.message.LostStorage;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.SyncGossipStateRequest;
import java.util.function.IntPredicate;

/** Checksums of the gossiped state, with which two brokers find the part on which they differ. */
public record StateDigest(MemberTable table, ShardTable shards, SettingTable settings) {
  public static final int MAX_BUCKET_COUNT = 512;

  public long getChecksum() {
    return table.getChecksum() ^ shards.getChecksum() ^ settings.getChecksum();
  }

  public SyncGossipStateRequest createRequest() {
    int itemCount = Math.max(table.getSize(), shards.getKnownShards().size());
    SyncGossipStateRequest.Builder request = SyncGossipStateRequest.newBuilder();
    for (int checksum : computeBucketChecksums(Math.min(itemCount, MAX_BUCKET_COUNT))) {
      request.addBucketChecksums(checksum);
    }
    return request.build();
  }

  /** Returns a filter for the broker and shard ids in buckets that differ from the requester's. */
  public IntPredicate findDifferingIds(SyncGossipStateRequest request) {
    int[] checksums = computeBucketChecksums(request.getBucketChecksumsCount());
    return id -> {
      int bucketIndex = Math.floorMod(id, checksums.length);
      return checksums[bucketIndex] != request.getBucketChecksums(bucketIndex);
    };
  }

  /** Returns the items whose broker or shard id passes {@code idFilter}; members must pass both. */
  public GossipState collectState(IntPredicate idFilter, IntPredicate memberIdFilter) {
    GossipState.Builder state = GossipState.newBuilder();
    table.getLostStorages().stream()
        .filter(lostStorage -> idFilter.test(lostStorage.getBrokerId()))
        .forEach(state::addLostStorages);
    shards.getKnownShards().stream()
        .filter(shard -> idFilter.test(shard.getShardId()))
        .forEach(state::addShards);
    table.getEntries().stream()
        .filter(
            entry -> idFilter.test(entry.getBrokerId()) && memberIdFilter.test(entry.getBrokerId()))
        .forEach(entry -> state.addMembers(entry.toRecord()));
    settings.listSettings().stream()
        .filter(setting -> idFilter.test(SettingTable.computeId(setting)))
        .forEach(state::addSettings);
    return state.build();
  }

  private int[] computeBucketChecksums(int bucketCount) {
    int[] checksums = new int[bucketCount];
    for (LostStorage lostStorage : table.getLostStorages()) {
      addChecksum(checksums, lostStorage.getBrokerId(), MemberTable.computeChecksum(lostStorage));
    }
    for (ShardInfo shard : shards.getKnownShards()) {
      addChecksum(checksums, shard.getShardId(), ShardTable.computeChecksum(shard));
    }
    for (MemberEntry entry : table.getEntries()) {
      addChecksum(checksums, entry.getBrokerId(), entry.computeChecksum());
    }
    for (ClusterSetting setting : settings.listSettings()) {
      addChecksum(
          checksums, SettingTable.computeId(setting), SettingTable.computeChecksum(setting));
    }
    return checksums;
  }

  private static void addChecksum(int[] checksums, int id, long itemChecksum) {
    checksums[Math.floorMod(id, checksums.length)] ^= (int) itemChecksum;
  }
}
