package io.seglog.groups.coordinator;

import io.seglog.protocol.message.CommitTicket;
import io.seglog.protocol.message.CommittedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a delayed commit from outside a group from overwriting a later one, in one topic. Such a
 * commit has no member to fence. Its ticket is a time on the coordinator's monotonic clock at which
 * it had not been sent yet.
 */
final class CommitOrder {
  /**
   * A change from another coordinator, whose tickets are not comparable.
   *
   * @param nanos a time after that coordinator's last write
   * @param idleMillis how long before {@code nanos} that write was, on the shard's clock
   */
  record Takeover(long nanos, long idleMillis) {
    boolean mayOvertake(CommitTicket ticket) {
      long toleranceNanos =
          ticket.getUsesShardClock() ? TimeUnit.MILLISECONDS.toNanos(idleMillis) : 0;
      return nanos - ticket.getNanos() > toleranceNanos;
    }
  }

  private final Map<Integer, Long> ticketNanosByRange = new HashMap<>();
  private final @Nullable Takeover takeover;

  CommitOrder(@Nullable Takeover takeover) {
    this.takeover = takeover;
  }

  /** Records a commit, or returns false if a later one may have written one of its ranges. */
  boolean admitCommit(CommitTicket ticket, List<CommittedOffset> offsets) {
    long ticketNanos = ticket.getNanos();
    if ((takeover != null && takeover.mayOvertake(ticket))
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
