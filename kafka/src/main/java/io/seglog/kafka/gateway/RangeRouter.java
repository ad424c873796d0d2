package io.seglog.kafka.gateway;

import io.seglog.membership.Member;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.LruCache;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaders of one loop's ranges. A route is a hint that its leader validates, so it is
 * used until an attempt fails, and also afterwards while the range's shard does not answer.
 */
public final class RangeRouter {
  private static final int BYTES_PER_ROUTE = 256;

  /** {@code hasFailed} is set if the last attempt with the route has failed. */
  private record Entry(Route route, boolean hasFailed) {}

  private final IntFunction<@Nullable Member> memberFinder;
  private final BiConsumer<RangeId, Consumer<Result<Route>>> routeLoader;
  private final LruCache<RangeId, Entry> entriesByRange;

  RangeRouter(
      Environment environment,
      IntFunction<@Nullable Member> memberFinder,
      long maxSizeBytes,
      BiConsumer<RangeId, Consumer<Result<Route>>> routeLoader) {
    this.memberFinder = memberFinder;
    this.routeLoader = routeLoader;
    entriesByRange = new LruCache<>(environment, maxSizeBytes, _ -> BYTES_PER_ROUTE);
  }

  /** Records {@code describedRoute} if it is the newest known route, and returns that. */
  public @Nullable Route selectRoute(RangeId rangeId, @Nullable Route describedRoute) {
    Entry entry = entriesByRange.findValue(rangeId);
    if (describedRoute != null
        && (entry == null || describedRoute.getEpoch() > entry.route().getEpoch())) {
      recordRoute(rangeId, describedRoute);
      return describedRoute;
    }
    return entry == null ? null : entry.route();
  }

  /** Records the route that a leader has confirmed, or that a refusal has named. */
  public void recordRoute(RangeId rangeId, Route route) {
    entriesByRange.putValue(rangeId, new Entry(route, false));
  }

  /** Returns the last known route, unless it has failed or its leader is not alive. */
  private @Nullable Route findCachedRoute(RangeId rangeId) {
    Entry entry = entriesByRange.findValue(rangeId);
    Member leader = entry == null ? null : memberFinder.apply(entry.route().getLeaderId());
    return entry != null
            && !entry.hasFailed()
            && leader != null
            && leader.liveness() == Liveness.ALIVE
        ? entry.route()
        : null;
  }

  /** Reports the route to try next, possibly inline. Its leader may be this broker. */
  void findRoute(RangeId rangeId, Consumer<Result<Route>> callback) {
    Route cachedRoute = findCachedRoute(rangeId);
    if (cachedRoute != null) {
      callback.accept(Result.ofValue(cachedRoute));
      return;
    }
    routeLoader.accept(
        rangeId,
        result -> {
          Entry entry = entriesByRange.findValue(rangeId);
          Result<Route> route =
              entry != null && !supersedesRoute(result, entry.route())
                  ? Result.ofValue(entry.route())
                  : result;
          if (route.isSuccess()) {
            recordRoute(rangeId, route.getValue());
          } else {
            entriesByRange.removeValue(rangeId);
          }
          callback.accept(route);
        });
  }

  /** A load that the shard does not answer in time may report an outdated route. */
  private static boolean supersedesRoute(Result<Route> loaded, Route knownRoute) {
    return loaded.isSuccess()
        ? loaded.getValue().getEpoch() >= knownRoute.getEpoch()
        : !Failures.isRetryable(loaded.getFailure());
  }

  /**
   * Records the failure of an attempt with {@code route}. Returns whether a newer route is known,
   * with which the next attempt need not wait.
   */
  boolean recordFailure(RangeId rangeId, Route route, Failure failure) {
    Entry entry = entriesByRange.findValue(rangeId);
    if (entry == null || entry.route().getEpoch() <= route.getEpoch()) {
      entry = new Entry(route, true);
    }
    if (failure.hasRoute() && failure.getRoute().getEpoch() > entry.route().getEpoch()) {
      entry = new Entry(failure.getRoute(), false);
    }
    entriesByRange.putValue(rangeId, entry);
    return !entry.hasFailed();
  }

  /**
   * Runs {@code attempt} with the route of the range, and again with each newer one if it fails.
   */
  <T> void followRoutes(
      RangeId rangeId,
      BiConsumer<Route, Consumer<Result<T>>> attempt,
      Consumer<Result<T>> callback) {
    findRoute(
        rangeId,
        Result.forwardFailure(
            callback,
            route ->
                attempt.accept(
                    route,
                    result -> {
                      if (result.isFailure()
                          && Failures.isRetryable(result.getFailure())
                          && recordFailure(rangeId, route, result.getFailure())
                          && findCachedRoute(rangeId) != null) {
                        followRoutes(rangeId, attempt, callback);
                      } else {
                        callback.accept(result);
                      }
                    })));
  }

  /** Returns the broker with {@code brokerId}, or fails if no attempt could reach it. */
  Result<Member> findLiveBroker(int brokerId) {
    Member member = memberFinder.apply(brokerId);
    return member == null || member.isDead()
        ? Result.ofFailure(ErrorCode.UNREACHABLE, "brokerId=" + brokerId + " is not live")
        : Result.ofValue(member);
  }
}
