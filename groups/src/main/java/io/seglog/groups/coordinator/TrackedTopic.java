package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.LatestStart.InitialRanges;
import io.seglog.protocol.message.RangeStart;
import io.seglog.protocol.message.StartChange;
import io.seglog.protocol.message.StoredTopic;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicOffsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One topic name that a group uses. It connects the group to the name's {@link TopicResolver} and
 * {@link AssignmentGate}, and to the {@link OffsetWriter} and {@link StartPositions} of its
 * session.
 *
 * <p>Offsets are fetched only once the session is open, so every earlier coordinator is fenced
 * before a member reads its start offset.
 */
final class TrackedTopic implements TopicResolver.Owner, OffsetWriter.Owner, StartPositions.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(TrackedTopic.class);

  private static final TopicState.Unavailable RESTORED_OUTAGE =
      new TopicState.Unavailable(
          Failures.create(
              ErrorCode.SHARD_UNAVAILABLE, "the last coordinator did not reach the shard"),
          AssignmentGate.FAILURES_UNTIL_UNASSIGNABLE,
          null);

  /** What lasts as long as one offset session. */
  private record SessionState(OffsetWriter writer, StartPositions starts, StartExpiry expiry) {}

  private final CoordinatorContext context;
  private final HostedGroup group;
  private final String name;
  private final TopicResolver resolver;
  private final AssignmentGate gate = new AssignmentGate();
  private final InitialRangeCount initialRangeCount = new InitialRangeCount();
  private @Nullable SessionState current;
  private long lastCommitNumber;
  private int unusedTickCount;

  /** The last range count under this name, also of a deleted topic, or 0. */
  private int lastRangeCount;

  /**
   * As {@link StartPositions#hasUnknownPosition}. It is stored for a successor during an outage.
   */
  private boolean hasUnknownPosition;

  TrackedTopic(CoordinatorContext context, HostedGroup group, String name) {
    this.context = context;
    this.group = group;
    this.name = name;
    resolver =
        new TopicResolver(
            context.getEventLoop(), context.shards().metadata(), name, group.getMemory(), this);
  }

  String getName() {
    return name;
  }

  TopicResolver getResolver() {
    return resolver;
  }

  AssignmentGate getGate() {
    return gate;
  }

  TopicState getState() {
    return resolver.getState();
  }

  Optional<OffsetWriter> findWriter() {
    return Optional.ofNullable(current).map(SessionState::writer);
  }

  Optional<OffsetSession> findSession() {
    return findWriter().map(OffsetWriter::getSession);
  }

  boolean isAbsent() {
    return getState() instanceof TopicState.Absent;
  }

  boolean isShardUnavailable() {
    return getState().isShardUnavailable();
  }

  /** Returns 0 unless the topic is known to exist. */
  int getRangeCount() {
    return gate.findTopic().map(AssignableTopic::partitionCount).orElse(0);
  }

  boolean hasUnknownPosition() {
    return hasUnknownPosition;
  }

  /**
   * Returns whether the shard is unavailable, and lacks the offset of an assigned range. A
   * successor without a session knows that only of a range without a start.
   */
  boolean hasUncommittableRange() {
    return isShardUnavailable()
        && findSession()
            .map(session -> session.getCommittedRangeCount() < getRangeCount())
            .orElse(hasUnknownPosition);
  }

  boolean hasResetMarker() {
    return findSession().filter(session -> session.getStarts().hasResetMarker()).isPresent();
  }

  /** Returns whether a Kafka member could get a start instead of an offset. */
  boolean hasKafkaStarts() {
    return hasResetMarker()
        || findSession().filter(OffsetSession::hasUncommittedStarts).isPresent();
  }

  void requireRebalance() {
    if (gate.requireRebalance()) {
      updateStateMachine();
    }
  }

  /** As {@link TopicResolver#awaitState}. */
  void awaitState(boolean needsNewLookup, Runnable callback) {
    unusedTickCount = 0;
    resolver.awaitState(needsNewLookup, callback);
  }

  /**
   * Succeeds once no commit that this or an earlier coordinator has admitted can take effect any
   * more. It fails at once for a shard that is known to be unavailable: a Kafka member's heartbeats
   * queue behind its fetch.
   */
  void awaitCommits(boolean isFromNewOwner, Consumer<Result<Empty>> callback) {
    if (getState() instanceof TopicState.Loading) {
      resolver.awaitState(
          /* needsNewLookup= */ false, () -> awaitCommits(isFromNewOwner, callback));
    } else if (isShardUnavailable() || (current == null && gate.findTopic().isPresent())) {
      // A new owner waits for the offsets of all its ranges together. Any other sender, such as a
      // lag monitor, must not cost the members a position.
      if (isFromNewOwner || !group.getTopics().hasUnknownPosition()) {
        requireRebalance();
      }
      callback.accept(getState().toResult().flatMap(_ -> Result.DONE));
    } else if (current != null) {
      current.writer().awaitWrites(callback);
    } else {
      callback.accept(Result.DONE);
    }
  }

  /** Numbers the commits in their order of arrival. */
  long assignCommitNumber() {
    return ++lastCommitNumber;
  }

  /** As {@link StartPositions#recordAssignment}. */
  void recordAssignment(List<Integer> rangeIndexes) {
    if (current != null) {
      current.starts().recordAssignment(rangeIndexes, getRangeCount());
      gate.setAwaitsRecreation(false);
      checkPositions();
    }
  }

  /** As {@link StartPositions#updateReaders}. */
  void updateReaders() {
    if (current != null) {
      current.starts().updateReaders(getRangeCount());
      checkPositions();
    }
  }

  /** As {@link StartPositions#recordListedEnds}. It reports when they are stored. */
  void recordListedEnds(TopicOffsets ends, Consumer<Result<Empty>> callback) {
    if (current != null && isCurrentTopic(ends.getTopicId())) {
      current.starts().recordListedEnds(ends.getStartsList());
    }
    if (current != null && getState() instanceof TopicState.Open) {
      current
          .writer()
          .awaitWrites(result -> {
            checkPositions();
            callback.accept(result);
          });
    } else {
      callback.accept(getState().toResult().flatMap(_ -> Result.DONE));
    }
  }

  /** Stores which ranges existed when a native {@code LATEST} member started. */
  void recordInitialRanges(InitialRanges ranges) {
    initialRangeCount.addReport(ranges);
    storeInitialRangeCount();
  }

  /** As {@link StartPositions#selectStarts}. */
  Optional<List<RangeStart>> selectStarts(String memberId, TopicOffsets offsets) {
    if (current == null || !isCurrentTopic(offsets.getTopicId())) {
      return Optional.empty();
    }
    boolean usesLatest = group.getMembers().hasLatestTopic(memberId, name);
    List<RangeStart> starts = current.starts().selectStarts(offsets.getStartsList(), usesLatest);
    checkPositions();
    return Optional.of(starts);
  }

  void storeMemberPresence() {
    findWriter().ifPresent(OffsetWriter::storeMemberPresence);
    if (!group.isActive()) {
      initialRangeCount.clearReports();
    }
  }

  /** Call this after a fetch, and after a write that may have stored an offset or a start. */
  void checkPositions() {
    if (current != null
        && current.starts().hasUnknownPosition(getRangeCount()) != hasUnknownPosition) {
      hasUnknownPosition = !hasUnknownPosition;
      group.onStateChange();
    }
  }

  /** Returns for how many consecutive ticks the topic has been unused. */
  int countTick(boolean isUsed) {
    if (current != null && getState() instanceof TopicState.Open) {
      current.expiry().countTick(current.starts().areAllRangesStarted(getRangeCount()));
    }
    unusedTickCount = isUsed ? 0 : unusedTickCount + 1;
    return unusedTickCount;
  }

  /** Returns what a successor cannot read from the topic's shard while that is down. */
  StoredTopic toStoredTopic() {
    var stored =
        StoredTopic.newBuilder()
            .setIsUnassignable(gate.getAction() == AssignmentGate.Action.REVOKE)
            .setAwaitsRecreation(gate.hasRecreationReport())
            .setHasUnknownPosition(hasUnknownPosition);
    stored.getSummaryBuilder().setName(name);
    gate.findTopic()
        .ifPresent(topic ->
            stored
                .getSummaryBuilder()
                .setTopicId(topic.topicId().toKey())
                .setRangeCount(topic.partitionCount()));
    return stored.build();
  }

  /** Call this before the first lookup completes. */
  void restoreTopic(StoredTopic stored) {
    gate.setAwaitsRecreation(stored.getAwaitsRecreation());
    if (stored.getSummary().hasTopicId()) {
      hasUnknownPosition = stored.getHasUnknownPosition();
      lastRangeCount = stored.getSummary().getRangeCount();
      resolver.reserveMemory(lastRangeCount);
      if (stored.getIsUnassignable()) {
        resolver.restoreOutage(RESTORED_OUTAGE);
      }
      TopicId topicId = TopicId.fromKey(stored.getSummary().getTopicId());
      gate.restoreTopic(new AssignableTopic(name, topicId, lastRangeCount), getState());
      gate.requestGrowthCheck();
      updateStateMachine();
    }
  }

  /** Closes a topic that no member reads, so that no later session waits for members. */
  void closeAsUnused() {
    if (current != null) {
      current.starts().clearStarts();
      current.writer().getSession().setHasMembers(current.writer().awaitsEarlierMembers());
    }
    close();
  }

  void close() {
    closeSession();
    gate.updateState(new TopicState.Closed());
    resolver.close();
  }

  @Override
  public void openSession(TopicKey topicId, Consumer<Result<OffsetSession>> callback) {
    group.openSession(
        GroupTopic.newBuilder().setGroup(group.getName()).setTopicId(topicId).build(), callback);
  }

  @Override
  public void confirmSession(Consumer<Result<Empty>> callback) {
    findWriter().orElseThrow().confirmSession(callback);
  }

  @Override
  public void onLookup(TopicState previous) {
    TopicState state = getState();
    StoredTopic stored = toStoredTopic();
    if (gate.findTopic().isPresent()
        && (isAbsent()
            || (state instanceof TopicState.Open(OpenTopic open)
                && !isCurrentTopic(open.topic().topicId().toKey())))) {
      closeDeletedTopic();
    }
    gate.updateState(state);
    if (current != null && (previous.getFailureCount() > 0 || state.getFailureCount() > 0)) {
      current.starts().recordOutage();
    }
    if (state instanceof TopicState.Open(OpenTopic open)) {
      recordOpenTopic(open);
    } else if (state.getFailureCount() == AssignmentGate.FAILURES_UNTIL_UNASSIGNABLE) {
      context.unassignableTopicCount().increment();
      LOG.warn(
          "topic {} is unassignable in group {}: {}",
          Failures.quoteText(name),
          Failures.quoteText(group.getName()),
          Failures.formatFailure(state.toResult().getFailure()));
    }
    updateStateMachine();
    if (!toStoredTopic().equals(stored)) {
      group.onStateChange();
    }
  }

  @Override
  public boolean isGroupActive() {
    return group.isActive();
  }

  @Override
  public void onFenced() {
    if (!(getState() instanceof TopicState.Closed)) {
      context.fencedGroupCount().increment();
      group.discardGroup();
    }
  }

  @Override
  public void onWriteFailure() {
    resolver.refreshTopic();
  }

  @Override
  public boolean hasKafkaReader() {
    return group.getMembers().hasKafkaReader(name);
  }

  @Override
  public long getNanoTime() {
    return context.getNanoTime();
  }

  @Override
  public long getBrokerChangeNanos() {
    return context.brokerChangeNanos().get();
  }

  private boolean isCurrentTopic(TopicKey topicId) {
    return gate.findTopic().filter(topic -> topic.topicId().toKey().equals(topicId)).isPresent();
  }

  private void recordOpenTopic(OpenTopic open) {
    int previousRangeCount = lastRangeCount;
    boolean hasGrown = previousRangeCount > 0 && open.getRangeCount() > previousRangeCount;
    if (hasGrown) {
      group.getClassicMembership().requestMetadataRefresh();
    }
    lastRangeCount = open.getRangeCount();
    if (current == null) {
      OffsetSession session = open.session();
      CommitOrder order = context.commitOrders().takeOrder(name, session, getNanoTime());
      var writer = new OffsetWriter(context.shards().environment(), session, order, this);
      if (session.hasMembers() && !session.continuesMembership()) {
        writer.startRejoinTimer(context.rejoinTimeoutNanos());
      }
      current =
          new SessionState(
              writer,
              new StartPositions(open, context.rejoinTimeoutNanos(), this),
              new StartExpiry(session, context.shards()::readEndOffset));
      initialRangeCount.beginSession();
    }
    if (hasGrown) {
      current.starts().recordAddedRanges(previousRangeCount, open.getRangeCount());
    }
    storeMemberPresence();
    storeInitialRangeCount();
    updateReaders();
  }

  private void storeInitialRangeCount() {
    findSession()
        .filter(session -> session.getCommittedRangeCount() == 0)
        .ifPresent(session ->
            initialRangeCount
                .takeLoweredCount(session.getWriter().getKey().getTopicId())
                .ifPresent(count ->
                    session.changeStarts(
                        StartChange.newBuilder().setMaxInitialRangeCount(count).build())));
  }

  /** KIP-848 revokes each topic by itself, so only this one's positions are at risk. */
  private void updateStateMachine() {
    boolean defersRevocation =
        hasUncommittableRange() && group.getMembers().usesOnlyKafkaConsumerProtocol();
    switch (gate.updateAction(defersRevocation)) {
      case ASSIGN -> group.getStateMachine().setTopic(name, gate.findTopic().orElseThrow());
      case PIN -> group.getStateMachine().pinTopic(gate.findTopic().orElseThrow());
      case REVOKE -> group.getStateMachine().setTopic(name, null);
    }
  }

  private void closeDeletedTopic() {
    group.getMembers().recordDeletedTopic(name);
    if (hasKafkaReader() || (current != null && current.starts().mayHaveReaders())) {
      gate.setAwaitsRecreation(true);
    }
    hasUnknownPosition = false;
    closeSession();
  }

  private void closeSession() {
    if (current != null) {
      OffsetWriter writer = current.writer();
      context.commitOrders().storeOrder(name, writer.getSession(), writer.getCommitOrder());
      writer.close();
      current = null;
    }
  }
}
