package io.seglog.client.common;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.FindOffsetRequest;
import io.seglog.protocol.message.FindOffsetResponse;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides where and when to send the next request for one range.
 *
 * <p>If the leader is unavailable, the follower that recovers first is asked: it waits for the
 * recovery, then serves or redirects. The topic is looked up only when that makes no progress.
 */
public final class RangeRoute {
  private static final Backoff BACKOFF = Backoff.ofMillis(20, 1000);

  /** Each delay is used this often, so that a retry overshoots an outage by only a fraction. */
  private static final int RETRIES_PER_DOUBLING = 3;

  private static final int FAILURE_COUNT_BEFORE_REPORT = 2;
  private static final int FAILURE_COUNT_BEFORE_LOOKUP = 6;

  private final ClientContext context;
  private final TopicRoutes topic;
  private final RangeId rangeId;
  private final List<Retry> retries = new ArrayList<>(0);
  private Route route;
  private int epoch;
  private int failureCount;

  /** How many followers were passed over, because requests failed, since the route changed. */
  private int skippedFollowerCount;

  /**
   * A leader that is cut off from its cluster refuses, so one retry asks a follower for the
   * successor.
   */
  private boolean leaderRefused;

  private boolean followerAsked;

  /** When the route was last learned, or checked with a follower. */
  private long checkedNanos;

  private boolean deleted;
  private boolean verifyingLeader;

  RangeRoute(ClientContext context, TopicRoutes topic, RangeId rangeId, Route route) {
    this.context = context;
    this.topic = topic;
    this.rangeId = rangeId;
    this.route = route;
    epoch = route.getEpoch();
    checkedNanos = getNanoTime();
  }

  public RangeId getRangeId() {
    return rangeId;
  }

