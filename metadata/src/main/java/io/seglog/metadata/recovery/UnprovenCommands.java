package io.seglog.metadata.recovery;

import io.seglog.metadata.state.ShardListener;
import io.seglog.metadata.state.ShardState;
import io.seglog.metadata.state.Topic;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.CompactionConfig;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardRecoveryReport;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.message.shard.Command;
import io.seglog.protocol.message.shard.CommandBatch;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Applies the end of a survivor's log, which a later leader may have replaced. It omits each
 * command that removes something or changes a chain, as if the survivor had not received it. The
 * data replicas then show whether it took effect.
 */
final class UnprovenCommands {
  private final ShardState state;
  private final Set<TopicId> storedTopicIds;
  private final Set<String> keptTopicNames = new TreeSet<>();

  UnprovenCommands(ShardState state, ShardInventory inventory) {
    this.state = state;
    storedTopicIds =
        inventory.getRangeIds().stream()
            .filter(rangeId -> !inventory.listCopies(rangeId).isEmpty())
            .map(RangeId::getTopicId)
            .collect(Collectors.toSet());
  }

  /** Adds the topics to {@code report} whose requested removal of data was omitted. */
  void applyBatches(List<CommandBatch> batches, ShardRecoveryReport.Builder report) {
    for (CommandBatch batch : batches) {
      CommandBatch header = batch.toBuilder().clearCommands().build();
      for (Command command : batch.getCommandsList()) {
        if (isSafe(command, batch)) {
          state.applyBatch(
              header.toBuilder().addCommands(omitForwardResets(command)).build(),
              ShardListener.NONE);
        }
      }
    }
    report.setUnprovenTopicCount(keptTopicNames.size());
    keptTopicNames.stream()
        .limit(TopicAdopter.MAX_REPORTED_NAME_COUNT)
        .forEach(report::addUnprovenTopicNames);
  }

  private boolean isSafe(Command command, CommandBatch batch) {
    Operation operation = command.getOperation();
    return switch (operation.getKindCase()) {
      case CREATE_TOPIC ->
          command.getCapRefusal().isEmpty()
              && isUncontested(operation.getCreateTopic(), batch.getMaxRangeCount());
      case ALTER_TOPIC ->
          checkTopic(
              state.getTopics().resolveTopic(operation.getAlterTopic().getTopicId()),
              topic ->
                  keepsRecords(
                      topic.getConfig(), topic.resolveConfig(command.getConfigChangesList())));
      case DELETE_TOPIC ->
          checkTopic(
              state.getTopics().resolveTopic(operation.getDeleteTopic().getTopicId()),
              topic ->
                  topic.isDeleting()
                      || (topic.sumSealedBytes() > 0 && !storedTopicIds.contains(topic.getId())));
      case TRIM_RANGE ->
          checkTopic(
              state.getTopics().resolveTopic(operation.getTrimRange().getRange()),
              _ -> state.isChangeDecided(operation));
      case COMMIT_OFFSETS ->
          operation.getCommitOffsets().getOffsetsList().stream()
              .allMatch(CommittedOffset::hasOffset);
      case ADVANCE_GROUP_EPOCH, UPDATE_REPLICA, REGISTER -> true;
      // The outcome was decided before this command was proposed.
      default -> command.hasEndPendingOffsets();
    };
  }

  /**
   * A member has processed the records before its commit. Any other commit may be a reset that
   * skips unread records, so it keeps only the offsets that do not exceed a stored one.
   */
  private Command omitForwardResets(Command command) {
    CommitOffsets commit = command.getOperation().getCommitOffsets();
    if (commit.getOffsetsCount() == 0) {
      return command;
    }
    Result<OperationResult> read =
        state.executeRead(
            Operation.newBuilder().setFetchOffsets(commit.getWriter().getKey()).build());
    GroupOffsets stored =
        read.isSuccess() ? read.getValue().getGroupOffsets() : GroupOffsets.getDefaultInstance();
    // One command can combine a reset with the first join or the last leave.
    if (stored.getHasMembers() && commit.getHasMembers()) {
      return command;
    }
    Map<Integer, Long> storedOffsets =
        stored.getOffsetsList().stream()
            .collect(Collectors.toMap(CommittedOffset::getRangeIndex, CommittedOffset::getOffset));
    List<CommittedOffset> keptOffsets =
        commit.getOffsetsList().stream()
            .filter(offset ->
                offset.getOffset() <= storedOffsets.getOrDefault(offset.getRangeIndex(), -1L))
            .toList();
    if (keptOffsets.size() == commit.getOffsetsCount()) {
      return command;
    }
    Command.Builder limited = command.toBuilder();
    // A range without an offset still needs the start position that the reset would delete.
    limited
        .getOperationBuilder()
        .getCommitOffsetsBuilder()
        .clearStartChanges()
        .clearOffsets()
        .addAllOffsets(keptOffsets);
    return limited.build();
  }

  private boolean checkTopic(Result<Topic> topic, Predicate<Topic> isSafe) {
    if (topic.isFailure()) {
      return false;
    }
    if (!isSafe.test(topic.getValue())) {
      keptTopicNames.add(topic.getValue().getName());
      return false;
    }
    return true;
  }

  /**
   * A recorded refusal would make the replicas of an accepted retry deletable. Without replicas of
   * its own, the topic must not take the name from another that has some.
   */
  private boolean isUncontested(CreateTopic create, long maxRangeCount) {
    TopicId topicId = TopicId.fromKey(create.getTopicId());
    return state.getTopics().findTopic(create.getName()) == null
        && state.getTopics().getRangeCount() + create.getRangeCount() <= maxRangeCount
        && (storedTopicIds.contains(topicId)
            || storedTopicIds.stream()
                .filter(otherId -> otherId.getNameHash() == topicId.getNameHash())
                .noneMatch(otherId -> TopicAdopter.isUnknown(state, otherId)));
  }

  /** Returns whether {@code next} removes no record earlier than {@code current} does. */
  private static boolean keepsRecords(TopicConfig current, TopicConfig next) {
    CompactionConfig compaction = current.getCompaction();
    return isAtLeast(next.getRetentionMillis(), current.getRetentionMillis())
        && isAtLeast(next.getRetentionBytes(), current.getRetentionBytes())
        && (!next.hasCompaction()
            || (current.hasCompaction()
                && next.getCompaction().getMinLagMillis() >= compaction.getMinLagMillis()
                && next.getCompaction().getTombstoneRetentionMillis()
                    >= compaction.getTombstoneRetentionMillis()));
  }

  /** A negative limit is unlimited. */
  private static boolean isAtLeast(long limit, long otherLimit) {
    return Long.compareUnsigned(limit, otherLimit) >= 0;
  }
}
