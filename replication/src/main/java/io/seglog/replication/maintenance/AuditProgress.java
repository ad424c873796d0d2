package io.seglog.replication.maintenance;

import java.util.Set;

/**
 * The progress of a process's first {@link InventoryAudit}. Until it covers a shard, that shard may
 * list replicas as complete that a restored or damaged disk lacks.
 *
 * @param shardIds the covered shards, unless the audit is {@code complete}
 * @param coversAvailableShards every other shard has repeatedly failed to answer
 */
public record AuditProgress(
    boolean complete, boolean coversAvailableShards, Set<Integer> shardIds) {
  static final AuditProgress NONE = new AuditProgress(false, false, Set.of());
  static final AuditProgress COMPLETE = new AuditProgress(true, true, Set.of());
}
