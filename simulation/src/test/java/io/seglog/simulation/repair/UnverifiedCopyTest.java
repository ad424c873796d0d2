package io.seglog.simulation.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A replica counts as a copy only if its store has confirmed it, and its volume is readable. */
class UnverifiedCopyTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();

  /** Two stores lack replicas that the Raft logs list, as after a restore of both. */
  @Test
  void keepsVolumeWhoseOtherCopiesAreUnauditedInShardWithoutQuorum() {
    assertThat(isVolumeExcludedAfterDeleting((_, _) -> true)).isFalse();
  }

  @Test
  void excludesVolumeIfOtherStoresTogetherHaveEverySegment() {
    assertThat(
            isVolumeExcludedAfterDeleting(
                (broker, segmentId) -> (segmentId.computeDigest() & 1) == broker.getId() % 2))
        .isTrue();
  }

  @Test
  void keepsVolumeWhileVoterLacksMemoryForReplay() {
    fixture.appendRecords(100);
    fixture.runSeconds(30);
    BrokerIdentity volume = brokers.getFirst().findInstance().orElseThrow().context().identity();
    brokers.forEach(broker -> broker.getMachine().cutPower());
    brokers.getFirst().wipeDisk();
    brokers.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(1);
    SimulatedBroker voter = brokers.getLast();
    var addedBytes = new AtomicLong(2 * voter.getSettings().getValue(BrokerSettings.STATE_BYTES));
    voter.getMachine().getProcess().getMemory().addSource(MemoryKind.SHARD_STATE, addedBytes::get);

    fixture.runSeconds(150);

    assertThat(voter.findMembership().orElseThrow().isLost(volume)).isFalse();
    assertThat(ClusterFixture.getMetric(voter, "shard_cached_replays")).isZero();

    addedBytes.set(0);
    fixture.runSeconds(30);

    assertThat(ClusterFixture.getMetric(voter, "shard_cached_replays")).isPositive();

    fixture.runSeconds(120);

    assertThat(voter.findMembership().orElseThrow().isLost(volume)).isTrue();
    assertThat(ClusterFixture.getMetric(voter, "shard_cached_replays")).isZero();
  }

  private boolean isVolumeExcludedAfterDeleting(BiPredicate<SimulatedBroker, SegmentId> filter) {
    fixture.appendRecords(100);
    fixture.runSeconds(30);
    for (SimulatedBroker broker : brokers.subList(1, 3)) {
      for (DataLoop loop : broker.findInstance().orElseThrow().dataLoops()) {
        SegmentStore store = loop.context().store();
        store.listSegments().stream()
            .filter(replica -> replica.getSealedEndOffset() != StoredSegment.NOT_SEALED)
            .filter(replica -> filter.test(broker, replica.getSegmentId()))
            .forEach(store::deleteSegment);
      }
    }
    fixture.runSeconds(2);
    BrokerIdentity volume = brokers.getFirst().findInstance().orElseThrow().context().identity();

    brokers.forEach(broker -> broker.getMachine().cutPower());
    brokers.getFirst().unmountDisk();
    brokers.forEach(SimulatedBroker::startIfStopped);
    fixture.runSeconds(150);

    return brokers.getLast().findMembership().orElseThrow().isLost(volume);
  }

  @Test
  void countsVolumeOfEmptyStoreWithBadSectorsInBothCatalogs() {
    SimulatedDisk disk = fixture.cluster.addBroker().getMachine().getDisk();
    fixture.runSeconds(30);
    disk.createBadSector("segments-0/catalog", 0);
    disk.createBadSector("segments-0/catalog-copy", 0);

    fixture.runSeconds(30);

    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  @Test
  void countsVolumeOfEmptyStoreWithBadSectorsInAllFiles() {
    SimulatedDisk disk = fixture.cluster.addBroker().getMachine().getDisk();
    fixture.runSeconds(30);
    disk.listFiles().stream()
        .filter(path -> path.startsWith("segments-0/"))
        .forEach(path -> disk.createBadSector(path, 0));

    fixture.runSeconds(30);

    assertThat(fixture.getHealth().getProblemsList()).isEmpty();
  }

  @Test
  void reportsIdleStoreWhoseOwnVolumeIsUnreadable() {
    fixture.appendRecords(100);
    fixture.runSeconds(30);
    SimulatedDisk disk = brokers.getFirst().getMachine().getDisk();
    disk.listFiles().stream()
        .filter(path -> path.startsWith("segments-"))
        .forEach(path -> disk.createBadSector(path, 0));
    fixture.runSeconds(30);

    assertThat(fixture.getHealth().getProblemsList()).isNotEmpty();
  }
}
