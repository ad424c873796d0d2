package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MoveLoadRequest;
import io.seglog.protocol.message.MoveLoadRequest.Role;
import io.seglog.protocol.message.Route;
import io.seglog.replication.RangeLoad;
import io.seglog.replication.RollTarget;
import io.seglog.replication.WriterSummary;
import io.seglog.runtime.simulated.Simulator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Broker i is in data center i % 3. Broker 0 leads every range, with followers 1 and 2. */
class MovePlannerTest {
  /** Rates in the tests are in this unit, which is far above the noise. */
  private static final long RATE_UNIT = 1 << 20;

  private final RecentMoves recentMoves =
      new RecentMoves(new Simulator(1).createEnvironment("host").clock());
  private int availableMoveCount = 128;
  private List<Integer> followerIds = List.of(1, 2);

  @Test
  void handsHottestRangesThatFitToNewBroker() {
    assertThat(planMoves(Role.LEADER, 3, 300, List.of(1300, 0, 0, 0), 700, 100, 200, 50, 250))
        .extracting(move -> move.bytesPerSecond() / RATE_UNIT)
        .containsExactly(250L, 50L);
  }

  @Test
  void spendsSmallBudgetOnHottestRanges() {
    availableMoveCount = 2;
    assertThat(planMoves(Role.LEADER, 3, 300, List.of(1300, 0, 0, 0), 60, 70, 80, 50))
        .extracting(move -> move.bytesPerSecond() / RATE_UNIT)
        .containsExactly(80L, 70L);
  }

  @Test
  void keepsRangeWhoseMoveWouldOnlySwapTheLoads() {
    assertThat(planMoves(Role.LEADER, 3, 900, List.of(1000, 0, 0, 0), 1000)).isEmpty();
  }

  @Test
  void replacesFollowerOfSameDatacenterEvenIfAnotherIsBusier() {
    assertThat(planMoves(Role.FOLLOWER, 4, 100, List.of(500, 500, 900, 0, 0), 100))
        .extracting(RangeMover.Move::target)
        .containsExactly(new RollTarget(0, List.of(4, 2)));
  }

  @Test
  void movesNoFollowerIntoDatacenterOfLeader() {
    followerIds = List.of(2, 5);

    assertThat(planMoves(Role.FOLLOWER, 3, 100, List.of(500, 0, 900, 0, 0, 900), 100)).isEmpty();
  }

  @Test
  void movesSurplusOnceIfBothBrokersAsk() {
    List<Integer> loads = List.of(1200, 1000, 1000, 800);
    assertThat(planMoves(Role.LEADER, 0, -200, loads, 100, 100, 100, 100)).hasSize(2);
    assertThat(planMoves(Role.LEADER, 3, 200, loads, 100, 100)).isEmpty();
  }

  @Test
  void shedsOverloadedFollowerUntilItsSubstituteIsAsBusy() {
    assertThat(
            planMoves(
                Role.FOLLOWER, 2, -900, List.of(500, 500, 900, 0, 0, 500), 100, 100, 100, 100))
        .extracting(RangeMover.Move::target)
        .hasSize(2)
        .containsOnly(new RollTarget(0, List.of(1, 5)));
  }

  private List<RangeMover.Move> planMoves(
      Role role, int requesterId, long change, List<Integer> loads, long... rangeRates) {
    var request =
        MoveLoadRequest.newBuilder()
            .setRole(role)
            .setRequesterId(requesterId)
            .setRequesterBytesPerSecond(RATE_UNIT * loads.get(requesterId))
            .setChangeBytesPerSecond(RATE_UNIT * change);
    Route route = Route.newBuilder().addAllFollowerIds(followerIds).build();
    return new MovePlanner(
            request.build(),
            IntStream.range(0, loads.size())
                .mapToObj(id -> createMember(id, RATE_UNIT * loads.get(id)))
                .toList(),
            recentMoves,
            availableMoveCount,
            /* maxRangeCount= */ 128)
        .planMoves(
            List.of(),
            IntStream.range(0, rangeRates.length)
                .mapToObj(index ->
                    new RangeLoad(
                        new RangeId(1, 1, index),
                        route,
                        RATE_UNIT * rangeRates[index],
                        RATE_UNIT * rangeRates[index],
                        /* writtenShare= */ 1,
                        new WriterSummary(1, 1, 1, 1, 1, false)))
                .toList());
  }

  private static Member createMember(int brokerId, long load) {
    return new Member(
        BrokerIdentity.newBuilder().setBrokerId(brokerId).build(),
        BrokerInfo.newBuilder()
            .setBrokerId(brokerId)
            .setDatacenter("dc" + brokerId % 3)
            .setRack("r" + brokerId)
            .build(),
        Liveness.ALIVE,
        0,
        BrokerState.ACTIVE,
        BrokerLoad.newBuilder().setLeaderBytesPerSecond(load).setWriteBytesPerSecond(load).build());
  }
}
