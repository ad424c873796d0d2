package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.UsageReport;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class UsageDuringSealTest {
  private static final int ROUND_COUNT = 300;
  private static final int ROUND_RECORD_COUNT = 8;

  /** Every second round seals a segment, at a time that moves through the query. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void countsSegmentOnceThatIsSealedDuringTheQuery() {
    var fixture = new ClusterFixture(6, settings -> settings);
    var wrongTotals = new ArrayList<Long>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      long minBytes = (long) round * ROUND_RECORD_COUNT * ClusterFixture.RECORD_BYTES;
      for (int count = 0; count < ROUND_RECORD_COUNT; count++) {
        fixture.sendRecord(TOPIC);
      }
      fixture.simulator.runFor(Duration.ofNanos(round * 50_000L));
      long reportedBytes = getStoredBytes(fixture);
      fixture.awaitAppends();
      fixture.simulator.runFor(Duration.ofMillis(300));
      if (reportedBytes < minBytes || reportedBytes > getStoredBytes(fixture)) {
        wrongTotals.add(reportedBytes);
      }
    }

    assertAll(() -> assertThat(wrongTotals).isEmpty());
  }

  private static long getStoredBytes(ClusterFixture fixture) {
    return fixture
        .<UsageReport>requireSuccess(callback -> fixture.admin.getUsage("", 1, callback))
        .getTotal()
        .getStoredBytes();
  }
}
