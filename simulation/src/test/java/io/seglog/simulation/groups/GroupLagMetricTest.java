package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.GroupCommitRequest;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupLagMetricTest {
  private static final int RANGE_COUNT = 500;
  private static final int GROUP_COUNT = 250;

  /** Each group has committed 1 of 3 records in the first range, and none of 5 in the last. */
  private static final long TOTAL_LAG = GROUP_COUNT * (2 + 5);

  private final GroupCluster cluster = new GroupCluster(4);

  @BeforeEach
  void createGroups() {
    cluster.createTopic("orders", RANGE_COUNT);
    cluster.appendRecords("orders", 0, 3);
    cluster.appendRecords("orders", RANGE_COUNT - 1, 5);
    for (int index = 0; index < GROUP_COUNT; index++) {
      var request = GroupCommitRequest.newBuilder().setGroup("group-" + index);
      request.addTopicsBuilder().setTopic("orders").addOffsetsBuilder().setOffset(1);
      assertThat(
              GroupCluster.findError(
                  cluster.callMethod(GroupMethods.COMMIT_OFFSETS, request.build())))
          .isEmpty();
    }
  }

  @Test
  void measuresLargeTopicInManyTasks() {
    assertThat(sumLags()).isZero();

    // The 125,000 pairs of group and range need over 50 slices, with 2 ms between them.
    cluster.simulator.runFor(Duration.ofMillis(100));
    assertThat(sumLags()).isZero();

    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(sumLags()).isEqualTo(TOTAL_LAG);
  }

  @Test
  void countsLagOnceAfterShardLeadershipMoves() {
    sumLags();
    cluster.simulator.runFor(Duration.ofSeconds(2));
    SimulatedBroker formerLeader =
        cluster.brokers.getBrokers().stream()
            .filter(broker -> readLag(broker) == TOTAL_LAG)
            .findFirst()
            .orElseThrow();

    cluster.setState(formerLeader, BrokerState.DRAINING);
    for (int second = 0; second < 30; second++) {
      assertThat(sumLags()).isLessThanOrEqualTo(TOTAL_LAG);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(readLag(formerLeader)).isZero();
    assertThat(sumLags()).isEqualTo(TOTAL_LAG);
  }

  private long sumLags() {
    return cluster.brokers.getBrokers().stream().mapToLong(GroupLagMetricTest::readLag).sum();
  }

  private static long readLag(SimulatedBroker broker) {
    return broker.getMachine().getProcess().getMetrics().getValue("group_lag_records");
  }
}
