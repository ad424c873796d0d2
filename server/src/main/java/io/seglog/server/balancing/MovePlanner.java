package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.placement.PlacementCosts;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.Route;
import io.seglog.replication.RangeLoad;
import io.seglog.replication.RollTarget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses the rolls that answer one {@link MoveLoadRequest}, hottest range first. */
final class MovePlanner {
  private static final int MAX_MOVE_COUNT = 128;

  /** Each roll costs a starved broker CPU time. */
  private static final int MAX_STARVED_MOVE_COUNT = 4;

  /** A plan ends before the long tail of ranges that are this much colder than its first. */
  private static final int MAX_RATE_RATIO = 6;

  // A range below both limits is not worth a roll.
  private static final long COLD_BYTES_PER_SECOND = 256;
  private static final int COLD_RANGES_PER_REQUEST = 100;

  /** A range that nearly equals the difference of two loads would only swap them. */
  private static final double MAX_SHARE_OF_DIFFERENCE = 0.65;

  record Move(RangeId rangeId, RollTarget target, long bytesPerSecond) {}

  private record Substitution(int sourceId, int destinationId) {}

  private final MoveLoadRequest request;
  private final RecentMoves recentMoves;
  private final Map<Integer, Member> membersById = new LinkedHashMap<>();
  private final Map<Integer, Long> loadsByBroker = new HashMap<>();

  /** {@code members} are the local broker, its peers and the requester. */
  MovePlanner(MoveLoadRequest request, List<Member> members, RecentMoves recentMoves) {
    this.request = request;
    this.recentMoves = recentMoves;
    for (Member member : members) {
      membersById.put(member.getBrokerId(), member);
      loadsByBroker.put(member.getBrokerId(), getLoad(member, request.getRole()));
    }
    loadsByBroker.put(request.getRequesterId(), request.getRequesterBytesPerSecond());
  }

  static long getLoad(Member member, Role role) {
    return role == Role.LEADER
        ? member.load().getLeaderBytesPerSecond()
        : member.load().getWriteBytesPerSecond();
  }

  static boolean acceptsLoad(Member member) {
    return member.acceptsSegments() && !member.load().getStarved();
  }

  List<Move> planMoves(List<RangeLoad> ranges) {
    var moves = new ArrayList<Move>();
    long requestedRate = Math.abs(request.getChangeBytesPerSecond());
    long movedRate = 0;
    int maxMoveCount = request.getRequesterStarved() ? MAX_STARVED_MOVE_COUNT : MAX_MOVE_COUNT;
    long minRate =
        request.getRequesterStarved()
            ? 0
            : Math.min(COLD_BYTES_PER_SECOND, requestedRate / COLD_RANGES_PER_REQUEST);
    for (RangeLoad range :
        ranges.stream()
            .sorted(Comparator.comparingLong(RangeLoad::bytesPerSecond).reversed())
            .toList()) {
      long rate = range.bytesPerSecond();
      if (rate < minRate || moves.size() == maxMoveCount) {
        break;
      }
      // A range of twice the remaining rate would leave the requester no closer to its goal.
      Optional<Substitution> substitution =
          rate < 2 * (requestedRate - movedRate)
                  && (request.getRequesterStarved() || !recentMoves.containsRange(range.rangeId()))
              ? selectSubstitution(range)
              : Optional.empty();
      if (substitution.isPresent()) {
        recentMoves.addMove(
            range.rangeId(),
            substitution.get().sourceId(),
            substitution.get().destinationId(),
            rate);
        movedRate += rate;
        minRate = Math.max(minRate, rate / MAX_RATE_RATIO);
        moves.add(new Move(range.rangeId(), createTarget(range.route(), substitution.get()), rate));
      }
    }
    return moves;
  }

  private Optional<Substitution> selectSubstitution(RangeLoad range) {
    Route route = range.route();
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
            improvesBalance(candidate, range.bytesPerSecond()) && isAllowed(route, candidate))
        .max(
            Comparator.comparingLong(candidate ->
                getEstimatedLoad(candidate.sourceId())
                    - getEstimatedLoad(candidate.destinationId())));
  }

  private boolean improvesBalance(Substitution substitution, long rate) {
    long sourceLoad = getEstimatedLoad(substitution.sourceId());
    double difference = (double) (sourceLoad - getEstimatedLoad(substitution.destinationId()));
    return request.getRequesterStarved()
        || (difference > ImbalanceDetector.computeTolerance(request.getRole(), sourceLoad)
            && (double) rate <= MAX_SHARE_OF_DIFFERENCE * difference);
  }

  /**
   * A new leader chooses its own followers. A new follower must stay as far from the other
   * replicas, and from the leader in particular.
   */
  private boolean isAllowed(Route route, Substitution substitution) {
    Member source = membersById.get(substitution.sourceId());
    Member destination = membersById.get(substitution.destinationId());
    if (source == null || destination == null || !acceptsLoad(destination)) {
      return false;
    }
    if (request.getRole() == Role.LEADER) {
      return true;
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
