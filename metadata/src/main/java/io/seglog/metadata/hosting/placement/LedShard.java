package io.seglog.metadata.hosting.placement;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.raft.Leader;

/** A shard that the local broker leads now, with its newest configuration. */
public record LedShard(int shardId, Configuration configuration, Leader leader) {}
