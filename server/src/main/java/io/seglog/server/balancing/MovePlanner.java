package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.placement.PlacementCosts;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.Route;
import io.seglog.replication.RangeLoad;
import io.seglog.replication.RollTarget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the rolls that answer one {@link MoveLoadRequest}: whole fragments, and then the hottest
 * ranges. Only a large imbalance gives a group another leader, or this broker another follower.
 */
final class MovePlanner {
  static final int REPLICA_COUNT = 3;

  /** A plan ends before the long tail of ranges that are this much colder than its first. */
  private static final int MAX_RATE_RATIO = 6;

  // A range below both limits is not worth a roll.
  private static final long COLD_BYTES_PER_SECOND = 256;
  private static final int COLD_RANGES_PER_REQUEST = 100;

  /** A range that nearly equals the difference of two loads would only swap them. */
  private static final double MAX_SHARE_OF_DIFFERENCE = 0.65;

  /** A whole fragment takes many rolls, which only this relative difference justifies. */
  private static final double MIN_FRAGMENT_MOVE_DIFFERENCE = 0.1;

  // A move that adds a link needs this relative difference, and must carry this part of the mean.
  private static final double MIN_NEW_LINK_DIFFERENCE = 0.2;
  private static final double MIN_NEW_LINK_SHARE = 0.08;

  private static final double RANK_SHARE = 0.4;

  /** A fragment below this part of the broker's largest one is not given away on request. */
  private static final double MAX_REMAINDER_SHARE = 0.1;

  /** A range with its fragment, which is null if this broker has none. */
  private record Candidate(RangeLoad range, @Nullable Fragment fragment) {}

  private record Substitution(int sourceId, int destinationId) {}

  private final MoveLoadRequest request;
  private final RecentMoves recentMoves;
  private final Map<Integer, Member> membersById = new LinkedHashMap<>();
  private final Map<Integer, Long> loadsByBroker = new HashMap<>();
  private final double meanLoad;
  private final int availableMoveCount;
  private final int maxMoveCount;
  private final Set<Integer> followerIds = new HashSet<>();
  private final Set<RangeId> movedRangeIds = new HashSet<>();
  private final List<RangeMover.Move> moves = new ArrayList<>();
  private long movedRate;

  /** {@code members} are the local broker, its peers and the requester, in random order. */
  MovePlanner(
      MoveLoadRequest request,
      List<Member> members,
      RecentMoves recentMoves,
      int availableMoveCount,
      int maxRangeCount) {
    this.availableMoveCount = availableMoveCount;
    this.request = request;
    maxMoveCount = Math.min(availableMoveCount, maxRangeCount);
    this.recentMoves = recentMoves;
    for (Member member : members) {
      membersById.put(member.getBrokerId(), member);
      loadsByBroker.put(member.getBrokerId(), getLoad(member, request.getRole()));
    }
    loadsByBroker.put(request.getRequesterId(), request.getRequesterBytesPerSecond());
    meanLoad =
        members.stream()
            .filter(Member::acceptsLoad)
            .mapToLong(member -> getEstimatedLoad(member.getBrokerId()))
            .average()
            .orElse(0);
  }

  static long getLoad(Member member, Role role) {
    BrokerLoad load = member.load();
    return role == Role.LEADER ? load.getLeaderBytesPerSecond() : load.getWriteBytesPerSecond();
  }

  List<RangeMover.Move> planMoves(Collection<Fragment> fragments, List<RangeLoad> unlabeledRanges) {
    List<Candidate> candidates = new ArrayList<>();
    Fragment largest =
        fragments.stream().max(Comparator.comparingDouble(Fragment::getShare)).orElse(null);
    // A range without a label most probably belongs to the broker's largest group.
    unlabeledRanges.forEach(range -> candidates.add(new Candidate(range, largest)));
    for (Fragment fragment :
        fragments.stream()
            .sorted(Comparator.comparingDouble(Fragment::getShare).reversed())
            .toList()) {
      // Low-load ranges have seen few of their group's writers, and so form fragments with other
      // labels.
      boolean mayBeRemainder =
          largest != null
              && request.getChangeBytesPerSecond() > 0
              && fragment.getShare() < MAX_REMAINDER_SHARE * largest.getShare();
      if (mayBeRemainder || !tryMoveFragment(fragment)) {
        fragment.getRanges().forEach(range -> candidates.add(new Candidate(range, fragment)));
      }
    }
    candidates.forEach(
        candidate -> followerIds.addAll(candidate.range().route().getFollowerIdsList()));
    candidates.removeIf(candidate -> candidate.range().bytesPerSecond() == 0);
    candidates.sort(Comparator.comparingLong(candidate -> -candidate.range().bytesPerSecond()));
    moveRanges(candidates, /* mayAddLinks= */ false);
    if (request.getRole() == Role.LEADER) {
      // Splitting only the largest fragment adds the fewest links.
      candidates.stream()
          .map(Candidate::fragment)
          .filter(Objects::nonNull)
          .max(Comparator.comparingDouble(Fragment::getShare))
          .ifPresent(
              split -> candidates.removeIf(candidate -> !split.equals(candidate.fragment())));
    }
    moveRanges(candidates, /* mayAddLinks= */ true);
    return moves;
  }

