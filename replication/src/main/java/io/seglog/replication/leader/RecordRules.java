package io.seglog.replication.leader;

import com.google.protobuf.ByteString;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.AppendListener;
import io.seglog.runtime.Clock;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What a topic's config requires of keys and timestamps. Most topics have no instance. */
record RecordRules(TopicConfig config, Clock clock) {
  /** Kafka's value for a record without a timestamp. */
  private static final long NO_TIMESTAMP = -1;

  static @Nullable RecordRules createRules(TopicConfig config, Clock clock) {
    return TopicConfigs.hasRecordRules(config) ? new RecordRules(config, clock) : null;
  }

  /** Returns why a validated batch must be refused, and for which of its records, or null. */
  @Nullable Failure checkRecords(BatchView batch) {
    boolean checksTimestamps =
        !config.getLogAppendTime()
            && (config.hasMaxTimestampBeforeMillis() || config.hasMaxTimestampAfterMillis());
    if (!checksTimestamps && !config.hasCompaction()) {
      return null;
    }
    long nowMillis = clock.getEpochMillis();
    var keylessIndexes = new BitSet(0);
    var invalidTimestampIndexes = new BitSet(0);
    long invalidTimestamp = NO_TIMESTAMP;
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      for (int index = 0; cursor.nextRecord(); index++) {
        if (config.hasCompaction() && cursor.getKeySizeBytes() < 0) {
          keylessIndexes.set(index);
        } else if (checksTimestamps
            && !isTimestampAllowed(cursor.getCreateTimestamp(), nowMillis)) {
          invalidTimestampIndexes.set(index);
          invalidTimestamp = cursor.getCreateTimestamp();
        }
      }
    }
    if (!keylessIndexes.isEmpty()) {
      return createRefusal(
          keylessIndexes, "a record has no key, which cleanup.policy=compact requires");
    }
    return invalidTimestampIndexes.isEmpty()
        ? null
        : createRefusal(
            invalidTimestampIndexes,
            "a record's timestamp is further from the leader's time=%d than message.timestamp.before.max.ms or message.timestamp.after.max.ms allows; the last such record of the batch has timestamp=%d"
                .formatted(nowMillis, invalidTimestamp));
  }

  private static Failure createRefusal(BitSet recordIndexes, String message) {
    return Failures.create(ErrorCode.INVALID_BATCH, message).toBuilder()
        .setInvalidRecordBitmap(ByteString.copyFrom(recordIndexes.toByteArray()))
        .build();
  }

  /** Applies {@code LogAppendTime}, if it is set, to a batch that is about to be stored. */
  void stampBatch(BatchView batch, AppendListener listener, int tag) {
    if (config.getLogAppendTime()) {
      batch.setAppendTime(clock.getEpochMillis());
      listener.onAppendTime(tag, batch.getMaxTimestamp());
    }
  }

  private boolean isTimestampAllowed(long timestamp, long nowMillis) {
    if (timestamp > nowMillis) {
      return !config.hasMaxTimestampAfterMillis()
          || timestamp - nowMillis <= config.getMaxTimestampAfterMillis();
    }
    return timestamp == NO_TIMESTAMP
        || !config.hasMaxTimestampBeforeMillis()
        || timestamp >= nowMillis - config.getMaxTimestampBeforeMillis();
  }
}
