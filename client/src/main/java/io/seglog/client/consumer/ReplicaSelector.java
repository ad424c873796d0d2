package io.seglog.client.consumer;

import io.seglog.client.common.RangeRoute;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for the subscriptions of one assignment: the replica in the client's data
 * center, or else the leader. After a failure, the local replica is tried again with a backoff.
 */
final class ReplicaSelector {
  private static final Backoff RETRY_BACKOFF = Backoff.ofMillis(100, 5000);

  private final ConsumerContext context;
  private final Runnable retryListener;
  private @Nullable Cancellable retryTimer;
  private int failureCount;
  private boolean selectedLocal;

  /** {@code retryListener} runs when a backoff ends. */
  ReplicaSelector(ConsumerContext context, Runnable retryListener) {
    this.context = context;
    this.retryListener = retryListener;
  }

  /** Returns null if no replica is reachable. */
  @Nullable SubscriptionLink selectLink(RangeRoute route) {
    SubscriptionLink localLink = findLocalLink(route);
    selectedLocal = localLink != null;
    return selectedLocal ? localLink : route.selectLink(context.links());
  }

  /** Returns whether the last selected link is remote, and a local one would be selected now. */
  boolean shouldMove(RangeRoute route) {
    return !selectedLocal && findLocalLink(route) != null;
  }

  /** Records that the last selected link has delivered records. */
  void recordDelivery() {
    if (selectedLocal) {
      failureCount = 0;
    }
  }

  /**
   * Records the failure of the last selected link, and returns whether that starts a backoff. A
   * newer route is no reason for one.
   */
  boolean recordFailure(Failure failure, int subscribedEpoch) {
    boolean backsOff = selectedLocal && failure.getRoute().getEpoch() <= subscribedEpoch;
    if (backsOff) {
      startBackoff();
    }
    return backsOff;
  }

  void close() {
    if (retryTimer != null) {
      retryTimer.cancel();
    }
  }

  private @Nullable SubscriptionLink findLocalLink(RangeRoute route) {
    Integer brokerId = retryTimer == null ? route.findLocalReplicaId() : null;
    if (brokerId == null) {
      return null;
    }
    SubscriptionLink link = route.findAvailableLink(context.links(), brokerId);
    if (link == null) {
      startBackoff();
    }
    return link;
  }

  private void startBackoff() {
    Environment environment = context.client().getEnvironment();
    retryTimer =
        environment
            .eventLoop()
            .schedule(
                RETRY_BACKOFF.computeDelayNanos(failureCount++, environment.random()),
                () -> {
                  retryTimer = null;
                  retryListener.run();
                });
  }
}
