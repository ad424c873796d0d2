package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the ranges that one data loop has most recently stopped leading or following went.
 * Producers learn of a move only with their next append, which would otherwise wait for a shard
 * that elects a leader or has a backlog. A route may be outdated, so it answers a few readers, and
 * otherwise only while the shard's own answer is late.
 */
final class FormerRoutes {
  /** About 400 KiB of heap. */
  private static final int MAX_ROUTE_COUNT = 2048;

  /** Covers a range's usual readers. One that an outdated route misleads uses them up in 100 ms. */
  private static final int MAX_UNCHECKED_USE_COUNT = 4;

  private static final class Entry {
    final Route route;
    int uncheckedUseCount;

    Entry(Route route) {
      this.route = route;
    }
  }

  private final SequencedMap<RangeId, Entry> routesByRange = new LinkedHashMap<>();

  void addRoute(RangeId rangeId, Route route) {
    routesByRange.putLast(rangeId, new Entry(route));
    if (routesByRange.size() > MAX_ROUTE_COUNT) {
      routesByRange.pollFirstEntry();
    }
  }

  void removeRoute(RangeId rangeId) {
    routesByRange.remove(rangeId);
  }

  @Nullable Route findRoute(RangeId rangeId) {
    Entry entry = routesByRange.get(rangeId);
    return entry == null ? null : entry.route;
  }

  /** Returns a route for one of the first readers that ask, which then costs no shard read. */
  @Nullable Route takeUncheckedRoute(RangeId rangeId) {
    Entry entry = routesByRange.get(rangeId);
    if (entry == null || entry.uncheckedUseCount == MAX_UNCHECKED_USE_COUNT) {
      return null;
    }
    entry.uncheckedUseCount++;
    return entry.route;
  }
}
