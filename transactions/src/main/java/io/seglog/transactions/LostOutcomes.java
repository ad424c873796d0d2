package io.seglog.transactions;

import io.seglog.protocol.message.AbortInterval;
import io.seglog.protocol.message.NumberEvidence;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionalIdRecord;
import java.util.List;
import java.util.TreeMap;

/** Restores the outcomes that a register has lost with two of its acceptors. */
final class LostOutcomes {
  /** A number that is further ahead is of another id with the same hash. */
  private static final long MAX_LOST_COUNT = 1L << 30;

  /** Bounds the value. The outcomes of lower numbers become unknown. */
  private static final int MAX_RESTORED_COUNT = 1024;

  private LostOutcomes() {}

  /**
   * Returns {@code state} if no range knows more. Otherwise the producer is fenced, because the
   * register may also have lost a fence.
   */
  static IdState restoreOutcomes(IdState state, List<NumberEvidence> evidence) {
    long firstNumber = state.getCurrentNumber();
    var outcomesByNumber = new TreeMap<Long, TransactionOutcome>();
    for (NumberEvidence item : evidence) {
      if (item.getNumber() >= firstNumber && item.getNumber() - firstNumber < MAX_LOST_COUNT) {
        outcomesByNumber.merge(item.getNumber(), item.getOutcome(), LostOutcomes::selectOutcome);
      }
    }
    if (outcomesByNumber.isEmpty()) {
      return state;
    }
    // No range has the marker of the highest number if all have it open, so it may abort.
    long endNumber =
        outcomesByNumber.lastKey()
            + (outcomesByNumber.lastEntry().getValue() == TransactionOutcome.TRANSACTION_OPEN
                ? 0
                : 1);
    if (endNumber == firstNumber) {
      return state;
    }
    outcomesByNumber.values().removeIf(outcome -> !isDecided(outcome));
    while (outcomesByNumber.size() > MAX_RESTORED_COUNT) {
      outcomesByNumber.pollFirstEntry();
    }
    TransactionalIdRecord.Builder record = state.record().toBuilder();
    outcomesByNumber.forEach((number, outcome) -> {
      skipUnknownNumbers(record, number);
      if (outcome == TransactionOutcome.TRANSACTION_COMMITTED) {
        record.setCurrentNumber(number + 1);
      } else {
        IdState.abortCurrent(record);
      }
    });
    skipUnknownNumbers(record, endNumber);
    return state.withRecord(record).fenceProducer();
  }

  private static void skipUnknownNumbers(TransactionalIdRecord.Builder record, long endNumber) {
    long firstNumber = record.getCurrentNumber();
    if (firstNumber < endNumber) {
      record
          .addAborts(
              AbortInterval.newBuilder()
                  .setFirstNumber(firstNumber)
                  .setCount(endNumber - firstNumber)
                  .setIsUnknown(true))
          .setCurrentNumber(endNumber);
    }
  }

  /** A range can guess an abort after it has lost a marker, but never a commit. */
  private static TransactionOutcome selectOutcome(
      TransactionOutcome first, TransactionOutcome second) {
    return rankOutcome(first) >= rankOutcome(second) ? first : second;
  }

  private static int rankOutcome(TransactionOutcome outcome) {
    return switch (outcome) {
      case TRANSACTION_COMMITTED -> 3;
      case TRANSACTION_ABORTED -> 2;
      case TRANSACTION_UNKNOWN, UNRECOGNIZED -> 1;
      case TRANSACTION_OPEN -> 0;
    };
  }

  private static boolean isDecided(TransactionOutcome outcome) {
    return outcome == TransactionOutcome.TRANSACTION_COMMITTED
        || outcome == TransactionOutcome.TRANSACTION_ABORTED;
  }
}
