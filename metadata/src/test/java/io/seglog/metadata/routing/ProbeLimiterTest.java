package io.seglog.metadata.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeLimiterTest {
  private final ProbeLimiter limiter = new ProbeLimiter();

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
}
