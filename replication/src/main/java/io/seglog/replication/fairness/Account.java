package io.seglog.replication.fairness;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** What one tenant or connection has in flight, and the senders that wait until that is less. */
final class Account {
  /** A paused sender. {@code finishTag} orders it as in self-clocked fair queueing. */
  record Waiter(AppendSender sender, long finishTag, Runnable callback) {}

  private static final Comparator<Waiter> FINISH_ORDER =
      Comparator.comparingLong(Waiter::finishTag);

  final Queue<Waiter> waiters = new PriorityQueue<>(1, FINISH_ORDER);
  long inFlightCost;

  /** The finish tag of the sender that resumed last. */
  long virtualTime;

  boolean isIdle() {
    return inFlightCost == 0 && waiters.isEmpty();
  }
}
