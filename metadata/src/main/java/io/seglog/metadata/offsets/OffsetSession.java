package io.seglog.metadata.offsets;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommitOffsets;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupOffsets;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.StartChange;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive right to commit one group's offsets in one topic. Opening a session fences all
 * earlier ones, whose commits then fail with {@code STALE_EPOCH}. Callbacks never run inline.
 *
 * <p>One request is in flight at a time, and the commits that arrive meanwhile share the next.
 * Unchanged offsets are not written. If none changed, a read confirms the epoch instead, because a
 * fenced session must not acknowledge a value that its successor has overwritten.
 */
public final class OffsetSession {
  private static final int MAX_QUEUE_BYTES = 4 << 20;
  private static final long MAX_REFRESH_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(1);

  private record Commit(
      List<CommittedOffset> offsets,
      List<StartChange> startChanges,
      List<PendingOffsets> pendingOffsets,
      long sizeBytes,
      Consumer<Result<Empty>> callback) {}

  private final EventLoop eventLoop;
  private final MetadataService metadata;
  private final GroupEpoch writer;
  private final long timeoutNanos;
  private final boolean hasPredecessor;
  private final long idleMillis;
  private final long previousEpoch;
  private final boolean continuesMembership;
  private final CoalescedTask sendTask;
  private final SessionStarts starts;
  private final Deque<Commit> queue = new ArrayDeque<>();

  /** The ranges that have had a committed offset, or a pending one when the session opened. */
  private final BitSet usedRanges = new BitSet();

  /** The values that the shard is known to hold, in ranges without a pending offset. */
  private final Map<Integer, CommittedOffset> confirmedOffsets = new HashMap<>();

  /** The ranges that have had an offset, also while a write makes its value unknown. */
  private final BitSet committedRanges = new BitSet();

  private Cancellable refreshTimer = Cancellable.NONE;
  private long queueBytes;
  private long lastSequence;
  private boolean isRequestInFlight;
  private boolean isRefreshDue;
  private long outageCount;
  private boolean hasMembers;

  /** Whether the shard may still apply a write that has not succeeded. The next write fences it. */
  private boolean isWriteUnresolved;

  /**
   * Whether the shard had no capacity for the last write, so that the entry may be empty. Any write
   * lets the shard evict such an entry, which fences the session, so one is sent only at the close.
   */
  private boolean isLastWriteRefused;

  /** The value of {@code hasMembers} that the shard is known to hold, or null. */
  private @Nullable Boolean confirmedHasMembers;

  /** How many commits at the head of the queue are sent alone, to find the one that is refused. */
  private int isolatedCommitCount;

  private OffsetSession(
      EventLoop eventLoop,
      MetadataService metadata,
      AdvanceGroupEpoch advance,
      GroupOffsets stored,
      long timeoutNanos) {
    this.eventLoop = eventLoop;
    this.metadata = metadata;
    this.timeoutNanos = timeoutNanos;
    writer = GroupEpoch.newBuilder().setKey(advance.getKey()).setEpoch(stored.getEpoch()).build();
    // The reply to a repeated advance has no previous epoch.
    hasPredecessor =
        stored.getPreviousEpoch() != 0
            || stored.getCoordinatorChanged()
            || stored.getOffsetsCount() > 0;
    idleMillis = stored.getIdleMillis();
    previousEpoch = stored.getPreviousEpoch();
    continuesMembership = advance.hasRestoredOutageCount();
    outageCount = advance.getMembership().getOutageCount();
    hasMembers = stored.getHasMembers();
    confirmedHasMembers = hasMembers;
    stored.getOffsetsList().forEach(this::confirmOffset);
    stored.getPendingRangeIndexesList().forEach(usedRanges::set);
    stored.getPendingRangeIndexesList().forEach(confirmedOffsets::remove);
    starts = new SessionStarts(stored.getStarts());
    sendTask = new CoalescedTask(eventLoop, this::sendCommits);
  }

