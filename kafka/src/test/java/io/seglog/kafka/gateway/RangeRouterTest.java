package io.seglog.kafka.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import io.seglog.runtime.simulated.Simulator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeRouterTest {
  private static final RangeId RANGE_ID = new RangeId(1, 2, 0);
  private static final int DEAD_BROKER_ID = 9;
  private static final Failure UNREACHABLE =
      Failures.create(ErrorCode.UNREACHABLE, "no connection");

  private final List<Integer> attemptedIds = new ArrayList<>();
  private Result<Route> shardAnswer = Result.ofValue(createRoute(1));
  private int loadCount;
  private final RangeRouter router =
      new RangeRouter(
          new Simulator(1).createEnvironment("broker"),
          brokerId ->
              TestMembers.createMember(brokerId, brokerId == DEAD_BROKER_ID ? "DEAD" : "ALIVE"),
          1 << 20,
          (_, callback) -> {
            loadCount++;
            callback.accept(shardAnswer);
          });

  @Test
  void loadsRouteOnlyOnceWhileItWorks() {
    callLeader(1);
    callLeader(1);

    assertThat(attemptedIds).containsExactly(1, 1);
    assertThat(loadCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"2, true", "1, false", "0, false", "9, false"})
  void followsOnlyNewerRedirectToLiveBroker(int hintedId, boolean expectsSuccess) {
    Failure redirect =
        Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setRoute(createRoute(hintedId)).build();

    assertThat(callLeader(2, redirect).isSuccess()).isEqualTo(expectsSuccess);
    assertThat(attemptedIds).hasSize(expectsSuccess ? 2 : 1);
    assertThat(loadCount).isOne();
  }

  @Test
  void loadsRouteAgainAfterFailure() {
    callLeader(2);
    shardAnswer = Result.ofValue(createRoute(2));

    assertThat(callLeader(2).isSuccess()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"SHARD_UNAVAILABLE, true", "UNKNOWN_TOPIC, false"})
  void usesFailedRouteOnlyWhileShardIsUnavailable(ErrorCode shardError, boolean expectsSuccess) {
    callLeader(2);
    shardAnswer = Result.ofFailure(shardError, "no route");

    assertThat(callLeader(1).isSuccess()).isEqualTo(expectsSuccess);
  }

  /** While the shard is unavailable, a load is answered by this broker's former route. */
  @Test
  void keepsFailedRouteIfLoadReturnsOlderOne() {
    router.recordRoute(RANGE_ID, createRoute(2));
    assertThat(callLeader(3).isSuccess()).isFalse();

    assertThat(callLeader(2).isSuccess()).isTrue();
    assertThat(attemptedIds).containsExactly(2, 2);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 2", "3, 3"})
  void selectsNewerOfRecordedAndDescribedRoute(int describedId, int expectedId) {
    router.recordRoute(RANGE_ID, createRoute(2));

    assertThat(router.selectRoute(RANGE_ID, createRoute(describedId)))
        .isEqualTo(createRoute(expectedId));
    assertThat(callLeader(expectedId).isSuccess()).isTrue();
    assertThat(loadCount).isZero();
  }

  private Result<Route> callLeader(int leaderId) {
    return callLeader(leaderId, UNREACHABLE);
  }

  /** Every broker but {@code leaderId} answers with {@code refusal}. */
  private Result<Route> callLeader(int leaderId, Failure refusal) {
    var results = new ArrayList<Result<Route>>();
    router.<Route>followRoutes(
        RANGE_ID,
        (route, done) -> {
          attemptedIds.add(route.getLeaderId());
          done.accept(
              route.getLeaderId() == leaderId ? Result.ofValue(route) : Result.ofFailure(refusal));
        },
        results::add);
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  /** A greater broker id stands for a later leader. */
  private static Route createRoute(int leaderId) {
    return Route.newBuilder().setEpoch(leaderId).setLeaderId(leaderId).build();
  }
}
