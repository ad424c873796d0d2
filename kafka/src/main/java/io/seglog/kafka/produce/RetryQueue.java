package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete batches of one range in an {@link AppendForwarder}.
 *
 * <p>After a refusal, batches are sent in rounds. A round starts once none is in flight, and sends
 * the oldest that wait to one broker in arrival order, so that no batch overtakes a redirected one.
 * While a batch without a producer id awaits the seal of its segment, a round only reads the
 * segments.
 */
final class RetryQueue {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Longer than a planned move. A reported failure disconnects the producer. */
  private static final long DETACH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** How long a KafkaJS batch waits for a missing predecessor: that client's first backoff. */
  private static final long GAP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final Failure PREDECESSOR_MISSING =
      Failures.createOverloaded("the batch waits for an earlier one of its producer", 0);

  private static final Failure NOT_COMMITTED =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the leader did not commit the batch");

  private static final long LIST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int LISTED_SEGMENT_COUNT = 2;

  /** Limits the producer ids that this broker adds to a range. */
  private static final int MAX_FORWARDED_BATCH_COUNT = 256;

  /** A larger round would only wait in the connection's buffer, where its calls can time out. */
  private static final int MAX_FORWARDED_BYTES = 4 << 20;

  private final AdapterContext context;
  private final AppendForwarder forwarder;
  private final LocalAppender localAppender;
  private final SequenceAssigner sequenceAssigner;
  private final RangeId rangeId;
  private final NavigableMap<Long, RetriedAppend> waitingAppendsByIndex = new TreeMap<>();
  private long appendCount;
  private int inFlightCount;
  private int greatestEpoch = -1;

  /** The target of the next round, or null for this broker. */
  private @Nullable Route route;

  /** The newest retryable failure. Rounds start with the first. */
  private @Nullable Failure lastRefusal;

  /** Whether a refusal has named a newer route since the last round started. */
  private boolean routeAdvanced;

  /** The batches of the last round that are not committed, or a negative value without a round. */
  private int uncommittedCount = -1;

  private boolean roundScheduled;
  private long nextListNanos;

  RetryQueue(
      AdapterContext context,
      AppendForwarder forwarder,
      LocalAppender localAppender,
      SequenceAssigner sequenceAssigner,
      RangeId rangeId) {
    this.context = context;
    this.forwarder = forwarder;
    this.localAppender = localAppender;
    this.sequenceAssigner = sequenceAssigner;
    this.rangeId = rangeId;
    nextListNanos = context.getNanoTime();
  }

  void addBatch(BatchView batch, AppendGroup group, int tag) {
    var append = new RetriedAppend(batch, group, tag);
    if (lastRefusal != null) {
      waitingAppendsByIndex.put(append.index, append);
    } else {
      inFlightCount++;
      append.appendLocally(batch);
    }
  }

  private void completeAttempt() {
    if (--inFlightCount > 0 || roundScheduled) {
      return;
    }
    if (waitingAppendsByIndex.isEmpty()) {
      forwarder.removeQueue(rangeId);
      return;
    }
    roundScheduled = true;
    if (routeAdvanced || uncommittedCount == 0) {
      context.getEventLoop().execute(this::startRound);
      return;
    }
    // A report may add a batch inline.
    for (RetriedAppend append : List.copyOf(waitingAppendsByIndex.values())) {
      append.handleStall(requireNonNull(lastRefusal));
    }
    context.getEventLoop().schedule(RETRY_DELAY_NANOS, this::startRound);
  }

  private void startRound() {
    roundScheduled = false;
    routeAdvanced = false;
    uncommittedCount = -1;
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
    int localId = context.getMembership().getLocalMember().info().getBrokerId();
    Route target = route == null || route.getLeaderId() == localId ? null : route;
    List<RetriedAppend> appends = removeRound(/* isForwarded= */ target != null);
    if (target != null) {
      assignSequences(appends);
    }
    uncommittedCount = appends.size();
    // The extra count keeps inline results from ending the round early.
    inFlightCount = appends.size() + 1;
    appends.forEach(append -> append.sendBatch(target));
    completeAttempt();
  }

  private List<RetriedAppend> removeRound(boolean isForwarded) {
    List<RetriedAppend> appends = new ArrayList<>();
    long sizeBytes = 0;
    while (!waitingAppendsByIndex.isEmpty()
        && (!isForwarded
            || (appends.size() < MAX_FORWARDED_BATCH_COUNT && sizeBytes < MAX_FORWARDED_BYTES))) {
      RetriedAppend append = waitingAppendsByIndex.pollFirstEntry().getValue();
      appends.add(append);
      sizeBytes += append.bytes.readableBytes();
    }
    return appends;
  }

  private void assignSequences(List<RetriedAppend> appends) {
    if (appends.stream().noneMatch(RetriedAppend::needsAssignment)) {
      return;
    }
    var usedSlots = new BitSet();
    Stream.concat(appends.stream(), waitingAppendsByIndex.values().stream())
        .map(append -> append.assignment)
        .filter(Objects::nonNull)
        .forEach(assignment -> usedSlots.set(assignment.slot()));
    appends.forEach(append -> append.assignSequence(usedSlots));
  }

