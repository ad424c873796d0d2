package io.seglog.client.consumer;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.seglog.client.common.RangeRoute;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.record.CodecUnavailableException;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Cancellable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one range from a start position until it is stopped. It does one step at a time: look the
 * topic up, find the start offset, subscribe, catch up, or wait for a retry.
 */
final class Assignment {
  private static final Logger LOG = LoggerFactory.getLogger(Assignment.class);
  private static final long FIND_OFFSET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long UNRESOLVED_OFFSET = -1;

  private final ConsumerContext context;
  private final TopicReader topic;
  private final TopicRange range;
  private final StartPosition startPosition;
  private final RecordHandler handler;
  private final ReplicaSelector replicaSelector;

  private @Nullable RangeRoute route;
  private long nextOffset = UNRESOLVED_OFFSET;
  private long startOffset = UNRESOLVED_OFFSET;
  private long checkedOffset = UNRESOLVED_OFFSET;
  private boolean stopped;

  /** Ends the current subscription, catch-up or retry delay. */
  private Cancellable currentStep = Cancellable.NONE;

  private boolean subscribed;
  private int subscribedEpoch;
  private int subscribedLeaderId;
  private long pushTick = -1;

  Assignment(
      ConsumerContext context,
      TopicReader topic,
      TopicRange range,
      StartPosition startPosition,
      RecordHandler handler) {
    this.context = context;
    this.topic = topic;
    this.range = range;
    this.startPosition = startPosition;
    this.handler = handler;
    replicaSelector = new ReplicaSelector(context, this::moveToLocalReplica);
  }

  long getNextOffset() {
    return nextOffset;
  }

  void startNextStep() {
    if (stopped) {
      return;
    }
    endCurrentStep();
    if (route == null) {
      topic.getRoutes().lookUpRange(range.index(), this::handleLookup);
    } else if (nextOffset != UNRESOLVED_OFFSET) {
      subscribe(route);
    } else {
      switch (startPosition) {
        case StartPosition.AtOffset(long offset) -> startAtOffset(offset);
        case StartPosition.AtTimestamp(long timestamp) -> findOffset(route, timestamp);
      }
    }
  }

  void stop() {
    stopped = true;
    replicaSelector.close();
    endCurrentStep();
  }

  /** Returns whether the next offset has changed since the previous call. */
  boolean checkProgress() {
    boolean advanced = nextOffset != checkedOffset;
    checkedOffset = nextOffset;
    return advanced;
  }

  /**
   * Leaves a leader that a lookup has shown to be replaced, which that leader may not know. Returns
   * whether the range has another leader.
   */
  boolean checkSubscribedRoute() {
    if (!subscribed || (!getRoute().isDeleted() && getRoute().getEpoch() <= subscribedEpoch)) {
      return false;
    }
    boolean moved = getRoute().getLeaderId() != subscribedLeaderId;
    startNextStep();
    return moved;
  }

  boolean isSubscribed() {
    return subscribed;
  }

  int getSubscribedLeaderId() {
    return subscribedLeaderId;
  }

  void handleRoute(Route leaderRoute) {
    context.startWindow().completeStart(topic);
    subscribedEpoch = leaderRoute.getEpoch();
    subscribedLeaderId = leaderRoute.getLeaderId();
    getRoute().updateRoute(leaderRoute);
    moveToLocalReplica();
  }

  /** Continues after the offsets that an unclean seal has left without records. */
  void skipGap(long gapEndOffset) {
    LOG.warn(
        "an unclean seal left a gap in range {}; moving from offset={} to offset={}",
        Failures.quoteText(range.toString()),
        nextOffset,
        gapEndOffset);
    if (startOffset == nextOffset) {
      startOffset = gapEndOffset;
    }
    nextOffset = gapEndOffset;
    startNextStep();
  }

  void handlePush(ByteBuf batches) {
    pushTick = context.routeChecker().recordPush(subscribedLeaderId, pushTick);
    Failure failure = deliverBatches(batches, Long.MAX_VALUE, /* isCompacted= */ false);
    if (failure == null) {
      replicaSelector.recordDelivery();
    } else {
      handleFailure(failure);
    }
  }

  void startCatchUp() {
    endCurrentStep();
    var reader = new CatchUpReader(context, this, getRoute());
    currentStep = reader;
    reader.listSegments();
  }

  void handleFailure(Failure failure) {
    if (stopped) {
      return;
    }
    context.startWindow().completeStart(topic);
    boolean leavesLocalReplica =
        subscribed && replicaSelector.recordFailure(failure, subscribedEpoch);
    endCurrentStep();
    boolean startWasTrimmed =
        failure.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE
            && startPosition.equals(StartPosition.EARLIEST)
            && nextOffset == startOffset;
    if (startWasTrimmed) {
      nextOffset = UNRESOLVED_OFFSET;
    }
    if (context.client().isClosed() || !(startWasTrimmed || Failures.isRetryable(failure))) {
      endWithFailure(failure);
    } else if (route == null) {
      startNextStep(); // The lookup has already backed off.
    } else if (leavesLocalReplica && failure.hasRoute()) {
      startNextStep(); // A follower's redirect says nothing against the leader.
    } else {
      currentStep = route.scheduleRetry(failure, this::startNextStep);
    }
  }

