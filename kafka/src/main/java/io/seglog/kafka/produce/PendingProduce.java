package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.transaction.ConnectionNumbers;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RetriedSend;
import io.seglog.transactions.TransactionalProducer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/** Submits the appends of one Produce request, and collects their results. */
final class PendingProduce {
  private static final Failure SHARD_TIMEOUT =
      Failures.create(ErrorCode.TIMEOUT, "the append waits for an unavailable metadata shard");

  static final Failure CONNECTION_CLOSING =
      Failures.create(ErrorCode.NOT_LEADER, "the broker is closing the connection");

  private static final Failure EXPIRED_IN_PAUSE =
      Failures.create(
          ErrorCode.NOT_LEADER, "the request's timeout may have expired during a broker pause");

  private static final Failure INVALID_TRANSACTIONAL_BATCH =
      Failures.create(
          ErrorCode.INVALID_BATCH,
          "transactional batches need a transactional id, acks other than 0, and one producer id");

  private static final int FIRST_TRANSACTION_OPENING_VERSION = 12;
  private static final int MAX_RETRY_MILLIS = 10_000;
  private static final int UNACKNOWLEDGED_RETRY_MILLIS = 30_000;

  /** A retriable error can cost an idempotent KafkaJS producer its send, so it comes later. */
  private static final int MAX_IDEMPOTENT_RETRY_MILLIS = 26_000;

  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final KafkaCall<ProduceRequest> call;

  /** Other loops read it, and another ApiVersions request can replace that of the connection. */
  private final ClientProfile profile;

  private final ProduceResponder responder;
  private final boolean followsOutputClose;
  private final ProduceResponseData response = new ProduceResponseData();
  private final List<PartitionAppend> appends = new ArrayList<>();
  private final List<AppendGroup> submittedGroups = new ArrayList<>(2);

  /** The groups that await {@link #submitGroups}, indexed by owner loop. */
  private final @Nullable AppendGroup[] groups;

  /** The appends without a result, plus one until the whole request is read. */
  private int pendingStepCount = 1;

  private final long startNanos;
  private final long notBeforeNanos;
  private int maxBatchBytes;
  private long producerId = BatchView.NO_PRODUCER_ID;
  private @Nullable RetriedSend digest;
  private @Nullable TransactionalProducer transactionalProducer;
  private long addedNumber;
  private boolean mayBeKafkaJs;
  private boolean mayOvertakeBatches;
  private boolean ownerChecked;
  private boolean outageProbed;

  PendingProduce(
      AdapterContext context,
      KafkaCall<ProduceRequest> call,
      ProduceResponder responder,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.context = context;
    this.call = call;
    profile = call.getConnection().getProfile();
    this.responder = responder;
    startNanos = context.getNanoTime();
    notBeforeNanos = responder.getCaughtUpNanos();
    followsOutputClose = responder.isClosingOutput();
    groups = new AppendGroup[context.broker().dataLoops().size()];
  }

  KafkaCall<ProduceRequest> getCall() {
    return call;
  }

  ProduceResponseData getResponse() {
    return response;
  }

  List<PartitionAppend> getAppends() {
    return appends;
  }

  long getElapsedNanos() {
    return context.getNanoTime() - startNanos;
  }

  /** See {@link ProduceResponder#getCaughtUpNanos}. */
  long getNotBeforeNanos() {
    return notBeforeNanos;
  }

  int getMaxBatchBytes() {
    return maxBatchBytes;
  }

  boolean expectsResponse() {
    return call.getRequest().acks() != 0;
  }

  ClientProfile getProfile() {
    return profile;
  }

  boolean isRetriedByBroker() {
    return profile.needsBrokerRetries(call.getRequest());
  }

  /**
   * Returns whether the batches wait for an unavailable shard while that delays no other shard. A
   * gateway client may have few retries or none, and KafkaJS repeats the stored part of a send too.
   */
  boolean awaitsShard() {
    return profile.usesGateway() && expectsResponse();
  }

  boolean mayReuseSequences() {
    return profile.usesGateway()
        && expectsResponse()
        && call.getRequest().transactionalId() == null;
  }

  /** Returns whether the connection has closed before the response. Thread-safe. */
  boolean isAbandoned() {
    return expectsResponse() && responder.isClosed();
  }

