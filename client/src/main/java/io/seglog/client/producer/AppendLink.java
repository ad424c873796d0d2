package io.seglog.client.producer;

import io.netty.buffer.ByteBuf;
import io.seglog.client.common.BrokerLink;
import io.seglog.client.common.ClientContext;
import io.seglog.client.common.RangeRoute;
import io.seglog.client.common.TopicRoutes;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.frame.AppendFrames;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One producer's connection to one data loop, with the batches that await a reply on it. */
final class AppendLink extends BrokerLink implements AppendFrames.ReplyHandler {
  /** With fewer batches in flight, too few records would share a frame to justify their delay. */
  private static final int MIN_PACED_BATCH_COUNT = 16;

  /** A broker can leave a frame in its socket, but not a part of one. Paced rounds are large. */
  private static final int MAX_FRAME_BATCH_COUNT = 128;

  private final List<@Nullable PendingBatch> batchesBySlot = new ArrayList<>();
  private final Set<RangeWriter> blockedRanges = new LinkedHashSet<>();
  private final Map<TopicId, TopicRoutes> routesByTopicId;
  private final Environment environment;
  private FramePacer pacer = new FramePacer();
  private @Nullable Cancellable pacingTimer;
  private long frameNanos;
  private int frameBatchCount;
  private int[] freeSlots = new int[4];
  private int freeSlotCount;

  AppendLink(ClientContext context, Endpoint endpoint, Map<TopicId, TopicRoutes> routesByTopicId) {
    super(context, endpoint);
    this.routesByTopicId = routesByTopicId;
    environment = context.getEnvironment();
  }

  /** Returns whether {@code batch} can be sent. If not, its writer is resumed when it can. */
  boolean checkCapacity(PendingBatch batch) {
    if (!isWritable()
        || batchesBySlot.size() - freeSlotCount == AppendFrames.MAX_SLOT_COUNT
        // A batch that can get no further record gains nothing by waiting.
        || (batch.next == null && !hasOpenFrame() && !checkPace())) {
      blockedRanges.add(batch.writer);
      return false;
    }
    return true;
  }

  /** Returns the frame to which the caller must write {@code batch}. */
  ByteBuf beginAppend(PendingBatch batch, RangeRoute route) {
    if (!hasOpenFrame()) {
      frameBatchCount = 0;
      frameNanos = getNanoTime();
      // Frames of full batches would otherwise postpone the waiting ranges indefinitely.
      if (pacingTimer == null) {
        pacer.recordFrame(frameNanos);
      }
    } else if (frameBatchCount == MAX_FRAME_BATCH_COUNT) {
      frameBatchCount = 0;
      endFrame();
    }
    frameBatchCount++;
    batch.sendNanos = frameNanos;
    int slot = batchesBySlot.size();
    if (freeSlotCount == 0) {
      batchesBySlot.add(batch);
    } else {
      slot = freeSlots[--freeSlotCount];
      batchesBySlot.set(slot, batch);
    }
    return AppendFrames.beginAppend(
        beginEntry(MessageType.APPEND), slot, route.getEpoch(), route.getRangeId());
  }

  @Override
  public void onCommitted(int slot, long baseOffset, @Nullable Route route) {
    PendingBatch batch = releaseSlot(slot);
    pacer.recordReply(batch.sendNanos, getNanoTime());
    batch.writer.handleCommit(batch, baseOffset, route);
  }

  @Override
  public void onFailed(int slot, Failure failure) {
    PendingBatch batch = releaseSlot(slot);
    batch.writer.handleFailure(batch, failure);
  }

  @Override
  public void onMoved(RangeId rangeId, Route route) {
    TopicRoutes topic = routesByTopicId.get(rangeId.getTopicId());
    if (topic != null) {
      Result<RangeRoute> known = topic.findRoute(rangeId.index());
      // A lookup may just have found a new topic of the same name.
      if (known.isSuccess() && known.getValue().getRangeId().equals(rangeId)) {
        known.getValue().updateRoute(route);
      }
    }
  }

  @Override
  protected boolean isAwaitingMessages() {
    return batchesBySlot.size() > freeSlotCount;
  }

  @Override
  protected void onMessage(ByteBuf payload) {
    AppendFrames.readReplies(payload, this);
    if (isWritable() && getPacingDelayNanos() == 0) {
      resumeBlockedRanges();
    }
  }

  @Override
  protected void onWritable() {
    resumeBlockedRanges();
  }

  @Override
  protected void onDisconnect(Failure cause) {
    for (int slot = 0; slot < batchesBySlot.size(); slot++) {
      if (batchesBySlot.get(slot) != null) {
        onFailed(slot, cause);
      }
    }
    pacer = new FramePacer();
    resumeBlockedRanges();
  }

  /** Returns whether a frame may start. If not, the blocked ranges are resumed when it may. */
  private boolean checkPace() {
    long delayNanos = getPacingDelayNanos();
    if (delayNanos > 0 && pacingTimer == null) {
      pacingTimer = environment.eventLoop().schedule(delayNanos, this::resumeBlockedRanges);
    }
    return delayNanos == 0;
  }

  private long getPacingDelayNanos() {
    return batchesBySlot.size() - freeSlotCount < MIN_PACED_BATCH_COUNT
        ? 0
        : pacer.getDelayNanos(getNanoTime());
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }

  private void resumeBlockedRanges() {
    if (pacingTimer != null) {
      pacingTimer.cancel();
      pacingTimer = null;
    }
    if (!blockedRanges.isEmpty()) {
      blockedRanges.forEach(RangeWriter::resumeSending);
      blockedRanges.clear();
    }
  }

  private PendingBatch releaseSlot(int slot) {
    PendingBatch batch = slot < batchesBySlot.size() ? batchesBySlot.set(slot, null) : null;
    if (batch == null) {
      throw new MalformedDataException("reply has slot=" + slot + ", which holds no append");
    }
    if (freeSlotCount == freeSlots.length) {
      freeSlots = Arrays.copyOf(freeSlots, 2 * freeSlotCount);
    }
    freeSlots[freeSlotCount++] = slot;
    return batch;
  }
}
