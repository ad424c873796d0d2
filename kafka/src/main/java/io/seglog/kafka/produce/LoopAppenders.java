package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;

/** What stands between Kafka batches and the ranges of one loop. Confined to that loop. */
public record LoopAppenders(EpochGuard guard, AppendForwarder forwarder) {
  public LoopAppenders(
      AdapterContext context, UpgradeWindow upgradeWindow, SequenceReuseGuard reuseGuard) {
    this(new EpochGuard(context, upgradeWindow), new AppendForwarder(context, reuseGuard));
  }
}
