package io.seglog.kafka.gateway;

import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.membership.RendezvousSet;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongUnaryOperator;

/**
 * Selects a client's gateway by rendezvous hashing. A client asks any broker, so the choice depends
 * only on what all its connections share. Every broker serves every client, so no guarantee depends
 * on brokers agreeing. Thread-safe.
 */
public record GatewaySelector(
    Membership membership, ClientNetwork network, String clientHost, String clientId) {
  private static final MemberView<Map<ClientNetwork, Candidates>> CANDIDATES_BY_NETWORK =
      new MemberView<>(MemberView.Scope.LIVENESS, _ -> new ConcurrentHashMap<>());

  /** The members that are greatest in {@code fitnessOrder}. */
  record Candidates(RendezvousSet members, Comparator<Member> fitnessOrder) {
    static Candidates findFittest(List<Member> members) {
      Comparator<Member> order = createFitnessOrder(members);
      Member fittest = Collections.max(members, order);
      return new Candidates(
          new RendezvousSet(
              members.stream().filter(member -> order.compare(member, fittest) == 0).toList()),
          order);
    }

    Member selectGateway(String clientHost, String clientId) {
      long clientHash = Hashes.mixBits(TopicNames.hashName(clientHost + ' ' + clientId));
      return members.selectMember(clientHash, LongUnaryOperator.identity());
    }
  }

  public Member selectGateway() {
    return getCandidates().selectGateway(clientHost, clientId);
  }

  /**
   * Returns whether this broker should send the client to a fitter one. A gateway that has only
   * lost the hash to a new broker keeps the client until that refreshes its metadata.
   */
  public boolean shouldReleaseClient() {
    Member localMember = membership.getLocalMember();
    return (localMember.state() != BrokerState.ACTIVE
            || localMember.isDegraded()
            || localMember.load().getHasCutLink())
        && getCandidates().fitnessOrder().compare(selectGateway(), localMember) > 0;
  }

  private Candidates getCandidates() {
    return membership
        .getView(CANDIDATES_BY_NETWORK)
        .computeIfAbsent(
            network, _ -> Candidates.findFittest(network.filterMembers(membership.listMembers())));
  }

  /**
   * Cut links count only while a third of the brokers have none. If nobody reaches one broker, that
   * would otherwise get all clients.
   */
  private static Comparator<Member> createFitnessOrder(List<Member> members) {
    List<Member> liveMembers = members.stream().filter(member -> !member.isDead()).toList();
    boolean avoidsCutLinks =
        3 * liveMembers.stream().filter(member -> !member.load().getHasCutLink()).count()
            >= liveMembers.size();
    return Comparator.comparing((Member member) -> !member.isDead())
        .thenComparing(member -> !member.load().getUnconnectable())
        .thenComparing(member -> member.state() == BrokerState.ACTIVE)
        .thenComparing(member -> member.liveness() == Liveness.ALIVE)
        .thenComparing(member -> !member.isDegraded())
        .thenComparing(member -> !(avoidsCutLinks && member.load().getHasCutLink()));
  }
}
