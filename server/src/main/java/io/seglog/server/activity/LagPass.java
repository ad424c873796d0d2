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

  /** The topics and pairs of group and range that one task of the control loop copies. */
  private static final int SLICE_SIZE = 2048;

  private static final long SLICE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MAX_CONCURRENT_CALL_COUNT = 8;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code callCount} and {@code itemCount} measure the work that the pass took. */
  record Measurement(
      Map<List<String>, Long> lagsByGroup,
      long unmeasuredRangeCount,
      long callCount,
      long itemCount) {}

  private record ShardTopics(ShardState state, ArrayDeque<TopicId> topicIds) {}

  private final ControlLoop control;
  private final EventLoop eventLoop;
  private final ConcurrencyLimiter limiter;
  private final Consumer<Measurement> callback;
  private final ArrayDeque<ShardTopics> remainingShards = new ArrayDeque<>();
  private final Map<List<String>, Long> lagsByGroup = new HashMap<>();
  private long unmeasuredRangeCount;
  private long callCount;
  private long itemCount;

  LagPass(ControlLoop control, Consumer<Measurement> callback) {
    this.control = control;
    this.callback = callback;
    eventLoop = control.environment().eventLoop();
    limiter = new ConcurrencyLimiter(eventLoop, MAX_CONCURRENT_CALL_COUNT);
    for (ShardState state : control.shardServer().listLedStates()) {
      remainingShards.add(new ShardTopics(state, new ArrayDeque<>(state.listGroupTopicIds())));
    }
  }

  void measureNextSlice() {
    var rangesByLeader = new LinkedHashMap<Endpoint, List<GroupPositions>>();
    long endCount = itemCount + SLICE_SIZE;
    while (itemCount < endCount && !remainingShards.isEmpty()) {
      ShardTopics shard = remainingShards.element();
      if (shard.topicIds().isEmpty()) {
        remainingShards.remove();
        continue;
      }
      itemCount++;
      for (GroupPositions range : shard.state().listGroupPositions(shard.topicIds().remove())) {
        itemCount += range.offsetsByGroup().size();
        addRange(range, rangesByLeader);
      }
    }
    FanOut.<Map.Entry<Endpoint, List<GroupPositions>>, Boolean>collectValues(
        List.copyOf(rangesByLeader.entrySet()),
        (entry, done) ->
            limiter.submitTask(
                release -> askLeader(entry.getKey(), entry.getValue(), release), done),
        _ -> {
          if (remainingShards.isEmpty()) {
            callback.accept(
                new Measurement(lagsByGroup, unmeasuredRangeCount, callCount, itemCount));
          } else {
            eventLoop.schedule(SLICE_PAUSE_NANOS, this::measureNextSlice);
          }
        });
  }

  private void addRange(GroupPositions range, Map<Endpoint, List<GroupPositions>> rangesByLeader) {
    SegmentId segment = range.activeSegment();
    Member leader = control.membership().findMember(range.leaderId());
    if (segment == null) {
      addLags(range, range.bounds().getSealedEndOffset());
    } else if (leader == null || leader.isDead()) {
      addLags(range, -1);
    } else {
      rangesByLeader
          .computeIfAbsent(
              Endpoint.ofRange(leader.info(), segment.rangeId()), _ -> new ArrayList<>())
          .add(range);
    }
  }

  private void askLeader(Endpoint leader, List<GroupPositions> ranges, Consumer<Boolean> done) {
    callCount++;
    var request = CommitOffsetsRequest.newBuilder();
    ranges.forEach(
        range -> request.addSegments(Objects.requireNonNull(range.activeSegment()).toKey()));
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
  private void addLags(GroupPositions range, long endOffset) {
    if (endOffset < 0) {
      unmeasuredRangeCount++;
    }
    long knownEndOffset = Math.max(endOffset, range.bounds().getSealedEndOffset());
    range
        .offsetsByGroup()
        .forEach((group, offset) ->
            lagsByGroup.merge(
                List.of(group),
                LagReader.countLag(range.bounds(), offset, knownEndOffset),
                Long::sum));
  }
}
