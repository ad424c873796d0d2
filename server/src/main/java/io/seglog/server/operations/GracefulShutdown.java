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

  private final Broker broker;
  private final Runnable callback;
  private int lowestReplicaCount = Integer.MAX_VALUE;
  private int pollsWithoutProgress;

  private GracefulShutdown(Broker broker, Runnable callback) {
    this.broker = broker;
    this.callback = callback;
  }

  /** Runs {@code callback} when the process can exit. A hung disk delays it indefinitely. */
  public static void stopBroker(Broker broker, Runnable callback) {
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
    pollsWithoutProgress = replicaCount < lowestReplicaCount ? 0 : pollsWithoutProgress + 1;
    lowestReplicaCount = Math.min(lowestReplicaCount, replicaCount);
    if (!isDrained && pollsWithoutProgress < MAX_POLLS_WITHOUT_PROGRESS) {
      schedulePoll();
      return;
    }
    LOG.info("stopping with activeReplicaCount={}", replicaCount);
    broker
        .controlLoop()
        .groups()
        .getHandover()
        .awaitCompletion(() -> broker.kafkaListener().drainConnections(this::closeStores));
  }

  private void closeStores() {
    broker.<Result<Empty>>queryDataLoops(
        (loop, done) -> loop.context().store().close(() -> done.accept(Result.DONE)),
        _ -> callback.run());
  }
}
