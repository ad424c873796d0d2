package io.seglog.simulation.disk;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both copies of a store's catalog are damaged, so the broker cannot tell what it holds. */
class DamagedStoreTest {
  private static final String QUARANTINE_PREFIX = "damaged-";

  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final List<SimulatedBroker> brokers = fixture.cluster.getBrokers();

  @BeforeEach
  void appendRecords() {
    fixture.appendRecords(200);
    fixture.awaitHealth();
  }

  @Test
  void repairsBrokerFromPeersAndFreesDamagedFiles() {
    SimulatedBroker broker = brokers.getFirst();
    damageCatalogs(broker);
    broker.startIfStopped();
    fixture.appendRecords(100);

    fixture.awaitHealth();

    assertThat(listQuarantinedFiles(broker)).isEmpty();
    assertThat(fixture.listSealedSegments(broker)).hasSizeGreaterThan(15);
    brokers.getLast().getMachine().cutPower();
    fixture.verifyRecords(TOPIC);
  }

  @Test
  void keepsFilesThatBrokerDidNotWrite() throws IOException {
    SimulatedBroker broker = brokers.getFirst();
    damageCatalogs(broker);
    SimulatedDisk disk = getDisk(broker);
    disk.createDirectory("security");
    disk.openFile("security/ca.pem", Disk.OpenOption.CREATE).close();
    disk.openFile("identity.bak", Disk.OpenOption.CREATE).close();
    broker.startIfStopped();

    fixture.awaitHealth();

    assertThat(listQuarantinedFiles(broker))
        .containsExactlyInAnyOrder("security/ca.pem", "identity.bak");
  }

  /** A defect or a fault that hits most brokers must not make them discard the last copies. */
  @Test
  void keepsEveryFileWhileClusterNeedsIt() {
    List<SimulatedBroker> affected = brokers.subList(0, 2);
    affected.forEach(DamagedStoreTest::damageCatalogs);
    List<String> packFiles =
        getDisk(affected.getFirst()).listFiles().stream()
            .filter(path -> path.endsWith(".pack"))
            .toList();
    affected.forEach(SimulatedBroker::startIfStopped);

    fixture.runSeconds(400);

    assertThat(affected).noneMatch(SimulatedBroker::isReady);
    assertThat(listQuarantinedFiles(affected.getFirst()))
        .containsAll(packFiles)
        .contains("identity")
        .hasSizeGreaterThan(10);
  }

  /** A directory that kept its identity and lost a store would report its replicas as absent. */
  @Test
  void resumesInterruptedMove() throws IOException {
    SimulatedBroker broker = brokers.getFirst();
    long storageId = getStorageId(broker);
    damageCatalogs(broker);
    broker.startIfStopped();
    SimulatedDisk disk = getDisk(broker);
    fixture.simulator.runUntil(() -> !listMarkers(disk).isEmpty(), Duration.ofSeconds(5));
    broker.getMachine().cutPower();
    String directory = QUARANTINE_PREFIX + Long.toHexString(storageId);
    disk.createDirectory(directory);
    disk.createDirectory(directory + "/segments-0");
    for (String name : disk.listDirectory("segments-0")) {
      disk.renameFile("segments-0/" + name, directory + "/segments-0/" + name);
    }

    fixture.awaitHealth();

    assertThat(getStorageId(broker)).isNotEqualTo(storageId);
    assertThat(listMarkers(disk)).isEmpty();
    fixture.verifyRecords(TOPIC);
  }

  private static void damageCatalogs(SimulatedBroker broker) {
    broker.getMachine().cutPower();
    broker.markDiskCorrupted();
    getDisk(broker).flipRandomBit("segments-0/catalog");
    getDisk(broker).flipRandomBit("segments-0/catalog-copy");
  }

  /** Returns the paths that the files had before the move. */
  private static List<String> listQuarantinedFiles(SimulatedBroker broker) {
    return getDisk(broker).listFiles().stream()
        .filter(path -> path.startsWith(QUARANTINE_PREFIX))
        .map(path -> path.substring(path.indexOf('/') + 1))
        .toList();
  }

  private static List<String> listMarkers(SimulatedDisk disk) {
    return disk.listFiles().stream().filter(path -> path.endsWith(".pending")).toList();
  }

  private static long getStorageId(SimulatedBroker broker) {
    return broker.findInstance().orElseThrow().context().identity().getStorageId();
  }

  private static SimulatedDisk getDisk(SimulatedBroker broker) {
    return broker.getMachine().getDisk();
  }
}
