package io.seglog.kafka.cluster;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.LruCache;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up topics for one loop. Responses keep request order, so a request that waits for a dead
 * shard delays all topics of its connection. Only the first lookups wait long for such a shard.
 */
public final class TopicDirectory {
  /** Covers the election of a shard leader. */
  public static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long UNAVAILABLE_SHARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int BYTES_PER_CACHED_ID = 512;
  private static final int NO_SHARD_ID = -1;
  public static final Failure SHARD_UNAVAILABLE =
      Failures.create(ErrorCode.SHARD_UNAVAILABLE, "the topic's metadata shard is unavailable");

  private record CachedId(TopicId topicId, long lookupNanos) {}

  private final AdapterContext context;
  private final LruCache<String, CachedId> idsByName;
  private final Set<Integer> unavailableShardIds;
  private final Map<Integer, List<Runnable>> probeListenersByShard;
  private final @Nullable TopicAuthorizer authorizer;
  private final Permission permission;
  private final LongAdder shortenedLookupCount;

  public TopicDirectory(AdapterContext context) {
    this.context = context;
    authorizer = null;
    permission = Permission.DESCRIBE;
    unavailableShardIds = new HashSet<>();
    probeListenersByShard = new HashMap<>();
    idsByName = new LruCache<>(context.getLoopMemoryBytes(), _ -> BYTES_PER_CACHED_ID);
    shortenedLookupCount =
        context.registerCounter(
            "kafka_shortened_lookups",
            "Lookups that failed early because their shard was unavailable before.");
  }

  private TopicDirectory(TopicDirectory shared, TopicAuthorizer authorizer, Permission permission) {
    this.authorizer = authorizer;
    this.permission = permission;
    context = shared.context;
    idsByName = shared.idsByName;
    unavailableShardIds = shared.unavailableShardIds;
    probeListenersByShard = shared.probeListenersByShard;
    shortenedLookupCount = shared.shortenedLookupCount;
  }

  /**
   * Returns a view that finds only the topics on which the client of {@code connection} has {@code
   * permission}.
   */
  public TopicDirectory restrictAccess(KafkaConnection connection, Permission permission) {
    TopicAuthorizer clientAuthorizer = connection.getAuthorizer();
    return clientAuthorizer == null ? this : new TopicDirectory(this, clientAuthorizer, permission);
  }

  /** Performs a linearizable lookup. {@code callback} never runs inline. */
  public void lookUpTopic(TopicSelector topic, Consumer<Result<TopicInfo>> callback) {
    TopicAuthorizer checker = authorizer;
    if (checker == null) {
      submitLookup(topic, callback);
    } else if (topic.hasId()) {
      submitLookup(
          topic,
          result ->
              callback.accept(
                  result.flatMap(info -> checker.checkTopic(permission, info).map(_ -> info))));
    } else {
      Result.<Empty, TopicInfo>forwardFailure(
              context.getEventLoop().bindCallback(callback), _ -> submitLookup(topic, callback))
          .accept(checker.checkName(permission, topic.name()));
    }
  }

  private void submitLookup(TopicSelector topic, Consumer<Result<TopicInfo>> callback) {
    var request = LookupTopic.newBuilder().setName(topic.name());
    if (topic.hasId()) {
      request.setTopicId(topic.getTopicId().toKey());
    }
    Operation operation = Operation.newBuilder().setLookupTopic(request).build();
    var lookup = new Lookup(getShardId(Operations.getNameHash(operation)), callback);
    context
        .getMetadata()
        .submitOperation(
            operation,
            LOOKUP_TIMEOUT_NANOS,
            result -> lookup.handleResult(result.map(OperationResult::getTopic)));
  }

  /** Returns the id in {@code topic}, or the last known id of its name, which may be deleted. */
  public @Nullable TopicId findCachedId(TopicSelector topic) {
    if (!isKnownAllowed(topic)) {
      return null;
    }
    if (topic.hasId()) {
      return topic.getTopicId();
    }
    CachedId cached = idsByName.findValue(topic.name());
    return cached == null ? null : cached.topicId();
  }

  /** Returns whether the cached id of {@code topic} was looked up before {@code nanoTime}. */
  public boolean isCachedBefore(TopicSelector topic, long nanoTime) {
    CachedId cached = topic.hasId() ? null : idsByName.findValue(topic.name());
    return cached != null && cached.lookupNanos() - nanoTime < 0;
  }

