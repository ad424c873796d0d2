package io.seglog.security;

import static java.util.Objects.requireNonNull;

import io.seglog.metadata.MetadataService;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.limits.LruCache;
import io.seglog.runtime.memory.MemoryTree;
import io.seglog.runtime.metrics.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the names of topic ids for one loop. An id keeps its name for life, so entries never become
 * stale.
 */
public final class TopicNameCache {

  private static final long LOOKUP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final MetadataService metadata;
  private final SharedTopicNames sharedNames;
  private final LruCache<TopicId, String> namesById;
  private final Map<TopicId, List<Consumer<Result<String>>>> waitersById = new HashMap<>();

  /** Creates a cache for the duration of one request. */
  public TopicNameCache(MetadataService metadata) {
    this(metadata, new SharedTopicNames(new MemoryTree(new Metrics())), Runnable::run);
  }

  public TopicNameCache(
      MetadataService metadata, SharedTopicNames sharedNames, Executor eventLoop) {
    namesById = sharedNames.createNameTable(eventLoop);
    this.metadata = metadata;
    this.sharedNames = sharedNames;
  }

  @Nullable String findName(TopicId topicId) {
    String name = namesById.findValue(topicId);
    // A name from another loop must not let a request overtake those that wait for a lookup.
    if (name == null && !waitersById.containsKey(topicId)) {
      name = sharedNames.findName(topicId);
      if (name != null) {
        namesById.putValue(topicId, name);
      }
    }
    return name;
  }

  void putName(TopicId topicId, String name) {
    namesById.putValue(topicId, name);
    sharedNames.putName(topicId, name);
  }

  void reportLookupFailure(TopicId topicId, Failure failure) {
    if (failure.getCode() != ErrorCode.UNKNOWN_TOPIC && sharedNames.findName(topicId) == null) {
      sharedNames.reportLookupFailure(topicId);
    }
  }

  /**
   * Asks the topic's shard. The callbacks of one id run in the order of the calls, never inline.
   */
  void loadName(TopicId topicId, Consumer<Result<String>> callback) {
    List<Consumer<Result<String>>> waiters =
        waitersById.computeIfAbsent(topicId, _ -> new ArrayList<>());
    waiters.add(callback);
    if (waiters.size() == 1) {
      metadata.submitOperation(
          Operations.createLookup(topicId),
          LOOKUP_TIMEOUT_NANOS,
          result -> finishLookup(topicId, result.map(value -> value.getTopic().getName())));
    }
  }

  private void finishLookup(TopicId topicId, Result<String> name) {
    if (name.isSuccess()) {
      putName(topicId, name.getValue());
    } else {
      reportLookupFailure(topicId, name.getFailure());
    }
    requireNonNull(waitersById.remove(topicId)).forEach(waiter -> waiter.accept(name));
  }
}
