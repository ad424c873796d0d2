package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ForwardAppend;
import io.seglog.protocol.message.ForwardedAppend;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.AppendOptions.GapPolicy;
import io.seglog.replication.BatchOrder;
import io.seglog.replication.LeaderRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete batches of one range in an {@link AppendForwarder}.
 *
 * <p>Batches are sent as they arrive. After a refusal, they are sent in rounds until one of those
 * has none. A round starts once none is in flight, and sends the oldest that wait to one broker in
 * arrival order, so that no batch overtakes a redirected one. While a batch without a producer id
 * awaits the seal of its segment, a round only reads the segments.
 */
final class RetryQueue {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Longer than a planned move. A reported failure disconnects the producer. */
  private static final long DETACH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The Java producer's default {@code delivery.timeout.ms}. Such a batch delays no request. */
  private static final long DETACHED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(120);

  /** How long a KafkaJS batch waits for a missing predecessor: that client's first backoff. */
  private static final long GAP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final Failure PREDECESSOR_MISSING =
      Failures.createOverloaded("the batch waits for an earlier one of its producer", 0);

  private static final Failure NOT_COMMITTED =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the leader did not commit the batch");

  private static final long LIST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long OUTAGE_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int LISTED_SEGMENT_COUNT = 2;

  /** Limits the producer ids that this broker adds to a range. */
  private static final int MAX_FORWARDED_BATCH_COUNT = 256;

  /** A larger round would only wait in the connection's buffer, where its calls can time out. */
  private static final int MAX_FORWARDED_BYTES = 4 << 20;

  private final AdapterContext context;
  private final AppendForwarder forwarder;
  private final RangeId rangeId;
  private final ForwardTarget target;
  private final NavigableMap<Long, RetriedAppend> waitingAppendsByIndex = new TreeMap<>();

  /** The slots of {@link SequenceAssigner} that incomplete batches occupy. */
  private final BitSet usedSlots = new BitSet(0);

  /** Also marks the batches that are sent as they arrive, before the first round or after one. */
  private long roundId;

  private long appendCount;
  private int inFlightCount;
  private long inFlightBytes;

  /** The newest retryable failure since batches were last sent in a round. */
  private @Nullable Failure lastRefusal;

  /** Set while a round is in flight that follows a refusal. */
  private boolean retrying;

  private boolean roundScheduled;
  private long nextListNanos;
  private long nextOutageCheckNanos;

  /** The first batches go to {@code route}, or if that is null to this broker. */
  RetryQueue(
      AdapterContext context, AppendForwarder forwarder, RangeId rangeId, @Nullable Route route) {
    this.context = context;
    this.forwarder = forwarder;
    this.rangeId = rangeId;
    roundId = forwarder.createRoundId();
    target =
        new ForwardTarget(context.getMembership().getLocalMember().info().getBrokerId(), route);
    nextListNanos = context.getNanoTime();
    nextOutageCheckNanos = nextListNanos;
  }

  void addBatch(BatchView batch, AppendGroup group, int tag) {
    var append = new RetriedAppend(batch, group, tag);
    Route route = target.findRemoteRoute();
    if (retrying
        || roundScheduled
        || lastRefusal != null
        || !waitingAppendsByIndex.isEmpty()
        || isWindowFull(route)) {
      waitingAppendsByIndex.put(append.index, append);
    } else {
      append.startAttempt();
      append.sendBatch(route, batch);
    }
  }

  private boolean isWindowFull(@Nullable Route route) {
    return route != null
        && (inFlightCount >= MAX_FORWARDED_BATCH_COUNT || inFlightBytes >= MAX_FORWARDED_BYTES);
  }

