package io.seglog.runtime.memory;

import io.seglog.runtime.config.HeapEstimates;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a {@link MemoryTree}. Every structure that grows with what clients do belongs to
 * one. Its sources and its gauge count units, which are bytes unless a unit size is given.
 */
public enum MemoryKind {
  HEAP(null, "accounted_heap_bytes", "Estimated heap of everything that the broker accounts for."),

  STATE(HEAP, "state_bytes", "Estimated heap that counts toward state.bytes."),

  /** Only retention, a trim or a delete frees it, and each new segment adds to it. */
  DURABLE_STATE(
      STATE,
      "durable_state_bytes",
      "Estimated heap of the stored replicas and the shards, with their logs and reserves."),
  STORED_SEGMENTS(
      DURABLE_STATE,
      "storage_state_bytes",
      "Estimated heap of the stored replicas, their spans and the data files."),
  CHECKPOINT_RESERVE(
      DURABLE_STATE,
      "storage_checkpoint_reserve_bytes",
      "Heap reserved for the next checkpoint of the changed replicas."),
  SHARD_STATE(DURABLE_STATE, "shard_state_bytes", "Estimated heap of the hosted shards."),
  SHARD_LOGS(DURABLE_STATE, "shard_log_bytes", "Estimated heap of the Raft logs."),
  SNAPSHOT_RESERVE(
      DURABLE_STATE,
      "shard_snapshot_reserve_bytes",
      "Heap reserved for a snapshot of the largest hosted shard."),

  LED_RANGES(
      STATE,
      "replication_loaded_ranges",
      "Ranges that this broker leads, loads or recovers.",
      HeapEstimates.LOADED_RANGE_BYTES),
  LED_PRODUCERS(
      STATE,
      "replication_led_producer_bytes",
      "Heap of the producer state of the active segments that this broker leads."),
  /** All led segments can await their seals at once, each with an encoded copy of its table. */
  SEAL_RESERVE(
      STATE,
      "replication_producers",
      "Pairs of producer and active segment that this broker leads.",
      HeapEstimates.ENCODED_PRODUCER_BYTES),
  OPEN_TRANSACTIONS(
      STATE,
      "replication_open_transaction_bytes",
      "Estimated heap with which this broker awaits the outcomes of its ranges' transactions."),
  FOLLOWED_SEGMENTS(
      STATE,
      "replication_followed_segments",
      "Active segments that this broker follows.",
      HeapEstimates.FOLLOWED_SEGMENT_BYTES),
  FOLLOWED_PRODUCERS(
      STATE,
      "replication_followed_producer_bytes",
      "Heap of the producer state of the active segments that this broker follows."),
  SEGMENT_FENCES(
      STATE,
      "replication_fenced_ranges",
      "Ranges with a segment that was fenced here while it was not open. A restart frees them.",
      HeapEstimates.SEGMENT_FENCE_BYTES),
  CONNECTIONS(
      STATE,
      "client_connections",
      "Client connections of both protocols.",
      HeapEstimates.CONNECTION_BYTES),
  SUBSCRIPTIONS(
      STATE,
      "native_subscriptions",
      "Subscriptions of native consumers.",
      HeapEstimates.SUBSCRIPTION_BYTES),
  GATEWAY_WATCHES(
      STATE,
      "kafka_gateway_watches",
      "Ranges that other brokers read for their Kafka consumers.",
      HeapEstimates.FETCHED_PARTITION_BYTES),
  FETCH_SESSIONS(
      STATE,
      "kafka_fetched_partitions",
      "Partitions in the fetch sessions of Kafka consumers.",
      HeapEstimates.FETCHED_PARTITION_BYTES),
  ACCESS_POLICY(
      STATE, "access_policy_bytes", "Estimated heap of the stored users, rules and quotas."),
  GROUPS(STATE, "group_memory_bytes", "Estimated heap of the coordinated groups."),

  REQUESTS(
      HEAP, "request_memory_bytes", "Estimated memory that counts toward request.memory.bytes."),

  HISTORIES(HEAP, "history_memory_bytes", "Heap of the shards' records of past topic changes."),

  CACHES(HEAP, "cache_memory_bytes", "Estimated heap of the caches that yield to state."),

  COMPACTION(
      HEAP, "compaction_index_bytes", "Heap of the key index of the running compaction pass.");

  final @Nullable MemoryKind parent;
  final String gaugeName;
  final String gaugeHelp;
  final int unitBytes;

  MemoryKind(@Nullable MemoryKind parent, String gaugeName, String gaugeHelp) {
    this(parent, gaugeName, gaugeHelp, 1);
  }

  MemoryKind(@Nullable MemoryKind parent, String gaugeName, String gaugeHelp, int unitBytes) {
    this.parent = parent;
    this.gaugeName = gaugeName;
    this.gaugeHelp = gaugeHelp;
    this.unitBytes = unitBytes;
  }
}
