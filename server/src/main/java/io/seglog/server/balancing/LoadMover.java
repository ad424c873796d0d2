package io.seglog.server.balancing;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.MoveLoadResponse;
import io.seglog.replication.RangeLoad;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Answers a {@link MoveLoadRequest} by rolling segments that this broker leads. */
final class LoadMover {
  private final Broker broker;
  private final MembershipService membership;
  private final LongAdder rollCount;
  private final Map<Role, RecentMoves> recentMovesByRole = new EnumMap<>(Role.class);

  LoadMover(Broker broker) {
    this.broker = broker;
    membership = broker.controlLoop().membership();
    rollCount =
        broker
            .controlLoop()
            .environment()
            .metrics()
            .registerCounter("balancing_rolls", "Segments rolled early to even out load.");
  }

  void moveLoad(MoveLoadRequest request, Consumer<Result<MoveLoadResponse>> callback) {
    broker.<List<RangeLoad>>queryDataLoops(
        (loop, done) -> done.accept(loop.replication().listRangeLoads()),
        rangesByLoop -> {
          List<RangeLoad> ranges =
              rangesByLoop.stream()
                  .flatMap(List::stream)
                  .filter(range -> range.bytesPerSecond() > 0)
                  .toList();
          RecentMoves recentMoves =
              recentMovesByRole.computeIfAbsent(
                  request.getRole(),
                  _ -> new RecentMoves(broker.controlLoop().environment().clock()));
          List<MovePlanner.Move> moves =
              new MovePlanner(request, listMembers(request, ranges), recentMoves).planMoves(ranges);
          broker.<Long>queryDataLoops(
              (loop, done) -> done.accept(startRolls(loop, moves)),
              rates -> {
                long change =
                    Long.signum(request.getChangeBytesPerSecond())
                        * rates.stream().mapToLong(Long::longValue).sum();
                callback.accept(
                    Result.ofValue(
                        MoveLoadResponse.newBuilder().setChangeBytesPerSecond(change).build()));
              });
        });
  }

  /**
   * Current followers are included because a change of members can take them out of the peer set.
   */
  private List<Member> listMembers(MoveLoadRequest request, List<RangeLoad> ranges) {
    var brokerIds =
        new TreeSet<>(List.of(request.getRequesterId(), membership.getLocalMember().getBrokerId()));
    membership.getPlacement().listPeers().forEach(peer -> brokerIds.add(peer.getBrokerId()));
    ranges.forEach(range -> brokerIds.addAll(range.route().getFollowerIdsList()));
    return brokerIds.stream().map(membership::findMember).filter(Objects::nonNull).toList();
  }

  private long startRolls(DataLoop loop, List<MovePlanner.Move> moves) {
    long movedRate = 0;
    for (MovePlanner.Move move : moves) {
      if (loop.context().ownsRange(move.rangeId())
          && loop.replication().rollRange(move.rangeId(), move.target())) {
        rollCount.increment();
        movedRate += move.bytesPerSecond();
      }
    }
    return movedRate;
  }
}
