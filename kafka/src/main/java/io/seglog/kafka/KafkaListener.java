package io.seglog.kafka;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.groups.statemachine.StateMachineFactory;
import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.kafka.connection.FrameGate;
import io.seglog.kafka.connection.PauseBacklog;
import io.seglog.kafka.gateway.GatewayMethods;
import io.seglog.kafka.group.ForwardedRequestHandler;
import io.seglog.kafka.metadata.TopicCatalog;
import io.seglog.kafka.produce.FailedSends;
import io.seglog.kafka.produce.LocalAppender;
import io.seglog.kafka.produce.ProducerDrain;
import io.seglog.kafka.produce.RedirectedBatches;
import io.seglog.protocol.Frames;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.ConnectionLimiter;
import io.seglog.runtime.network.Network;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.security.BrokerSecurity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Spreads accepted connections over the data loops. A loop creates its adapter for its first
 * connection, so a broker without Kafka clients loads no Kafka class.
 */
public final class KafkaListener {
  private final BrokerServices broker;
  private final ConnectionLimiter limiter;
  private final RedirectedBatches redirectedBatches;
  private final FailedSends failedSends;

  /** Counts the part of {@code request.memory.bytes} that small Produce requests hold. */
  private final MemoryBudget smallProduceMemory = new MemoryBudget(Long.MAX_VALUE);

  /** Element i is confined to data loop i. */
  private final @Nullable KafkaAdapter[] adapters;

  /** Element i is confined to data loop i. Forwarded batches need it without an adapter. */
  private final @Nullable LocalAppender[] localAppenders;

  /** Element i is confined to data loop i. A pause may precede the creation of its adapter. */
  private final @Nullable PauseBacklog[] pauseBacklogs;

  private final List<Cancellable> sockets = new ArrayList<>();

  /** Differs for each connection, so that it keeps the order of the kernel's queue. */
  private @Nullable Long lastAcceptNanos;

  private int nextLoopIndex;
  private boolean draining;
  private boolean drainPending;

  public KafkaListener(BrokerServices broker, ConnectionLimiter limiter) {
    this.limiter = limiter;
    this.broker = broker;
    MemoryTree memory = broker.dataLoops().getFirst().context().environment().memory();
    redirectedBatches = new RedirectedBatches(memory);
    failedSends = new FailedSends(memory);
    adapters = new KafkaAdapter[broker.dataLoops().size()];
    localAppenders = new LocalAppender[adapters.length];
    pauseBacklogs = new PauseBacklog[adapters.length];
    for (RangeServices loop : broker.dataLoops()) {
      loop.getEventLoop()
          .execute(() -> {
            pauseBacklogs[loop.context().loopIndex()] =
                new PauseBacklog(loop.context().environment());
            var localAppender = new LocalAppender(loop);
            localAppenders[loop.context().loopIndex()] = localAppender;
            localAppender.registerReceiver();
            redirectedBatches.registerReceiver(loop);
            failedSends.registerReceiver(loop);
            loop.remoteRanges().registerHandlers();
          });
    }
    broker
        .controlRpc()
        .registerMethod(
            GatewayMethods.FORWARD_GROUP_REQUEST,
            call ->
                new ForwardedRequestHandler(broker.groups(), broker.requestMemory())
                    .handleRequest(call.getRequest(), call::sendResult));
  }

  /** Loads Kafka's classes, which would otherwise stop a loop at its first connection or group. */
  public static void loadLibraries() {
    var _ = ApiKeys.clientApis();
    StateMachineFactory.loadLibrary();
  }

  /**
   * Disconnects all clients before the broker stops. {@code callback} runs on the control loop once
   * the batches that producers with {@code acks=0} have sent are stored, or after a timeout.
   */
  public void drainConnections(Runnable callback) {
    draining = true;
    // KafkaJS handles a refused connection safely, but not one that closes after its request.
    closeSockets();
    // One loop's connections can add to the retries of another, which the second pass awaits.
    drainLoops(() ->
        drainLoops(() -> {
          drainPending = false;
          callback.run();
        }));
  }

  /** Records that {@link #drainConnections} will be called. Control loop only. */
  public void markDrainPending() {
    drainPending = true;
  }

  /** Returns true from {@link #markDrainPending} until the drain ends. Control loop only. */
  public boolean isDrainPending() {
    return drainPending;
  }

  /**
   * Disconnects the producers whose batches this broker forwards, once it leads nothing. {@code
   * callback} learns on the control loop whether batches of theirs may still arrive or await their
   * leader.
   *
   * <p>KafkaJS would reconnect with its old metadata unless the port closes, but other clients need
   * the port of each listed broker. Gateway producers therefore stay until {@code
   * isRemovalStarted}, which cannot be cancelled.
   */
  public void disconnectUnacknowledgedProducers(
      boolean isRemovalStarted, Consumer<Boolean> callback) {
    queryDrains(
        (drain, done) -> done.accept(isRemovalStarted && drain.hasReconnectingProducer()),
        closesPort -> {
          if (closesPort) {
            closeSockets();
          }
          queryDrains(
              (drain, done) ->
                  done.accept(drain.disconnectForwardedProducers(closesPort, isRemovalStarted)),
              callback);
        });
  }

