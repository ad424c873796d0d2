package io.seglog.client.consumer;

import io.netty.buffer.ByteBuf;
import io.seglog.client.common.BrokerLink;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.frame.SubscriptionFrames;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One consumer's connection to one data loop, with its subscriptions and their shared credit. */
final class SubscriptionLink extends BrokerLink implements SubscriptionFrames.PushHandler {
  private static final int MAX_PINGS_PER_TICK = 64;

  /** A consumer with at most this many links pings each after the shortest silence. */
  private static final int MAX_FAST_PING_LINK_COUNT = 4;

  private static final int MAX_INACTIVE_DELAY_TICKS = 50;

  private final FlowControl flowControl;
  private final Map<Integer, Assignment> assignmentsById = new HashMap<>();
  private final Clock clock;
  private final Environment environment;
  private SubscribeWindow window;
  private long lastPushNanos;
  private long meanPushIntervalNanos;
  private int nextSubscriptionId;
  private boolean connected;

  /** Bytes granted on this connection, minus bytes received. */
  private long creditBytes;

  SubscriptionLink(ClientContext context, Endpoint endpoint, FlowControl flowControl) {
    super(context, endpoint);
    this.flowControl = flowControl;
    clock = context.getEnvironment().clock();
    lastPushNanos = clock.getNanoTime();
    environment = context.getEnvironment();
    window = new SubscribeWindow(environment, this);
  }

  /** Subscribes {@code assignment} until the result is cancelled or the subscription fails. */
  Cancellable subscribe(Assignment assignment, RangeId rangeId, long offset, Isolation isolation) {
    if (!connected) {
      connected = true;
      flowControl.addConnectedLinks(1);
    }
    int subscriptionId = nextSubscriptionId++;
    assignmentsById.put(subscriptionId, assignment);
    window.addCommand(
        subscriptionId,
        () ->
            SubscriptionFrames.writeSubscribe(
                beginCommand(), subscriptionId, rangeId, offset, isolation));
    grantCredit();
    return () -> {
      if (assignmentsById.remove(subscriptionId) != null && !window.cancelCommand(subscriptionId)) {
        SubscriptionFrames.writeUnsubscribe(beginCommand(), subscriptionId);
      }
    };
  }

  /** Restores the window once a quarter of it has been used. */
  void grantCredit() {
    int windowBytes = flowControl.getPushWindowBytes();
    if (windowBytes > 0 && creditBytes <= windowBytes - windowBytes / 4 && isAwaitingMessages()) {
      SubscriptionFrames.writeCredit(beginCommand(), (int) (windowBytes - creditBytes));
      creditBytes = windowBytes;
    }
  }

  @Override
  public void onBatches(int subscriptionId, ByteBuf batches) {
    creditBytes -= batches.readableBytes();
    Assignment assignment = assignmentsById.get(subscriptionId);
    if (assignment != null) {
      assignment.handlePush(batches);
    }
  }

  @Override
  public void onRoute(int subscriptionId, Route route) {
    Assignment assignment = assignmentsById.get(subscriptionId);
    if (assignment != null) {
      assignment.handleRoute(route);
    }
  }

  @Override
  public void onCatchUpRequired(int subscriptionId) {
    Assignment assignment = assignmentsById.remove(subscriptionId);
    if (assignment != null) {
      assignment.startCatchUp();
    }
  }

  @Override
  public void onFailed(int subscriptionId, Failure failure) {
    Assignment assignment = assignmentsById.remove(subscriptionId);
    if (assignment != null) {
      assignment.handleFailure(failure);
    }
  }

  @Override
  protected boolean isAwaitingMessages() {
    return !assignmentsById.isEmpty();
  }

  /**
   * Pings on inactive links would otherwise grow with the product of consumers and brokers. A link
   * is pinged about as often as it carries records, so a busy one still fails after a short
   * silence.
   */
  @Override
  protected int getExtraPingDelayTicks() {
    int linkCount = flowControl.getConnectedLinkCount();
    long inactiveNanos = Math.max(meanPushIntervalNanos, clock.getNanoTime() - lastPushNanos);
    int maxInactiveTicks =
        Math.clamp(2L * (linkCount - MAX_FAST_PING_LINK_COUNT), 0, MAX_INACTIVE_DELAY_TICKS);
    return linkCount / MAX_PINGS_PER_TICK
        + (int) Math.min(2 * inactiveNanos / TICK_NANOS, maxInactiveTicks);
  }

  @Override
  protected void onMessage(ByteBuf payload) {
    long nowNanos = clock.getNanoTime();
    meanPushIntervalNanos += (nowNanos - lastPushNanos - meanPushIntervalNanos) / 4;
    lastPushNanos = nowNanos;
    SubscriptionFrames.readPushes(payload, this);
    grantCredit();
  }

  @Override
  protected void onDisconnect(Failure cause) {
    if (connected) {
      connected = false;
      flowControl.addConnectedLinks(-1);
    }
    creditBytes = 0;
    window.close();
    window = new SubscribeWindow(environment, this);
    List.copyOf(assignmentsById.keySet())
        .forEach(subscriptionId -> onFailed(subscriptionId, cause));
  }

  private ByteBuf beginCommand() {
    return beginEntry(MessageType.SUBSCRIPTION_COMMAND);
  }
}
