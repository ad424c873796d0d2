package io.seglog.raft;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rebuilds one member's {@link StoredState} from its records and its snapshot. */
public final class RecordReplay {
  private final long snapshotIndex;
  private final RaftLog log = new RaftLog();
  private HardState hardState = HardState.getDefaultInstance();

  /** Where the log would end with the skipped records, or null if there are none. */
  private @Nullable LogPosition skippedLogEnd;

  /** Whether records without a summary may have moved the log's end from {@code skippedLogEnd}. */
  private boolean logEndUnknown;

  private final List<RaftRecord> fragments = new ArrayList<>();

  /** The entries since the last skipped record. */
  private @Nullable RaftLog openFragment;

  /**
   * {@code snapshotIndex} is the last index of the snapshot that {@link #finishReplay} will get.
   * The log retains no command through that index, because the result contains none of them.
   */
  public RecordReplay(long snapshotIndex) {
    this.snapshotIndex = snapshotIndex;
  }

  /** Returns the hard state of {@code record}, and its last position as the base position. */
  public static RaftRecord summarizeRecord(RaftRecord record) {
    RaftRecord.Builder summary =
        record.toBuilder().clearFirstIndex().clearEntries().clearFragments();
    if (record.getEntriesCount() > 0) {
      summary.setBasePosition(
          LogPositions.create(
              record.getEntriesList().getLast().getTerm(),
              record.getFirstIndex() + record.getEntriesCount() - 1));
    }
    return summary.build();
  }

  /**
   * Applies the next record.
   *
   * @throws MalformedDataException if its entries do not adjoin the log
   */
  public void applyRecord(RaftRecord record) {
    if (skippedLogEnd != null) {
      addToFragment(record);
      applySummary(summarizeRecord(record));
      return;
    }
    if (record.hasHardState()) {
      hardState = record.getHardState();
    }
    if (record.hasBasePosition()) {
      log.resetTo(record.getBasePosition(), Configuration.getDefaultInstance());
      replaceFragments(record);
    }
    if (record.getEntriesCount() > 0) {
      long firstIndex = record.getFirstIndex();
      if (firstIndex <= log.getBaseIndex() || firstIndex > log.getLastIndex() + 1) {
        throw new MalformedDataException(
            "firstIndex=%d is outside [%d, %d]"
                .formatted(firstIndex, log.getBaseIndex() + 1, log.getLastIndex() + 1));
      }
      log.truncateAfter(firstIndex - 1);
      for (RaftEntry entry : record.getEntriesList()) {
        boolean isCovered = entry.hasCommand() && log.getLastIndex() < snapshotIndex;
        log.appendEntry(isCovered ? entry.toBuilder().clearCommand().build() : entry);
      }
    }
  }

  /**
   * Takes the {@link #summarizeRecord summary} of a damaged record. Later entries form fragments.
   */
  public void skipRecord(RaftRecord summary) {
    closeFragment();
    applySummary(summary);
  }

  /**
   * Skips any number of records. A summary of all records so far, or {@link #markIncomplete}, must
   * follow.
   */
  public void skipUnknownRecords() {
    skipRecord(RaftRecord.getDefaultInstance());
    logEndUnknown = true;
  }

  private void applySummary(RaftRecord summary) {
    logEndUnknown &= !summary.hasBasePosition();
    if (summary.hasHardState()) {
      hardState = summary.getHardState();
    }
    skippedLogEnd = summary.hasBasePosition() ? summary.getBasePosition() : getWrittenLogEnd();
  }

  /** Declares that records which were durable may be missing. */
  public void markIncomplete() {
    hardState = hardState.toBuilder().setComplete(false).clearDamagedLogEnd().build();
    skippedLogEnd = null;
    replaceFragments(RaftRecord.getDefaultInstance());
  }

