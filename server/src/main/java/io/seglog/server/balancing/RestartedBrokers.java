package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Knows which brokers have just restarted, or returned from an outage. A client that has kept
 * dialing one waits before its next attempt, and would not read or write a range that the broker
 * leads until then.
 */
final class RestartedBrokers {
  /** The default of librdkafka's {@code reconnect.backoff.max.ms}. */
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A returned broker first catches up, and the network that cut it off may fail again. */
  private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record KnownProcess(long incarnation, boolean dead, long reachableAtNanos) {}

  private final Environment environment;
  private final Map<Integer, KnownProcess> processesByBroker = new HashMap<>();

  RestartedBrokers(Environment environment, Membership membership) {
    this.environment = environment;
    membership.listMembers().forEach(this::recordMember);
    membership.addListener(environment.eventLoop(), this::recordMember);
  }

  boolean awaitsReconnects(Member member) {
    return environment.clock().getNanoTime() - recordMember(member).reachableAtNanos() < 0;
  }

  private KnownProcess recordMember(Member member) {
    long incarnation = member.identity().getIncarnation();
    long nowNanos = environment.clock().getNanoTime();
    KnownProcess known = processesByBroker.get(member.getBrokerId());
    long reachableAtNanos;
    if (known == null) {
      reachableAtNanos = nowNanos;
    } else if (known.incarnation() != incarnation) {
      reachableAtNanos = nowNanos + MAX_RECONNECT_DELAY_NANOS;
    } else {
      reachableAtNanos = known.dead() ? nowNanos + RETURN_DELAY_NANOS : known.reachableAtNanos();
    }
    var process = new KnownProcess(incarnation, member.isDead(), reachableAtNanos);
    processesByBroker.put(member.getBrokerId(), process);
    return process;
  }
}
