package io.seglog.history;

import io.seglog.history.Violation.Kind;
import io.seglog.protocol.Isolation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The transactions of all clients of one cluster, and what readers saw of them. A transaction
 * counts as committed once its client is told so, or once any reader has seen one of its writes.
 *
 * <p>A range is any string that identifies it, also across recreations of its topic. So is a
 * position, which is one group's offset for one range, and has one writer at a time.
 */
public final class TransactionHistory {
  /**
   * The key of a record that compaction does not remove, or an offset that is absent or unknown.
   */
  public static final long NONE = -1;

  /** The id of a plain record's transaction, which commits when the record is stored. */
  public static final String NO_TRANSACTIONAL_ID = "none";

  private enum State {
    OPEN,
    COMMIT_SENT,
    COMMIT_SEEN,
    COMMIT_ACKNOWLEDGED,
    ABORTED
  }

  private static final class SentRecord {
    final int id;
    final Transaction transaction;
    final String range;
    final long key;
    long offset = NONE;

    SentRecord(int id, Transaction transaction, String range, long key) {
      this.id = id;
      this.transaction = transaction;
      this.range = range;
      this.key = key;
    }

    @Override
    public String toString() {
      return "recordId=%d at offset=%d of %s in %s".formatted(id, offset, range, transaction);
    }
  }

  private final History history;
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<SentRecord> records = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();
  private final Map<String, NavigableMap<Long, SentRecord>> recordsByRange = new HashMap<>();
  private final Map<String, Transaction> lastCommitByPosition = new HashMap<>();
  private final Map<String, Long> deletableEndOffsetsByRange = new HashMap<>();

  /** A shard recovery may have reverted the positions of the transactions below this index. */
  private int firstDurablePositionIndex;

  TransactionHistory(History history) {
    this.history = history;
  }

  public synchronized Transaction beginTransaction(String transactionalId) {
    transactions.add(new Transaction(transactionalId, transactions.size()));
    return transactions.getLast();
  }

  /** Records the offset that an acknowledgement or a reader has reported. */
  public synchronized void recordOffset(long recordId, long offset) {
    SentRecord record = records.get((int) recordId);
    if (record.offset != NONE && record.offset != offset) {
      history.addViolation(Kind.DUPLICATE_RECORD, record + " is also at offset=" + offset);
      return;
    }
    record.offset = offset;
    SentRecord earlier = getRangeRecords(record.range).put(offset, record);
    if (earlier != null && earlier.id != record.id) {
      history.addViolation(Kind.CONFLICTING_OFFSET, record + " conflicts with " + earlier);
    }
  }

  /** Records a committed read in a topic that is recreated, so that its offsets repeat. */
  public synchronized void recordReadWithoutOffset(long recordId) {
    records.get((int) recordId).transaction.recordVisibility("recordId=" + recordId);
  }

  public synchronized Reader openReader(
      String name, String range, Isolation isolation, long startOffset) {
    readers.add(new Reader(name, range, isolation, startOffset));
    return readers.getLast();
  }

  /** Starts a fetch of a position that requires a stable result. */
  public synchronized PositionFetch beginPositionFetch(String position) {
    Transaction last = lastCommitByPosition.get(position);
    return new PositionFetch(position, last == null ? NONE : last.index);
  }

  /** Records a range's offsets after every transaction has had the time to end. */
  public void recordFinalOffsets(String range, long lastStableOffset, long endOffset) {
    if (lastStableOffset != endOffset) {
      history.addViolation(
          Kind.HANGING_TRANSACTION,
          "lastStableOffset=%d of %s stays below endOffset=%d"
              .formatted(lastStableOffset, range, endOffset));
    }
  }

  /** Returns how many transactions are known to be committed. */
  public synchronized long countCommits() {
    return transactions.stream().filter(Transaction::isCommitted).count();
  }

  /** Lets every position revert until {@link #endRecovery}. */
  public synchronized void beginRecovery() {
    firstDurablePositionIndex = Integer.MAX_VALUE;
  }

