package io.seglog.metadata.state;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CheckReplica;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GetRange;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.ListGroupTopics;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.RegisterLimits;
import io.seglog.protocol.message.ReplicaStatus;
import io.seglog.protocol.message.ResumeCleanup;
import io.seglog.protocol.message.SealAndOpen;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.message.SegmentKey;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.ShardGeneration;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TrimRange;
import io.seglog.protocol.message.UpdateReplica;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import io.seglog.protocol.message.shard.HashInterval;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state of one shard. Equal sequences of commands give equal snapshots. */
public final class ShardState {
  /** The version of {@link CommandBatch} that this release proposes. It applies lower ones too. */
  public static final int COMMAND_VERSION = 6;

  /** The first version with inherited config keys, bounded issue times and conditional growth. */
  public static final int TOPIC_RULES_COMMAND_VERSION = 4;

  /** The first version with {@code limit_seal_times}. */
  public static final int SEAL_TIME_COMMAND_VERSION = 4;

  /** The answer to a delete until its topic is removed. The requester retries. */
  public static final Failure DELETE_PENDING =
      Failures.create(
          ErrorCode.OUTCOME_UNKNOWN,
          "the topic is marked for deletion, and its active segments are not yet fenced");

  private static final int MAX_PAGE_SIZE = 1000;

  private final TopicTable topics;
  private final OffsetTable offsets;
  private final GroupStateTable groupStates;
  private final TopicCommands topicCommands;
  private final SealTimes sealTimes;
  private RegisterTable registers;
  private ShardGeneration generation;

  /** Null for a shard that has its initial interval, which the leader checks before it proposes. */
  private @Nullable HashInterval interval;

  public ShardState(int shardId) {
    this(shardId, ShardRecord.getDefaultInstance());
  }

  ShardState(int shardId, ShardRecord record) {
    topics = new TopicTable(shardId, record);
    generation = record.getGeneration();
    interval = record.hasInterval() ? record.getInterval() : null;
    offsets = new OffsetTable(record);
    groupStates = new GroupStateTable(record);
    registers = new RegisterTable(shardId, record.getRegisters());
    sealTimes = new SealTimes(topics, record.getPassedTimeMillis());
    topicCommands = new TopicCommands(topics, offsets, record);
  }

  public ShardGeneration getGeneration() {
    return generation;
  }

  /** Returns whether a segment that was active at the last recovery still awaits its gap. */
  public boolean hasPendingGaps() {
    return generation.getLeavesGaps()
        && topics.listTopics().stream()
            .flatMap(topic -> topic.listActiveSegments().stream())
            .anyMatch(
                active -> Generations.predatesRecovery(generation, active.getSegment().getEpoch()));
  }

  /** Raises every epoch that outlives its topic or group above those of the lost log. */
  void startGeneration(ShardGeneration newGeneration, long groupEpochIncrement) {
    generation = newGeneration;
    registers = registers.createRecoveredTable(generation.getNumber());
    topics.raiseEpochFloors(generation.getFirstEpoch());
    offsets.raiseEpochs(groupEpochIncrement);
    groupStates.removeEntries(groupStates.getLastWrite() + groupEpochIncrement);
  }

  /** Removes the topics and groups outside an interval, and refuses their commands from now on. */
  public void retainInterval(int firstHash, int lastHash, ShardListener listener) {
    interval = HashInterval.newBuilder().setFirstHash(firstHash).setLastHash(lastHash).build();
    for (Topic topic : List.copyOf(topics.listTopics())) {
      if (!ownsHash(topic.getId().getNameHash())) {
        topics.releaseTopic(topic);
        listener.onTopicRemoved(topic.getId());
      }
    }
    offsets.retainEntries(this::ownsHash);
    groupStates.retainEntries(this::ownsHash);
  }

  /** Removes a topic whose deletion was in a lost log, as were any appends before it. */
  void removeDeletedTopic(Topic topic, long timeMillis) {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setVersion(COMMAND_VERSION)
            .setTimeMillis(timeMillis)
            // No agreed time exists yet, so nothing may expire.
            .setTimeUncertaintyMillis(timeMillis)
            .setMaxOffsetBytes(Long.MAX_VALUE)
            .build();
    topicCommands.removeTopicState(
        topic, /* mayHaveHadRecords= */ true, createContext(batch, ShardListener.NONE));
  }

