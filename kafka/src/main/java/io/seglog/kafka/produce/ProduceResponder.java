package io.seglog.kafka.produce;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.LeaderHints;
import io.seglog.kafka.cluster.ShardMonitor;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.LruCache;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Answers the Produce requests of one connection, in request order. */
final class ProduceResponder {
  private static final int FIRST_LEADER_HINT_VERSION = 10;

  /** Identifies a partition of one connection. */
  record OutcomesKey(long connectionNumber, RangeId rangeId) {}

  private final AdapterContext context;
  private final IntFunction<EpochGuard> guardsByLoop;
  private final TopicDirectory directory;
  private final LongAdder possibleDuplicateCount;
  private final ArrayDeque<PendingProduce> produces = new ArrayDeque<>();
  private final LruCache<OutcomesKey, ReportedOutcomes> outcomesByKey;
  private final long connectionNumber;
  private long partitionCount;
  private boolean progressCheckScheduled;

  ProduceResponder(
      AdapterContext context,
      TopicDirectory directory,
      LruCache<OutcomesKey, ReportedOutcomes> outcomesByKey,
      long connectionNumber,
      IntFunction<EpochGuard> guardsByLoop) {
    this.guardsByLoop = guardsByLoop;
    this.outcomesByKey = outcomesByKey;
    this.connectionNumber = connectionNumber;
    this.context = context;
    this.directory = directory;
    possibleDuplicateCount =
        context.registerCounter(
            "kafka_possible_duplicates",
            "Renumbered batches that failed because an earlier attempt may have stored them.");
  }

  PendingProduce startProduce(KafkaCall<ProduceRequest> call) {
    var produce = new PendingProduce(context, call, this, guardsByLoop);
    produces.add(produce);
    scheduleProgressCheck();
    return produce;
  }

  ReportedOutcomes getOutcomes(RangeId rangeId) {
    var key = new OutcomesKey(connectionNumber, rangeId);
    ReportedOutcomes outcomes = outcomesByKey.findValue(key);
    if (outcomes == null) {
      partitionCount++;
      outcomes = new ReportedOutcomes();
      outcomesByKey.putValue(key, outcomes);
    }
    return outcomes;
  }

  /** Estimates the number of partitions to which the connection has sent idempotent batches. */
  long getPartitionCount() {
    return partitionCount;
  }

  void sendCompleteResponses() {
    while (!produces.isEmpty() && produces.getFirst().isComplete()) {
      sendResponse(produces.removeFirst());
    }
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
                    .forEach(produce ->
                        produce.probeShards(directory.getShardMonitor(), produce.equals(oldest)));
              }
              scheduleProgressCheck();
            });
  }

  private void sendResponse(PendingProduce produce) {
    KafkaCall<ProduceRequest> call = produce.getCall();
    var hints =
        new LeaderHints(context.getMembership(), call.getVersion() >= FIRST_LEADER_HINT_VERSION);
    boolean failed = false;
    for (PartitionAppend append : produce.getAppends()) {
      failed |= append.getFailure() != null;
      describeResult(append, call.getConnection(), hints);
    }
    if (call.getRequest().acks() != 0) {
      hints
          .getBrokers()
          .forEach(broker -> produce.getResponse().nodeEndpoints().add(describeBroker(broker)));
      call.sendResponse(produce.getResponse());
    } else if (failed) {
      // Only a closed connection makes a producer with acks=0 refresh its metadata.
      call.closeConnection();
    } else {
      call.skipResponse();
    }
  }

  private void describeResult(
      PartitionAppend append, KafkaConnection connection, LeaderHints hints) {
    BatchSequence sequence = append.getSequence();
    Failure failure = append.getFailure();
    if (failure != null) {
      if (append.getRangeId() != null) {
        failure = directory.handleRangeFailure(append.getTopic(), failure);
      }
      describeFailure(
          append.getResponse(), failure, selectError(append, failure, connection), hints);
    } else if (sequence != null) {
      append.getOutcomes().recordAcknowledgement(sequence, append.getResponse().baseOffset());
    }
  }

  private Errors selectError(PartitionAppend append, Failure failure, KafkaConnection connection) {
    Errors error = KafkaErrors.toProduceError(failure, append.getTopic());
    if (failure.equals(EpochGuard.POSSIBLE_DUPLICATE)) {
      possibleDuplicateCount.increment();
      error = EpochGuard.POSSIBLE_DUPLICATE_ERROR;
    }
    BatchSequence sequence = append.getSequence();
    return sequence == null
        ? error
        : append.getOutcomes().recordFailure(sequence, error, connection.getClientLibrary());
  }

  private static void describeFailure(
      PartitionProduceResponse partition, Failure failure, Errors error, LeaderHints hints) {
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

  private static ProduceResponseData.NodeEndpoint describeBroker(BrokerInfo broker) {
    return new ProduceResponseData.NodeEndpoint()
        .setNodeId(broker.getBrokerId())
        .setHost(broker.getHost())
        .setPort(broker.getKafkaPort())
        .setRack(broker.getDatacenter());
  }
}
