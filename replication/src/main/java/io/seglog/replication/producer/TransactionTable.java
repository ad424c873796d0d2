package io.seglog.replication.producer;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.AbortedIntervals;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Searches;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.AbortedInterval;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.TransactionEntry;
import io.seglog.protocol.message.TransactionEntryList;
import io.seglog.protocol.record.ControlRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The last transaction of each transactional producer of one range, and the aborts of its active
 * segment. Every replica derives it from the state at the segment's opening and its batches, which
 * need not be committed. Times are seconds on any monotonic clock.
 */
public final class TransactionTable {
  /** An abort that is listed only because the transaction's marker may be lost. */
  record GuessedAbort(AbortedInterval interval, long number) {}

  /** Limit on the transactional producer ids of one range. */
  public static final int MAX_ENTRY_COUNT = 32_768;

  /** From this count on, a transaction opens only in a new segment. */
  public static final int MAX_SEGMENT_ABORT_COUNT = 16_384;

  public static final int ABORT_HEAP_BYTES = 64;

  /** A closed entry refuses late requests for this long, unless the table is half full. */
  private static final int CLOSED_RETENTION_SECONDS = 3600;

  /** Covers two transactions, their map and set nodes, and the encoded entry of a seal. */
  private static final int ENTRY_HEAP_BYTES = 320;

  private final Map<Long, Transaction> latestByProducer = new LinkedHashMap<>();

  /** Those without a marker that is known to be committed, ordered by first offset. */
  private final SequencedSet<Transaction> unstable = new LinkedHashSet<>();

  /** The unstable ones that have a marker, ordered by its offset. */
  private final Queue<Transaction> ended = new ArrayDeque<>(0);

  private final List<AbortedInterval> aborts;
  private final List<GuessedAbort> guessedAborts = new ArrayList<>(0);
  private final long sealedAbortEndOffset;
  private long endOffset;

  // These summarize what discardEndedTransactions has removed.
  private long discardedFirstOffset = Long.MAX_VALUE;
  private long discardedMarkerOffset = -1;

  public TransactionTable() {
    this(RangeTransactions.getDefaultInstance(), 0);
  }

  public TransactionTable(RangeTransactions snapshot, int nowSeconds) {
    aborts = new ArrayList<>(snapshot.getAbortsList());
    sealedAbortEndOffset = snapshot.getSealedAbortEndOffset();
    endOffset = snapshot.getEndOffset();
    try {
      for (TransactionEntry entry :
          TransactionEntryList.parseFrom(snapshot.getClosedEntries()).getEntriesList()) {
        Transaction closed = restoreEntry(entry, /* firstOffset= */ -1, nowSeconds);
        closed.markerOffset = -1;
        closed.endSeconds = closed.openSeconds;
      }
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("closed_entries of a transaction snapshot are malformed", e);
    }
    for (TransactionEntry entry : snapshot.getOpenEntriesList()) {
      unstable.add(restoreEntry(entry, entry.getFirstOffset(), nowSeconds));
    }
  }

  /** Returns the last transaction of {@code producerId}, which may have ended. */
  public @Nullable Transaction findTransaction(long producerId) {
    return latestByProducer.get(producerId);
  }

  /** Returns the transactions without a marker, ordered by first offset. */
  public List<Transaction> listOpenTransactions() {
    return unstable.stream().filter(Transaction::isOpen).toList();
  }

  /** Returns the aborts of the active segment, ordered by marker offset. The list only grows. */
  public List<AbortedInterval> getAborts() {
    return aborts;
  }

  List<GuessedAbort> getGuessedAborts() {
    return guessedAborts;
  }

  /** Only a scan may call this, before anything has used {@link #getAborts}. */
  void removeAborts(Set<AbortedInterval> committed) {
    aborts.removeIf(committed::contains);
  }

  /** Returns an offset from which on {@link #getAborts} has all aborts. */
  public long getSealedAbortEndOffset() {
    return sealedAbortEndOffset;
  }

  /** Returns an offset from which on no batch is transactional. */
  public long getEndOffset() {
    return endOffset;
  }

  public boolean isFull() {
    return latestByProducer.size() >= MAX_ENTRY_COUNT;
  }

