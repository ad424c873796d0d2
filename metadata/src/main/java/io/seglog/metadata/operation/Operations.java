package io.seglog.metadata.operation;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.seglog.membership.ShardIntervals;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.GroupTopicSummary;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeKey;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.ShardResponse;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalInt;

/** Locates, sizes and builds {@link Operation} values. */
public final class Operations {
  public static final RpcMethod<ShardRequest, ShardResponse> SHARD_REQUEST =
      new RpcMethod<>(MessageType.SHARD_REQUEST, ShardRequest.parser(), ShardResponse.parser());

  /** Asks a broker to pass operations on to the shard's leader, together with those of others. */
  public static final RpcMethod<ShardRequest, ShardResponse> RELAY_SHARD_REQUEST =
      new RpcMethod<>(
          MessageType.RELAY_SHARD_REQUEST, ShardRequest.parser(), ShardResponse.parser());

  /** Reads a topic from any replica of its shard, without a quorum. The result may be stale. */
  public static final RpcMethod<LookupTopic, TopicInfo> READ_REPLICA_TOPIC =
      new RpcMethod<>(MessageType.READ_REPLICA_TOPIC, LookupTopic.parser(), TopicInfo.parser());

  /** The retry delay of a refusal by a full queue. */
  public static final int OVERLOAD_RETRY_DELAY_MILLIS = 50;

  public static final Failure SHARD_MAP_INCOMPLETE =
      Failures.create(
          ErrorCode.SHARD_UNAVAILABLE,
          "the broker has no complete shard map: it is joining, or the cluster is not initialized");

  /** The refusal of an operation that a split has moved. The router sends it to the new owner. */
  public static final Failure MOVED =
      Failures.create(ErrorCode.SHARD_UNAVAILABLE, "the shard does not own the operation");

  /** The order of a listing of groups and topics. */
  public static final Comparator<GroupTopicSummary> GROUP_TOPIC_ORDER =
      Comparator.comparing((GroupTopicSummary entry) -> entry.getKey().getGroup())
          .thenComparing(entry -> TopicId.fromKey(entry.getKey().getTopicId()));

  private static final int QUEUE_ENTRY_OVERHEAD_BYTES = 256;
  private static final int HIGHEST_HASH_BIT = 1 << 30;

  private Operations() {}

  /** Returns the result of a request with one operation, unless that has failed. */
  public static Optional<OperationResult> parseOnlyResult(ShardResponse response) {
    if (response.getOutcomesCount() != 1 || !response.getOutcomes(0).hasResult()) {
      return Optional.empty();
    }
    try {
      return Optional.of(OperationResult.parseFrom(response.getOutcomes(0).getResult()));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }

  /** Returns the shard that a listing names, or nothing for an operation on a topic. */
  public static OptionalInt findListedShardId(Operation operation) {
    return switch (operation.getKindCase()) {
      case LIST_TOPICS -> OptionalInt.of(operation.getListTopics().getShardId());
      case LIST_GROUP_TOPICS -> OptionalInt.of(operation.getListGroupTopics().getShardId());
      case LIST_REPLICAS -> OptionalInt.of(operation.getListReplicas().getShardId());
      case GET_SHARD_HEALTH -> OptionalInt.of(operation.getGetShardHealth().getShardId());
      case SPLIT_SHARD_ID -> OptionalInt.of(operation.getSplitShardId());
      case TRANSACTION_LISTING_SHARD_ID -> OptionalInt.of(operation.getTransactionListingShardId());
      case COUNT_PREFIX -> OptionalInt.of(operation.getCountPrefix().getShardId());
      case REGISTER -> OptionalInt.of(operation.getRegister().getShardId());
      case RESUME_CLEANUP -> OptionalInt.of(operation.getResumeCleanup().getShardId());
      default -> OptionalInt.empty();
    };
  }

  /** Returns the name hash of the operation's topic or group, or 0 if it has neither. */
  public static int getNameHash(Operation operation) {
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC -> getNameHash(operation.getCreateTopic().getTopicId());
      case DELETE_TOPIC -> getNameHash(operation.getDeleteTopic().getTopicId());
      case LOOKUP_TOPIC -> getNameHash(operation.getLookupTopic());
      case ALTER_TOPIC -> getNameHash(operation.getAlterTopic().getTopicId());
      case CHECK_CHANGE -> operation.getCheckChange().getNameHash();
      case TRIM_RANGE -> getNameHash(operation.getTrimRange().getRange());
      case LIST_SEGMENTS -> getNameHash(operation.getListSegments().getRange());
      case GET_RANGE -> getNameHash(operation.getGetRange().getRange());
      case SEAL_AND_OPEN -> getNameHash(operation.getSealAndOpen().getRange());
      case CHECK_REPLICA -> getNameHash(operation.getCheckReplica().getSegment().getRange());
      case START_COMPACTION -> getNameHash(operation.getStartCompaction().getRange());
      case COMMIT_COMPACTION -> getNameHash(operation.getCommitCompaction().getRange());
      case ADVANCE_GROUP_EPOCH -> getNameHash(operation.getAdvanceGroupEpoch().getKey());
      case CHECK_GROUP_EPOCH -> getNameHash(operation.getCheckGroupEpoch().getKey());
      case COMMIT_OFFSETS -> getNameHash(operation.getCommitOffsets().getWriter().getKey());
      case DELETE_GROUP_OFFSETS -> getNameHash(operation.getDeleteGroupOffsets().getKey());
      case DELETE_RESET_MARKERS -> getNameHash(operation.getDeleteResetMarkers());
      case FETCH_OFFSETS -> getNameHash(operation.getFetchOffsets());
      case WRITE_GROUP_STATE -> getNameHash(operation.getWriteGroupState().getKey());
      case READ_GROUP_STATE -> getNameHash(operation.getReadGroupState().getKey());
      case UPDATE_REPLICA ->
          getNameHash(operation.getUpdateReplica().getReplica().getSegment().getRange());
      case LIST_TOPICS,
          LIST_GROUP_TOPICS,
          LIST_REPLICAS,
          COUNT_PREFIX,
          GET_SHARD_HEALTH,
          TRANSACTION_LISTING_SHARD_ID,
          RESUME_CLEANUP,
          SPLIT_SHARD_ID,
          REGISTER,
          KIND_NOT_SET ->
          0;
    };
  }

