package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection of one loop once a shard that its last listing lacked is available. A Java
 * consumer then refreshes its metadata. Otherwise, its pattern would match that shard's topics only
 * after {@code metadata.max.age.ms}.
 */
final class IncompleteListings {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Marks a connection that has this class's close listener. */
  private record Registration() {}

  private final AdapterContext context;

  /** Each key has one probe that is scheduled or running. */
  private final Map<Integer, Set<KafkaConnection>> connectionsByShardId = new HashMap<>();

  IncompleteListings(AdapterContext context) {
    this.context = context;
  }

  /** Replaces the shards that {@code connection}, which must be open, waits for. */
  void recordListing(KafkaConnection connection, List<Integer> unavailableShardIds) {
    connection.getState(Registration.class, this::registerConnection);
    removeConnection(connection);
    for (int shardId : unavailableShardIds) {
      connectionsByShardId.computeIfAbsent(shardId, this::startProbes).add(connection);
    }
  }

  private Registration registerConnection(KafkaConnection connection) {
    connection.addCloseListener(() -> removeConnection(connection));
    return new Registration();
  }

  private void removeConnection(KafkaConnection connection) {
    connectionsByShardId.values().forEach(connections -> connections.remove(connection));
  }

  private Set<KafkaConnection> startProbes(int shardId) {
    var connections = new LinkedHashSet<KafkaConnection>();
    scheduleProbe(shardId, connections);
    return connections;
  }

  private void scheduleProbe(int shardId, Set<KafkaConnection> connections) {
    context.getEventLoop().schedule(PROBE_INTERVAL_NANOS, () -> probeShard(shardId, connections));
  }

  private void probeShard(int shardId, Set<KafkaConnection> connections) {
    var request = ListTopics.newBuilder().setShardId(shardId).setLimit(1);
    context
        .getMetadata()
        .submitOperation(
            Operation.newBuilder().setListTopics(request).build(),
            ShardMonitor.LOOKUP_TIMEOUT_NANOS,
            result -> {
              if (result.isFailure() && !connections.isEmpty()) {
                scheduleProbe(shardId, connections);
              } else {
                connectionsByShardId.remove(shardId);
                connections.forEach(KafkaConnection::close);
              }
            });
  }
}
