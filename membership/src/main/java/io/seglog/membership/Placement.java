package io.seglog.membership;

import io.seglog.membership.placement.FailureDomains;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses brokers by data center, rack and load. Thread-safe: callers pass their loop's generator.
 * {@code isExcluded} rejects broker ids that the caller knows to be unusable before gossip does.
 */
public interface Placement {
  /** Returns the local broker's bounded peer set. */
  List<Member> listPeers();

  /**
   * Returns the followers of a new segment: the less loaded of two of the leader's replica sets.
   * Returns fewer than two only if too few brokers are usable.
   */
  List<Member> selectFollowers(Member leader, IntPredicate isExcluded, RandomGenerator random);

  /**
   * Like {@link #selectFollowers}, but prefers a suspected or excluded peer in another failure
   * domain to a healthy one in the leader's own. Only confirmed failures thus colocate the two.
   */
  List<Member> selectRemoteFollowers(
      Member leader, IntPredicate isExcluded, RandomGenerator random);

  FailureDomains getFailureDomains();

  /** Returns a lightly loaded peer to which the local broker can hand a range, or null. */
  @Nullable Member selectNextLeader(IntPredicate isExcluded, RandomGenerator random);

  /**
   * Returns evenly spread leaders for ranges with no active segment; none if no broker is usable.
   */
  List<Member> selectRangeLeaders(int rangeCount, RandomGenerator random);

  /**
   * Returns the usable broker of the whole cluster that best adds to {@code holderIds}: from the
   * data center, then the rack, with the fewest holders, then with the lowest {@code cost}. Serves
   * both repair and Raft membership.
   */
  @Nullable Member selectAdditionalReplica(
      List<Integer> holderIds, IntPredicate isExcluded, ToLongFunction<Member> cost);
}
