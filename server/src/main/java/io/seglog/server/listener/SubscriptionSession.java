package io.seglog.server.listener;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.frame.SubscriptionFrames;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.record.AppendTimeEncoder;
import io.seglog.replication.DataLoopContext;
import io.seglog.replication.RangeReader;
import io.seglog.replication.ReadableRange;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.replication.read.NativeBatches;
import io.seglog.replication.read.UncachedReadQueue;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.rpc.MessageBatcher;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.security.ByteQuota;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The subscriptions of one connection. Only those with unsent data are queued, and they take turns
 * while the connection has credit. A subscription holds an offset and no records, so a slow
 * consumer costs the connection's write buffer and a few reads in progress.
 */
final class SubscriptionSession implements SubscriptionFrames.CommandHandler {
  private static final int MAX_SUBSCRIPTION_COUNT = 100_000;
  private static final int OVERLOAD_RETRY_DELAY_MILLIS = 1000;
  private static final int MAX_CACHED_READ_BYTES = 64 << 10;
  private static final int MAX_UNCACHED_READ_BYTES = 512 << 10;

  private final RpcChannel channel;
  private final RangeReader reader;
  private final boolean encodesAppendTime;
  private final ListenerCounters counters;

  private final SubscriptionBudget budget;

  private final PushTimer pushTimer;
  private final MessageBatcher pushes;
  private final BrokerAnnouncer announcer;
  private final CoalescedTask pushTask;
  private final @Nullable ByteQuota quota;
  private final Map<Integer, Subscription> subscriptionsById = new HashMap<>();
  private final ArrayDeque<Subscription> readySubscriptions = new ArrayDeque<>();
  private final UncachedReadQueue<Subscription> uncachedReads = new UncachedReadQueue<>();

  /** May be negative, because batches are pushed whole. */
  private long creditBytes;

  private long unreportedBytes;
  private int runningLoadCount;

  SubscriptionSession(
      DataLoopContext context,
      RpcChannel channel,
      RangeReader reader,
      ListenerCounters counters,
      Executor pushExecutor,
      SubscriptionBudget budget) {
    this.budget = budget;
    this.channel = channel;
    this.reader = reader;
    encodesAppendTime = AppendTimeEncoder.isNeededBy(channel.getPeerHello());
    this.counters = counters;
    EventLoop eventLoop = context.environment().eventLoop();
    pushTimer = new PushTimer(pushExecutor, context.environment().clock(), counters.requests);
    pushes = new MessageBatcher(pushTimer, channel, MessageType.PUSH);
    announcer = new BrokerAnnouncer(context.membership(), channel);
    pushTask = new CoalescedTask(eventLoop, this::pushReadySubscriptions);
    TopicAuthorizer authorizer = ClientGuard.findAuthorizer(channel);
    quota =
        authorizer == null
            ? null
            : authorizer.getPrincipal().openReadQuota(context.environment(), pushTask::requestRun);
    channel.addWritableListener(pushTask::requestRun);
    channel.addCloseListener(
        _ -> List.copyOf(subscriptionsById.values()).forEach(Subscription::cancel));
  }

  @Override
  public void onSubscribe(int subscriptionId, RangeId rangeId, long offset, Isolation isolation) {
    counters.subscribeRequests.increment();
    var subscription = new Subscription(subscriptionId, offset, isolation);
    if (subscriptionsById.putIfAbsent(subscriptionId, subscription) != null) {
      throw new MalformedDataException("subscriptionId=" + subscriptionId + " is in use");
    }
    if (Math.max(subscriptionsById.size(), runningLoadCount) > MAX_SUBSCRIPTION_COUNT) {
      refuseSubscription(
          subscription,
          "connection has reached its limit of " + MAX_SUBSCRIPTION_COUNT + " subscriptions");
    } else if (!budget.tryAddSubscription()) {
      refuseSubscription(subscription, "the broker has reached subscriptions.max");
    } else {
      subscription.counted = true;
      runningLoadCount++;
      loadAuthorizedRange(rangeId, offset, subscription::handleLoadedRange);
    }
  }

