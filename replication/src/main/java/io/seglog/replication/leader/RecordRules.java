package io.seglog.replication.leader;

import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.replication.AppendListener;
import io.seglog.runtime.Clock;
import org.jspecify.annotations.Nullable;

/** What a topic's config requires of keys and timestamps. Most topics have no instance. */
record RecordRules(TopicConfig config, Clock clock) {
  /** Kafka's value for a record without a timestamp. */
  private static final long NO_TIMESTAMP = -1;

  static @Nullable RecordRules createRules(TopicConfig config, Clock clock) {
    return TopicConfigs.hasRecordRules(config) ? new RecordRules(config, clock) : null;
  }

  /** Returns why a validated batch must be refused, or null. */
  @Nullable Failure checkRecords(BatchView batch) {
    boolean checksTimestamps =
        !config.getLogAppendTime()
            && (config.hasMaxTimestampBeforeMillis() || config.hasMaxTimestampAfterMillis());
    if (!checksTimestamps && !config.hasCompaction()) {
      return null;
    }
    long nowMillis = clock.getEpochMillis();
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        if (config.hasCompaction() && cursor.getKeySizeBytes() < 0) {
          return Failures.create(
              ErrorCode.INVALID_BATCH,
              "a record has no key, which cleanup.policy=compact requires");
        }
        if (checksTimestamps && !isTimestampAllowed(cursor.getCreateTimestamp(), nowMillis)) {
          return Failures.create(
              ErrorCode.INVALID_BATCH,
              "timestamp=%d is further from the leader's time=%d than message.timestamp.before.max.ms or message.timestamp.after.max.ms allows"
                  .formatted(cursor.getCreateTimestamp(), nowMillis));
        }
      }
    }
    return null;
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