  /** Returns whether {@link #createSnapshot} would omit an entry. */
  public boolean hasExpiredEntry(int nowSeconds) {
    return latestByProducer.values().stream()
        .anyMatch(transaction -> !transaction.isOpen() && isExpired(transaction, nowSeconds));
  }

  long getHeapBytes() {
    return (long) latestByProducer.size() * ENTRY_HEAP_BYTES
        + (long) aborts.size() * ABORT_HEAP_BYTES;
  }

  /** Records a transactional batch that has its offset. */
  public void recordBatch(BatchView batch, int nowSeconds) {
    Transaction transaction = latestByProducer.get(batch.getProducerId());
    if (transaction != null
        && transaction.isOpen()
        && transaction.producerEpoch != batch.getProducerEpoch()) {
      // Its marker was lost with a damaged part of a segment. Hiding its records is the safe guess.
      endTransaction(transaction, /* isAborted= */ true, batch.getBaseOffset(), nowSeconds);
      addGuessedAbort(transaction, batch.getBaseOffset());
    }
    if (transaction == null || !transaction.isOpen()) {
      transaction = openTransaction(batch, nowSeconds);
    }
    if (batch.isControl()) {
      endTransaction(
          transaction,
          ControlRecord.parseBatch(batch).type() == ControlRecord.Type.ABORT,
          batch.getBaseOffset(),
          nowSeconds);
    }
    endOffset = batch.getEndOffset();
  }

  /** Records that the batches at {@code offset} are lost, which may include any marker. */
  public void recordGap(long offset) {
    listOpenTransactions().forEach(open -> open.gapOffset = offset);
  }

  /** Returns whether an open transaction may have lost its marker in a recorded gap. */
  public boolean hasOpenTransactionBeforeGap() {
    return listOpenTransactions().stream().anyMatch(open -> open.gapOffset >= 0);
  }

  /** Lists the batches that precede a gap in each open transaction as aborted. */
  public void abortOpenBatchesBeforeGaps() {
    listOpenTransactions().forEach(this::abortBatchesBeforeGap);
  }

  /**
   * Returns the lowest first offset of a transaction without a marker below {@code commitOffset},
   * or else {@code commitOffset}. No later call and no snapshot may have a lower offset.
   */
  public long advanceLastStableOffset(long commitOffset) {
    while (!ended.isEmpty() && ended.element().markerOffset < commitOffset) {
      removeFirstEnded();
    }
    if (discardedMarkerOffset < commitOffset) {
      discardedFirstOffset = Long.MAX_VALUE;
    }
    long offset = Math.min(commitOffset, discardedFirstOffset);
    return unstable.isEmpty() ? offset : Math.min(offset, unstable.getFirst().firstOffset);
  }

  /**
   * Frees the ended transactions on a replica that learns no commit offset. The last stable offset
   * is then only a lower bound until their markers commit, and no snapshot may end below those.
   */
  public void discardEndedTransactions() {
    while (!ended.isEmpty()) {
      Transaction transaction = removeFirstEnded();
      discardedFirstOffset = Math.min(discardedFirstOffset, transaction.firstOffset);
      discardedMarkerOffset = transaction.markerOffset;
    }
  }

  /** Returns the state after the batches below {@code limitOffset}, without expired entries. */
  public RangeTransactions createSnapshot(long limitOffset, int nowSeconds) {
    return createSnapshot(limitOffset, nowSeconds, CLOSED_RETENTION_SECONDS);
  }

