package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNull;

import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.StoredTopic;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.Cancellable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One topic name that a group uses: its current id, its offset session and its availability.
 *
 * <p>The topic becomes assignable only once the session is open, so every earlier coordinator is
 * fenced before a member reads its start offset. A fenced session is never reopened: the members
 * that relied on it may have been replaced, so the whole group is discarded.
 *
 * <p>A Kafka consumer waits for the offsets of all its new partitions together. A topic whose shard
 * stays unavailable is therefore withheld from assignments, which lets the other topics proceed.
 */
final class TrackedTopic {
  /** Estimated heap of a topic, excluding its ranges. */
  static final int BASE_SIZE_BYTES = 2048;

  private static final Logger LOG = LoggerFactory.getLogger(TrackedTopic.class);
  private static final int RANGE_SIZE_BYTES = 384;
  private static final int FAILURES_BEFORE_WITHHOLDING = 2;

  /** A report can be lost, but an assignor may also omit a range on purpose. */
  private static final int MAX_GROWTH_REPORT_COUNT = 5;

  /**
   * Five minutes, Kafka's default rebalance timeout. Without a limit, a member that never commits
   * would read the whole topic after every rebalance.
   */
  private static final int MAX_RESTART_TICK_COUNT = 60;

  /** A report can be lost, but the group may also have dropped the topic on purpose. */
  private static final int MAX_RECREATION_REPORT_COUNT = 2;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** One creation of the topic. */
  record OpenTopic(AssignableTopic topic, long version, OffsetSession session) {}

  private final CoordinatorContext context;
  private final HostedGroup group;
  private final String name;
  private final MemoryAccount memory;
  private final LookupWaiters waiters = new LookupWaiters();
  private final RejoinTimer rejoinTimer;
  private final EmptyRanges emptyRanges;
  private @Nullable OpenTopic openTopic;

  /** The topic as an earlier coordinator knew it. */
  private @Nullable AssignableTopic restoredTopic;

  /** Why the last refresh failed, or null if it succeeded. */
  private @Nullable Failure failure;

  private Cancellable retryTimer = Cancellable.NONE;
  private CommitOrder commitOrder = new CommitOrder(null);

  private long lastCommitNumber;

  /** The number of the last commit that the current session has received. */
  private long lastSubmittedNumber;

  private long sessionOpenedAtNanos;

  /** When the session's last successful request was submitted. */
  private long sessionConfirmedAtNanos;

  private int failedRefreshCount;
  private int unusedTickCount;

  /** The last range count under this name, also of a deleted topic, or 0. */
  private int lastRangeCount;

  /** How often a classic leader may still be told that it has not assigned an added range. */
  private int growthReportCount;

  /** For how many more ticks with an assignable topic {@link #startsAtFirstRecord} holds. */
  private int restartTickCount;

  /** How often {@link #takeRecreationReport} may still return true. */
  private int recreationReportCount;

  /** How often a Kafka member has dropped the topic or left the group. */
  private long departureCount;

  /** How many of those departures a later write has shown to precede any deletion. */
  private long confirmedDepartureCount;

  /** The growth for which the last lookup had no capacity. */
  private long missingBytes;

  /** Whether a request that only a rebalance lets proceed was refused during this outage. */
  private boolean isRebalanceRequired;

  private boolean isInStateMachine;
  private boolean isRefreshing;
  private boolean isClosed;

  TrackedTopic(CoordinatorContext context, HostedGroup group, String name) {
    this.context = context;
    this.group = group;
    this.name = name;
    rejoinTimer = new RejoinTimer(context, this::storeMemberPresence);
    emptyRanges = new EmptyRanges(context.shards(), this::publishEmptyRanges);
    memory = group.getMemory().openChild(BASE_SIZE_BYTES);
  }

  boolean isAssignable() {
    return findDescription() != null && failedRefreshCount < FAILURES_BEFORE_WITHHOLDING;
  }

  /** Returns 0 unless the topic is withheld for lack of memory. */
  long getMissingBytes() {
    return failure != null && failure.equals(MemoryAccount.EXHAUSTED) ? missingBytes : 0;
  }

  boolean isAvailable() {
    return openTopic != null && failure == null;
  }

  String getName() {
    return name;
  }

  /** Returns 0 unless the topic is open. */
  int getRangeCount() {
    return openTopic == null ? 0 : openTopic.topic().partitionCount();
  }

  /** Counts the ranges before the first lookup completes. */
  void reserveMemory(int rangeCount) {
    memory.setSizeBytes(estimateSizeBytes(rangeCount));
  }

