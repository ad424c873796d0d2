package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.record.ControlRecord;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.producer.Transaction;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.loop.FanOut;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The transactions of one led range. It admits their batches, and ends each with a marker. A batch
 * of a producer's next transaction waits for that marker.
 */
final class RangeParticipant {
  private static final int FULL_TABLE_RETRY_DELAY_MILLIS = 1000;

  /** Limits on the register reads and the duration of one {@link #resolveTransactions}. */
  private static final int MAX_RESOLVED_COUNT = 64;

  private static final long RESOLVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A marker that does not commit is missing from the next table, and is then written again. */
  private static final AppendListener MARKER_LISTENER =
      new AppendListener() {
        @Override
        public void onAppendCommitted(int tag, long baseOffset, LeaderRange range) {
          // Frees the transaction in a range without readers.
          var _ = range.getLastStableOffset();
        }

        @Override
        public void onAppendFailed(int tag, Failure failure) {}
      };

  private final LeaderContext context;
  private final RangeLeaderStateMachine range;

  /** Has the open transactions of {@code table}, ordered by first offset. */
  private Map<Long, OpenTransaction> openByProducer = new LinkedHashMap<>();

  private final Map<Long, WaitQueue> waitingByProducer = new LinkedHashMap<>();
  private TransactionTable table = new TransactionTable();
  private int expiryCheckSeconds = -1;
  private boolean hasExpiredEntry;

  RangeParticipant(LeaderContext context, RangeLeaderStateMachine range) {
    this.context = context;
    this.range = range;
  }

  RangeLeaderStateMachine getRange() {
    return range;
  }

  TransactionTable getTable() {
    return table;
  }

  Collection<OpenTransaction> getOpenTransactions() {
    return openByProducer.values();
  }

  /** Returns whether the range has a transaction to end or an append that waits. */
  boolean isActive() {
    return range.getPhase() != RangeLeaderStateMachine.Phase.ENDED
        && !(openByProducer.isEmpty() && waitingByProducer.isEmpty());
  }

  /** Continues from the sealed end, which lacks the batches and markers that did not commit. */
  void restoreTable(RangeTransactions snapshot) {
    table = new TransactionTable(snapshot, context.getSeconds());
    expiryCheckSeconds = -1;
    Map<Long, OpenTransaction> previous = openByProducer;
    openByProducer = new LinkedHashMap<>();
    for (Transaction transaction : table.listOpenTransactions()) {
      OpenTransaction known = previous.get(transaction.getProducerId());
      if (known != null && known.getTransaction().getNumber() == transaction.getNumber()) {
        known.setTransaction(transaction);
        openByProducer.put(transaction.getProducerId(), known);
      } else {
        trackTransaction(transaction).scheduleRead();
      }
    }
  }

  /** As {@link ActiveSegment#tryAppend}. */
  boolean tryAppend(
      ActiveSegment segment,
      BatchView batch,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    long producerId = batch.getProducerId();
    Transaction latest = table.findTransaction(producerId);
    long number = TransactionValidator.findNumber(batch, options.transactionMode());
    boolean followsWaitingBatch =
        waitingByProducer.containsKey(producerId)
            && number >= 0
            && (latest == null || number >= latest.getNumber());
    if (!followsWaitingBatch && !awaitsMarker(batch, options)) {
      return tryAppendInOrder(segment, batch, options, listener, tag);
    }
    waitingByProducer
        .computeIfAbsent(producerId, _ -> new WaitQueue(context))
        .addAppend(batch, options, listener, tag);
    context.table().getParticipants().addParticipant(this);
    OpenTransaction open = openByProducer.get(producerId);
    if (open != null) {
      open.scheduleRead();
    }
    return true;
  }

