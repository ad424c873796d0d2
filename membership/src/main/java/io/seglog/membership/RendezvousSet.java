package io.seglog.membership;

import io.seglog.protocol.Hashes;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The candidates of a rendezvous hash. Their ids are in an array, which a selection scans. */
public final class RendezvousSet {
  private final List<Member> members;
  private final int[] brokerIds;

  /** {@code members} must not be empty. */
  public RendezvousSet(List<Member> members) {
    this.members = members;
    brokerIds = members.stream().mapToInt(Member::getBrokerId).toArray();
  }

  /** Returns the first member with the highest {@code rank} of its score for {@code keyHash}. */
  public Member selectMember(long keyHash, LongUnaryOperator rank) {
    int bestIndex = 0;
    long highestRank = Long.MIN_VALUE;
    for (int index = 0; index < brokerIds.length; index++) {
      long memberRank = rank.applyAsLong(Hashes.computeRendezvousScore(keyHash, brokerIds[index]));
      if (memberRank > highestRank) {
        bestIndex = index;
        highestRank = memberRank;
      }
    }
    return members.get(bestIndex);
  }
}
