package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.server.Broker;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker must not deny its replicas because a store's volume is absent or another one. */
class WrongVolumeTest {
  private final RecoveryFixture fixture = new RecoveryFixture(1, 3);
  private final SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
  private final SimulatedDisk disk = broker.getMachine().getDisk();
  private final SimulatedDisk.Snapshot volumes;

  WrongVolumeTest() {
    fixture.createTopic("events", 8, Map.of());
    fixture.appendRecords("events", 8, 2);
    broker.getMachine().cutPower();
    volumes = disk.createSnapshot();
  }

  @ParameterizedTest(name = "hasStrayFile={0}")
  @ValueSource(booleans = {false, true})
  void refusesAbsentStore(boolean hasStrayFile) throws IOException {
    moveFiles("segments-1", "unmounted");
    if (hasStrayFile) {
      disk.openFile("segments-1/.keep", Disk.OpenOption.CREATE).close();
    } else {
      disk.deleteFile("segments-1");
    }

    assertRefusal("segments-1 has no segment store");
  }

  @ParameterizedTest(name = "isOfEarlierRelease={0}")
  @ValueSource(booleans = {false, true})
  void refusesExchangedStores(boolean isOfEarlierRelease) throws IOException {
    for (String path : disk.listFiles()) {
      if (isOfEarlierRelease && path.contains("/owner-")) {
        disk.deleteFile(path);
      }
    }
    moveFiles("segments-0", "exchanged");
    moveFiles("segments-1", "segments-0");
    moveFiles("exchanged", "segments-1");

    assertRefusal("Mount each volume at its own path");
  }

  @Test
  void refusesStoreOfOtherBroker() throws IOException {
    SimulatedDisk other = fixture.cluster.getBrokers().getLast().getMachine().getDisk();
    for (String path : disk.listFiles()) {
      if (path.startsWith("segments-0/owner-")) {
        disk.deleteFile(path);
      }
    }
    for (String path : other.listFiles()) {
      if (path.startsWith("segments-0/owner-")) {
        disk.openFile(path, Disk.OpenOption.CREATE).close();
      }
    }

    assertRefusal("Mount each volume at its own path");
  }

  private void moveFiles(String source, String target) throws IOException {
    disk.createDirectory(target);
    for (String name : disk.listDirectory(source)) {
      disk.renameFile(source + "/" + name, target + "/" + name);
    }
  }

  private void assertRefusal(String expectedText) {
    Result<Broker> start =
        fixture.simulator.awaitResult(done ->
            Broker.start(broker.getMachine().startProcess(), disk, broker.getSettings(), done));

    assertThat(start).matches(Result::isFailure, "is refused");
    assertThat(start.getFailure().getMessage()).contains(expectedText);
    broker.getMachine().killProcess();
    disk.mountSnapshot(volumes);
    broker.startIfStopped();
    fixture.awaitHealth();
    fixture.verifyAllRecords();
  }
}
