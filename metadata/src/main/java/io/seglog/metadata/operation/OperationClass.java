package io.seglog.metadata.operation;

import io.seglog.protocol.message.Operation;

/**
 * The priority classes, most urgent first. Each class has its own queues and requests, so a backlog
 * in one does not delay the responses of another.
 */
public enum OperationClass {
  SEAL(true, 16),
  RANGE_READ(false, 16),
  TOPIC_CHANGE(true, 4),
  LOOKUP(false, 4),
  REGISTER_CHANGE(true, 4),
  REGISTER_READ(false, 4),
  DEFERRABLE_SEAL(true, 4),
  DEFERRABLE_READ(false, 4),
  OFFSET_CHANGE(true, 1),
  REPLICA_CHANGE(true, 1),
  SCAN(false, 1);

  private final boolean isWrite;
  private final int weight;

  OperationClass(boolean isWrite, int weight) {
    this.isWrite = isWrite;
    this.weight = weight;
  }

  public static OperationClass classifyOperation(Operation operation) {
    return switch (operation.getKindCase()) {
      case SEAL_AND_OPEN -> operation.getDeferrable() ? DEFERRABLE_SEAL : SEAL;
      case GET_RANGE -> operation.getDeferrable() ? DEFERRABLE_READ : RANGE_READ;
      case LOOKUP_TOPIC -> operation.getDeferrable() ? DEFERRABLE_READ : LOOKUP;
      case REGISTER -> Registers.classifyOperation(operation.getRegister());
      case CREATE_TOPIC, DELETE_TOPIC, ALTER_TOPIC, TRIM_RANGE, RESUME_CLEANUP -> TOPIC_CHANGE;
      case CHECK_CHANGE,
          SPLIT_SHARD_ID,
          COUNT_PREFIX,
          LIST_SEGMENTS,
          FETCH_OFFSETS,
          CHECK_GROUP_EPOCH,
          READ_GROUP_STATE ->
          LOOKUP;
      case ADVANCE_GROUP_EPOCH,
          COMMIT_OFFSETS,
          DELETE_GROUP_OFFSETS,
          DELETE_RESET_MARKERS,
          WRITE_GROUP_STATE ->
          OFFSET_CHANGE;
      case CHECK_REPLICA -> operation.getDeferrable() ? DEFERRABLE_READ : SCAN;
      case UPDATE_REPLICA -> operation.getDeferrable() ? DEFERRABLE_SEAL : REPLICA_CHANGE;
      case START_COMPACTION, COMMIT_COMPACTION -> REPLICA_CHANGE;
      case LIST_TOPICS,
          LIST_GROUP_TOPICS,
          LIST_REPLICAS,
          GET_SHARD_HEALTH,
          TRANSACTION_LISTING_SHARD_ID,
          KIND_NOT_SET ->
          SCAN;
    };
  }

  public boolean isDeferrable() {
    return this == DEFERRABLE_SEAL || this == DEFERRABLE_READ;
  }

  public boolean isWrite() {
    return isWrite;
  }

  /** Returns how many operations of this class a saturated leader takes in each round. */
  public int getWeight() {
    return weight;
  }
}
