package io.seglog.replication.leader;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.placement.FailureDomains;
import io.seglog.membership.placement.FailureDomains.Colocation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The followers that a new segment would get now, for comparison with those of active segments. */
final class FollowerOffer {
  /** A segment that was opened around a failure stays until the cluster has settled. */
  private static final long MIN_REGROUP_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final SuccessorPlanner planner;
  private final Membership membership;
  private final DecommissionPace decommissionPace;
  private final DegradationPace degradationPace;
  private final FailureDomains domains;
  private final int localBrokerId;
  private final int followerCount;
  private final boolean healthy;
  private final Colocation colocation;
  private final boolean avoidsDegraded;
  private final boolean isCatchingUp;
  private final List<Integer> currentPairIds;

  FollowerOffer(
      LeaderContext context,
      DecommissionPace decommissionPace,
      DegradationPace degradationPace,
      ReturnedBrokers returnedBrokers) {
    this.degradationPace = degradationPace;
    this.decommissionPace = decommissionPace;
    planner = context.planner();
    membership = context.getLoop().membership();
    domains = context.getLoop().placement().getFailureDomains();
    localBrokerId = context.getLoop().identity().getBrokerId();
    List<Integer> followerIds =
        planner.selectPreferredFollowers().stream().map(Member::getBrokerId).toList();
    currentPairIds = planner.findCurrentPair().stream().map(Member::getBrokerId).toList();
    followerCount = followerIds.size();
    healthy = followerIds.stream().allMatch(id -> planner.findUsablePeer(id) != null);
    avoidsDegraded = healthy && followerIds.stream().noneMatch(membership::isDegraded);
    isCatchingUp = followerIds.stream().anyMatch(returnedBrokers::isCatchingUp);
    colocation = domains.classifyReplicas(localBrokerId, followerIds);
  }

  /** Returns whether {@code segment} should roll to replace, add or spread its followers. */
  boolean shouldReplaceFollowers(RangeLeaderStateMachine range, ActiveSegment segment) {
    if (followerCount == 0) {
      return false;
    }
    var followerIds = new ArrayList<Integer>(2);
    boolean hasFailedLink = false;
    for (FollowerLink link : segment.listLinks()) {
      Member follower = membership.findMember(link.getFollower().getBrokerId());
      if (follower == null
          || (avoidsDegraded && follower.isDegraded() && degradationPace.isRollDue(follower, range))
          || (planner.isLeaving(follower)
              && decommissionPace.isRollDue(follower, segment.getSegmentId().rangeId()))) {
        return true;
      }
      hasFailedLink |= !segment.isLive(link) || link.isHeldTooLong();
      followerIds.add(follower.getBrokerId());
    }
    // A roll to a suspected follower would repeat in every sweep if the suspicion is right.
    return healthy && (hasFailedLink || hasPreferredPlacement(followerIds));
  }

  /** Returns whether a roll would move {@code segment} from other links to the current pair's. */
  boolean regroups(ActiveSegment segment, long nowNanos) {
    return currentPairIds.size() == 2
        && nowNanos - segment.getOpenedAtNanos() >= MIN_REGROUP_AGE_NANOS
        && segment.listLinks().stream()
            .anyMatch(link -> !currentPairIds.contains(link.getFollower().getBrokerId()));
  }

  /**
   * A roll pauses appends for longer if a follower catches up, so only a missing copy is urgent.
   */
  private boolean hasPreferredPlacement(List<Integer> followerIds) {
    return followerCount == followerIds.size()
        ? !isCatchingUp
            && colocation.compareTo(domains.classifyReplicas(localBrokerId, followerIds)) < 0
        : followerCount > followerIds.size();
  }
}
