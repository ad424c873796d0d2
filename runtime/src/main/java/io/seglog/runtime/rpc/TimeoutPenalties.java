package io.seglog.runtime.rpc;

import io.seglog.runtime.EventLoop;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The brokers on which a read has timed out recently, and which a reader thus tries last. */
public final class TimeoutPenalties {
  private static final long PENALTY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final EventLoop eventLoop;
  private final Set<Integer> brokerIds = new HashSet<>();

  public TimeoutPenalties(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  public void penalizeBroker(int brokerId) {
    if (brokerIds.add(brokerId)) {
      eventLoop.schedule(PENALTY_NANOS, () -> brokerIds.remove(brokerId));
    }
  }

  public boolean isPenalized(int brokerId) {
    return brokerIds.contains(brokerId);
  }
}
