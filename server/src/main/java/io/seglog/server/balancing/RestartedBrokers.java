package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.runtime.Environment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Knows which brokers have just restarted. A client that has kept dialing one waits before its next
 * attempt, and would not read or write a range that the broker leads until then.
 */
final class RestartedBrokers {
  /** The default of librdkafka's {@code reconnect.backoff.max.ms}. */
  private static final long MAX_RECONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record KnownProcess(long incarnation, long reachableAtNanos) {}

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
    return processesByBroker.merge(
        member.getBrokerId(),
        new KnownProcess(incarnation, environment.clock().getNanoTime()),
        (known, seen) ->
            known.incarnation() == incarnation
                ? known
                : new KnownProcess(
                    incarnation, seen.reachableAtNanos() + MAX_RECONNECT_DELAY_NANOS));
  }
}
