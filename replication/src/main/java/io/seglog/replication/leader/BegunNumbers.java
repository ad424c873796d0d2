package io.seglog.replication.leader;

import io.seglog.metadata.TransactionResolver.BatchSender;
import io.seglog.metadata.TransactionResolver.BegunNumber;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TransactionKey;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the register has said about each producer's transaction in a range, during one segment. An
 * entry lasts while the batch that has caused its read waits, and in version 1 while the
 * transaction is open in the range and no later one has added that.
 */
final class BegunNumbers {
  /** Reads the transaction that may write the range. {@code callback} never runs inline. */
  interface RegisterReader {
    void readNumber(BatchSender sender, Consumer<Result<BegunNumber>> callback);
  }

  private static final class Entry {
    final short epoch;
    final boolean isVersion2;

    /** The highest number that has added the range since the read started. */
    long addedNumber;

    @Nullable Result<BegunNumber> result;

    Entry(BatchSender sender) {
      epoch = sender.epoch();
      isVersion2 = sender.isVersion2();
    }

    boolean isOutdated() {
      return result != null && result.isSuccess() && result.getValue().number() < addedNumber;
    }
  }

  private final RegisterReader reader;
  private Map<Long, Entry> entriesByProducer = new HashMap<>(0);

  BegunNumbers(RegisterReader reader) {
    this.reader = reader;
  }

  /** Returns the transaction of {@code sender}, why it has none, or null if that needs a read. */
  @Nullable Result<BegunNumber> findNumber(BatchSender sender) {
    Entry entry = findEntry(sender);
    return entry == null ? null : entry.result;
  }

  /** Reads the register unless a read is running. {@code callback} follows only a final answer. */
  void readNumber(BatchSender sender, Runnable callback) {
    if (findEntry(sender) != null) {
      return;
    }
    var entry = new Entry(sender);
    entriesByProducer.put(sender.producerId(), entry);
    reader.readNumber(
        sender,
        result -> {
          if (result.isFailure() && Failures.isRetryable(result.getFailure())) {
            entriesByProducer.remove(sender.producerId(), entry);
          } else {
            entry.result = result;
            callback.run();
          }
        });
  }

  /** Outdates an entry with a lower number. This sets no number, because it may be a late call. */
  void raiseNumber(TransactionKey transaction, short epoch) {
    Entry entry = entriesByProducer.get(transaction.getProducerId());
    if (entry != null && entry.epoch == epoch) {
      entry.addedNumber = Math.max(entry.addedNumber, transaction.getNumber());
    }
  }

  /** Returns the highest number that has added the range since the last read started, or 0. */
  long getAddedNumber(long producerId, short epoch) {
    Entry entry = entriesByProducer.get(producerId);
    return entry != null && entry.epoch == epoch ? entry.addedNumber : 0;
  }

  /** Removes the entry of {@code producerId} if it has the transaction with {@code number}. */
  void removeEndedEntry(long producerId, long number) {
    Entry entry = entriesByProducer.get(producerId);
    if (entry != null
        && entry.result != null
        && entry.result.isSuccess()
        && entry.result.getValue().number() == number) {
      removeEntry(producerId);
    }
  }

  void removeEntry(long producerId) {
    entriesByProducer.remove(producerId);
  }

  void removeAllEntries() {
    entriesByProducer = new HashMap<>(0);
  }

  private @Nullable Entry findEntry(BatchSender sender) {
    Entry entry = entriesByProducer.get(sender.producerId());
    return entry != null
            && entry.epoch == sender.epoch()
            && entry.isVersion2 == sender.isVersion2()
            && !entry.isOutdated()
        ? entry
        : null;
  }
}
