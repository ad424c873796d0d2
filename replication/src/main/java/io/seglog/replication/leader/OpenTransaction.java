package io.seglog.replication.leader;

import io.seglog.metadata.TransactionResolver;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import io.seglog.replication.peer.Ticker;
import io.seglog.replication.producer.Transaction;
import java.util.concurrent.TimeUnit;

/** Learns the outcome of one transaction that has no marker in a led range. */
final class OpenTransaction {
  private static final int FIRST_DELAY_TICKS = Ticker.TICKS_PER_SECOND;
  private static final int MAX_DELAY_TICKS = 10 * Ticker.TICKS_PER_SECOND;

  /** A producer's next batch normally precedes the coordinator's notice by less than this. */
  private static final long NOTICE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final LeaderContext context;
  private final TransactionResolver resolver;
  private final TransactionParticipant participant;
  private final Runnable decisionListener;
  private Transaction transaction;
  private TransactionOutcome outcome = TransactionOutcome.TRANSACTION_OPEN;
  private int delayTicks = FIRST_DELAY_TICKS;
  private long dueTick;
  private int runningReadCount;
  private boolean isReadScheduled;

  /** The key of its entry in {@link BegunNumbers}, which may be below the stored producer id. */
  private long sentProducerId;

  /** Asks the coordinator for a notice of the outcome. */
  OpenTransaction(
      LeaderContext context, RangeId rangeId, Transaction transaction, Runnable decisionListener) {
    this.context = context;
    this.transaction = transaction;
    this.decisionListener = decisionListener;
    resolver = context.table().getParticipants().getResolver();
    participant =
        TransactionParticipant.newBuilder()
            .setRange(rangeId.toKey())
            .setTransaction(
                TransactionKey.newBuilder()
                    .setProducerId(transaction.getProducerId())
                    .setNumber(transaction.getNumber()))
            .build();
    dueTick = context.getTick() + delayTicks;
    resolver.registerParticipant(participant);
  }

  Transaction getTransaction() {
    return transaction;
  }

  /** Continues with the same transaction in the table of a later segment. */
  void setTransaction(Transaction restored) {
    restored.inheritAge(transaction);
    transaction = restored;
  }

  long getSentProducerId() {
    return sentProducerId;
  }

  void setSentProducerId(long sentProducerId) {
    this.sentProducerId = sentProducerId;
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
      if (isDecided()) {
        decisionListener.run();
      }
    }
  }

  void readOutcomeIfDue() {
    if (context.getTick() >= dueTick && runningReadCount == 0 && !isDecided()) {
      delayTicks = Math.min(2 * delayTicks, MAX_DELAY_TICKS);
      dueTick = context.getTick() + delayTicks;
      resolver.registerParticipant(participant);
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

  /** Reads the register unless the outcome is known, and runs {@code callback} in either case. */
  void readOutcome(Runnable callback) {
    if (isDecided()) {
      callback.run();
      return;
    }
    runningReadCount++;
    resolver.resolveOutcome(
        participant.getTransaction(),
        transaction.getAgeMillis(context.getSeconds()),
        result -> {
          runningReadCount--;
          if (result.isSuccess()) {
            applyOutcome(result.getValue());
          }
          callback.run();
        });
  }
}
