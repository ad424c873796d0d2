package io.seglog.kafka.group;

import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.transactions.TransactionalProducer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/** TxnOffsetCommit, which stores pending offsets. Confined to the control loop. */
record TransactionOffsetHandler(
    BrokerServices broker,
    ClientProfile profile,
    long connectionStartNanos,
    Runnable connectionCloser) {
  private static final int FIRST_VERSION_2_REQUEST = 5;

  void commitOffsets(TxnOffsetCommitRequest request, Consumer<Result<ApiMessage>> callback) {
    Consumer<Result<GroupOffsetsResponse>> respond =
        result -> callback.accept(Result.ofValue(createResponse(request.data(), result)));
    if (profile.failsOnRetriableTransactionError()) {
      new CoordinatorRetries<GroupOffsetsResponse>(
              broker.groups(),
              done -> runAttempt(request, done),
              TransactionOffsetHandler::isRetryable)
          .sendRequest(respond);
    } else {
      runAttempt(request, respond);
    }
  }

  private static boolean isRetryable(Result<GroupOffsetsResponse> result) {
    return result.isFailure()
        ? Failures.isRetryable(result.getFailure())
        : result.getValue().getTopicsList().stream()
            .anyMatch(topic -> topic.hasFailure() && Failures.isRetryable(topic.getFailure()));
  }

  private void runAttempt(
      TxnOffsetCommitRequest request, Consumer<Result<GroupOffsetsResponse>> callback) {
    TxnOffsetCommitRequestData data = request.data();
    var producer =
        new TransactionalProducer(data.transactionalId(), data.producerId(), data.producerEpoch());
    boolean isVersion2 = request.version() >= FIRST_VERSION_2_REQUEST;
    broker
        .transactions()
        .findOffsetTransaction(
            producer,
            data.groupId(),
            isVersion2,
            Result.forwardFailure(
                callback,
                transaction -> {
                  GroupCommitRequest commit = createCommit(data, transaction);
                  if (!broker
                      .transactions()
                      .admitOffsetConnection(producer, connectionStartNanos)) {
                    // Only a client that still waits repeats the request, on a new connection.
                    connectionCloser.run();
                    callback.accept(
                        Result.ofFailure(
                            ErrorCode.NOT_COORDINATOR,
                            "a newer connection of the producer has committed offsets"));
                  } else if (profile.usesGateway()) {
                    broker.groups().commitOffsets(commit, callback);
                  } else {
                    broker.groups().getLocalCoordinator().commitOffsets(commit, callback);
                  }
                }));
  }

  private static GroupCommitRequest createCommit(
      TxnOffsetCommitRequestData data, PendingOffsets transaction) {
    var commit =
        GroupCommitRequest.newBuilder()
            .setGroup(data.groupId())
            .setSkipsAbsentRanges(true)
            .setTransaction(transaction);
    if (data.generationIdOrMemberEpoch() >= 0 || !data.memberId().isEmpty()) {
      commit.setMember(
          OffsetCommitHandler.createMember(
              data.memberId(), data.generationIdOrMemberEpoch(), data.groupInstanceId()));
    }
    for (var topic : data.topics()) {
      commit
          .addTopicsBuilder()
          .setTopic(topic.name())
          .addAllOffsets(
              topic.partitions().stream()
                  .filter(partition ->
                      OffsetCommitHandler.isValidMetadata(partition.committedMetadata()))
                  .map(partition ->
                      OffsetCommitHandler.createOffset(
                          partition.partitionIndex(),
                          partition.committedOffset(),
                          partition.committedLeaderEpoch(),
                          partition.committedMetadata()))
                  .toList());
    }
    return commit.build();
  }

  private static ApiMessage createResponse(
      TxnOffsetCommitRequestData request, Result<GroupOffsetsResponse> result) {
    var response = new TxnOffsetCommitResponseData();
    for (var topic : request.topics()) {
      TopicOffsets outcome =
          result.isSuccess()
              ? result.getValue().getTopics(response.topics().size())
              : TopicOffsets.newBuilder().setFailure(result.getFailure()).build();
      response
          .topics()
          .add(
              new TxnOffsetCommitResponseTopic()
                  .setName(topic.name())
                  .setPartitions(
                      topic.partitions().stream()
                          .map(partition ->
                              new TxnOffsetCommitResponsePartition()
                                  .setPartitionIndex(partition.partitionIndex())
                                  .setErrorCode(selectError(outcome, partition).code()))
                          .toList()));
    }
    return response;
  }

  private static Errors selectError(
      TopicOffsets outcome, TxnOffsetCommitRequestPartition partition) {
    if (!OffsetCommitHandler.isValidMetadata(partition.committedMetadata())) {
      return Errors.OFFSET_METADATA_TOO_LARGE;
    }
    return switch (outcome.getFailure().getCode()) {
      case PRODUCER_FENCED, INVALID_TRANSACTION_STATE, UNKNOWN_TRANSACTIONAL_ID ->
          KafkaErrors.toTransactionError(outcome.getFailure(), /* knowsProducerFenced= */ false);
      // A producer aborts after this error, and would fail for good after the others.
      case STALE_MEMBER_EPOCH, REBALANCE_IN_PROGRESS -> Errors.ILLEGAL_GENERATION;
      default -> OffsetCommitHandler.getError(outcome, partition.partitionIndex());
    };
  }
}