  private CommandContext createContext(CommandBatch batch, ShardListener listener) {
    return new CommandContext(
        batch.getVersion(),
        batch.getTimeMillis(),
        batch.getTimeMillis() - batch.getTimeUncertaintyMillis(),
        batch.getMaxRangeCount(),
        batch.getMaxOffsetBytes(),
        batch.getMaxHistoryEntryCount(),
        topics.getRangeMemory(),
        topics.getStorages(),
        generation,
        listener);
  }

  private boolean ownsHash(int nameHash) {
    return interval == null
        || (nameHash >= interval.getFirstHash() && nameHash <= interval.getLastHash());
  }

  public TopicTable getTopics() {
    return topics;
  }

  public long getHistoryBytes() {
    return topicCommands.getHistoryBytes();
  }

  public SealTimes getSealTimes() {
    return sealTimes;
  }

  public RegisterTable getRegisters() {
    return registers;
  }

  public GroupStateTable getGroupStates() {
    return groupStates;
  }

  /** Returns the groups and topics that have pending offsets. */
  public List<GroupTopic> listPendingEntries() {
    return offsets.listPendingEntries();
  }

  /** Returns the topics that groups use, in no particular order. */
  public List<TopicId> listGroupTopicIds() {
    return offsets.listTopicIds();
  }

  /** Returns nothing if the range does not exist, or its topic has no committed offset. */
  public Optional<GroupPositions> findGroupPositions(TopicId topicId, int rangeIndex) {
    Result<Topic> topic = getTopics().resolveTopic(topicId.toKey());
    return topic.isFailure()
        ? Optional.empty()
        : GroupPositions.copyPositions(
            topic.getValue(), rangeIndex, offsets.getEntriesByGroup(topicId));
  }

  /** Returns the transactions with pending offsets for {@code key}, the oldest first. */
  public List<TransactionKey> listPendingTransactions(GroupTopic key) {
    return offsets.listPendingTransactions(key);
  }

  /** Includes the group states, which use what the offsets leave of their limit. */
  public long getOffsetBytes() {
    return offsets.getSizeBytes() + groupStates.getSizeBytes();
  }

  public boolean hasRecentOffsetRefusal(long nowMillis) {
    return offsets.hasRecentRefusal(nowMillis);
  }

  /** Returns the part of {@link #getOffsetBytes} whose name hashes pass {@code filter}. */
  public long sumOffsetBytes(IntPredicate filter) {
    return offsets.sumSizeBytes(filter) + groupStates.sumSizeBytes(filter);
  }

  /** Applies the commands in order, and returns the result of each. */
  public List<Result<Reply>> applyBatch(CommandBatch batch, ShardListener listener) {
    if (batch.getVersion() < 1 || batch.getVersion() > COMMAND_VERSION) {
      throw new MalformedDataException(
          "command version=%d must be in [1, %d]".formatted(batch.getVersion(), COMMAND_VERSION));
    }
    CommandContext context = createContext(batch, listener);
    sealTimes.recordBatch(batch, context);
    offsets.upgradeEntries(topics, context);
    offsets.getMarkers().removeExpiredMarkers(context.earliestMillis());
    var results = new ArrayList<Result<Reply>>(batch.getCommandsCount());
    batch.getCommandsList().forEach(command -> results.add(applyCommand(command, context)));
    groupStates.evictEntries(computeMaxGroupStateBytes(context));
    return results;
  }

