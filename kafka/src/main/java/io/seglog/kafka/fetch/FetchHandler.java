package io.seglog.kafka.fetch;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KnownRoutes;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.runtime.config.HeapEstimates;
import io.seglog.runtime.limits.PacedExecutor;
import io.seglog.runtime.limits.Pacer;
import io.seglog.runtime.memory.MemoryKind;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves Fetch on one loop, and bounds the partitions in the sessions of its connections. */
public final class FetchHandler {
  private static final Logger LOG = LoggerFactory.getLogger(FetchHandler.class);

  private static final long NANOS_PER_RESPONSE = TimeUnit.MILLISECONDS.toNanos(2);

  // A client visits all its partitions for each response, so large sessions have slower rounds of
  // their own. journal/kafka-speed.md has the measurements.
  private static final int MIN_LARGE_SESSION_PARTITION_COUNT = 50;
  private static final long NANOS_PER_LARGE_SESSION_RESPONSE = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long MAX_RESPONSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final KnownRoutes routes;
  private final ReplicaRedirects redirects;
  private final long maxPartitionCount;
  private final LongAdder refusedSessionCount;
  private final Executor smallSessionExecutor;
  private final Executor largeSessionExecutor;
  private int partitionCount;

  public FetchHandler(AdapterContext context, TopicDirectory directory, KnownRoutes routes) {
    this.routes = routes;
    this.context = context;
    this.directory = directory;
    redirects = new ReplicaRedirects(context);
    maxPartitionCount = context.getLoopMemoryBytes() / HeapEstimates.FETCHED_PARTITION_BYTES;
    largeSessionExecutor = createPacedExecutor(NANOS_PER_LARGE_SESSION_RESPONSE);
    smallSessionExecutor = createPacedExecutor(NANOS_PER_RESPONSE);
    refusedSessionCount =
        context.registerCounter(
            "kafka_refused_fetch_sessions",
            "Connections closed at the memory limit of fetch sessions.");
  }

  public void registerApis(ApiRegistry registry) {
    context.getEnvironment().memory().addSource(MemoryKind.FETCH_SESSIONS, () -> partitionCount);
    registry.registerApi(
        ApiKeys.FETCH,
        17,
        FetchRequest.class,
        call ->
            call.getConnection()
                .getState(FetchSession.class, this::createSession)
                .handleFetch(call));
  }

  /** Accounts for one more partition, or closes {@code connection} and returns false. */
  boolean reservePartition(KafkaConnection connection) {
    if (partitionCount >= maxPartitionCount) {
      refusedSessionCount.increment();
      LOG.warn(
          "closing the connection to {}: {} allows {} fetched partitions per data loop",
          connection.getRemoteAddress(),
          KafkaSettings.MEMORY_BYTES.key(),
          maxPartitionCount);
      connection.close();
      return false;
    }
    partitionCount++;
    return true;
  }

  KnownRoutes getRoutes() {
    return routes;
  }

  ReplicaRedirects getRedirects() {
    return redirects;
  }

  void releasePartition() {
    partitionCount--;
  }

  /** Returns the executor on which a session at the tail reads and responds. */
  Executor getResponseExecutor(int sessionPartitionCount) {
    return sessionPartitionCount < MIN_LARGE_SESSION_PARTITION_COUNT
        ? smallSessionExecutor
        : largeSessionExecutor;
  }

  private Executor createPacedExecutor(long nanosPerResponse) {
    return new PacedExecutor(
        context.getEventLoop(),
        Pacer.createForReads(
            context.getEnvironment(), nanosPerResponse, MAX_RESPONSE_INTERVAL_NANOS));
  }

  private FetchSession createSession(KafkaConnection connection) {
    var session = new FetchSession(context, directory, this, connection);
    connection.addCloseListener(session::close);
    return session;
  }
}
