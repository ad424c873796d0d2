package io.seglog.metadata.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeLimiterTest {
  private final Simulator simulator = new Simulator(1);
  private final ProbeLimiter limiter =
      new ProbeLimiter(simulator.createEnvironment("broker").clock());

  @Test
  void limitsSustainedRateOfAnsweredProbes() {
    assertThat(countAnsweredProbes()).isGreaterThan(500);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(countAnsweredProbes()).isEqualTo(40);
  }

  @Test
  void startsProbeAtLimitOnlyAfterAnotherEnds() {
    assertThat(IntStream.range(0, 640).filter(limiter::tryStartProbe).count()).isEqualTo(24);

    limiter.endProbe(3);

    assertThat(limiter.tryStartProbe(700)).isTrue();
    assertThat(limiter.tryStartProbe(701)).isFalse();
  }

  @Test
  void leavesCapacityBesideSilentVoter() {
    assertThat(IntStream.range(0, 100).filter(_ -> limiter.tryStartProbe(7)).count()).isEqualTo(2);
    assertThat(limiter.tryStartProbe(8)).isTrue();
  }

  private int countAnsweredProbes() {
    int count = 0;
    while (count < 10_000 && limiter.tryStartProbe(1)) {
      limiter.endProbe(1);
      count++;
    }
    return count;
  }
}
