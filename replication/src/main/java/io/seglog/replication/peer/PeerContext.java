package io.seglog.replication.peer;

import io.seglog.replication.DataLoopContext;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.EventLoop;
import java.util.concurrent.atomic.LongAdder;

/** The collaborators that the leaders, followers and recoveries of one data loop share. */
public record PeerContext(
    DataLoopContext loop,
    Ticker ticker,
    Timeouts timeouts,
    PeerHealth health,
    PeerRequests requests) {
  private static final int CLUSTER_SHARD_WINDOW_SIZE = 4096;

  /** Applies in a large cluster, whose shard count grows with its broker count. */
  private static final int MIN_SHARD_WINDOW_SIZE = 24;

  public static PeerContext create(DataLoopContext loop) {
    long failureTimeoutNanos = loop.settings().getValue(ReplicationSettings.FAILURE_TIMEOUT);
    return new PeerContext(
        loop,
        new Ticker(loop.environment().eventLoop()),
        new Timeouts(Ticker.convertToTicks(failureTimeoutNanos)),
        new PeerHealth(loop.membership(), loop.environment().clock()),
        new PeerRequests(loop));
  }

  public EventLoop getEventLoop() {
    return loop.environment().eventLoop();
  }

  /**
   * Returns how many shard operations for which no client waits this loop may have running. More
   * would queue at the shards, where they would time out and delay the urgent ones.
   */
  public int computeShardWindowSize() {
    return Math.max(
        MIN_SHARD_WINDOW_SIZE, CLUSTER_SHARD_WINDOW_SIZE / loop.membership().listMembers().size());
  }

  public boolean isLocalBroker(int brokerId) {
    return brokerId == loop.identity().getBrokerId();
  }

  /** Returns whether batches that are added to the local store are expected to become durable. */
  public boolean isStoreWritable() {
    return loop.store().getHealth().acceptsBatches();
  }

  public LongAdder registerCounter(String name, String help) {
    return loop.environment().metrics().registerCounter(name, help);
  }
}
