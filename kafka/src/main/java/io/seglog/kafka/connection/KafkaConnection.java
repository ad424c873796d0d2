package io.seglog.kafka.connection;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.security.AppendGate;
import io.seglog.security.AuditLog;
import io.seglog.security.ConnectionQuotas;
import io.seglog.security.TopicAuthorizer;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Its requests run concurrently, and it stops reading while too many are
 * in flight or the client does not read its responses. A request that cannot be decoded closes it.
 */
public final class KafkaConnection implements ConnectionHandler, AppendGate.Source {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaConnection.class);

  /** The API key, the version and the correlation id, which start every header version. */
  static final int HEADER_PREFIX_BYTES = 8;

  /** The copy that is kept for retries, and that of the current attempt or of a delayed frame. */
  private static final int RETRIED_BATCH_COPY_COUNT = 2;

  /** Java's admin client selects another broker for these only after a disconnection. */
  private static final Set<ApiKeys> TOPIC_ADMIN_APIS =
      EnumSet.of(
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS);

  private final Connection connection;
  private ApiRegistry registry;
  private final long maxRequestHeapBytes;
  private final MemoryBudget requestMemory;
  private final ResponseQueue responses;
  private final FrameGate frameGate;
  private final RequestGate requestGate;
  private final Map<Class<?>, Object> statesByClass = new LinkedHashMap<>(4);
  private final List<Runnable> closeListeners = new ArrayList<>(0);
  private ClientNetwork network = ClientNetwork.DEFAULT;
  private ClientProfile profile = ClientProfile.DEFAULT;
  private final Map<ApiKeys, Short> versionsByApi = new EnumMap<>(ApiKeys.class);
  private final Set<ApiKeys> refusedApis = EnumSet.noneOf(ApiKeys.class);
  private final Environment environment;
  private final KafkaMetrics metrics;
  private final long startNanos;
  private final SendTimeBound sendTimeBound;
  private CallGuard guard = (_, handler) -> handler.run();
  private @Nullable TopicAuthorizer authorizer;
  private @Nullable ConnectionQuotas quotas;
  private boolean writeQuotaLifted;
  private final KafkaAudit audit = new KafkaAudit(this);
  private @Nullable AppendGate appendGate;
  private @Nullable Consumer<byte[]> tokenHandler;
  private Runnable finishListener = () -> {};
  private BooleanSupplier isolationCheck = () -> false;
  private int pauseCount;
  private boolean peerCloseDeferred;
  private long acceptNanos;
  private boolean closePending;
  private boolean closed;

  public KafkaConnection(
      Environment environment,
      Connection connection,
      ApiRegistry registry,
      long maxRequestHeapBytes,
      MemoryBudget requestMemory,
      MemoryBudget smallProduceMemory,
      FrameMemory frameMemory,
      KafkaMetrics metrics) {
    this.metrics = metrics;
    this.requestMemory = requestMemory;
    this.connection = connection;
    this.registry = registry;
    this.maxRequestHeapBytes = maxRequestHeapBytes;
    startNanos = environment.clock().getNanoTime();
    responses = new ResponseQueue(connection);
    frameGate = new FrameGate(environment, frameMemory, this::updateReading);
    requestGate =
        new RequestGate(
            environment.eventLoop(),
            responses,
            requestMemory,
            smallProduceMemory,
            this::handleDelayedRequest);
    this.environment = environment;
    sendTimeBound = new SendTimeBound(environment, responses, startNanos);
    // A producer with acks=0 closes as soon as its socket has taken the last request.
    connection.enableDrainOnPeerClose();
  }

  public ClientNetwork getNetwork() {
    return network;
  }

  public void setNetwork(ClientNetwork network) {
    this.network = network;
  }

  public void setRegistry(ApiRegistry registry) {
    this.registry = registry;
  }

  /** Passes the next frame to {@code handler}, as a SASL token without a request header. */
  public void expectToken(Consumer<byte[]> handler) {
    tokenHandler = handler;
  }

  public void sendToken(byte[] token) {
    completeCall(
        responses.reserveSlot(0, openReservation()),
        connection.allocateFrame(token.length).writeBytes(token));
  }

  /** {@code isolationCheck} returns whether this broker is cut off from the cluster. */
  public void setIsolationCheck(BooleanSupplier isolationCheck) {
    this.isolationCheck = isolationCheck;
  }

  public void setGuard(CallGuard guard) {
    this.guard = guard;
  }

  /** Changes the size limit of the frames before {@link #setAuthenticated}. */
  public void setMaxFrameBytes(int maxFrameBytes) {
    connection.setMaxFrameBytes(maxFrameBytes);
  }

  /** Lifts the size limit of the handshake, and applies the quotas of the client's principal. */
  public void setAuthenticated(TopicAuthorizer authorizer) {
    this.authorizer = authorizer;
    frameGate.setPrincipal(authorizer.getPrincipal().getName());
    requestGate.setPrincipal(authorizer.getPrincipal().getName());
    connection.setMaxFrameBytes(Frames.MAX_SIZE_BYTES);
    getQuotas().setPrincipal(authorizer.getPrincipal());
    appendGate = getQuotas().openAppendGate(environment, this);
  }

  public void setQuotas(ConnectionQuotas quotas) {
    this.quotas = quotas;
  }

  public ConnectionQuotas getQuotas() {
    return requireNonNull(quotas);
  }

  public KafkaMetrics getMetrics() {
    return metrics;
  }

  KafkaAudit getAudit() {
    return audit;
  }

  public AuditLog createAuditLog() {
    return new AuditLog(
        authorizer == null ? null : authorizer.getPrincipal().getName(),
        getRemoteAddress(),
        "kafka");
  }

  /** Admits the connection's remaining appends without delay. Call {@link #closeOutput} too. */
  public void liftWriteQuota() {
    AppendGate gate = appendGate;
    appendGate = null;
    writeQuotaLifted = true;
    if (gate != null) {
      gate.releaseHeldFrame();
    }
  }

  /** See {@link AppendGate#bypassQuota}. */
  public void bypassWriteQuota(long durationNanos) {
    if (appendGate != null) {
      appendGate.bypassQuota(durationNanos);
    }
  }

  /** Returns whether an append waits for the write quota. */
  public boolean isDelayedByQuota() {
    return appendGate != null && pauseCount > 0 && appendGate.getDelayMillis() > 0;
  }

  /** Returns whether requests may wait unread because of this broker's backpressure. */
  public boolean isReadingPaused() {
    return pauseCount > 0
        || responses.isFull()
        || hasDelayedRequest()
        || frameGate.isAwaitingMemory();
  }

  /** Returns whether a frame that needs a reservation, perhaps a Produce, waits or is arriving. */
  public boolean isExpectingLargeFrame() {
    return frameGate.isAwaitingMemory() || frameGate.isReceivingReservedFrame();
  }

  /** Keeps up the backpressure after the client has closed. See {@link Connection}. */
  public void deferPeerClose() {
    if (!peerCloseDeferred) {
      peerCloseDeferred = true;
      connection.deferPeerClose();
    }
  }

  /** Returns whether a request has been read, but waits for {@code request.memory.bytes}. */
  public boolean hasDelayedRequest() {
    return requestGate.hasWaitingFrame();
  }

  /** Returns an empty reservation of {@code request.memory.bytes} in this client's account. */
  @Override
  public MemoryBudget.Reservation openReservation() {
    return requestGate.openReservation();
  }

  /** Returns null if security is off. */
  public @Nullable TopicAuthorizer getAuthorizer() {
    return authorizer;
  }

  public List<X509Certificate> getPeerChain() {
    return connection.getPeerChain();
  }

  public Address getRemoteAddress() {
    return connection.getRemoteAddress();
  }

  /** Unlike {@link #getStartNanos}, this is no later if the first request is delayed. */
  public long getAcceptNanos() {
    return acceptNanos;
  }

  public void setAcceptNanos(long newAcceptNanos) {
    acceptNanos = newAcceptNanos;
    sendTimeBound.recordAccept(newAcceptNanos);
  }

  /** Returns when the first request arrived. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns a time before the client sent the topic change that is being dispatched. */
  public long getNotBeforeNanos() {
    return sendTimeBound.getNotBeforeNanos();
  }

  OptionalLong findBackpressureStartNanos() {
    return sendTimeBound.findBackpressureStartNanos();
  }

  public ClientProfile getProfile() {
    return profile;
  }

  void setProfile(ClientProfile profile) {
    this.profile = profile;
    if (profile.ignoresEndOfStream()) {
      connection.enableResetOnExit();
    }
  }

  /** Returns whether the client has sent a request with {@code key} before the current one. */
  public boolean hasUsedApi(ApiKeys key) {
    return versionsByApi.containsKey(key);
  }

  /** Returns what a handler keeps for this connection, which {@code factory} creates once. */
  public <T> T getState(Class<T> stateClass, Function<KafkaConnection, T> factory) {
    Object state = statesByClass.get(stateClass);
    if (state == null) {
      state = factory.apply(this);
      statesByClass.put(stateClass, state);
    }
    return stateClass.cast(state);
  }

  /** Adds a listener. Call this before the handler of a request returns. */
  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  /** Delivers no further request until each pause has had its {@link #resumeReading}. */
  @Override
  public void pauseReading() {
    pauseCount++;
    updateReading();
  }

  @Override
  public void resumeReading() {
    pauseCount--;
    updateReading();
  }

  public ByteBuf allocateFrame(int sizeBytes) {
    return connection.allocateFrame(sizeBytes);
  }

  @Override
  public void close() {
    connection.close();
  }

  /**
   * Makes the client close the connection, and serves the requests that it sends until then. They
   * get no response.
   */
  public void closeOutput() {
    connection.closeOutput();
  }

  /** See {@link Connection#enableResetOnExit}. */
  public void enableResetOnExit() {
    connection.enableResetOnExit();
  }

  /** See {@link Connection#closeWithReset}. */
  public void closeWithReset() {
    connection.closeWithReset();
  }

  /** Sets a listener that runs once the connection is closed and all its requests are complete. */
  public void setFinishListener(Runnable listener) {
    finishListener = listener;
  }

  @Override
  public boolean admitFrame(int sizeBytes) {
    // A frame that has entered frameGate must not pause, because it holds that gate's memory.
    boolean isAdmitted =
        (appendGate == null || !frameGate.isIdle() || appendGate.admitFrameSize(sizeBytes))
            && frameGate.admitFrame(sizeBytes);
    if (!isAdmitted) {
      // The unread frame may be the first Produce with acks=0.
      deferPeerClose();
    }
    return isAdmitted;
  }

  @Override
  public void onFrame(ByteBuf frame) {
    frameGate.completeFrame();
    Consumer<byte[]> handler = tokenHandler;
    if (handler != null) {
      tokenHandler = null;
      handler.accept(ByteBufUtil.getBytes(frame));
      return;
    }
    Frames.requireReadable(frame, HEADER_PREFIX_BYTES, "Kafka request header");
    boolean isProduce = frame.getShort(frame.readerIndex()) == ApiKeys.PRODUCE.id;
    if (isProduce && !versionsByApi.containsKey(ApiKeys.PRODUCE)) {
      // The first request selects the quota, by its client id and by a login with a certificate.
      selectQuotas(readClientId(frame));
      if (!guard.admitApi(ApiKeys.PRODUCE)) {
        return;
      }
    }
    if (appendGate != null && isProduce) {
      appendGate.admitFrame(frame, this::handleFrame);
      if (pauseCount > 0) {
        // The write quota holds the frame undecoded, and it may be the first with acks=0.
        deferPeerClose();
      }
    } else {
      handleFrame(frame);
    }
  }

  private static String readClientId(ByteBuf frame) {
    try {
      return RequestHeader.parse(frame.nioBuffer().slice()).clientId();
    } catch (RuntimeException e) {
      throw new MalformedDataException(
          RequestNames.describeFrame(frame.nioBuffer().slice()) + " has a malformed header", e);
    }
  }

  private void handleFrame(ByteBuf frame) {
    ByteBuffer buffer = frame.nioBuffer().slice();
    short keyId = buffer.getShort(0);
    short version = buffer.getShort(Short.BYTES);
    if (ApiKeys.hasId(keyId) && registry.isSupported(ApiKeys.forId(keyId), version)) {
      if (guard.admitApi(ApiKeys.forId(keyId))) {
        handleRequest(buffer, null);
      }
    } else if (keyId == ApiKeys.API_VERSIONS.id) {
      // A newer client reads this refusal as version 0, and retries with a listed version.
      ApiMessage refusal = registry.createVersionRefusal();
      completeCall(
          responses.reserveSlot(0, openReservation()),
          encodeResponse(buffer.getInt(Integer.BYTES), refusal, (short) 0));
    } else {
      throw new MalformedDataException(RequestNames.describeFrame(buffer) + " is not supported");
    }
    updateReading();
  }

  @Override
  public void onWritable() {
    responses.startDeferredTask();
    updateReading();
  }

  @Override
  public void onClose(Failure cause) {
    if (appendGate != null) {
      // A producer with acks=0 does not send it again.
      appendGate.releaseHeldFrame();
    }
    requestGate.close();
    frameGate.completeFrame();
    releaseHandledFrame();
    if (hasDelayedRequest()) {
      closePending = true;
      responses.close();
    } else {
      completeClose();
    }
  }

  private void completeClose() {
    closed = true;
    closeListeners.forEach(Runnable::run);
    responses.close();
    reportIfFinished();
  }

  /** Returns the frame, or closes the connection if the version cannot express the response. */
  @Nullable ByteBuf encodeResponse(int correlationId, ApiMessage response, short version) {
    guard.filterResponse(response);
    if (appendGate != null && response instanceof ProduceResponseData produceResponse) {
      produceResponse.setThrottleTimeMs(appendGate.getDelayMillis());
    }
    if (profile.avoidsThrottlingBroker() && isolationCheck.getAsBoolean()) {
      IsolationThrottle.throttleWithoutProgress(response);
    }
    try {
      return ResponseWriter.encodeResponse(connection, correlationId, response, version);
    } catch (RuntimeException e) {
      // Responses repeat the client's strings, so a client can cause this outside onFrame.
      LOG.warn(
          "closing the connection to {}: cannot encode a Kafka response", getRemoteAddress(), e);
      connection.close();
      return null;
    }
  }

  void runWhenWritable(ResponseQueue.Slot slot, Runnable task) {
    responses.deferTask(slot, task);
  }

  boolean isClosed() {
    return closed;
  }

  void completeCall(ResponseQueue.Slot slot, @Nullable ByteBuf frame) {
    sendTimeBound.recordResponse(slot);
    responses.completeSlot(slot, frame);
    updateReading();
    reportIfFinished();
  }

  private void reportIfFinished() {
    if (closed && responses.isEmpty()) {
      finishListener.run();
    }
  }

  private void handleDelayedRequest(ByteBuffer buffer, MemoryBudget.Reservation reservation) {
    try {
      handleRequest(buffer, reservation);
    } catch (RuntimeException e) {
      LOG.warn("closing the connection to {}: cannot handle a request", getRemoteAddress(), e);
      reservation.release();
      connection.close();
    }
    updateReading();
    if (closePending) {
      completeClose();
    }
  }

  /** {@code grantedReservation} is null unless the request has waited for it. */
  private void handleRequest(
      ByteBuffer buffer, MemoryBudget.@Nullable Reservation grantedReservation) {
    var reader = new RequestReader(buffer, maxRequestHeapBytes);
    RequestHeader header;
    AbstractRequest request;
    long handlerBytes;
    try {
      short headerVersion =
          ApiKeys.forId(buffer.getShort(0)).requestHeaderVersion(buffer.getShort(Short.BYTES));
      header = new RequestHeader(new RequestHeaderData(reader, headerVersion), headerVersion);
      header.data().setClientId(requireNonNullElse(header.clientId(), ""));
      handlerBytes =
          RequestScanner.estimateHandlerBytes(
              header.apiKey(), header.apiVersion(), buffer, requestMemory.getLimitBytes());
      request = RequestDecoder.decodeRequest(header.apiKey(), header.apiVersion(), reader);
    } catch (RuntimeException e) {
      throw new MalformedDataException(
          RequestNames.describeFrame(buffer) + " is malformed: " + Failures.quoteText(e.toString()),
          e);
    }
    if (request instanceof ProduceRequest produce && profile.needsBrokerRetries(produce)) {
      handlerBytes += (long) RETRIED_BATCH_COPY_COUNT * buffer.limit();
    }
    long heapBytes = reader.getHeapBytes() + handlerBytes;
    MemoryBudget.Reservation reservation =
        grantedReservation != null
            ? grantedReservation
            : requestGate.tryAdmitRequest(heapBytes, header.apiKey() == ApiKeys.PRODUCE);
    if (reservation == null) {
      if (request instanceof ProduceRequest produce && produce.acks() == 0) {
        deferPeerClose();
      }
      delayRequest(header, buffer.rewind(), heapBytes);
      return;
    }
    ResponseQueue.Slot slot =
        responses.reserveSlot(buffer.limit() + reader.getHeapBytes(), reservation);
    requestGate.recordAdmission(slot, heapBytes, header.apiKey() == ApiKeys.PRODUCE);
    profile = profile.refineByRequest(header, versionsByApi);
    sendTimeBound.recordRequest(slot, header.apiKey(), profile);
    selectQuotas(header.clientId());
    metrics.countRequest(header.apiKey());
    var call = new KafkaCall<>(this, header, request, slot, reader.getHeapBytes());
    // The guard may replace the registry, so the field is read only when the handler runs.
    try {
      guard.admitCall(call, () -> dispatchCall(call));
    } catch (RuntimeException e) {
      slot.releaseRequest(0);
      throw e;
    }
    versionsByApi.put(header.apiKey(), header.apiVersion());
  }

  /** Without security, appends pass a gate only once their client id has a quota. */
  private void selectQuotas(String clientId) {
    if (quotas != null) {
      quotas.recordRequest(clientId);
      if (appendGate == null && !writeQuotaLifted && quotas.hasClientWriteLimit()) {
        appendGate = quotas.openAppendGate(environment, this);
      }
    }
  }

  private void dispatchCall(KafkaCall<AbstractRequest> call) {
    if (profile.repeatsAdminRequests()
        && TOPIC_ADMIN_APIS.contains(call.getHeader().apiKey())
        && isolationCheck.getAsBoolean()) {
      call.closeConnection();
    } else if (SendTimeBound.isAdminChange(call.getRequest())
        && connection.mayBeDelayedByOutage()) {
      // Only a caller that still waits repeats the request.
      logRefusal(
          call.getHeader(),
          new ApiException("a network outage may have delayed the change past its timeout"));
      call.closeConnection();
    } else {
      registry.dispatchCall(call);
    }
  }

  private void delayRequest(RequestHeader header, ByteBuffer frame, long heapBytes) {
    boolean isProduce = header.apiKey() == ApiKeys.PRODUCE;
    // Thousands of producers may wait at once, so even their small frames keep a reservation.
    boolean isSmallProduce = isProduce && frame.remaining() <= FrameMemory.MAX_SMALL_FRAME_BYTES;
    if (!isSmallProduce && !frameGate.tryRetainFrame(frame.remaining())) {
      logRefusal(
          header,
          new ApiException(
              "request.memory.bytes=%d lacks its heapBytes=%d, and waiting frames fill %s"
                  .formatted(
                      requestMemory.getLimitBytes(), heapBytes, KafkaSettings.MEMORY_BYTES.key())));
      connection.close();
      return;
    }
    requestGate.delayFrame(frame, heapBytes, isProduce);
    if (isProduce) {
      // A graceful stop waits only for the connections of producers.
      versionsByApi.put(ApiKeys.PRODUCE, header.apiVersion());
    }
  }

  /** Logs the first refusal of each API. */
  void logRefusal(RequestHeader header, ApiException cause) {
    if (refusedApis.add(header.apiKey())) {
      LOG.warn(
          "refusing {} from {}: {}",
          RequestNames.describeRequest(header.apiKey().id, header.apiVersion(), header.clientId()),
          getRemoteAddress(),
          Failures.quoteText(String.valueOf(cause.getMessage())));
    }
  }

  private void releaseHandledFrame() {
    if (frameGate.isIdle() && !hasDelayedRequest()) {
      frameGate.releaseFrame();
    }
  }

  private void updateReading() {
    releaseHandledFrame();
    boolean isPaused = isReadingPaused() || !connection.isWritable();
    sendTimeBound.recordReadState(isPaused);
    // A pause within a reserved frame would withhold its memory from other connections.
    connection.setReadingPaused(isPaused && !frameGate.isReceivingReservedFrame());
  }
}
