package io.seglog.kafka.metadata;

import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicDirectory;
import io.seglog.membership.Member;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the last known routes of a topic whose shard has no quorum. They may be stale, and the
 * topic may be deleted, so they never answer a lookup. The leaders that they name validate each
 * request.
 */
final class RouteHints {
  static final long REPLICA_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  static final long HINT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int BYTES_PER_HINT = 256;

  /**
   * @param topic empty if no source knows the topic, or one knows that it is deleted
   * @param isAbsent whether a replica has answered, and no replica has the topic
   */
  record Hint(Optional<TopicInfo> topic, boolean isAbsent, long expiryNanos) {}

  private final AdapterContext context;
  private final TopicDirectory directory;
  private final LruCache<String, Hint> hintsByName;
  private final LongAdder hintCount;
  private final Map<String, List<Consumer<Hint>>> waitersByName = new HashMap<>();

  RouteHints(AdapterContext context, TopicDirectory directory) {
    this.context = context;
    this.directory = directory;
    hintsByName =
        new LruCache<>(
            context.getEnvironment(),
            context.getLoopMemoryBytes() / 4,
            hint ->
                BYTES_PER_HINT + hint.topic().map(TopicDirectory::estimateHeapBytes).orElse(0L));
    hintCount =
        context.registerCounter(
            "kafka_route_hints",
            "Topics of unavailable shards whose last known routes were requested.");
  }

  /** Drops the hint of a topic whose shard has answered, so that it cannot serve a later outage. */
  void removeHint(String name) {
    hintsByName.removeValue(name);
  }

  /** Reports inline unless this is the outage's first request for {@code name}. */
  void findRoutes(String name, Consumer<Hint> callback) {
    hintCount.increment();
    Hint hint = hintsByName.findValue(name);
    long expiredNanos = hint == null ? Long.MAX_VALUE : context.getNanoTime() - hint.expiryNanos();
    if (hint == null || expiredNanos > HINT_LIFETIME_NANOS) {
      queryReplicas(name, callback);
      return;
    }
    if (expiredNanos > 0) {
      storeHint(name, hint.topic(), hint.isAbsent());
      queryReplicas(name, _ -> {});
    }
    callback.accept(hint);
  }

  /**
   * Returns the newest description, unless a replica lacks the topic or two replicas disagree on
   * its id.
   */
  static Optional<TopicInfo> selectRoutes(
      List<Result<TopicInfo>> replies, @Nullable TopicInfo cached) {
    List<TopicInfo> topics =
        Stream.concat(
                replies.stream().filter(Result::isSuccess).map(Result::getValue),
                Stream.ofNullable(cached))
            .toList();
    if (topics.isEmpty()
        || replies.stream().anyMatch(reply -> reply.hasErrorCode(ErrorCode.UNKNOWN_TOPIC))) {
      return Optional.empty();
    }
    TopicKey topicId = topics.getFirst().getTopicId();
    boolean replicasAgree =
        replies.stream()
            .allMatch(reply -> reply.isFailure() || reply.getValue().getTopicId().equals(topicId));
    return topics.stream()
        .filter(topic -> replicasAgree && topic.getTopicId().equals(topicId))
        .max(Comparator.comparingLong(TopicInfo::getVersion));
  }

  /** Requests share a running query, because each reply is a copy of all the topic's routes. */
  private void queryReplicas(String name, Consumer<Hint> callback) {
    List<Consumer<Hint>> waiters = waitersByName.computeIfAbsent(name, _ -> new ArrayList<>());
    waiters.add(callback);
    if (waiters.size() > 1) {
      return;
    }
    LookupTopic lookup = LookupTopic.newBuilder().setName(name).build();
    List<Member> voters =
        Stream.ofNullable(context.broker().shardMap().findShardByHash(TopicNames.hashName(name)))
            .flatMap(shard -> context.listLiveVoters(shard).stream())
            .toList();
    RpcNode rpc = context.localLoop().context().rpc();
    FanOut.<Member, Result<TopicInfo>>collectValues(
        voters,
        (voter, done) ->
            rpc.call(
                Endpoint.ofControlLoop(voter.info()),
                Operations.READ_REPLICA_TOPIC,
                lookup,
                REPLICA_TIMEOUT_NANOS,
                done),
        replies -> {
          boolean isAbsent =
              replies.stream().noneMatch(Result::isSuccess)
                  && replies.stream()
                      .anyMatch(reply -> reply.hasErrorCode(ErrorCode.UNKNOWN_TOPIC));
          Hint hint =
              storeHint(name, selectRoutes(replies, directory.findCachedTopic(name)), isAbsent);
          waitersByName.remove(name);
          waiters.forEach(waiter -> waiter.accept(hint));
        });
  }

  private Hint storeHint(String name, Optional<TopicInfo> topic, boolean isAbsent) {
    var hint = new Hint(topic, isAbsent, context.getNanoTime() + HINT_LIFETIME_NANOS);
    hintsByName.putValue(name, hint);
    return hint;
  }
}
