package io.seglog.metadata.admin;

import static java.util.Objects.requireNonNull;

import io.seglog.membership.ShardMap;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Sends shard reads of one loop, and tracks which shards do not answer. A read that waits for a
 * dead shard delays the requests of other topics that are queued behind it. Only the first reads
 * wait for such a shard. Later ones fail at once, while a probe waits for its return.
 */
public final class ShardMonitor {
  /** Covers the election of a shard leader. */
  public static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** How long a request waits for a range before it calls {@link #probeShard}. */
  public static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  public static final Failure SHARD_UNAVAILABLE =
      Failures.create(ErrorCode.SHARD_UNAVAILABLE, "the topic's metadata shard is unavailable");

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** An outage is forgotten once no client has asked about its shard for this long. */
  private static final long MAX_UNUSED_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Environment environment;
  private final MetadataService metadata;
  private final LongAdder shortenedReadCount;

  /** The time of the last request for each unavailable shard. */
  private final Map<Integer, Long> useNanosByShard = new HashMap<>();

  private final Map<Integer, List<Runnable>> probeListenersByShard = new HashMap<>();

  /** The metric {@code counterName} counts the reads that fail without a request. */
  public ShardMonitor(Environment environment, MetadataService metadata, String counterName) {
    this.environment = environment;
    this.metadata = metadata;
    shortenedReadCount =
        environment
            .metrics()
            .registerCounter(
                counterName,
                "Shard reads that failed early because their shard was unavailable before.");
  }

  /** Returns the shard that owns {@code nameHash}, or -1 while the shard map is incomplete. */
  public int getShardId(int nameHash) {
    return metadata.getShardId(nameHash);
  }

  /** Returns whether the shard of {@code nameHash} has not answered since a lookup timed out. */
  public boolean checkUnavailable(int nameHash) {
    return !useNanosByShard.isEmpty()
        && useNanosByShard.replace(getShardId(nameHash), environment.clock().getNanoTime()) != null;
  }

  /** Performs a linearizable lookup. {@code callback} never runs inline. */
  public void lookUpTopic(LookupTopic lookup, Consumer<Result<TopicInfo>> callback) {
    submitRead(
        Operation.newBuilder().setLookupTopic(lookup).build(),
        result -> callback.accept(result.map(OperationResult::getTopic)));
  }

  /** Performs a linearizable read of one topic. {@code callback} never runs inline. */
  public void submitRead(Operation operation, Consumer<Result<OperationResult>> callback) {
    int nameHash = Operations.getNameHash(operation);
    if (checkUnavailable(nameHash)) {
      shortenedReadCount.increment();
      environment.eventLoop().execute(() -> callback.accept(Result.ofFailure(SHARD_UNAVAILABLE)));
      return;
    }
    metadata.submitOperation(
        operation,
        LOOKUP_TIMEOUT_NANOS,
        result -> {
          if (isUnavailable(result)) {
            markUnavailable(getShardId(nameHash), operation);
          }
          callback.accept(result);
        });
  }

  /** Runs {@code unavailableListener} later if the shard of {@code topicId} does not answer. */
  public void probeShard(TopicId topicId, Runnable unavailableListener) {
    int shardId = getShardId(topicId.getNameHash());
    List<Runnable> listeners =
        probeListenersByShard.computeIfAbsent(shardId, _ -> new ArrayList<>());
    listeners.add(unavailableListener);
    if (listeners.size() == 1) {
      lookUpTopic(
          LookupTopic.newBuilder().setTopicId(topicId.toKey()).build(),
          result -> {
            probeListenersByShard.remove(shardId);
            if (isUnavailable(result)) {
              listeners.forEach(Runnable::run);
            }
          });
    }
  }

  private void markUnavailable(int shardId, Operation probe) {
    if (shardId != ShardMap.NO_SHARD_ID
        && useNanosByShard.put(shardId, environment.clock().getNanoTime()) == null) {
      awaitAnswer(shardId, probe);
    }
  }

  private void awaitAnswer(int shardId, Operation probe) {
    metadata.submitOperation(
        probe,
        LOOKUP_TIMEOUT_NANOS,
        result -> {
          long unusedNanos =
              environment.clock().getNanoTime() - requireNonNull(useNanosByShard.get(shardId));
          if (isUnavailable(result) && unusedNanos < MAX_UNUSED_NANOS) {
            environment
                .eventLoop()
                .schedule(PROBE_INTERVAL_NANOS, () -> awaitAnswer(shardId, probe));
          } else {
            useNanosByShard.remove(shardId);
          }
        });
  }

  private static boolean isUnavailable(Result<?> result) {
    return result.isFailure()
        && Failures.isRetryable(result.getFailure())
        && !result.hasErrorCode(ErrorCode.OVERLOADED);
  }
}
