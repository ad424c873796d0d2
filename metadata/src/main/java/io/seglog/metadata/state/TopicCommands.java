package io.seglog.metadata.state;

import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.HistoryRecord;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.List;
import java.util.function.Supplier;

/** Creates, alters and deletes topics. Each request takes effect at most once. */
final class TopicCommands {
  private static final int DELETED_NAMES_COMMAND_VERSION = 5;

  /** The first version that remembers the names that it evicts from {@link DeletedNames}. */
  private static final int NAME_FILTER_COMMAND_VERSION = 6;

  private final TopicTable topics;
  private final OffsetTable offsets;

  /** Creates that were refused, or whose topic is removed. A live topic is its own record. */
  private final RequestHistory creates;

  private final RequestHistory alters;
  private final RequestHistory deletes;
  private final DeletedNames deletedNames;

  TopicCommands(TopicTable topics, OffsetTable offsets, ShardRecord record) {
    this.topics = topics;
    this.offsets = offsets;
    creates = new RequestHistory(record.getCreates());
    alters = new RequestHistory(record.getAlters());
    deletes = new RequestHistory(record.getDeletes());
    deletedNames =
        new DeletedNames(record.getDeletedNamesList(), record.getEvictedNameFilterList());
  }

  /** Returns a task that adds the current histories to {@code record}. */
  Supplier<ShardRecord.Builder> captureHistories(ShardRecord.Builder record) {
    Supplier<HistoryRecord> createRecord = creates.captureRecord();
    Supplier<HistoryRecord> alterRecord = alters.captureRecord();
    Supplier<HistoryRecord> deleteRecord = deletes.captureRecord();
    Supplier<List<Long>> nameKeys = deletedNames.captureKeys();
    List<Long> filterWords = deletedNames.listFilterWords();
    return () ->
        record
            .setCreates(createRecord.get())
            .setAlters(alterRecord.get())
            .setDeletes(deleteRecord.get())
            .clearDeletedNames()
            .addAllDeletedNames(nameKeys.get())
            .clearEvictedNameFilter()
            .addAllEvictedNameFilter(filterWords);
  }

  long getHistoryBytes() {
    return creates.getSizeBytes()
        + alters.getSizeBytes()
        + deletes.getSizeBytes()
        + deletedNames.getSizeBytes();
  }

  boolean isCreateDecided(CreateTopic create) {
    TopicId topicId = TopicId.fromKey(create.getTopicId());
    return topics.containsTopic(topicId) || creates.findOutcome(computeCreateKey(topicId)) != null;
  }

  boolean isAlterDecided(AlterTopic alter) {
    return alters.findOutcome(computeAlterKey(alter)) != null
        || topics.resolveTopic(alter.getTopicId()).isFailure();
  }

  Result<Reply> createTopic(Command command, CommandContext context) {
    CreateTopic create = command.getOperation().getCreateTopic();
    TopicId topicId = TopicId.fromKey(create.getTopicId());
    Topic existing = topics.findTopic(create.getName());
    if (existing != null && existing.getId().equals(topicId)) {
      return createReply(existing);
    }
    long key = computeCreateKey(topicId);
    ErrorCode firstOutcome = creates.findOutcome(key);
    if (firstOutcome != null) {
      return repeatCreateOutcome(command, firstOutcome, context);
    }
    Failure horizonFailure = creates.checkIssueTime(create.getIssuedAtMillis(), context);
    if (horizonFailure != null) {
      return Result.ofFailure(horizonFailure);
    }
    boolean exists = existing != null || topics.containsTopic(topicId);
    ErrorCode outcome =
        exists ? ErrorCode.TOPIC_EXISTS : checkGrowth(create.getRangeCount(), command, context);
    if (outcome != RequestHistory.SUCCESS) {
      // Without the record, a delayed attempt could succeed after this definite refusal.
      creates.recordOutcome(key, create.getIssuedAtMillis(), outcome, context);
      return repeatCreateOutcome(command, outcome, context);
    }
    boolean hasNewName =
        context.version() >= DELETED_NAMES_COMMAND_VERSION
            && !deletedNames.removeName(create.getName());
    Topic topic = topics.createTopic(create, hasNewName);
    changeTopic(topic, create.getRangeCount(), command.getConfigChangesList(), command, context);
    return createReply(topic);
  }