  /** Ignores a transaction that is not open in the range, and the commit of an uncertain number. */
  void applyOutcome(TransactionKey key, TransactionOutcome outcome) {
    OpenTransaction open = openByProducer.get(key.getProducerId());
    if (open != null
        && open.getTransaction().getNumber() == key.getNumber()
        && !(open.getTransaction().isNumberMinimum()
            && outcome == TransactionOutcome.TRANSACTION_COMMITTED)) {
      open.applyOutcome(outcome);
    }
  }

  /** Appends the markers and batches that have waited for a segment. */
  void continueAll() {
    List.copyOf(openByProducer.keySet()).forEach(this::continueProducer);
    List.copyOf(waitingByProducer.keySet()).forEach(this::continueProducer);
  }

  void runPeriodicWork() {
    List.copyOf(openByProducer.values()).forEach(OpenTransaction::readOutcomeIfDue);
    for (WaitQueue queue : List.copyOf(waitingByProducer.values())) {
      if (queue.isExpired(/* awaitsShard= */ false)) {
        queue.failAll(
            Failures.create(
                ErrorCode.RANGE_UNAVAILABLE,
                "the producer's previous transaction has no marker yet in rangeId="
                    + range.getRangeId()));
      }
    }
    waitingByProducer.values().removeIf(WaitQueue::isEmpty);
    continueAll();
  }

  void failWaitingAppends(Failure failure) {
    List<WaitQueue> queues = List.copyOf(waitingByProducer.values());
    waitingByProducer.clear();
    queues.forEach(queue -> queue.failAll(failure));
  }

  /** See {@link LeaderRange#resolveTransactions}. */
  void resolveTransactions(Runnable callback) {
    long endOffset = table.getEndOffset();
    if (range.getLastStableOffset() == range.getCommitOffset()) {
      callback.run();
      return;
    }
    var wait =
        new StableOffsetWait(
            range, context.peers().getEventLoop(), RESOLVE_TIMEOUT_NANOS, callback);
    FanOut.<OpenTransaction, Boolean>collectValues(
        openByProducer.values().stream().limit(MAX_RESOLVED_COUNT).toList(),
        (open, done) -> open.readOutcome(() -> done.accept(true)),
        _ ->
            wait.awaitOffset(
                openByProducer.values().stream()
                    .filter(open -> !open.isDecided())
                    .mapToLong(open -> open.getTransaction().getFirstOffset())
                    .reduce(endOffset, Math::min)));
  }

  private boolean awaitsMarker(BatchView batch, AppendOptions options) {
    Transaction latest = table.findTransaction(batch.getProducerId());
    return latest != null
        && latest.isOpen()
        && TransactionValidator.findNumber(batch, options.transactionMode()) > latest.getNumber();
  }

  /** Takes a batch that awaits no marker and no other batch. */
  private boolean tryAppendInOrder(
      ActiveSegment segment,
      BatchView batch,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    long producerId = batch.getProducerId();
    Transaction latest = table.findTransaction(producerId);
    Transaction open = latest != null && latest.isOpen() ? latest : null;
    Failure refusal = TransactionValidator.validateBatch(batch, options.transactionMode(), latest);
    if (refusal == null && !batch.isTransactional()) {
      return segment.tryAppendRecords(batch, options, listener, tag);
    }
    if (refusal == null && !batch.isControl()) {
      refusal =
          TransactionValidator.validateSequence(
              batch, options.transactionMode(), open, segment.getProducers());
    }
    if (refusal == null && latest == null && table.isFull()) {
      if (checkExpiredEntries()) {
        return false;
      }
      refusal =
          Failures.createOverloaded(
              "the range remembers %d transactional producers, which is its limit; one expires %d s after its last transaction"
                  .formatted(
                      TransactionTable.MAX_ENTRY_COUNT, Range.MIN_PRODUCER_RETENTION_SECONDS),
              FULL_TABLE_RETRY_DELAY_MILLIS);
    }
    if (refusal != null) {
      listener.onAppendFailed(tag, refusal);
      return true;
    }
    if (open != null && batch.isControl()) {
      segment.answerRetry(batch, open.getFirstOffset(), listener, tag);
      return true;
    }
    if (open == null && table.getAborts().size() >= TransactionTable.MAX_SEGMENT_ABORT_COUNT) {
      return false;
    }
    segment.getProducers().setTransactions(table);
    // A batch after a gap would let a transaction commit without the missing records.
    boolean isTaken =
        batch.isControl()
            ? segment.tryAppendControl(batch, listener, tag)
            : segment.tryAppendRecords(
                batch,
                options.withOrder(options.order(), AppendOptions.GapPolicy.REFUSE),
                listener,
                tag);
    Transaction opened = table.findTransaction(producerId);
    if (opened != null && opened.isOpen() && !openByProducer.containsKey(producerId)) {
      var _ = trackTransaction(opened);
    }
    return isTaken;
  }

