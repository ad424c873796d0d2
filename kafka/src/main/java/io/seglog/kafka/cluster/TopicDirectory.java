package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.limits.LruCache;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks up topics for one loop, authorizes access to them, and caches the last answer for each
 * name.
 */
public final class TopicDirectory {
  private static final int BYTES_PER_TOPIC = 768;
  private static final int BYTES_PER_ROUTE = 128;

  private record CachedTopic(TopicInfo info, TopicId topicId, long lookupNanos) {}

  private final AdapterContext context;
  private final ShardMonitor shardMonitor;
  private final LruCache<String, CachedTopic> topicsByName;
  private final @Nullable TopicAuthorizer authorizer;
  private final Permission permission;

  public TopicDirectory(AdapterContext context) {
    this.context = context;
    authorizer = null;
    permission = Permission.DESCRIBE;
    shardMonitor =
        new ShardMonitor(
            context.getEnvironment(), context.getMetadata(), "kafka_shortened_lookups");
    topicsByName =
        new LruCache<>(
            context.getEnvironment(),
            context.getLoopMemoryBytes(),
            cached -> estimateHeapBytes(cached.info()));
  }

  private TopicDirectory(TopicDirectory shared, TopicAuthorizer authorizer, Permission permission) {
    this.authorizer = authorizer;
    this.permission = permission;
    context = shared.context;
    shardMonitor = shared.shardMonitor;
    topicsByName = shared.topicsByName;
  }

  public static long estimateHeapBytes(TopicInfo topic) {
    return BYTES_PER_TOPIC + (long) BYTES_PER_ROUTE * topic.getRoutesCount();
  }

  public ShardMonitor getShardMonitor() {
    return shardMonitor;
  }

  /** Returns the last answer for {@code name}, without authorization. The topic may be deleted. */
  public @Nullable TopicInfo findCachedTopic(String name) {
    CachedTopic cached = topicsByName.findValue(name);
    return cached == null ? null : cached.info();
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
          result -> {
            if (result.isFailure()) {
              checker.reportLookupFailure(topic.getTopicId(), result.getFailure());
            }
            callback.accept(
                result.flatMap(info -> checker.checkTopic(permission, info).map(_ -> info)));
          });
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
    shardMonitor.lookUpTopic(
        request.build(),
        result -> {
          if (result.isSuccess()) {
            TopicInfo info = result.getValue();
            topicsByName.putValue(
                info.getName(),
                new CachedTopic(info, TopicId.fromKey(info.getTopicId()), context.getNanoTime()));
          } else if (result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
            topicsByName.removeValue(topic.name());
          }
          callback.accept(result);
        });
  }

  /** Returns the id in {@code topic}, or the last known id of its name, which may be deleted. */
  public @Nullable TopicId findCachedId(TopicSelector topic) {
    if (!isKnownAllowed(topic)) {
      return null;
    }
    if (topic.hasId()) {
      return topic.getTopicId();
    }
    CachedTopic cached = topicsByName.findValue(topic.name());
    return cached == null ? null : cached.topicId();
  }

  /** Returns whether the cached id of {@code topic} was looked up before {@code nanoTime}. */
  public boolean isCachedBefore(TopicSelector topic, long nanoTime) {
    CachedTopic cached = topic.hasId() ? null : topicsByName.findValue(topic.name());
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

  /**
   * Runs {@code read} with the result of {@link #resolveId}. If that id is deleted, runs it once
   * more with the name's current id.
   */
  public <T> void readTopic(
      TopicSelector topic,
      BiConsumer<TopicId, Consumer<Result<T>>> read,
      Consumer<Result<T>> callback) {
    Consumer<Result<T>> reportResult =
        result ->
            callback.accept(
                result.isSuccess()
                    ? result
                    : Result.ofFailure(handleRangeFailure(topic, result.getFailure())));
    Consumer<Result<TopicId>> readAgain =
        Result.forwardFailure(callback, topicId -> read.accept(topicId, reportResult));
    resolveId(
        topic,
        Result.forwardFailure(
            callback,
            topicId ->
                read.accept(
                    topicId,
                    result -> {
                      if (result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
                        removeCachedId(topic, topicId);
                        resolveId(topic, readAgain);
                      } else {
                        callback.accept(result);
                      }
                    })));
  }

  /** Makes the next request for {@code topic} look its name up, if that has {@code deletedId}. */
  public void removeCachedId(TopicSelector topic, TopicId deletedId) {
    CachedTopic cached = topicsByName.findValue(topic.name());
    if (cached != null && cached.topicId().equals(deletedId)) {
      topicsByName.removeValue(topic.name());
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
    topicsByName.removeValue(topic.name());
    return Failures.create(ErrorCode.NOT_LEADER, "the topic was deleted or recreated");
  }

  /** Returns whether the client has this view's permission on {@code topic}, without a lookup. */
  public boolean isKnownAllowed(TopicSelector topic) {
    if (authorizer == null) {
      return true;
    }
    return topic.hasId()
        ? authorizer.isKnownAllowed(permission, topic.getTopicId())
        : authorizer.getPrincipal().isAllowed(permission, ResourceKind.TOPIC, topic.name());
  }
}
