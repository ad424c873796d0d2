package io.seglog.server.listener;

import io.seglog.protocol.RangeId;
import io.seglog.protocol.TopicId;
import io.seglog.replication.MoveLog;
import java.util.BitSet;
import java.util.List;

/**
 * Selects the moves that concern one producer. It would otherwise learn of each with its next
 * append to that range, and until then stall if the former leader fails.
 */
final class MoveAnnouncer {
  private static final int FILTER_BIT_COUNT = 1024;

  private final MoveLog moveLog;

  /** The hashes of the topics that the connection has written. */
  private final BitSet topicFilter = new BitSet();

  private long nextNumber;

  MoveAnnouncer(MoveLog moveLog) {
    this.moveLog = moveLog;
    nextNumber = moveLog.getEndNumber();
  }

  void recordAppend(RangeId rangeId) {
    topicFilter.set(getBitIndex(rangeId.getTopicId()));
  }

  /** Returns the moves since the last call, which may include some of unwritten topics. */
  List<MoveLog.Move> takeMoves() {
    if (nextNumber == moveLog.getEndNumber()) {
      return List.of();
    }
    List<MoveLog.Move> moves = moveLog.listMoves(nextNumber);
    nextNumber = moveLog.getEndNumber();
    return moves.stream()
        .filter(move -> topicFilter.get(getBitIndex(move.rangeId().getTopicId())))
        .toList();
  }

  private static int getBitIndex(TopicId topicId) {
    return Math.floorMod(topicId.getNameHash(), FILTER_BIT_COUNT);
  }
}
