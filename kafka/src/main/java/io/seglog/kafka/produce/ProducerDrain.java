package io.seglog.kafka.produce;

import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the connections of one loop, and waits for the batches that clients may not retry. */
public final class ProducerDrain {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerDrain.class);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A client that neither closes nor sends for this many polls has no backlog. */
  private static final int MAX_IDLE_POLL_COUNT = 100;

  /** Limits the wait for a client that ignores the end of the stream and keeps sending. */
  private static final int MAX_POLL_COUNT = 2000;

  /** Limits the wait for the batches that were read before the remaining connections were reset. */
  private static final int FINAL_POLL_COUNT = 100;

  /** A producer that ignores the end of the stream keeps its connection to an active broker. */
  private static final long QUOTA_BYPASS_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Limits a decommission's wait for a request that crosses the end of the output. */
  private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final Set<KafkaConnection> connections;
  private final ProduceHandler handler;
  private final AppendForwarder forwarder;
  private int pollCount;
  private int idlePollCount;

  /** {@code connections} is a live view, which a connection leaves once it is finished. */
  public ProducerDrain(
      EventLoop eventLoop,
      Set<KafkaConnection> connections,
      ProduceHandler handler,
      AppendForwarder forwarder) {
    this.eventLoop = eventLoop;
    this.connections = connections;
    this.handler = handler;
    this.forwarder = forwarder;
  }

  /** A later call continues with the same time limits. */
  public void drainConnections(Runnable callback) {
    handler.startDraining();
    for (KafkaConnection connection : List.copyOf(connections)) {
      // The socket buffers bound the backlog, but a quota could delay it beyond any timeout.
      connection.liftWriteQuota();
      if (connection.hasUsedApi(ApiKeys.PRODUCE)) {
        handler.getResponder(connection).closeOutputBetweenRequests();
      } else {
        connection.closeOutput();
      }
    }
    awaitProducers(callback);
  }

  /**
   * Returns whether batches with {@code acks=0} are delayed on a broker that keeps serving. With
   * {@code liftsQuota}, it drains the connections that a write quota delays.
   */
  public boolean checkBacklog(boolean liftsQuota) {
    boolean hasBacklog = forwarder.hasDetachedBatches();
    for (KafkaConnection connection : listUnacknowledgedProducers()) {
      ProduceResponder responder = handler.getResponder(connection);
      hasBacklog |= responder.hasDelayedRequests();
      if (liftsQuota && connection.isDelayedByQuota()) {
        connection.bypassWriteQuota(QUOTA_BYPASS_NANOS);
        responder.closeOutputBetweenRequests();
      }
    }
    return hasBacklog;
  }

  public boolean hasReconnectingProducer() {
    return connections.stream()
        .filter(connection -> connection.hasUsedApi(ApiKeys.PRODUCE))
        .anyMatch(connection -> connection.getProfile().mayReconnectUntilRefused());
  }

  /**
   * Disconnects only the producers whose batches this broker forwards, and returns whether a batch
   * of theirs may still arrive or is not stored yet.
   */
  public boolean disconnectForwardedProducers(boolean isPortClosed, boolean isRemovalStarted) {
    boolean hasBacklog = forwarder.hasDetachedBatches();
    for (KafkaConnection connection : List.copyOf(connections)) {
      if (!connection.hasUsedApi(ApiKeys.PRODUCE)) {
        hasBacklog |= connection.isExpectingLargeFrame();
        continue;
      }
      ProduceResponder responder = handler.getResponder(connection);
      if (connection.getProfile().mayReconnectUntilRefused()
          ? isPortClosed
          : responder.hasUnacknowledgedRequests()) {
        connection.liftWriteQuota();
        responder.closeOutputBetweenRequests();
        responder.closeAfterReadTimeout(MAX_POLL_COUNT * POLL_INTERVAL_NANOS);
        if (responder.pollBacklog() || !responder.isClosingOutputFor(CLOSE_TIMEOUT_NANOS)) {
          hasBacklog = true;
        } else if (isRemovalStarted && responder.hasUnacknowledgedRequests()) {
          // A removed broker would read the next batch, but could not forward it.
          connection.closeWithReset();
        }
      }
    }
    return hasBacklog;
  }

  private List<KafkaConnection> listUnacknowledgedProducers() {
    return connections.stream()
        .filter(connection -> connection.hasUsedApi(ApiKeys.PRODUCE))
        .filter(connection -> handler.getResponder(connection).hasUnacknowledgedRequests())
        .toList();
  }

  private void awaitProducers(Runnable callback) {
    boolean hasProducers = false;
    boolean hasBacklog = forwarder.hasDetachedBatches();
    for (KafkaConnection connection : connections) {
      hasBacklog |= connection.isExpectingLargeFrame();
      if (connection.hasUsedApi(ApiKeys.PRODUCE)) {
        hasProducers = true;
        hasBacklog |= handler.getResponder(connection).pollBacklog();
        hasBacklog |= connection.hasDelayedRequest();
      }
    }
    idlePollCount = hasBacklog ? 0 : idlePollCount + 1;
    if (!hasBacklog && (!hasProducers || idlePollCount > MAX_IDLE_POLL_COUNT)) {
      // The next write of a producer that never reads must fail, because nothing would await it.
      listUnacknowledgedProducers().forEach(KafkaConnection::closeWithReset);
      callback.run();
    } else if (++pollCount > MAX_POLL_COUNT + FINAL_POLL_COUNT) {
      callback.run();
    } else {
      if (pollCount == MAX_POLL_COUNT) {
        LOG.warn(
            "stopping although Kafka batches that their producers do not retry may not be stored"
                + " yet");
        // A producer that never reads retries only a write that fails.
        List.copyOf(connections).forEach(KafkaConnection::closeWithReset);
      }
      eventLoop.schedule(POLL_INTERVAL_NANOS, () -> awaitProducers(callback));
    }
  }
}
