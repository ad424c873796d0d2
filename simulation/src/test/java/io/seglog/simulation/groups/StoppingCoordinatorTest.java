package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.BrokerState;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Kafka's group library adds a shutdown hook when it loads, which throws in a stopping JVM. */
class StoppingCoordinatorTest {
  @Test
  void refusesFirstGroupWhileAllBrokersAreStopping() {
    var cluster = new GroupCluster(3);
    cluster.createTopic("clicks", 1);
    cluster.addMember("clicks").awaitRangeCount(1);
    SimulatedBroker firstCoordinator = cluster.getCoordinator();

    for (SimulatedBroker broker : cluster.brokers.getBrokers()) {
      broker.findMembership().orElseThrow().setLocalState(BrokerState.STOPPING);
    }
    cluster.simulator.runFor(Duration.ofSeconds(3));

    assertThat(cluster.getCoordinator()).isNotSameAs(firstCoordinator);
    assertThat(cluster.getGroupService().getLocalCoordinator().holdsGroup(GroupCluster.GROUP))
        .isFalse();
  }
}
