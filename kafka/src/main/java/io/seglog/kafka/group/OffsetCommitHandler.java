package io.seglog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.seglog.groups.GroupService;
import io.seglog.groups.statemachine.GroupErrors;
import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KeyedArrayCost;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CommittingMember;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.TopicOffsets;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartitionCollection;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.jspecify.annotations.Nullable;

/** OffsetCommit, and OffsetDelete, which is a commit of absent offsets. */
record OffsetCommitHandler(GroupService groups, CommitSession session, ClientProfile profile) {
  void commitOffsets(OffsetCommitRequest request, Consumer<Result<ApiMessage>> callback) {
    OffsetCommitRequestData data = request.data();
    var commit =
        GroupCommitRequest.newBuilder().setGroup(data.groupId()).setSkipsAbsentRanges(true);
    if (data.generationIdOrMemberEpoch() >= 0) {
      commit.setMember(
          createMember(data.memberId(), data.generationIdOrMemberEpoch(), data.groupInstanceId()));
    } else {
      commit.setIsFromFormerMember(profile.commitsAsFencedMember() && !data.memberId().isEmpty());
    }
    for (var topic : data.topics()) {
      TopicOffsets.Builder offsets = commit.addTopicsBuilder().setTopic(topic.name());
      if (!topic.topicId().equals(Uuid.ZERO_UUID)) {
        offsets.setTopicId(TopicUuids.toTopicId(topic.topicId()).toKey());
      }
      offsets.addAllOffsets(
          topic.partitions().stream()
              .filter(OffsetCommitHandler::hasValidMetadata)
              .map(OffsetCommitHandler::toOffset)
              .toList());
    }
    session.commitOffsets(
        commit,
        result -> callback.accept(result.map(outcome -> createCommitResponse(data, outcome))));
  }

  /** The offsets of an available topic can be deleted even if the group's existence is unknown. */
  void deleteOffsets(OffsetDeleteRequest request, Consumer<Result<ApiMessage>> callback) {
    groups.checkGroupExists(
        request.data().groupId(),
        result -> {
          if (result.hasErrorCode(ErrorCode.UNKNOWN_GROUP)) {
            callback.accept(Result.ofFailure(result.getFailure()));
          } else {
            commitDeletion(request, callback);
          }
        });
  }

  private void commitDeletion(OffsetDeleteRequest request, Consumer<Result<ApiMessage>> callback) {
    var commit =
        GroupCommitRequest.newBuilder()
            .setGroup(request.data().groupId())
            .setSkipsAbsentRanges(true);
    for (var topic : request.data().topics()) {
      TopicOffsets.Builder offsets = commit.addTopicsBuilder().setTopic(topic.name());
      topic
          .partitions()
          .forEach(
              partition -> offsets.addOffsetsBuilder().setRangeIndex(partition.partitionIndex()));
    }
    session.commitOffsets(
        commit,
        result ->
            callback.accept(result.map(outcome -> createDeleteResponse(request.data(), outcome))));
  }

  static CommittingMember createMember(String memberId, int epoch, @Nullable String instanceId) {
    var member = CommittingMember.newBuilder().setMemberId(memberId).setEpoch(epoch);
    Optional.ofNullable(instanceId).ifPresent(member::setInstanceId);
    return member.build();
  }

  static boolean isValidMetadata(@Nullable String metadata) {
    return requireNonNullElse(metadata, "").length()
        <= OperationValidator.MAX_OFFSET_METADATA_LENGTH;
  }

  static CommittedOffset createOffset(
      int partitionIndex, long offset, int leaderEpoch, @Nullable String metadata) {
    var committed =
        CommittedOffset.newBuilder()
            .setRangeIndex(partitionIndex)
            .setOffset(offset)
            .setMetadata(requireNonNullElse(metadata, ""));
    if (leaderEpoch >= 0) {
      committed.setLeaderEpoch(leaderEpoch);
    }
    return committed.build();
  }

  private static boolean hasValidMetadata(OffsetCommitRequestPartition partition) {
    return isValidMetadata(partition.committedMetadata());
  }

  private static CommittedOffset toOffset(OffsetCommitRequestPartition partition) {
    return createOffset(
        partition.partitionIndex(),
        partition.committedOffset(),
        partition.committedLeaderEpoch(),
        partition.committedMetadata());
  }

  private ApiMessage createCommitResponse(
      OffsetCommitRequestData request, GroupOffsetsResponse outcome) {
    var response = new OffsetCommitResponseData();
    Iterator<TopicOffsets> outcomes = outcome.getTopicsList().iterator();
    for (var topic : request.topics()) {
      TopicOffsets topicOutcome = outcomes.next();
      var responseTopic = new OffsetCommitResponseTopic().setName(topic.name());
      for (var partition : topic.partitions()) {
        responseTopic
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(
                        (hasValidMetadata(partition)
                                ? getCommitError(topicOutcome, partition.partitionIndex())
                                : Errors.OFFSET_METADATA_TOO_LARGE)
                            .code()));
      }
      response.topics().add(responseTopic);
    }
    return response;
  }

  private static ApiMessage createDeleteResponse(
      OffsetDeleteRequestData request, GroupOffsetsResponse outcome) {
    var response = new OffsetDeleteResponseData();
    Iterator<TopicOffsets> outcomes = outcome.getTopicsList().iterator();
    for (var topic : request.topics()) {
      TopicOffsets topicOutcome = outcomes.next();
      var responseTopic =
          new OffsetDeleteResponseTopic()
              .setName(topic.name())
              .setPartitions(
                  new OffsetDeleteResponsePartitionCollection(
                      topic.partitions().size() + KeyedArrayCost.PRESIZE_MARGIN));
      for (var partition : topic.partitions()) {
        responseTopic
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(getError(topicOutcome, partition.partitionIndex()).code()));
      }
      response.topics().add(responseTopic);
    }
    return response;
  }

  /**
   * {@code UNKNOWN_MEMBER_ID} is Kafka's error for a commit from outside an active group. aiokafka
   * sends one after it has lost its member id, and joins again only after that error.
   */
  private Errors getCommitError(TopicOffsets outcome, int partitionIndex) {
    ErrorCode code = outcome.getFailure().getCode();
    return code == ErrorCode.GROUP_NOT_EMPTY
            || (code == ErrorCode.COORDINATOR_LOADING && !profile.handlesAllRetries())
        ? Errors.UNKNOWN_MEMBER_ID
        : getError(outcome, partitionIndex);
  }

  static Errors getError(TopicOffsets outcome, int partitionIndex) {
    if (outcome.hasFailure()) {
      return GroupErrors.toKafkaError(outcome.getFailure());
    }
    return partitionIndex >= 0 && partitionIndex < outcome.getRangeCount()
        ? Errors.NONE
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }
}