  /**
   * Combines the records with {@code snapshot}, which is {@link RaftSnapshot#EMPTY} if it is absent
   * or damaged. The checkpoint of the result must replace the records before another is written.
   */
  public StoredState finishReplay(RaftSnapshot snapshot) {
    if (snapshot.getLastIndex() < snapshotIndex) {
      throw new IllegalArgumentException(
          "snapshot has lastIndex=%d; expected at least snapshotIndex=%d"
              .formatted(snapshot.getLastIndex(), snapshotIndex));
    }
    closeFragment();
    StoredState state = combineWithSnapshot(snapshot);
    fragments.removeIf(fragment -> fragment.getEntriesCount() == 0 || hardState.getComplete());
    return new StoredState(
        state.checkpoint().toBuilder().addAllFragments(fragments).build(), state.snapshot());
  }

  private StoredState combineWithSnapshot(RaftSnapshot snapshot) {
    boolean lacksSnapshot = snapshot.getLastIndex() < log.getBaseIndex();
    if (lacksSnapshot || skippedLogEnd != null) {
      recordDamagedLogEnd();
    }
    if (lacksSnapshot) {
      fragments.add(log.toRecord().build());
      return StoredState.createTombstone(hardState, log.getPosition(log.getBaseIndex()));
    }
    if (log.containsPosition(snapshot.lastPosition())) {
      log.compactThrough(snapshot.getLastIndex());
    } else {
      // A received snapshot became durable, and the record that discards the old log did not.
      log.resetTo(snapshot);
    }
    hardState = StoredState.raiseTerm(hardState, snapshot.lastPosition().getTerm());
    return new StoredState(log.createCheckpoint(hardState), snapshot);
  }

  private void addToFragment(RaftRecord record) {
    if (record.hasBasePosition()) {
      replaceFragments(record);
    }
    if (record.getEntriesCount() == 0) {
      return;
    }
    long previousIndex = record.getFirstIndex() - 1;
    if (openFragment == null
        || previousIndex <= openFragment.getBaseIndex()
        || previousIndex > openFragment.getLastIndex()) {
      closeFragment();
      openFragment = new RaftLog();
      openFragment.resetTo(getPreviousPosition(record), Configuration.getDefaultInstance());
    }
    openFragment.truncateAfter(previousIndex);
    record.getEntriesList().forEach(openFragment::appendEntry);
    // The log will start after the snapshot, so it can attach to no earlier entry.
    long coveredIndex = Math.min(snapshotIndex, openFragment.getLastIndex());
    if (coveredIndex > openFragment.getBaseIndex()) {
      openFragment.compactThrough(coveredIndex);
    }
  }

  /** Returns a position after which any log may continue with the entries of {@code record}. */
  private LogPosition getPreviousPosition(RaftRecord record) {
    if (record.hasBasePosition()) {
      return record.getBasePosition();
    }
    long previousIndex = record.getFirstIndex() - 1;
    // If the previous term is unknown, only an entry of the same leader is certain to match.
    return !logEndUnknown && getWrittenLogEnd().getIndex() == previousIndex
        ? getWrittenLogEnd()
        : LogPositions.create(record.getEntries(0).getTerm(), previousIndex);
  }

  private void closeFragment() {
    if (openFragment != null && openFragment.getLastIndex() > openFragment.getBaseIndex()) {
      fragments.add(openFragment.toRecord().build());
    }
    openFragment = null;
  }

  private void replaceFragments(RaftRecord checkpoint) {
    openFragment = null;
    fragments.clear();
    fragments.addAll(checkpoint.getFragmentsList());
  }

  private LogPosition getWrittenLogEnd() {
    return skippedLogEnd != null ? skippedLogEnd : log.getLastPosition();
  }

  private void recordDamagedLogEnd() {
    if (hardState.getComplete() || hardState.hasDamagedLogEnd()) {
      LogPosition logEnd =
          LogPositions.selectLater(hardState.getDamagedLogEnd(), getWrittenLogEnd());
      hardState = hardState.toBuilder().setComplete(false).setDamagedLogEnd(logEnd).build();
    }
  }
}
