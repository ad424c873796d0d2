package io.seglog.protocol;

import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.Truncation;

/** Relates a reader's position to the unclean seals of its range. */
public final class Truncations {
  private Truncations() {}

  /**
   * Returns {@code offset}, or the lower end at which {@code epoch} or a later one was truncated.
   */
  public static long limitOffset(Route route, int epoch, long offset) {
    for (Truncation truncation : route.getTruncationsList()) {
      if (truncation.getEpoch() >= epoch) {
        return Math.min(offset, truncation.getEndOffset());
      }
    }
    return offset;
  }
}
