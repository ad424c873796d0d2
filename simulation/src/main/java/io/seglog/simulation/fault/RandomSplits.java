package io.seglog.simulation.fault;

import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;

/** An operator who splits random shards at random times, whatever faults are active. */
public final class RandomSplits {
  private static final int MAX_ADDED_SHARD_COUNT = 8;

  private final SimulatedCluster cluster;
  private final AdminCore admin;
  private boolean isRunning = true;

  public RandomSplits(SimulatedCluster cluster) {
    this.cluster = cluster;
    admin = new AdminCore(cluster.addClient(Duration.ofSeconds(2)));
    scheduleSplit();
  }

  /** Stops or resumes the requests. */
  public void setRunning(boolean running) {
    isRunning = running;
  }

  private void scheduleSplit() {
    cluster.scheduleTask(cluster.getSampler().drawDuration(200, 8000), this::splitShard);
  }

  private void splitShard() {
    scheduleSplit();
    if (!isRunning) {
      return;
    }
    admin.describeCluster(result -> {
      List<ShardInfo> shards = result.isSuccess() ? result.getValue().getShardsList() : List.of();
      if (!shards.isEmpty()
          && shards.size() < cluster.getProfile().shardCount() + MAX_ADDED_SHARD_COUNT) {
        admin.splitShard(cluster.getSampler().drawElement(shards), _ -> {});
      }
    });
  }
}
