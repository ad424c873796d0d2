package io.seglog.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.metrics.RequestMetrics;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The handlers and channels of one client, control loop or data loop. */
public final class RpcNode {
  /** Idle pooled channels beyond this count close, least recently used first. */
  private static final int POOL_BUDGET = 128;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Decodes a request and passes it to its handler. */
  interface RequestDispatcher {
    void dispatchRequest(RpcChannel channel, Frames.Header header, ByteBuf payload);
  }

  private final Environment environment;
  private final Hello localHello;
  private final Initialization initialization;
  private final RefusedBrokers refusedBrokers;
  private final BiFunction<Address, ConnectionHandler, Connection> connector;
  private final Cancellable sweepTimer;
  private final Map<MessageType, RequestDispatcher> dispatchers = new EnumMap<>(MessageType.class);
  private final Map<MessageType, BiConsumer<RpcChannel, ByteBuf>> messageHandlers =
      new EnumMap<>(MessageType.class);
  private final Map<Endpoint, RpcChannel> pool = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Endpoint, FallbackChannel> fallbackChannels = new LinkedHashMap<>();
  private final Set<RpcChannel> openChannels = new LinkedHashSet<>();
  private BiConsumer<MessageType, RpcCall<?, ?>> clientCallObserver = (_, _) -> {};
  private volatile @Nullable ReverseConnector reverseConnector;
  private @Nullable RequestMetrics requestMetrics;
  private MemoryBudget requestMemory = new MemoryBudget(Long.MAX_VALUE);

  /** Creates a node that introduces itself with {@code localHello}, which is empty for a client. */
  public RpcNode(Environment environment, Hello localHello) {
    this(environment, localHello, environment.network()::connect);
  }

  /** Creates a node that opens its connections with {@code connector}. */
  public RpcNode(
      Environment environment,
      Hello localHello,
      BiFunction<Address, ConnectionHandler, Connection> connector) {
    this(environment, localHello, connector, Initialization.createVolatile(environment.metrics()));
  }

  /** Creates a node that shares {@code initialization} with the other loops of its broker. */
  public RpcNode(
      Environment environment,
      Hello localHello,
      BiFunction<Address, ConnectionHandler, Connection> connector,
      Initialization initialization) {
    this.initialization = initialization;
    this.connector = connector;
    this.environment = environment;
    this.localHello = localHello;
    refusedBrokers = new RefusedBrokers(environment.clock());
    sweepTimer =
        environment.eventLoop().scheduleRepeating(SWEEP_INTERVAL_NANOS, this::closeIdleChannels);
    registerMethod(
        ClientMethods.CONFIRM_CALLS,
        call -> call.sendResponse(call.getChannel().answerPing(call.getRequest())));
    // A gauge source is never removed, so short-lived clients must not add one each.
    if (localHello.hasBroker()) {
      environment
          .metrics()
          .registerGauge(
              "native_connections", "Open connections of the native protocol.", openChannels::size);
    }
  }

  /** Counts the unanswered requests of clients toward {@code requestMemory}. */
  public void setRequestMemory(MemoryBudget requestMemory) {
    this.requestMemory = requestMemory;
  }

  /** Makes {@link #openChannel} reach unconnectable brokers. May be called on any thread. */
  public void setReverseConnector(ReverseConnector reverseConnector) {
    this.reverseConnector = reverseConnector;
  }

  public Initialization getInitialization() {
    return initialization;
  }

  /** Only the node of the control loop records refusals. */
  public RefusedBrokers getRefusedBrokers() {
    return refusedBrokers;
  }

  /** {@code observer} sees each call of a peer that is no broker, before its guard does. */
  public void setClientCallObserver(BiConsumer<MessageType, RpcCall<?, ?>> observer) {
    clientCallObserver = observer;
  }

  /** Registers the metrics on first use, so that the nodes of clients add none. */
  public RequestMetrics getRequestMetrics() {
    if (requestMetrics == null) {
      requestMetrics = new RequestMetrics(environment.metrics(), "native");
    }
    return requestMetrics;
  }

