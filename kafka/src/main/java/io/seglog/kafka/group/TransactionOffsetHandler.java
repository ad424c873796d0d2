package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.transaction.ConnectionNumbers;
import io.seglog.kafka.transaction.NumberedRequest;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.TopicOffsets;
import io.seglog.transactions.NumberCheck;
import io.seglog.transactions.OffsetAdmission;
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

/** One TxnOffsetCommit, which stores pending offsets. Confined to the connection's loop. */
final class TransactionOffsetHandler {
  private static final int FIRST_VERSION_2_REQUEST = 5;

  private final AdapterContext context;
  private final KafkaCall<TxnOffsetCommitRequest> call;
  private final TxnOffsetCommitRequestData request;
  private final TransactionalProducer producer;
  private final NumberedRequest admission;
  private final long addedNumber;

  /** The register's last answer. */
  private PendingOffsets transaction = PendingOffsets.getDefaultInstance();

  TransactionOffsetHandler(AdapterContext context, KafkaCall<TxnOffsetCommitRequest> call) {
    this.context = context;
    this.call = call;
    request = call.getRequest().data();
    producer =
        new TransactionalProducer(
            request.transactionalId(), request.producerId(), request.producerEpoch());
    addedNumber = ConnectionNumbers.getAddedNumber(call, producer);
    admission =
        new NumberedRequest(
            context,
            call,
            ConnectionNumbers.Key.ofOffsets(producer, request.groupId()),
            this::requestAdmission,
            Result.forwardFailure(this::sendResponse, _ -> storeOffsets()));
  }

  void commitOffsets() {
    admission.sendRequest();
  }

  private void requestAdmission(long connectionNumber, Consumer<Result<NumberCheck>> callback) {
    boolean isVersion2 = call.getVersion() >= FIRST_VERSION_2_REQUEST;
    context.<Result<OffsetAdmission>>callControlLoop(
        done ->
            context
                .broker()
                .transactions()
                .admitOffsets(producer, connectionNumber, request.groupId(), isVersion2, done),
        Result.forwardFailure(
            callback,
            answer -> {
              transaction = answer.transaction();
              if (mayBeLate()) {
                admission.disableRepetition();
              }
              callback.accept(Result.ofValue(answer.toNumberCheck()));
            }));
  }

  /**
   * KafkaJS keeps its connection after a timeout, so only an addition on it shows the request's
   * transaction. kafka-python closes it, and may have another for its additions.
   */
  private boolean mayBeLate() {
    return addedNumber == NumberCheck.NO_NUMBER
        ? ClientProfile.isKafkaJsTransactionVersion(call.getVersion())
        : addedNumber != transaction.getTransaction().getNumber();
  }

  /** A retry keeps the transaction that has admitted the request. */
  private void storeOffsets() {
    ClientProfile profile = call.getConnection().getProfile();
    GroupService groups = context.broker().groups();
    GroupCommitRequest commit = createCommit(request, transaction);
    context.<Result<GroupOffsetsResponse>>callControlLoop(
        respond -> {
          if (profile.failsOnRetriableTransactionError(
              call.getHeader().apiKey(), call.getVersion())) {
            new CoordinatorRetries<GroupOffsetsResponse>(
                    groups,
                    done -> groups.commitOffsets(commit, done),
                    TransactionOffsetHandler::isRetryable)
                .sendRequest(respond);
          } else if (profile.usesGateway()) {
            groups.commitOffsets(commit, respond);
          } else {
            groups.getLocalCoordinator().commitOffsets(commit, respond);
          }
        },
        this::sendResponse);
  }

  private void sendResponse(Result<GroupOffsetsResponse> result) {
    call.sendResponse(createResponse(result));
  }

  private static boolean isRetryable(Result<GroupOffsetsResponse> result) {
    return result.isFailure()
        ? Failures.isRetryable(result.getFailure())
        : result.getValue().getTopicsList().stream()
            .anyMatch(topic -> topic.hasFailure() && Failures.isRetryable(topic.getFailure()));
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

  private ApiMessage createResponse(Result<GroupOffsetsResponse> result) {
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

  private Errors selectError(TopicOffsets outcome, TxnOffsetCommitRequestPartition partition) {
    if (!OffsetCommitHandler.isValidMetadata(partition.committedMetadata())) {
      return Errors.OFFSET_METADATA_TOO_LARGE;
    }
    return switch (outcome.getFailure().getCode()) {
      case PRODUCER_FENCED, INVALID_TRANSACTION_STATE, UNKNOWN_TRANSACTIONAL_ID ->
          KafkaErrors.toTransactionError(outcome.getFailure(), /* knowsProducerFenced= */ false);
      // A producer aborts after this error, and would fail for good after the others.
      case STALE_MEMBER_EPOCH, REBALANCE_IN_PROGRESS -> Errors.ILLEGAL_GENERATION;
      default -> {
        Errors error = OffsetCommitHandler.getError(outcome, partition.partitionIndex());
        // Each of these clients repeats the request after this error, on the same connection.
        yield error == Errors.COORDINATOR_LOAD_IN_PROGRESS
                && call.getConnection()
                    .getProfile()
                    .mayFailOnLoadingOffsetCoordinator(call.getVersion())
            ? Errors.UNKNOWN_TOPIC_OR_PARTITION
            : error;
      }
    };
  }
}