  @Override
  public void onUnsubscribe(int subscriptionId) {
    Subscription subscription = subscriptionsById.get(subscriptionId);
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public void onCredit(int grantedBytes) {
    if (grantedBytes <= 0) {
      throw new MalformedDataException("creditBytes=" + grantedBytes + " must be positive");
    }
    creditBytes += grantedBytes;
    pushTask.requestRun();
  }

  private static void refuseSubscription(Subscription subscription, String message) {
    subscription.endWithFailure(Failures.createOverloaded(message, OVERLOAD_RETRY_DELAY_MILLIS));
  }

  private void loadAuthorizedRange(
      RangeId rangeId, long offset, Consumer<Result<ReadableRange>> callback) {
    TopicAuthorizer authorizer = ClientGuard.findAuthorizer(channel);
    if (authorizer == null) {
      reader.openConfirmedRange(rangeId, /* followerAllowed= */ true, offset, callback);
    } else {
      authorizer.authorizeTopic(
          Permission.READ,
          rangeId.getTopicId(),
          0,
          Result.forwardFailure(
              callback,
              _ ->
                  reader.openConfirmedRange(
                      rangeId, /* followerAllowed= */ true, offset, callback)));
    }
  }

  private boolean canPush() {
    return creditBytes > 0 && channel.isWritable() && (quota == null || !quota.isSuspended());
  }

  private int limitReadBytes(int maxBytes) {
    int creditedBytes = (int) Math.min(creditBytes, maxBytes);
    return quota == null ? creditedBytes : quota.limitBytes(creditedBytes);
  }

  private void pushReadySubscriptions() {
    // Uncached reads start first, so that busy tails cannot take all the credit from them.
    uncachedReads.wakeReaders(this::canPush, Subscription::startUncachedRead);
    while (canPush() && !readySubscriptions.isEmpty()) {
      readySubscriptions.remove().pushCachedBatches();
    }
    counters.pushedBytes.add(unreportedBytes);
    counters.requests.addFetchedBytes(unreportedBytes);
    unreportedBytes = 0;
  }

  /** Charges a complete push entry to the budget and the credit. */
  private void chargeBatches(int sizeBytes, int allocatedBytes) {
    budget.countFrameGrowth(pushes, allocatedBytes);
    creditBytes -= sizeBytes;
    if (quota != null) {
      quota.chargeBytes(sizeBytes);
    }
    unreportedBytes += sizeBytes;
    pushTimer.recordBatches(sizeBytes);
  }

  private final class Subscription implements ReadableRange.Listener {
    private final int id;
    private final Isolation isolation;
    private long nextOffset;
    private int announcedEpoch = -1;

    /** Null until the range is loaded, and after the subscription has ended. */
    private @Nullable ReadableRange range;

    /** Whether the subscription is in one of the queues, or has a read in progress. */
    private boolean scheduled;

    private boolean counted;
    private boolean ended;

    Subscription(int id, long offset, Isolation isolation) {
      this.isolation = isolation;
      this.id = id;
      nextOffset = offset;
    }

    /** Pushes at once if possible, while the range and the batch are in the CPU cache. */
    @Override
    public void onCommit() {
      if (scheduled) {
        return;
      }
      if (readySubscriptions.isEmpty() && uncachedReads.isEmpty() && canPush()) {
        pushTask.requestRun();
        scheduled = true;
        pushCachedBatches();
      } else {
        schedulePush();
      }
    }

    @Override
    public void onRangeEnd(Failure cause) {
      range = null;
      endWithFailure(cause);
    }

    void handleLoadedRange(Result<ReadableRange> result) {
      runningLoadCount--;
      if (result.isFailure()) {
        endWithFailure(result.getFailure());
      } else if (!ended) {
        range = result.getValue();
        range.addListener(this);
        pushChangedRoute(range);
        scheduleUnlessAtEnd(range);
      }
    }

    void pushCachedBatches() {
      ReadableRange source = range;
      if (source == null) {
        return;
      }
      pushChangedRoute(source);
      if (precedesTransactionalBatch(source)) {
        // The uncached read converts the batches, also those of sealed segments on other brokers.
        if (source.isAtEnd(nextOffset, isolation)) {
          scheduled = false;
        } else {
          queueUncachedRead();
        }
        return;
      }
      int allocatedBytes = pushes.getAllocatedBytes();
      ByteBuf frame = pushes.beginEntry();
      int batchesIndex = SubscriptionFrames.beginBatches(frame, id);
      int maxBytes = limitReadBytes(MAX_CACHED_READ_BYTES);
      long endOffset = reader.readCachedBatches(source, nextOffset, isolation, maxBytes, frame);
      if (encodesAppendTime
          && AppendTimeEncoder.hasAppendTime(
              frame.slice(batchesIndex, frame.writerIndex() - batchesIndex))) {
        // The uncached read encodes them.
        frame.writerIndex(batchesIndex);
      } else {
        nextOffset = endOffset;
      }
      int sizeBytes = SubscriptionFrames.endBatches(frame, batchesIndex);
      chargeBatches(sizeBytes, allocatedBytes);
      if (sizeBytes > 0 || source.isAtEnd(nextOffset, isolation)) {
        scheduleUnlessAtEnd(source);
      } else {
        handleCacheMiss(source);
      }
    }

    void startUncachedRead() {
      if (range != null && uncachedReads.tryReserveRead(this)) {
        counters.uncachedReads.increment();
        long startNanos = channel.getEnvironment().clock().getNanoTime();
        reader.readBatches(
            range,
            nextOffset,
            isolation,
            limitReadBytes(MAX_UNCACHED_READ_BYTES),
            result -> handleUncachedRead(result, startNanos));
      }
    }

    void endWithFailure(Failure failure) {
      if (!ended) {
        cancel();
        counters.requests.countError(
            MessageType.SUBSCRIPTION_COMMAND.name(), failure.getCode().name());
        announcer.announceBrokers(failure);
        SubscriptionFrames.writeFailed(pushes.beginEntry(), id, failure);
      }
    }

    void cancel() {
      ended = true;
      subscriptionsById.remove(id);
      if (counted) {
        counted = false;
        budget.removeSubscription();
      }
      if (range != null) {
        range.removeListener(this);
        range = null;
      }
      uncachedReads.removeReader(this);
      // Without credit the queue does not drain, so ended entries are purged in amortized steps.
      if (readySubscriptions.size() > 2 * subscriptionsById.size()) {
        readySubscriptions.removeIf(subscription -> subscription.ended);
      }
    }

    private boolean precedesTransactionalBatch(ReadableRange source) {
      TransactionTable transactions = source.getTransactions();
      return transactions != null && nextOffset < transactions.getEndOffset();
    }

    private void queueUncachedRead() {
      uncachedReads.addReader(this);
      pushTask.requestRun();
    }

    private void handleCacheMiss(ReadableRange source) {
      // The reader decides what to answer for an offset that seems to be out of range.
      if (nextOffset > source.getCommitOffset()
          || nextOffset < source.getStartOffset()
          || source.findLocalSegment(nextOffset) != null) {
        queueUncachedRead();
      } else {
        counters.catchUpRedirects.increment();
        cancel();
        SubscriptionFrames.writeCatchUpRequired(pushes.beginEntry(), id);
      }
    }

    private void handleUncachedRead(Result<ByteBuf> stored, long startNanos) {
      Result<ByteBuf> converted =
          range != null && precedesTransactionalBatch(range)
              ? stored.flatMap(batches -> NativeBatches.convertBatches(batches, nextOffset))
              : stored;
      Result<ByteBuf> result =
          encodesAppendTime ? converted.flatMap(AppendTimeEncoder::encodeBatches) : converted;
      uncachedReads.releaseRead();
      pushTask.requestRun();
      if (result.isFailure()) {
        endWithFailure(result.getFailure());
      } else if (range != null) {
        if (result.getValue().isReadable()) {
          pushBatches(result.getValue());
          pushTimer.includeRead(startNanos);
        }
        scheduleUnlessAtEnd(range);
      }
    }

    private void pushBatches(ByteBuf batches) {
      int allocatedBytes = pushes.getAllocatedBytes();
      SubscriptionFrames.writeBatchesHeader(pushes.beginEntry(), id, batches.readableBytes());
      pushes.endEntry(batches);
      chargeBatches(batches.readableBytes(), allocatedBytes);
      nextOffset = Frames.findEndOffset(batches, nextOffset);
    }

    private void pushChangedRoute(ReadableRange source) {
      if (announcedEpoch != source.getEpoch()) {
        announcedEpoch = source.getEpoch();
        Route route = source.getRoute();
        announcer.announceBrokers(route);
        SubscriptionFrames.writeRoute(pushes.beginEntry(), id, route);
      }
    }

    private void scheduleUnlessAtEnd(ReadableRange source) {
      scheduled = false;
      if (!source.isAtEnd(nextOffset, isolation)) {
        schedulePush();
      }
    }

    private void schedulePush() {
      scheduled = true;
      readySubscriptions.add(this);
      pushTask.requestRun();
    }
  }
}
