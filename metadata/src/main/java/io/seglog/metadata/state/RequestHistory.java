package io.seglog.metadata.state;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.shard.HistoryRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of past requests, in bounded memory. Eviction follows the issue time, which is equal
 * in every attempt of a request, and raises a horizon. A request is therefore new if it is absent
 * and above the horizon, whatever the clocks show.
 */
final class RequestHistory {
  static final ErrorCode SUCCESS = ErrorCode.ERROR_CODE_UNSPECIFIED;

  /** Entries that are kept regardless of age, so that a quiet shard tolerates any clock skew. */
  static final int MIN_ENTRY_COUNT = 1024;

  private static final int MAX_ENTRY_COUNT = 65_536;
  private static final long MAX_AGE_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private record Entry(long issuedAtMillis, long key, ErrorCode code) {}

  private static final Comparator<Entry> EVICTION_ORDER =
      Comparator.comparingLong(Entry::issuedAtMillis).thenComparingLong(Entry::key);

  private final LongObjectMap<Entry> entriesByKey = new LongObjectHashMap<>();
  private final PriorityQueue<Entry> evictionQueue = new PriorityQueue<>(EVICTION_ORDER);

  /** Every evicted entry was issued before this time. */
  private long horizonMillis;

  RequestHistory(HistoryRecord record) {
    horizonMillis = record.getHorizonMillis();
    for (int index = 0; index < record.getKeysCount(); index++) {
      addEntry(
          new Entry(
              record.getIssueTimesMillis(index), record.getKeys(index), record.getCodes(index)));
    }
  }

  static long computeKey(TopicId topicId, long requestId) {
    return Hashes.mixBits(
        Hashes.mixBits(Hashes.mixBits(topicId.high()) + topicId.low()) + requestId);
  }

  /** Returns the recorded outcome, which is {@link #SUCCESS} or the code of a refusal. */
  @Nullable ErrorCode findOutcome(long key) {
    Entry entry = entriesByKey.get(key);
    return entry == null ? null : entry.code();
  }

  /**
   * Returns a failure if an absent request with this issue time may have been evicted. A history
   * that is half full also refuses issue times in the future, because evicting one would raise the
   * horizon above the requests of every other client.
   */
  @Nullable Failure checkIssueTime(long issuedAtMillis, CommandContext context) {
    long maxMillis =
        evictionQueue.size() < getMaxEntryCount(context) / 2
            ? Long.MAX_VALUE
            : context.timeMillis() + MAX_AGE_MILLIS;
    return issuedAtMillis >= horizonMillis && issuedAtMillis <= maxMillis
        ? null
        : Failures.create(
            ErrorCode.OUTCOME_UNKNOWN,
            "issued_at_millis=%d is outside [%d, %d], the span of the shard's request history; check the brokers' clocks"
                .formatted(issuedAtMillis, horizonMillis, maxMillis));
  }

  void recordOutcome(long key, long issuedAtMillis, ErrorCode code, CommandContext context) {
    if (!entriesByKey.containsKey(key)) {
      addEntry(new Entry(issuedAtMillis, key, code));
    }
    while (evictionQueue.size() > getMaxEntryCount(context)
        || (evictionQueue.size() > MIN_ENTRY_COUNT
            && evictionQueue.element().issuedAtMillis() < context.timeMillis() - MAX_AGE_MILLIS)) {
      Entry evicted = evictionQueue.remove();
      entriesByKey.remove(evicted.key());
      horizonMillis =
          Math.max(horizonMillis, Expiry.computeExpiryMillis(evicted.issuedAtMillis(), 1));
    }
  }

  /** Returns a task that sorts and encodes the current entries. */
  Supplier<HistoryRecord> captureRecord() {
    var entries = new ArrayList<>(evictionQueue);
    long capturedHorizonMillis = horizonMillis;
    return () -> createRecord(entries, capturedHorizonMillis);
  }

  private static HistoryRecord createRecord(List<Entry> entries, long horizonMillis) {
    var record = HistoryRecord.newBuilder().setHorizonMillis(horizonMillis);
    entries.stream()
        .sorted(EVICTION_ORDER)
        .forEach(entry ->
            record
                .addKeys(entry.key())
                .addIssueTimesMillis(entry.issuedAtMillis())
                .addCodes(entry.code()));
    return record.build();
  }

  private static int getMaxEntryCount(CommandContext context) {
    long limit = context.maxHistoryEntryCount();
    return limit == 0 ? MAX_ENTRY_COUNT : Math.clamp(limit, 4 * MIN_ENTRY_COUNT, MAX_ENTRY_COUNT);
  }

  private void addEntry(Entry entry) {
    entriesByKey.put(entry.key(), entry);
    evictionQueue.add(entry);
  }
}
