package io.seglog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.message.SegmentInfo;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** G5 on real processes: a rolling restart under load, paced by {@code cluster status}. */
class GracefulRestartTest {
  @RegisterExtension
  final ClusterExtension cluster =
      new ClusterExtension(Integer.getInteger("seglog.restart.brokers", 3));

  @Test
  void failsNoAppendAndMovesNoCompleteSegment() {
    VerifiedLoad.runWithFaults(
        cluster,
        load -> {
          for (int brokerId : cluster.getBrokerIds()) {
            load.waitForProgress();
            List<SegmentInfo> completeSegments =
                load.listHotSegments().stream()
                    .filter(segment -> segment.getCompleteReplicaMask() == ReplicaSet.FULL_MASK)
                    .toList();

            cluster.stopBrokers(List.of(brokerId));
            cluster.restartBrokers(List.of(brokerId));
            cluster.waitUntilHealthy();

            assertThat(load.listHotSegments()).containsAll(completeSegments);
          }
        });
  }
}
