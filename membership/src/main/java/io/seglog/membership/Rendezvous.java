package io.seglog.membership;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.message.BrokerState;

/** Assigns keys to brokers by rendezvous hashing. A key's hash must have mixed bits. */
public final class Rendezvous {
  private Rendezvous() {}

  /** Returns the live broker with the highest score for {@code keyHash}, or else the local one. */
  public static Member selectCoordinator(Membership membership, long keyHash) {
    Member coordinator = membership.getLocalMember();
    long highestScore = Long.MIN_VALUE;
    for (Member member : membership.listMembers()) {
      // A stopping, draining or degraded broker has a negative score, so it wins only if all are.
      long score =
          computeScore(keyHash, member)
              * (member.state() == BrokerState.ACTIVE && !member.isDegraded() ? 1 : -1);
      if (!member.isDead() && score > highestScore) {
        coordinator = member;
        highestScore = score;
      }
    }
    return coordinator;
  }

  /** Returns a score of at least 0, which does not depend on the state of {@code member}. */
  public static long computeScore(long keyHash, Member member) {
    return Hashes.computeRendezvousScore(keyHash, member.getBrokerId()) >>> 1;
  }
}
