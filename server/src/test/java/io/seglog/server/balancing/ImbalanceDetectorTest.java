package io.seglog.server.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.MoveLoadRequest.Role;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImbalanceDetectorTest {
  private static final long GOAL_LOAD = 100_000_000;

  @Test
  void actsOnLargeDeviationSoonerThanOnSmallOne() {
    assertThat(findFirstAction(GOAL_LOAD, _ -> 0)).isEqualTo(1);
    assertThat(findFirstAction(GOAL_LOAD, _ -> 87_000_000)).isEqualTo(7);
  }

  @Test
  void toleratesSmallDeviation() {
    assertThat(findFirstAction(GOAL_LOAD, _ -> 103_000_000)).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({
    "LEADER, 93000000, false",
    "LEADER, 91000000, true",
    "FOLLOWER, 85000000, false",
    "FOLLOWER, 83000000, true"
  })
  void actsOnlyBeyondToleranceOfRole(Role role, long load, boolean expectsAction) {
    assertThat(findFirstAction(role, GOAL_LOAD, _ -> load) >= 0).isEqualTo(expectsAction);
  }

  @Test
  void toleratesNoiseOfLowRateButNotZeroLoad() {
    assertThat(findFirstAction(10_000, _ -> 7000)).isEqualTo(-1);
    assertThat(findFirstAction(1000, _ -> 0)).isEqualTo(1);
  }

  @Test
  void waitsWhileSmoothedLoadApproachesGoal() {
    assertThat(
            findFirstAction(
                GOAL_LOAD, check -> (long) (GOAL_LOAD * (1 - Math.pow(0.56, check + 1)))))
        .isEqualTo(-1);
  }

  private static int findFirstAction(long goalLoad, IntToLongFunction loadByCheck) {
    return findFirstAction(Role.LEADER, goalLoad, loadByCheck);
  }

  /** Returns the index of the first of 30 checks that acts, or -1. */
  private static int findFirstAction(Role role, long goalLoad, IntToLongFunction loadByCheck) {
    var detector = new ImbalanceDetector(role);
    return IntStream.range(0, 30)
        .filter(check -> detector.checkLoad(loadByCheck.applyAsLong(check), goalLoad))
        .findFirst()
        .orElse(-1);
  }
}
