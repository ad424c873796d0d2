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
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/** Submits the appends of one Produce request, and collects their results. */
final class PendingProduce {
  private static final Failure SHARD_TIMEOUT =
      Failures.create(ErrorCode.TIMEOUT, "the append waits for an unavailable metadata shard");

  /** KafkaJS sends no name, so only its newest Produce version tells it from some other clients. */
  private static final int MAX_KAFKAJS_VERSION = 7;

  /** The default client ids of unnamed libraries that resend every unanswered batch. */
  private static final List<String> PYTHON_CLIENT_ID_PREFIXES =
      List.of("kafka-python-", "aiokafka-");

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

  private int maxBatchBytes;

  PendingProduce(
      AdapterContext context,
      KafkaCall<ProduceRequest> call,
      ProduceResponder responder,
      IntFunction<LoopAppenders> appendersByLoop) {
    this.appendersByLoop = appendersByLoop;
    this.context = context;
    this.call = call;
    this.responder = responder;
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
    return !expectsResponse()
        || (call.getVersion() <= MAX_KAFKAJS_VERSION
            && call.getConnection().getClientLibrary() == ClientLibrary.OTHER);
  }

  /** Returns whether the end of the connection's output must wait for this request's response. */
  boolean delaysOutputClose() {
    return expectsResponse() && isRetriedByBroker() && !followsOutputClose;
  }

  /**
   * Returns whether a valid {@code batch} must not be stored, because its response may be
   * discarded. KafkaJS would reuse the sequence of an idempotent batch for other records. It may
   * never resend any other batch, so those are stored, at the risk of a duplicate.
   */
  boolean mustRefuseBatch(ByteBuf batch) {
    if (!followsOutputClose || !expectsResponse()) {
      return false;
    }
    var view = new BatchView();
    view.wrapBuffer(batch, 0);
    return view.getProducerId() != BatchView.NO_PRODUCER_ID
        || !isRetriedByBroker()
        || hasPythonClientId();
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

  PartitionAppend addAppend(TopicSelector topic, int partitionIndex, ByteBuf batch) {
    var append = new PartitionAppend(this, topic, partitionIndex, batch);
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
      group = new AppendGroup(context, owner, call, appendersByLoop);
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
    if (--pendingStepCount == 0) {
      responder.handleCompleteProduce();
    }
  }

  /** A slow append keeps waiting unless its shard is down, because a timeout causes a retry. */
  void probeShards(ShardMonitor shards) {
    List<AppendGroup> slowGroups = List.copyOf(submittedGroups);
    submittedGroups.clear();
    slowGroups.forEach(AppendGroup::stopHoldingReports);
    for (PartitionAppend append : appends) {
      RangeId rangeId = append.getRangeId();
      if (rangeId != null && !append.isReported() && !slowGroups.isEmpty()) {
        shards.probeShard(rangeId.getTopicId(), () -> append.reportFailure(SHARD_TIMEOUT));
      }
    }
  }
}