  /** Also omits the closed entries whose markers are older than {@code maxClosedSeconds}. */
  public RangeTransactions createSnapshot(long limitOffset, int nowSeconds, int maxClosedSeconds) {
    var openEntries = new ArrayList<TransactionEntry>();
    var closedEntries = TransactionEntryList.newBuilder();
    for (Transaction latest : latestByProducer.values()) {
      Transaction transaction = latest;
      while (transaction != null && transaction.firstOffset >= limitOffset) {
        transaction = transaction.previous;
      }
      if (transaction == null) {
        continue;
      }
      var entry =
          TransactionEntry.newBuilder()
              .setProducerId(transaction.producerId)
              .setNumber(transaction.number);
      long committedNumber = transaction.findCommittedNumber(limitOffset);
      if (committedNumber != Transaction.NO_COMMIT) {
        entry.setCommitDistance(transaction.number - committedNumber);
      }
      if (transaction.markerOffset >= limitOffset) {
        openEntries.add(
            entry
                .setAgeSeconds(nowSeconds - transaction.openSeconds)
                .setProducerEpoch(transaction.producerEpoch)
                .setFirstOffset(transaction.firstOffset)
                .build());
      } else if (!isExpired(transaction, nowSeconds)) {
        int ageSeconds = nowSeconds - transaction.endSeconds;
        if (ageSeconds <= maxClosedSeconds) {
          closedEntries.addEntries(entry.setAgeSeconds(ageSeconds));
        }
      }
    }
    openEntries.sort(Comparator.comparingLong(TransactionEntry::getFirstOffset));
    return RangeTransactions.newBuilder()
        .addAllOpenEntries(openEntries)
        .setClosedEntries(closedEntries.build().toByteString())
        .setEndOffset(Math.min(endOffset, limitOffset))
        .setSealedAbortEndOffset(sealedAbortEndOffset)
        .addAllAborts(
            aborts.stream().filter(abort -> abort.getMarkerOffset() < limitOffset).toList())
        .build();
  }

  private boolean isExpired(Transaction closed, int nowSeconds) {
    return nowSeconds - closed.endSeconds
        > (latestByProducer.size() >= MAX_ENTRY_COUNT / 2
            ? Range.MIN_PRODUCER_RETENTION_SECONDS
            : CLOSED_RETENTION_SECONDS);
  }

  private Transaction restoreEntry(TransactionEntry entry, long firstOffset, int nowSeconds) {
    var transaction =
        new Transaction(
            entry.getProducerId(),
            (short) entry.getProducerEpoch(),
            entry.getNumber(),
            firstOffset,
            nowSeconds - entry.getAgeSeconds());
    if (entry.hasCommitDistance()) {
      transaction.committedNumber = entry.getNumber() - entry.getCommitDistance();
    }
    latestByProducer.put(transaction.producerId, transaction);
    return transaction;
  }

  private Transaction openTransaction(BatchView batch, int nowSeconds) {
    var transaction =
        new Transaction(
            batch.getProducerId(),
            batch.getProducerEpoch(),
            TransactionNumbers.computeNumber(batch.getProducerId(), batch.getProducerEpoch()),
            batch.getBaseOffset(),
            nowSeconds);
    transaction.previous = latestByProducer.put(transaction.producerId, transaction);
    if (transaction.previous != null) {
      transaction.committedNumber = transaction.previous.findCommittedNumber(Long.MAX_VALUE);
    }
    unstable.add(transaction);
    return transaction;
  }

  private void endTransaction(
      Transaction transaction, boolean isAborted, long markerOffset, int nowSeconds) {
    transaction.markerOffset = markerOffset;
    transaction.endSeconds = nowSeconds;
    ended.add(transaction);
    transaction.hasCommitMarker = !isAborted;
    if (isAborted && transaction.firstOffset < markerOffset) {
      aborts.add(
          AbortedIntervals.createInterval(
              transaction.producerId, transaction.firstOffset, markerOffset));
    }
  }

  private void abortBatchesBeforeGap(Transaction transaction) {
    long gapOffset = transaction.gapOffset;
    if (gapOffset >= 0) {
      aborts.add(
          Searches.findFirstIndex(
              aborts.size(), index -> aborts.get(index).getMarkerOffset() > gapOffset),
          AbortedIntervals.createInterval(
              transaction.producerId, transaction.firstOffset, gapOffset));
      addGuessedAbort(transaction, gapOffset);
    }
  }

  private void addGuessedAbort(Transaction transaction, long markerOffset) {
    guessedAborts.add(
        new GuessedAbort(
            AbortedIntervals.createInterval(
                transaction.producerId, transaction.firstOffset, markerOffset),
            transaction.number));
  }

  private Transaction removeFirstEnded() {
    Transaction transaction = ended.remove();
    transaction.previous = null;
    unstable.remove(transaction);
    return transaction;
  }
}
