package io.seglog.replication.peer;

import io.seglog.membership.MemberViews;
import io.seglog.replication.BackgroundBudget;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.ReplicationSettings;
import io.seglog.replication.fairness.BrokerTenants;
import io.seglog.replication.fairness.SharingDetector;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.DecayingCounter;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** The collaborators that the leaders, followers and recoveries of one data loop share. */
public record PeerContext(
    DataLoopContext loop,
    Ticker ticker,
    Timeouts timeouts,
    PeerHealth health,
    PeerRequests requests,
    BackgroundBudget budget,
    SharingDetector sharing,
    DecayingCounter recentSeals,
    TopicLog topicLog) {
  private static final int CLUSTER_SHARD_WINDOW_SIZE = 16_384;
  private static final int WORKERS_PER_FAILED_BROKER = 4;

  /** An urgent operation that starts later waits behind at most this many. */
  private static final int MAX_SHARD_WINDOW_SIZE = 128;

  /** Applies until shards answer, and when a large cluster loses a data center. */
  private static final int MIN_SHARD_WINDOW_SIZE = 24;

  /** A window of as many operations as were recently answered keeps each near this latency. */
  private static final Duration SEAL_HALF_LIFE = Duration.ofMillis(300);

  public static PeerContext create(
      DataLoopContext loop, BrokerTenants brokerTenants, TopicLog topicLog) {
    long failureTimeoutNanos = loop.settings().getValue(ReplicationSettings.FAILURE_TIMEOUT);
    return new PeerContext(
        loop,
        new Ticker(loop.environment().eventLoop(), loop.environment().clock()),
        new Timeouts(Ticker.convertToTicks(failureTimeoutNanos)),
        new PeerHealth(loop.membership(), loop.environment().clock()),
        new PeerRequests(loop),
        new BackgroundBudget(
            loop.environment().eventLoop(),
            loop.environment().clock(),
            loop.environment().eventLoop()::getLoad),
        new SharingDetector(loop.environment().clock(), brokerTenants),
        new DecayingCounter(loop.environment().clock(), SEAL_HALF_LIFE),
        topicLog);
  }

  public EventLoop getEventLoop() {
    return loop.environment().eventLoop();
  }

  /**
   * Returns how many shard operations for which no client waits this loop may have running. More
   * would queue at the shards, where they would time out and delay the urgent ones.
   */
  public int computeShardWindowSize() {
    int memberCount = loop.membership().getMemberCount();
    int failedCount = memberCount - loop.membership().getView(MemberViews.UNSUSPECTED).size();
    // A leader has one pair of followers, so only a few brokers have work after each failure.
    long workerCount = Math.clamp((long) WORKERS_PER_FAILED_BROKER * failedCount, 1, memberCount);
    return Math.clamp(
        Math.min(CLUSTER_SHARD_WINDOW_SIZE / workerCount, (long) recentSeals.getCount()),
        MIN_SHARD_WINDOW_SIZE,
        MAX_SHARD_WINDOW_SIZE);
  }

  public boolean isLocalBroker(int brokerId) {
    return brokerId == loop.identity().getBrokerId();
  }

  /** Returns whether batches that are added to the local store are expected to become durable. */
  public boolean isStoreWritable() {
    return loop.store().getHealth().acceptsBatches();
  }

  /** As {@link #isStoreWritable}, for markers, which may use the store's reserve. */
  public boolean isStoreWritableForMarkers() {
    return loop.store().acceptsRecoveredBatches();
  }

  public LongAdder registerCounter(String name, String help) {
    return loop.environment().metrics().registerCounter(name, help);
  }
}
