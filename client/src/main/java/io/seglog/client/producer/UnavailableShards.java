package io.seglog.client.producer;

import io.seglog.client.common.ClientContext;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import java.util.HashMap;
import java.util.Map;

/**
 * The shards that have not answered a producer's lookup. One lookup per shard is repeated until it
 * is answered, so that an idle producer also detects the end of an outage.
 */
final class UnavailableShards {
  private static final Backoff BACKOFF = Backoff.ofMillis(500, 5000);

  private final ClientContext client;
  private final Map<Integer, Probe> probesByShardId = new HashMap<>();

  UnavailableShards(ClientContext client) {
    this.client = client;
  }

  boolean containsShard(int shardId) {
    return probesByShardId.containsKey(shardId);
  }

  /** {@code routes} belongs to any topic of the shard with {@code shardId}. */
  void addShard(int shardId, TopicRoutes routes) {
    var probe = new Probe(shardId, routes);
    if (probesByShardId.putIfAbsent(shardId, probe) == null) {
      probe.scheduleLookup();
    }
  }

  void removeShard(int shardId) {
    probesByShardId.remove(shardId);
  }

  void removeAllShards() {
    probesByShardId.clear();
  }

  private final class Probe {
    private final int shardId;
    private final TopicRoutes routes;
    private int retryCount;

    Probe(int shardId, TopicRoutes routes) {
      this.shardId = shardId;
      this.routes = routes;
    }

    void scheduleLookup() {
      Environment environment = client.getEnvironment();
      long delayNanos = BACKOFF.computeDelayNanos(retryCount++, environment.random());
      environment.eventLoop().schedule(delayNanos, this::startLookup);
    }

    private void startLookup() {
      if (equals(probesByShardId.get(shardId)) && !client.isClosed()) {
        routes.lookUpTopic(this::handleLookup);
      }
    }

    private void handleLookup(Result<TopicInfo> result) {
      if (TopicRoutes.isAnswered(result)) {
        probesByShardId.remove(shardId, this);
      } else {
        scheduleLookup();
      }
    }
  }
}
