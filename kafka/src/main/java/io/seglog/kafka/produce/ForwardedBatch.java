package io.seglog.kafka.produce;

import io.seglog.kafka.produce.RefusedRounds.Round;
import io.seglog.kafka.produce.SequenceTracker.CompletedOffsets;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardAppend;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.RangeKey;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.GapPolicy;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.TransactionMode;
import io.seglog.replication.fairness.AppendSender;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.rpc.RpcCall;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A batch that an {@link AppendForwarder} has sent to this leader, and the request's encoding. */
final class ForwardedBatch implements KafkaAppendListener {
  static final RpcMethod<ForwardAppend, ForwardedAppend> METHOD =
      new RpcMethod<>(MessageType.FORWARD_APPEND, ForwardAppend.parser(), ForwardedAppend.parser());

  /** Well below the forwarder's timeout. */
  private static final long MAX_SHARE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RpcCall<ForwardAppend, ForwardedAppend> call;
  private final ForwardOrderGuard.@Nullable Backlog backlog;
  private final RefusedRounds refusedRounds;
  private final @Nullable Round round;
  private final ForwardedAppend.Builder response = ForwardedAppend.newBuilder();

  /**
   * Set while the tenant has used its share. The channel also carries other tenants' batches and
   * cannot pause, so the response waits instead, and with it the producer's next request.
   */
  private @Nullable Cancellable shareTimeout;

  private boolean holdsResponse;

  private ForwardedBatch(
      RpcCall<ForwardAppend, ForwardedAppend> call,
      ForwardOrderGuard.@Nullable Backlog backlog,
      RefusedRounds refusedRounds,
      @Nullable Round round) {
    this.refusedRounds = refusedRounds;
    this.round = round;
    this.call = call;
    this.backlog = backlog;
  }

  /** The leader applies the writer, the order and the wait of {@code options}, and allows gaps. */
  static ForwardAppend.Builder createRequest(
      RangeId rangeId, AppendOptions options, @Nullable DuplicateCheck check) {
    RangeKey key = rangeId.toKey();
    ForwardAppend.Builder request =
        ForwardAppend.newBuilder()
            .setTopicHigh(key.getTopicHigh())
            .setTopicLow(key.getTopicLow())
            .setIndex(key.getIndex())
            .setTransactionMode(
                ForwardAppend.TransactionMode.valueOf(options.transactionMode().name()))
            .setMinTransactionNumber(options.minTransactionNumber())
            .setWriterKey(options.writerKey())
            .setSkipsSegmentWait(!options.awaitsSegment())
            .setOrder(ForwardAppend.Order.valueOf(options.order().name()));
    if (options.sender() != null && options.sender().getPrincipalName() != null) {
      request.setPrincipalName(options.sender().getPrincipalName());
    }
    return switch (check) {
      case null -> request;
      case SequenceReuse reuse ->
          request.setSequenceReuse(
              ForwardAppend.SequenceReuse.newBuilder()
                  .setFollowsFailedSend(reuse.followsFailedSend())
                  .setRepetition(reuse.repetition())
                  .setComparesTimestamps(reuse.digest().includesTimestamps())
                  .setFailedSendOffset(reuse.failedSendOffset()));
      case CompletedOffsets completed ->
          request.setCompletedOffsets(
              ForwardAppend.CompletedOffsets.newBuilder()
                  .setAnsweredEndOffset(completed.answeredEndOffset())
                  .setReadEndOffset(completed.readEndOffset()));
    };
  }

  static void appendBatch(LocalAppender appender, RpcCall<ForwardAppend, ForwardedAppend> call) {
    ForwardAppend request = call.getRequest();
    var batch = new BatchView();
    Frames.readBatch(call.getAttachment(), batch);
    var rangeId = new RangeId(request.getTopicHigh(), request.getTopicLow(), request.getIndex());
    ForwardOrderGuard.Backlog backlog =
        request.hasMaxAgeNanos()
            ? appender
                .getOrderGuard()
                .recordForwardedBatch(rangeId, request.getWriterKey(), request.getMaxAgeNanos())
            : null;
    Round round = request.hasRoundId() ? new Round(rangeId, request.getRoundId()) : null;
    var forwarded = new ForwardedBatch(call, backlog, appender.getRefusedRounds(), round);
    Failure refusal = round == null ? null : appender.getRefusedRounds().findRefusal(round);
    if (refusal != null) {
      forwarded.sendResult(Result.ofFailure(refusal));
      return;
    }
    var sender = new AppendSender(request.hasPrincipalName() ? request.getPrincipalName() : null);
    appender.appendBatch(
        rangeId,
        batch,
        AppendOptions.ofWriter(
                request.getWriterKey(), /* isClientInLocalDatacenter= */ false, sender)
            .withTransactionMode(TransactionMode.valueOf(request.getTransactionMode().name()))
            .withMinTransactionNumber(request.getMinTransactionNumber())
            .withOrder(BatchOrder.valueOf(request.getOrder().name()), GapPolicy.ALLOW)
            .withSegmentWait(!request.getSkipsSegmentWait()),
        readDuplicateCheck(request, batch),
        forwarded,
        /* tag= */ 0);
    if (appender.completeRequest(sender, forwarded::releaseResponse)) {
      forwarded.shareTimeout =
          call.getChannel()
              .getEventLoop()
              .schedule(MAX_SHARE_WAIT_NANOS, forwarded::releaseResponse);
    }
  }

  @Override
  public void onAppendTime(int tag, long timeMillis) {
    response.setAppendTimeMillis(timeMillis);
  }

  @Override
  public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
    response.setBaseOffset(baseOffset).setStartOffset(range.getStartOffset());
    if (shareTimeout == null) {
      sendResult(Result.ofValue(response.build()));
    } else {
      holdsResponse = true;
    }
  }

  private void releaseResponse() {
    if (shareTimeout != null) {
      shareTimeout.cancel();
      shareTimeout = null;
      if (holdsResponse) {
        sendResult(Result.ofValue(response.build()));
      }
    }
  }

  @Override
  public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
    sendResult(
        Result.ofValue(response.setBaseOffset(baseOffset).setUncommittedEpoch(epoch).build()));
  }

  @Override
  public void onResendRequired(int tag, LeaderRange range) {
    sendResult(Result.ofValue(response.setRequiresResend(true).build()));
  }

  @Override
  public void onPossibleDuplicate(int tag, long newestOffset) {
    sendResult(Result.ofValue(response.setPossibleOriginalOffset(newestOffset).build()));
  }

  @Override
  public void onAppendFailed(int tag, Failure failure) {
    if (round != null) {
      refusedRounds.recordFailure(round, failure);
    }
    sendResult(Result.ofFailure(failure));
  }

  private void sendResult(Result<ForwardedAppend> result) {
    if (backlog != null) {
      backlog.recordResponse();
    }
    call.sendResult(result);
  }

  private static @Nullable DuplicateCheck readDuplicateCheck(
      ForwardAppend request, BatchView batch) {
    return switch (request.getDuplicateCheckCase()) {
      case SEQUENCE_REUSE ->
          new SequenceReuse(
              BatchDigest.computeDigest(batch, request.getSequenceReuse().getComparesTimestamps()),
              request.getSequenceReuse().getFollowsFailedSend(),
              request.getSequenceReuse().getRepetition(),
              request.getSequenceReuse().getFailedSendOffset());
      case COMPLETED_OFFSETS ->
          new CompletedOffsets(
              request.getCompletedOffsets().getAnsweredEndOffset(),
              request.getCompletedOffsets().getReadEndOffset());
      case DUPLICATECHECK_NOT_SET -> null;
    };
  }
}
