package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;

/** What stands between Kafka batches and the ranges of one loop. Confined to that loop. */
public record LoopAppenders(LocalAppender local, AppendForwarder forwarder) {
  public LoopAppenders(AdapterContext context, LocalAppender local, KnownRoutes routes) {
    this(local, new AppendForwarder(context, local, routes));
  }
}
