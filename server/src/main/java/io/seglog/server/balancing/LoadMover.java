package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.MoveLoadResponse;
import io.seglog.replication.RangeLoad;
import io.seglog.server.Broker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers a {@link MoveLoadRequest} by rolling segments that this broker leads. */
final class LoadMover {
  private final Broker broker;
  private final MembershipService membership;
  private final RestartedBrokers restartedBrokers;
  private final FragmentTable fragments;
  private final RangeMover mover;
  private final Map<Role, RecentMoves> recentMovesByRole = new EnumMap<>(Role.class);

  LoadMover(Broker broker, FragmentTable fragments, RangeMover mover) {
    this.broker = broker;
    restartedBrokers =
        new RestartedBrokers(broker.controlLoop().environment(), broker.controlLoop().membership());
    this.fragments = fragments;
    this.mover = mover;
    membership = broker.controlLoop().membership();
  }

  static void listRangeLoads(Broker broker, Consumer<List<RangeLoad>> callback) {
    broker.<List<RangeLoad>>queryDataLoops(
        (loop, done) -> done.accept(loop.replication().listRangeLoads()),
        rangesByLoop -> callback.accept(rangesByLoop.stream().flatMap(List::stream).toList()));
  }

  void moveLoad(MoveLoadRequest request, Consumer<Result<MoveLoadResponse>> callback) {
    if (mover.getAvailableMoveCount() == 0
        || (fragments.isMerging() && request.getChangeBytesPerSecond() > 0)) {
      callback.accept(Result.ofValue(MoveLoadResponse.getDefaultInstance()));
      return;
    }
    listRangeLoads(
        broker,
        ranges -> {
          fragments.setRanges(ranges);
          fragments.getFragments().stream()
              .filter(fragment -> request.getLedLabelsList().contains(fragment.getLabel()))
              .forEach(fragment -> fragment.addLeader(request.getRequesterId()));
          RecentMoves recentMoves =
              recentMovesByRole.computeIfAbsent(
                  request.getRole(),
                  _ -> new RecentMoves(broker.controlLoop().environment().clock()));
          List<RangeMover.Move> moves =
              new MovePlanner(
                      request,
                      listMembers(request, ranges),
                      recentMoves,
                      mover.getAvailableMoveCount(),
                      mover.getMaxRangesPerRequest())
                  .planMoves(fragments.getFragments(), fragments.listUngroupedRanges(request));
          moves.forEach(mover::addBalancingMove);
          callback.accept(Result.ofValue(createResponse(request, moves)));
        });
  }

  private MoveLoadResponse createResponse(MoveLoadRequest request, List<RangeMover.Move> moves) {
    var response =
        MoveLoadResponse.newBuilder()
            .setChangeBytesPerSecond(
                Long.signum(request.getChangeBytesPerSecond())
                    * moves.stream().mapToLong(RangeMover.Move::bytesPerSecond).sum());
    if (request.getRole() == Role.LEADER && request.getChangeBytesPerSecond() > 0) {
      Set<RangeId> movedIds =
          moves.stream().map(RangeMover.Move::rangeId).collect(Collectors.toSet());
      for (Fragment fragment : fragments.getFragments()) {
        if (fragment.getRanges().stream().anyMatch(range -> movedIds.contains(range.rangeId()))) {
          response
              .addMovedLabels(fragment.getLabel())
              .addAllGroupLeaderIds(fragment.listLeaderIds());
        }
      }
    }
    return response.build();
  }

  /**
   * Current followers are included because a change of members can take them out of the peer set.
   */
  private List<Member> listMembers(MoveLoadRequest request, List<RangeLoad> ranges) {
    var brokerIds =
        new TreeSet<>(List.of(request.getRequesterId(), membership.getLocalMember().getBrokerId()));
    membership.getPlacement().listPeers().forEach(peer -> brokerIds.add(peer.getBrokerId()));
    if (request.getRole() == Role.LEADER && request.getChangeBytesPerSecond() < 0) {
      brokerIds.addAll(fragments.listGroupLeaderIds());
    }
    ranges.forEach(range -> brokerIds.addAll(range.route().getFollowerIdsList()));
    List<Member> members =
        new ArrayList<>(
            brokerIds.stream().map(membership::findMember).filter(Objects::nonNull).toList());
    if (request.getRole() == Role.LEADER) {
      members.removeIf(restartedBrokers::awaitsReconnects);
    }
    Collections.shuffle(members, broker.controlLoop().environment().random());
    return members;
  }
}
