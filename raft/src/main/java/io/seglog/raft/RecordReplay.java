package io.seglog.raft;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.RaftRecord;

/** Rebuilds one member's {@link StoredState} from its records and its snapshot. */
public final class RecordReplay {
  private final RaftLog log = new RaftLog();
  private HardState hardState = HardState.getDefaultInstance();

  /**
   * Applies the next record.
   *
   * @throws MalformedDataException if its entries do not adjoin the log
   */
  public void applyRecord(RaftRecord record) {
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

  /** Declares that records which were durable may be missing. */
  public void markIncomplete() {
    hardState = hardState.toBuilder().setComplete(false).build();
  }

  /**
   * Combines the records with {@code snapshot}, which is {@link RaftSnapshot#EMPTY} if it is absent
   * or damaged. The checkpoint of the result must replace the records before another is written.
   */
  public StoredState finishReplay(RaftSnapshot snapshot) {
    if (snapshot.getLastIndex() < log.getBaseIndex()) {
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
}