  /**
   * Sends {@code request} under a new id. The offsets do not expire while the session is open, and
   * expire at most its {@code retention_millis} after it ends. {@code timeoutNanos} applies to each
   * shard request of the session.
   */
  public static void openSession(
      Environment environment,
      MetadataService metadata,
      AdvanceGroupEpoch request,
      long timeoutNanos,
      Consumer<Result<OffsetSession>> callback) {
    AdvanceGroupEpoch advance =
        request.toBuilder().setRequestId(environment.random().nextLong()).build();
    metadata.submitOperation(
        Operation.newBuilder().setAdvanceGroupEpoch(advance).build(),
        timeoutNanos,
        Result.forwardFailure(
            callback,
            result -> {
              var session =
                  new OffsetSession(
                      environment.eventLoop(),
                      metadata,
                      advance,
                      result.getGroupOffsets(),
                      timeoutNanos);
              session.startRefreshing(advance.getRetentionMillis());
              callback.accept(Result.ofValue(session));
            }));
  }

  /** Stores, with the next request, that the members of every lower count are outdated. */
  public void setOutageCount(long newCount) {
    if (outageCount < newCount) {
      outageCount = newCount;
      isRefreshDue = true;
      sendTask.requestRun();
    }
  }

  /** Returns whether the previous session had the members that this one has restored. */
  public boolean continuesMembership() {
    return continuesMembership;
  }

  public GroupEpoch getWriter() {
    return writer;
  }

  /** Returns the epoch that this session has ended, or 0 if there was none or it is unknown. */
  public long getPreviousEpoch() {
    return previousEpoch;
  }

  /** Returns whether an earlier session is known to have existed. */
  public boolean hasPredecessor() {
    return hasPredecessor;
  }

  /** Returns for how long the offsets had not been written when the session opened, at least. */
  public long getIdleMillis() {
    return idleMillis;
  }

  /** Returns whether a commit may still take effect. None can once a later one has succeeded. */
  public boolean hasPendingCommits() {
    return isWriteUnresolved || !queue.isEmpty() || starts.hasPendingChange();
  }

  /** Returns the number of ranges that have had an offset. */
  public int getCommittedRangeCount() {
    return committedRanges.cardinality();
  }

  /** Returns the last value that this or an earlier session has set. */
  public boolean hasMembers() {
    return hasMembers;
  }

  /** Stores, with the next request, whether the group has members. */
  public void setHasMembers(boolean newValue) {
    if (hasMembers != newValue) {
      hasMembers = newValue;
      isRefreshDue = true;
      sendTask.requestRun();
    }
  }

  public SessionStarts getStarts() {
    return starts;
  }

  /** Returns whether each of the first {@code rangeCount} ranges has an offset or a Kafka start. */
  public boolean hasAllPositions(int rangeCount) {
    return starts.hasResetMarker() || starts.coversOtherRanges(committedRanges, rangeCount);
  }

  /** Returns whether a range without an offset has an {@code OBSERVED} start. */
  public boolean hasUncommittedStarts() {
    return starts.hasStartOutside(committedRanges);
  }

  /** Sends {@code change} with the next request, and with each later one until it is stored. */
  public void changeStarts(StartChange change) {
    starts.addChange(change);
    isRefreshDue = true;
    sendTask.requestRun();
  }

  /** Stores all of {@code offsets} or none. An entry with no offset deletes its range's value. */
  public void commitOffsets(List<CommittedOffset> offsets, Consumer<Result<Empty>> callback) {
    commitOffsets(offsets, List.of(), callback);
  }

  /**
   * As the other overload. Unlike in {@link #changeStarts}, a failure ends {@code startChanges}.
   */
  public void commitOffsets(
      List<CommittedOffset> offsets,
      List<StartChange> startChanges,
      Consumer<Result<Empty>> callback) {
    addCommit(
        offsets,
        CommitOffsets.newBuilder().addAllOffsets(offsets).addAllStartChanges(startChanges).build(),
        callback);
  }

