package io.seglog.replication.leader;

import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TransactionKey;
import io.seglog.replication.peer.Ticker;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The last transaction to which each version 1 producer has added a range, during one segment. An
 * entry starts with a read of the register, and each later AddPartitionsToTxn raises it. That
 * request alone creates none, because it may be a late one. An eviction costs another read.
 */
final class BegunNumbers {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int UNUSED_NUMBER_TIMEOUT_TICKS = Ticker.TICKS_PER_SECOND;

  /** Reads the transaction that has added the range. {@code callback} never runs inline. */
  interface RegisterReader {
    void readNumber(long producerId, short epoch, Consumer<Result<Long>> callback);
  }

  private static final class Entry {
    final short epoch;
    long number;
    long updateTick;
    boolean isRead;
    @Nullable Failure refusal;

    Entry(short epoch) {
      this.epoch = epoch;
    }
  }

  private final RegisterReader reader;
  private final LongSupplier tickSupplier;
  private final SequencedMap<Long, Entry> entriesByProducer = new LinkedHashMap<>(0);

  BegunNumbers(RegisterReader reader, LongSupplier tickSupplier) {
    this.reader = reader;
    this.tickSupplier = tickSupplier;
  }

  /** Returns the number of {@code batch}, why it has none, or null if that needs a read. */
  @Nullable Result<Long> findNumber(BatchView batch) {
    Entry entry = findEntry(batch.getProducerId(), batch.getProducerEpoch());
    if (entry == null || !entry.isRead) {
      return null;
    }
    return entry.refusal == null ? Result.ofValue(entry.number) : Result.ofFailure(entry.refusal);
  }

  /** Reads the register unless a read is running. {@code callback} follows only a final answer. */
  void readNumber(BatchView batch, Runnable callback) {
    long producerId = batch.getProducerId();
    if (findEntry(producerId, batch.getProducerEpoch()) != null) {
      return;
    }
    var entry = new Entry(batch.getProducerEpoch());
    entriesByProducer.putLast(producerId, entry);
    if (entriesByProducer.size() > MAX_ENTRY_COUNT) {
      entriesByProducer.pollFirstEntry();
    }
    reader.readNumber(
        producerId,
        entry.epoch,
        result -> {
          if (result.isSuccess()) {
            entry.number = Math.max(entry.number, result.getValue());
          } else if (Failures.isRetryable(result.getFailure())) {
            entriesByProducer.remove(producerId, entry);
            return;
          } else {
            entry.refusal = result.getFailure();
          }
          entry.isRead = true;
          entry.updateTick = tickSupplier.getAsLong();
          callback.run();
        });
  }

  void raiseNumber(TransactionKey transaction, short epoch) {
    Entry entry = findEntry(transaction.getProducerId(), epoch);
    if (entry != null) {
      entry.number = Math.max(entry.number, transaction.getNumber());
      entry.updateTick = tickSupplier.getAsLong();
    }
  }

  /**
   * Removes the entry of {@code batch} if it is too old to open a transaction, and returns whether
   * it did. A range gets no notice of the end of a transaction that has not written it.
   */
  boolean removeExpiredEntry(BatchView batch) {
    Entry entry = findEntry(batch.getProducerId(), batch.getProducerEpoch());
    return entry != null
        && tickSupplier.getAsLong() - entry.updateTick > UNUSED_NUMBER_TIMEOUT_TICKS
        && entriesByProducer.remove(batch.getProducerId(), entry);
  }

  /** A refusal holds only for the batch that has caused the read, so it must end with that one. */
  void removeEntry(long producerId) {
    entriesByProducer.remove(producerId);
  }

  void removeAllEntries() {
    entriesByProducer.clear();
  }

  private @Nullable Entry findEntry(long producerId, short epoch) {
    Entry entry = entriesByProducer.get(producerId);
    return entry != null && entry.epoch == epoch ? entry : null;
  }
}