  /** Requires the positions of all transactions that begin from now on. */
  public synchronized void endRecovery() {
    firstDurablePositionIndex = transactions.size();
  }

  /**
   * Lets readers skip records below {@code endOffset}, whose deletion a recovery partly reverts.
   */
  public synchronized void permitDeletion(String range, long endOffset) {
    deletableEndOffsetsByRange.merge(range, endOffset, Math::max);
  }

  /**
   * Returns the action for a later loss of the ids' registers. It lets each range abort any
   * transaction that exists by then, unless that is known to be committed now.
   */
  public synchronized Runnable prepareRegisterLoss() {
    var committedIndexes = new BitSet();
    transactions.forEach(
        transaction -> committedIndexes.set(transaction.index, transaction.isCommitted()));
    return () -> {
      synchronized (this) {
        transactions.stream()
            .filter(transaction -> !committedIndexes.get(transaction.index))
            .filter(transaction -> !transaction.transactionalId.equals(NO_TRANSACTIONAL_ID))
            .forEach(transaction -> transaction.mayBeTorn = true);
      }
    };
  }

  synchronized void checkHistory() {
    readers.forEach(Reader::checkSkippedRecords);
  }

  private NavigableMap<Long, SentRecord> getRangeRecords(String range) {
    return recordsByRange.computeIfAbsent(range, _ -> new TreeMap<>());
  }

  /** One attempt of a producer. Unless it sends a commit, it must abort. */
  public final class Transaction {
    private final String transactionalId;
    private final int index;
    private final List<String> positions = new ArrayList<>(0);
    private State state = State.OPEN;
    private boolean mayBeTorn;

    private Transaction(String transactionalId, int index) {
      this.transactionalId = transactionalId;
      this.index = index;
    }

    /** Returns the id that the record's value must hold. */
    public long addRecord(String range, long key) {
      synchronized (TransactionHistory.this) {
        records.add(new SentRecord(records.size(), this, range, key));
        return records.getLast().id;
      }
    }

    /** Returns the offset to commit for {@code position}. */
    public long addPosition(String position) {
      synchronized (TransactionHistory.this) {
        positions.add(position);
        return index;
      }
    }

    /** Must precede the commit request. */
    public void beginCommit() {
      synchronized (TransactionHistory.this) {
        state = State.COMMIT_SENT;
      }
    }

    public void recordCommit() {
      synchronized (TransactionHistory.this) {
        markCommitted(State.COMMIT_ACKNOWLEDGED);
      }
    }

    /** Records a successful abort, which may follow a commit request that failed. */
    public void recordAbort() {
      synchronized (TransactionHistory.this) {
        if (isCommitted()) {
          history.addViolation(Kind.ABORTED_READ, this + " was read, and then aborted");
        }
        state = State.ABORTED;
      }
    }

    @Override
    public String toString() {
      return "transaction %d of id=%s (%s)".formatted(index, transactionalId, state);
    }

    private boolean isCommitted() {
      return state == State.COMMIT_SEEN || state == State.COMMIT_ACKNOWLEDGED;
    }

    private boolean mustBeVisible() {
      return isCommitted() && !mayBeTorn;
    }

    private void recordVisibility(String description) {
      if (state == State.COMMIT_SENT) {
        markCommitted(State.COMMIT_SEEN);
      } else if (!isCommitted()) {
        history.addViolation(Kind.ABORTED_READ, description + " is a write of " + this);
      }
    }

    private void markCommitted(State newState) {
      state = newState;
      for (String position : positions) {
        lastCommitByPosition.merge(
            position, this, (first, second) -> first.index > second.index ? first : second);
      }
    }

    private void reportMissingWrite(String message) {
      history.addViolation(
          state == State.COMMIT_SEEN ? Kind.TORN_TRANSACTION : Kind.LOST_COMMIT, message);
    }
  }

  /** One fetch of a group's offset. */
  public final class PositionFetch {
    private final String position;
    private final long minOffset;

