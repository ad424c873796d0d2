package io.seglog.replication.leader;

import io.seglog.replication.DataLoopContext;
import io.seglog.replication.follower.FollowerReplicas;
import io.seglog.replication.peer.PeerContext;
import io.seglog.replication.recovery.Recoveries;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.limits.Backoff;

/** The collaborators that the led ranges of one data loop share. */
record LeaderContext(
    PeerContext peers,
    LeaderTable table,
    FollowerReplicas followers,
    Recoveries recoveries,
    WritePipeline pipeline,
    AppendAdmission admission,
    SuccessorPlanner planner,
    ShardCalls shard,
    SealWindow sealWindow,
    LeaderCounters counters,
    ProducerExpiry producerExpiry) {

  DataLoopContext getLoop() {
    return peers.loop();
  }

  long getTick() {
    return peers.ticker().getTick();
  }

  int getSeconds() {
    return peers.ticker().getSeconds();
  }

  long getNanoTime() {
    return getLoop().environment().clock().getNanoTime();
  }

  /** Runs {@code task} after the delay that follows {@code retryCount} earlier retries. */
  Cancellable scheduleRetry(int retryCount, Runnable task) {
    long delayNanos =
        Backoff.ofMillis(20, 2000).computeDelayNanos(retryCount, getLoop().environment().random());
    return peers.getEventLoop().schedule(delayNanos, task);
  }
}