  public int getLeaderId() {
    return route.getLeaderId();
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the topic's {@code max.message.bytes} as of its last lookup, or 0 if it is absent. */
  public int getMaxBatchBytes() {
    return topic.getMaxBatchBytes();
  }

  /** Returns whether a lookup has shown that the range's topic is deleted. */
  public boolean isDeleted() {
    return deleted;
  }

  /** Adopts {@code newRoute} unless it is older. A newer one ends the delay of pending retries. */
  public void updateRoute(Route newRoute) {
    if (newRoute.getEpoch() > epoch) {
      failureCount = 0;
      skippedFollowerCount = 0;
      followerAsked = false;
      leaderRefused = false;
      retries.forEach(retry -> retry.restartTimer(0));
    }
    if (newRoute.getEpoch() >= epoch) {
      route = newRoute;
      epoch = newRoute.getEpoch();
      checkedNanos = getNanoTime();
    }
  }

  /** Returns the link to ask, or null; {@link #createUnroutableFailure} then says why. */
  public <L extends BrokerLink> @Nullable L selectLink(LinkPool<L> links) {
    if (deleted) {
      return null;
    }
    L leaderLink = findLink(links, route.getLeaderId());
    L availableLeaderLink = leaderLink != null && leaderLink.checkAvailable() ? leaderLink : null;
    boolean followsRefusal = leaderRefused && availableLeaderLink != null;
    leaderRefused = false;
    boolean followsReturn = availableLeaderLink != null && predatesReturn(availableLeaderLink);
    if (followsReturn) {
      checkedNanos = getNanoTime();
    }
    if (availableLeaderLink != null && !followsRefusal && !followsReturn) {
      availableLeaderLink.markServingOtherRange();
      if (availableLeaderLink.isUnconfirmedSinceIdleTimeout()) {
        verifyLeader(availableLeaderLink);
      }
      return availableLeaderLink;
    }
    L link = null;
    int followerCount = route.getFollowerIdsCount();
    for (int i = 0; link == null && i < followerCount; i++) {
      int followerIndex =
          Math.floorMod(
              rangeId.getRecovererIndex(followerCount) + skippedFollowerCount + i, followerCount);
      link = findAvailableLink(links, route.getFollowerIds(followerIndex));
      // The leader also refuses when its followers have failed, and then recovers sooner.
      if (link != null && followsRefusal && !link.checkRecentPing()) {
        link = null;
      }
    }
    followerAsked |= followsRefusal && link != null;
    if (availableLeaderLink != null) {
      L selectedLink = link == null ? availableLeaderLink : link;
      selectedLink.markServingOtherRange();
      return selectedLink;
    }
    if (link != null && leaderLink != null) {
      link.substituteFor(leaderLink);
    }
    // The first retries give a leader that has only dropped a connection time to answer a probe.
    if (link == null && failureCount >= FAILURE_COUNT_BEFORE_REPORT) {
      topic.reportUnreachableLeader(route.getLeaderId());
      topic.requestLookup();
    }
    return link;
  }

  /**
   * Returns whether the broker of {@code link} has returned from an outage since this route was
   * learned. A follower has probably taken over, and a returned leader needs seconds to find out.
   */
  public boolean predatesReturn(BrokerLink link) {
    return link.hasReturnedSince(checkedNanos);
  }

  /** Returns the link to this range's data loop on a broker, if it is known and available. */
  public <L extends BrokerLink> @Nullable L findAvailableLink(LinkPool<L> links, int brokerId) {
    L link = findLink(links, brokerId);
    return link != null && link.checkAvailable() ? link : null;
  }

  private <L extends BrokerLink> @Nullable L findLink(LinkPool<L> links, int brokerId) {
    BrokerInfo broker = context.getBrokers().findBroker(brokerId);
    return broker == null ? null : links.getLink(Endpoint.ofRange(broker, rangeId));
  }

  /**
   * Returns the leader or else a follower in the client's data center, or null if there is none.
   */
  public @Nullable Integer findLocalReplicaId() {
    for (int index = -1; index < route.getFollowerIdsCount() && !deleted; index++) {
      int brokerId = index < 0 ? route.getLeaderId() : route.getFollowerIds(index);
      if (context.isInLocalDatacenter(brokerId)) {
        return brokerId;
      }
    }
    return null;
  }

  public Failure createUnroutableFailure() {
    return deleted
        ? Failures.create(
            ErrorCode.UNKNOWN_TOPIC, "topicId=" + rangeId.getTopicId() + " was deleted")
        : Failures.create(
            ErrorCode.UNREACHABLE,
            "leaderId=%d and followerIds=%s are unreachable"
                .formatted(route.getLeaderId(), route.getFollowerIdsList()));
  }

  /** Makes one attempt at a {@code FindOffsetRequest}. {@code callback} may run inline. */
  public void findOffset(
      long timestamp,
      Isolation isolation,
      long timeoutNanos,
      Consumer<Result<FindOffsetResponse>> callback) {
    BrokerLink link = selectLink(context.getCallLinks());
    if (link == null) {
      callback.accept(Result.ofFailure(createUnroutableFailure()));
      return;
    }
    var request =
        FindOffsetRequest.newBuilder()
            .setRange(rangeId.toKey())
            .setTimestamp(timestamp)
            .setReadCommitted(isolation == Isolation.READ_COMMITTED)
            .build();
    link.call(
        ClientMethods.FIND_OFFSET, request, timeoutNanos, (result, _) -> callback.accept(result));
  }

  public void recordSuccess() {
    followerAsked = false;
    leaderRefused = false;
    failureCount = 0;
  }

  /** Learns from {@code failure}, and runs {@code task} when the next attempt is due. */
  public Cancellable scheduleRetry(Failure failure, Runnable task) {
    long delayNanos = 0;
    if (failure.hasRoute() && failure.getRoute().getEpoch() > epoch) {
      updateRoute(failure.getRoute());
    } else {
      if (++failureCount > 1 || failure.getRetryDelayMillis() > 0) {
        delayNanos =
            BACKOFF.computeDelayNanos(
                failureCount / RETRIES_PER_DOUBLING, failure, context.getEnvironment().random());
      }
      boolean refused =
          failure.getCode() == ErrorCode.RANGE_UNAVAILABLE
              || failure.getCode() == ErrorCode.SHARD_UNAVAILABLE;
      leaderRefused = refused && !followerAsked;
      if (isLookupNeeded(failure)) {
        skippedFollowerCount++;
        topic.requestLookup();
      }
    }
    var retry = new Retry(task);
    retries.add(retry);
    retry.restartTimer(delayNanos);
    return retry;
  }

  void markDeleted() {
    deleted = true;
  }

  /**
   * A broker that was removed while this client had no connection to it sends no redirect. The
   * lookup runs beside the request, and ends the wait for a host that may be gone.
   */
  private void verifyLeader(BrokerLink leaderLink) {
    if (verifyingLeader) {
      return;
    }
    verifyingLeader = true;
    int leaderId = route.getLeaderId();
    topic.lookUpTopic(_ -> {
      verifyingLeader = false;
      if (route.getLeaderId() != leaderId && leaderLink.isUnconfirmedSinceIdleTimeout()) {
        leaderLink.disconnect();
      }
    });
  }

  private long getNanoTime() {
    return context.getEnvironment().clock().getNanoTime();
  }

  private boolean isLookupNeeded(Failure failure) {
    return switch (failure.getCode()) {
      case OVERLOADED -> false;
      // The broker may be cut off from its cluster, and may have been replaced.
      case RANGE_UNAVAILABLE, SHARD_UNAVAILABLE -> true;
      case NOT_LEADER -> !failure.hasRoute() || failureCount >= FAILURE_COUNT_BEFORE_LOOKUP;
      default -> failureCount >= FAILURE_COUNT_BEFORE_LOOKUP;
    };
  }

  private final class Retry implements Cancellable {
    private final Runnable task;
    private Cancellable timer = Cancellable.NONE;

    Retry(Runnable task) {
      this.task = task;
    }

    void restartTimer(long delayNanos) {
      timer.cancel();
      timer =
          context
              .getEnvironment()
              .eventLoop()
              .schedule(
                  delayNanos,
                  () -> {
                    retries.remove(this);
                    task.run();
                  });
    }

    @Override
    public void cancel() {
      timer.cancel();
      retries.remove(this);
    }
  }
}