  public MemoryBudget getRequestMemory() {
    return requestMemory;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public <Q extends MessageLite, R extends MessageLite> void registerMethod(
      RpcMethod<Q, R> method, Consumer<RpcCall<Q, R>> handler) {
    registerOnce(
        dispatchers,
        method.type(),
        (channel, header, payload) -> {
          ChannelGuard guard = channel.getGuard();
          MemoryBudget.Reservation reservation = openReservation(channel);
          Failure refusal =
              channel.getPeerBroker() == null
                  ? RequestAdmission.reserveHeap(
                      requestMemory, reservation, payload, method.requestParser())
                  : null;
          if (refusal != null) {
            channel.sendAnswer(header, Frames.KIND_FAILURE, refusal, Unpooled.EMPTY_BUFFER);
            return;
          }
          try {
            Q request = Frames.readMessage(payload, method.requestParser());
            var call =
                new RpcCall<Q, R>(
                    channel,
                    header,
                    request,
                    payload,
                    reservation,
                    channel.getSenderCheck().recordRequest(method.type()));
            if (channel.getPeerBroker() == null) {
              clientCallObserver.accept(method.type(), call);
            }
            if (guard == null) {
              startHandler(method.type(), call, handler);
            } else {
              guard.admitCall(
                  method.type(), call, () -> startHandler(method.type(), call, handler));
            }
          } catch (RuntimeException e) {
            reservation.release();
            throw e;
          }
        });
  }

  /** A client's requests count toward its principal, or without security toward its connection. */
  MemoryBudget.Reservation openReservation(RpcChannel channel) {
    ChannelGuard guard = channel.getGuard();
    if (guard != null) {
      return requestMemory.getAccount(guard.getPrincipalName()).openReservation();
    }
    return channel.isFromClient()
        ? channel
            .getState(MemoryBudget.Account.class, _ -> requestMemory.createAccount())
            .openReservation()
        : requestMemory.openReservation();
  }

  /** Handles a method that succeeds as soon as {@code handler} returns. */
  public <Q extends MessageLite> void registerNotice(
      RpcMethod<Q, Empty> method, Consumer<Q> handler) {
    registerMethod(
        method,
        call -> {
          handler.accept(call.getRequest());
          call.sendResult(Result.DONE);
        });
  }

  /** Handles one-way messages on any channel. The payload is valid only during the call. */
  public void registerMessage(MessageType type, BiConsumer<RpcChannel, ByteBuf> handler) {
    registerOnce(messageHandlers, type, handler);
  }

  /** Makes a {@linkplain RpcChannel#call call} on the pooled channel to {@code endpoint}. */
  public <Q extends MessageLite, R extends MessageLite> void call(
      Endpoint endpoint,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    FallbackChannel fallback = fallbackChannels.get(endpoint);
    if (fallback == null) {
      getPooledChannel(endpoint).call(method, request, timeoutNanos, callback);
    } else {
      fallback.callMethod(method, request, timeoutNanos, callback);
    }
  }

  /** Makes one call on its own direct channel, for destinations that rarely repeat. */
  public <Q extends MessageLite, R extends MessageLite> void callOnNewChannel(
      Endpoint endpoint,
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      Consumer<Result<R>> callback) {
    RpcChannel channel = openDirectChannel(endpoint);
    channel.call(
        method,
        request,
        timeoutNanos,
        result -> {
          channel.close();
          callback.accept(result);
        });
  }

  /** Returns the shared channel to {@code endpoint}. It opens on demand and closes when idle. */
  public RpcChannel getPooledChannel(Endpoint endpoint) {
    RpcChannel pooledChannel = pool.get(endpoint);
    if (pooledChannel != null && pooledChannel.isOpen()) {
      return pooledChannel;
    }
    closeExcessChannels(POOL_BUDGET - 1);
    RpcChannel channel = openChannel(endpoint);
    pool.put(endpoint, channel);
    channel.addCloseListener(_ -> pool.remove(endpoint, channel));
    FallbackChannel fallback = fallbackChannels.get(endpoint);
    if (fallback != null) {
      channel.addCloseListener(cause -> fallback.onPooledChannelClosed(cause.getCode()));
    }
    return channel;
  }

  /** As {@link #openChannel}, but {@link #call} also uses it while new connections fail. */
  public RpcChannel openFallbackChannel(Endpoint endpoint) {
    RpcChannel channel = openChannel(endpoint);
    var fallback = new FallbackChannel(this, endpoint, channel);
    fallbackChannels.put(endpoint, fallback);
    channel.addCloseListener(_ -> fallbackChannels.remove(endpoint, fallback));
    return channel;
  }

  /** Opens a channel that the caller owns and must close. */
  public RpcChannel openChannel(Endpoint endpoint) {
    ReverseConnector reverse = reverseConnector;
    return reverse != null && reverse.isNeeded(endpoint)
        ? startChannel(reverse.createChannel(this, endpoint, createConnector(endpoint)), endpoint)
        : openDirectChannel(endpoint);
  }

  /** As {@link #openChannel}, but the channel fails if the peer accepts no new connection. */
  public RpcChannel openDirectChannel(Endpoint endpoint) {
    return startChannel(new RpcChannel(this, null, createConnector(endpoint)), endpoint);
  }

  /** Closes every open channel, which fails its pending calls. */
  public void closeChannels() {
    List.copyOf(openChannels).forEach(RpcChannel::close);
  }

  /** Closes every channel and stops the node's timer, for a node that ends before its loop. */
  public void close() {
    sweepTimer.cancel();
    closeChannels();
  }

  /** Counts the response to a client's request, or its {@link Failure}. */
  void countClientAnswer(int typeCode, MessageLite answer) {
    MessageType type = MessageType.findByCode(typeCode);
    String api = type == null ? "UNKNOWN" : type.name();
    getRequestMetrics().getRequestCounter(api).increment();
    if (answer instanceof Failure failure) {
      getRequestMetrics().countError(api, failure.getCode().name());
    }
  }

  boolean isBroker() {
    return localHello.hasBroker();
  }

  int getBrokerId() {
    return localHello.getBroker().getBrokerId();
  }

  Function<ConnectionHandler, Connection> createConnector(Endpoint endpoint) {
    return handler -> connector.apply(endpoint.address(), handler);
  }

  Hello createHello(Endpoint endpoint) {
    Hello.Builder hello = localHello.toBuilder().setService(endpoint.service());
    if (isBroker() && endpoint.brokerId() != Endpoint.ANY_BROKER) {
      hello.setReceiverId(endpoint.brokerId());
    }
    return isBroker()
        ? PeerProtocol.encodeHello(hello.setPlanHash(initialization.getPlanHash()).build())
        : hello.build();
  }

  /** Returns the oldest channel that {@code brokerId} has opened. Newer ones may serve one call. */
  @Nullable RpcChannel findAcceptedChannel(int brokerId) {
    return openChannels.stream()
        .filter(channel -> channel.isOpen() && channel.getPeerHello().hasBroker())
        .filter(channel -> channel.getPeerHello().getBroker().getBrokerId() == brokerId)
        .findFirst()
        .orElse(null);
  }

  RpcChannel trackChannel(RpcChannel channel) {
    openChannels.add(channel);
    channel.addCloseListener(_ -> openChannels.remove(channel));
    return channel;
  }

  @Nullable RequestDispatcher findDispatcher(@Nullable MessageType type) {
    return dispatchers.get(type);
  }

  @Nullable BiConsumer<RpcChannel, ByteBuf> findMessageHandler(@Nullable MessageType type) {
    return messageHandlers.get(type);
  }

  private static <Q extends MessageLite, R extends MessageLite> void startHandler(
      MessageType type, RpcCall<Q, R> call, Consumer<RpcCall<Q, R>> handler) {
    if (call.getChannel().isFromClient()
        && SenderCheck.isConfirmedOnArrival(type, call.getRequest())) {
      call.runIfAwaited(() -> handler.accept(call));
    } else {
      handler.accept(call);
    }
  }

  private static <H> void registerOnce(Map<MessageType, H> handlers, MessageType type, H handler) {
    if (handlers.putIfAbsent(type, handler) != null) {
      throw new IllegalStateException("type=" + type + " already has a handler");
    }
  }

  private RpcChannel startChannel(RpcChannel channel, Endpoint endpoint) {
    channel.sendHello(createHello(endpoint));
    return trackChannel(channel);
  }

  private void closeExcessChannels(int maxCount) {
    Iterator<RpcChannel> channels = pool.values().iterator();
    while (pool.size() > maxCount && channels.hasNext()) {
      RpcChannel channel = channels.next();
      if (channel.isIdle()) {
        channels.remove();
        channel.close();
      }
    }
  }

  private void closeIdleChannels() {
    closeExcessChannels(POOL_BUDGET);
    for (RpcChannel channel : pool.values()) {
      if (channel.countIdleSweeps() * SWEEP_INTERVAL_NANOS >= IDLE_TIMEOUT_NANOS) {
        channel.close();
      }
    }
  }
}
