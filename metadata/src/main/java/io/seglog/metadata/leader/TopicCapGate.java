package io.seglog.metadata.leader;

import io.seglog.membership.TopicCap;
import io.seglog.metadata.hosting.ShardGroup;
import io.seglog.metadata.operation.Operations;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicPrefixes;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.PrefixCount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operations that add topics or ranges against the operators' caps on prefixes, whose
 * topics are in all shards. A leader first <em>claims</em> the growth, and then reads the other
 * shards' counts and claims. Of two concurrent operations at least one therefore sees the other. An
 * operation that only claims keep out tries again after a random delay.
 */
final class TopicCapGate {
  private static final int WAITING_OPERATION_BYTES = 512;
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A waiting operation delays the response to the other operations of its shard request. */
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Failure UNDECIDED =
      Failures.createOverloaded(
          "concurrent changes, or the topics of a shard that does not answer, may use up the cap of"
              + " the topic's prefix",
          Operations.OVERLOAD_RETRY_DELAY_MILLIS);

  /** Continues an operation that has passed the gate. */
  interface Continuation {
    /**
     * {@code refusal} is null if the operation fits, and retryable if it has waited too long.
     * {@code onDone} must run once the operation is applied or has failed.
     */
    void proposeOperation(@Nullable Failure refusal, Runnable onDone);
  }

  /** One operation, which passes the lanes of its caps from the shortest prefix to the longest. */
  private record Request(
      TopicCap growth,
      long startNanos,
      Queue<String> prefixes,
      List<Lane> claimedLanes,
      Continuation continuation) {}

  private final ShardContext context;
  private final ShardGroup<?> group;
  private final TopicTable topics;
  private final Map<String, Lane> lanesByPrefix = new HashMap<>();
  private long waitingCount;
  private boolean closed;

  TopicCapGate(ShardContext context, ShardGroup<?> group, TopicTable topics) {
    this.context = context;
    this.group = group;
    this.topics = topics;
  }

  long getQueuedBytes() {
    return waitingCount * WAITING_OPERATION_BYTES;
  }

  /** Runs {@code continuation} inline, unless the operation adds to a prefix that has a cap. */
  void checkOperation(Operation operation, Continuation continuation) {
    NavigableMap<String, TopicCap> caps = getCaps();
    String name = "";
    var growth = TopicCap.ZERO;
    if (operation.hasCreateTopic()) {
      name = operation.getCreateTopic().getName();
      growth = new TopicCap(1, operation.getCreateTopic().getRangeCount());
    } else if (operation.hasAlterTopic()) {
      AlterTopic alter = operation.getAlterTopic();
      Result<Topic> topic = topics.resolveTopic(alter.getTopicId());
      if (topic.isSuccess() && alter.getRangeCount() > topic.getValue().getRangeCount()) {
        name = topic.getValue().getName();
        growth = new TopicCap(0, alter.getRangeCount() - topic.getValue().getRangeCount());
      }
    }
    if (name.isEmpty() || caps.isEmpty()) {
      continuation.proposeOperation(null, () -> {});
      return;
    }
    lanesByPrefix.values().removeIf(lane -> !caps.containsKey(lane.prefix) && lane.isIdle());
    var prefixes = new ArrayDeque<String>();
    TopicPrefixes.visitPrefixes(caps.navigableKeySet(), name, prefixes::addFirst);
    waitingCount++;
    enterNextLane(new Request(growth, getNanoTime(), prefixes, new ArrayList<>(), continuation));
  }

  /** Returns this shard's part of {@code prefix}. */
  PrefixCount countPrefix(String prefix) {
    Lane lane = lanesByPrefix.get(prefix);
    TopicCap claims = lane == null ? TopicCap.ZERO : lane.admittedClaims.add(lane.tentativeClaims);
    return PrefixCounter.countTopics(topics, group.getShardInfo(), prefix)
        .setClaimedTopicCount(claims.topicCount())
        .setClaimedRangeCount(claims.rangeCount())
        .build();
  }

  /** Passes the waiting operations on. Call it once the proposer is closed, which fails them. */
  void close() {
    closed = true;
    for (Lane lane : lanesByPrefix.values()) {
      while (!lane.requests.isEmpty()) {
        leaveGate(lane.requests.remove(), null);
      }
    }
  }

  private long getNanoTime() {
    return context.rpc().getEnvironment().clock().getNanoTime();
  }

  private NavigableMap<String, TopicCap> getCaps() {
    return context.membership().getClusterSettings().capsByPrefix();
  }

