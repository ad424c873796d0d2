package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.MessageBatcher;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An on-demand connection to one endpoint, with a failure detector.
 *
 * <p>While work is pending, a link that receives nothing sends a ping, and fails if it still
 * receives nothing. A failed link is unavailable until the broker answers a probe, so no request
 * waits on a broker that is known to be down.
 */
public class BrokerLink {
  protected static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int PING_AFTER_TICKS = 2;
  private static final int OVERDUE_PING_TICKS = 4;
  private static final int PATH_DELAY_FACTOR = 2;
  private static final int UNDELAYED_PING_COUNT = 4;
  private static final int MAX_PING_DELAY_TICKS = 20;
  private static final int MIN_SILENCE_LIMIT_TICKS = 6;
  private static final int MAX_SILENCE_LIMIT_TICKS = 200;
  private static final int SLOW_LIMIT_FACTOR = 8;
  private static final int MAX_SLOW_LIMIT_TICKS = 50;
  private static final long SLOW_LIMIT_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MIN_PROBE_LIMIT_TICKS = 15;
  private static final int MAX_PROBE_LIMIT_DOUBLINGS = 3;
  private static final int FAILOVER_CONNECT_LIMIT_TICKS = 30;
  private static final int SUSPICION_CHECK_TICKS = 4;
  private static final int SUBSTITUTE_LIMIT_TICKS = 80;

  /** A follower that holds a request for a recovery answers it within 3 s, without a ping. */
  private static final int SUBSTITUTE_PING_AFTER_TICKS = 60;

  /** Exceeds the silences of a leader and then of its follower, which precede the question. */
  private static final long MIN_EARLIER_SUSPICION_MILLIS = 1500;

