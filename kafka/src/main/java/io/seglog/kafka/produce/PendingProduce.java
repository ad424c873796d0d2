package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.limits.MemoryBudget.Reservation;
import io.seglog.runtime.limits.MemoryBudget.Threshold;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/** Submits the appends of one Produce request, and collects their results. */
final class PendingProduce {
  private static final Failure SHARD_TIMEOUT =
      Failures.create(ErrorCode.TIMEOUT, "the append waits for an unavailable metadata shard");

  private static final int MAX_RETRY_MILLIS = 10_000;
  private static final int UNACKNOWLEDGED_RETRY_MILLIS = 30_000;

  /** Limits the request timeout that this broker waits for on behalf of idempotent KafkaJS. */
  private static final int MAX_HELD_TIMEOUT_MILLIS = 35_000;

  /** Leaves a part of {@code request.memory.bytes} for the requests to existing topics. */
  private static final Threshold LARGE_RECREATION_WAIT = new Threshold(1 / 2.0, 1);

  /** Higher, so that large requests do not end the wait of small ones. */
  private static final Threshold SMALL_RECREATION_WAIT = new Threshold(5 / 8.0, 1);

  private static final int MAX_SMALL_RESERVATION_BYTES = 256 << 10;

  /** The default client ids of unnamed libraries that resend every unanswered batch. */
  private static final List<String> PYTHON_CLIENT_ID_PREFIXES =
      List.of("kafka-python-", "aiokafka-");

  private static final String SARAMA_CLIENT_ID = "sarama";

  private final AdapterContext context;
  private final IntFunction<LoopAppenders> appendersByLoop;
  private final KafkaCall<ProduceRequest> call;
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
  private boolean fromKafkaJs;
  private boolean idempotent;
  private boolean outageProbed;
  private @Nullable Reservation recreationWaitReservation;
  private boolean recreationWaitRefused;

  PendingProduce(
      AdapterContext context,
      KafkaCall<ProduceRequest> call,
      ProduceResponder responder,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.context = context;
    this.call = call;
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

  /**
   * Returns whether a retriable error could lose the batches. KafkaJS omits from a retry those
   * whose new leader has already answered another part of the same send, and reports success.
   */
  boolean isRetriedByBroker() {
    return call.getConnection().getClientLibrary().needsBrokerRetries(call.getRequest());
  }

  /** Identifies the producer by a valid {@code batch}, before that is submitted. */
  void identifyProducer(ByteBuf batch) {
    if (!expectsResponse()
        || !isRetriedByBroker()
        || call.getVersion() != ClientLibrary.MAX_KAFKAJS_VERSION) {
      return;
    }
    var view = new BatchView();
    view.wrapBuffer(batch, 0);
    idempotent = view.getProducerId() != BatchView.NO_PRODUCER_ID;
    // Other libraries write -1 as the leader epoch or, without idempotence, as the producer epoch.
    // Only idempotent sarama and kafka-python have the same header.
    fromKafkaJs =
        view.getLeaderEpoch() == 0
            && view.getProducerEpoch() == 0
            && !call.getHeader().clientId().equals(SARAMA_CLIENT_ID)
            && !hasPythonClientId();
  }

  /**
   * Returns whether the request should get no retriable error. KafkaJS then refreshes its metadata,
   * partitions the whole send again, and omits the brokers that have answered it.
   */
  boolean isFromKafkaJs() {
    return fromKafkaJs;
  }

  /** Returns whether the producer's concurrent sends may wait in the client for this response. */
  boolean mayDelayOtherSends() {
    return fromKafkaJs && idempotent;
  }

  /** Returns for how long this broker may retry a batch that is submitted now. */
  long getRetryTimeoutNanos() {
    return expectsResponse()
        ? getRemainingRetryNanos()
        : TimeUnit.MILLISECONDS.toNanos(UNACKNOWLEDGED_RETRY_MILLIS);
  }

  /** Returns for how much longer this broker may submit a batch again. */
  long getRemainingRetryNanos() {
    int timeoutMillis;
    if (!expectsResponse()) {
      timeoutMillis = UNACKNOWLEDGED_RETRY_MILLIS;
    } else if (fromKafkaJs && idempotent) {
      timeoutMillis = getHeldTimeoutMillis() * 3 / 4;
    } else {
      // A response must precede the client's timeout.
      timeoutMillis = Math.min(call.getRequest().timeout() / 2, MAX_RETRY_MILLIS);
    }
    return getRemainingNanos(timeoutMillis);
  }

  /** Returns whether the request may keep its memory while it waits for a deleted topic. */
  boolean tryReserveRecreationWait() {
    if (recreationWaitReservation == null) {
      recreationWaitReservation = context.broker().recreationWaitMemory().openReservation();
      long sizeBytes = call.getReservation().getSizeBytes();
      recreationWaitRefused =
          !recreationWaitReservation.tryGrowWithin(
              sizeBytes,
              sizeBytes > MAX_SMALL_RESERVATION_BYTES
                  ? LARGE_RECREATION_WAIT
                  : SMALL_RECREATION_WAIT);
    }
    return !recreationWaitRefused;
  }

  /** Returns whether the end of the connection's output must wait for this request's response. */
  boolean delaysOutputClose() {
    return expectsResponse() && isRetriedByBroker() && !followsOutputClose;
  }

  /**
   * Returns whether a valid {@code batch} must not be stored, because its response may be
   * discarded. KafkaJS would reuse the sequence of an idempotent batch for other records, which can
   * fail its retry. It may never resend a part of a send to several brokers. Batches without a
   * producer id, and those of a producer whose sends span partitions, are therefore stored.
   */
  boolean mustRefuseBatch(ByteBuf batch) {
    if (!followsOutputClose
        || !expectsResponse()
        || (responder.sendsToSeveralPartitions() && fromKafkaJs)) {
      return false;
    }
    var view = new BatchView();
    view.wrapBuffer(batch, 0);
    return view.getProducerId() != BatchView.NO_PRODUCER_ID
        || !isRetriedByBroker()
        || hasPythonClientId();
  }

  /**
   * Returns whether the producer may be KafkaJS, which keeps its metadata while it can reconnect.
   * Other producers with acks=0 must leave before the port closes, which can take long.
   */
  boolean mayNeedClosedPort() {
    return call.getConnection().getClientLibrary().mayBeKafkaJs(call.getRequest())
        && (expectsResponse()
            || !(hasPythonClientId() || call.getHeader().clientId().equals(SARAMA_CLIENT_ID)));
  }

  boolean hasPythonClientId() {
    return PYTHON_CLIENT_ID_PREFIXES.stream().anyMatch(call.getHeader().clientId()::startsWith);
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
    if (recreationWaitReservation != null) {
      recreationWaitReservation.release();
    }
    responder.handleCompleteProduce();
  }

  /** A slow append keeps waiting unless its shard is down, because a timeout causes a retry. */
  void probeShards(ShardMonitor shards, ShardOutageProbe outageProbe) {
    List<AppendGroup> slowGroups = List.copyOf(submittedGroups);
    submittedGroups.clear();
    slowGroups.forEach(AppendGroup::stopHoldingReports);
    if (fromKafkaJs) {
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

  private int getHeldTimeoutMillis() {
    return Math.clamp(call.getRequest().timeout(), 0, MAX_HELD_TIMEOUT_MILLIS);
  }

  private long getRemainingNanos(int timeoutMillis) {
    return TimeUnit.MILLISECONDS.toNanos(timeoutMillis) - getElapsedNanos();
  }
}