  private void enterNextLane(Request request) {
    String prefix = request.prefixes().poll();
    if (prefix == null) {
      leaveGate(request, null);
    } else {
      Lane lane = lanesByPrefix.computeIfAbsent(prefix, Lane::new);
      lane.requests.add(request);
      lane.startRoundIfIdle();
    }
  }

  private void leaveGate(Request request, @Nullable Failure refusal) {
    waitingCount--;
    request
        .continuation()
        .proposeOperation(
            refusal,
            () ->
                request
                    .claimedLanes()
                    .forEach(lane ->
                        lane.admittedClaims = lane.admittedClaims.subtract(request.growth())));
  }

  /** The operations that wait for one cap. It runs one round of counting at a time. */
  private final class Lane {
    final String prefix;
    final Queue<Request> requests = new ArrayDeque<>();
    final PrefixCounter counter;

    /** The growth of the operations that have passed this lane, and are not yet applied. */
    TopicCap admittedClaims = TopicCap.ZERO;

    TopicCap tentativeClaims = TopicCap.ZERO;

    /** This shard's part of what the last round left free. Larger claims would mostly collide. */
    private TopicCap claimLimit = TopicCap.ZERO;

    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean running;

    Lane(String prefix) {
      this.prefix = prefix;
      counter =
          new PrefixCounter(context.rpc(), context.membership(), context.router().get(), prefix);
    }

    boolean isIdle() {
      return !running && admittedClaims.equals(TopicCap.ZERO);
    }

    void startRoundIfIdle() {
      if (running || closed || requests.isEmpty()) {
        return;
      }
      running = true;
      int claimedCount = 0;
      for (Request request : requests) {
        if (claimedCount > 0 && !claimLimit.admits(tentativeClaims, request.growth())) {
          break;
        }
        tentativeClaims = tentativeClaims.add(request.growth());
        claimedCount++;
      }
      int roundClaimedCount = claimedCount;
      int roundRequestCount = requests.size();
      counter.countShards(
          context.shardLister().get().stream()
              .filter(shard -> shard.getShardId() != group.getShardInfo().getShardId())
              .toList(),
          counts ->
              context
                  .guard()
                  .execute(() -> completeRound(counts, roundClaimedCount, roundRequestCount)));
    }

    /** Only the first {@code requestCount} operations arrived before the counts were read. */
    private void completeRound(List<PrefixCount> otherCounts, int claimedCount, int requestCount) {
      tentativeClaims = TopicCap.ZERO;
      boolean hasProgress = !closed && decideRequests(otherCounts, claimedCount, requestCount);
      while (!requests.isEmpty()
          && getNanoTime() - requests.element().startNanos() > MAX_WAIT_NANOS) {
        leaveGate(requests.remove(), UNDECIDED);
      }
      backoffNanos =
          hasProgress ? MIN_BACKOFF_NANOS : Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      context
          .getEventLoop()
          .executeAfter(
              hasProgress ? 0 : context.rpc().getEnvironment().random().nextLong(backoffNanos),
              () -> {
                running = false;
                startRoundIfIdle();
              });
    }

    /** Returns whether any operation has left this lane. */
    private boolean decideRequests(
        List<PrefixCount> otherCounts, int claimedCount, int requestCount) {
      var counts = new ArrayList<>(otherCounts);
      counts.add(countPrefix(prefix));
      if (!PrefixCounter.coversAllHashes(counts)) {
        return false;
      }
      TopicCap existing = PrefixCounter.sumExisting(counts);
      var claimed = TopicCap.ZERO;
      for (PrefixCount count : counts) {
        claimed =
            claimed.add(new TopicCap(count.getClaimedTopicCount(), count.getClaimedRangeCount()));
      }
      TopicCap cap = getCaps().getOrDefault(prefix, TopicCap.UNLIMITED);
      TopicCap taken = existing.add(claimed);
      var decisions = new ArrayList<Runnable>();
      var iterator = requests.iterator();
      for (int index = 0; index < requestCount; index++) {
        Request request = iterator.next();
        if (!cap.admits(existing, request.growth())) {
          Failure refusal =
              Failures.create(
                  ErrorCode.STORAGE_QUOTA_EXCEEDED,
                  cap.describeRefusal(prefix, existing, request.growth()));
          decisions.add(() -> leaveGate(request, refusal));
          iterator.remove();
        } else if (index < claimedCount && cap.admits(taken, request.growth())) {
          taken = taken.add(request.growth());
          admittedClaims = admittedClaims.add(request.growth());
          request.claimedLanes().add(this);
          decisions.add(() -> enterNextLane(request));
          iterator.remove();
        }
      }
      claimLimit = cap.subtract(taken).divide(counts.size());
      decisions.forEach(Runnable::run);
      return !decisions.isEmpty();
    }
  }
}
