package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A Connect leader joins a group that the brokers have lost, and waits for its former members. */
class ConnectRestartTest {
  private static final int DELAY_MILLIS = 300_000;

  private final GroupCluster cluster =
      new GroupCluster(Long.getLong("simulation.seed", 1), 3, "64MiB");
  private final ClassicMember worker = new ClassicMember(cluster, JAVA, new byte[0]);

  @Test
  void refusesDelayOnlyInFirstAssignment() {
    assertThat(rebalanceGroup(DELAY_MILLIS)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rebalanceGroup(0)).isEqualTo(Errors.NONE);
    assertThat(rebalanceGroup(DELAY_MILLIS)).isEqualTo(Errors.NONE);
  }

  @Test
  void acceptsDelayAfterTwoRefusals() {
    assertThat(rebalanceGroup(DELAY_MILLIS)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rebalanceGroup(DELAY_MILLIS)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(rebalanceGroup(DELAY_MILLIS)).isEqualTo(Errors.NONE);
  }

  private Errors rebalanceGroup(int delayMillis) {
    worker.client.sendRequest(ClassicJoins.createJoin(worker, "connect", "sessioned"), 5);
    worker.awaitJoin();
    byte[] assignment = ByteBuffer.allocate(6).putShort((short) 2).putInt(delayMillis).array();
    return Errors.forCode(worker.syncGroup(assignment).errorCode());
  }
}