  /** Moves all ranges of {@code fragment} to another leader, if they fit the request. */
  private boolean tryMoveFragment(Fragment fragment) {
    long rate = fragment.getRanges().stream().mapToLong(RangeLoad::bytesPerSecond).sum();
    if (request.getRole() != Role.LEADER
        || !fragment.isMeasured()
        || moves.size() + fragment.getRanges().size() > availableMoveCount
        || rate
            <= getRemainingRate()
                / (fragment.hasOtherLeaders() ? MAX_RATE_RATIO : COLD_RANGES_PER_REQUEST)
        || rate > getRemainingRate() * 3 / 2
        || fragment.getRanges().stream()
            .anyMatch(range -> recentMoves.containsRange(range.rangeId()))) {
      return false;
    }
    Optional<Substitution> substitution =
        selectSubstitution(
            fragment.getRanges().getFirst().route(),
            rate,
            fragment::hasLeader,
            candidate -> computeRelativeDifference(candidate) >= MIN_FRAGMENT_MOVE_DIFFERENCE);
    substitution.ifPresent(
        selected -> fragment.getRanges().forEach(range -> addMove(range, selected)));
    return substitution.isPresent();
  }

  private void moveRanges(List<Candidate> candidates, boolean mayAddLinks) {

    long minRate = Math.min(COLD_BYTES_PER_SECOND, getRemainingRate() / COLD_RANGES_PER_REQUEST);
    for (Candidate candidate : candidates) {
      RangeLoad range = candidate.range();
      long rate = range.bytesPerSecond();
      if (rate < minRate || moves.size() >= maxMoveCount) {
        break;
      }
      // A range of twice the remaining rate would leave the requester no closer to its goal.
      if (rate >= 2 * getRemainingRate()
          || movedRangeIds.contains(range.rangeId())
          || recentMoves.containsRange(range.rangeId())) {
        continue;
      }
      IntPredicate isLinked = brokerId -> isLinked(candidate, brokerId);
      Optional<Substitution> substitution =
          selectSubstitution(
              range.route(),
              rate,
              isLinked,
              option ->
                  isLinked.test(option.destinationId()) || (mayAddLinks && shouldOpenLink(option)));
      if (substitution.isPresent()) {
        addLink(candidate, substitution.get().destinationId());
        addMove(range, substitution.get());
        minRate = Math.max(minRate, rate / MAX_RATE_RATIO);
      }
    }
  }

  /** Returns whether the range's traffic can go to {@code brokerId} on connections that exist. */
  private boolean isLinked(Candidate candidate, int brokerId) {
    return request.getRole() == Role.FOLLOWER
        ? followerIds.contains(brokerId)
        : candidate.fragment() == null || candidate.fragment().hasLeader(brokerId);
  }

  private void addLink(Candidate candidate, int brokerId) {
    if (request.getRole() == Role.FOLLOWER) {
      followerIds.add(brokerId);
    } else if (candidate.fragment() != null) {
      candidate.fragment().addLeader(brokerId);
    }
  }

  private boolean shouldOpenLink(Substitution substitution) {
    // A busy leader asks for itself if its surplus lasts. After growth, many are briefly above the
    // band.
    boolean mayRelieveSource =
        request.getRole() != Role.LEADER || request.getChangeBytesPerSecond() < 0;
    boolean isOutsideBand =
        (mayRelieveSource
                && (double) getEstimatedLoad(substitution.sourceId())
                    > Shares.MIN_SPLITTING_LOAD * meanLoad)
            || (double) getEstimatedLoad(substitution.destinationId())
                < Shares.MAX_UNDERLOAD * meanLoad;
    return isOutsideBand
        && computeRelativeDifference(substitution) >= MIN_NEW_LINK_DIFFERENCE
        && (double) getRemainingRate() >= MIN_NEW_LINK_SHARE * meanLoad;
  }

  private double computeRelativeDifference(Substitution substitution) {
    return 1
        - (double) getEstimatedLoad(substitution.destinationId())
            / (double) Math.max(1, getEstimatedLoad(substitution.sourceId()));
  }

  private long getRemainingRate() {
    return Math.abs(request.getChangeBytesPerSecond()) - movedRate;
  }

