package io.seglog.metadata.routing;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.OperationValidator;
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
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.loop.SharedCallbacks;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps at most one lookup per topic in flight. A lookup shares only a request that is submitted
 * after it arrived, so it stays linearizable. The cache saves bytes, never a round trip: the shard
 * confirms the cached version each time.
 */
final class LookupCoalescer {
  private static final int MAX_WAITERS_PER_TOPIC = 32_768;

  /** Heap of a waiting lookup, with its call and timer. */
  private static final long WAITER_BYTES = 512;

  /** Admitted even above the limit, which the lookups of a dead shard can reach by themselves. */
  private static final int MIN_WAITERS_PER_SHARD = 64;

  /** Decoded messages take roughly this multiple of their encoded size. */
  private static final long HEAP_BYTES_PER_ENCODED_BYTE = 10;

  /**
   * Selects a topic by name or, if the name is empty, by id. It is comparable so that a hash map
   * stays fast when a client chooses colliding keys.
   */
  private record Key(String name, @Nullable TopicId topicId) implements Comparable<Key> {
    private static final Comparator<Key> ORDER =
        Comparator.comparing(Key::name)
            .thenComparing(Key::topicId, Comparator.nullsFirst(Comparator.naturalOrder()));

    @Override
    public int compareTo(Key other) {
      return ORDER.compare(this, other);
    }
  }

  private static final class Waiter {
    final LookupTopic lookup;
    final int shardId;
    final boolean waitsForBacklog;
    final long timeoutNanos;
    final Consumer<Result<OperationResult>> callback;
    Cancellable timeoutTimer = Cancellable.NONE;

    Waiter(
        LookupTopic lookup,
        int shardId,
        boolean waitsForBacklog,
        long timeoutNanos,
        Consumer<Result<OperationResult>> callback) {
      this.lookup = lookup;
      this.shardId = shardId;
      this.waitsForBacklog = waitsForBacklog;
      this.timeoutNanos = timeoutNanos;
      this.callback = callback;
    }
  }

  private final EventLoop eventLoop;
  private final MetadataService upstream;

  /** Maps the hash of a topic name. */
  private final IntUnaryOperator getShardId;

  private final IntPredicate isShardBacklogged;
  private final Map<Integer, Integer> waiterCountsByShard = new HashMap<>();
  private final LruCache<Key, OperationResult> cache;
  private final LongAdder coalescedCount;
  private final long maxWaiterCount;
  private long waiterCount;

  /** The waiters of each topic's next request. A key is present while a request is due or runs. */
  private final Map<Key, Set<Waiter>> nextWaitersByKey = new HashMap<>();

  LookupCoalescer(
      Environment environment,
      MetadataService upstream,
      IntUnaryOperator getShardId,
      IntPredicate isShardBacklogged,
      long maxCacheBytes,
      long maxQueueBytes) {
    maxWaiterCount = Math.max(1, maxQueueBytes / WAITER_BYTES);
    this.upstream = upstream;
    this.getShardId = getShardId;
    this.isShardBacklogged = isShardBacklogged;
    eventLoop = environment.eventLoop();
    cache =
        new LruCache<>(
            environment,
            maxCacheBytes,
            result -> HEAP_BYTES_PER_ENCODED_BYTE * result.getSerializedSize());
    coalescedCount =
        environment
            .metrics()
            .registerCounter(
                "coalesced_lookups", "Topic lookups that shared the shard request of another.");
  }

