package io.seglog.kafka.transaction;

import com.google.protobuf.MessageLite;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls the leaders of the partitions of one request, a bounded number at a time. */
final class RangeCaller {
  private static final int MAX_CONCURRENT_CALL_COUNT = 1024;

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final KnownRoutes routes;
  private final ConcurrencyLimiter limiter;

  /** {@code directory} must be restricted to the permission that the calls need. */
  RangeCaller(AdapterContext context, TopicDirectory directory, KnownRoutes routes) {
    this.context = context;
    this.directory = directory;
    this.routes = routes;
    limiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_CALL_COUNT);
  }

  /** Fails if the topic is absent, or the client lacks the permission. */
  void resolveTopic(TopicSelector topic, Consumer<Result<TopicId>> callback) {
    limiter.submitTask(slotDone -> directory.resolveId(topic, slotDone), callback);
  }

  <Q extends MessageLite, R extends MessageLite> void callLeader(
      TopicSelector topic,
      int partitionIndex,
      RpcMethod<Q, R> method,
      Function<RangeKey, Q> requestFactory,
      Consumer<Result<R>> callback) {
    if (partitionIndex < 0) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.UNKNOWN_RANGE, "partition=" + partitionIndex + " is negative"));
      return;
    }
    limiter.submitTask(
        slotDone ->
            directory.<R>readTopic(
                topic,
                (topicId, done) -> {
                  RangeId rangeId = topicId.getRangeId(partitionIndex);
                  Route route = routes.findDescribedRoute(topic, rangeId);
                  RangeServices owner = context.getOwnerLoop(rangeId);
                  context.runOnLoop(
                      owner,
                      () ->
                          owner
                              .remoteRanges()
                              .callLeader(
                                  rangeId,
                                  route,
                                  method,
                                  requestFactory.apply(rangeId.toKey()),
                                  result ->
                                      context.returnFromLoop(owner, () -> done.accept(result))));
                },
                slotDone),
        callback);
  }
}
