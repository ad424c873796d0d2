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
   * Returns the leader's follower pair with {@code pairIndex}, which is cyclic. For one index, each
   * broker follows about two leaders. Omits a member that is unusable, degraded, or much fuller or
   * busier than most peers.
   */
  List<Member> findFollowerPair(Member leader, long pairIndex, IntPredicate isExcluded);

  /**
   * Returns the followers of a new segment: the pair with {@code pairIndex}, with one of a few
   * substitutes for an omitted member. Returns fewer than two only if too few brokers are usable.
   */
  List<Member> selectFollowers(
      Member leader, long pairIndex, IntPredicate isExcluded, RandomGenerator random);

  /**
   * Like {@link #selectFollowers}, but prefers a suspected or excluded peer in another failure
   * domain to a healthy one in the leader's own. Only confirmed failures thus colocate the two.
   */
  List<Member> selectRemoteFollowers(
      Member leader, long pairIndex, IntPredicate isExcluded, RandomGenerator random);

  FailureDomains getFailureDomains();

  /** Returns one of the few peers to which the local broker hands its ranges, or null. */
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
