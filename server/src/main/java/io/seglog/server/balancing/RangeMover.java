package io.seglog.server.balancing;

import io.seglog.protocol.RangeId;
import io.seglog.replication.RollTarget;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Starts planned rolls, hottest range first, within the broker's {@link RollBudget}. */
final class RangeMover {
  private static final int STEPS_PER_SECOND = 10;
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1) / STEPS_PER_SECOND;
  private static final int MIN_MOVES_PER_STEP = 3;
  private static final int MIN_RANGES_PER_REQUEST = 10;

  /** Unfinished loads, recoveries and rolls above which only one move starts per step. */
  private static final int MAX_TRANSITION_COUNT = 16;

  /** Gathering leaves this much of the budget to balancing, which G5 depends on. */
  private static final int BALANCING_ROLL_COUNT = 48;

  /** A move that has not happened this long after its start has been abandoned. */
  private static final long MOVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** After this long in the queue, a move's destination may no longer have the capacity. */
  private static final long MAX_QUEUED_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Ranges whose write rates are within this power of two move in the order of their shards. */
  private static final int RATE_CLASS_BITS = 2;

  record Move(RangeId rangeId, RollTarget target, long bytesPerSecond) {
    private int classifyRate() {
      return (Long.SIZE - Long.numberOfLeadingZeros(bytesPerSecond)) / RATE_CLASS_BITS;
    }
  }

  /** {@code budgeted} is set if the move has consumed its roll already. */
  private record QueuedMove(Move move, boolean budgeted, long queuedNanos) {}

  private final Broker broker;
  private final Clock clock;
  private final RollBudget budget;
  private final LongAdder rollCount;

  /** The moves of one shard and step share their Raft rounds, which are most of a move's cost. */
  private final Comparator<Move> moveOrder;

  private final Map<RangeId, QueuedMove> queuedMoves = new LinkedHashMap<>();
  private final SequencedMap<RangeId, Long> startNanosByRange = new LinkedHashMap<>();
  private boolean running;

  RangeMover(Broker broker) {
    this.broker = broker;
    Environment environment = broker.controlLoop().environment();
    clock = environment.clock();
    budget = new RollBudget(clock, () -> broker.controlLoop().membership().getLocalMember().load());
    moveOrder =
        Comparator.comparingInt(Move::classifyRate)
            .reversed()
            .thenComparing(Move::rangeId, RangeId.createShardOrder(0));
    rollCount =
        environment
            .metrics()
            .registerCounter(
                "balancing_rolls", "Segments rolled early to even out load or to gather a group.");
  }

  int getAvailableMoveCount() {
    return budget.getRollCount();
  }

  /** Returns the limit on single ranges per request, which keeps a plan out of the cold tail. */
  int getMaxRangesPerRequest() {
    return Math.max(MIN_RANGES_PER_REQUEST, (int) (2 * budget.getRollsPerSecond()));
  }

  /** Returns the gathering moves that the budget allows before a queued one expires. */
  int getMaxFragmentSize() {
    return RollBudget.MAX_ROLL_COUNT
        - BALANCING_ROLL_COUNT
        + (int) (budget.getRollsPerSecond() * (double) MAX_QUEUED_NANOS / 1e9);
  }

  /** Queues one of {@link #getAvailableMoveCount} moves. */
  void addBalancingMove(Move move) {
    budget.consumeRoll();
    queueMove(move, /* budgeted= */ true);
  }

  /** Queues a move that waits for the budget. */
  void addGatheringMove(Move move) {
    queueMove(move, /* budgeted= */ false);
  }

  boolean isMoving(RangeId rangeId) {
    while (!startNanosByRange.isEmpty()
        && clock.getNanoTime() - startNanosByRange.firstEntry().getValue() > MOVE_NANOS) {
      startNanosByRange.pollFirstEntry();
    }
    return queuedMoves.containsKey(rangeId) || startNanosByRange.containsKey(rangeId);
  }

  private void queueMove(Move move, boolean budgeted) {
    queuedMoves.put(move.rangeId(), new QueuedMove(move, budgeted, clock.getNanoTime()));
    if (!running) {
      running = true;
      broker.getEventLoop().execute(this::runStep);
    }
  }

  private void runStep() {
    queuedMoves
        .values()
        .removeIf(queued -> clock.getNanoTime() - queued.queuedNanos() > MAX_QUEUED_NANOS);
    running = !queuedMoves.isEmpty();
    if (running) {
      broker.<Long>queryDataLoops(
          (loop, done) -> done.accept(loop.replication().countRangesInTransition()),
          counts -> {
            startHottestMoves(counts.stream().mapToLong(Long::longValue).sum());
            broker.getEventLoop().schedule(STEP_NANOS, this::runStep);
          });
    }
  }

  /** A saturated loop or shard finishes its transitions slowly, and so gets fewer moves. */
  private void startHottestMoves(long transitionCount) {
    int maxMoveCount =
        Math.max(
            MIN_MOVES_PER_STEP, (int) Math.ceil(budget.getRollsPerSecond() / STEPS_PER_SECOND));
    boolean mayGather = budget.getRollCount() > BALANCING_ROLL_COUNT;
    List<QueuedMove> hottestMoves =
        queuedMoves.values().stream()
            .filter(queued -> queued.budgeted() || mayGather)
            .sorted(Comparator.comparing(QueuedMove::move, moveOrder))
            .limit(Math.clamp(MAX_TRANSITION_COUNT - transitionCount, 1, maxMoveCount))
            .toList();
    for (QueuedMove queued : hottestMoves) {
      if (!queued.budgeted()) {
        budget.consumeRoll();
      }
      startMove(queued.move());
    }
  }

  private void startMove(Move move) {
    queuedMoves.remove(move.rangeId());
    startNanosByRange.putLast(move.rangeId(), clock.getNanoTime());
    DataLoop loop = broker.dataLoops().get(move.rangeId().getLoopIndex(broker.dataLoops().size()));
    loop.getEventLoop()
        .execute(() -> {
          if (loop.replication().rollRange(move.rangeId(), move.target())) {
            rollCount.increment();
          }
        });
  }
}
