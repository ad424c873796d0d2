package io.seglog.metadata.state;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.shard.HistoryRecord;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of past requests, in bounded memory. Eviction follows the issue time, which is equal
 * in every attempt of a request, and raises a horizon. A request is therefore new if it is absent
 * and above the horizon. From command version 4, an issue time in the future is stored as the
 * shard's time, so that no client and no single clock can raise the horizon above other requests.
 */
public final class RequestHistory {
  /** The heap of an entry in each of the three histories of a shard, and of a deleted name. */
  public static final int BYTES_PER_ENTRY_LIMIT =
      3 * TimeOrderedTable.estimateRowBytes(1) + DeletedNames.ENTRY_SIZE_BYTES;

  static final ErrorCode SUCCESS = ErrorCode.ERROR_CODE_UNSPECIFIED;

  /**
   * Entries that are kept regardless of age if the limit allows, so that a quiet shard tolerates
   * any clock skew.
   */
  static final int MIN_ENTRY_COUNT = 1024;

  private static final int MAX_ENTRY_COUNT = 65_536;
  private static final long MAX_AGE_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** How far a stored time may be ahead of the shard's time. */
  private static final long MAX_SKEW_MILLIS = TimeUnit.SECONDS.toMillis(5);

  /** The first command version whose entry limit may be below 4,096. */
  private static final int LOW_LIMIT_COMMAND_VERSION = 5;

  /** The only value of a row is the number of its outcome. */
  private TimeOrderedTable entries = new TimeOrderedTable(1);

  /** Every evicted entry was issued before this time. */
  private long horizonMillis;

  /** No entry has a later time. */
  private long maxIssuedAtMillis;

  RequestHistory(HistoryRecord record) {
    horizonMillis = record.getHorizonMillis();
    for (int index = 0; index < record.getKeysCount(); index++) {
      addEntry(
          record.getKeys(index), record.getIssueTimesMillis(index), record.getCodesValue(index));
    }
  }

  static long computeKey(TopicId topicId, long requestId) {
    return Hashes.mixBits(
        Hashes.mixBits(Hashes.mixBits(topicId.high()) + topicId.low()) + requestId);
  }

  /** Returns the recorded outcome, which is {@link #SUCCESS} or the code of a refusal. */
  @Nullable ErrorCode findOutcome(long key) {
    int row = entries.findRow(key);
    return row == TimeOrderedTable.ABSENT
        ? null
        : ErrorCode.forNumber((int) entries.getValue(row, 0));
  }

  long getSizeBytes() {
    return entries.getSizeBytes();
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
    } else if (entries.getRowCount() >= getMaxEntryCount(context) / 2) {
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
    if (findOutcome(key) == null) {
      addEntry(key, limitTime(issuedAtMillis, context), code.getNumber());
    }
    long expiryMillis =
        (context.hasTopicRules() ? context.earliestMillis() : context.timeMillis())
            - MAX_AGE_MILLIS;
    while (entries.getRowCount() > getMaxEntryCount(context)
        || (entries.getRowCount() > MIN_ENTRY_COUNT && entries.getTime(0) < expiryMillis)) {
      horizonMillis = Math.max(horizonMillis, Expiry.computeExpiryMillis(entries.getTime(0), 1));
      entries.removeRow(0);
    }
  }

  /** Returns a task that sorts and encodes the current entries. */
  Supplier<HistoryRecord> captureRecord() {
    TimeOrderedTable capturedEntries = entries.copyTable();
    long capturedHorizonMillis = horizonMillis;
    return () -> createRecord(capturedEntries.copyTable(), capturedHorizonMillis);
  }

  private static HistoryRecord createRecord(TimeOrderedTable entries, long horizonMillis) {
    var record = HistoryRecord.newBuilder().setHorizonMillis(horizonMillis);
    for (; entries.getRowCount() > 0; entries.removeRow(0)) {
      record
          .addKeys(entries.getKey(0))
          .addIssueTimesMillis(entries.getTime(0))
          .addCodesValue((int) entries.getValue(0, 0));
    }
    return record.build();
  }

  private static int getMaxEntryCount(CommandContext context) {
    long limit = context.maxHistoryEntryCount();
    int minCount = context.version() < LOW_LIMIT_COMMAND_VERSION ? 4 * MIN_ENTRY_COUNT : 1;
    return limit == 0 ? MAX_ENTRY_COUNT : Math.clamp(limit, minCount, MAX_ENTRY_COUNT);
  }

  /** Repairs the times that an earlier command version, or a wrong upper bound, has admitted. */
  private void removeFutureTimes(CommandContext context) {
    // The horizon is one more than the time of an entry.
    if (isInFuture(horizonMillis - 1, context)) {
      horizonMillis = context.timeMillis() - MAX_AGE_MILLIS;
    }
    if (isInFuture(maxIssuedAtMillis, context)) {
      TimeOrderedTable oldEntries = entries;
      entries = new TimeOrderedTable(1);
      maxIssuedAtMillis = 0;
      for (int row = 0; row < oldEntries.getRowCount(); row++) {
        addEntry(
            oldEntries.getKey(row),
            limitTime(oldEntries.getTime(row), context),
            oldEntries.getValue(row, 0));
      }
    }
  }

  private static long limitTime(long timeMillis, CommandContext context) {
    return isInFuture(timeMillis, context) ? context.timeMillis() : timeMillis;
  }

  private static boolean isInFuture(long timeMillis, CommandContext context) {
    return context.hasTopicRules() && timeMillis > context.timeMillis() + MAX_SKEW_MILLIS;
  }

  private void addEntry(long key, long issuedAtMillis, long codeNumber) {
    maxIssuedAtMillis = Math.max(maxIssuedAtMillis, issuedAtMillis);
    entries.putRow(key, issuedAtMillis, codeNumber);
  }
}