  boolean hasUnassignedRanges() {
    return growthReportCount > 0 && isAssignable();
  }

  void requestGrowthCheck() {
    growthReportCount = MAX_GROWTH_REPORT_COUNT;
  }

  /** Returns whether the leader needs another report of the range count. */
  boolean recordGrowthCheck(boolean isCountCurrent) {
    growthReportCount = isCountCurrent ? 0 : growthReportCount - 1;
    return !isCountCurrent;
  }

  /**
   * Returns whether the group has taken a deleted topic of this name from its Kafka members. They
   * have lost their positions, and {@code auto.offset.reset} could skip the new topic's records.
   */
  boolean startsAtFirstRecord() {
    return restartTickCount > 0;
  }

  int getRestartTickCount() {
    return restartTickCount;
  }

  void setRestartTickCount(int restartTickCount) {
    this.restartTickCount = restartTickCount;
  }

  EmptyRanges getEmptyRanges() {
    return emptyRanges;
  }

  void countRestartTick() {
    if (isAssignable()) {
      emptyRanges.countTick(MAX_RESTART_TICK_COUNT);
    }
    if (restartTickCount > 0 && isAssignable() && --restartTickCount == 0) {
      storeRestartMark(0);
    }
  }

  boolean awaitsRecreation() {
    return recreationReportCount > 0 && openTopic == null;
  }

  /** Returns whether to report that the topic, to which no member subscribes, exists again. */
  boolean takeRecreationReport() {
    if (recreationReportCount == 0 || !isAssignable()) {
      return false;
    }
    recreationReportCount--;
    return true;
  }

  /**
   * Counts a Kafka member that has stopped reading the topic as a reader until the shard shows that
   * the topic outlived it. A member can learn of a deletion before the coordinator does.
   */
  void recordDeparture() {
    if (openTopic != null) {
      departureCount++;
      refreshTopic();
    }
  }

  Optional<TopicSummary> findSummary() {
    return Optional.ofNullable(findDescription())
        .map(topic ->
            KnownTopics.createSummary(name, topic.topicId().toKey(), topic.partitionCount()));
  }

  boolean isAbsent() {
    return failure != null && failure.getCode() == ErrorCode.UNKNOWN_TOPIC;
  }

  boolean isShardUnavailable() {
    return failure != null
        && Failures.isRetryable(failure)
        && !failure.equals(MemoryAccount.EXHAUSTED);
  }

  /**
   * Returns whether the shard is unavailable, and a member may have a position for which no offset
   * is stored.
   */
  boolean hasUncommittableRange() {
    return isShardUnavailable()
        && (openTopic == null
            ? restoredTopic != null
            : openTopic.session().getCommittedRangeCount() < getRangeCount());
  }

  void requireRebalance() {
    if (isShardUnavailable() && !isRebalanceRequired && !isClosed) {
      isRebalanceRequired = true;
      updateStateMachine();
    }
  }

  boolean isRebalanceRequired() {
    return isRebalanceRequired && isShardUnavailable();
  }

  boolean isLoading() {
    return openTopic == null && failure == null;
  }

  /**
   * Runs {@code callback} once {@link #getOpenTopic} has a result, in call order. It does not wait
   * for a shard that is known to be unavailable.
   */
  void awaitResolution(Runnable callback) {
    addWaiter(callback, /* needsNewLookup= */ false);
  }

  /** As {@link #awaitResolution}, but the result reflects every earlier change of the topic. */
  void awaitLookup(Runnable callback) {
    addWaiter(callback, /* needsNewLookup= */ true);
  }

  /**
   * Succeeds once no commit that was submitted before can take effect any more. It fails at once
   * for a shard that is known to be unavailable: a Kafka member's heartbeats queue behind its
   * fetch.
   */
  void awaitCommits(Consumer<Result<Empty>> callback) {
    if (isShardUnavailable()) {
      requireRebalance(); // A new owner waits for the offsets of all its ranges together.
      callback.accept(Result.ofFailure(requireNonNull(failure)));
    } else if (openTopic != null && openTopic.session().hasPendingCommits()) {
      commitOffsets(openTopic.session(), List.of(), callback);
    } else {
      callback.accept(Result.DONE);
    }
  }