  public static boolean isOwnedBy(Operation operation, ShardInfo shard) {
    OptionalInt listedShardId = findListedShardId(operation);
    if (listedShardId.isPresent()) {
      return listedShardId.getAsInt() == shard.getShardId()
          && (!operation.hasIntervalEpoch()
              || operation.getIntervalEpoch() == shard.getIntervalEpoch());
    }
    return ShardIntervals.ownsHash(shard, getNameHash(operation));
  }

  /** Returns whether {@code operation} outlasts its timeout while its shard answers others. */
  public static boolean waitsForBacklog(Operation operation) {
    return operation.getWaitsForBacklog()
        && (operation.hasLookupTopic()
            || operation.hasGetRange()
            || operation.hasSealAndOpen()
            || operation.hasCheckReplica()
            || operation.hasUpdateReplica());
  }

  /** Estimates the heap that {@code message} and its callbacks occupy in a queue. */
  public static int estimateQueuedBytes(MessageLite message) {
    return message.getSerializedSize() + QUEUE_ENTRY_OVERHEAD_BYTES;
  }

  public static Failure createQueueFullFailure(int shardId, OperationClass operationClass) {
    return Failures.createOverloaded(
        "the " + operationClass + " queue of metadata shard " + shardId + " is full",
        OVERLOAD_RETRY_DELAY_MILLIS);
  }

  /** Returns whether the sender of {@code lookup} already has this version of the topic. */
  public static boolean isVersionKnown(LookupTopic lookup, TopicId topicId, long version) {
    return lookup.getKnownVersion() == version
        && TopicId.fromKey(lookup.getTopicId()).equals(topicId);
  }

  public static Operation createLookup(String topicName) {
    return Operation.newBuilder()
        .setLookupTopic(LookupTopic.newBuilder().setName(topicName))
        .build();
  }

  public static Operation createLookup(TopicId topicId) {
    return Operation.newBuilder()
        .setLookupTopic(LookupTopic.newBuilder().setTopicId(topicId.toKey()))
        .build();
  }

  public static int getNameHash(LookupTopic lookup) {
    return lookup.getName().isEmpty()
        ? getNameHash(lookup.getTopicId())
        : TopicNames.hashName(lookup.getName());
  }

  public static int getNameHash(GroupStateKey key) {
    return TopicNames.hashName(key.getGroup()) ^ (key.getIsOutageMarker() ? HIGHEST_HASH_BIT : 0);
  }

  private static int getNameHash(TopicKey topic) {
    return TopicId.fromKey(topic).getNameHash();
  }

  private static int getNameHash(RangeKey range) {
    return RangeId.fromKey(range).getTopicId().getNameHash();
  }

  public static int getNameHash(GroupTopic key) {
    return getNameHash(key.getTopicId());
  }
}