  void lookUpTopic(
      LookupTopic lookup,
      boolean waitsForBacklog,
      long timeoutNanos,
      Consumer<Result<OperationResult>> callback) {
    var key =
        new Key(
            lookup.getName(),
            lookup.getName().isEmpty() ? TopicId.fromKey(lookup.getTopicId()) : null);
    if (!nextWaitersByKey.containsKey(key)) {
      eventLoop.execute(() -> sendNextRequest(key));
    }
    Set<Waiter> waiters = nextWaitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
    int shardId = getShardId.applyAsInt(Operations.getNameHash(lookup));
    if (waiters.size() >= MAX_WAITERS_PER_TOPIC
        || (waiterCount >= maxWaiterCount
            && waiterCountsByShard.getOrDefault(shardId, 0) >= MIN_WAITERS_PER_SHARD)) {
      Failure failure =
          Failures.createOverloaded(
              "%d lookups are waiting, %d of them for the topic"
                  .formatted(waiterCount, waiters.size()),
              Operations.OVERLOAD_RETRY_DELAY_MILLIS);
      eventLoop.execute(() -> callback.accept(Result.ofFailure(failure)));
      return;
    }
    var waiter = new Waiter(lookup, shardId, waitsForBacklog, timeoutNanos, callback);
    waiters.add(waiter);
    countWaiters(waiter, 1);
    waiter.timeoutTimer =
        new BacklogTimer(
            eventLoop,
            timeoutNanos,
            () -> waitsForBacklog && isShardBacklogged.test(shardId),
            () -> {
              waiters.remove(waiter);
              countWaiters(waiter, -1);
              callback.accept(
                  Result.ofFailure(
                      ErrorCode.SHARD_UNAVAILABLE,
                      "the topic's metadata shard did not answer the lookup in time"));
            });
  }

  private void countWaiters(Waiter waiter, int delta) {
    waiterCount += delta;
    waiterCountsByShard.merge(waiter.shardId, delta, Integer::sum);
  }

  private void sendNextRequest(Key key) {
    Set<Waiter> waiters = Objects.requireNonNull(nextWaitersByKey.remove(key));
    if (waiters.isEmpty()) {
      return;
    }
    nextWaitersByKey.put(key, new LinkedHashSet<>());
    coalescedCount.add(waiters.size() - 1L);
    OperationResult cached = cache.findValue(key);
    upstream.submitOperation(
        createRequest(key, cached, waiters),
        waiters.stream().mapToLong(waiter -> waiter.timeoutNanos).max().orElseThrow(),
        response -> {
          Result<OperationResult> result =
              response.map(value -> value.hasTopic() || cached == null ? value : cached);
          if (result.isSuccess()) {
            cache.putValue(key, result.getValue());
          } else if (result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
            cache.removeValue(key);
          }
          waiters.forEach(waiter -> completeWaiter(waiter, result));
          sendNextRequest(key);
        });
  }

  private static Operation createRequest(
      Key key, @Nullable OperationResult cached, Set<Waiter> waiters) {
    var lookup = LookupTopic.newBuilder().setName(key.name());
    if (cached != null) {
      lookup
          .setTopicId(cached.getTopic().getTopicId())
          .setKnownVersion(cached.getTopic().getVersion());
    } else if (key.topicId() != null) {
      lookup.setTopicId(key.topicId().toKey());
    }
    waiters.stream()
        .flatMap(waiter -> waiter.lookup.getUnreachableBrokerIdsList().stream())
        .distinct()
        .limit(OperationValidator.MAX_UNREACHABLE_BROKER_COUNT)
        .forEach(lookup::addUnreachableBrokerIds);
    return Operation.newBuilder()
        .setLookupTopic(lookup)
        .setWaitsForBacklog(waiters.stream().anyMatch(waiter -> waiter.waitsForBacklog))
        .build();
  }

  private void completeWaiter(Waiter waiter, Result<OperationResult> result) {
    countWaiters(waiter, -1);
    waiter.timeoutTimer.cancel();
    SharedCallbacks.completeCaller(
        waiter.callback,
        result.map(value -> {
          TopicInfo topic = value.getTopic();
          boolean isKnown =
              Operations.isVersionKnown(
                  waiter.lookup, TopicId.fromKey(topic.getTopicId()), topic.getVersion());
          return isKnown ? OperationResult.getDefaultInstance() : value;
        }));
  }
}