  /**
   * Reports whether the shard has an offset. False stays valid until {@code callback} returns: no
   * commit is in flight.
   */
  void checkHasOffsets(Consumer<Result<Boolean>> callback) {
    if (failure != null) {
      callback.accept(Result.ofFailure(failure));
      return;
    }
    OffsetSession session = requireNonNull(openTopic).session();
    long submittedNumber = lastSubmittedNumber;
    Consumer<List<CommittedOffset>> checkOffsets =
        offsets -> {
          boolean hasOffsets = offsets.stream().anyMatch(offset -> offset.getOffset() >= 0);
          callback.accept(
              hasOffsets || submittedNumber == lastSubmittedNumber
                  ? Result.ofValue(hasOffsets)
                  : Result.ofFailure(
                      ErrorCode.COORDINATOR_LOADING, "the topic's first commit is in flight"));
        };
    awaitCommits(
        Result.forwardFailure(
            callback,
            _ ->
                session.fetchOffsets(
                    Result.forwardFailure(
                        callback, stored -> checkOffsets.accept(stored.getOffsetsList())))));
  }

  /** Returns whether the shard has shown that the session was valid at {@code nanoTime}. */
  boolean wasSessionValidAt(long nanoTime) {
    return openTopic != null
        && nanoTime - sessionOpenedAtNanos > 0
        && sessionConfirmedAtNanos - nanoTime >= 0;
  }

  /** Completes the session's writes, and discards the group if the session is fenced. */
  void flushSession(Runnable callback) {
    if (openTopic == null) {
      callback.run();
    } else {
      storeMemberPresence();
      confirmSession(openTopic, _ -> callback.run());
    }
  }

  /** Returns whether the last lookup found the topic without the range of an offset. */
  boolean lacksRange(List<CommittedOffset> offsets) {
    return openTopic != null && !offsets.stream().allMatch(openTopic.topic()::hasRange);
  }

  /** Numbers the commits in their order of arrival. */
  long assignCommitNumber() {
    return ++lastCommitNumber;
  }

  /** Records a submission, or returns false if the session has received a later commit. */
  boolean recordSubmission(long commitNumber) {
    lastSubmittedNumber = Math.max(lastSubmittedNumber, commitNumber);
    return lastSubmittedNumber == commitNumber;
  }

  Result<OpenTopic> getOpenTopic() {
    return failure == null ? Result.ofValue(requireNonNull(openTopic)) : Result.ofFailure(failure);
  }

  Optional<OffsetSession> findSession() {
    return Optional.ofNullable(openTopic).map(OpenTopic::session);
  }

  boolean awaitsEarlierMembers() {
    return rejoinTimer.isRunning();
  }

  CommitOrder getCommitOrder() {
    return commitOrder;
  }

  /** Stores whether the group may have members, for the next coordinator. */
  void storeMemberPresence() {
    if (openTopic != null) {
      boolean mayHaveMembers = group.isActive() || awaitsEarlierMembers();
      openTopic.session().setHasMembers(mayHaveMembers);
      if (!mayHaveMembers && failure == null) {
        emptyRanges.recordEmptyGroup();
      }
    }
  }

  /** Returns for how many consecutive ticks the topic has been unused. */
  int countUnusedTicks(boolean isSubscribed) {
    unusedTickCount = isSubscribed ? 0 : unusedTickCount + 1;
    return unusedTickCount;
  }

