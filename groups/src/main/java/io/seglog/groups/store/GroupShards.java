package io.seglog.groups.store;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupStateKey;
import io.seglog.protocol.message.GroupStatePage;
import io.seglog.protocol.message.ListTopics;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ReadGroupState;
import io.seglog.protocol.message.WriteGroupState;
import io.seglog.runtime.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends one broker's requests for group states, and decides when a shard is down. Groups then start
 * without their stored members, so neither an election nor the start of a cluster may count.
 */
public final class GroupShards {
  /** Longer than an election. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The shard of a marker belongs to other topics, so its outage may delay a load only briefly. */
  private static final long MARKER_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long MIN_SILENCE_NANOS = 2 * TIMEOUT_NANOS;

  /** Applies if most other shards are silent too, and from the last start of a broker. */
  private static final long STARTUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** After this uptime, a broker that starts is no longer part of the cluster's start. */
  private static final long MAX_CLUSTER_START_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_SAMPLED_SHARD_COUNT = 8;

  /** A shard whose last request failed. It is probed until it answers. */
  private static final class Outage {
    /** When the first request that failed was sent. */
    long requestNanos;

    /** When another shard first answered during the outage. */
    long startNanos = Long.MAX_VALUE;

    boolean isConfirmed;
  }

  private final Environment environment;
  private final MetadataService metadata;
  private final Supplier<List<Integer>> shardIds;
  private final LongSupplier localIncarnation;
  private final long startNanos;
  private final Map<Integer, Outage> outagesByShardId = new HashMap<>();
  private volatile long brokerStartNanos;
  private long liveBrokerCount;

  public GroupShards(
      Environment environment,
      MetadataService metadata,
      Supplier<List<Integer>> shardIds,
      LongSupplier localIncarnation) {
    this.localIncarnation = localIncarnation;
    this.environment = environment;
    this.metadata = metadata;
    this.shardIds = shardIds;
    startNanos = getNanoTime();
    brokerStartNanos = startNanos;
  }

  /** While the brokers of a cluster start one by one, a silent shard may only lack its voters. */
  public void recordLiveBrokers(LongSupplier countSupplier) {
    if (getNanoTime() - startNanos < MAX_CLUSTER_START_NANOS) {
      long previousCount = liveBrokerCount;
      liveBrokerCount = countSupplier.getAsLong();
      brokerStartNanos = liveBrokerCount > previousCount ? getNanoTime() : brokerStartNanos;
    }
  }

  /** Returns whether voters of a silent shard may be about to start. Thread-safe. */
  public boolean isClusterStarting() {
    return getNanoTime() - brokerStartNanos < STARTUP_TIMEOUT_NANOS;
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns whether the shard of {@code key} stays silent while others answer. */
  boolean isShardDown(GroupStateKey key) {
    Outage outage = outagesByShardId.get(getShardId(key));
    return outage != null && outage.isConfirmed;
  }

  void readState(ReadGroupState.Builder read, Consumer<Result<GroupStatePage>> callback) {
    submitOperation(read.getKey(), Operation.newBuilder().setReadGroupState(read), callback);
  }

  void writeState(WriteGroupState.Builder write, Consumer<Result<GroupStatePage>> callback) {
    write.setCoordinatorIncarnation(localIncarnation.getAsLong());
    submitOperation(write.getKey(), Operation.newBuilder().setWriteGroupState(write), callback);
  }

  /** Fails without a delay for a shard that is down. */
  private void submitOperation(
      GroupStateKey key, Operation.Builder operation, Consumer<Result<GroupStatePage>> callback) {
    int shardId = getShardId(key);
    if (isShardDown(key)) {
      Result<GroupStatePage> refusal =
          Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "shardId=" + shardId + " is down");
      environment.eventLoop().execute(() -> callback.accept(refusal));
      return;
    }
    long requestNanos = getNanoTime();
    metadata.submitOperation(
        operation.build(),
        key.getIsOutageMarker() && operation.hasReadGroupState()
            ? MARKER_READ_TIMEOUT_NANOS
            : TIMEOUT_NANOS,
        result -> {
          if (result.isSuccess()) {
            outagesByShardId.remove(shardId); // The queue of the probes may be overloaded alone.
          } else if (Failures.isRetryable(result.getFailure())
              && shardIds.get().contains(shardId)
              && !outagesByShardId.containsKey(shardId)) {
            var outage = new Outage();
            outage.requestNanos = requestNanos;
            outagesByShardId.put(shardId, outage);
            probeOutage(shardId, outage);
          }
          callback.accept(result.map(OperationResult::getGroupState));
        });
  }

  private void probeOutage(int shardId, Outage outage) {
    List<Integer> sampledIds =
        shardIds.get().stream()
            .filter(id -> id != shardId && !outage.isConfirmed)
            .limit(MAX_SAMPLED_SHARD_COUNT)
            .toList();
    int[] answerCount = {0};
    for (int sampledId : sampledIds) {
      probeShard(sampledId, hasAnswered -> answerCount[0] += hasAnswered ? 1 : 0);
    }
    long probeNanos = getNanoTime();
    probeShard(
        shardId,
        hasAnswered -> {
          if (hasAnswered || !outage.equals(outagesByShardId.get(shardId))) {
            outagesByShardId.remove(shardId, outage);
            return;
          }
          if (answerCount[0] == 0) {
            outage.startNanos = Long.MAX_VALUE;
          } else {
            boolean isRepeated = outage.startNanos != Long.MAX_VALUE;
            outage.startNanos = isRepeated ? outage.startNanos : probeNanos;
            outage.isConfirmed =
                !isClusterStarting()
                    && getNanoTime() - outage.requestNanos >= MIN_SILENCE_NANOS
                    && (2 * answerCount[0] >= sampledIds.size()
                        || getNanoTime() - outage.startNanos >= STARTUP_TIMEOUT_NANOS);
          }
          environment.eventLoop().schedule(PROBE_DELAY_NANOS, () -> probeOutage(shardId, outage));
        });
  }

  private void probeShard(int shardId, Consumer<Boolean> callback) {
    metadata.submitOperation(
        Operation.newBuilder()
            .setListTopics(ListTopics.newBuilder().setShardId(shardId).setLimit(1))
            .build(),
        TIMEOUT_NANOS,
        result -> callback.accept(result.isSuccess()));
  }

  private int getShardId(GroupStateKey key) {
    return metadata.getShardId(Operations.getNameHash(key));
  }

  private long getNanoTime() {
    return environment.clock().getNanoTime();
  }
}
