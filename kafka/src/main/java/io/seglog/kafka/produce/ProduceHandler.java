package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.limits.PacedExecutor;
import io.seglog.runtime.limits.Pacer;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;

/** Serves Produce on one loop. */
public final class ProduceHandler {
  // The append scale is at most 0.5, and a record can wait two intervals. journal/kafka-speed.md
  // compares other values.
  private static final long NANOS_PER_RESPONSE = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_RESPONSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(18);
  private static final int BYTES_PER_TRACKER = 256;

  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final TopicDirectory directory;
  private final KnownRoutes routes;
  private final RedirectedBatches redirectedBatches;
  private final FailedSends failedSends;

  /** An eviction costs its producer at most a retry, a new epoch or a failed batch. */
  private final LruCache<ProduceResponder.TrackerKey, SequenceTracker> trackersByKey;

  private final ProducerIdVerifier verifier;
  private final Executor responseExecutor;
  private long sessionCount;
  private boolean draining;

  /** {@code appendersByLoop} is called on the loop whose index it gets. */
  public ProduceHandler(
      AdapterContext context,
      TopicDirectory directory,
      KnownRoutes routes,
      RedirectedBatches redirectedBatches,
      FailedSends failedSends,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.context = context;
    this.routes = routes;
    this.redirectedBatches = redirectedBatches;
    this.failedSends = failedSends;
    this.directory = directory;
    verifier = new ProducerIdVerifier(context);
    responseExecutor =
        new PacedExecutor(
            context.getEventLoop(),
            Pacer.createForAppends(
                context.getEnvironment(), NANOS_PER_RESPONSE, MAX_RESPONSE_INTERVAL_NANOS));
    trackersByKey =
        new LruCache<>(
            context.getEnvironment(), context.getLoopMemoryBytes() / 4, _ -> BYTES_PER_TRACKER);
  }

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.PRODUCE,
        13,
        ProduceRequest.class,
        call ->
            call.getConnection()
                .getState(ProduceSession.class, this::createSession)
                .handleProduce(call));
  }

  ProduceResponder getResponder(KafkaConnection connection) {
    return connection.getState(ProduceSession.class, this::createSession).getResponder();
  }

  /** Tells the sessions that start from now on that their connection's output is closed. */
  void startDraining() {
    draining = true;
  }

  private ProduceSession createSession(KafkaConnection connection) {
    var responder =
        new ProduceResponder(
            context,
            directory,
            connection,
            trackersByKey,
            failedSends,
            sessionCount++,
            responseExecutor,
            appendersByLoop);
    if (draining) {
      responder.closeOutputBetweenRequests();
    }
    return new ProduceSession(
        context, directory, routes, connection, redirectedBatches, responder, verifier);
  }
}