  /** Stores offsets that take effect when their transaction commits. */
  public void addPendingOffsets(PendingOffsets pending, Consumer<Result<Empty>> callback) {
    addCommit(
        pending.getOffsetsList(),
        CommitOffsets.newBuilder().addPendingOffsets(pending).build(),
        callback);
  }

  private void addCommit(
      List<CommittedOffset> offsets, CommitOffsets message, Consumer<Result<Empty>> callback) {
    Failure refusal =
        queueBytes < MAX_QUEUE_BYTES
            ? OperationValidator.validateOffsets(offsets)
            : Failures.createOverloaded(
                "the queue of offset commits is full", Operations.OVERLOAD_RETRY_DELAY_MILLIS);
    if (refusal != null) {
      eventLoop.execute(() -> callback.accept(Result.ofFailure(refusal)));
      return;
    }
    var commit =
        new Commit(
            message.getOffsetsList(),
            message.getStartChangesList(),
            message.getPendingOffsetsList(),
            Operations.estimateQueuedBytes(message),
            callback);
    queue.add(commit);
    queueBytes += commit.sizeBytes();
    sendTask.requestRun();
  }

  /** Reads the offsets from the shard, so the result is current even if the session is fenced. */
  public void fetchOffsets(Consumer<Result<GroupOffsets>> callback) {
    metadata.submitOperation(
        Operation.newBuilder().setFetchOffsets(writer.getKey()).build(),
        timeoutNanos,
        result -> callback.accept(result.map(OperationResult::getGroupOffsets)));
  }

  /**
   * Deletes the offsets of a session that has just opened, and closes it. The empty entry stays
   * until it expires, and shows another coordinator that the offsets have changed.
   */
  public void deleteOffsets(Consumer<Result<Empty>> callback) {
    close();
    setHasMembers(false);
    changeStarts(
        StartChange.newBuilder()
            .setClearsObservedStarts(true)
            .setClearsNativeStarts(true)
            .setHasKafkaReaders(false)
            .build());
    commitOffsets(
        usedRanges.stream()
            .mapToObj(index -> CommittedOffset.newBuilder().setRangeIndex(index).build())
            .toList(),
        callback);
  }

  /** Lets the offsets expire. Commits that are already queued still complete. */
  public void close() {
    refreshTimer.cancel();
    if (isLastWriteRefused) {
      isLastWriteRefused = false;
      isRefreshDue = true;
      sendTask.requestRun();
    }
  }

  private void startRefreshing(long retentionMillis) {
    long intervalMillis = Math.clamp(retentionMillis / 8, 1, MAX_REFRESH_INTERVAL_MILLIS);
    refreshTimer =
        eventLoop.scheduleRepeating(
            TimeUnit.MILLISECONDS.toNanos(intervalMillis),
            () -> {
              isRefreshDue = true;
              sendTask.requestRun();
            });
  }

