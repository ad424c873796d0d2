package io.seglog.client.common;

import com.google.protobuf.MessageLite;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Operation;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.loop.CoalescedTask;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Limits the running attempts of a {@link ControlClient}. Attempts for a dead shard take seconds,
 * and can fill the window. Each bucket of topics may therefore exceed it by a few attempts. A shard
 * owns an interval of name hashes, so few buckets span two shards. Attempts start in submission
 * order, and only within each bucket while the window is full.
 */
final class AttemptWindow {
  private static final int MAX_RUNNING_COUNT = 8192;
  private static final int MIN_RUNNING_COUNT_PER_BUCKET = 4;

  /** A name hash has 31 bits, and a cluster at most 1,024 shards. */
  private static final int NAME_HASH_BUCKET_SHIFT = 21;

  /** The attempts for one interval of name hashes, or all those that are no metadata operations. */
  static final class Bucket {
    private final Queue<BooleanSupplier> blockedStarters = new ArrayDeque<>(0);
    private final int minRunningCount;
    private int runningCount;

    private Bucket(int minRunningCount) {
      this.minRunningCount = minRunningCount;
    }
  }

  private record Attempt(Bucket bucket, BooleanSupplier starter) {}

  private final Map<Integer, Bucket> topicBucketsByIndex = new HashMap<>();
  private final Bucket defaultBucket = new Bucket(MAX_RUNNING_COUNT);
  private final Queue<Attempt> newAttempts = new ArrayDeque<>();
  private final Queue<Bucket> blockedBuckets = new ArrayDeque<>();
  private final CoalescedTask startTask;
  private int runningCount;

  AttemptWindow(EventLoop eventLoop) {
    startTask = new CoalescedTask(eventLoop, this::startAttempts);
  }

  Bucket getBucket(MessageLite request) {
    return request instanceof Operation operation
        ? topicBucketsByIndex.computeIfAbsent(
            getNameHash(operation) >>> NAME_HASH_BUCKET_SHIFT,
            _ -> new Bucket(MIN_RUNNING_COUNT_PER_BUCKET))
        : defaultBucket;
  }

  /**
   * Runs {@code starter} later, never inline. If it returns true, it has sent an attempt, whose
   * result must be followed by {@link #finishAttempt}.
   */
  void submitAttempt(Bucket bucket, BooleanSupplier starter) {
    newAttempts.add(new Attempt(bucket, starter));
    startTask.requestRun();
  }

  void finishAttempt(Bucket bucket) {
    runningCount--;
    bucket.runningCount--;
    if (!blockedBuckets.isEmpty()) {
      startTask.requestRun();
    }
  }

  private void startAttempts() {
    // The buckets take turns until none can start an attempt.
    for (int skippedCount = 0; skippedCount < blockedBuckets.size(); ) {
      Bucket bucket = blockedBuckets.remove();
      if (hasCapacity(bucket)) {
        skippedCount = 0;
        startAttempt(bucket, bucket.blockedStarters.remove());
      } else {
        skippedCount++;
      }
      if (!bucket.blockedStarters.isEmpty()) {
        blockedBuckets.add(bucket);
      }
    }
    while (!newAttempts.isEmpty()) {
      Attempt attempt = newAttempts.remove();
      Bucket bucket = attempt.bucket();
      if (!bucket.blockedStarters.isEmpty()) {
        bucket.blockedStarters.add(attempt.starter());
      } else if (hasCapacity(bucket)) {
        startAttempt(bucket, attempt.starter());
      } else {
        bucket.blockedStarters.add(attempt.starter());
        blockedBuckets.add(bucket);
      }
    }
  }

  private boolean hasCapacity(Bucket bucket) {
    return runningCount < MAX_RUNNING_COUNT || bucket.runningCount < bucket.minRunningCount;
  }

  private void startAttempt(Bucket bucket, BooleanSupplier starter) {
    if (starter.getAsBoolean()) {
      runningCount++;
      bucket.runningCount++;
    }
  }

  /** Returns 0 for a listing, and for the kinds that only brokers send. */
  private static int getNameHash(Operation operation) {
    return switch (operation.getKindCase()) {
      case LOOKUP_TOPIC ->
          operation.getLookupTopic().getName().isEmpty()
              ? TopicId.fromKey(operation.getLookupTopic().getTopicId()).getNameHash()
              : TopicNames.hashName(operation.getLookupTopic().getName());
      case CREATE_TOPIC -> TopicId.fromKey(operation.getCreateTopic().getTopicId()).getNameHash();
      case ALTER_TOPIC -> TopicId.fromKey(operation.getAlterTopic().getTopicId()).getNameHash();
      case DELETE_TOPIC -> TopicId.fromKey(operation.getDeleteTopic().getTopicId()).getNameHash();
      case TRIM_RANGE ->
          RangeId.fromKey(operation.getTrimRange().getRange()).getTopicId().getNameHash();
      case LIST_SEGMENTS ->
          RangeId.fromKey(operation.getListSegments().getRange()).getTopicId().getNameHash();
      default -> 0;
    };
  }
}
