package io.seglog.replication;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Route;
import java.util.ArrayList;
import java.util.List;

/** The latest ranges that one data loop has handed to other leaders, numbered from 0. */
public final class MoveLog {
  /** Several groups of handovers. A reader that is further behind misses the oldest moves. */
  private static final int CAPACITY = 512;

  /** The route of a range just after its move. */
  public record Move(RangeId rangeId, Route route) {}

  private final List<Move> moves = new ArrayList<>();
  private long endNumber;

  public void addMove(RangeId rangeId, Route route) {
    if (moves.size() < CAPACITY) {
      moves.add(new Move(rangeId, route));
    } else {
      moves.set((int) (endNumber % CAPACITY), new Move(rangeId, route));
    }
    endNumber++;
  }

  /** Returns the number of the next move. */
  public long getEndNumber() {
    return endNumber;
  }

  /** Returns the retained moves from {@code firstNumber} on, oldest first. */
  public List<Move> listMoves(long firstNumber) {
    var listed = new ArrayList<Move>();
    for (long number = Math.max(firstNumber, endNumber - CAPACITY); number < endNumber; number++) {
      listed.add(moves.get((int) (number % CAPACITY)));
    }
    return listed;
  }
}
