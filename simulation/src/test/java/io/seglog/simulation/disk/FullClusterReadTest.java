package io.seglog.simulation.disk;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;

import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader of a range fails while no broker has space for a new segment. */
class FullClusterReadTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);

  @BeforeEach
  void fillDisks() {
    fixture.appendRecords(100);
    setFreeBytes(9 << 20);
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void readsRangeOfFailedLeader() {
    killRangeLeader();

    fixture.verifyRecords(TOPIC);
  }

  @Test
  void readsRangeOfFailedLeaderAfterSpaceIsFreed() {
    killRangeLeader();
    setFreeBytes(1 << 30);

    fixture.verifyRecords(TOPIC);
  }

  private void setFreeBytes(long freeBytes) {
    for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
      SimulatedDisk disk = broker.getMachine().getDisk();
      disk.setTotalBytes(disk.getUsedBytes() + freeBytes);
    }
    fixture.runSeconds(10);
  }

  private void killRangeLeader() {
    TopicInfo topic =
        fixture.requireSuccess(callback -> fixture.admin.lookupTopic(TOPIC, callback));
    fixture
        .cluster
        .findBroker(topic.getRoutes(0).getLeaderId())
        .orElseThrow()
        .getMachine()
        .killProcess();
    fixture.runSeconds(30);
  }
}