  /** Reports {@link #findCachedId} inline, or else looks the name up. */
  public void resolveId(TopicSelector topic, Consumer<Result<TopicId>> callback) {
    TopicId cachedId = findCachedId(topic);
    if (cachedId != null) {
      callback.accept(Result.ofValue(cachedId));
    } else {
      lookUpId(topic, callback);
    }
  }

  /** As {@link #lookUpTopic}, but reports only the id. */
  public void lookUpId(TopicSelector topic, Consumer<Result<TopicId>> callback) {
    lookUpTopic(
        topic, result -> callback.accept(result.map(info -> TopicId.fromKey(info.getTopicId()))));
  }

  /**
   * Returns the failure to report for a range of {@code topic}. If the cached id is deleted, the
   * name may have a newer one, so the client must retry and the retry looks the name up.
   */
  public Failure handleRangeFailure(TopicSelector topic, Failure failure) {
    if (topic.hasId() || failure.getCode() != ErrorCode.UNKNOWN_TOPIC) {
      return failure;
    }
    idsByName.removeValue(topic.name());
    return Failures.create(ErrorCode.NOT_LEADER, "the topic was deleted or recreated");
  }

  /** Returns how long a request waits for a range before it calls {@link #probeShard}. */
  public long getProbeDelayNanos() {
    return unavailableShardIds.isEmpty() ? PROBE_DELAY_NANOS : UNAVAILABLE_SHARD_TIMEOUT_NANOS;
  }

  /** Runs {@code unavailableListener} later if the shard of {@code topicId} does not answer. */
  public void probeShard(TopicId topicId, Runnable unavailableListener) {
    int shardId = getShardId(topicId.getNameHash());
    List<Runnable> listeners =
        probeListenersByShard.computeIfAbsent(shardId, _ -> new ArrayList<>());
    listeners.add(unavailableListener);
    if (listeners.size() == 1) {
      lookUpTopic(
          TopicSelector.of(null, TopicUuids.toUuid(topicId.toKey())),
          result -> {
            probeListenersByShard.remove(shardId);
            if (isUnavailable(result)) {
              listeners.forEach(Runnable::run);
            }
          });
    }
  }

  /** Returns the shard that owns {@code nameHash}, or -1 while the shard map is incomplete. */
  public int getShardId(int nameHash) {
    ShardInfo shard = context.broker().shardMap().findShardByHash(nameHash);
    return shard == null ? NO_SHARD_ID : shard.getShardId();
  }

  private boolean isKnownAllowed(TopicSelector topic) {
    if (authorizer == null) {
      return true;
    }
    return topic.hasId()
        ? authorizer.isKnownAllowed(permission, topic.getTopicId())
        : authorizer.getPrincipal().isAllowed(permission, ResourceKind.TOPIC, topic.name());
  }

  private static boolean isUnavailable(Result<?> result) {
    return result.isFailure()
        && Failures.isRetryable(result.getFailure())
        && !result.hasErrorCode(ErrorCode.OVERLOADED);
  }

  /** The shard request outlives an early failure, so that a slow shard becomes available again. */
  private final class Lookup {
    private final int shardId;
    private final Consumer<Result<TopicInfo>> callback;
    private final Cancellable earlyTimeout;
    private boolean failedEarly;

    Lookup(int shardId, Consumer<Result<TopicInfo>> callback) {
      this.shardId = shardId;
      this.callback = callback;
      earlyTimeout =
          unavailableShardIds.contains(shardId)
              ? context.getEventLoop().schedule(UNAVAILABLE_SHARD_TIMEOUT_NANOS, this::failEarly)
              : Cancellable.NONE;
    }

    void handleResult(Result<TopicInfo> result) {
      earlyTimeout.cancel();
      if (isUnavailable(result) && shardId != NO_SHARD_ID) {
        unavailableShardIds.add(shardId);
      } else if (result.isSuccess() || result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
        unavailableShardIds.remove(shardId);
      }
      if (result.isSuccess()) {
        idsByName.putValue(
            result.getValue().getName(),
            new CachedId(TopicId.fromKey(result.getValue().getTopicId()), context.getNanoTime()));
      }
      if (!failedEarly) {
        callback.accept(result);
      }
    }

    private void failEarly() {
      failedEarly = true;
      shortenedLookupCount.increment();
      callback.accept(Result.ofFailure(SHARD_UNAVAILABLE));
    }
  }
}