  Result<Reply> alterTopic(Command command, CommandContext context) {
    AlterTopic alter = command.getOperation().getAlterTopic();
    long key = computeAlterKey(alter);
    Result<Topic> topic = topics.resolveTopic(alter.getTopicId());
    ErrorCode firstOutcome = alters.findOutcome(key);
    if (firstOutcome == null) {
      return topic.flatMap(value -> applyNewAlter(value, key, command, context));
    }
    if (firstOutcome == ErrorCode.CONFIG_MISMATCH) {
      return createMismatchFailure();
    }
    if (firstOutcome != RequestHistory.SUCCESS) {
      return createCapacityFailure(firstOutcome, command, context);
    }
    return topic.isSuccess()
        ? createReply(topic.getValue())
        : createRemovedTopicReply(TopicInfo.newBuilder().setTopicId(alter.getTopicId()));
  }

  /** Marks the topic, and removes it at once if it has no active segment to fence. */
  Result<Reply> deleteTopic(DeleteTopic delete, CommandContext context) {
    long key =
        RequestHistory.computeKey(TopicId.fromKey(delete.getTopicId()), delete.getRequestId());
    if (deletes.findOutcome(key) != null) {
      return Reply.EMPTY;
    }
    return topics
        .resolveTopic(delete.getTopicId())
        .flatMap(topic -> {
          if (!topic.isDeleting()) {
            topic.markDeleting(delete.getRequestId());
            if (topic.listActiveSegments().isEmpty()) {
              return removeTopic(topic, context);
            }
            context.listener().onTopicMarked(topic);
          }
          return Result.ofFailure(ShardState.DELETE_PENDING);
        });
  }

  /** The linearization point of a delete. */
  Result<Reply> removeTopic(Topic topic, CommandContext context) {
    TopicId topicId = topic.getId();
    long timeMillis = context.timeMillis();
    long deleteKey = RequestHistory.computeKey(topicId, topic.getDeleteRequestId());
    deletes.recordOutcome(deleteKey, timeMillis, RequestHistory.SUCCESS, context);
    removeTopicState(topic, topic.mayHaveHadRecords(), context);
    for (int index = 0; index < topic.getRangeCount(); index++) {
      context.reportRangeChange(topic, index);
      topic
          .getRange(index)
          // An unclean seal can leave an empty segment that ends at offset 0.
          .streamSegments(ListSegments.newBuilder().setFromOffset(-1).build())
          .forEach(context.createDeletionReporter(topicId.getRangeId(index)));
    }
    context.listener().onTopicDeleted(topic);
    context.listener().onTopicRemoved(topicId);
    return Reply.EMPTY;
  }

  /** Removes {@code topic}, and keeps what a late create and the readers of its successor need. */
  void removeTopicState(Topic topic, boolean mayHaveHadRecords, CommandContext context) {
    creates.recordOutcome(
        computeCreateKey(topic.getId()),
        topic.getIssuedAtMillis(),
        RequestHistory.SUCCESS,
        context);
    if (context.version() >= DELETED_NAMES_COMMAND_VERSION && mayHaveHadRecords) {
      deletedNames.addName(
          topic.getName(),
          context.maxHistoryEntryCount(),
          context.version() >= NAME_FILTER_COMMAND_VERSION);
    }
    topics.removeTopic(topic);
    offsets.removeTopic(topic, context);
  }

