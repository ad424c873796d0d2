/**
 * Rewrites the sealed segments of compacted topics on the order of their shard. Confined to one
 * data loop, except that records are processed on the broker's one compaction thread.
 */
package io.seglog.replication.compaction;