  private void completeStep() {
    if (--inFlightCount > 0 || roundScheduled) {
      return;
    }
    if (waitingAppendsByIndex.isEmpty()) {
      forwarder.removeQueue(rangeId);
      return;
    }
    roundScheduled = true;
    Failure refusal = lastRefusal;
    if (refusal == null || target.hasAdvanced()) {
      context.getEventLoop().execute(this::startRound);
      return;
    }
    requestOutageRoute(waitingAppendsByIndex.firstEntry().getValue().topic);
    // A report may add a batch inline.
    List.copyOf(waitingAppendsByIndex.values()).forEach(append -> append.handleStall(refusal));
    context.getEventLoop().schedule(RETRY_DELAY_NANOS, this::startRound);
  }

  /** Without its shard, only a replica of the active segment can name the leader. */
  private void requestOutageRoute(TopicSelector topic) {
    if (context.getNanoTime() - nextOutageCheckNanos >= 0) {
      nextOutageCheckNanos = context.getNanoTime() + OUTAGE_CHECK_INTERVAL_NANOS;
      forwarder
          .getRoutes()
          .requestOutageRoute(
              topic,
              rangeId,
              route -> {
                // Batches that are sent as they arrive must all go to one broker.
                if (retrying || lastRefusal != null) {
                  target.recordOutageRoute(route);
                }
              });
    }
  }

  private void startRound() {
    List.copyOf(waitingAppendsByIndex.values()).forEach(RetriedAppend::dropIfAbandoned);
    roundScheduled = false;
    roundId = forwarder.createRoundId();
    target.startRound();
    // The extra count keeps inline results from ending the round early.
    inFlightCount++;
    OptionalLong uncommittedOffset =
        waitingAppendsByIndex.values().stream()
            .map(append -> append.uncommitted)
            .filter(Objects::nonNull)
            .mapToLong(UncommittedBatch::baseOffset)
            .min();
    if (uncommittedOffset.isPresent()) {
      readSeals(uncommittedOffset.getAsLong());
      return;
    }
    boolean followsRefusal = lastRefusal != null;
    lastRefusal = null;
    // A batch that a result adds inline must follow the whole round.
    retrying = true;
    Route route = target.findRemoteRoute();
    List<RetriedAppend> appends = new ArrayList<>();
    while (!waitingAppendsByIndex.isEmpty() && !isWindowFull(route)) {
      appends.add(waitingAppendsByIndex.pollFirstEntry().getValue());
      appends.getLast().startAttempt();
    }
    appends.forEach(append -> append.sendBatch(route, /* original= */ null));
    retrying = followsRefusal;
    completeStep();
  }

  private void readSeals(long fromOffset) {
    if (context.getNanoTime() - nextListNanos < 0) {
      completeStep();
      return;
    }
    nextListNanos = context.getNanoTime() + LIST_INTERVAL_NANOS;
    // As an append would, this starts the recovery of a segment that no broker is sealing.
    context.localLoop().leaders().loadRange(rangeId, _ -> {});
    var request =
        ListSegments.newBuilder()
            .setRange(rangeId.toKey())
            .setFromOffset(fromOffset)
            .setLimit(LISTED_SEGMENT_COUNT);
    context
        .getMetadata()
        .submitOperation(
            Operation.newBuilder().setListSegments(request).build(),
            LIST_TIMEOUT_NANOS,
            result -> {
              for (RetriedAppend append : List.copyOf(waitingAppendsByIndex.values())) {
                append.resolveOutcome(result.map(OperationResult::getSegmentPage));
              }
              completeStep();
            });
  }

  private void recordRefusal(Failure failure, boolean isLocal) {
    lastRefusal = failure;
    target.recordRefusal(failure, isLocal);
  }

  private final class RetriedAppend implements KafkaAppendListener {
    private final long index = appendCount++;
    private final ByteBuf bytes;
    private final int tag;
    private final boolean isIdempotent;
    private final boolean usesGateway;
    private final TopicSelector topic;
    private final int recordCount;
    private final AppendOptions initialOptions;
    private final @Nullable DuplicateCheck duplicateCheck;
    private final long startNanos = context.getNanoTime();
    private final long timeoutNanos;

