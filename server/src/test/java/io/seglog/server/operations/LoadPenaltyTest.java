package io.seglog.server.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.seglog.protocol.message.BrokerLoad;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadPenaltyTest {
  private static final long MEAN_BYTES_PER_SECOND = 10_000_000;

  private final LoadPenalty penalty = new LoadPenalty();

  @Test
  void risesWhileBrokerIsSlowAndOutlastsTheDelay() {
    assertThat(runSeconds(1, 150_000, 2000)).isCloseTo(0.3, within(0.01));
    assertThat(runSeconds(2, 150_000, 2000)).isCloseTo(0.3, within(0.01));
    assertThat(runSeconds(1, 150_000, 2000)).isCloseTo(0.6, within(0.01));
    assertThat(runSeconds(30, 2000, 2000)).isGreaterThan(0.5);
    assertThat(runSeconds(240, 2000, 2000)).isZero();
  }

  @Test
  void waitsLongerAtModerateDelay() {
    assertThat(runSeconds(4, 20_000, 2000)).isZero();
    assertThat(runSeconds(1, 20_000, 2000)).isCloseTo(0.3, within(0.01));
  }

  @Test
  void ignoresCommonOverloadAndSmallDelays() {
    assertThat(runSeconds(30, 500_000, 200_000)).isZero();
    assertThat(runSeconds(30, 8000, 500)).isZero();
  }

  /** Returns the final penalty relative to the mean load. */
  private double runSeconds(int seconds, int localDelayMicros, int peerDelayMicros) {
    BrokerLoad peerLoad =
        BrokerLoad.newBuilder()
            .setLeaderBytesPerSecond(MEAN_BYTES_PER_SECOND)
            .setWriteDelayMicros(peerDelayMicros)
            .build();
    long bytesPerSecond = 0;
    for (int second = 0; second < seconds; second++) {
      bytesPerSecond =
          penalty.addSample(
              localDelayMicros, Collections.nCopies(5, peerLoad), TimeUnit.SECONDS.toNanos(1));
    }
    return (double) bytesPerSecond / MEAN_BYTES_PER_SECOND;
  }
}
