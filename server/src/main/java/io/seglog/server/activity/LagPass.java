package io.seglog.server.activity;

import io.seglog.groups.query.LagReader;
import io.seglog.membership.Member;
import io.seglog.metadata.state.GroupPositions;
import io.seglog.metadata.state.ShardState;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommitOffsetsRequest;
import io.seglog.protocol.message.CommitOffsetsResponse;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.server.ControlLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures once how far the groups are behind in the topics of the shards that this broker leads. A
 * shard has the committed offsets and the ends of idle ranges. The ends of active segments take one
 * call for each leading loop and slice.
 */
final class LagPass {
  static final RpcMethod<CommitOffsetsRequest, CommitOffsetsResponse> LIST_COMMIT_OFFSETS =
      new RpcMethod<>(
          MessageType.LIST_COMMIT_OFFSETS,
          CommitOffsetsRequest.parser(),
          CommitOffsetsResponse.parser());

  /** A task of the control loop ends with the range that reaches this many topics and pairs. */
  private static final int SLICE_SIZE = 2048;

  private static final long SLICE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_CONCURRENT_CALL_COUNT = 8;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code callCount} and {@code itemCount} measure the work that the pass took. */
  record Measurement(
      Map<Integer, Map<String, Long>> lagsByShardId,
      long unmeasuredRangeCount,
      long callCount,
      long itemCount) {}

  private record ShardTopics(
      ShardState state, ArrayDeque<TopicId> topicIds, Map<String, Long> lagsByGroup) {}

  /** {@code lagsByGroup} holds the sums of the range's shard. */
  private record PendingRange(GroupPositions positions, Map<String, Long> lagsByGroup) {}

  private final ControlLoop control;
  private final EventLoop eventLoop;
  private final ConcurrencyLimiter limiter;
  private final Consumer<Measurement> callback;
  private final ArrayDeque<ShardTopics> remainingShards = new ArrayDeque<>();
  private final Map<Integer, Map<String, Long>> lagsByShardId = new HashMap<>();
  private int nextRangeIndex;
  private long unmeasuredRangeCount;
  private long callCount;
  private long itemCount;

  LagPass(ControlLoop control, Consumer<Measurement> callback) {
    this.control = control;
    this.callback = callback;
    eventLoop = control.environment().eventLoop();
    limiter = new ConcurrencyLimiter(eventLoop, MAX_CONCURRENT_CALL_COUNT);
    control
        .shardServer()
        .collectLedStates()
        .forEach((shardId, state) -> {
          var lagsByGroup = new HashMap<String, Long>();
          lagsByShardId.put(shardId, lagsByGroup);
          remainingShards.add(
              new ShardTopics(state, new ArrayDeque<>(state.listGroupTopicIds()), lagsByGroup));
        });
  }

  void measureNextSlice() {
    var rangesByLeader = new LinkedHashMap<Endpoint, List<PendingRange>>();
    long endCount = itemCount + SLICE_SIZE;
    while (itemCount < endCount && !remainingShards.isEmpty()) {
      ShardTopics shard = remainingShards.element();
      if (shard.topicIds().isEmpty()) {
        remainingShards.remove();
        continue;
      }
      GroupPositions range =
          shard
              .state()
              .findGroupPositions(shard.topicIds().element(), nextRangeIndex++)
              .orElse(null);
      if (range == null) {
        itemCount++;
        shard.topicIds().remove();
        nextRangeIndex = 0;
      } else {
        itemCount += range.offsetsByGroup().size();
        addRange(new PendingRange(range, shard.lagsByGroup()), rangesByLeader);
      }
    }
    FanOut.<Map.Entry<Endpoint, List<PendingRange>>, Boolean>collectValues(
        List.copyOf(rangesByLeader.entrySet()),
        (entry, done) ->
            limiter.submitTask(
                release -> askLeader(entry.getKey(), entry.getValue(), release), done),
        _ -> {
          if (remainingShards.isEmpty()) {
            callback.accept(
                new Measurement(lagsByShardId, unmeasuredRangeCount, callCount, itemCount));
          } else {
            eventLoop.schedule(SLICE_PAUSE_NANOS, this::measureNextSlice);
          }
        });
  }

  private void addRange(PendingRange range, Map<Endpoint, List<PendingRange>> rangesByLeader) {
    SegmentId segment = range.positions().activeSegment();
    Member leader = control.membership().findMember(range.positions().leaderId());
    if (segment == null) {
      addLags(range, range.positions().bounds().getSealedEndOffset());
    } else if (leader == null || leader.isDead()) {
      addLags(range, -1);
    } else {
      rangesByLeader
          .computeIfAbsent(
              Endpoint.ofRange(leader.info(), segment.rangeId()), _ -> new ArrayList<>())
          .add(range);
    }
  }

  private void askLeader(Endpoint leader, List<PendingRange> ranges, Consumer<Boolean> done) {
    callCount++;
    var request = CommitOffsetsRequest.newBuilder();
    ranges.forEach(range ->
        request.addSegments(Objects.requireNonNull(range.positions().activeSegment()).toKey()));
    control
        .rpc()
        .call(
            leader,
            LIST_COMMIT_OFFSETS,
            request.build(),
            CALL_TIMEOUT_NANOS,
            result -> {
              for (int index = 0; index < ranges.size(); index++) {
                addLags(
                    ranges.get(index),
                    result.isSuccess() ? result.getValue().getOffsets(index) : -1);
              }
              done.accept(true);
            });
  }

  /** If {@code endOffset} is -1, only the sealed segments count. */
  private void addLags(PendingRange pending, long endOffset) {
    GroupPositions range = pending.positions();
    if (endOffset < 0) {
      unmeasuredRangeCount++;
    }
    long knownEndOffset = Math.max(endOffset, range.bounds().getSealedEndOffset());
    range
        .offsetsByGroup()
        .forEach((group, offset) ->
            pending
                .lagsByGroup()
                .merge(
                    group, LagReader.countLag(range.bounds(), offset, knownEndOffset), Long::sum));
  }
}
