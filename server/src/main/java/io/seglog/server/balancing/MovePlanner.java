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

  /** A range that nearly equals the difference of two loads would only swap them. */
  private static final double MAX_SHARE_OF_DIFFERENCE = 0.8;

  /** Loads within this ratio count as equal, so that noise moves nothing. */
  private static final double MIN_LOAD_RATIO = 1.1;

  /**
   * A rate below both limits is mostly the trace of one recent batch, and does not predict the
   * range's load. Such ranges move only to a broker that has little more than half of the mean
   * load.
   */
  private static final double COLD_BYTES_PER_SECOND = 512;

  private static final double COLD_SHARE_OF_LOAD = 0.05;

  record Move(RangeId rangeId, RollTarget target, long bytesPerSecond) {}

  private record Substitution(int sourceId, int destinationId) {}

  private final MoveLoadRequest request;
  private final Map<Integer, Member> membersById = new LinkedHashMap<>();
  private final Map<Integer, Long> loadsByBroker = new HashMap<>();

  /** {@code members} are the local broker, its peers and the requester. */
  MovePlanner(MoveLoadRequest request, List<Member> members) {
    this.request = request;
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

  List<Move> planMoves(List<RangeLoad> ranges) {
    var moves = new ArrayList<Move>();
    long remainingRate = Math.abs(request.getChangeBytesPerSecond());
    for (RangeLoad range :
        ranges.stream()
            .sorted(Comparator.comparingLong(RangeLoad::bytesPerSecond).reversed())
            .toList()) {
      long rate = range.bytesPerSecond();
      if (rate == 0 || moves.size() == MAX_MOVE_COUNT) {
        break;
      }
      // A range of twice the remaining rate would leave the requester no closer to its goal.
      Optional<Substitution> substitution =
          rate < 2 * remainingRate ? selectSubstitution(range) : Optional.empty();
      if (substitution.isPresent()) {
        loadsByBroker.merge(substitution.get().sourceId(), -rate, Long::sum);
        loadsByBroker.merge(substitution.get().destinationId(), rate, Long::sum);
        remainingRate -= rate;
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
                .filter(_ -> roleHolderIds.contains(requesterId))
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
    double sourceLoad = (double) getEstimatedLoad(substitution.sourceId());
    double destinationLoad = (double) getEstimatedLoad(substitution.destinationId());
    boolean cold = (double) rate < Math.min(COLD_BYTES_PER_SECOND, COLD_SHARE_OF_LOAD * sourceLoad);
    if (cold && request.getChangeBytesPerSecond() < request.getRequesterBytesPerSecond() * 3 / 4) {
      return false;
    }
    return sourceLoad > MIN_LOAD_RATIO * destinationLoad
        && (double) rate <= MAX_SHARE_OF_DIFFERENCE * (sourceLoad - destinationLoad);
  }

  /** A new leader chooses its own followers. A new follower must keep the replicas as far apart. */
  private boolean isAllowed(Route route, Substitution substitution) {
    Member source = membersById.get(substitution.sourceId());
    Member destination = membersById.get(substitution.destinationId());
    if (source == null || destination == null || !destination.acceptsSegments()) {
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
        && PlacementCosts.computeOverlap(others, destination.info())
            <= PlacementCosts.computeOverlap(others, source.info());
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
    return loadsByBroker.getOrDefault(brokerId, 0L);
  }
}
