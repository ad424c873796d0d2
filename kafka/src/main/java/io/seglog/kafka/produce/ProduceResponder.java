package io.seglog.kafka.produce;

import static java.util.Objects.requireNonNull;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.LeaderHints;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.connection.KafkaMetrics;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.limits.SenderMonitor;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** Answers the Produce requests of one connection, in request order. */
final class ProduceResponder {
  private static final int FIRST_LEADER_HINT_VERSION = 10;

  /** See {@link #canAffordLeaderHints}. journal/kafka-resend-backoff.md has the measurements. */
  private static final int MAX_HINTED_PARTITION_COUNT = 10_000;

  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** See {@link ClientProfile#mayDiscardLastResponse}. */
  private static final long CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Limits what one call of {@link #closeAfterReadTimeout} adds after an unobserved interval. */
  private static final long MAX_READ_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After this time without backpressure, no backlog remains in the socket buffers. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final Failure PREDECESSOR_FAILED =
      Failures.create(ErrorCode.OUTCOME_UNKNOWN, "the preceding batch must be sent again first");

  /** Identifies a partition of one connection. */
  record TrackerKey(long connectionNumber, RangeId rangeId) {}

  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final TopicDirectory directory;
  private final KafkaConnection connection;
  private final LongAdder possibleDuplicateCount;
  private final LongAdder resendRequestCount;
  private final ArrayDeque<PendingProduce> produces = new ArrayDeque<>();
  private final LruCache<TrackerKey, SequenceTracker> trackersByKey;
  private final FailedSends failedSends;
  private final RetriedSendAnnouncer retriedSends;
  private final long connectionNumber;
  private final CoalescedTask pacedResponseTask;
  private final ShardOutageProbe outageProbe;
  private final SenderMonitor senderMonitor;
  private long trackerCount;
  private boolean progressCheckScheduled;
  private boolean combinesPartitions;
  private boolean closesAfterResponses;
  private boolean idleCheckScheduled;
  private boolean needsCloseDelay;
  private boolean closeScheduled;
  private volatile boolean closed;

  /** When {@link #closesAfterResponses} was set. */
  private long closeStartNanos;

  /** The requests with {@code acks=0} so far, and their count at the last {@link #pollBacklog}. */
  private long unacknowledgedRequestCount;

  private long polledRequestCount;

  /** The time without backpressure that {@link #closeAfterReadTimeout} has observed. */
  private long unpausedReadNanos;

  /** The time of its last call, or null if reading was paused then. */
  private @Nullable Long lastReadSampleNanos;

  /** When reading was last seen paused. */
  private long lastPauseNanos;

  /** The arrival of the newest request that cannot have waited in the socket buffers. */
  private long caughtUpNanos;

  /** Whether the newest request arrived before the response to the previous one was sent. */
  private boolean pipelining;

  ProduceResponder(
      AdapterContext context,
      TopicDirectory directory,
      KafkaConnection connection,
      LruCache<TrackerKey, SequenceTracker> trackersByKey,
      FailedSends failedSends,
      long connectionNumber,
      Executor responseExecutor,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.trackersByKey = trackersByKey;
    this.failedSends = failedSends;
    retriedSends = new RetriedSendAnnouncer(context, failedSends);
    this.connectionNumber = connectionNumber;
    this.context = context;
    this.directory = directory;
    this.connection = connection;
    connection.addCloseListener(() -> closed = true);
    caughtUpNanos = context.getNanoTime();
    lastPauseNanos = caughtUpNanos - CATCH_UP_NANOS;
    outageProbe = new ShardOutageProbe(directory.getShardMonitor());
    senderMonitor = new SenderMonitor(context.getEnvironment());
    pacedResponseTask = new CoalescedTask(responseExecutor, this::sendCompleteResponses);
    resendRequestCount =
        context.registerCounter(
            "kafka_resend_requests",
            "Batches that were refused until their producer had resent all earlier ones.");
    possibleDuplicateCount =
        context.registerCounter(
            "kafka_possible_duplicates",
            "Renumbered batches that failed because an earlier attempt may have stored them.");
  }

  PendingProduce startProduce(KafkaCall<ProduceRequest> call) {
    recordReadState();
    if (!wasRecentlyPaused()) {
      caughtUpNanos = context.getNanoTime();
    }
    var produce = new PendingProduce(context, call, this, appendersByLoop);
    pipelining = !produces.isEmpty();
    produces.add(produce);
    if (!produce.expectsResponse() && ++unacknowledgedRequestCount == 1) {
      // The backlogs of producers that close would otherwise exceed the connections' memory.
      connection.deferPeerClose();
      // A producer that never reads would lose one more write after an orderly close.
      connection.enableResetOnExit();
    }
    needsCloseDelay |= produce.expectsResponse() && produce.getProfile().mayDiscardLastResponse();
    scheduleProgressCheck();
    return produce;
  }

  /** Reports the newest request to the loop's pacing, once {@code produce} has its batches. */
  void recordRequest(PendingProduce produce) {
    // A transaction waits for all its batches, so their overlap does not show an open loop.
    boolean isTransactional = produce.getTransactionalProducer() != null;
    senderMonitor.recordRequest(
        pipelining && !isTransactional,
        /* combinesBatches= */ produce.getAppends().size() > 1 && !isTransactional,
        produce.getMaxBatchBytes(),
        /* unansweredBatchCount= */ produces.size() * produce.getAppends().size());
  }

  /** Returns a time before the newest request was sent, apart from the network's delay. */
  long getCaughtUpNanos() {
    return caughtUpNanos;
  }

  /** Returns whether requests may wait unread, or the oldest is slow. A steady flow is neither. */
  boolean hasDelayedRequests() {
    recordReadState();
    return wasRecentlyPaused()
        || (!produces.isEmpty() && produces.getFirst().getElapsedNanos() >= CATCH_UP_NANOS);
  }

  /**
   * Refuses later requests that expect a response, and closes once the earlier ones have theirs.
   */
  void closeOutputBetweenRequests() {
    if (!closesAfterResponses) {
      closesAfterResponses = true;
      closeStartNanos = context.getNanoTime();
    }
    closeOutputIfAnswered();
  }

  /**
   * Closes the connection of a producer with acks=0 that ignores the end of the stream, as sarama
   * does, once repeated calls have observed {@code timeoutNanos} of reading. Time under
   * backpressure does not count, because a backlog may wait in the socket buffers. Requests that
   * were read are still stored.
   */
  void closeAfterReadTimeout(long timeoutNanos) {
    if (!hasUnacknowledgedRequests() || connection.isReadingPaused()) {
      lastReadSampleNanos = null;
      return;
    }
    long nowNanos = context.getNanoTime();
    if (lastReadSampleNanos != null) {
      unpausedReadNanos += Math.min(nowNanos - lastReadSampleNanos, MAX_READ_SAMPLE_NANOS);
    }
    lastReadSampleNanos = nowNanos;
    if (unpausedReadNanos >= timeoutNanos) {
      connection.closeWithReset();
    }
  }

  /** Thread-safe. */
  boolean isClosed() {
    return closed;
  }

  boolean isClosingOutput() {
    return closesAfterResponses;
  }

  /** Returns whether the close of the output started at least {@code durationNanos} ago. */
  boolean isClosingOutputFor(long durationNanos) {
    return closesAfterResponses && context.getNanoTime() - closeStartNanos >= durationNanos;
  }

  boolean hasUnacknowledgedRequests() {
    return unacknowledgedRequestCount > 0;
  }

  /**
   * Returns whether requests with {@code acks=0} have arrived since the last call, or any request
   * waits that its client may not retry.
   */
  boolean pollBacklog() {
    boolean hasNewRequests = polledRequestCount != unacknowledgedRequestCount;
    polledRequestCount = unacknowledgedRequestCount;
    return hasNewRequests
        || connection.hasDelayedRequest()
        || (hasUnacknowledgedRequests() && isBusy())
        || produces.stream().anyMatch(PendingProduce::isRetriedByBroker);
  }

  ShardOutageProbe getOutageProbe() {
    return outageProbe;
  }

  FailedSends getFailedSends() {
    return failedSends;
  }

  SequenceTracker getTracker(RangeId rangeId) {
    var key = new TrackerKey(connectionNumber, rangeId);
    SequenceTracker tracker = trackersByKey.findValue(key);
    if (tracker == null) {
      tracker = new SequenceTracker(connection.getProfile());
      trackersByKey.putValue(key, tracker);
      trackerCount++;
    }
    return tracker;
  }

  /**
   * A leader hint spares the Java producer its backoff of 100 ms, but makes it rebuild and reload
   * the metadata of all its partitions. Returns whether those are few, even if it writes to as many
   * on each broker as on this connection.
   */
  private boolean canAffordLeaderHints() {
    return trackerCount * context.getMembership().getMemberCount() <= MAX_HINTED_PARTITION_COUNT;
  }

  /** A client has five requests in flight at most, so paced responses pace its requests too. */
  void handleCompleteProduce() {
    for (PendingProduce produce : produces) {
      if (!produce.isComplete()) {
        return;
      }
      if (!shouldDelayResponse(produce)) {
        sendCompleteResponses();
        return;
      }
      pacedResponseTask.requestRun();
    }
  }

  /**
   * Returns whether a later response makes the client's next requests larger and fewer. It would
   * only slow down a sender that awaits each response, one whose batches are full, and librdkafka,
   * which has one partition per request.
   */
  private boolean shouldDelayResponse(PendingProduce produce) {
    combinesPartitions |= produce.getAppends().size() > 1;
    return combinesPartitions
        && pipelining
        && produce.getTransactionalProducer() == null
        && produce.getMaxBatchBytes() < SenderMonitor.FULL_BATCH_BYTES
        && produce.getCall().getRequest().acks() != 0;
  }

  private void sendCompleteResponses() {
    while (!produces.isEmpty() && produces.getFirst().isComplete()) {
      sendResponse(produces.removeFirst());
    }
    closeOutputIfAnswered();
  }

  private void closeOutputIfAnswered() {
    if (!closesAfterResponses || produces.stream().anyMatch(PendingProduce::delaysOutputClose)) {
      return;
    }
    if (!needsCloseDelay) {
      connection.closeOutput();
    } else if (!closeScheduled) {
      closeScheduled = true;
      context.getEventLoop().schedule(CLOSE_DELAY_NANOS, connection::closeOutput);
    }
  }

  private void recordReadState() {
    if (connection.isReadingPaused()) {
      lastPauseNanos = context.getNanoTime();
    }
  }

  private boolean wasRecentlyPaused() {
    return context.getNanoTime() - lastPauseNanos < CATCH_UP_NANOS;
  }

  private boolean isBusy() {
    return !produces.isEmpty()
        || connection.isReadingPaused()
        || connection.isExpectingLargeFrame();
  }

  /**
   * Only a disconnect makes a producer with acks=0 refresh its metadata. It waits for an idle
   * interval, because the producer's next batches would overtake any that are still to be
   * forwarded.
   */
  private void closeOutputWhenIdle() {
    if (idleCheckScheduled) {
      return;
    }
    idleCheckScheduled = true;
    long requestCount = unacknowledgedRequestCount;
    boolean wasBusy = isBusy();
    context
        .getEventLoop()
        .schedule(
            IDLE_INTERVAL_NANOS,
            () -> {
              idleCheckScheduled = false;
              if (!wasBusy && !isBusy() && requestCount == unacknowledgedRequestCount) {
                closeOutputBetweenRequests();
              } else {
                closeOutputWhenIdle();
              }
            });
  }

  /** One timer serves all requests, because only the oldest can delay the others. */
  private void scheduleProgressCheck() {
    if (progressCheckScheduled || produces.isEmpty()) {
      return;
    }
    progressCheckScheduled = true;
    PendingProduce oldest = produces.getFirst();
    context
        .getEventLoop()
        .schedule(
            ShardMonitor.PROBE_DELAY_NANOS,
            () -> {
              progressCheckScheduled = false;
              if (!oldest.isComplete()) {
                List.copyOf(produces)
                    .forEach(
                        produce -> produce.probeShards(directory.getShardMonitor(), outageProbe));
              }
              scheduleProgressCheck();
            });
  }

  private void sendResponse(PendingProduce produce) {
    KafkaCall<ProduceRequest> call = produce.getCall();
    var hints =
        new LeaderHints(
            context.getMembership(),
            call.getConnection().getNetwork(),
            call.getVersion() >= FIRST_LEADER_HINT_VERSION && !produce.getProfile().usesGateway());
    boolean failed = false;
    boolean forwarded = false;
    for (PartitionAppend append : produce.getAppends()) {
      failed |= append.getFailure() != null;
      forwarded |= append.isForwarded();
      describeResult(append, hints);
    }
    if (produce.mayReuseSequences()) {
      produce.recordSendResult(failedSends, retriedSends);
    }
    KafkaMetrics metrics = connection.getMetrics();
    metrics.getRequests().recordAppendNanos(produce.getElapsedNanos());
    if (call.getRequest().acks() != 0) {
      hints
          .getBrokers()
          .forEach(broker -> produce.getResponse().nodeEndpoints().add(describeBroker(broker)));
      call.sendResponse(produce.getResponse());
      return;
    }
    if (failed) {
      metrics.countErrors(ApiKeys.PRODUCE, produce.getResponse());
      // A full close would discard the batches that the producer has sent since.
      closeOutputBetweenRequests();
    }
    recordReadState();
    call.skipResponse();
    if (forwarded && !produce.getProfile().usesGateway()) {
      closeOutputWhenIdle();
    }
  }

  private void describeResult(PartitionAppend append, LeaderHints hints) {
    BatchSequence sequence = append.getSequence();
    Failure failure = findFailure(append, hints);
    if (failure != null) {
      describeFailure(append.getResponse(), failure, selectError(append, failure), hints);
      append.describeInvalidRecords(failure);
    } else if (sequence != null) {
      append.getTracker().recordAcknowledgement(sequence, append.getResponse().baseOffset());
    }
  }

  /** Returns the failure that the client is told, or null for an acknowledgement. */
  private @Nullable Failure findFailure(PartitionAppend append, LeaderHints hints) {
    BatchSequence sequence = append.getSequence();
    Failure failure = append.getFailure();
    if (failure == null) {
      // An acknowledgement would let newer batches evict the failed one from the producer state.
      return sequence != null && append.getTracker().followsFailure(sequence)
          ? PREDECESSOR_FAILED
          : null;
    }
    if (append.isResendRequested()) {
      Route resendRoute = append.getResendRoute();
      resendRequestCount.increment();
      append.getTracker().recordResendRequest(requireNonNull(sequence));
      return resendRoute != null
              && connection.getProfile().skipsBackoffOnHigherEpoch()
              && hints.isEnabled()
              // A failover has raised the backoff, which then costs more than any reload.
              && (append.isResendAfterRecovery() || canAffordLeaderHints())
          ? failure.toBuilder().setCode(ErrorCode.NOT_LEADER).setRoute(resendRoute).build()
          : failure;
    }
    if (failure.getCode() == ErrorCode.DUPLICATE_SEQUENCE
        && !connection.getProfile().handlesAllRetries()) {
      // If this client does not resend in order, its state may have started after this batch.
      return EpochGuard.POSSIBLE_DUPLICATE;
    }
    return append.getRangeId() == null
        ? failure
        : directory.handleRangeFailure(append.getTopic(), failure);
  }

  /**
   * The Java producer skips its backoff of 100 to 1,000 ms if a hint raises the leader epoch. Its
   * hints are therefore one ahead, so that a resend request raises an epoch that came from
   * Metadata, and the next redirect raises it again. The next leader's real epoch is at least the
   * hinted one, so its metadata is still accepted. See journal/kafka-producer-epochs.md.
   */
  private int selectHintedEpoch(Route route) {
    return route.getEpoch() + (connection.getProfile().skipsBackoffOnHigherEpoch() ? 1 : 0);
  }

  private Errors selectError(PartitionAppend append, Failure failure) {
    Errors error = KafkaErrors.toProduceError(failure, append.getTopic());
    if (failure.equals(EpochGuard.POSSIBLE_DUPLICATE)) {
      possibleDuplicateCount.increment();
      error = EpochGuard.POSSIBLE_DUPLICATE_ERROR;
    }
    if (append.isResendRequested() && connection.getProfile().retriesNotLeaderWithoutLimit()) {
      error = SequenceTracker.UNCOUNTED_RETRY_ERROR;
    }
    BatchSequence sequence = append.getSequence();
    return sequence == null ? error : append.getTracker().recordFailure(sequence, error);
  }

  private void describeFailure(
      PartitionProduceResponse partition, Failure failure, Errors error, LeaderHints hints) {
    partition
        .setBaseOffset(ProduceResponse.INVALID_OFFSET)
        .setErrorCode(error.code())
        .setErrorMessage(failure.getMessage());
    if (hints.addLeader(failure)) {
      partition
          .currentLeader()
          .setLeaderId(failure.getRoute().getLeaderId())
          .setLeaderEpoch(selectHintedEpoch(failure.getRoute()));
    }
  }

  private static ProduceResponseData.NodeEndpoint describeBroker(BrokerInfo broker) {
    return new ProduceResponseData.NodeEndpoint()
        .setNodeId(broker.getBrokerId())
        .setHost(broker.getHost())
        .setPort(broker.getKafkaPort())
        .setRack(broker.getDatacenter());
  }
}
