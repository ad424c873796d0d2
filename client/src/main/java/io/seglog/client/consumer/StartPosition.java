package io.seglog.client.consumer;

import io.seglog.client.common.Arguments;
import io.seglog.protocol.ClientMethods;

/** Where a consumer starts to read a range. */
public sealed interface StartPosition {
  /** The oldest retained record. */
  StartPosition EARLIEST = new AtTimestamp(ClientMethods.EARLIEST_TIMESTAMP);

  /** The end of the range at some time after the assignment. */
  StartPosition LATEST = new AtTimestamp(ClientMethods.LATEST_TIMESTAMP);

  /** A known offset. */
  record AtOffset(long offset) implements StartPosition {}

  /**
   * An offset that the range's leader finds; {@code timestamp} is as in {@code FindOffsetRequest}.
   */
  record AtTimestamp(long timestamp) implements StartPosition {}

  /** Starts at {@code offset}, which must be retained or be the end of the range. */
  static StartPosition ofOffset(long offset) {
    Arguments.checkInterval("offset", offset, 0L, Long.MAX_VALUE);
    return new AtOffset(offset);
  }

  /** Starts at the first record with at least this timestamp, or else at the end of the range. */
  static StartPosition ofTimestamp(long epochMillis) {
    Arguments.checkInterval("epochMillis", epochMillis, 0L, Long.MAX_VALUE);
    return new AtTimestamp(epochMillis);
  }
}
