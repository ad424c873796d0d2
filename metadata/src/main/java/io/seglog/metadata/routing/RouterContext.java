package io.seglog.metadata.routing;

import io.seglog.membership.Membership;
import io.seglog.membership.ShardMap;
import io.seglog.runtime.rpc.RpcNode;

/** What the {@link ShardClient}s of one broker share. */
record RouterContext(
    RpcNode rpc,
    Membership membership,
    ShardMap shardMap,
    ProbeLimiter probeLimiter,
    RelaySelector relaySelector,
    RelayMonitor relayMonitor,
    SharedTicker ticker,
    long maxQueueBytes) {}