  private void sendCommits() {
    if (isRequestInFlight || (queue.isEmpty() && !isRefreshDue)) {
      return;
    }
    List<Commit> commits = takeCommits();
    var changes = new TreeMap<Integer, CommittedOffset>();
    commits.forEach(
        commit -> commit.offsets().forEach(offset -> changes.put(offset.getRangeIndex(), offset)));
    changes
        .values()
        .removeIf(offset -> Objects.equals(offset, confirmedOffsets.get(offset.getRangeIndex())));
    // Until this request succeeds, the shard may hold either the old or the new values.
    changes.keySet().forEach(confirmedOffsets::remove);
    var startChanges = new ArrayList<>(starts.beginWrite());
    for (Commit commit : commits) {
      startChanges.addAll(commit.startChanges());
      commit.startChanges().stream()
          .flatMap(change -> change.getRangesList().stream())
          .forEach(start -> confirmedOffsets.remove(start.getRangeIndex()));
    }
    List<PendingOffsets> pendingOffsets =
        commits.stream().flatMap(commit -> commit.pendingOffsets().stream()).toList();
    boolean needsNextWrite = isWriteUnresolved || isRefreshDue;
    Operation request = createRequest(changes.values(), startChanges, pendingOffsets);
    boolean sentHasMembers = hasMembers;
    if (!Objects.equals(confirmedHasMembers, hasMembers)) {
      confirmedHasMembers = null;
    }
    isRequestInFlight = true;
    isWriteUnresolved = request.hasCommitOffsets();
    metadata.submitOperation(
        request,
        timeoutNanos,
        result -> {
          isRequestInFlight = false;
          sendTask.requestRun();
          if (request.hasCommitOffsets()) {
            // The router reports this code only if no attempt may have taken effect.
            isLastWriteRefused = result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE);
            isWriteUnresolved = !isLastWriteRefused || needsNextWrite;
          }
          starts.endWrite(result.map(OperationResult::getGroupOffsets));
          if (result.isSuccess()) {
            changes.values().forEach(this::confirmOffset);
            result.getValue().getGroupOffsets().getOffsetsList().forEach(this::confirmOffset);
            result
                .getValue()
                .getGroupOffsets()
                .getPendingRangeIndexesList()
                .forEach(confirmedOffsets::remove);
            confirmedHasMembers = sentHasMembers;
            isWriteUnresolved = false;
          }
          // A transaction changes its ranges without this session.
          pendingOffsets.stream()
              .flatMap(pending -> pending.getOffsetsList().stream())
              .forEach(offset -> confirmedOffsets.remove(offset.getRangeIndex()));
          completeCommits(commits, result.flatMap(_ -> Result.DONE));
        });
  }

  private List<Commit> takeCommits() {
    if (isolatedCommitCount > 0) {
      isolatedCommitCount--;
      return List.of(queue.remove());
    }
    // The shard applies a request's pending offsets last, so no plain commit may follow them.
    var commits = new ArrayList<Commit>();
    boolean hasPendingOffsets = false;
    while (!queue.isEmpty() && (!hasPendingOffsets || queue.element().offsets().isEmpty())) {
      hasPendingOffsets |= !queue.element().pendingOffsets().isEmpty();
      commits.add(queue.remove());
    }
    return commits;
  }

  private Operation createRequest(
      Collection<CommittedOffset> changes,
      List<StartChange> startChanges,
      List<PendingOffsets> pendingOffsets) {
    if (changes.isEmpty()
        && pendingOffsets.isEmpty()
        && startChanges.isEmpty()
        && !isRefreshDue
        && !isWriteUnresolved
        && Objects.equals(confirmedHasMembers, hasMembers)) {
      return Operation.newBuilder().setCheckGroupEpoch(writer).build();
    }
    isRefreshDue = false;
    var commit =
        CommitOffsets.newBuilder()
            .setWriter(writer)
            .setSequence(++lastSequence)
            .setHasMembers(hasMembers)
            .setOutageCount(outageCount)
            .addAllStartChanges(startChanges)
            .addAllPendingOffsets(pendingOffsets)
            .addAllOffsets(changes);
    return Operation.newBuilder().setCommitOffsets(commit).build();
  }

  private void completeCommits(List<Commit> commits, Result<Empty> result) {
    if (commits.size() > 1
        && (result.hasErrorCode(ErrorCode.UNKNOWN_RANGE)
            || result.hasErrorCode(ErrorCode.RANGE_UNAVAILABLE)
            || result.hasErrorCode(ErrorCode.INVALID_REQUEST))) {
      commits.reversed().forEach(queue::addFirst);
      isolatedCommitCount = commits.size();
      return;
    }
    if (result.hasErrorCode(ErrorCode.STALE_EPOCH)
        || result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
      close();
    }
    for (Commit commit : commits) {
      queueBytes -= commit.sizeBytes();
      SharedCallbacks.completeCaller(commit.callback(), result);
    }
  }

  private void confirmOffset(CommittedOffset offset) {
    confirmedOffsets.put(offset.getRangeIndex(), offset);
    usedRanges.set(offset.getRangeIndex());
    committedRanges.set(offset.getRangeIndex(), offset.hasOffset() && offset.getOffset() >= 0);
  }
}