  private static final long SUBSTITUTION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_CONGESTION_TICKS = 40;
  private static final int FALSE_TIMEOUTS_PER_TICK = 3;
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long SILENCE_LIMIT_RESET_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);
  private static final long TEMPORARY_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A leader that refuses because of a silent follower has waited at least this long for it. */
  private static final long RECENT_PING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final Backoff PROBE_BACKOFF = Backoff.ofMillis(20, 500);

  /** The reply may follow a slow frame, and a call that times out closes the connection. */
  private static final long SILENCE_PING_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final ClientContext context;
  private final Environment environment;
  private final Endpoint endpoint;
  private final LongAdder silentConnectionCount;

  private @Nullable RpcChannel channel;
  private @Nullable MessageBatcher batcher;
  private int pendingCallCount;

  /** The repeating check while {@code monitoring}, and otherwise the idle timeout. */
  private Cancellable timer = Cancellable.NONE;

  private boolean monitoring;
  private boolean temporary;
  private boolean closedWhileIdle;
  private long checkedFrameCount;
  private int checkedUndeliveredBytes;
  private int silentTicks;

  /** The pings for silence since the last request. */
  private int pingCount;

  /** Whether the current silence has had no ping, because the broker is a substitute. */
  private boolean pingDeferred;

  /** Whether the broker's host has completed the TCP handshake, as of the last tick. */
  private boolean established;

  private int silenceLimitTicks = MIN_SILENCE_LIMIT_TICKS;
  private long lastLongSilenceNanos;

  /** On a control link, the limit for all links to its broker that its late answers have caused. */
  private int slowLimitTicks;

  private long slowAnswerNanos;

  /** Why the link is unavailable, or null if it is available. */
  private @Nullable Failure outage;

  /** The failed leader whose clients this link's broker has taken over, and since when. */
  private @Nullable BrokerLink replacedLink;

  private long replacedNanos;
  private boolean servesOtherRanges;
  private boolean awaitingPing;
  private @Nullable Long pingAnswerNanos;
  private boolean probing;
  private int failedProbeCount;
  private long nextProbeNanos;

  /** The end of the last outage in which the broker was silent for more than one probe. */
  private @Nullable Long returnNanos;

  protected BrokerLink(ClientContext context, Endpoint endpoint) {
    this.context = context;
    this.endpoint = endpoint;
    environment = context.getEnvironment();
    silentConnectionCount =
        environment
            .metrics()
            .registerCounter(
                "client_silent_connections", "Connections closed because the broker was silent.");
  }

  /** Returns whether requests should use this link. If not, starts a probe when one is due. */
  public final boolean checkAvailable() {
    if (outage != null && !probing && getNanoTime() - nextProbeNanos >= 0) {
      probing = true;
      sendPing(getChannel(), PING_TIMEOUT_NANOS, this::handleProbeResult);
    }
    return outage == null;
  }

  /** Sends one request, as {@link RpcChannel#call} does. */
  public final <Q extends MessageLite, R extends MessageLite> void call(
      RpcMethod<Q, R> method,
      Q request,
      long timeoutNanos,
      BiConsumer<Result<R>, ByteBuf> callback) {
    pendingCallCount++;
    getChannel()
        .call(
            method,
            request,
            Unpooled.EMPTY_BUFFER,
            timeoutNanos,
            (result, attachment) -> {
              pendingCallCount--;
              callback.accept(result, attachment);
            });
  }

  /** Closes the connection, if any. The next use opens another. */
  public final void disconnect() {
    closeChannel(
        Failures.create(ErrorCode.OUTCOME_UNKNOWN, "connection to " + endpoint + " was closed"));
  }

  /** Returns the frame for one more entry. A link sends one-way messages of only one type. */
  protected final ByteBuf beginEntry(MessageType type) {
    RpcChannel openChannel = getChannel();
    if (batcher == null) {
      batcher = new MessageBatcher(environment.eventLoop(), openChannel, type);
    }
    return batcher.beginEntry();
  }

  /** Sends the open frame, so that the next entry starts another. */
  protected final void endFrame() {
    if (batcher != null) {
      batcher.sendFrame();
    }
  }

  /** Returns whether {@link #beginEntry} would add to a frame that already has entries. */
  public final boolean hasOpenFrame() {
    return batcher != null && batcher.getAllocatedBytes() > 0;
  }

  protected final boolean isWritable() {
    return channel == null || channel.isWritable();
  }

  /** Returns whether the link expects one-way messages, so that silence must be detected. */
  protected boolean isAwaitingMessages() {
    return false;
  }

  /**
   * Returns the ticks after a frame that do not count as silence. Requests that have outlasted
   * several pings wait for a busy cluster, which further pings would slow down.
   */
  protected int getExtraPingDelayTicks() {
    return Math.clamp(4L * (pingCount - UNDELAYED_PING_COUNT), 0, MAX_PING_DELAY_TICKS);
  }

  protected void onMessage(ByteBuf payload) {
    throw new MalformedDataException(endpoint + " sent a one-way message on a link for calls");
  }

  protected void onWritable() {}

  /** Called when the connection has ended. No message of that connection is delivered later. */
  protected void onDisconnect(Failure cause) {}

  static void dispatchMessage(RpcChannel channel, ByteBuf payload) {
    channel
        .getState(
            BrokerLink.class,
            _ -> {
              throw new AssertionError("channel to " + channel.getRemoteAddress() + " has no link");
            })
        .onMessage(payload);
  }

  /** Returns whether the broker has answered on the current connection. */
  final boolean hasAnswered() {
    return channel != null && channel.getReceivedFrameCount() > 0;
  }

  /** Returns whether the broker has sent nothing since the idle timeout closed its connection. */
  final boolean isUnconfirmedSinceIdleTimeout() {
    return closedWhileIdle && !hasAnswered();
  }

  /** Returns whether a silence that is long enough for a failover has ended after {@code nanos}. */
  final boolean hasReturnedSince(long nanos) {
    return returnNanos != null && returnNanos - nanos > 0;
  }

  /** Returns whether the broker has just answered a ping of this method. If not, sends one. */
  final boolean checkRecentPing() {
    if (pingAnswerNanos != null && getNanoTime() - pingAnswerNanos < RECENT_PING_NANOS) {
      return true;
    }
    if (!awaitingPing) {
      awaitingPing = true;
      call(
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          PING_TIMEOUT_NANOS,
          (result, _) -> {
            awaitingPing = false;
            pingAnswerNanos = result.isSuccess() ? getNanoTime() : null;
          });
    }
    return false;
  }

  /**
   * Opens a connection, and runs {@code answerTask} if a ping is answered. Returns false if a
   * connection exists.
   */
  final boolean tryConnect(Runnable answerTask) {
    if (channel != null) {
      return false;
    }
    callPing(answerTask);
    return true;
  }

  /** Runs {@code answerTask} if a ping is answered. */
  final void callPing(Runnable answerTask) {
    call(
        ClientMethods.PING,
        Empty.getDefaultInstance(),
        PING_TIMEOUT_NANOS,
        (result, _) -> {
          if (result.isSuccess()) {
            answerTask.run();
          }
        });
  }

  /** Sets whether the connection closes soon after its last call, instead of minutes later. */
  final void setTemporary(boolean temporary) {
    if (temporary && !this.temporary && channel != null && !monitoring) {
      scheduleIdleTimeout(TEMPORARY_IDLE_TIMEOUT_NANOS);
    }
    this.temporary = temporary;
  }

  /**
   * Records that this link's broker is a follower of the unavailable {@code leaderLink}. All
   * clients of that leader arrive at once, so it may be silent for seconds. Leaving it would only
   * add connections, unless gossip suspected it before that leader failed.
   */
  final void substituteFor(BrokerLink leaderLink) {
    replacedLink = leaderLink;
    replacedNanos = getNanoTime();
  }

  /**
   * Records that a range which can do without this broker uses the connection. Even a substitute is
   * then left once gossip suspects it.
   */
  final void markServingOtherRange() {
    servesOtherRanges = true;
  }

  final int getPendingCallCount() {
    return pendingCallCount;
  }

  final @Nullable Failure getOutage() {
    return outage;
  }

  /** Makes the link unavailable until a probe succeeds. Pending calls continue. */
  final void markUnavailable(Failure cause) {
    if (outage == null) {
      failedProbeCount = 0;
      nextProbeNanos = getNanoTime();
    }
    outage = cause;
  }

  private RpcChannel getChannel() {
    if (pingCount > UNDELAYED_PING_COUNT) {
      silentTicks = Math.max(0, silentTicks);
    }
    pingCount = 0;
    if (!monitoring) {
      monitoring = true;
      silentTicks = 0;
      timer.cancel();
      timer = environment.eventLoop().scheduleRepeating(TICK_NANOS, this::checkSilence);
    }
    if (channel == null) {
      RpcChannel newChannel = context.openChannel(endpoint);
      newChannel.getState(BrokerLink.class, _ -> this);
      newChannel.addWritableListener(this::onWritable);
      newChannel.addCloseListener(cause -> {
        if (newChannel.equals(channel)) {
          failLink(cause);
        }
      });
      checkedFrameCount = 0;
      checkedUndeliveredBytes = 0;
      established = false;
      channel = newChannel;
    }
    return channel;
  }

  private void checkSilence() {
    RpcChannel openChannel = requireNonNull(channel);
    established |= openChannel.getUnsentBytes() == 0;
    if (pendingCallCount == 0 && !probing && !isAwaitingMessages()) {
      monitoring = false;
      scheduleIdleTimeout(temporary ? TEMPORARY_IDLE_TIMEOUT_NANOS : IDLE_TIMEOUT_NANOS);
    } else if (openChannel.getReceivedFrameCount() != checkedFrameCount
        || openChannel.getUndeliveredBytes() != checkedUndeliveredBytes) {
      if (silentTicks > PING_AFTER_TICKS
          && !pingDeferred
          && outage == null
          && checkedFrameCount > 0) {
        recordSlowAnswer(silentTicks - PING_AFTER_TICKS);
      }
      silentTicks = -getExtraPingDelayTicks();
    } else {
      countSilentTick(openChannel);
    }
    checkedFrameCount = openChannel.getReceivedFrameCount();
    checkedUndeliveredBytes = openChannel.getUndeliveredBytes();
  }

  /** A broker whose answers are late is probably overloaded, and its next ones may be later. */
  private void recordSlowAnswer(int delayTicks) {
    BrokerLink controlLink = getControlLink();
    int limitTicks =
        Math.min(MAX_SLOW_LIMIT_TICKS, MIN_SILENCE_LIMIT_TICKS + SLOW_LIMIT_FACTOR * delayTicks);
    if (limitTicks >= controlLink.getSlowLimitTicks()) {
      controlLink.slowLimitTicks = limitTicks;
      controlLink.slowAnswerNanos = getNanoTime();
    }
  }

  /** Returns a limit that halves every {@code SLOW_LIMIT_HALF_LIFE_NANOS}. */
  private int getSlowLimitTicks() {
    long halvingCount = (getNanoTime() - slowAnswerNanos) / SLOW_LIMIT_HALF_LIFE_NANOS;
    return slowLimitTicks >> Math.clamp(halvingCount, 0, Integer.SIZE - 1);
  }

  private void scheduleIdleTimeout(long timeoutNanos) {
    timer.cancel();
    timer =
        environment
            .eventLoop()
            .schedule(
                timeoutNanos,
                () -> {
                  disconnect();
                  closedWhileIdle = true;
                });
  }

  private void countSilentTick(RpcChannel openChannel) {
    silentTicks++;
    if (silentTicks <= PING_AFTER_TICKS) {
      pingDeferred = silentTicks == PING_AFTER_TICKS;
    }
    if (pingDeferred) {
      sendPingUnlessSubstitute(openChannel);
    }
    if (silentTicks >= OVERDUE_PING_TICKS && outage == null && !pingDeferred) {
      context.getPathDelay().recordSilence(endpoint.address());
    }
    if (silentTicks < MIN_SILENCE_LIMIT_TICKS) {
      return;
    }
    if (getNanoTime() - lastLongSilenceNanos > SILENCE_LIMIT_RESET_NANOS) {
      silenceLimitTicks = MIN_SILENCE_LIMIT_TICKS;
    }
    lastLongSilenceNanos = getNanoTime();
    boolean substitutes = silentTicks < SUBSTITUTE_LIMIT_TICKS && isSubstitute();
    // A follower that was away before its leader failed has left the recovery to the other one.
    if (substitutes
        && !servesOtherRanges
        && silentTicks != MIN_SILENCE_LIMIT_TICKS
        && !isQueuedAfterLeaderReturn()) {
      return;
    }
    if (!substitutes && silentTicks >= computeLimitTicks()) {
      failSilentLink();
    } else if (!probing && (silentTicks - MIN_SILENCE_LIMIT_TICKS) % SUSPICION_CHECK_TICKS == 0) {
      // The limit was extended because the broker may only be slow. Its peers know better.
      long frameCount = openChannel.getReceivedFrameCount();
      context
          .getControlClient()
          .runIfSuspected(
              endpoint.address(),
              substitutes && !servesOtherRanges ? MIN_EARLIER_SUSPICION_MILLIS : 0,
              () -> {
                if (openChannel.equals(channel)
                    && openChannel.getReceivedFrameCount() == frameCount) {
                  failSilentLink();
                }
              });
    }
  }

  /**
   * A substitute's limit is seconds away, and the pings of all clients of the failed leader would
   * double its packets. If that limit ends first, the silence counts from the ping.
   */
  private void sendPingUnlessSubstitute(RpcChannel openChannel) {
    if (servesOtherRanges || !isSubstitute()) {
      silentTicks = PING_AFTER_TICKS;
    } else if (silentTicks < SUBSTITUTE_PING_AFTER_TICKS) {
      return;
    }
    pingDeferred = false;
    pingCount++;
    sendPing(openChannel, SILENCE_PING_TIMEOUT_NANOS, _ -> {});
  }

  private boolean isSubstitute() {
    return replacedLink != null
        && !probing
        && getNanoTime() - replacedNanos < SUBSTITUTION_NANOS
        && (!replacedLink.checkAvailable() || isQueuedAfterLeaderReturn());
  }

  /**
   * Returns whether the failed leader is back too late to lead, while the connection waits to be
   * accepted. That leader would redirect to a new connection, at the end of the same queue.
   */
  private boolean isQueuedAfterLeaderReturn() {
    return replacedLink != null
        && replacedLink.hasReturnedSince(replacedNanos)
        && !hasAnswered()
        && established;
  }

  private void failSilentLink() {
    if (!probing) {
      context.getTimeouts().addEvent();
    }
    silentConnectionCount.increment();
    failLink(
        Failures.create(
            ErrorCode.TIMEOUT,
            "%s sent nothing for %d ms"
                .formatted(
                    endpoint.address(), TimeUnit.NANOSECONDS.toMillis(silentTicks * TICK_NANOS))));
  }

  private int computeLimitTicks() {
    int minLimitTicks = 0;
    if (probing) {
      minLimitTicks =
          MIN_PROBE_LIMIT_TICKS << Math.min(failedProbeCount, MAX_PROBE_LIMIT_DOUBLINGS);
    } else if (outage == null
        && checkedFrameCount == 0
        && context.hasRecentTimeout()
        && getControlLink().outage == null) {
      // After a failure, all clients of the failed broker connect to the same few survivors.
      minLimitTicks = FAILOVER_CONNECT_LIMIT_TICKS;
    }
    // Under congestion all links are slow, and replacing their connections would sustain it.
    long pathDelayNanos = probing ? 0 : context.getPathDelay().getDelayNanos();
    double congestionTicks =
        context.getFalseTimeouts().getCount() / FALSE_TIMEOUTS_PER_TICK
            + (double) (PATH_DELAY_FACTOR * pathDelayNanos) / TICK_NANOS;
    int slowTicks = probing ? 0 : getControlLink().getSlowLimitTicks();
    return Math.max(Math.max(silenceLimitTicks, slowTicks), minLimitTicks)
        + (int) Math.min(MAX_CONGESTION_TICKS, congestionTicks);
  }

  private static void sendPing(
      RpcChannel openChannel, long timeoutNanos, Consumer<Result<PingResponse>> callback) {
    openChannel.call(ClientMethods.PING, Empty.getDefaultInstance(), timeoutNanos, callback);
  }

  private void handleProbeResult(Result<PingResponse> result) {
    if (result.isFailure()) {
      // A connection that has closed ends the probe through failLink instead.
      probing &= channel == null || !channel.isOpen();
      return;
    }
    // If the first probe after a silence is answered, the broker or the network was only slow.
    // Without a longer limit, a large frame on a slow network would be abandoned every time.
    if (failedProbeCount == 0 && outage != null && outage.getCode() == ErrorCode.TIMEOUT) {
      silenceLimitTicks = Math.min(MAX_SILENCE_LIMIT_TICKS, silenceLimitTicks * 3 / 2);
      context.getFalseTimeouts().addEvent();
    }
    if (failedProbeCount > 0 && outage != null && outage.getCode() == ErrorCode.TIMEOUT) {
      returnNanos = getNanoTime();
    }
    probing = false;
    outage = null;
  }

  private void failLink(Failure cause) {
    if (cause.getCode() == ErrorCode.AUTHENTICATION_FAILED) {
      // The broker is up. An outage would hide this failure from later requests behind retries.
      outage = null;
      closeChannel(cause);
      return;
    }
    if (probing) {
      nextProbeNanos =
          getNanoTime() + PROBE_BACKOFF.computeDelayNanos(failedProbeCount++, environment.random());
    } else {
      // A lookup often follows, and must not wait for a second timeout on the same broker.
      getControlLink().markUnavailable(cause);
    }
    markUnavailable(cause);
    closeChannel(cause);
  }

  private BrokerLink getControlLink() {
    return context.getCallLinks().getLink(Endpoint.ofControlLoop(endpoint.address()));
  }

  private void closeChannel(Failure cause) {
    if (channel != null) {
      channel.close();
      channel = null;
      closedWhileIdle = false;
      batcher = null;
      timer.cancel();
      monitoring = false;
      probing = false;
      servesOtherRanges = false;
      onDisconnect(cause);
    }
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }
}
