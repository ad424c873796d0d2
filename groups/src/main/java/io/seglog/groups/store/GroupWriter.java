package io.seglog.groups.store;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.GroupStateRecords.Record;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the changes of one group, with one write in flight.
 *
 * <p>Invariant: a waiter is released only once the shard has the group's state, or other shards
 * were told that its records are outdated. The latter starts an outage, during which the group runs
 * from memory. It ends with a write of all records.
 */
public final class GroupWriter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupWriter.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REFUSAL_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Far below the time after which the shard removes an entry. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The group whose records are stored. */
  public interface Source {
    /** A group without members has no entry. */
    boolean hasStorableMembers();

    /** Returns the changes since the last call, or with {@code takesAll} all records. */
    List<Record> takeRecords(boolean takesAll);

    /** Tells the shards of the topics that all records taken so far are outdated. */
    void invalidateRecords(Runnable callback);

    /** Reports whether the shards of the topics show that no other coordinator has used them. */
    void checkExclusive(Consumer<Boolean> callback);

    /** The shard may have other members. The group must close its writer, and be loaded again. */
    void onSuperseded();
  }

  private enum State {
    /** The shard has no entry. */
    ABSENT,
    /** The entry has all records that were taken. */
    STORED,
    /** The group started while its shard was down, and has had no member. */
    UNREAD,
    /** The entry is outdated, and other shards know that. */
    OUTAGE,
    /** An outage that ends with the next write. */
    RESUMING,
    CLOSED
  }

  private final GroupShards shards;
  private final GroupClaim claim;
  private final Source source;
  private final EventLoop eventLoop;
  private final CoalescedTask writeTask;
  private final LongAdder writeCount;
  private final LongAdder outageCount;
  private final List<Runnable> waiters = new ArrayList<>();
  private Cancellable retryTimer = Cancellable.NONE;
  private State state;

  /** The epoch of the entry that ends the outage. */
  private long replacedEpoch;

  /** When the entry or its marker was last written. */
  private long refreshNanos;

  /** Whether the entry can be that of an earlier coordinator, which this group replaces. */
  private boolean replacesAnyWriter;

  private boolean mayHaveMarker;
  private boolean hasMarker;
  private boolean isWriting;

  GroupWriter(GroupShards shards, GroupClaim claim, boolean hasEntry, Source source) {
    this.shards = shards;
    this.claim = claim;
    this.source = source;
    eventLoop = shards.getEnvironment().eventLoop();
    writeTask = new CoalescedTask(eventLoop, this::writeRecords);
    var metrics = shards.getEnvironment().metrics();
    writeCount = metrics.registerCounter("group_state_writes", "Writes of groups' members.");
    outageCount =
        metrics.registerCounter(
            "group_state_outages", "Times that a group continued without storing its members.");
    refreshNanos = getNanoTime();
    replacesAnyWriter = !hasEntry && shards.isShardDown(claim.getKey());
    state = replacesAnyWriter ? State.UNREAD : hasEntry ? State.STORED : State.ABSENT;
    if (replacesAnyWriter) {
      scheduleRetry(RETRY_DELAY_NANOS);
    }
  }

  public void requestWrite() {
    writeTask.requestRun();
  }

  /** Runs {@code callback} once the current state is stored or need not be, or after a close. */
  public void awaitWrite(Runnable callback) {
    if (state == State.CLOSED) {
      callback.run();
    } else {
      waiters.add(callback);
      requestWrite();
    }
  }

  /** Detects another coordinator's claim before {@code callback} runs, if the shard answers. */
  public void checkClaim(Runnable callback) {
    claim.readEntry(entry -> {
      boolean isForeign =
          entry.isSuccess()
              && entry.getValue().getEpoch() != 0
              && !claim.isWriterOf(entry.getValue());
      if (isForeign && !replacesAnyWriter && state != State.CLOSED) {
        source.onSuperseded();
      }
      callback.run();
    });
  }

  /** Returns whether the group has no members, but a successor could still load its last ones. */
  public boolean isRemovalPending() {
    return (state == State.STORED || isWriting) && !source.hasStorableMembers();
  }

  /** Call this every few seconds. */
  public void maintainEntry() {
    if (state == State.STORED && mayHaveMarker) {
      removeMarker();
    }
    requestWrite();
  }

  /** Leaves the entry for the next coordinator. */
  public void close() {
    state = State.CLOSED;
    retryTimer.cancel();
    releaseWaiters(takeWaiters());
  }

  /** Removes the entry of a closed writer, unless another one has claimed it. */
  public void removeEntry(Runnable callback) {
    claim.removeEntry(/* expectedEpoch= */ 0, _ -> callback.run());
  }

  private void writeRecords() {
    if (isWriting || state == State.CLOSED) {
      return;
    }
    boolean hasMembers = source.hasStorableMembers();
    boolean takesAll = state == State.ABSENT || state == State.RESUMING;
    List<Record> records = source.takeRecords(takesAll && hasMembers);
    if (state == State.CLOSED) {
      return; // The source could not encode its records.
    }
    List<Runnable> batch = takeWaiters();
    Consumer<Result<Empty>> completion = result -> completeWrite(result, hasMembers, batch);
    if (state == State.UNREAD && hasMembers) {
      startOutage(RETRY_DELAY_NANOS, batch);
    } else if (!needsWrite(hasMembers, records)) {
      releaseWaiters(batch);
    } else {
      isWriting = true;
      writeCount.increment();
      if (!hasMembers) {
        claim.removeEntry(replacedEpoch, completion);
      } else if (takesAll) {
        claim.replaceRecords(replacedEpoch, records, completion);
      } else {
        claim.writeChanges(records, completion);
      }
    }
  }

  private boolean needsWrite(boolean hasMembers, List<Record> changes) {
    return switch (state) {
      case ABSENT -> hasMembers;
      case STORED -> !hasMembers || !changes.isEmpty() || isRefreshDue();
      case RESUMING -> true;
      case UNREAD, OUTAGE, CLOSED -> false;
    };
  }

  private void completeWrite(Result<Empty> result, boolean hasMembers, List<Runnable> batch) {
    isWriting = false;
    replacedEpoch = 0;
    if (state != State.CLOSED && result.hasErrorCode(ErrorCode.STALE_EPOCH)) {
      source.onSuperseded();
    }
    if (state == State.CLOSED) {
      releaseWaiters(batch);
    } else if (result.isFailure()) {
      startOutage(selectRetryDelayNanos(result.getFailure()), batch);
    } else {
      boolean hasReplacedRecords = state != State.STORED;
      state = hasMembers ? State.STORED : State.ABSENT;
      replacesAnyWriter = false;
      refreshNanos = getNanoTime();
      if (hasReplacedRecords && hasMembers) {
        removeMarker();
      }
      requestWrite();
      releaseWaiters(batch);
    }
  }

  private long selectRetryDelayNanos(Failure failure) {
    if (state != State.RESUMING) {
      LOG.warn(
          "group {} continues without storing its members: {}",
          Failures.quoteText(claim.getKey().getGroup()),
          Failures.formatFailure(failure));
    }
    return failure.getCode() == ErrorCode.INVALID_REQUEST
        ? REFUSAL_RETRY_DELAY_NANOS
        : RETRY_DELAY_NANOS;
  }

  private void startOutage(long retryDelayNanos, List<Runnable> batch) {
    state = State.OUTAGE;
    isWriting = true;
    outageCount.increment();
    retryTimer.cancel();
    FanOut.<Consumer<Runnable>, Boolean>collectValues(
        List.of(source::invalidateRecords, this::setMarker),
        (step, done) -> step.accept(() -> done.accept(true)),
        _ -> {
          isWriting = false;
          scheduleRetry(retryDelayNanos);
          requestWrite();
          releaseWaiters(batch);
        });
  }

  private void setMarker(Runnable callback) {
    refreshNanos = getNanoTime();
    claim.setMarker(
        replacesAnyWriter,
        result -> {
          hasMarker = result.isSuccess();
          callback.run();
        });
  }

  private void removeMarker() {
    mayHaveMarker = true;
    claim.readMarker(marker -> {
      if (marker.isFailure() || state != State.STORED) {
        return;
      }
      if (marker.getValue().getEpoch() == 0) {
        mayHaveMarker = false;
      } else {
        claim.removeMarker(marker.getValue().getEpoch(), _ -> {});
      }
    });
  }

  private void scheduleRetry(long delayNanos) {
    State awaitedState = state;
    if (state != State.CLOSED) {
      retryTimer =
          eventLoop.schedule(
              delayNanos,
              () ->
                  claim.readEntry(entry -> {
                    if (state == awaitedState) {
                      handleRetry(entry);
                    }
                  }));
    }
  }

  private void handleRetry(Result<GroupStatePage> result) {
    if (result.isFailure()) {
      if (state == State.OUTAGE && (!hasMarker || isRefreshDue())) {
        setMarker(() -> scheduleRetry(RETRY_DELAY_NANOS));
      } else {
        scheduleRetry(RETRY_DELAY_NANOS);
      }
      return;
    }
    GroupStatePage entry = result.getValue();
    if (claim.isWriterOf(entry)) {
      resumeWrites(entry.getEpoch());
    } else if (entry.getEpoch() != 0 && (state == State.UNREAD || !replacesAnyWriter)) {
      source.onSuperseded();
    } else if (state == State.UNREAD) {
      state = State.ABSENT;
      replacesAnyWriter = false;
      requestWrite();
    } else {
      // A successor removes the entry when its last member has left.
      source.checkExclusive(isExclusive -> {
        if (isExclusive) {
          resumeWrites(entry.getEpoch());
        } else {
          scheduleRetry(RETRY_DELAY_NANOS);
        }
      });
    }
  }

  private void resumeWrites(long epoch) {
    if (state == State.OUTAGE) {
      state = State.RESUMING;
      replacedEpoch = epoch;
      requestWrite();
    }
  }

  private boolean isRefreshDue() {
    return getNanoTime() - refreshNanos >= REFRESH_INTERVAL_NANOS;
  }

  private List<Runnable> takeWaiters() {
    List<Runnable> batch = List.copyOf(waiters);
    waiters.clear();
    return batch;
  }

  private static void releaseWaiters(List<Runnable> batch) {
    batch.forEach(waiter -> SharedCallbacks.completeCaller(Runnable::run, waiter));
  }

  private long getNanoTime() {
    return shards.getEnvironment().clock().getNanoTime();
  }
}