  /** Only a seal removes entries, because every replica must derive the same table. */
  private boolean checkExpiredEntries() {
    if (expiryCheckSeconds != context.getSeconds()) {
      expiryCheckSeconds = context.getSeconds();
      hasExpiredEntry = table.hasExpiredEntry(expiryCheckSeconds);
    }
    return hasExpiredEntry;
  }

  private OpenTransaction trackTransaction(Transaction transaction) {
    long producerId = transaction.getProducerId();
    var open =
        new OpenTransaction(
            context, range.getRangeId(), transaction, () -> continueProducer(producerId));
    openByProducer.put(producerId, open);
    context.table().getParticipants().addParticipant(this);
    return open;
  }

  /** Appends the producer's marker if its outcome is known, and then its waiting batches. */
  private void continueProducer(long producerId) {
    OpenTransaction open = openByProducer.get(producerId);
    WaitQueue queue = waitingByProducer.get(producerId);
    if (queue == null && (open == null || !open.isDecided())) {
      return;
    }
    if (range.getPhase() != RangeLeaderStateMachine.Phase.WRITING) {
      if (open == null || open.isDecided()) {
        range.openSegmentIfIdle();
      }
      return;
    }
    ActiveSegment segment = requireNonNull(range.getSegment());
    if (open != null && open.isDecided()) {
      if (!segment.tryAppendControl(createMarker(open), MARKER_LISTENER, 0)) {
        range.startRoll();
        return;
      }
      openByProducer.remove(producerId);
    }
    if (queue != null) {
      transferAppends(segment, queue);
      if (queue.isEmpty()) {
        waitingByProducer.remove(producerId, queue);
      }
    }
  }

  private void transferAppends(ActiveSegment segment, WaitQueue queue) {
    WaitQueue.Target target =
        (batch, options, listener, tag) -> {
          if (awaitsMarker(batch, options)) {
            return false;
          }
          boolean isTaken = tryAppendInOrder(segment, batch, options, listener, tag);
          if (!isTaken) {
            // The next segment continues this queue, so it must not open before the append is back.
            context.peers().getEventLoop().execute(() -> rollSegment(segment));
          }
          return isTaken;
        };
    boolean isTaken = true;
    while (isTaken
        && range.getPhase() == RangeLeaderStateMachine.Phase.WRITING
        && queue.hasAppends()) {
      isTaken = queue.transferAppend(target);
    }
  }

  private void rollSegment(ActiveSegment segment) {
    if (range.getPhase() == RangeLeaderStateMachine.Phase.WRITING
        && segment.equals(range.getSegment())) {
      range.startRoll();
    }
  }

  private BatchView createMarker(OpenTransaction open) {
    Transaction transaction = open.getTransaction();
    ControlRecord.Type type =
        open.getOutcome() == TransactionOutcome.TRANSACTION_COMMITTED
            ? ControlRecord.Type.COMMIT
            : ControlRecord.Type.ABORT;
    return new ControlRecord(type, transaction.getNumber())
        .createBatch(
            transaction.getProducerId(),
            transaction.getProducerEpoch(),
            context.getLoop().environment().clock().getEpochMillis());
  }
}