  /** As {@link ProducerDrain#checkBacklog} for all loops. Control loop only. */
  public void checkProducerBacklog(boolean liftsQuota, Consumer<Boolean> callback) {
    queryDrains((drain, done) -> done.accept(drain.checkBacklog(liftsQuota)), callback);
  }

  /** See {@link io.seglog.kafka.gateway.LinkMonitor}. Control loop only. */
  public boolean hasCutLink() {
    return broker.links().hasCutLink();
  }

  /** Binds a socket for the clients of {@code clientNetwork}. Call it on the control loop. */
  public void listen(Network network, Address address, ClientNetwork clientNetwork)
      throws IOException {
    sockets.add(network.listen(address, connection -> acceptConnection(connection, clientNetwork)));
  }

  private void closeSockets() {
    sockets.forEach(Cancellable::cancel);
    sockets.clear();
  }

  private void drainLoops(Runnable callback) {
    queryDrains(
        (drain, done) -> drain.drainConnections(() -> done.accept(false)), _ -> callback.run());
  }

  /** Runs {@code query} on each loop that has an adapter, and reports whether any gave true. */
  private void queryDrains(
      BiConsumer<ProducerDrain, Consumer<Boolean>> query, Consumer<Boolean> callback) {
    FanOut.<RangeServices, Boolean>collectValues(
        broker.dataLoops(),
        (loop, done) ->
            loop.getEventLoop()
                .execute(() -> {
                  KafkaAdapter adapter = adapters[loop.context().loopIndex()];
                  Consumer<Boolean> reply = broker.controlLoop().bindCallback(done);
                  if (adapter == null) {
                    reply.accept(false);
                  } else {
                    query.accept(adapter.getProducerDrain(), reply);
                  }
                }),
        results -> callback.accept(results.contains(true)));
  }

  /** Accepts a connection on the control loop. */
  private ConnectionHandler acceptConnection(Connection connection, ClientNetwork clientNetwork) {
    long nowNanos = broker.dataLoops().getFirst().context().environment().clock().getNanoTime();
    long acceptNanos = lastAcceptNanos == null ? nowNanos : Math.max(nowNanos, lastAcceptNanos + 1);
    lastAcceptNanos = acceptNanos;
    int loopIndex = nextLoopIndex;
    nextLoopIndex = (loopIndex + 1) % adapters.length;
    BrokerSecurity security = broker.security();
    Cancellable timeout =
        security == null ? Cancellable.NONE : limitUnauthenticatedConnection(connection, security);
    limiter.beginHandshake(connection);
    connection.monitorOutages();
    return new ConnectionHandler() {
      @Override
      public boolean admitFrame(int sizeBytes) {
        if (sizeBytes <= FrameGate.GUARANTEED_FRAME_BYTES) {
          return true;
        }
        // Only a data loop can reserve memory for it.
        transferConnection(null);
        return false;
      }

      @Override
      public void onFrame(ByteBuf frame) {
        transferConnection(frame);
      }

      private void transferConnection(@Nullable ByteBuf frame) {
        timeout.cancel();
        limiter.endHandshake(connection);
        if (draining || limiter.admitClient() != null) {
          // The protocol has no refusal for a connection; clients reconnect with a backoff.
          connection.close();
          return;
        }
        ByteBuf firstFrame = frame == null ? null : frame.copy();
        connection.transferTo(
            broker.dataLoops().get(loopIndex).getEventLoop(),
            moved ->
                getAdapter(loopIndex)
                    .adoptConnection(
                        moved, clientNetwork, acceptNanos, firstFrame, limiter::releaseClient));
      }

      @Override
      public void onClose(Failure cause) {
        timeout.cancel();
        limiter.endHandshake(connection);
      }
    };
  }

  private Cancellable limitUnauthenticatedConnection(
      Connection connection, BrokerSecurity security) {
    connection.setMaxFrameBytes(RpcAcceptor.MAX_HANDSHAKE_FRAME_BYTES);
    // A client with a certificate sends no login request, so its first frame can be a large
    // Produce.
    connection.setFirstDataListener(() -> {
      if (security
          .createAuthenticator(connection.getRemoteAddress(), connection.getPeerChain())
          .hasListedCertificate()) {
        connection.setMaxFrameBytes(Frames.MAX_SIZE_BYTES);
      }
    });
    return broker.controlLoop().schedule(RpcAcceptor.HANDSHAKE_TIMEOUT_NANOS, connection::close);
  }

  private KafkaAdapter getAdapter(int loopIndex) {
    KafkaAdapter adapter = adapters[loopIndex];
    if (adapter == null) {
      adapter =
          new KafkaAdapter(
              broker,
              broker.dataLoops().get(loopIndex),
              this::runOnCatalogLoop,
              redirectedBatches,
              failedSends,
              smallProduceMemory,
              requireNonNull(localAppenders[loopIndex]),
              requireNonNull(pauseBacklogs[loopIndex]),
              ownerIndex -> getAdapter(ownerIndex).getAppenders());
      adapters[loopIndex] = adapter;
    }
    return adapter;
  }

  private void runOnCatalogLoop(Consumer<TopicCatalog> task) {
    broker
        .dataLoops()
        .getFirst()
        .getEventLoop()
        .execute(() -> task.accept(getAdapter(0).getCatalog()));
  }
}
