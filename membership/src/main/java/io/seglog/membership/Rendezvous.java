package io.seglog.membership;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerState;
import java.util.List;

/** Assigns keys to brokers by rendezvous hashing. A key's hash must have mixed bits. */
public final class Rendezvous {
  /** A stopping, draining or degraded broker is a candidate only if all live brokers are such. */
  private record Candidates(RendezvousSet members, boolean areActive) {}

  private static final MemberView<Candidates> CANDIDATES =
      new MemberView<>(MemberView.Scope.CONFIRMED_STATUS, Rendezvous::findCandidates);

  private Rendezvous() {}

  /** Returns the live broker with the highest score for {@code keyHash}, or else the local one. */
  public static Member selectCoordinator(Membership membership, long keyHash) {
    Candidates candidates = membership.getView(CANDIDATES);
    long sign = candidates.areActive() ? 1 : -1;
    return candidates.members().selectMember(keyHash, score -> sign * (score >>> 1));
  }

  /** Returns whether {@code member} can be selected while any broker is active. */
  public static boolean isActiveCandidate(Member member) {
    return !member.isDead() && member.state() == BrokerState.ACTIVE && !member.isDegraded();
  }

  private static Candidates findCandidates(Membership membership) {
    List<Member> liveMembers = membership.getView(MemberViews.LIVE);
    List<Member> activeMembers =
        liveMembers.stream().filter(Rendezvous::isActiveCandidate).toList();
    return activeMembers.isEmpty()
        ? new Candidates(
            new RendezvousSet(
                liveMembers.isEmpty() ? List.of(membership.getLocalMember()) : liveMembers),
            /* areActive= */ false)
        : new Candidates(new RendezvousSet(activeMembers), /* areActive= */ true);
  }

  /** Returns a score of at least 0, which does not depend on the state of {@code member}. */
  public static long computeScore(long keyHash, Member member) {
    return Hashes.computeRendezvousScore(keyHash, member.getBrokerId()) >>> 1;
  }
}
