package io.seglog.replication.leader;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.RangeProducer;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.Transaction;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Learns the outcome of one transaction for all ranges of a data loop in which it has no marker.
 * Its reads and hints do not depend on the number of those ranges.
 */
final class OutcomeWatch {
  private static final int FIRST_DELAY_TICKS = Ticker.TICKS_PER_SECOND;
  private static final int MAX_DELAY_TICKS = 10 * Ticker.TICKS_PER_SECOND;

  /** A producer's next batch normally precedes the coordinator's notice by less than this. */
  private static final long NOTICE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LeaderContext context;
  private final ParticipantService service;
  private final TransactionKey key;
  private final Set<RangeParticipant> participants = new LinkedHashSet<>(2);

  /**
   * The ranges that this loop has stopped leading. Until their segments are sealed, which the loop
   * does not learn, nobody else can list the transaction.
   */
  private final Map<RangeId, RangeProducer> formerRanges = new LinkedHashMap<>(0);

  /** The transaction in the range that opened it first, which may have left this watch. */
  private Transaction oldest;

  private TransactionOutcome outcome = TransactionOutcome.TRANSACTION_OPEN;

  /** The callers that need a read that starts after the running one. */
  private List<Runnable> nextReadCallbacks = new ArrayList<>(0);

  private int delayTicks = FIRST_DELAY_TICKS;
  private long dueTick;
  private boolean isReading;
  private boolean isReadScheduled;

  OutcomeWatch(
      LeaderContext context, ParticipantService service, TransactionKey key, Transaction first) {
    this.context = context;
    this.service = service;
    this.key = key;
    oldest = first;
    dueTick = context.getTick() + delayTicks;
  }

  TransactionKey getKey() {
    return key;
  }

  int getParticipantCount() {
    return participants.size();
  }

  /** The first participant asks the coordinator for a notice of the outcome. */
  void addParticipant(RangeParticipant participant, Transaction transaction) {
    participants.add(participant);
    formerRanges.remove(participant.getRange().getRangeId());
    recordAge(transaction);
    if (participants.size() == 1) {
      requestNotice();
    }
  }

  void removeParticipant(RangeParticipant participant) {
    participants.remove(participant);
  }

  /** Keeps {@code entry} for listings while the transaction is open. */
  void addFormerRange(RangeProducer.Builder entry) {
    if (outcome == TransactionOutcome.TRANSACTION_OPEN) {
      formerRanges.put(RangeId.fromKey(entry.getRange()), entry.setMayBeOutdated(true).build());
    }
  }

  Stream<RangeProducer> streamFormerRanges() {
    return formerRanges.values().stream()
        .map(entry ->
            entry.toBuilder()
                .setOpenTransaction(
                    entry.getOpenTransaction().toBuilder().setAgeMillis(getAgeMillis()))
                .build());
  }

  int getFormerRangeCount() {
    return formerRanges.size();
  }

  boolean hasRanges() {
    return !participants.isEmpty() || !formerRanges.isEmpty();
  }

  void recordAge(Transaction transaction) {
    if (transaction.getAgeMillis(context.getSeconds()) > getAgeMillis()) {
      oldest = transaction;
    }
  }

  long getAgeMillis() {
    return oldest.getAgeMillis(context.getSeconds());
  }

  TransactionOutcome getOutcome() {
    return outcome;
  }

  boolean isDecided() {
    return outcome == TransactionOutcome.TRANSACTION_COMMITTED
        || outcome == TransactionOutcome.TRANSACTION_ABORTED;
  }

  void applyOutcome(TransactionOutcome newOutcome) {
    if (!isDecided()) {
      outcome = newOutcome;
      if (outcome != TransactionOutcome.TRANSACTION_OPEN) {
        formerRanges.clear();
      }
      if (isDecided()) {
        List.copyOf(participants)
            .forEach(participant -> participant.handleDecision(key.getProducerId()));
      }
    }
  }

  void readOutcomeIfDue() {
    if (context.getTick() >= dueTick && !isReading && !isDecided()) {
      delayTicks = Math.min(2 * delayTicks, MAX_DELAY_TICKS);
      dueTick = context.getTick() + delayTicks;
      requestNotice();
      readOutcome(() -> {});
    }
  }

  /** Reads an outcome that is expected to exist, unless its notice arrives in a moment. */
  void scheduleRead() {
    delayTicks = FIRST_DELAY_TICKS / 4;
    dueTick = Math.min(dueTick, context.getTick() + delayTicks);
    if (!isReadScheduled) {
      isReadScheduled = true;
      context
          .peers()
          .getEventLoop()
          .schedule(NOTICE_DELAY_NANOS, () -> readOutcome(() -> isReadScheduled = false));
    }
  }

  /** Runs {@code callback} once the outcome is known, or after a read that starts from now on. */
  void readOutcome(Runnable callback) {
    if (isDecided()) {
      callback.run();
      return;
    }
    nextReadCallbacks.add(callback);
    if (!isReading) {
      startRead();
    }
  }

  private void startRead() {
    List<Runnable> callbacks = nextReadCallbacks;
    nextReadCallbacks = new ArrayList<>(0);
    isReading = true;
    service.readOutcome(
        key,
        getAgeMillis(),
        result -> {
          if (result.isSuccess()) {
            applyOutcome(result.getValue());
          }
          isReading = false;
          if (isDecided()) {
            callbacks.addAll(nextReadCallbacks);
            nextReadCallbacks.clear();
          } else if (!nextReadCallbacks.isEmpty()) {
            startRead();
          }
          callbacks.forEach(Runnable::run);
        });
  }

  private void requestNotice() {
    service
        .getResolver()
        .registerParticipant(TransactionParticipant.newBuilder().setTransaction(key).build());
  }
}