    /** Null once the request has its result, while a batch with {@code acks=0} is still retried. */
    private @Nullable AppendGroup group;

    /** Whether the attempts from now on may skip the sequence numbers that the leader lacks. */
    private boolean skipsGap;

    /** Set while the outcome of the last attempt depends on a seal. */
    private @Nullable UncommittedBatch uncommitted;

    /**
     * Set while an attempt with an assigned sequence is in flight, or may have stored the batch.
     */
    private SequenceAssigner.@Nullable Assignment assignment;

    /** Whether an attempt with {@link #assignment} had an unknown outcome. */
    private boolean possiblyStored;

    /** Whether the last assignment was refused, because the leader admits no new producer. */
    private boolean assignmentRefused;

    RetriedAppend(BatchView batch, AppendGroup group, int tag) {
      this.group = group;
      this.tag = tag;
      bytes = Unpooled.buffer(batch.getSizeBytes());
      batch.copyBytesTo(bytes);
      isIdempotent = batch.getProducerId() != BatchView.NO_PRODUCER_ID;
      recordCount = batch.getRecordCount();
      usesGateway = group.usesGateway();
      topic = group.getTopic(tag);
      initialOptions = group.createOptions(tag);
      duplicateCheck = group.getDuplicateCheck(tag);
      timeoutNanos = group.getRetryTimeoutNanos();
    }

    @Override
    public void onResendRequired(int tag, LeaderRange range) {
      handleResendRequest();
    }

    @Override
    public void onPossibleDuplicate(int tag, long newestOffset) {
      if (group == null) {
        reportFailure(EpochGuard.POSSIBLE_DUPLICATE);
      } else {
        group.onPossibleDuplicate(tag, newestOffset);
      }
      completeAttempt();
    }

    @Override
    public void onAppendTime(int tag, long timeMillis) {
      if (group != null) {
        group.onAppendTime(tag, timeMillis);
      }
    }

    @Override
    public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
      recordRoute(range.getRoute());
      if (group == null) {
        forwarder.releaseBytes(bytes.capacity());
      } else {
        group.onAppendCommitted(tag, baseOffset, range);
      }
      completeAttempt();
    }

    @Override
    public void onAppendFailed(int tag, Failure failure) {
      handleFailure(failure, /* isLocal= */ true);
    }

    @Override
    public void onAppendUncommitted(int tag, int epoch, long baseOffset, Failure failure) {
      awaitSeal(new UncommittedBatch(epoch, baseOffset), /* isLocal= */ true);
    }

