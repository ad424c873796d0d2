package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommittedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Keeps a delayed commit from outside a group from overwriting a later one, in one topic. Such a
 * commit has no member to fence. Its ticket is a time on the coordinator's monotonic clock at which
 * it had not been sent yet.
 */
final class CommitOrder {
  private final Map<Integer, Long> ticketNanosByRange = new HashMap<>();

  /** A time after the last commit of another coordinator, whose tickets are not comparable. */
  private final OptionalLong takeoverNanos;

  CommitOrder(OptionalLong takeoverNanos) {
    this.takeoverNanos = takeoverNanos;
  }

  /** Records a commit, or returns false if a later one may have written one of its ranges. */
  boolean admitCommit(long ticketNanos, List<CommittedOffset> offsets) {
    if (ticketNanos - takeoverNanos.orElse(ticketNanos) < 0
        || offsets.stream()
            .anyMatch(offset ->
                ticketNanos - ticketNanosByRange.getOrDefault(offset.getRangeIndex(), ticketNanos)
                    < 0)) {
      return false;
    }
    offsets.forEach(offset -> ticketNanosByRange.put(offset.getRangeIndex(), ticketNanos));
    return true;
  }
}
