package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.GroupStateMachine;
import io.seglog.groups.store.GroupWriter;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupHeader;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.MembershipVersion;
import io.seglog.protocol.message.StateMachineSnapshot;
import io.seglog.protocol.message.StoredTopic;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.loop.FanOut;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Restores a group from its records, supplies its changes, and ties its offset sessions to the
 * version of its members. The shard of each topic refuses members that are older than the last ones
 * that used it, so outdated records can give no range a second owner.
 */
final class GroupPersistence implements GroupWriter.Source {
  private final CoordinatorContext context;
  private final HostedGroup group;
  private final GroupRecords records;
  private final MembershipVersion.Builder version;

  /** The outage count against which each restored topic is validated when its session opens. */
  private final Map<TopicKey, Long> restoredCountsByTopicId = new HashMap<>();

  /** The stored state of the library, without its clock. */
  private StateMachineSnapshot storedSnapshot = StateMachineSnapshot.getDefaultInstance();

  private boolean hasStateChanged;

  /**
   * {@code header} is the default instance for a new group. {@code claimEpoch} is 0 then, and for
   * records from a {@link GroupTransfer}, which continue under the epoch of their last holder.
   */
  GroupPersistence(
      CoordinatorContext context,
      HostedGroup group,
      GroupRecords records,
      GroupHeader header,
      long claimEpoch) {
    this.context = context;
    this.group = group;
    this.records = records;
    version = header.getMembership().toBuilder();
    if (claimEpoch != 0) {
      version.setClaimEpoch(claimEpoch);
    }
    if (!header.hasMembership()) {
      version.setMembershipId(context.shards().environment().random().nextLong() | 1);
    }
  }

  @Override
  public boolean hasStorableMembers() {
    if (hasStateChanged) {
      group.removeDepartedMembers();
    }
    return !group.getMembers().isEmpty();
  }

  @Override
  public List<Record> takeRecords(boolean takesAll) {
    try {
      collectChanges(takesAll);
    } catch (RuntimeException e) {
      group.onUnexpectedException(e);
    }
    return records.takeChanges();
  }

  @Override
  public void invalidateRecords(Runnable callback) {
    version.setOutageCount(version.getOutageCount() + 1);
    group
        .getTopics()
        .listSessions()
        .forEach(session -> session.setOutageCount(version.getOutageCount()));
    group.getTopics().flushAvailableSessions(callback);
  }

  @Override
  public void checkExclusive(Consumer<Boolean> callback) {
    FanOut.<OffsetSession, Empty>collectResults(
        group.getTopics().listSessions(),
        (session, done) -> session.commitOffsets(List.of(), done),
        result -> callback.accept(result.isSuccess()));
  }

  @Override
  public void onSuperseded() {
    group.discardGroup();
  }

  void recordStateChange() {
    hasStateChanged = true;
  }

  /** Opens a session, and resets the group if the topic's shard knows of later members. */
  void openSession(GroupTopic key, Consumer<Result<OffsetSession>> callback) {
    context.openSession(
        key,
        version.build(),
        restoredCountsByTopicId.get(key.getTopicId()),
        result -> {
          if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            context.fencedGroupCount().add(group.isDiscarded() ? 0 : 1);
            group.resetGroup();
          } else if (result.isSuccess()) {
            restoredCountsByTopicId.remove(key.getTopicId());
            result.getValue().setOutageCount(version.getOutageCount());
          }
          callback.accept(result);
        });
  }

  /** Runs {@code callback} once each topic has validated the members, or is unavailable. */
  void restoreContent(GroupRecords.Content content, Runnable callback) {
    for (StoredTopic topic : content.topics()) {
      if (topic.hasOutageCount()) {
        restoredCountsByTopicId.put(topic.getSummary().getTopicId(), topic.getOutageCount());
      }
      group.getTopics().restoreTopic(topic);
    }
    GroupStateMachine stateMachine = group.getStateMachine();
    stateMachine.restoreSnapshot(
        content.header().getStateMachine(),
        content.libraryRecords(),
        content.members().stream().map(MemberSnapshot::getMemberId).collect(Collectors.toSet()));
    storedSnapshot = removeClock(content.header().getStateMachine());
    Set<String> classicIds = stateMachine.listClassicMemberIds();
    for (MemberSnapshot member : content.members()) {
      group.getMembers().restoreSnapshot(member, classicIds.contains(member.getMemberId()));
    }
    group
        .getClassicMembership()
        .getAssignmentMemory()
        .setSizeBytes(content.header().getClassicAssignmentBytes());
    group
        .getTopics()
        .awaitTopics(
            content.topics().stream()
                .filter(topic -> !topic.getIsUnassignable())
                .map(topic -> topic.getSummary().getName())
                .toList(),
            () -> {
              stateMachine.completeRestore();
              group.getMembers().recordTakeover(context.getNanoTime() - computeIdleNanos());
              callback.run();
            });
  }

  /** Returns a lower bound of the time since the last commit on an earlier coordinator. */
  private long computeIdleNanos() {
    return TimeUnit.MILLISECONDS.toNanos(
        group.getTopics().listSessions().stream()
            .mapToLong(OffsetSession::getIdleMillis)
            .min()
            .orElse(0));
  }

  private void collectChanges(boolean takesAll) {
    GroupStateMachine stateMachine = group.getStateMachine();
    if (takesAll) {
      records.clearValues();
    }
    boolean hasSnapshotChanged = false;
    if (takesAll || hasStateChanged) {
      records.setTopics(group.getTopics().listStoredTopics().map(this::addOutageCount).toList());
      StateMachineSnapshot snapshot = removeClock(stateMachine.takeSnapshot());
      hasSnapshotChanged = !snapshot.equals(storedSnapshot);
      storedSnapshot = snapshot;
      hasStateChanged = false;
    }
    stateMachine.takeRecords(takesAll).forEach(records::addLibraryRecord);
    group.getMembers().takeSnapshots(takesAll, records::setMember);
    if (hasSnapshotChanged || records.hasChanges()) {
      records.setHeader(
          GroupHeader.newBuilder()
              .setVersion(GroupRecords.VERSION)
              .setMembership(version)
              .setStateMachine(stateMachine.takeSnapshot())
              .setClassicAssignmentBytes(
                  group.getClassicMembership().getAssignmentMemory().getTotalBytes())
              .build());
    }
  }

  private StoredTopic addOutageCount(StoredTopic topic) {
    return topic.getSummary().hasTopicId()
        ? topic.toBuilder()
            .setOutageCount(
                restoredCountsByTopicId.getOrDefault(
                    topic.getSummary().getTopicId(), version.getOutageCount()))
            .build()
        : topic;
  }

  private static StateMachineSnapshot removeClock(StateMachineSnapshot snapshot) {
    return snapshot.toBuilder().clearClockNanos().clearImageVersion().build();
  }
}