  /**
   * Returns whether the topic change {@code operation} can no longer have an effect, as holds for
   * every repetition of an applied one.
   */
  public boolean isChangeDecided(Operation operation) {
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC -> topicCommands.isCreateDecided(operation.getCreateTopic());
      case ALTER_TOPIC -> topicCommands.isAlterDecided(operation.getAlterTopic());
      case DELETE_TOPIC -> {
        Result<Topic> topic = topics.resolveTopic(operation.getDeleteTopic().getTopicId());
        yield topic.isFailure() || topic.getValue().isDeleting();
      }
      case TRIM_RANGE -> {
        TrimRange trim = operation.getTrimRange();
        Result<Topic> topic = topics.resolveTopic(trim.getRange());
        yield topic.isFailure()
            || topic.getValue().getRange(trim.getRange().getIndex()).getStartOffset()
                >= trim.getStartOffset();
      }
      default -> false;
    };
  }

  /** Answers a read from the current state. */
  public Result<OperationResult> executeRead(Operation operation) {
    var builder = OperationResult.newBuilder();
    Result<OperationResult.Builder> result =
        switch (operation.getKindCase()) {
          case GET_RANGE -> describeRange(operation.getGetRange()).map(builder::setRange);
          case LIST_SEGMENTS ->
              listSegments(operation.getListSegments()).map(builder::setSegmentPage);
          case LIST_TOPICS -> {
            ListTopics request = operation.getListTopics();
            yield Result.ofValue(
                builder.setTopicPage(topics.listPage(request, getPageSize(request.getLimit()))));
          }
          case CHECK_REPLICA ->
              Result.ofValue(builder.setReplicaStatus(checkReplica(operation.getCheckReplica())));
          case LIST_REPLICAS ->
              Result.ofValue(
                  builder.setReplicaPage(
                      new SealedSegments(topics)
                          .listReplicas(operation.getListReplicas(), MAX_PAGE_SIZE)));
          case FETCH_OFFSETS -> {
            GroupTopic key = operation.getFetchOffsets();
            yield topics
                .resolveTopic(key.getTopicId())
                .map(topic -> builder.setGroupOffsets(offsets.fetchOffsets(topic, key)));
          }
          case CHECK_GROUP_EPOCH -> {
            GroupEpoch writer = operation.getCheckGroupEpoch();
            yield topics
                .resolveTopic(writer.getKey().getTopicId())
                .flatMap(_ -> offsets.resolveEntry(writer))
                .map(_ -> builder);
          }
          case REGISTER ->
              Result.ofValue(
                  builder.setRegister(
                      registers.executeOperation(
                          operation.getRegister(), RegisterLimits.getDefaultInstance())));
          case READ_GROUP_STATE ->
              Result.ofValue(
                  builder.setGroupState(groupStates.readPage(operation.getReadGroupState())));
          case LIST_GROUP_TOPICS -> {
            ListGroupTopics request = operation.getListGroupTopics();
            yield Result.ofValue(
                builder.setGroupTopicPage(
                    offsets.listPage(request, getPageSize(request.getLimit()), topics)));
          }
          default ->
              throw new IllegalArgumentException(
                  "kind=" + operation.getKindCase() + " is a write or a lookup");
        };
    return result.map(OperationResult.Builder::build);
  }

  /** Returns the earliest time at which retention has an effect on {@code topic}. */
  public long computeExpiryMillis(Topic topic) {
    long expiryMillis = offsets.computeExpiryMillis(topic.getId());
    for (int index = 0; index < topic.getRangeCount(); index++) {
      expiryMillis =
          Math.min(
              expiryMillis, topic.getRange(index).computeExpiryMillis(topic.getRetentionConfig()));
    }
    return expiryMillis;
  }

  OffsetTable getOffsets() {
    return offsets;
  }

  /** Captures everything but the topics and the group entries. */
  Supplier<ShardRecord.Builder> captureHeader() {
    var record = ShardRecord.newBuilder().setPassedTimeMillis(sealTimes.getPassedMillis());
    if (generation.getNumber() > 0) {
      record.setGeneration(generation);
    }
    if (interval != null) {
      record.setInterval(interval);
    }
    topics.writeTo(record);
    offsets.writeTo(record);
    groupStates.writeTo(record);
    registers.writeTo(record);
    return topicCommands.captureHistories(record);
  }

  private Result<Reply> applyCommand(Command command, CommandContext context) {
    // A split may have applied since the command was admitted.
    if (interval != null && findNameHash(command).stream().anyMatch(hash -> !ownsHash(hash))) {
      return Result.ofFailure(Operations.MOVED);
    }
    return switch (command.getKindCase()) {
      case OPERATION -> applyOperation(command, context);
      case MOVE_LEADERS ->
          topics
              .resolveTopic(command.getMoveLeaders().getTopicId())
              .flatMap(
                  topic -> RangeCommands.moveLeaders(topic, command.getMoveLeaders(), context));
      case REMOVE_TOPIC ->
          topics
              .resolveTopic(command.getRemoveTopic())
              .flatMap(topic -> topicCommands.removeTopic(topic, context));
      case APPLY_RETENTION ->
          topics
              .resolveTopic(command.getApplyRetention())
              .flatMap(topic -> applyRetention(topic, context));
      case EVICT_PRODUCER_STATE ->
          topics
              .resolveTopic(command.getEvictProducerState().getTopicId())
              .flatMap(topic ->
                  RangeCommands.evictProducerState(
                      topic, command.getEvictProducerState(), context));
      case LIMIT_SEAL_TIMES -> sealTimes.limitSealTimes(context);
      case EXPIRE_GROUP_STATES -> groupStates.expireEntries(command.getExpireGroupStates());
      case END_PENDING_OFFSETS ->
          offsets.endPendingOffsets(command.getEndPendingOffsets(), context);
      case KIND_NOT_SET -> throw new MalformedDataException("command kind is unknown");
    };
  }

  /** Returns nothing for a command on the whole shard. */
  private static OptionalInt findNameHash(Command command) {
    return switch (command.getKindCase()) {
      case OPERATION ->
          Operations.findListedShardId(command.getOperation()).isPresent()
              ? OptionalInt.empty()
              : OptionalInt.of(Operations.getNameHash(command.getOperation()));
      case MOVE_LEADERS -> findNameHash(command.getMoveLeaders().getTopicId());
      case REMOVE_TOPIC -> findNameHash(command.getRemoveTopic());
      case APPLY_RETENTION -> findNameHash(command.getApplyRetention());
      case EVICT_PRODUCER_STATE -> findNameHash(command.getEvictProducerState().getTopicId());
      case END_PENDING_OFFSETS ->
          findNameHash(command.getEndPendingOffsets().getKey().getTopicId());
      case LIMIT_SEAL_TIMES, EXPIRE_GROUP_STATES, KIND_NOT_SET -> OptionalInt.empty();
    };
  }

  private static OptionalInt findNameHash(TopicKey topicId) {
    return OptionalInt.of(TopicId.fromKey(topicId).getNameHash());
  }

  private Result<Reply> applyOperation(Command command, CommandContext context) {
    Operation operation = command.getOperation();
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC -> topicCommands.createTopic(command, context);
      case ALTER_TOPIC -> topicCommands.alterTopic(command, context);
      case DELETE_TOPIC -> topicCommands.deleteTopic(operation.getDeleteTopic(), context);
      case TRIM_RANGE -> {
        TrimRange trim = operation.getTrimRange();
        yield topics
            .resolveTopic(trim.getRange())
            .flatMap(topic -> RangeCommands.trimRange(topic, trim, context));
      }
      case SEAL_AND_OPEN -> {
        SealAndOpen request = operation.getSealAndOpen();
        boolean isLost = command.getSuccessorIsLost();
        yield topics
            .resolveTopic(request.getRange())
            .flatMap(topic ->
                RangeCommands.sealAndOpen(topic, request, isLost, topics.getStorages(), context));
      }
      case UPDATE_REPLICA -> {
        UpdateReplica update = operation.getUpdateReplica();
        Result<Topic> topic = topics.resolveTopic(update.getReplica().getSegment().getRange());
        if (topic.isSuccess()) {
          RangeCommands.updateReplica(topic.getValue(), update, context);
        }
        yield Result.ofValue(() ->
            OperationResult.newBuilder()
                .setReplicaStatus(checkReplica(update.getReplica()))
                .build());
      }
      case RESUME_CLEANUP -> resumeCleanup(operation.getResumeCleanup(), context);
      case START_COMPACTION ->
          topics
              .resolveTopic(operation.getStartCompaction().getRange())
              .flatMap(topic ->
                  CompactionCommands.startPass(topic, operation.getStartCompaction(), context));
      case COMMIT_COMPACTION ->
          topics
              .resolveTopic(operation.getCommitCompaction().getRange())
              .flatMap(topic ->
                  CompactionCommands.commitOutput(
                      topic,
                      operation.getCommitCompaction(),
                      command.getSuccessorIsLost(),
                      context));
      case ADVANCE_GROUP_EPOCH -> {
        AdvanceGroupEpoch advance = operation.getAdvanceGroupEpoch();
        yield topics
            .resolveTopic(advance.getKey().getTopicId())
            .flatMap(topic -> offsets.advanceEpoch(topic, advance, context));
      }
      case COMMIT_OFFSETS -> {
        CommitOffsets commit = operation.getCommitOffsets();
        yield topics
            .resolveTopic(commit.getWriter().getKey().getTopicId())
            .flatMap(topic -> offsets.commitOffsets(topic, commit, context));
      }
      case WRITE_GROUP_STATE ->
          groupStates.applyWrite(
              operation.getWriteGroupState(), computeMaxGroupStateBytes(context));
      case DELETE_RESET_MARKERS -> {
        offsets.getMarkers().removeGroup(operation.getDeleteResetMarkers().getGroup());
        yield Reply.EMPTY;
      }
      case REGISTER -> registers.applyCommand(command, context.timeMillis());
      case DELETE_GROUP_OFFSETS -> offsets.deleteOffsets(operation.getDeleteGroupOffsets());
      default ->
          throw new MalformedDataException("kind=" + operation.getKindCase() + " is not a write");
    };
  }

  private long computeMaxGroupStateBytes(CommandContext context) {
    return context.maxOffsetBytes() - offsets.getSizeBytes();
  }

  private Result<Reply> applyRetention(Topic topic, CommandContext context) {
    RangeCommands.applyRetention(topic, context);
    offsets.removeExpiredEntries(topic.getId(), context.timeMillis());
    context.listener().onExpirySet(topic.getId(), computeExpiryMillis(topic));
    return Reply.EMPTY;
  }

  private Result<Reply> resumeCleanup(ResumeCleanup request, CommandContext context) {
    if (request.getGeneration() != generation.getNumber()) {
      return Result.ofFailure(
          ErrorCode.STALE_EPOCH,
          "generation=%d is not the shard's current one, %d"
              .formatted(request.getGeneration(), generation.getNumber()));
    }
    topics.listTopics().forEach(context::resumeCleanup);
    if (request.getDeletesUnlistedReplicas()) {
      generation = generation.toBuilder().clearUnexaminedStorageIds().build();
    }
    return Reply.EMPTY;
  }

  private Result<RangeState.Builder> describeRange(GetRange request) {
    int rangeIndex = request.getRange().getIndex();
    return topics
        .resolveTopic(request.getRange())
        .map(topic ->
            request.hasSealedEpoch()
                ? RangeCommands.describeAppliedSeal(
                    topic, rangeIndex, request.getSealedEpoch(), getGeneration())
                : topic.describeRange(rangeIndex));
  }

  private Result<SegmentPage> listSegments(ListSegments request) {
    return topics
        .resolveTopic(request.getRange())
        .map(topic ->
            topic
                .getRange(request.getRange().getIndex())
                .listPage(request, getPageSize(request.getLimit()))
                .setTopicName(topic.getName())
                .setTopicFirstEpoch(topic.getPredecessorEndEpoch())
                .build());
  }

  private ReplicaStatus checkReplica(CheckReplica request) {
    SegmentKey key = request.getSegment();
    Result<Topic> topic = topics.resolveTopic(key.getRange());
    var status =
        ReplicaStatus.newBuilder().setUnexamined(Generations.isUnexamined(generation, request));
    if (topic.isFailure()) {
      boolean isOwned = ownsHash(RangeId.fromKey(key.getRange()).getTopicId().getNameHash());
      return status.setDeletable(isOwned && topic.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)).build();
    }
    Range range = topic.getValue().getRange(key.getRange().getIndex());
    Optional<SegmentInfo> segment = range.findSegment(key.getEpoch());
    if (segment.isEmpty()) {
      // A segment with a later epoch may still open, and a pending output may be committed.
      return status
          .setDeletable(
              key.getEpoch() <= range.getEpoch()
                  && !CompactionCommands.isPendingOutput(range, key.getEpoch()))
          .build();
    }
    long storageId = request.getBroker().getStorageId();
    ReplicaSet replicaSet = ReplicaSet.fromSegment(segment.get());
    // An unlisted copy may be the one that a recovery or a repair is about to list.
    boolean isReplaced =
        segment.get().hasEndOffset()
            && storageId != 0
            && replicaSet.completeMask() == ReplicaSet.FULL_MASK
            && replicaSet.findIndex(storageId) < 0;
    return status.setDeletable(isReplaced).setSegment(segment.get()).build();
  }

  private static int getPageSize(int limit) {
    return limit <= 0 ? MAX_PAGE_SIZE : Math.min(limit, MAX_PAGE_SIZE);
  }
}
