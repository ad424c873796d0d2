package io.seglog.server.listener;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.frame.SubscriptionFrames;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RangeLeaders;
import io.seglog.replication.RangeReader;
import io.seglog.replication.ReplicationSettings;
import io.seglog.runtime.limits.PacedExecutor;
import io.seglog.runtime.limits.Pacer;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.server.BrokerSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Handles the append and subscription messages that clients send to one data loop. */
public final class NativeDataService {
  /** Pushes may wait longer than appends, because no producer waits for them. */
  private static final long MAX_PUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Raises that limit, since a pause that is shorter than a round saves no frame. */
  private static final int ROUNDS_PER_PUSH_INTERVAL = 6;

  private final Executor pushExecutor;
  private final DataLoopContext context;
  private final RangeLeaders leaders;
  private final RangeReader reader;
  private final ListenerCounters counters;
  private final AppendThrottle throttle;
  private final SubscriptionBudget subscriptionBudget;
  private final Set<RpcChannel> producerChannels = new LinkedHashSet<>();

  /** Registers the handlers with the loop's {@code RpcNode}. */
  public NativeDataService(DataLoopContext context, RangeLeaders leaders, RangeReader reader) {
    this.context = context;
    this.leaders = leaders;
    this.reader = reader;
    pushExecutor =
        new PacedExecutor(
            context.environment().eventLoop(),
            Pacer.createForReads(
                context.environment(),
                2 * context.settings().getValue(ReplicationSettings.FRAME_INTERVAL),
                Math.max(
                    MAX_PUSH_INTERVAL_NANOS,
                    ROUNDS_PER_PUSH_INTERVAL
                        * context.settings().getValue(ReplicationSettings.ROUND_LIMIT))));
    counters = new ListenerCounters(context.rpc());
    throttle = new AppendThrottle(context.environment());
    subscriptionBudget =
        new SubscriptionBudget(
            Math.ceilDiv(
                context.settings().getValue(BrokerSettings.MAX_SUBSCRIPTIONS), context.loopCount()),
            pushExecutor);
    context
        .environment()
        .memory()
        .addSource(MemoryKind.SUBSCRIPTIONS, subscriptionBudget::getSubscriptionCount);
    context
        .rpc()
        .registerMessage(
            MessageType.APPEND,
            (channel, payload) ->
                channel
                    .getState(AppendSession.class, this::createAppendSession)
                    .handleAppends(payload));
    context
        .rpc()
        .registerMessage(
            MessageType.SUBSCRIPTION_COMMAND,
            (channel, payload) ->
                SubscriptionFrames.readCommands(
                    payload,
                    channel.getState(SubscriptionSession.class, this::createSubscriptionSession)));
  }

  /**
   * Makes idle producers send their next appends to a follower, without waiting for this broker.
   */
  public void disconnectProducers() {
    List.copyOf(producerChannels).forEach(RpcChannel::close);
  }

  private AppendSession createAppendSession(RpcChannel channel) {
    producerChannels.add(channel);
    channel.addCloseListener(_ -> producerChannels.remove(channel));
    return new AppendSession(context, channel, leaders, counters, throttle);
  }

  private SubscriptionSession createSubscriptionSession(RpcChannel channel) {
    return new SubscriptionSession(
        context, channel, reader, counters, pushExecutor, subscriptionBudget);
  }
}
