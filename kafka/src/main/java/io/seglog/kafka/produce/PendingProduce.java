package io.seglog.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.LeaderHints;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Collects the results of one Produce request, and responds once every batch has one. */
final class PendingProduce {
  private static final int FIRST_LEADER_HINT_VERSION = 10;
  private static final Failure SHARD_TIMEOUT =
      Failures.create(ErrorCode.TIMEOUT, "the append waits for an unavailable metadata shard");

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final KafkaCall<ProduceRequest> call;
  private final ProduceResponseData response = new ProduceResponseData();
  private final List<PartitionAppend> appends = new ArrayList<>();
  private final LeaderHints hints;
  private Cancellable probeTimer = Cancellable.NONE;
  private boolean failed;

  /** The appends without a result, plus one until {@link #awaitAppends}. */
  private int pendingStepCount = 1;

  PendingProduce(AdapterContext context, TopicDirectory directory, KafkaCall<ProduceRequest> call) {
    this.context = context;
    this.directory = directory;
    this.call = call;
    hints =
        new LeaderHints(context.getMembership(), call.getVersion() >= FIRST_LEADER_HINT_VERSION);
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
    return append;
  }

  /** Called after the last {@link #addAppend}. */
  void awaitAppends() {
    if (pendingStepCount > 1) {
      probeTimer =
          context.getEventLoop().schedule(directory.getProbeDelayNanos(), this::probeShards);
    }
    completeStep();
  }

  void describeFailure(PartitionAppend append, Failure cause) {
    failed = true;
    Failure failure =
        append.getRangeId() == null
            ? cause
            : directory.handleRangeFailure(append.getTopic(), cause);
    Errors error = KafkaErrors.toProduceError(failure, append.getTopic());
    PartitionProduceResponse partition = append.getResponse();
    partition
        .setBaseOffset(ProduceResponse.INVALID_OFFSET)
        .setErrorCode(error.code())
        .setErrorMessage(failure.getMessage());
    if (error == Errors.UNKNOWN_PRODUCER_ID) {
      // Without a start offset, the Java client repeats the batch instead of starting a new epoch.
      partition.setLogStartOffset(0);
    }
    if (hints.addLeader(failure)) {
      partition
          .currentLeader()
          .setLeaderId(failure.getRoute().getLeaderId())
          .setLeaderEpoch(failure.getRoute().getEpoch());
    }
  }

  void completeStep() {
    if (--pendingStepCount > 0) {
      return;
    }
    probeTimer.cancel();
    if (call.getRequest().acks() != 0) {
      sendResponse();
    } else if (failed) {
      // Only a closed connection makes a producer with acks=0 refresh its metadata.
      call.closeConnection();
    } else {
      call.skipResponse();
    }
  }

  private void sendResponse() {
    for (BrokerInfo broker : hints.getBrokers()) {
      response
          .nodeEndpoints()
          .add(
              new ProduceResponseData.NodeEndpoint()
                  .setNodeId(broker.getBrokerId())
                  .setHost(broker.getHost())
                  .setPort(broker.getKafkaPort())
                  .setRack(broker.getDatacenter()));
    }
    call.sendResponse(response);
  }

  /** A slow append keeps waiting unless its shard is down, because a timeout causes a retry. */
  private void probeShards() {
    for (PartitionAppend append : appends) {
      RangeId rangeId = append.getRangeId();
      if (rangeId != null && !append.isReported()) {
        directory.probeShard(rangeId.getTopicId(), () -> append.reportFailure(SHARD_TIMEOUT));
      }
    }
  }
}