  /** sarama never reuses a sequence, and renews the timestamps of a retry. */
  void addValidBatch(PartitionAppend append, boolean isFromSarama) {
    boolean comparesRecords = mayReuseSequences() && !isFromSarama;
    BatchSequence sequence = append.readSequence();
    mayBeKafkaJs =
        comparesRecords && profile.mayBeKafkaJs(call.getRequest(), append.readLeaderEpoch());
    if (append.isTransactional()) {
      addTransactionalBatch(append, sequence);
    }
    if (sequence != null) {
      producerId = sequence.producerId();
      mayOvertakeBatches =
          profile.handlesAllRetries()
              || (!isFromSarama
                  && profile.mayBeOldJava(call.getRequest(), append.readLeaderEpoch()));
      if (comparesRecords) {
        append.computeDigest(/* includesTimestamps= */ !mayBeKafkaJs);
      }
    }
  }

  /** Returns whether the producer can send a batch while an earlier one awaits its retry. */
  boolean mayOvertakeBatches() {
    return mayOvertakeBatches;
  }

  /** Returns the identity that the transactional batches claim, or null if there are none. */
  @Nullable TransactionalProducer getTransactionalProducer() {
    return transactionalProducer;
  }

  /** Returns {@link ConnectionNumbers#getAddedNumber} as of the request's arrival. */
  long getAddedNumber() {
    return addedNumber;
  }

  /** From version 12 on, a batch opens its transaction by itself (KIP-890). */
  boolean opensTransaction() {
    return call.getVersion() >= FIRST_TRANSACTION_OPENING_VERSION;
  }

  private void addTransactionalBatch(PartitionAppend append, @Nullable BatchSequence sequence) {
    String id = call.getRequest().transactionalId();
    TransactionalProducer first = transactionalProducer;
    if (id == null
        || sequence == null
        || !expectsResponse()
        || (first != null && first.producerId() != sequence.producerId())) {
      append.reportFailure(INVALID_TRANSACTIONAL_BATCH);
    } else if (first == null) {
      transactionalProducer =
          new TransactionalProducer(id, sequence.producerId(), (short) sequence.epoch());
      addedNumber =
          opensTransaction() ? 0 : ConnectionNumbers.getAddedNumber(call, transactionalProducer);
    }
  }

  /**
   * Returns why no batch of the request may be stored, or null. Call it once, after all are added.
   */
  @Nullable Failure checkRequest() {
    if (followsOutputClose && expectsResponse()) {
      // The response may be discarded, and the client would then store the records again.
      return CONNECTION_CLOSING;
    }
    if (mayBeKafkaJs && mayHaveExpiredInPause()) {
      // KafkaJS has retried it at another gateway, with keyless records in other partitions.
      return EXPIRED_IN_PAUSE;
    }
    if (mayBeKafkaJs && producerId != BatchView.NO_PRODUCER_ID) {
      digest = SendDigests.computeDigest(producerId, appends);
    }
    return digest != null && responder.getFailedSends().checkRepartitioned(digest)
        ? EpochGuard.POSSIBLE_DUPLICATE
        : null;
  }

  private boolean mayHaveExpiredInPause() {
    OptionalLong pauseStartNanos = context.pauseBacklog().findPauseStartNanos(call.getConnection());
    return pauseStartNanos.isPresent()
        && startNanos - pauseStartNanos.getAsLong()
            >= TimeUnit.MILLISECONDS.toNanos(call.getRequest().timeout());
  }

  /**
   * KafkaJS acts on the first error of a response, and rewinds the sequences of all its batches.
   * The other clients fail single batches.
   */
  void recordSendResult(FailedSends failedSends, RetriedSendAnnouncer announcer) {
    Errors firstError =
        appends.stream()
            .map(PendingProduce::getError)
            .filter(code -> code != Errors.NONE)
            .findFirst()
            .orElse(Errors.NONE);
    if ((call.isAbandoned() || firstError.exception() instanceof RetriableException)
        && digest != null
        && appends.stream().anyMatch(append -> append.getRangeId() != null)) {
      announcer.addSend(digest, context.createGatewaySelector(call));
    }
    for (PartitionAppend append : appends) {
      Errors error = mayBeKafkaJs ? firstError : getError(append);
      if (!call.isAbandoned()
          && error != Errors.NONE
          && !(error.exception() instanceof RetriableException)) {
        append.recordFailedSend(failedSends);
      }
    }
  }

  private static Errors getError(PartitionAppend append) {
    return Errors.forCode(append.getResponse().errorCode());
  }

  /** Returns for how long this broker may retry a batch that is submitted now. */
  long getRetryTimeoutNanos() {
    return expectsResponse()
        ? getRemainingRetryNanos()
        : TimeUnit.MILLISECONDS.toNanos(UNACKNOWLEDGED_RETRY_MILLIS);
  }

