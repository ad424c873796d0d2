package io.seglog.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.SegmentInfo;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** G5 in a cluster without earlier repairs, so that any copy is due to the added brokers. */
class AddedBrokerTest {
  @Test
  void movesNoSealedSegment() {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.appendRecords(200);
    fixture.awaitHealth();
    List<SegmentInfo> sealedSegments =
        fixture.listSegments().stream().filter(SegmentInfo::hasEndOffset).toList();

    IntStream.range(0, 3).forEach(_ -> fixture.cluster.addBroker());
    // The load outlasts the 5 minutes of repair.grace.period.
    for (int step = 0; step < 36; step++) {
      fixture.appendRecords(5);
      fixture.runSeconds(10);
    }

    assertThat(sealedSegments).hasSizeGreaterThan(2);
    assertThat(fixture.listSegments().subList(0, sealedSegments.size()))
        .map(SegmentInfo::getReplicasList)
        .isEqualTo(sealedSegments.stream().map(SegmentInfo::getReplicasList).toList());
    assertThat(fixture.sumCounter("repair_replacements")).isZero();
  }
}
