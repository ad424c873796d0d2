package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The last lookup of one topic name, and the routes of its ranges. */
public final class TopicRoutes {
  private static final long MIN_LOOKUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long DEFAULT_LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ClientContext context;
  private final String topicName;
  private final long lookupTimeoutNanos;
  private final boolean waitsForBacklog;
  private final List<RangeRoute> routes = new ArrayList<>();
  private List<Consumer<Result<TopicInfo>>> nextLookupCallbacks = new ArrayList<>();
  private final Set<Integer> unreachableLeaderIds = new TreeSet<>();
  private @Nullable TopicInfo topic;
  private boolean deferrable;
  private boolean lookupRequested;
  private boolean lookupRunning;
  private long nextLookupNanos;

  /**
   * Creates the routes for an owner that repeats failed lookups for as long as it needs to. A
   * lookup therefore keeps its position in the queue of a busy shard.
   */
  public TopicRoutes(ClientContext context, String topicName) {
    this(context, topicName, DEFAULT_LOOKUP_TIMEOUT_NANOS, /* waitsForBacklog= */ true);
  }

  public TopicRoutes(ClientContext context, String topicName, long lookupTimeoutNanos) {
    this(context, topicName, lookupTimeoutNanos, /* waitsForBacklog= */ false);
  }

  private TopicRoutes(
      ClientContext context, String topicName, long lookupTimeoutNanos, boolean waitsForBacklog) {
    this.waitsForBacklog = waitsForBacklog;
    this.context = context;
    this.topicName = topicName;
    this.lookupTimeoutNanos = lookupTimeoutNanos;
    nextLookupNanos = context.getEnvironment().clock().getNanoTime();
  }

  /**
   * Looks the topic up and updates the routes. Callers share a lookup only if it is sent after
   * their call, so the result reflects every create and delete acknowledged before the call.
   */
  public void lookUpTopic(Consumer<Result<TopicInfo>> callback) {
    nextLookupCallbacks.add(callback);
    requestLookup();
  }

  /**
   * Returns whether {@code lookup} is the shard's answer, which may be that the topic is unknown.
   */
  public static boolean isAnswered(Result<?> lookup) {
    return lookup.isSuccess() || !Failures.isRetryable(lookup.getFailure());
  }

  /** Lets brokers serve the lookups of producers before those of this object. */
  public void deferLookups() {
    deferrable = true;
  }

  /** Looks the topic up, and reports the route of one range. */
  public void lookUpRange(int rangeIndex, Consumer<Result<RangeRoute>> callback) {
    lookUpTopic(result ->
        callback.accept(
            result.isSuccess() ? findRoute(rangeIndex) : Result.ofFailure(result.getFailure())));
  }

  /** Returns the route of a range of the topic that the last lookup found. */
  public Result<RangeRoute> findRoute(int rangeIndex) {
    return rangeIndex < routes.size()
        ? Result.ofValue(routes.get(rangeIndex))
        : Result.ofFailure(
            ErrorCode.UNKNOWN_RANGE,
            "rangeIndex=%d is outside [0, %d) for topic %s"
                .formatted(rangeIndex, routes.size(), Failures.quoteText(topicName)));
  }

  int getMaxBatchBytes() {
    return topic == null ? 0 : topic.getConfig().getMaxBatchBytes();
  }

  /** Makes the next lookup ask the shard to move the topic's idle ranges off a broker. */
  void reportUnreachableLeader(int brokerId) {
    unreachableLeaderIds.add(brokerId);
  }

  void requestLookup() {
    if (!lookupRequested) {
      lookupRequested = true;
      scheduleRequestedLookup();
    }
  }

  private void scheduleRequestedLookup() {
    if (lookupRequested && !lookupRunning) {
      Environment environment = context.getEnvironment();
      long delayNanos = Math.max(0, nextLookupNanos - environment.clock().getNanoTime());
      environment.eventLoop().schedule(delayNanos, this::sendLookup);
    }
  }

  private void sendLookup() {
    lookupRequested = false;
    lookupRunning = true;
    nextLookupNanos = context.getEnvironment().clock().getNanoTime() + MIN_LOOKUP_INTERVAL_NANOS;
    List<Consumer<Result<TopicInfo>>> callbacks = nextLookupCallbacks;
    nextLookupCallbacks = new ArrayList<>();
    var lookup =
        LookupTopic.newBuilder()
            .setName(topicName)
            .addAllUnreachableBrokerIds(unreachableLeaderIds);
    unreachableLeaderIds.clear();
    if (topic != null) {
      lookup.setTopicId(topic.getTopicId()).setKnownVersion(topic.getVersion());
    }
    context
        .getControlClient()
        .executeOperation(
            Operation.newBuilder()
                .setLookupTopic(lookup)
                .setWaitsForBacklog(waitsForBacklog)
                .setDeferrable(deferrable),
            lookupTimeoutNanos,
            response -> {
              lookupRunning = false;
              scheduleRequestedLookup();
              Result<TopicInfo> result = applyResponse(response);
              callbacks.forEach(callback -> callback.accept(result));
            });
  }

  private Result<TopicInfo> applyResponse(Result<OperationResult> response) {
    if (response.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
      discardTopic();
    } else if (response.isSuccess() && response.getValue().hasTopic()) {
      applyTopic(response.getValue().getTopic());
    }
    return response.map(_ -> requireNonNull(topic));
  }

  private void applyTopic(TopicInfo newTopic) {
    if (topic != null && !topic.getTopicId().equals(newTopic.getTopicId())) {
      discardTopic();
    }
    topic = newTopic;
    TopicId topicId = TopicId.fromKey(newTopic.getTopicId());
    for (int index = 0; index < newTopic.getRoutesCount(); index++) {
      if (index < routes.size()) {
        routes.get(index).updateRoute(newTopic.getRoutes(index));
      } else {
        routes.add(
            new RangeRoute(context, this, topicId.getRangeId(index), newTopic.getRoutes(index)));
      }
    }
  }

  private void discardTopic() {
    topic = null;
    routes.forEach(RangeRoute::markDeleted);
    routes.clear();
  }
}
