package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.runtime.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The brokers that were dead and have returned without a restart, while they catch up. */
final class ReturnedBrokers {
  /** A returned broker first spends its CPU time on its stale segments and shards. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final Clock clock;
  private final Map<Integer, Long> deadIncarnationsByBroker = new HashMap<>();
  private final Map<Integer, Long> returnNanosByBroker = new HashMap<>();

  ReturnedBrokers(Clock clock) {
    this.clock = clock;
  }

  void recordMember(Member member) {
    long incarnation = member.identity().getIncarnation();
    if (member.isDead()) {
      deadIncarnationsByBroker.put(member.getBrokerId(), incarnation);
      return;
    }
    Long deadIncarnation = deadIncarnationsByBroker.remove(member.getBrokerId());
    if (deadIncarnation != null && deadIncarnation == incarnation) {
      returnNanosByBroker.put(member.getBrokerId(), clock.getNanoTime());
    }
  }

  boolean isCatchingUp(int brokerId) {
    Long returnNanos = returnNanosByBroker.get(brokerId);
    return returnNanos != null && clock.getNanoTime() - returnNanos < CATCH_UP_NANOS;
  }
}
