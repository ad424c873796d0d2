package io.seglog.metadata.hosting;

import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.metadata.hosting.store.RaftStore;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.raft.RaftOptions;
import io.seglog.runtime.Environment;
import java.util.concurrent.Executor;

/** What the shard replicas of one broker share. */
record HostingContext(
    Environment environment,
    MemberId localId,
    RaftOptions options,
    RaftStore store,
    Executor snapshotWorker,
    PeerTransport transport,
    Membership membership,
    ShardMap shardMap,
    HostingMetrics metrics,
    ChildFounder childFounder) {}
