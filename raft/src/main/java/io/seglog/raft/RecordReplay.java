package io.seglog.raft;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftRecord;
import org.jspecify.annotations.Nullable;

/** Rebuilds one member's {@link StoredState} from its records and its snapshot. */
public final class RecordReplay {
  private final RaftLog log = new RaftLog();
  private HardState hardState = HardState.getDefaultInstance();

  /** Where the log would end with the skipped records, or null if there are none. */
  private @Nullable LogPosition skippedLogEnd;

  /** Returns the hard state of {@code record}, and its last position as the base position. */
  public static RaftRecord summarizeRecord(RaftRecord record) {
    RaftRecord.Builder summary = record.toBuilder().clearFirstIndex().clearEntries();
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
      skipRecord(summarizeRecord(record));
      return;
    }
    if (record.hasHardState()) {
      hardState = record.getHardState();
    }
    if (record.hasBasePosition()) {
      log.resetTo(record.getBasePosition(), Configuration.getDefaultInstance());
    }
    if (record.getEntriesCount() > 0) {
      long firstIndex = record.getFirstIndex();
      if (firstIndex <= log.getBaseIndex() || firstIndex > log.getLastIndex() + 1) {
        throw new MalformedDataException(
            "firstIndex=%d is outside [%d, %d]"
                .formatted(firstIndex, log.getBaseIndex() + 1, log.getLastIndex() + 1));
      }
      log.truncateAfter(firstIndex - 1);
      record.getEntriesList().forEach(log::appendEntry);
    }
  }

  /** Takes the {@link #summarizeRecord summary} of a damaged record. No later entry is kept. */
  public void skipRecord(RaftRecord summary) {
    if (summary.hasHardState()) {
      hardState = summary.getHardState();
    }
    skippedLogEnd = summary.hasBasePosition() ? summary.getBasePosition() : getWrittenLogEnd();
  }

  /** Declares that records which were durable may be missing. */
  public void markIncomplete() {
    hardState = hardState.toBuilder().setComplete(false).clearDamagedLogEnd().build();
    skippedLogEnd = null;
  }

  /**
   * Combines the records with {@code snapshot}, which is {@link RaftSnapshot#EMPTY} if it is absent
   * or damaged. The checkpoint of the result must replace the records before another is written.
   */
  public StoredState finishReplay(RaftSnapshot snapshot) {
    boolean lacksSnapshot = snapshot.getLastIndex() < log.getBaseIndex();
    if (lacksSnapshot || skippedLogEnd != null) {
      recordDamagedLogEnd();
    }
    if (lacksSnapshot) {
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
