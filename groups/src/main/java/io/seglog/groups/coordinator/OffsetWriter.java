package io.seglog.groups.coordinator;

import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CommittedOffset;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.PendingOffsets;
import io.seglog.protocol.message.StartChange;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes through one offset session of a topic, and orders its commits. A fenced session is never
 * reopened: the members that relied on it may have been replaced, so the whole group is discarded.
 */
final class OffsetWriter {
  interface Owner {
    /** Returns whether the group has members or pending joins. */
    boolean isGroupActive();

    /** Another coordinator has opened a session. */
    void onFenced();

    /** The topic may be deleted, or its shard unavailable. */
    void onWriteFailure();
  }

  private final Environment environment;
  private final OffsetSession session;
  private final CommitOrder commitOrder;
  private final Owner owner;
  private final long openedAtNanos;

  /** When the last successful request was submitted. */
  private long confirmedAtNanos;

  /** The number of the last commit that the session has received. */
  private long lastSubmittedNumber;

  /** Runs while the members of a failed coordinator may still join this one. */
  private @Nullable Cancellable rejoinTimer;

  OffsetWriter(
      Environment environment, OffsetSession session, CommitOrder commitOrder, Owner owner) {
    this.environment = environment;
    this.session = session;
    this.commitOrder = commitOrder;
    this.owner = owner;
    openedAtNanos = environment.clock().getNanoTime();
    confirmedAtNanos = openedAtNanos;
  }

  OffsetSession getSession() {
    return session;
  }

  CommitOrder getCommitOrder() {
    return commitOrder;
  }

  /** Makes {@link #awaitsEarlierMembers} hold for {@code timeoutNanos}. */
  void startRejoinTimer(long timeoutNanos) {
    rejoinTimer =
        environment
            .eventLoop()
            .schedule(
                timeoutNanos,
                () -> {
                  rejoinTimer = null;
                  storeMemberPresence();
                });
  }

  boolean awaitsEarlierMembers() {
    return rejoinTimer != null;
  }

  /** Stores whether the group may have members, for the next coordinator. */
  void storeMemberPresence() {
    session.setHasMembers(owner.isGroupActive() || awaitsEarlierMembers());
  }

  /** Returns whether the shard has shown that the session was valid at {@code nanoTime}. */
  boolean wasValidAt(long nanoTime) {
    return nanoTime - openedAtNanos > 0 && confirmedAtNanos - nanoTime >= 0;
  }

  /** Records a submission, or returns false if the session has received a later commit. */
  boolean recordSubmission(long commitNumber) {
    lastSubmittedNumber = Math.max(lastSubmittedNumber, commitNumber);
    return lastSubmittedNumber == commitNumber;
  }

  /** Succeeds once every earlier write is stored, and the session is known to be valid. */
  void confirmSession(Consumer<Result<Empty>> callback) {
    commitOffsets(List.of(), List.of(), callback);
  }

  /** Succeeds once no earlier write can take effect any more. */
  void awaitWrites(Consumer<Result<Empty>> callback) {
    if (session.hasPendingCommits()) {
      confirmSession(callback);
    } else {
      callback.accept(Result.DONE);
    }
  }

  void commitOffsets(
      List<CommittedOffset> offsets,
      List<StartChange> startChanges,
      Consumer<Result<Empty>> callback) {
    session.commitOffsets(offsets, startChanges, observeResult(callback));
  }

  void addPendingOffsets(PendingOffsets pending, Consumer<Result<Empty>> callback) {
    session.addPendingOffsets(pending, observeResult(callback));
  }

  /** Returns the callback for a request that is submitted now. */
  private Consumer<Result<Empty>> observeResult(Consumer<Result<Empty>> callback) {
    long submittedAtNanos = environment.clock().getNanoTime();
    return result -> {
      if (result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
        owner.onFenced();
        // The router retries, so an attempt before the new epoch may have taken effect.
        callback.accept(
            Result.ofFailure(ErrorCode.OUTCOME_UNKNOWN, HostedGroup.DISCARDED.getMessage()));
        return;
      }
      if (result.isFailure()) {
        owner.onWriteFailure();
      } else {
        confirmedAtNanos = submittedAtNanos;
      }
      callback.accept(result);
    };
  }

  void close() {
    if (rejoinTimer != null) {
      rejoinTimer.cancel();
      rejoinTimer = null;
    }
    session.close();
  }
}