  private void addMove(RangeLoad range, Substitution substitution) {
    long rate = range.bytesPerSecond();
    recentMoves.addMove(
        range.rangeId(), substitution.sourceId(), substitution.destinationId(), rate);
    movedRate += rate;
    movedRangeIds.add(range.rangeId());
    moves.add(
        new RangeMover.Move(range.rangeId(), createTarget(range.route(), substitution), rate));
  }

  /** Prefers a linked destination, and then the greatest difference of loads. */
  private Optional<Substitution> selectSubstitution(
      Route route, long rate, IntPredicate isLinked, Predicate<Substitution> improvesBalance) {
    List<Integer> roleHolderIds =
        request.getRole() == Role.LEADER
            ? List.of(route.getLeaderId())
            : route.getFollowerIdsList();
    int requesterId = request.getRequesterId();
    Stream<Substitution> candidates =
        request.getChangeBytesPerSecond() > 0
            ? roleHolderIds.stream()
                .filter(membersById::containsKey)
                .map(sourceId -> new Substitution(sourceId, requesterId))
            : membersById.keySet().stream()
                .filter(destinationId ->
                    destinationId != requesterId && roleHolderIds.contains(requesterId))
                .map(destinationId -> new Substitution(requesterId, destinationId));
    return candidates
        .filter(candidate ->
            reducesLoadImbalance(candidate, rate)
                && improvesBalance.test(candidate)
                && isAllowed(route, candidate))
        .max(
            Comparator.<Substitution, Boolean>comparing(
                    candidate -> isLinked.test(candidate.destinationId()))
                .thenComparingLong(candidate -> rankDifference(candidate, isLinked)));
  }

  /**
   * Similar differences rank equally for a new link, so that the order of the members decides.
   * Otherwise several leaders would move load to the same broker at once.
   */
  private long rankDifference(Substitution substitution, IntPredicate isLinked) {
    long difference =
        getEstimatedLoad(substitution.sourceId()) - getEstimatedLoad(substitution.destinationId());
    return isLinked.test(substitution.destinationId())
        ? difference
        : (long) ((double) difference / (RANK_SHARE * meanLoad));
  }

  private boolean reducesLoadImbalance(Substitution substitution, long rate) {
    long sourceLoad = getEstimatedLoad(substitution.sourceId());
    double difference = (double) (sourceLoad - getEstimatedLoad(substitution.destinationId()));
    return keepsSourceLoaded(sourceLoad - rate)
        && difference > ImbalanceDetector.computeTolerance(request.getRole(), sourceLoad)
        && (double) rate <= MAX_SHARE_OF_DIFFERENCE * difference;
  }

  /** Several new brokers ask the same leader, which would then take load from others in turn. */
  private boolean keepsSourceLoaded(long remainingLoad) {
    return request.getRole() != Role.LEADER
        || request.getChangeBytesPerSecond() < 0
        || (double) remainingLoad >= Shares.MIN_DONOR_LOAD * meanLoad;
  }

  /**
   * A new leader chooses its own followers. A new follower must stay as far from the other
   * replicas, and from the leader in particular.
   */
  private boolean isAllowed(Route route, Substitution substitution) {
    Member source = membersById.get(substitution.sourceId());
    Member destination = membersById.get(substitution.destinationId());
    if (source == null || destination == null || !destination.acceptsLoad()) {
      return false;
    }
    if (request.getRole() == Role.LEADER) {
      // Otherwise one linked broker would take all of a busy broker's surplus, and saturate in
      // turn.
      return (double) getEstimatedLoad(destination.getBrokerId())
          <= Shares.MAX_MERGING_LOAD * meanLoad;
    }
    List<BrokerInfo> others =
        Stream.concat(Stream.of(route.getLeaderId()), route.getFollowerIdsList().stream())
            .filter(id -> id != substitution.sourceId())
            .map(membersById::get)
            .filter(Objects::nonNull)
            .map(Member::info)
            .toList();
    return others.size() == 2
        && !others.contains(destination.info())
        && Stream.of(others, others.subList(0, 1))
            .allMatch(holders ->
                PlacementCosts.computeOverlap(holders, destination.info())
                    <= PlacementCosts.computeOverlap(holders, source.info()));
  }

  private RollTarget createTarget(Route route, Substitution substitution) {
    if (request.getRole() == Role.LEADER) {
      return new RollTarget(substitution.destinationId(), List.of());
    }
    return new RollTarget(
        route.getLeaderId(),
        route.getFollowerIdsList().stream()
            .map(id -> id == substitution.sourceId() ? substitution.destinationId() : id)
            .toList());
  }

  private long getEstimatedLoad(int brokerId) {
    return loadsByBroker.getOrDefault(brokerId, 0L) + recentMoves.getChange(brokerId);
  }
}
