package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;

/** What stands between Kafka batches and the ranges of one loop. Confined to that loop. */
public record LoopAppenders(EpochGuard guard, AppendForwarder forwarder) {
  public LoopAppenders(
      AdapterContext context,
      UpgradeWindow upgradeWindow,
      SequenceReuseGuard reuseGuard,
      ForwardOrderGuard orderGuard) {
    this(
        new EpochGuard(context, upgradeWindow),
        new AppendForwarder(context, reuseGuard, orderGuard));
  }
}