  /** Returns for how much longer this broker may submit a batch again. */
  long getRemainingRetryNanos() {
    // A response must precede the client's timeout.
    long timeoutMillis = call.getRequest().timeout();
    long retryMillis;
    if (!expectsResponse()) {
      retryMillis = UNACKNOWLEDGED_RETRY_MILLIS;
    } else if (producerId != BatchView.NO_PRODUCER_ID) {
      retryMillis = Math.min(timeoutMillis * 3 / 4, MAX_IDEMPOTENT_RETRY_MILLIS);
    } else {
      retryMillis = Math.min(timeoutMillis / 2, MAX_RETRY_MILLIS);
    }
    return TimeUnit.MILLISECONDS.toNanos(retryMillis) - getElapsedNanos();
  }

  /** Returns whether the end of the connection's output must wait for this request's response. */
  boolean delaysOutputClose() {
    return expectsResponse() && isRetriedByBroker() && !followsOutputClose;
  }

  boolean isComplete() {
    return pendingStepCount == 0;
  }

  TopicProduceResponse addTopic(TopicSelector topic) {
    var topicResponse = new TopicProduceResponse().setName(topic.name()).setTopicId(topic.id());
    response.responses().add(topicResponse);
    return topicResponse;
  }

  PartitionAppend addAppend(
      TopicSelector topic, int partitionIndex, ByteBuf batch, long arrivalIndex) {
    var append = new PartitionAppend(this, topic, partitionIndex, batch, arrivalIndex);
    appends.add(append);
    pendingStepCount++;
    maxBatchBytes = Math.max(maxBatchBytes, batch.readableBytes());
    return append;
  }

  void addToGroup(PartitionAppend append, RangeServices owner) {
    if (!context.isLocal(owner)) {
      append.copyBatch(context.getEnvironment().allocator());
    }
    int loopIndex = owner.context().loopIndex();
    AppendGroup group = groups[loopIndex];
    if (group == null) {
      group = new AppendGroup(context, owner, this, appendersByLoop);
      groups[loopIndex] = group;
    }
    group.addAppend(append);
  }

  void submitGroups() {
    for (int loopIndex = 0; loopIndex < groups.length; loopIndex++) {
      AppendGroup group = groups[loopIndex];
      if (group != null) {
        groups[loopIndex] = null;
        submittedGroups.add(group);
        group.submitAppends();
      }
    }
  }

  void completeStep() {
    if (--pendingStepCount > 0) {
      return;
    }
    TransactionalProducer producer = transactionalProducer;
    if (producer != null
        && !ownerChecked
        && appends.stream().anyMatch(PartitionAppend::lacksTransaction)) {
      checkOwner(producer);
    } else {
      responder.handleCompleteProduce();
    }
  }

  /** A range cannot tell that a fence has ended a version 1 transaction, but clients must. */
  private void checkOwner(TransactionalProducer producer) {
    ownerChecked = true;
    pendingStepCount++;
    context.<Result<Empty>>callControlLoop(
        done -> context.broker().transactions().verifyOwner(producer, done),
        result -> {
          if (result.hasErrorCode(ErrorCode.PRODUCER_FENCED)) {
            appends.stream()
                .filter(PartitionAppend::lacksTransaction)
                .forEach(append -> append.replaceFailure(result.getFailure()));
          }
          completeStep();
        });
  }

  /** A slow append keeps waiting unless its shard is down, because a timeout causes a retry. */
  void probeShards(ShardMonitor shards, ShardOutageProbe outageProbe) {
    List<AppendGroup> slowGroups = List.copyOf(submittedGroups);
    submittedGroups.clear();
    slowGroups.forEach(AppendGroup::stopHoldingReports);
    if (awaitsShard()) {
      probeOutages(outageProbe);
      return;
    }
    for (PartitionAppend append : appends) {
      RangeId rangeId = append.getRangeId();
      if (rangeId != null && !append.isReported() && !slowGroups.isEmpty()) {
        shards.probeShard(rangeId.getTopicId(), () -> append.reportFailure(SHARD_TIMEOUT));
      }
    }
  }

  private void probeOutages(ShardOutageProbe outageProbe) {
    if (outageProbed) {
      return;
    }
    outageProbed = true;
    Map<String, List<PartitionAppend>> slowAppendsByName = new LinkedHashMap<>();
    for (PartitionAppend append : appends) {
      if (!append.isReported()) {
        slowAppendsByName
            .computeIfAbsent(append.getTopic().name(), _ -> new ArrayList<>())
            .add(append);
      }
    }
    // The name may be unresolved, and any id with its hash reaches its shard.
    slowAppendsByName.forEach((name, slowAppends) ->
        outageProbe.probeShard(
            TopicId.generate(name, context.getEnvironment().random()),
            () -> slowAppends.forEach(append -> append.reportShardOutage(SHARD_TIMEOUT))));
  }
}
