package io.seglog.transactions;

import io.seglog.membership.BrokerRelay;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Selects the broker that lists all transactions for a client that asks every broker of its last
 * Metadata response. That is the one with the lowest id. The response may lack a broker that has
 * just joined or returned, so the next one lists them too.
 */
public final class ListerSelector {
  /** Covers the gossip about a broker, and the time from a Metadata response to its requests. */
  private static final long ARRIVAL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record Presence(long incarnation, boolean isDead, long settledNanos) {}

  private final BrokerRelay relay;
  private final Membership membership;
  private final Clock clock;
  private final long startNanos;
  private final Map<Integer, Presence> presencesByBrokerId = new HashMap<>();

  ListerSelector(RpcNode rpc, Membership membership, BrokerRelay relay) {
    this.relay = relay;
    this.membership = membership;
    clock = rpc.getEnvironment().clock();
    startNanos = clock.getNanoTime();
    membership.listMembers().forEach(this::recordPresence);
    membership.addListener(rpc.getEnvironment().eventLoop(), this::recordPresence);
    rpc.registerMethod(
        CoordinatorMethods.PING_LISTER,
        call -> call.sendResponse(membership.getLocalMember().identity()));
  }

  /**
   * Reports whether this broker must list the transactions. It fails if the other broker that would
   * does not answer or has restarted, because the client may already know that it is dead.
   *
   * @param isAdvertised selects the brokers that the client can know
   */
  public void checkLocalRole(Predicate<Member> isAdvertised, Consumer<Result<Boolean>> callback) {
    int localId = membership.getLocalMember().getBrokerId();
    Optional<Member> lister =
        membership.getView(MemberViews.LIVE).stream()
            .takeWhile(member -> member.getBrokerId() < localId)
            .filter(member -> isAdvertised.test(member) && isSettled(member))
            .findFirst();
    if (lister.isEmpty()) {
      callback.accept(Result.ofValue(true));
      return;
    }
    relay.queryBroker(
        Endpoint.ofControlLoop(lister.get().info()),
        CoordinatorMethods.PING_LISTER,
        Empty.getDefaultInstance(),
        CoordinatorMethods.TIMEOUT_NANOS,
        result ->
            callback.accept(
                result.flatMap(identity ->
                    identity.equals(lister.get().identity())
                        ? Result.ofValue(false)
                        : Result.ofFailure(
                            ErrorCode.UNREACHABLE,
                            "brokerId=" + identity.getBrokerId() + " has restarted"))));
  }

  private boolean isSettled(Member member) {
    Presence presence = presencesByBrokerId.get(member.getBrokerId());
    return presence != null
        && !presence.isDead()
        && presence.incarnation() == member.identity().getIncarnation()
        && clock.getNanoTime() - presence.settledNanos() >= 0;
  }

  private void recordPresence(Member member) {
    long incarnation = member.identity().getIncarnation();
    Presence previous = presencesByBrokerId.get(member.getBrokerId());
    if (previous != null
        && previous.incarnation() == incarnation
        && previous.isDead() == member.isDead()) {
      return;
    }
    long nowNanos = clock.getNanoTime();
    // The members that this broker learns of while it joins have not arrived themselves.
    boolean isInitial =
        !membership.isReady() || (previous == null && nowNanos - startNanos < ARRIVAL_PERIOD_NANOS);
    presencesByBrokerId.put(
        member.getBrokerId(),
        new Presence(
            incarnation, member.isDead(), isInitial ? nowNanos : nowNanos + ARRIVAL_PERIOD_NANOS));
  }
}
