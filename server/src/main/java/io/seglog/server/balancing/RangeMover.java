package io.seglog.server.balancing;

import io.seglog.protocol.RangeId;
import io.seglog.replication.RollTarget;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Starts planned rolls, hottest range first, at a rate that the shards can absorb. */
final class RangeMover {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_MOVES_PER_STEP = 48;

  /** Unfinished loads, recoveries and rolls above which no further move starts. */
  private static final int MAX_TRANSITION_COUNT = 128;

  /** A move that has not happened this long after its start has been abandoned. */
  private static final long MOVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  record Move(RangeId rangeId, RollTarget target, long bytesPerSecond) {}

  private final Broker broker;
  private final Clock clock;
  private final LongAdder rollCount;
  private final Map<RangeId, Move> queuedMoves = new LinkedHashMap<>();
  private final SequencedMap<RangeId, Long> startNanosByRange = new LinkedHashMap<>();
  private boolean running;

  RangeMover(Broker broker) {
    this.broker = broker;
    Environment environment = broker.controlLoop().environment();
    clock = environment.clock();
    rollCount =
        environment
            .metrics()
            .registerCounter(
                "balancing_rolls", "Segments rolled early to even out load or to gather a group.");
  }

  void addMove(Move move) {
    queuedMoves.put(move.rangeId(), move);
    if (!running) {
      running = true;
      broker.getEventLoop().execute(this::runStep);
    }
  }

  boolean isMoving(RangeId rangeId) {
    removeFinishedMoves();
    return queuedMoves.containsKey(rangeId) || startNanosByRange.containsKey(rangeId);
  }

  private void removeFinishedMoves() {
    while (!startNanosByRange.isEmpty()
        && clock.getNanoTime() - startNanosByRange.firstEntry().getValue() > MOVE_NANOS) {
      startNanosByRange.pollFirstEntry();
    }
  }

  private void runStep() {
    running = !queuedMoves.isEmpty();
    if (running) {
      broker.<Long>queryDataLoops(
          (loop, done) -> done.accept(loop.replication().countRangesInTransition()),
          counts -> {
            long transitionCount = counts.stream().mapToLong(Long::longValue).sum();
            // The minimum of 1 keeps blocked recoveries from stopping all moves.
            queuedMoves.values().stream()
                .sorted(Comparator.comparingLong(Move::bytesPerSecond).reversed())
                .limit(Math.clamp(MAX_TRANSITION_COUNT - transitionCount, 1, MAX_MOVES_PER_STEP))
                .toList()
                .forEach(this::startMove);
            broker.getEventLoop().schedule(STEP_NANOS, this::runStep);
          });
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