    /**
     * Completes a waiting batch that a seal includes, and frees one that it excludes to be sent.
     */
    void resolveOutcome(Result<SegmentPage> result) {
      UncommittedBatch batch = uncommitted;
      if (batch == null) {
        return;
      }
      if (result.isFailure()) {
        // The next attempt reports a deleted topic.
        uncommitted = result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC) ? null : batch;
        return;
      }
      switch (batch.findOutcome(result.getValue())) {
        case STORED -> {
          leaveQueue();
          reportCommit(
              ForwardedAppend.newBuilder()
                  .setBaseOffset(batch.baseOffset())
                  .setStartOffset(result.getValue().getStartOffset())
                  .build());
        }
        case NOT_STORED -> uncommitted = null;
        case UNKNOWN -> {
          leaveQueue();
          reportFailure(NOT_COMMITTED);
        }
        case PENDING -> {}
      }
    }

    void startAttempt() {
      inFlightCount++;
      inFlightBytes += bytes.capacity();
    }

    /**
     * {@code route} is null for this broker, which may modify {@code original} instead of a copy.
     */
    void sendBatch(@Nullable Route route, @Nullable BatchView original) {
      if (route == null) {
        BatchView batch = original;
        if (batch == null) {
          batch = new BatchView();
          batch.wrapBuffer(assignment == null ? bytes.copy() : assignment.createBatch(bytes), 0);
        }
        forwarder
            .getLocalAppender()
            .appendBatch(rangeId, batch, createOptions(), duplicateCheck, this, tag);
        return;
      }
      if (!hasSequence() && !assignmentRefused) {
        assignment =
            forwarder.getSequenceAssigner().assignSequence(usedSlots.nextClearBit(0), recordCount);
        usedSlots.set(assignment.slot());
      }
      assignmentRefused = false;
      forwarder.forwardBatch(
          route.getLeaderId(),
          rangeId,
          assignment == null ? bytes : assignment.createBatch(bytes),
          createRequest(),
          result -> handleResponse(route, result));
    }

    /** The client sends the batch again, and this copy could follow its later records. */
    void dropIfAbandoned() {
      if (group != null && group.isAbandoned(tag)) {
        leaveQueue();
        reportFailure(PendingProduce.CONNECTION_CLOSING);
      }
    }

    /**
     * Gives up at the deadline. Before it, a request with {@code acks=0} completes if memory
     * allows, so that it does not hold up the other partitions of its connection.
     */
    void handleStall(Failure cause) {
      AppendGroup current = group;
      long elapsedNanos = context.getNanoTime() - startNanos;
      boolean expired = elapsedNanos >= (current == null ? DETACHED_TIMEOUT_NANOS : timeoutNanos);
      if (!expired
          && current != null
          && !current.expectsResponse()
          && (elapsedNanos >= DETACH_DELAY_NANOS || !mayAwaitSegment())
          && forwarder.tryReserveBytes(bytes.capacity())) {
        group = null;
        current.onAppendFailed(tag, cause);
      } else if (expired || !mayAwaitRetry(cause)) {
        leaveQueue();
        reportFailure(uncommitted == null ? cause : NOT_COMMITTED);
      }
    }

    private boolean mayAwaitSegment() {
      return group == null || group.mayAwaitSegment(tag);
    }

    /** aiokafka skips sequences, and never starts a new epoch, so an error would be permanent. */
    private AppendOptions createOptions() {
      BatchOrder order =
          skipsGap || assignment != null ? BatchOrder.OLDEST : initialOptions.order();
      // In a leader's queue, a batch would outlast its error, and be stored beside each retry.
      boolean awaitsSegment =
          mayAwaitSegment()
              && !(group != null
                  && group.expectsResponse()
                  && forwarder.getRoutes().isShardUnavailable(rangeId));
      return initialOptions.withOrder(order, GapPolicy.ALLOW).withSegmentWait(awaitsSegment);
    }

    private ForwardAppend createRequest() {
      ForwardAppend.Builder request =
          ForwardedBatch.createRequest(rangeId, createOptions(), duplicateCheck);
      if (!isIdempotent) {
        request.setRoundId(roundId);
      }
      if (group != null && !group.expectsResponse()) {
        // The leader may reach the shard, and the producer would not send the batch again.
        request
            .setSkipsSegmentWait(false)
            .setMaxAgeNanos(context.getNanoTime() - group.getNotBeforeNanos());
      }
      return request.build();
    }

    /** Returns whether a leader recognizes a retry of the batch. */
    private boolean hasSequence() {
      return isIdempotent || assignment != null;
    }

    /** An overloaded leader recovers without its shard, and a batch with acks=0 is never resent. */
    private boolean mayAwaitRetry(Failure cause) {
      return mayAwaitSegment()
          || (cause.getCode() == ErrorCode.OVERLOADED && !requireNonNull(group).expectsResponse());
    }

    private void handleResponse(Route route, Result<ForwardedAppend> result) {
      if (result.isFailure()) {
        handleFailure(result.getFailure(), /* isLocal= */ false);
        return;
      }
      ForwardedAppend response = result.getValue();
      if (response.hasAppendTimeMillis()) {
        onAppendTime(tag, response.getAppendTimeMillis());
      }
      switch (response.getOutcomeCase()) {
        case UNCOMMITTED_EPOCH ->
            awaitSeal(
                new UncommittedBatch(response.getUncommittedEpoch(), response.getBaseOffset()),
                /* isLocal= */ false);
        case REQUIRES_RESEND -> handleResendRequest();
        case POSSIBLE_ORIGINAL_OFFSET ->
            onPossibleDuplicate(tag, response.getPossibleOriginalOffset());
        case OUTCOME_NOT_SET -> {
          recordRoute(route);
          reportCommit(response);
          completeAttempt();
        }
      }
    }

    private void handleResendRequest() {
      if ((duplicateCheck instanceof SequenceReuse reuse && reuse.mayBeKafkaJs())
          || group == null) {
        awaitPredecessor();
        return;
      }
      if (followsWaitingBatch()) {
        waitingAppendsByIndex.put(index, this);
      } else {
        group.requestResend(tag);
      }
      completeAttempt();
    }

    /** The leader recognizes the retry of an idempotent batch, which therefore need not wait. */
    private void awaitSeal(UncommittedBatch batch, boolean isLocal) {
      uncommitted = hasSequence() ? null : batch;
      possiblyStored = assignment != null;
      recordRefusal(NOT_COMMITTED, isLocal);
      waitingAppendsByIndex.put(index, this);
      completeAttempt();
    }

    private void reportCommit(ForwardedAppend result) {
      if (group == null) {
        forwarder.releaseBytes(bytes.capacity());
      } else {
        group.onAppendForwarded(tag, result);
      }
    }

    /** Takes over the resend that a gap in the sequence requires of other producers. */
    private void awaitPredecessor() {
      skipsGap = !followsWaitingBatch() && context.getNanoTime() - startNanos >= GAP_TIMEOUT_NANOS;
      lastRefusal = PREDECESSOR_MISSING;
      waitingAppendsByIndex.put(index, this);
      completeAttempt();
    }

    private void handleFailure(Failure failure, boolean isLocal) {
      if (Failures.isRetryable(failure)) {
        recordRefusal(failure, isLocal);
      }
      if (assignment != null) {
        possiblyStored |= Failures.isOutcomeUnknown(failure);
        if (!possiblyStored) {
          releaseAssignment();
          assignmentRefused = failure.getRefusesNewProducer();
        }
      }
      boolean mayRetry =
          Failures.isRetryable(failure)
              ? hasSequence() || !Failures.isOutcomeUnknown(failure)
              : isSequenceGap(failure) && followsWaitingBatch();
      if (mayRetry) {
        waitingAppendsByIndex.put(index, this);
      } else if (group != null && failure.getCode() == ErrorCode.UNKNOWN_TOPIC) {
        group.onTopicDeleted(tag, failure, bytes);
      } else {
        reportFailure(failure);
      }
      completeAttempt();
    }

    private void completeAttempt() {
      inFlightBytes -= bytes.capacity();
      if (!waitingAppendsByIndex.containsKey(index)) {
        releaseAssignment();
      }
      completeStep();
    }

    private void leaveQueue() {
      waitingAppendsByIndex.remove(index);
      releaseAssignment();
    }

    private void releaseAssignment() {
      if (assignment != null) {
        usedSlots.clear(assignment.slot());
        assignment = null;
      }
    }

    private void recordRoute(Route route) {
      if (usesGateway) {
        forwarder.getRoutes().recordRoute(rangeId, route);
      }
    }

    private boolean followsWaitingBatch() {
      return waitingAppendsByIndex.lowerKey(index) != null;
    }

    private void reportFailure(Failure failure) {
      if (group == null || !group.expectsResponse()) {
        forwarder.logDroppedBatch(rangeId, failure);
      }
      if (group == null) {
        forwarder.releaseBytes(bytes.capacity());
      } else {
        group.onAppendFailed(tag, failure);
      }
    }
  }

  private static boolean isSequenceGap(Failure failure) {
    return failure.getCode() == ErrorCode.OUT_OF_ORDER_SEQUENCE
        || failure.getCode() == ErrorCode.UNKNOWN_PRODUCER;
  }
}
