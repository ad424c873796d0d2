package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.metadata.MetadataService;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.LookupTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.memory.MemoryAccount;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Looks one topic name up, and opens an offset session for each creation of that topic. */
final class TopicResolver {
  /** Estimated heap of a topic, excluding its ranges. */
  static final int BASE_SIZE_BYTES = 2048;

  private static final int RANGE_SIZE_BYTES = 384;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  interface Owner {
    void openSession(TopicKey topicId, Consumer<Result<OffsetSession>> callback);

    /** Succeeds if the shard still accepts the writes of the current session. */
    void confirmSession(Consumer<Result<Empty>> callback);

    /** Runs after each lookup, before the requests that have waited for it. */
    void onLookup(TopicState previous);
  }

  private final EventLoop eventLoop;
  private final MetadataService metadata;
  private final String name;
  private final MemoryAccount memory;
  private final Owner owner;
  private final LookupWaiters waiters = new LookupWaiters();
  private TopicState state = new TopicState.Loading();
  private Cancellable retryTimer = Cancellable.NONE;

  /** The growth for which the last lookup had no capacity. */
  private long missingBytes;

  private boolean isRefreshing;

  TopicResolver(
      EventLoop eventLoop,
      MetadataService metadata,
      String name,
      MemoryAccount groupMemory,
      Owner owner) {
    this.eventLoop = eventLoop;
    this.metadata = metadata;
    this.name = name;
    this.owner = owner;
    memory = groupMemory.openChild(BASE_SIZE_BYTES);
  }

  static long estimateSizeBytes(int rangeCount) {
    return BASE_SIZE_BYTES + (long) RANGE_SIZE_BYTES * rangeCount;
  }

  TopicState getState() {
    return state;
  }

  /** Continues the outage that an earlier coordinator has seen, until the first lookup ends. */
  void restoreOutage(TopicState.Unavailable outage) {
    state = outage;
  }

  /** Returns 0 unless the last lookup failed for lack of memory. */
  long getMissingBytes() {
    return state instanceof TopicState.Unavailable unavailable
            && unavailable.cause().equals(CoordinatorContext.MEMORY_EXHAUSTED)
        ? missingBytes
        : 0;
  }

  /** Counts the ranges before the first lookup completes. */
  void reserveMemory(int rangeCount) {
    memory.setSizeBytes(estimateSizeBytes(rangeCount));
  }

  /**
   * Runs {@code callback} once the state is not {@code Loading}, in call order. It does not wait
   * for a shard that is known to be unavailable. With {@code needsNewLookup}, any other state
   * reflects every earlier change of the topic.
   */
  void awaitState(boolean needsNewLookup, Runnable callback) {
    boolean isResolved =
        switch (state) {
          case TopicState.Open _ -> waiters.isEmpty() && !needsNewLookup;
          case TopicState.Unavailable unavailable -> Failures.isRetryable(unavailable.cause());
          case TopicState.Closed _ -> true;
          case TopicState.Loading _, TopicState.Absent _ -> false;
        };
    if (isResolved) {
      callback.run();
    } else {
      waiters.addWaiter(callback, needsNewLookup);
      refreshTopic();
    }
  }

  /** Detects creation, deletion, added ranges, a shard outage and another coordinator. */
  void refreshTopic() {
    if (isRefreshing || state instanceof TopicState.Closed) {
      return;
    }
    isRefreshing = true;
    retryTimer.cancel();
    waiters.beginLookup();
    var lookup = LookupTopic.newBuilder().setName(name);
    state
        .findOpenTopic()
        .ifPresent(open ->
            lookup.setTopicId(open.topic().topicId().toKey()).setKnownVersion(open.version()));
    metadata.submitOperation(
        Operation.newBuilder().setLookupTopic(lookup).build(),
        ShardAccess.TIMEOUT_NANOS,
        Result.forwardFailure(this::completeRefresh, this::handleLookup));
  }

  void close() {
    state = new TopicState.Closed();
    retryTimer.cancel();
    memory.close();
    waiters.completeLookup(state.toResult());
  }

  private void handleLookup(OperationResult lookup) {
    if (state instanceof TopicState.Closed) {
      return;
    }
    Optional<OpenTopic> known = state.findOpenTopic();
    if (!lookup.hasTopic()) {
      confirmSession(known.orElseThrow());
      return;
    }
    TopicInfo info = lookup.getTopic();
    var topic =
        new AssignableTopic(name, TopicId.fromKey(info.getTopicId()), info.getRoutesCount());
    missingBytes = estimateSizeBytes(topic.partitionCount()) - memory.getTotalBytes();
    if (!memory.hasCapacity(missingBytes)) {
      completeRefresh(Result.ofFailure(CoordinatorContext.MEMORY_EXHAUSTED));
      return;
    }
    reserveMemory(topic.partitionCount());
    long version = info.getVersion();
    if (known.isPresent() && known.get().topic().topicId().equals(topic.topicId())) {
      confirmSession(new OpenTopic(topic, version, known.get().session()));
    } else {
      owner.openSession(
          info.getTopicId(),
          result -> completeRefresh(result.map(session -> new OpenTopic(topic, version, session))));
    }
  }

  private void confirmSession(OpenTopic topic) {
    owner.confirmSession(result -> completeRefresh(result.map(_ -> topic)));
  }

  private void completeRefresh(Result<OpenTopic> result) {
    isRefreshing = false;
    if (state instanceof TopicState.Closed) {
      if (result.isSuccess()) {
        result.getValue().session().close();
      }
      return;
    }
    TopicState previous = state;
    state = state.applyLookup(result);
    if (result.isFailure() && Failures.isRetryable(result.getFailure())) {
      retryTimer = eventLoop.schedule(RETRY_DELAY_NANOS, this::refreshTopic);
    }
    owner.onLookup(previous);
    waiters.completeLookup(result);
    if (!waiters.isEmpty()) {
      refreshTopic();
    }
  }
}
