package io.seglog.kafka.produce;

import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import org.jspecify.annotations.Nullable;

/** The broker to which a {@link RetryQueue} sends its next batches. */
final class ForwardTarget {
  private final int localId;

  /** Null for this broker, which learns the leader from the shard or recovers the range. */
  private @Nullable Route route;

  private int greatestEpoch;
  private boolean advanced;

  ForwardTarget(int localId, @Nullable Route initialRoute) {
    this.localId = localId;
    route = initialRoute;
    greatestEpoch = initialRoute == null ? -1 : initialRoute.getEpoch();
  }

  /** Returns null if the target is this broker. */
  @Nullable Route findRemoteRoute() {
    return route == null || route.getLeaderId() == localId ? null : route;
  }

  /** Returns whether a refusal has named a newer route since {@link #startRound}. */
  boolean hasAdvanced() {
    return advanced;
  }

  void startRound() {
    advanced = false;
  }

  /** {@code isLocal} is set if this broker refused the batch. */
  void recordRefusal(Failure failure, boolean isLocal) {
    Route hint = failure.hasRoute() ? failure.getRoute() : null;
    if (hint != null && hint.getEpoch() > greatestEpoch) {
      greatestEpoch = hint.getEpoch();
      route = hint;
      advanced = true;
    } else if (!advanced) {
      route = isLocal ? hint : null;
    }
  }

  /** Takes the route that the replicas of an unavailable shard know, unless it is outdated. */
  void recordOutageRoute(Route hint) {
    if (hint.getEpoch() >= greatestEpoch) {
      greatestEpoch = hint.getEpoch();
      route = hint;
      advanced = true;
    }
  }
}
