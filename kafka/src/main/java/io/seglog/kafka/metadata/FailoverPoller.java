package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.membership.Member;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Waits briefly for the successor of a leader that has just failed. A client that is told the old
 * leader doubles its retry delay each time, and would learn of the new one up to a second late. All
 * clients of that leader ask at once, so the requests of a loop share one lookup per interval.
 */
final class FailoverPoller {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private record Waiter(long startNanos, Consumer<Result<TopicInfo>> callback) {}

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final RecoveryRequester recoveries;

  /** The requests that share each topic's next lookup, which is sent after they have arrived. */
  private final Map<TopicSelector, List<Waiter>> waitersByTopic = new HashMap<>();

  /** {@code directory} checks no permission, because the first lookup of each request does. */
  FailoverPoller(AdapterContext context, TopicDirectory directory) {
    this.context = context;
    this.directory = directory;
    recoveries = new RecoveryRequester(context);
  }

  /** Looks {@code topic} up in {@code clientDirectory}. Reports never inline. */
  void lookUpLeaders(
      TopicDirectory clientDirectory, TopicSelector topic, Consumer<Result<TopicInfo>> callback) {
    List<Waiter> waiters = List.of(new Waiter(context.getNanoTime(), callback));
    clientDirectory.lookUpTopic(topic, result -> handleLookup(topic, waiters, result));
  }

  private void handleLookup(TopicSelector topic, List<Waiter> waiters, Result<TopicInfo> result) {
    if (result.isSuccess()) {
      recoveries.requestRecoveries(result.getValue());
    }
    boolean awaitsSuccessor =
        result.isSuccess()
            && result.getValue().getRoutesList().stream().anyMatch(this::isInFailover);
    for (Waiter waiter : waiters) {
      if (awaitsSuccessor && context.getNanoTime() - waiter.startNanos() < TIMEOUT_NANOS) {
        waitersByTopic.computeIfAbsent(topic, this::scheduleLookup).add(waiter);
      } else {
        SharedCallbacks.completeCaller(waiter.callback(), result);
      }
    }
  }

  /** Returns the list of the requests that get the result. */
  private List<Waiter> scheduleLookup(TopicSelector topic) {
    List<Waiter> waiters = new ArrayList<>();
    context
        .getEventLoop()
        .schedule(
            INTERVAL_NANOS,
            () -> {
              waitersByTopic.remove(topic);
              directory.lookUpTopic(topic, result -> handleLookup(topic, waiters, result));
            });
    return waiters;
  }

  private boolean isInFailover(Route route) {
    Member leader = context.getMembership().findMember(route.getLeaderId());
    return leader != null
        && leader.liveness() != Liveness.ALIVE
        && context.getNanoTime() - leader.livenessSinceNanos() < TIMEOUT_NANOS;
  }
}
