package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import java.util.OptionalDouble;

/** What gossip tells a leader about the heap of a range's followers, which copy its tables. */
record FollowerMemory(Membership membership) {
  /**
   * Returns the heap of the smallest follower that has reached {@code state.bytes}, as a fraction
   * of the local heap and at most 1, or nothing if no live follower has reached it.
   */
  OptionalDouble findFullHeapRatio(RangeLeaderStateMachine range) {
    OptionalDouble minRatio = OptionalDouble.empty();
    for (int followerId : range.getRoute().getFollowerIdsList()) {
      Member follower = membership.findMember(followerId);
      if (follower != null && !follower.isDead() && follower.load().getMemoryExhausted()) {
        minRatio = OptionalDouble.of(Math.min(minRatio.orElse(1), estimateHeapRatio(follower)));
      }
    }
    return minRatio;
  }

  /** The histories get a fixed share of each broker's heap, and 0 means that it is unknown. */
  private double estimateHeapRatio(Member follower) {
    long followerBytes = follower.load().getHistoryLimitBytes();
    long localBytes = membership.getLocalMember().load().getHistoryLimitBytes();
    return followerBytes == 0 || localBytes == 0 ? 1 : (double) followerBytes / localBytes;
  }
}
