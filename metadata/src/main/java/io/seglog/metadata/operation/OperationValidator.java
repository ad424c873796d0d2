package io.seglog.metadata.operation;

import io.seglog.protocol.Failures;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.CommitCompaction;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RegisterKey;
import io.seglog.protocol.message.RegisterOperation;
import io.seglog.protocol.message.SealAndOpen;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checks of an operation that need no shard state, so every attempt has the same result. */
public final class OperationValidator {
  public static final int MAX_RANGE_COUNT = 10_000;
  public static final int MAX_UNREACHABLE_BROKER_COUNT = 64;

  /** Holds the largest producer state of a range, and fits in one Raft entry. */
  public static final int MAX_SEAL_BYTES = (12 << 20) - (512 << 10);

  private static final int MAX_OPERATION_BYTES = 3 << 20;
  private static final int MAX_GROUP_LENGTH = 255;
  public static final int MAX_OFFSET_METADATA_LENGTH = 4096;

  private OperationValidator() {}

  /** Returns why {@code operation} is invalid, or null if it is valid. */
  public static @Nullable Failure validateOperation(Operation operation) {
    int maxBytes = operation.hasSealAndOpen() ? MAX_SEAL_BYTES : MAX_OPERATION_BYTES;
    if (operation.getSerializedSize() > maxBytes) {
      return checkBounds("operation sizeBytes", operation.getSerializedSize(), 0, maxBytes);
    }
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC -> validateCreate(operation.getCreateTopic());
      case ALTER_TOPIC -> validateAlter(operation.getAlterTopic());
      case LOOKUP_TOPIC -> validateLookup(operation.getLookupTopic());
      case GET_RANGE -> validateHints(operation.getGetRange().getUnreachableBrokerIdsCount());
      case TRIM_RANGE ->
          checkNonNegative("start_offset", operation.getTrimRange().getStartOffset());
      case SEAL_AND_OPEN -> validateSealAndOpen(operation.getSealAndOpen());
      case COMMIT_COMPACTION -> validateOutput(operation.getCommitCompaction());
      case ADVANCE_GROUP_EPOCH -> validateAdvance(operation.getAdvanceGroupEpoch());
      case COMMIT_OFFSETS -> validateOffsets(operation.getCommitOffsets().getOffsetsList());
      case WRITE_GROUP_STATE -> validateGroup(operation.getWriteGroupState().getKey().getGroup());
      case READ_GROUP_STATE ->
          checkNonNegative("offset_bytes", operation.getReadGroupState().getOffsetBytes());
      case REGISTER -> validateRegister(operation.getRegister());
      case KIND_NOT_SET ->
          Failures.create(
              ErrorCode.UNSUPPORTED, "operation kind is absent or unknown to this broker");
      default -> null;
    };
  }

  /** Returns why {@code group} is an illegal group name, or null if it is legal. */
  public static @Nullable Failure validateGroup(String group) {
    return checkBounds("group name length", group.length(), 1, MAX_GROUP_LENGTH);
  }

  /** Returns why one of {@code offsets} cannot be committed, or null if all are well-formed. */
  public static @Nullable Failure validateOffsets(List<CommittedOffset> offsets) {
    for (CommittedOffset offset : offsets) {
      Failure failure =
          findFirstFailure(
              checkBounds("range_index", offset.getRangeIndex(), 0, MAX_RANGE_COUNT - 1),
              checkBounds(
                  "offset metadata length",
                  offset.getMetadata().length(),
                  0,
                  MAX_OFFSET_METADATA_LENGTH));
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }

  /** Returns why {@code key} is illegal, or null if it is legal. */
  public static @Nullable Failure validateRegisterKey(RegisterKey key) {
    return findFirstFailure(
        checkNonNegative("register namespace", key.getNamespace()),
        checkNonNegative("register hash", key.getHash()),
        checkBounds(
            "register name sizeBytes", key.getNameBytes().size(), 0, Registers.MAX_NAME_BYTES));
  }

  private static @Nullable Failure validateRegister(RegisterOperation operation) {
    return switch (operation.getKindCase()) {
      case SCAN -> checkBounds("limit", operation.getScan().getLimit(), 1, Registers.MAX_PAGE_SIZE);
      case KIND_NOT_SET ->
          Failures.create(ErrorCode.UNSUPPORTED, "register operation kind is absent or unknown");
      default ->
          findFirstFailure(
              validateRegisterKey(operation.getKey()),
              checkBounds(
                  "register value sizeBytes",
                  operation.getAccept().getData().size(),
                  0,
                  Registers.MAX_VALUE_BYTES));
    };
  }

  private static @Nullable Failure validateCreate(CreateTopic create) {
    return findFirstFailure(
        TopicNames.validateName(create.getName()),
        validateTopicId(TopicId.fromKey(create.getTopicId()), create.getName()),
        checkBounds("range_count", create.getRangeCount(), 1, MAX_RANGE_COUNT),
        checkNonNegative("issued_at_millis", create.getIssuedAtMillis()),
        ConfigEntries.validateEntries(create.getConfigOverridesList()));
  }

  private static @Nullable Failure validateTopicId(TopicId topicId, String name) {
    return topicId.getNameHash() == TopicNames.hashName(name)
        ? null
        : Failures.create(
            ErrorCode.INVALID_REQUEST,
            "topic_id=%s does not embed the hash of name=%s"
                .formatted(topicId, Failures.quoteText(name)));
  }

  private static @Nullable Failure validateAlter(AlterTopic alter) {
    return findFirstFailure(
        checkBounds("range_count", alter.getRangeCount(), 0, MAX_RANGE_COUNT),
        checkNonNegative("issued_at_millis", alter.getIssuedAtMillis()),
        ConfigEntries.validateEntries(alter.getExpectedOverridesList()),
        ConfigEntries.validateEntries(alter.getConfigChangesList()));
  }

  private static @Nullable Failure validateLookup(LookupTopic lookup) {
    boolean isById = lookup.getName().isEmpty() && lookup.hasTopicId();
    return findFirstFailure(
        isById ? null : TopicNames.validateName(lookup.getName()),
        validateHints(lookup.getUnreachableBrokerIdsCount()));
  }

  private static @Nullable Failure validateHints(int brokerCount) {
    return checkBounds(
        "unreachable_broker_ids count", brokerCount, 0, MAX_UNREACHABLE_BROKER_COUNT);
  }

  private static @Nullable Failure validateSealAndOpen(SealAndOpen request) {
    List<Integer> brokerIds =
        request.getSuccessorReplicasList().stream().map(BrokerIdentity::getBrokerId).toList();
    int replicaCount = brokerIds.size();
    if (replicaCount == 1 || replicaCount > 3 || Set.copyOf(brokerIds).size() < replicaCount) {
      return Failures.create(
          ErrorCode.INVALID_REQUEST,
          "successor_replicas=" + brokerIds + " must name 0, 2 or 3 distinct brokers");
    }
    return findFirstFailure(
        checkNonNegative("size_bytes", request.getSeal().getSizeBytes()),
        checkNonNegative(
            "producer_state_lifetime_millis", request.getSeal().getProducerStateLifetimeMillis()));
  }

  private static @Nullable Failure validateOutput(CommitCompaction output) {
    long brokerCount =
        output.getReplicasList().stream().map(BrokerIdentity::getBrokerId).distinct().count();
    return findFirstFailure(
        checkBounds("replicas count", output.getReplicasCount(), 3, 3),
        checkBounds("distinct broker count", brokerCount, 3, 3),
        checkBounds("output_epoch", output.getOutputEpoch(), Integer.MIN_VALUE, -1));
  }

  private static @Nullable Failure validateAdvance(AdvanceGroupEpoch advance) {
    return findFirstFailure(
        validateGroup(advance.getKey().getGroup()),
        checkBounds("retention_millis", advance.getRetentionMillis(), 1, Long.MAX_VALUE));
  }

  private static @Nullable Failure checkNonNegative(String name, long value) {
    return checkBounds(name, value, 0, Long.MAX_VALUE);
  }

  private static @Nullable Failure checkBounds(
      String name, long value, long minimum, long maximum) {
    return value >= minimum && value <= maximum
        ? null
        : Failures.create(
            ErrorCode.INVALID_REQUEST,
            "%s=%d must be in [%d, %d]".formatted(name, value, minimum, maximum));
  }

  private static @Nullable Failure findFirstFailure(@Nullable Failure... failures) {
    for (Failure failure : failures) {
      if (failure != null) {
        return failure;
      }
    }
    return null;
  }
}