  private void readSeals(long fromOffset) {
    inFlightCount = 1;
    if (context.getNanoTime() - nextListNanos < 0) {
      completeAttempt();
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
              completeAttempt();
            });
  }

  private void recordCommit() {
    if (uncommittedCount > 0) {
      uncommittedCount--;
    }
  }

  private void recordRefusal(Failure failure, boolean isLocal) {
    lastRefusal = failure;
    Route hint = failure.hasRoute() ? failure.getRoute() : null;
    if (hint != null && hint.getEpoch() > greatestEpoch) {
      greatestEpoch = hint.getEpoch();
      route = hint;
      routeAdvanced = true;
    } else if (!routeAdvanced) {
      // Without a newer route, this broker learns the leader from the shard or recovers the range.
      route = isLocal ? hint : null;
    }
  }

  private final class RetriedAppend implements KafkaAppendListener {
    private final long index = appendCount++;
    private final ByteBuf bytes;
    private final int tag;
    private final boolean isIdempotent;
    private final boolean isFromKafkaJs;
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

    /**
     * Whether the last assignment was refused, perhaps because the leader admits no new producer.
     */
    private boolean assignmentRefused;

    RetriedAppend(BatchView batch, AppendGroup group, int tag) {
      this.group = group;
      this.tag = tag;
      bytes = Unpooled.buffer(batch.getSizeBytes());
      batch.copyBytesTo(bytes);
      isIdempotent = batch.getProducerId() != BatchView.NO_PRODUCER_ID;
      recordCount = batch.getRecordCount();
      isFromKafkaJs = group.isFromKafkaJs();
      initialOptions = group.createOptions(tag);
      duplicateCheck = group.getDuplicateCheck(tag);
      timeoutNanos = group.getRetryTimeoutNanos();
    }

    void appendLocally(BatchView batch) {
      localAppender.appendBatch(rangeId, batch, createOptions(), duplicateCheck, this, tag);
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
      recordCommit();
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
          waitingAppendsByIndex.remove(index);
          reportCommit(
              ForwardedAppend.newBuilder()
                  .setBaseOffset(batch.baseOffset())
                  .setStartOffset(result.getValue().getStartOffset())
                  .build());
        }
        case NOT_STORED -> uncommitted = null;
        case UNKNOWN -> {
          waitingAppendsByIndex.remove(index);
          reportFailure(NOT_COMMITTED);
        }
        case PENDING -> {}
      }
    }

    boolean needsAssignment() {
      return !isIdempotent && assignment == null && (group == null || !group.expectsResponse());
    }

    void assignSequence(BitSet usedSlots) {
      if (needsAssignment() && !assignmentRefused) {
        assignment = sequenceAssigner.assignSequence(usedSlots.nextClearBit(0), recordCount);
        usedSlots.set(assignment.slot());
      }
      assignmentRefused = false;
    }

    /** {@code target} is null for this broker. */
    void sendBatch(@Nullable Route target) {
      if (target == null) {
        var batch = new BatchView();
        batch.wrapBuffer(assignment == null ? bytes.copy() : assignment.createBatch(bytes), 0);
        appendLocally(batch);
      } else {
        forwarder.forwardBatch(
            target.getLeaderId(),
            rangeId,
            assignment == null ? bytes : assignment.createBatch(bytes),
            createRequest(),
            this::handleResponse);
      }
    }

    /**
     * Gives up at the deadline. Before it, a request with {@code acks=0} completes if memory
     * allows, so that it does not hold up the other partitions of its connection.
     */
    void handleStall(Failure cause) {
      AppendGroup current = group;
      long elapsedNanos = context.getNanoTime() - startNanos;
      boolean expired = elapsedNanos >= timeoutNanos;
      if (!expired
          && current != null
          && !current.expectsResponse()
          && (elapsedNanos >= DETACH_DELAY_NANOS || !mayAwaitSegment())
          && forwarder.tryReserveBytes(bytes.capacity())) {
        group = null;
        current.onAppendFailed(tag, cause);
      } else if (expired || !mayAwaitRetry(cause)) {
        waitingAppendsByIndex.remove(index);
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
      return initialOptions.withOrder(order, GapPolicy.ALLOW).withSegmentWait(mayAwaitSegment());
    }

    private ForwardAppend createRequest() {
      ForwardAppend.Builder request =
          ForwardedBatch.createRequest(rangeId, createOptions(), duplicateCheck);
      if (group != null && !group.expectsResponse()) {
        request.setMaxAgeNanos(context.getNanoTime() - group.getNotBeforeNanos());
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

    private void handleResponse(Result<ForwardedAppend> result) {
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
          recordCommit();
          reportCommit(response);
          completeAttempt();
        }
      }
    }

    private void handleResendRequest() {
      if (isFromKafkaJs || group == null) {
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
          assignment = null;
          assignmentRefused = failure.getCode() == ErrorCode.OVERLOADED;
        }
      }
      // KafkaJS would itself repeat a batch whose outcome is unknown.
      boolean mayRetry =
          Failures.isRetryable(failure)
              ? hasSequence() || isFromKafkaJs || !Failures.isOutcomeUnknown(failure)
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
