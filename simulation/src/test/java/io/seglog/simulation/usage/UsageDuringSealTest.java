package io.seglog.simulation.usage;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.protocol.message.UsageReport;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsageDuringSealTest {
  private static final int ROUND_COUNT = 300;
  private static final int ROUND_RECORD_COUNT = 8;

  /** Every second round seals a segment, at a time that moves through the query. */
  @Test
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

  @Test
  void flagsReportThatLacksSegmentWhoseRecoveryIsBlocked() {
    var fixture = ClusterFixture.createWithFewVotingReplicas(2);
    assertThat(getUsage(fixture).getInconsistent()).isFalse();
    List<SimulatedBroker> replicas = fixture.listActiveReplicas();
    replicas.subList(0, 2).forEach(broker -> broker.getMachine().cutPower());
    fixture.runSeconds(30);

    assertThat(getUsage(fixture).getInconsistent()).isTrue();
  }

  private static UsageReport getUsage(ClusterFixture fixture) {
    return fixture.requireSuccess(callback -> fixture.admin.getUsage("", 1, callback));
  }

  private static long getStoredBytes(ClusterFixture fixture) {
    return getUsage(fixture).getTotal().getStoredBytes();
  }
}
