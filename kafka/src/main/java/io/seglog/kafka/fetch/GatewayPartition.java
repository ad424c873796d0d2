package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Hides the moves, failovers and shard outages of one partition from a gateway's consumer. After an
 * error, KafkaJS would discard the records of its other partitions and rejoin its group.
 */
final class GatewayPartition {
  private final AdapterContext context;
  private final KnownRoutes routes;
  private final TopicSelector topic;

  /** Present from a failure until the next read that succeeds. */
  private @Nullable ReopenBackoff backoff;

  private @Nullable RangeId rangeId;
  private @Nullable Route outageRoute;

  GatewayPartition(AdapterContext context, KnownRoutes routes, TopicSelector topic) {
    this.context = context;
    this.routes = routes;
    this.topic = topic;
  }

  /** Replaces the failure of an unavailable shard with the id that its replicas know, if any. */
  Result<TopicId> selectTopicId(Result<TopicId> lookup) {
    TopicInfo hint =
        lookup.isFailure() && Failures.isRetryable(lookup.getFailure())
            ? routes.findHintedTopic(topic)
            : null;
    return hint == null ? lookup : Result.ofValue(TopicId.fromKey(hint.getTopicId()));
  }

  /** Returns the route that the next cursor of {@code openedRangeId} may start with. */
  @Nullable Route takeRoute(RangeId openedRangeId) {
    Route route = openedRangeId.equals(rangeId) ? outageRoute : null;
    rangeId = openedRangeId;
    outageRoute = null;
    return route != null ? route : routes.findDescribedRoute(topic, openedRangeId);
  }

  void recordSuccess() {
    backoff = null;
  }

  /** Schedules {@code reopen}, or returns false if the client must get the failure. */
  boolean tryScheduleReopen(Failure cause, Runnable reopen) {
    if (!Failures.isRetryable(cause) || context.broker().isIsolated()) {
      return false;
    }
    backoff = backoff == null ? new ReopenBackoff(context.getNanoTime()) : backoff;
    OptionalLong delayNanos = backoff.takeDelayNanos(context.getNanoTime());
    if (delayNanos.isEmpty()) {
      backoff = null;
      return false;
    }
    RangeId failedRangeId = rangeId;
    if (failedRangeId != null && !cause.hasRoute()) {
      routes.findOutageRoute(
          topic,
          failedRangeId,
          route -> outageRoute = failedRangeId.equals(rangeId) ? route : null);
    }
    context.getEventLoop().schedule(delayNanos.getAsLong(), reopen);
    return true;
  }
}
