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
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Closes a connection of one loop once a shard that its last listing lacked is available. A Java
 * consumer then refreshes its metadata. Otherwise, its pattern would match that shard's topics only
 * after {@code metadata.max.age.ms}.
 */
final class IncompleteListings {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * An admin client repeats these after a disconnect, and then gets an error for its own change. A
   * consumer never sends them on a connection that lists topics.
   */
  private static final List<ApiKeys> ADMIN_CHANGE_APIS =
      List.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.LEAVE_GROUP);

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
                connections.stream()
                    .filter(
                        connection -> ADMIN_CHANGE_APIS.stream().noneMatch(connection::hasUsedApi))
                    .forEach(KafkaConnection::close);
              }
            });
  }
}
