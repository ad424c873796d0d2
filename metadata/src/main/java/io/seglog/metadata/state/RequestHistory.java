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
 * and above the horizon. From command version 4, an issue time in the future is stored as the
 * shard's time, so that no client and no single clock can raise the horizon above other requests.
 */
final class RequestHistory {
  static final ErrorCode SUCCESS = ErrorCode.ERROR_CODE_UNSPECIFIED;

  /** Entries that are kept regardless of age, so that a quiet shard tolerates any clock skew. */
  static final int MIN_ENTRY_COUNT = 1024;

  private static final int MAX_ENTRY_COUNT = 65_536;
  private static final long MAX_AGE_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** How far a stored time may be ahead of the shard's time. */
  private static final long MAX_SKEW_MILLIS = TimeUnit.SECONDS.toMillis(5);

  private record Entry(long issuedAtMillis, long key, ErrorCode code) {}

  private static final Comparator<Entry> EVICTION_ORDER =
      Comparator.comparingLong(Entry::issuedAtMillis).thenComparingLong(Entry::key);

  private final LongObjectMap<Entry> entriesByKey = new LongObjectHashMap<>();
  private final PriorityQueue<Entry> evictionQueue = new PriorityQueue<>(EVICTION_ORDER);

  /** Every evicted entry was issued before this time. */
  private long horizonMillis;

  /** No entry has a later time. */
  private long maxIssuedAtMillis;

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
   * that is half full, or that evicts recent entries, also refuses issue times in the future: the
   * horizon would not cover such a request after its eviction.
   */
  @Nullable Failure checkIssueTime(long issuedAtMillis, CommandContext context) {
    removeFutureTimes(context);
    long maxMillis = Long.MAX_VALUE;
    if (context.hasTopicRules() && horizonMillis > context.timeMillis() - MAX_AGE_MILLIS) {
      maxMillis = context.timeMillis() + MAX_SKEW_MILLIS;
    } else if (evictionQueue.size() >= getMaxEntryCount(context) / 2) {
      maxMillis = context.timeMillis() + MAX_AGE_MILLIS;
    }
    return issuedAtMillis >= horizonMillis && issuedAtMillis <= maxMillis
        ? null
        : Failures.create(
            ErrorCode.OUTCOME_UNKNOWN,
            "issued_at_millis=%d is outside [%d, %d], the span of the shard's request history; check the clocks of the client and the brokers"
                .formatted(issuedAtMillis, horizonMillis, maxMillis));
  }

  void recordOutcome(long key, long issuedAtMillis, ErrorCode code, CommandContext context) {
    removeFutureTimes(context);
    if (!entriesByKey.containsKey(key)) {
      addEntry(new Entry(limitTime(issuedAtMillis, context), key, code));
    }
    long expiryMillis =
        (context.hasTopicRules() ? context.earliestMillis() : context.timeMillis())
            - MAX_AGE_MILLIS;
    while (evictionQueue.size() > getMaxEntryCount(context)
        || (evictionQueue.size() > MIN_ENTRY_COUNT
            && evictionQueue.element().issuedAtMillis() < expiryMillis)) {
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

  /** Repairs the times that an earlier command version, or a wrong upper bound, has admitted. */
  private void removeFutureTimes(CommandContext context) {
    // The horizon is one more than the time of an entry.
    if (isInFuture(horizonMillis - 1, context)) {
      horizonMillis = context.timeMillis() - MAX_AGE_MILLIS;
    }
    if (isInFuture(maxIssuedAtMillis, context)) {
      List<Entry> entries = List.copyOf(evictionQueue);
      evictionQueue.clear();
      maxIssuedAtMillis = 0;
      entries.forEach(entry ->
          addEntry(
              new Entry(limitTime(entry.issuedAtMillis(), context), entry.key(), entry.code())));
    }
  }

  private static long limitTime(long timeMillis, CommandContext context) {
    return isInFuture(timeMillis, context) ? context.timeMillis() : timeMillis;
  }

  private static boolean isInFuture(long timeMillis, CommandContext context) {
    return context.hasTopicRules() && timeMillis > context.timeMillis() + MAX_SKEW_MILLIS;
  }

  private void addEntry(Entry entry) {
    maxIssuedAtMillis = Math.max(maxIssuedAtMillis, entry.issuedAtMillis());
    entriesByKey.put(entry.key(), entry);
    evictionQueue.add(entry);
  }
}
