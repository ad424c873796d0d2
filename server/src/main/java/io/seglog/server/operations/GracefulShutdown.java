package io.seglog.server.operations;

import io.seglog.membership.Membership;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.server.Broker;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the broker's shard leadership, active segments and groups to other brokers, then closes its
 * stores.
 */
public final class GracefulShutdown {
  private static final Logger LOG = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** No progress for this many polls means that no other broker can take the rest. */
  private static final int MAX_POLLS_WITHOUT_PROGRESS = 25;

  /**
   * Progress is a fall of the replica count by this fraction. A slower fall, as from age limits in
   * a full cluster, would take over a minute.
   */
  private static final int MIN_PROGRESS_DIVISOR = 32;

  /** No acknowledged write depends on closing, so a hung or full disk need not delay the exit. */
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Broker broker;
  private final Runnable callback;
  private final PeerDrainBarrier peerDrainBarrier;
  private int lowestReplicaCount = Integer.MAX_VALUE;
  private int pollsWithoutProgress;
  private boolean finished;

  private GracefulShutdown(Broker broker, Runnable callback) {
    this.broker = broker;
    this.callback = callback;
    peerDrainBarrier = new PeerDrainBarrier(broker.controlLoop());
  }

  /** Runs {@code callback} when the process can exit. */
  public static void stopBroker(Broker broker, Runnable callback) {
    broker.kafkaListener().markDrainPending();
    Membership membership = broker.controlLoop().membership();
    if (membership.getLocalMember().state() == BrokerState.ACTIVE) {
      membership.setLocalState(BrokerState.STOPPING);
    }
    var shutdown = new GracefulShutdown(broker, callback);
    broker.controlLoop().shardHost().handOverLeadership(_ -> shutdown.schedulePoll());
  }

  private void schedulePoll() {
    broker
        .getEventLoop()
        .schedule(
            POLL_INTERVAL_NANOS, () -> LoopStatus.collectStatuses(broker, this::checkProgress));
  }

  private void checkProgress(List<LoopStatus> statuses) {
    int replicaCount = LoopStatus.sumActiveReplicas(statuses);
    // The second poll at zero gives clients time to receive their redirects.
    boolean isDrained = replicaCount == 0 && lowestReplicaCount == 0;
    if (replicaCount < lowestReplicaCount - lowestReplicaCount / MIN_PROGRESS_DIVISOR) {
      pollsWithoutProgress = 0;
      lowestReplicaCount = replicaCount;
    } else {
      pollsWithoutProgress++;
    }
    if (!isDrained && pollsWithoutProgress < MAX_POLLS_WITHOUT_PROGRESS) {
      schedulePoll();
      return;
    }
    LOG.info("stopping with activeReplicaCount={}", replicaCount);
    broker.controlLoop().groups().getMover().awaitCompletion(this::drainProducers);
  }

  private void drainProducers() {
    broker.kafkaListener().drainConnections(() -> peerDrainBarrier.awaitPeers(this::closeStores));
  }

  private void closeStores() {
    broker.getEventLoop().schedule(CLOSE_TIMEOUT_NANOS, this::finishShutdown);
    broker.<Result<Empty>>queryDataLoops(
        (loop, done) -> loop.context().store().close(() -> done.accept(Result.DONE)),
        _ -> finishShutdown());
  }

  private void finishShutdown() {
    if (!finished) {
      finished = true;
      callback.run();
    }
  }
}
