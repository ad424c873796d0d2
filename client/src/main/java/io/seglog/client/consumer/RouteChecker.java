package io.seglog.client.consumer;

import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Looks up inactive topics. A leader that is cut off from its cluster, but not from this client,
 * answers pings and pushes nothing, exactly like the leader of an idle range. Only the shard can
 * tell the two apart. One topic per leader is enough to notice that, so the others are looked up
 * rarely until a lookup finds that their leader has been replaced. A leader that has just committed
 * to any range is not cut off, and needs no lookup.
 */
final class RouteChecker {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int INTERVAL_TICKS = 50;
  private static final int MAX_LOOKUPS_PER_TICK = 20;
  private static final int MAX_VISITS_PER_TICK = 1000;
  private static final int SUSPICION_TICKS = 2 * INTERVAL_TICKS;

  /**
   * A leader may be cut off from only one shard, so this many topics per interval are looked up in
   * turn.
   */
  private static final int ROTATING_LOOKUP_COUNT = 2;

  private record Check(TopicReader topic, long dueTick, int sequence) {}

  private final Consumer<TopicReader> emptyTopicListener;
  private final Queue<Check> checks = new ArrayDeque<>();
  private final Map<Integer, Long> lookupTicksByLeader = new HashMap<>();
  private final Map<Integer, Long> pushTicksByLeader = new HashMap<>();
  private final Map<Integer, Long> suspicionEndTicksByLeader = new HashMap<>();
  private final Cancellable timer;
  private long tick;

  RouteChecker(EventLoop eventLoop, Consumer<TopicReader> emptyTopicListener) {
    this.emptyTopicListener = emptyTopicListener;
    timer = eventLoop.scheduleRepeating(TICK_NANOS, this::runDueChecks);
  }

  void addTopic(TopicReader topic) {
    checks.add(new Check(topic, tick + INTERVAL_TICKS, checks.size()));
  }

  /** Returns the {@code previousTick} for the range's next call, which saves most map updates. */
  long recordPush(int leaderId, long previousTick) {
    if (previousTick != tick) {
      pushTicksByLeader.put(leaderId, tick);
    }
    return tick;
  }

  void close() {
    timer.cancel();
  }

  private void runDueChecks() {
    tick++;
    int lookupCount = 0;
    for (int visitCount = 0;
        visitCount < MAX_VISITS_PER_TICK
            && lookupCount < MAX_LOOKUPS_PER_TICK
            && !checks.isEmpty()
            && checks.element().dueTick() <= tick;
        visitCount++) {
      Check check = checks.remove();
      if (check.topic().isEmpty()) {
        emptyTopicListener.accept(check.topic());
      } else {
        checks.add(new Check(check.topic(), tick + INTERVAL_TICKS, check.sequence() + 1));
        lookupCount += lookUpIfNeeded(check) ? 1 : 0;
      }
    }
  }

  private boolean lookUpIfNeeded(Check check) {
    Set<Integer> leaderIds = check.topic().findInactiveLeaders();
    boolean hasTurn =
        Math.floorMod(check.sequence(), Math.ceilDiv(checks.size(), ROTATING_LOOKUP_COUNT)) == 0;
    if (leaderIds.isEmpty() || (!hasTurn && leaderIds.stream().allMatch(this::isTrusted))) {
      return false;
    }
    leaderIds.forEach(leaderId -> lookupTicksByLeader.put(leaderId, tick));
    check
        .topic()
        .checkRoutes(outcome -> {
          if (outcome.isFailure()) {
            // The next topic may be on a shard that answers.
            lookupTicksByLeader.keySet().removeAll(leaderIds);
          } else {
            outcome
                .getValue()
                .forEach(
                    leaderId -> suspicionEndTicksByLeader.put(leaderId, tick + SUSPICION_TICKS));
          }
        });
    return true;
  }

  private boolean isTrusted(int leaderId) {
    return (lookupTicksByLeader.getOrDefault(leaderId, Long.MIN_VALUE) > tick - INTERVAL_TICKS
            || pushTicksByLeader.getOrDefault(leaderId, Long.MIN_VALUE) >= tick - INTERVAL_TICKS)
        && tick >= suspicionEndTicksByLeader.getOrDefault(leaderId, 0L);
  }
}
