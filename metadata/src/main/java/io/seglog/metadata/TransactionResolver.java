package io.seglog.metadata;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.protocol.message.TransactionOutcome;
import io.seglog.protocol.message.TransactionParticipant;
import java.util.function.Consumer;

/** How a participant learns the outcomes of its open transactions. Confined to one event loop. */
public interface TransactionResolver {
  /**
   * The identity with which a producer has sent a batch, and the range of that batch.
   *
   * @param minNumber a number that the range knows to have begun, or 0
   */
  record BatchSender(
      long producerId,
      short epoch,
      boolean isVersion2,
      String topicName,
      int rangeIndex,
      long minNumber) {}

  /**
   * An open transaction.
   *
   * @param abortEndNumber the number after the last aborted one of its id, or 0
   */
  record BegunNumber(long number, long abortEndNumber) {}

  /**
   * Asks the coordinator to send the outcome to this loop. It is a hint: it may be lost, may be
   * repeated, and nothing waits for it.
   */
  void registerParticipant(TransactionParticipant participant);

  /**
   * Reads the outcome from the transactional id's register, linearizably. If the transaction is
   * open and {@code ageMillis} exceeds its timeout, this fences the producer and reports the abort.
   * A number that has not been issued yet is reported as aborted.
   *
   * <p>{@code callback} runs exactly once, never inline, and within a few seconds. Every failure is
   * temporary.
   *
   * @param ageMillis the time since the participant opened the transaction, or a lower bound
   */
  void resolveOutcome(
      TransactionKey transaction, long ageMillis, Consumer<Result<TransactionOutcome>> callback);

  /**
   * Reads, linearizably, the open transaction that {@code sender} may write in its range. It fails
   * for good if the producer is fenced, or that transaction has ended or has not added the range.
   * {@code callback} runs as for {@link #resolveOutcome}.
   */
  void readBegunNumber(BatchSender sender, Consumer<Result<BegunNumber>> callback);
}
