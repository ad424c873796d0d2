package io.seglog.metadata.leader;

import static java.util.Objects.requireNonNullElse;

import io.seglog.membership.Member;
import io.seglog.metadata.state.CompactionSchedule;
import io.seglog.metadata.state.Topic;
import io.seglog.metadata.state.TopicTable;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.ReplicaMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.CompactionOrder;
import io.seglog.protocol.message.CompactionRequest;
import io.seglog.protocol.message.CompactionState;
import io.seglog.runtime.limits.Backoff;
import io.seglog.runtime.rpc.Endpoint;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Orders a broker to compact each range that is due. An order is a hint that is repeated with a
 * backoff, and a broker ignores one for a range that it is already compacting.
 */
final class CompactionPlanner {
  private static final int MAX_CHECKS_PER_TICK = 512;
  private static final Backoff ORDER_BACKOFF = Backoff.ofMillis(1000, 30_000);

  /** Gossip can reach a broker that this leader cannot. One failure must not end a long pass. */
  private static final int FAILURES_BEFORE_AVOIDANCE = 3;

  private static final long FAILURE_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final ShardContext context;
  private final TopicTable topics;
  private final ShardClock clock;
  private final ReplicaBatcher<CompactionOrder> orders;
  private final DueQueue<RangeId> dueRanges = new DueQueue<>();
  private final Map<RangeId, Integer> orderCountsByRange = new HashMap<>();
  private final Map<Endpoint, Integer> failureCountsByEndpoint = new HashMap<>();

  CompactionPlanner(ShardContext context, TopicTable topics, ShardClock clock) {
    this.context = context;
    this.topics = topics;
    this.clock = clock;
    orders = new ReplicaBatcher<>(context, this::sendOrders);
    for (Topic topic : topics.listTopics()) {
      for (int index = 0; topic.isCompacted() && index < topic.getRangeCount(); index++) {
        scheduleCheck(topic.getId().getRangeId(index));
      }
    }
  }

  void scheduleCheck(RangeId rangeId) {
    orderCountsByRange.remove(rangeId);
    dueRanges.scheduleKey(rangeId, Long.MIN_VALUE);
  }

  void runTick() {
    if (dueRanges.isEmpty() || !clock.hasBounds()) {
      return;
    }
    clock.sampleIfDue();
    long nowMillis = clock.getEarliestMillis();
    for (int count = 0; count < MAX_CHECKS_PER_TICK && dueRanges.hasDueKey(nowMillis); count++) {
      checkRange(dueRanges.removeFirstKey(), nowMillis);
    }
  }

  private void checkRange(RangeId rangeId, long nowMillis) {
    int orderCount = requireNonNullElse(orderCountsByRange.remove(rangeId), 0);
    Result<Topic> topic = topics.resolveTopic(rangeId.toKey());
    CompactionSchedule schedule =
        topic.isSuccess()
            ? CompactionSchedule.findSchedule(topic.getValue(), rangeId.index()).orElse(null)
            : null;
    if (schedule == null) {
      return;
    }
    long dueMillis = schedule.computeOrderMillis();
    if (dueMillis <= nowMillis) {
      selectCompactor(rangeId, topic.getValue().getRange(rangeId.index()).getCompaction(), schedule)
          .ifPresent(member ->
              orders.addItem(
                  member.getBrokerId(), rangeId, schedule.createOrder(rangeId, nowMillis)));
      orderCountsByRange.put(rangeId, orderCount + 1);
      dueMillis =
          nowMillis
              + 1
              + TimeUnit.NANOSECONDS.toMillis(
                  ORDER_BACKOFF.computeDelayNanos(orderCount, getRandom()));
    }
    dueRanges.scheduleKey(rangeId, dueMillis);
  }

  private void sendOrders(Endpoint endpoint, List<CompactionOrder> items) {
    context.callReplica(
        endpoint,
        ReplicaMethods.COMPACT,
        CompactionRequest.newBuilder().addAllOrders(items).build(),
        result -> {
          if (result.isSuccess()) {
            failureCountsByEndpoint.remove(endpoint);
          } else if (failureCountsByEndpoint.merge(endpoint, 1, Integer::sum) == 1) {
            context
                .getEventLoop()
                .schedule(FAILURE_EXPIRY_NANOS, () -> failureCountsByEndpoint.remove(endpoint));
          }
        });
  }

  /** Prefers the broker of a running pass, which an order to another broker would end. */
  private Optional<Member> selectCompactor(
      RangeId rangeId, CompactionState state, CompactionSchedule schedule) {
    Predicate<Member> isReachable =
        member ->
            failureCountsByEndpoint.getOrDefault(Endpoint.ofRange(member.info(), rangeId), 0)
                < FAILURES_BEFORE_AVOIDANCE;
    return Stream.concat(
            state.hasCompactor() ? Stream.of(state.getCompactor()) : Stream.empty(),
            schedule.listDirtyReplicas().stream())
        .flatMap(
            replica -> Stream.ofNullable(context.membership().findMember(replica.getBrokerId())))
        .filter(isReachable.and(Member::mayAcceptSegments))
        .findFirst()
        .or(() -> selectMember(state, isReachable.and(Member::acceptsLoad)))
        // Any broker can end a pass, whose output may be why none accepts segments.
        .or(() ->
            selectMember(
                state, isReachable.and(member -> state.hasCompactor() && !member.isDead())));
  }

  private Optional<Member> selectMember(CompactionState state, Predicate<Member> isEligible) {
    return context.membership().listMembers().stream()
        .filter(isEligible)
        .min(
            Comparator.comparingLong(
                member -> Hashes.mixBits(state.getCleanOffset() + member.getBrokerId())));
  }

  private RandomGenerator getRandom() {
    return context.rpc().getEnvironment().random();
  }
}