  private Result<Reply> applyNewAlter(
      Topic topic, long key, Command command, CommandContext context) {
    AlterTopic alter = command.getOperation().getAlterTopic();
    Failure horizonFailure = alters.checkIssueTime(alter.getIssuedAtMillis(), context);
    if (horizonFailure != null) {
      return Result.ofFailure(horizonFailure);
    }
    int oldRangeCount = topic.getRangeCount();
    int newRangeCount = alter.getRangeCount() == 0 ? oldRangeCount : alter.getRangeCount();
    if (newRangeCount < oldRangeCount) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "range_count=%d must be at least the current count, %d"
              .formatted(newRangeCount, oldRangeCount));
    }
    if (newRangeCount == oldRangeCount && alter.getRequiresNewRanges() && context.hasTopicRules()) {
      return Result.ofFailure(
          ErrorCode.INVALID_REQUEST,
          "range_count=%d is the current count".formatted(newRangeCount));
    }
    if (!topic.matchesOverrides(alter.getExpectedOverridesList())) {
      alters.recordOutcome(key, alter.getIssuedAtMillis(), ErrorCode.CONFIG_MISMATCH, context);
      return createMismatchFailure();
    }
    ErrorCode outcome = checkGrowth(newRangeCount - oldRangeCount, command, context);
    alters.recordOutcome(key, alter.getIssuedAtMillis(), outcome, context);
    if (outcome != RequestHistory.SUCCESS) {
      return createCapacityFailure(outcome, command, context);
    }
    TopicConfig oldConfig = topic.getConfig();
    changeTopic(topic, newRangeCount, listConfigChanges(topic, command, context), command, context);
    if (command.getConfigChangesList().stream()
        .map(ConfigEntry::getKey)
        .anyMatch(TopicConfigs::isCleanupKey)) {
      context.resumeCleanup(topic);
    }
    if (!topic.getConfig().equals(oldConfig)) {
      for (int index = 0; index < oldRangeCount; index++) {
        CompactionCommands.endPass(topic.getRange(index));
        context.reportRangeChange(topic, index);
        context.reportRangeExpiry(topic, index);
      }
    }
    return createReply(topic);
  }

  private static Result<Reply> createMismatchFailure() {
    return Result.ofFailure(
        ErrorCode.CONFIG_MISMATCH, "the topic's config differs from expected_overrides");
  }

  /** Omits the resets of keys without an override, which must not pick up a newer default. */
  private static List<ConfigEntry> listConfigChanges(
      Topic topic, Command command, CommandContext context) {
    return command.getConfigChangesList().stream()
        .filter(change ->
            !context.hasTopicRules()
                || !command.getInheritedKeysList().contains(change.getKey())
                || topic.hasOverride(change.getKey()))
        .toList();
  }

  private void changeTopic(
      Topic topic,
      int rangeCount,
      List<ConfigEntry> changes,
      Command command,
      CommandContext context) {
    topics.changeConfig(
        topic, changes, context.hasTopicRules() ? command.getInheritedKeysList() : List.of());
    if (context.hasTopicRules()) {
      topic.recordRequestedKeys(changes);
    }
    topics.growTopic(topic, rangeCount, command.getLeaderIdsList());
    topic.incrementVersion();
  }

  /** Returns the outcome of a command that adds {@code addedRangeCount} ranges. */
  private ErrorCode checkGrowth(int addedRangeCount, Command command, CommandContext context) {
    if (addedRangeCount > 0 && !command.getCapRefusal().isEmpty()) {
      return ErrorCode.STORAGE_QUOTA_EXCEEDED;
    }
    return addedRangeCount == 0
            || topics.getRangeCount() + addedRangeCount <= context.maxRangeCount()
        ? RequestHistory.SUCCESS
        : ErrorCode.INVALID_REQUEST;
  }

  private Result<Reply> createReply(Topic topic) {
    return Result.ofValue(() -> topics.describeTopic(topic));
  }

  private static Result<Reply> repeatCreateOutcome(
      Command command, ErrorCode outcome, CommandContext context) {
    CreateTopic create = command.getOperation().getCreateTopic();
    if (outcome == RequestHistory.SUCCESS) {
      return createRemovedTopicReply(
          TopicInfo.newBuilder().setName(create.getName()).setTopicId(create.getTopicId()));
    }
    return outcome == ErrorCode.TOPIC_EXISTS
        ? Result.ofFailure(
            outcome, "topic " + Failures.quoteText(create.getName()) + " already exists")
        : createCapacityFailure(outcome, command, context);
  }

  /** Repeats the success of a request whose topic has since been removed, so it has no routes. */
  private static Result<Reply> createRemovedTopicReply(TopicInfo.Builder topic) {
    return Result.ofValue(OperationResult.newBuilder().setTopic(topic)::build);
  }

  private static Result<Reply> createCapacityFailure(
      ErrorCode outcome, Command command, CommandContext context) {
    if (outcome == ErrorCode.STORAGE_QUOTA_EXCEEDED) {
      return Result.ofFailure(
          outcome,
          command.getCapRefusal().isEmpty()
              ? "the first attempt would have exceeded the cap of the topic's prefix"
              : command.getCapRefusal());
    }
    return Result.ofFailure(
        ErrorCode.INVALID_REQUEST,
        "the topic's shard would exceed maxRangeCount=%d, which follows from metadata.shard.max.ranges and metadata.state.bytes"
            .formatted(context.maxRangeCount()));
  }

  private static long computeAlterKey(AlterTopic alter) {
    return RequestHistory.computeKey(TopicId.fromKey(alter.getTopicId()), alter.getRequestId());
  }

  private static long computeCreateKey(TopicId topicId) {
    return RequestHistory.computeKey(topicId, 0);
  }
}