  /** Commits through {@code session}, and reacts to what a failure reveals. */
  void commitOffsets(
      OffsetSession session, List<CommittedOffset> offsets, Consumer<Result<Empty>> callback) {
    long earlierDepartureCount = departureCount;
    long submittedAtNanos = context.getNanoTime();
    session.commitOffsets(
        offsets,
        result -> {
          if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
            if (!isClosed) {
              context.fencedGroupCount().increment();
              group.discardGroup();
            }
            // The router retries, so an attempt before the new epoch may have taken effect.
            callback.accept(
                Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, HostedGroup.DISCARDED.getMessage()));
            return;
          }
          if (result.isFailure()) {
            refreshTopic();
          } else {
            sessionConfirmedAtNanos = submittedAtNanos;
            if (confirmedDepartureCount < earlierDepartureCount) {
              confirmedDepartureCount = earlierDepartureCount;
            }
          }
          callback.accept(result);
        });
  }

  /** Detects creation, deletion, added ranges, a shard outage and another coordinator. */
  void refreshTopic() {
    if (isRefreshing || isClosed) {
      return;
    }
    isRefreshing = true;
    retryTimer.cancel();
    waiters.beginLookup();
    Consumer<Result<OpenTopic>> callback = this::completeRefresh;
    var lookup = LookupTopic.newBuilder().setName(name);
    if (openTopic != null) {
      lookup.setTopicId(openTopic.topic().topicId().toKey());
      // The first Kafka member may join later, and a known version returns no routes.
      if (emptyRanges.getRangeCount() >= getRangeCount() || !needsEmptyRanges(openTopic)) {
        lookup.setKnownVersion(openTopic.version());
      }
    }
    context
        .shards()
        .metadata()
        .submitOperation(
            Operation.newBuilder().setLookupTopic(lookup).build(),
            ShardAccess.TIMEOUT_NANOS,
            Result.forwardFailure(callback, result -> handleLookup(result, callback)));
  }

  /** Call this before the first lookup completes. */
  void restoreTopic(StoredTopic stored) {
    TopicSummary summary = stored.getSummary();
    if (summary.hasTopicId()) {
      restoredTopic =
          new AssignableTopic(name, TopicId.fromKey(summary.getTopicId()), summary.getRangeCount());
      lastRangeCount = summary.getRangeCount();
    }
    failedRefreshCount = stored.getIsWithheld() ? FAILURES_BEFORE_WITHHOLDING : 0;
    recreationReportCount = stored.getAwaitsRecreation() ? MAX_RECREATION_REPORT_COUNT : 0;
    updateStateMachine();
  }

  Optional<StoredTopic> findStoredTopic() {
    Optional<TopicSummary> summary = findSummary();
    return summary.isEmpty() && !awaitsRecreation()
        ? Optional.empty()
        : Optional.of(
            StoredTopic.newBuilder()
                .setSummary(summary.orElse(TopicSummary.newBuilder().setName(name).build()))
                .setIsWithheld(!isInStateMachine)
                .setAwaitsRecreation(awaitsRecreation())
                .build());
  }

  private @Nullable AssignableTopic findDescription() {
    return openTopic == null ? restoredTopic : openTopic.topic();
  }

  /** Closes a topic that no member reads, so that no later session waits for members. */
  void closeAsUnused() {
    if (openTopic != null) {
      openTopic.session().setHasMembers(awaitsEarlierMembers());
    }
    close();
  }

  void close() {
    isClosed = true;
    failure = HostedGroup.DISCARDED;
    retryTimer.cancel();
    closeSession();
    memory.close();
    waiters.completeLookup(Result.ofFailure(failure));
  }

  private void handleLookup(OperationResult lookup, Consumer<Result<OpenTopic>> callback) {
    if (isClosed) {
      return;
    }
    if (!lookup.hasTopic()) {
      confirmSession(requireNonNull(openTopic), callback);
      return;
    }
    TopicInfo info = lookup.getTopic();
    var topic =
        new AssignableTopic(name, TopicId.fromKey(info.getTopicId()), info.getRoutesCount());
    long sizeBytes = estimateSizeBytes(topic.partitionCount());
    if (!memory.hasCapacity(sizeBytes - memory.getTotalBytes())) {
      missingBytes = sizeBytes - memory.getTotalBytes();
      callback.accept(Result.ofFailure(MemoryAccount.EXHAUSTED));
      return;
    }
    memory.setSizeBytes(sizeBytes);
    long version = info.getVersion();
    Consumer<Result<OpenTopic>> completion =
        result -> {
          if (result.isSuccess() && !isClosed) {
            emptyRanges.updateRoutes(info, needsEmptyRanges(result.getValue()));
          }
          callback.accept(result);
        };
    if (openTopic != null && openTopic.topic().topicId().equals(topic.topicId())) {
      confirmSession(new OpenTopic(topic, version, openTopic.session()), completion);
    } else {
      group.openSession(
          GroupTopic.newBuilder().setGroup(group.getName()).setTopicId(info.getTopicId()).build(),
          result ->
              completion.accept(result.map(session -> new OpenTopic(topic, version, session))));
    }
  }

  private void publishEmptyRanges() {
    storeMemberPresence(); // A range may have received its first records after the last member
    // left.
  }

  private boolean needsEmptyRanges(OpenTopic current) {
    return current.session().getCommittedRangeCount() < current.topic().partitionCount()
        && group.getMembers().hasKafkaMember();
  }

  static long estimateSizeBytes(int rangeCount) {
    return BASE_SIZE_BYTES + (long) RANGE_SIZE_BYTES * rangeCount;
  }

  private void confirmSession(OpenTopic topic, Consumer<Result<OpenTopic>> callback) {
    commitOffsets(topic.session(), List.of(), result -> callback.accept(result.map(_ -> topic)));
  }

  private void completeRefresh(Result<OpenTopic> result) {
    isRefreshing = false;
    if (isClosed) {
      if (result.isSuccess()) {
        result.getValue().session().close();
      }
      return;
    }
    if (result.isSuccess()) {
      recordSuccess(result.getValue());
    } else {
      recordFailure(result.getFailure());
    }
    updateStateMachine();
    waiters.completeLookup(result);
    if (!waiters.isEmpty()) {
      refreshTopic();
    }
  }

  private void updateStateMachine() {
    if (isInStateMachine && defersRevocation()) {
      group.getStateMachine().pinTopic(requireNonNull(findDescription()));
      return;
    }
    isInStateMachine = isAssignable();
    group.getStateMachine().setTopic(name, isInStateMachine ? findDescription() : null);
  }

  /** As {@link GroupTopics#defersWithholding}, for KIP-848, which revokes each topic by itself. */
  private boolean defersRevocation() {
    return hasUncommittableRange()
        && !isRebalanceRequired
        && group.getMembers().usesOnlyKafkaConsumerProtocol();
  }

  private void recordSuccess(OpenTopic current) {
    if (lastRangeCount > 0 && current.topic().partitionCount() > lastRangeCount) {
      group.getClassicMembership().requestMetadataRefresh();
    }
    lastRangeCount = current.topic().partitionCount();
    if (restoredTopic != null && restoredTopic.topicId().equals(current.topic().topicId())) {
      restoredTopic = null;
    }
    if (openTopic == null || !openTopic.session().equals(current.session())) {
      closeDeletedTopic();
      adoptSession(current.session());
    }
    // A newly opened topic counts as grown: a classic leader may know any earlier range count of
    // its name, also that of a deleted topic.
    if (current.topic().partitionCount() > getRangeCount()) {
      requestGrowthCheck();
    }
    openTopic = current;
    failure = null;
    failedRefreshCount = 0;
    isRebalanceRequired = false;
    storeMemberPresence();
  }

  private void adoptSession(OffsetSession session) {
    commitOrder = context.commitOrders().takeOrder(name, session, context.getNanoTime());
    lastSubmittedNumber = 0;
    sessionOpenedAtNanos = context.getNanoTime();
    sessionConfirmedAtNanos = sessionOpenedAtNanos;
    if (session.hasMembers() && !session.continuesMembership()) {
      rejoinTimer.start(context.rejoinTimeoutNanos());
    }
  }

  private void recordFailure(Failure cause) {
    failure = cause;
    if (cause.getCode() == ErrorCode.UNKNOWN_TOPIC) {
      closeDeletedTopic();
      return;
    }
    if (Failures.isRetryable(cause)) {
      retryTimer = context.getEventLoop().schedule(RETRY_DELAY_NANOS, this::refreshTopic);
    }
    if (++failedRefreshCount == FAILURES_BEFORE_WITHHOLDING) {
      emptyRanges.recordWithholding();
      context.withheldTopicCount().increment();
      LOG.warn(
          "topic {} is withheld from group {}: {}",
          Failures.quoteText(name),
          Failures.quoteText(group.getName()),
          Failures.formatFailure(cause));
    }
  }

  private void closeDeletedTopic() {
    if (findDescription() != null) {
      restoredTopic = null;
      group.getMembers().recordDeletedTopic(name);
      if (hasKafkaReader()) {
        storeRestartMark(MAX_RESTART_TICK_COUNT);
      }
      confirmedDepartureCount = departureCount;
    }
    closeSession();
  }

  private boolean hasKafkaReader() {
    return departureCount > confirmedDepartureCount || group.getMembers().hasKafkaReader(name);
  }

  private void storeRestartMark(int tickCount) {
    restartTickCount = tickCount;
    recreationReportCount = tickCount == 0 ? 0 : MAX_RECREATION_REPORT_COUNT;
    context.restartMarkCache().storeMarks(group.getName(), Map.of(name, tickCount));
  }

  private void closeSession() {
    rejoinTimer.cancel();
    if (openTopic != null) {
      context.commitOrders().storeOrder(name, openTopic.session(), commitOrder);
      openTopic.session().close();
      openTopic = null;
    }
  }

  private void addWaiter(Runnable callback, boolean needsNewLookup) {
    unusedTickCount = 0;
    boolean isResolved =
        failure == null
            ? openTopic != null && waiters.isEmpty() && !needsNewLookup
            : Failures.isRetryable(failure);
    if (isClosed || isResolved) {
      callback.run();
    } else {
      waiters.addWaiter(callback, needsNewLookup);
      refreshTopic();
    }
  }
}