    private PositionFetch(String position, long minOffset) {
      this.position = position;
      this.minOffset = minOffset;
    }

    public void recordResult(long offset) {
      synchronized (TransactionHistory.this) {
        String description = "offset=%d of %s".formatted(offset, position);
        if (offset < minOffset && minOffset >= firstDurablePositionIndex) {
          Transaction missing = transactions.get((int) minOffset);
          missing.reportMissingWrite(description + " precedes that of " + missing);
        } else if (offset != NONE) {
          if (offset < transactions.size()
              && transactions.get((int) offset).positions.contains(position)) {
            transactions.get((int) offset).recordVisibility(description);
          } else {
            history.addViolation(Kind.UNEXPECTED_RECORD, description + " was never sent");
          }
        }
      }
    }
  }

  /** One pass over a range. After a seek or an offset out of range, a client opens another. */
  public final class Reader {
    private final String name;
    private final String range;
    private final Isolation isolation;
    private final long startOffset;
    private final BitSet readIds = new BitSet();
    private long nextOffset;
    private boolean isFinal;

    private Reader(String name, String range, Isolation isolation, long startOffset) {
      this.name = name;
      this.range = range;
      this.isolation = isolation;
      this.startOffset = startOffset;
      nextOffset = startOffset;
    }

    public void recordRead(long offset, long recordId) {
      synchronized (TransactionHistory.this) {
        String description =
            "recordId=%d, which %s read at offset=%d of %s,"
                .formatted(recordId, name, offset, range);
        if (recordId < 0
            || recordId >= records.size()
            || !records.get((int) recordId).range.equals(range)) {
          history.addViolation(Kind.UNEXPECTED_RECORD, description + " was never sent there");
        } else if (offset < nextOffset) {
          history.addViolation(Kind.READ_GAP, description + " precedes nextOffset=" + nextOffset);
        } else {
          nextOffset = offset + 1;
          readIds.set((int) recordId);
          recordOffset(recordId, offset);
          if (isolation == Isolation.READ_COMMITTED) {
            records.get((int) recordId).transaction.recordVisibility(description);
          }
        }
      }
    }

    /** Returns the offset after the last record. */
    public long getNextOffset() {
      synchronized (TransactionHistory.this) {
        return nextOffset;
      }
    }

    /** Records that the reader is at the range's end, and that no transaction runs any more. */
    public void recordEnd() {
      synchronized (TransactionHistory.this) {
        isFinal = true;
      }
    }

    private void checkSkippedRecords() {
      NavigableMap<Long, SentRecord> stored = getRangeRecords(range);
      long deletableEndOffset = deletableEndOffsetsByRange.getOrDefault(range, 0L);
      var lastOffsetByKey = new HashMap<Long, Long>();
      stored.values().stream()
          .filter(record -> record.transaction.isCommitted())
          .forEach(record -> lastOffsetByKey.put(record.key, record.offset));
      for (SentRecord record :
          stored.subMap(startOffset, isFinal ? Long.MAX_VALUE : nextOffset).values()) {
        if (readIds.get(record.id) || record.offset < deletableEndOffset) {
          continue;
        }
        if (record.transaction.mustBeVisible()) {
          if (record.key == NONE
              || lastOffsetByKey.getOrDefault(record.key, NONE) == record.offset) {
            record.transaction.reportMissingWrite(name + " skipped " + record);
          }
        } else if (isolation == Isolation.READ_UNCOMMITTED && record.key == NONE) {
          history.addViolation(Kind.LOST_RECORD, name + " skipped " + record);
        }
      }
      // A record whose offset nobody has learned may be below a start offset, or compacted.
      if (isFinal && startOffset == 0 && deletableEndOffset == 0) {
        records.stream()
            .filter(record -> record.offset == NONE && record.key == NONE)
            .filter(record -> record.range.equals(range) && record.transaction.mustBeVisible())
            .forEach(record -> record.transaction.reportMissingWrite(name + " lacks " + record));
      }
    }
  }
}
