package io.seglog.raft;

import io.seglog.protocol.message.raft.LogPosition;
import java.util.Comparator;

/** Creates and compares {@link LogPosition} values. */
public final class LogPositions {
  /** The end of the empty log. */
  public static final LogPosition ZERO = LogPosition.getDefaultInstance();

  /** Orders the ends of logs from the least to the most up to date. */
  public static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private LogPositions() {}

  public static LogPosition create(long term, long index) {
    return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
  }

  /** Returns whether a log that ends at {@code first} is less up to date than {@code second}. */
  static boolean isBefore(LogPosition first, LogPosition second) {
    return first.getTerm() != second.getTerm()
        ? first.getTerm() < second.getTerm()
        : first.getIndex() < second.getIndex();
  }

  static LogPosition selectLater(LogPosition first, LogPosition second) {
    return isBefore(first, second) ? second : first;
  }
}