  void endWithFailure(Failure failure) {
    if (!stopped) {
      topic.removeAssignment(range.index());
      notifyHandler(() -> handler.onFailure(range, failure));
    }
  }

  /**
   * Verifies batches, and delivers their records from the next offset up to {@code endOffset}.
   * Returns null, or why delivery stopped early.
   */
  @Nullable Failure deliverBatches(ByteBuf batches, long endOffset, boolean isCompacted) {
    BatchView batch = context.batchView();
    try (RecordCursor cursor = context.cursor()) {
      while (!stopped && nextOffset < endOffset && batches.isReadable()) {
        Frames.readBatch(batches, batch);
        if (batch.getEndOffset() > nextOffset) {
          deliverBatch(batch, cursor, isCompacted);
        }
      }
      return null;
    } catch (MalformedDataException e) {
      context.damagedReadCount().increment();
      LOG.warn(
          "range {} received damaged data: {}",
          Failures.quoteText(range.toString()),
          e.getMessage());
      return Failures.create(ErrorCode.DATA_DAMAGED, String.valueOf(e.getMessage()));
    } catch (CodecUnavailableException e) {
      return Failures.create(ErrorCode.UNSUPPORTED, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      logHandlerException(e);
      return Failures.create(
          ErrorCode.INVALID_REQUEST,
          "the RecordHandler threw %s at offset=%d".formatted(e, nextOffset));
    }
  }

  private void deliverBatch(BatchView batch, RecordCursor cursor, boolean isCompacted) {
    // The checksum does not cover the base offset. Only the first batch may start earlier, unless
    // compaction has merged the batches that were delivered with later ones, or an unclean seal has
    // replaced them by an empty batch.
    long baseOffset = batch.getBaseOffset();
    boolean mayOverlap = nextOffset == startOffset || isCompacted || batch.getRecordCount() == 0;
    if (baseOffset > nextOffset || (baseOffset < nextOffset && !mayOverlap)) {
      throw new MalformedDataException(
          "batch has baseOffset=%d; expected %d".formatted(baseOffset, nextOffset));
    }
    if (!batch.hasValidChecksum()) {
      throw new MalformedDataException("batch at baseOffset=" + baseOffset + " fails its checksum");
    }
    if (!(handler instanceof BatchHandler batchHandler)) {
      deliverRecords(batch, cursor);
    } else if (!batchHandler.addBatch(batch, nextOffset)) {
      topic.removeAssignment(range.index());
    }
    if (!stopped) {
      nextOffset = batch.getEndOffset();
    }
    getRoute().recordSuccess();
  }

  private void deliverRecords(BatchView batch, RecordCursor cursor) {
    cursor.openBatch(batch);
    while (!stopped && cursor.nextRecord()) {
      if (cursor.getOffset() >= nextOffset) {
        nextOffset = cursor.getOffset();
        handler.onRecord(range, cursor);
        nextOffset++;
      }
    }
  }

  private void handleLookup(Result<RangeRoute> result) {
    if (result.isFailure()) {
      handleFailure(result.getFailure());
    } else {
      route = result.getValue();
      startNextStep();
    }
  }

  private void findOffset(RangeRoute rangeRoute, long timestamp) {
    rangeRoute.findOffset(
        timestamp,
        context.isolation(),
        FIND_OFFSET_TIMEOUT_NANOS,
        result -> {
          if (result.isFailure()) {
            handleFailure(result.getFailure());
          } else if (!stopped) {
            startAtOffset(result.getValue().getOffset());
          }
        });
  }

  private void startAtOffset(long offset) {
    startOffset = offset;
    checkedOffset = offset;
    nextOffset = offset;
    notifyHandler(() -> handler.onStart(range, getRoute().getRangeId(), offset));
    startNextStep();
  }

  private void subscribe(RangeRoute rangeRoute) {
    SubscriptionLink link = replicaSelector.selectLink(rangeRoute);
    if (link == null) {
      handleFailure(rangeRoute.createUnroutableFailure());
    } else {
      subscribed = true;
      subscribedLeaderId = getRoute().getLeaderId();
      subscribedEpoch = rangeRoute.getEpoch();
      currentStep = link.subscribe(this, rangeRoute.getRangeId(), nextOffset, context.isolation());
    }
  }

  private void moveToLocalReplica() {
    if (subscribed && replicaSelector.shouldMove(getRoute())) {
      startNextStep();
    }
  }

  private void endCurrentStep() {
    subscribed = false;
    currentStep.cancel();
    currentStep = Cancellable.NONE;
  }

  private RangeRoute getRoute() {
    return requireNonNull(route);
  }

  private void notifyHandler(Runnable notification) {
    try {
      notification.run();
    } catch (RuntimeException e) {
      logHandlerException(e);
    }
  }

  private void logHandlerException(RuntimeException exception) {
    LOG.error(
        "the RecordHandler of range {} threw an exception",
        Failures.quoteText(range.toString()),
        exception);
  }
}
