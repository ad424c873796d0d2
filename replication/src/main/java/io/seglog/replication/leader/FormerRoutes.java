package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the ranges that one data loop has most recently stopped leading or following went.
 * Producers learn of a move only with their next append, which would otherwise wait for a shard
 * that elects a leader or has a backlog. A route may be outdated, so it only answers requests while
 * the shard's own answer is late.
 */
final class FormerRoutes {
  /** About 400 KiB of heap. */
  private static final int MAX_ROUTE_COUNT = 2048;

  private final SequencedMap<RangeId, Route> routesByRange = new LinkedHashMap<>();

  void addRoute(RangeId rangeId, Route route) {
    routesByRange.putLast(rangeId, route);
    if (routesByRange.size() > MAX_ROUTE_COUNT) {
      routesByRange.pollFirstEntry();
    }
  }

  void removeRoute(RangeId rangeId) {
    routesByRange.remove(rangeId);
  }

  @Nullable Route findRoute(RangeId rangeId) {
    return routesByRange.get(rangeId);
  }
}
