package io.seglog.metadata.state;

import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.ShardGeneration;

/** Classifies epochs by the {@link ShardGeneration} that the last recovery of a shard started. */
public final class Generations {
  private Generations() {}

  /** Returns whether the segment or output with {@code epoch} is older than the recovery. */
  public static boolean predatesRecovery(ShardGeneration generation, int epoch) {
    return Math.abs(epoch) < generation.getFirstEpoch();
  }

  /** Returns whether {@code replica} may hold records that the recovery could not list. */
  static boolean isUnexamined(ShardGeneration generation, CheckReplica replica) {
    return predatesRecovery(generation, replica.getSegment().getEpoch())
        && generation.getUnexaminedStorageIdsList().contains(replica.getBroker().getStorageId());
  }
}
