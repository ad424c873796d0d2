package io.seglog.replication.leader;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.metadata.state.Range;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TransactionNumbers;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.RangeTransactions;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.record.ControlRecord;
import io.seglog.replication.AppendListener;
import io.seglog.replication.AppendOptions;
import io.seglog.replication.LeaderRange;
import io.seglog.replication.TransactionMode;
import io.seglog.replication.producer.ProducerListings;
import io.seglog.replication.producer.Transaction;
import io.seglog.replication.producer.TransactionTable;
import io.seglog.runtime.loop.FanOut;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one led range. It admits their batches, and ends each with a marker. A batch
 * that opens a transaction waits for a read of the register, and for the previous marker.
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
  private final ParticipantService service;

  /** Has the open transactions of {@code table}, ordered by first offset. */
  private Map<Long, OpenTransaction> openByProducer = new LinkedHashMap<>();

  /** By the producer id that the client sends, which in version 1 may be below the stored one. */
  private final NavigableMap<Long, WaitQueue> waitingByProducer = new TreeMap<>();

  private final BegunNumbers begunNumbers;
  private TransactionTable table = new TransactionTable();
  private int expiryCheckSeconds = -1;
  private boolean hasExpiredEntry;

  /** Spares the periodic work a pass over transactions that only await their outcomes. */
  private boolean mayHaveDecidedTransaction;

  RangeParticipant(LeaderContext context, RangeLeaderStateMachine range) {
    this.context = context;
    this.range = range;
    service = context.table().getParticipants();
    begunNumbers = new BegunNumbers(service::readBegunNumber);
  }

  RangeLeaderStateMachine getRange() {
    return range;
  }

  TransactionTable getTable() {
    return table;
  }

  RangeProducer.Builder describeTransaction(OpenTransaction open) {
    return ProducerListings.describeTransaction(open.getTransaction(), context.getSeconds())
        .setRange(range.getRangeId().toKey())
        .setTopicName(range.getTopicName())
        .setMayBeOutdated(!isActive());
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
    // Another broker may have led the range, and answered an AddPartitionsToTxn.
    begunNumbers.removeAllEntries();
    Map<Long, OpenTransaction> previous = openByProducer;
    openByProducer = new LinkedHashMap<>();
    for (Transaction transaction : table.listOpenTransactions()) {
      OpenTransaction known = previous.get(transaction.getProducerId());
      if (known != null && known.getTransaction().getNumber() == transaction.getNumber()) {
        previous.remove(transaction.getProducerId());
        known.setTransaction(transaction);
        openByProducer.put(transaction.getProducerId(), known);
      } else {
        trackTransaction(transaction).getWatch().scheduleRead();
      }
    }
    previous.values().forEach(open -> service.removeFromWatch(open.getWatch(), this));
  }

  /** Leaves only a listing entry for each transaction of a range that this loop no longer leads. */
  void removeAllTransactions() {
    for (OpenTransaction open : openByProducer.values()) {
      open.getWatch().addFormerRange(describeTransaction(open));
      service.removeFromWatch(open.getWatch(), this);
    }
    openByProducer.clear();
  }

  /** As {@link ActiveSegment#tryAppend}. */
  boolean tryAppend(
      ActiveSegment segment,
      BatchView batch,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    long producerId = batch.getProducerId();
    if (options.transactionMode() == TransactionMode.NONE || !batch.isTransactional()) {
      return tryAppendNumbered(segment, batch, batch, options, listener, tag);
    }
    WaitQueue queue = waitingByProducer.get(producerId);
    if (queue == null && isReady(batch, options)) {
      return tryAppendInOrder(segment, batch, options, listener, tag);
    }
    if (queue != null) {
      queue.addAppend(batch, options, listener, tag);
      return true;
    }
    Failure refusal = service.checkReadLimit();
    if (refusal != null) {
      listener.onAppendFailed(tag, refusal);
      return true;
    }
    queue = new WaitQueue(context);
    queue.addAppend(batch, options, listener, tag);
    if (queue.hasAppends()) {
      waitingByProducer.put(producerId, queue);
      service.addParticipant(this);
      requestReads(batch, options);
    }
    return true;
  }

  void raiseBegunNumber(TransactionKey key, short producerEpoch) {
    begunNumbers.raiseNumber(key, producerEpoch);
  }

  /** Appends the markers and batches that have waited for a segment. */
  void continueAll() {
    List.copyOf(openByProducer.keySet()).forEach(this::continueProducer);
    List.copyOf(waitingByProducer.keySet()).forEach(this::continueProducer);
    mayHaveDecidedTransaction =
        openByProducer.values().stream().anyMatch(OpenTransaction::isDecided);
  }

  void runPeriodicWork() {
    if (waitingByProducer.isEmpty() && !mayHaveDecidedTransaction) {
      return;
    }
    new TreeMap<>(waitingByProducer)
        .forEach((producerId, queue) -> {
          if (queue.isExpired(/* awaitsShard= */ false)) {
            begunNumbers.removeEntry(producerId);
            queue.failAll(
                Failures.create(
                    ErrorCode.RANGE_UNAVAILABLE,
                    "rangeId=%s still awaits the register of the transactional id"
                        .formatted(range.getRangeId())));
          }
        });
    waitingByProducer.values().removeIf(WaitQueue::isEmpty);
    continueAll();
  }

  void failWaitingAppends(Failure failure) {
    List<WaitQueue> queues = List.copyOf(waitingByProducer.values());
    waitingByProducer.clear();
    begunNumbers.removeAllEntries();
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
        (open, done) -> open.getWatch().readOutcome(() -> done.accept(true)),
        _ ->
            wait.awaitOffset(
                openByProducer.values().stream()
                    .filter(open -> !open.isDecided())
                    .mapToLong(open -> open.getTransaction().getFirstOffset())
                    .reduce(endOffset, Math::min)));
  }

  /** See {@link LeaderRange#abortTransaction}. */
  void abortTransaction(TransactionKey key, Consumer<Result<TransactionOutcome>> callback) {
    service.getResolver().resolveOutcome(key, /* ageMillis= */ Long.MAX_VALUE, callback);
  }

  /** Returns whether {@code batch} awaits neither a read of the register nor a marker. */
  private boolean isReady(BatchView batch, AppendOptions options) {
    if (isNumberKnown(batch, options)) {
      return true;
    }
    Result<BegunNumber> begun = begunNumbers.findNumber(describeSender(batch, options));
    return begun != null && findEarlierTransaction(batch, begun) == null;
  }

  /** Starts the read that {@code batch} awaits, which must not be ready. */
  private void requestReads(BatchView batch, AppendOptions options) {
    BatchSender sender = describeSender(batch, options);
    Result<BegunNumber> begun = begunNumbers.findNumber(sender);
    if (begun == null) {
      begunNumbers.readNumber(sender, () -> continueProducer(sender.producerId()));
    } else {
      requireNonNull(findEarlierTransaction(batch, begun)).getWatch().scheduleRead();
    }
  }

  /** Returns whether a version 2 batch names a transaction that the range has opened or passed. */
  private boolean isNumberKnown(BatchView batch, AppendOptions options) {
    Transaction latest = table.findTransaction(batch.getProducerId());
    return options.transactionMode() == TransactionMode.VERSION_2
        && latest != null
        && latest.getNumber()
            >= TransactionNumbers.computeNumber(batch.getProducerId(), batch.getProducerEpoch());
  }

  /** Returns the open transaction whose marker must precede {@code batch}, or null. */
  private @Nullable OpenTransaction findEarlierTransaction(
      BatchView batch, Result<BegunNumber> begun) {
    if (begun.isFailure()) {
      return null;
    }
    long number = begun.getValue().number();
    OpenTransaction open = findOpenTransaction(batch, number);
    return open != null && open.getTransaction().getNumber() < number ? open : null;
  }

  /** Looks up the producer id under which {@code batch} is stored if it has {@code number}. */
  private @Nullable OpenTransaction findOpenTransaction(BatchView batch, long number) {
    return openByProducer.get(computeStoredId(batch, number));
  }

  private static long computeStoredId(BatchView batch, long number) {
    return TransactionNumbers.computeProducerId(
        TransactionNumbers.getHash(batch.getProducerId()), number);
  }

  private BatchSender describeSender(BatchView batch, AppendOptions options) {
    return new BatchSender(
        batch.getProducerId(),
        batch.getProducerEpoch(),
        options.transactionMode() == TransactionMode.VERSION_2,
        range.getTopicName(),
        range.getRangeId().index(),
        Math.max(
            options.minTransactionNumber(),
            begunNumbers.getAddedNumber(batch.getProducerId(), batch.getProducerEpoch())));
  }

  /** Takes a transactional batch that is ready, and awaits no other batch. */
  private boolean tryAppendInOrder(
      ActiveSegment segment,
      BatchView batch,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    if (isNumberKnown(batch, options)) {
      return tryAppendNumbered(segment, batch, batch, options, listener, tag);
    }
    long producerId = batch.getProducerId();
    Result<BegunNumber> begun =
        requireNonNull(begunNumbers.findNumber(describeSender(batch, options)));
    if (begun.isFailure()) {
      begunNumbers.removeEntry(producerId);
      listener.onAppendFailed(tag, begun.getFailure());
      return true;
    }
    if (options.transactionMode() == TransactionMode.VERSION_2) {
      begunNumbers.removeEntry(producerId);
      return tryAppendNumbered(segment, batch, batch, options, listener, tag);
    }
    long number = begun.getValue().number();
    boolean isTaken = tryAppendVersion1(segment, batch, begun.getValue(), options, listener, tag);
    OpenTransaction open = findOpenTransaction(batch, number);
    if (open != null && open.getTransaction().getNumber() == number) {
      open.setSentProducerId(producerId);
    } else {
      // The range gets no notice of the end of a transaction that has not written it.
      begunNumbers.removeEndedEntry(producerId, number);
    }
    return isTaken;
  }

  private boolean tryAppendVersion1(
      ActiveSegment segment,
      BatchView batch,
      BegunNumber begun,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    boolean mayLackSequence =
        range.getTopicFirstEpoch() > 0
            && table.findTransaction(computeStoredId(batch, begun.number())) == null;
    Failure refusal =
        TransactionValidator.validateOrigin(
            batch, options.minTransactionNumber(), begun, mayLackSequence);
    if (refusal != null) {
      listener.onAppendFailed(tag, refusal);
      return true;
    }
    try (var numbered =
        NumberedBatch.copyBatch(
            batch,
            begun.number(),
            segment.getProducers(),
            context.getLoop().environment().allocator())) {
      return tryAppendNumbered(
          segment, numbered.stored(), numbered.sequenceHeader(), options, listener, tag);
    }
  }

  /** See {@link NumberedBatch} for {@code sequenceHeader}. */
  private boolean tryAppendNumbered(
      ActiveSegment segment,
      BatchView batch,
      BatchView sequenceHeader,
      AppendOptions options,
      AppendListener listener,
      int tag) {
    long producerId = batch.getProducerId();
    Transaction latest = table.findTransaction(producerId);
    Transaction open = latest != null && latest.isOpen() ? latest : null;
    Failure refusal = TransactionValidator.validateBatch(batch, options.transactionMode(), latest);
    if (refusal == null && !batch.isTransactional()) {
      return segment.tryAppendRecords(batch, sequenceHeader, options, listener, tag);
    }
    // Only plain batches of another client, or long ended transactions, can have left a sequence.
    boolean restartsSequence =
        latest == null
            && batch.getBaseSequence() == 0
            && table.findTransaction(sequenceHeader.getProducerId()) == null
            && segment.getProducers().hasProducer(sequenceHeader.getProducerId());
    if (refusal == null && !restartsSequence) {
      refusal =
          TransactionValidator.validateSequence(
              sequenceHeader, options.transactionMode(), open, segment.getProducers());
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
    if (refusal == null && open == null) {
      refusal = service.checkOpenLimit();
    }
    if (refusal != null) {
      listener.onAppendFailed(tag, refusal);
      return true;
    }
    if (open == null && table.getAborts().size() >= TransactionTable.MAX_SEGMENT_ABORT_COUNT) {
      return false;
    }
    segment.getProducers().setTransactions(table);
    // A batch after a gap would let a transaction commit without the missing records.
    AppendOptions strict = options.withOrder(options.order(), AppendOptions.GapPolicy.REFUSE);
    if (restartsSequence) {
      long newestOffset = segment.getProducers().getNewestOffset(sequenceHeader.getProducerId());
      strict =
          strict
              .withRecordCheck(AppendOptions.RecordCheck.EVERY_BATCH)
              .withVerdict(newestOffset, /* isNewBatch= */ true);
    }
    boolean isTaken = segment.tryAppendRecords(batch, sequenceHeader, strict, listener, tag);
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
    var open = new OpenTransaction(transaction, service.addToWatch(transaction, this));
    openByProducer.put(transaction.getProducerId(), open);
    mayHaveDecidedTransaction |= open.isDecided();
    service.addParticipant(this);
    return open;
  }

  void handleDecision(long producerId) {
    mayHaveDecidedTransaction = true;
    continueProducer(producerId);
    // A version 1 producer keeps its producer id after its numbers have passed to the next one.
    Long sentId = waitingByProducer.lowerKey(producerId);
    if (sentId != null
        && TransactionNumbers.getHash(sentId) == TransactionNumbers.getHash(producerId)) {
      continueProducer(sentId);
    }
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
      service.removeFromWatch(open.getWatch(), this);
      begunNumbers.removeEndedEntry(open.getSentProducerId(), open.getTransaction().getNumber());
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
          if (!isReady(batch, options)) {
            requestReads(batch, options);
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
        open.getWatch().getOutcome() == TransactionOutcome.TRANSACTION_COMMITTED
            ? ControlRecord.Type.COMMIT
            : ControlRecord.Type.ABORT;
    return new ControlRecord(type, transaction.getNumber())
        .createBatch(
            transaction.getProducerId(),
            transaction.getProducerEpoch(),
            context.getLoop().environment().clock().getEpochMillis());
  }
}
