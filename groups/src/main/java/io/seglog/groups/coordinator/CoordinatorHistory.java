package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.membership.Membership;
import io.seglog.membership.Rendezvous;
import io.seglog.protocol.message.Liveness;
import io.seglog.runtime.Clock;
import io.seglog.runtime.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Records since when each broker can coordinate groups. Confined to the control loop. */
public final class CoordinatorHistory {
  /**
   * The groups of which another broker may assume that this one coordinates them.
   *
   * @param stableBrokers the other brokers that could coordinate groups for the whole period
   * @param successors the brokers that may coordinate these groups now, apart from this one
   * @param local null if this broker could coordinate no group in the whole period
   */
  public record RecentGroups(
      List<Member> stableBrokers, List<Member> successors, @Nullable Member local) {
    public boolean containsGroup(String group) {
      if (local == null) {
        return false;
      }
      long hash = CoordinatorLocator.hashGroup(group);
      long localScore = Rendezvous.computeScore(hash, local);
      return stableBrokers.stream()
          .noneMatch(broker -> Rendezvous.computeScore(hash, broker) > localScore);
    }
  }

  private record Status(boolean isCandidate, long sinceNanos) {}

  /**
   * The age of what other brokers were when this one joined its cluster, which took no group from
   * it.
   */
  private static final long INITIAL_AGE_NANOS = Long.MAX_VALUE / 2;

  private final CoordinatorLocator locator;
  private final Membership membership;
  private final Clock clock;
  private Map<Integer, Status> statusesByBrokerId = Map.of();

  public CoordinatorHistory(CoordinatorLocator locator, Environment environment) {
    this.locator = locator;
    membership = locator.membership();
    clock = environment.clock();
    membership.addConfirmedChangeListener(environment.eventLoop(), this::updateStatuses);
    updateStatuses();
  }

  /**
   * Covers each group that this broker may have coordinated in the last {@code periodNanos}, or
   * takes over if a suspected broker is dead.
   */
  public RecentGroups selectRecentGroups(long periodNanos) {
    updateStatuses();
    Member local = membership.getLocalMember();
    List<Member> others =
        membership.getView(MemberViews.LIVE).stream()
            .filter(member -> !locator.isLocal(member) && Rendezvous.isActiveCandidate(member))
            .toList();
    List<Member> stableBrokers =
        others.stream().filter(member -> isStable(member, periodNanos)).toList();
    List<Member> successors;
    if (!isStable(local, periodNanos)) {
      successors = others;
    } else if (Rendezvous.isActiveCandidate(local)) {
      successors = others.stream().filter(member -> !isStable(member, periodNanos)).toList();
    } else {
      return new RecentGroups(List.of(), List.of(), null);
    }
    return new RecentGroups(stableBrokers, successors, local);
  }

  private boolean isStable(Member member, long periodNanos) {
    Status status = statusesByBrokerId.get(member.getBrokerId());
    Member current = membership.findMember(member.getBrokerId()); // A view ignores suspicions.
    return status != null
        && clock.getNanoTime() - status.sinceNanos() >= periodNanos
        && current != null
        && current.liveness() == Liveness.ALIVE;
  }

  private void updateStatuses() {
    boolean isJoined =
        locator.isJoined().getAsBoolean() && !locator.isolation().listShardIds().isEmpty();
    var statuses = new HashMap<Integer, Status>();
    for (Member member : membership.listMembers()) {
      boolean isCandidate = Rendezvous.isActiveCandidate(member);
      Status status = statusesByBrokerId.get(member.getBrokerId());
      if (status == null || status.isCandidate() != isCandidate) {
        boolean isInitial = !isJoined && (isCandidate || !locator.isLocal(member));
        status = new Status(isCandidate, clock.getNanoTime() - (isInitial ? INITIAL_AGE_NANOS : 0));
      }
      statuses.put(member.getBrokerId(), status);
    }
    statusesByBrokerId = statuses;
  }
}
