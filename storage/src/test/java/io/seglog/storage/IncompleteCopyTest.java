package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy of a running store has files from different times. It must know what it lacks. */
@ParameterizedClass(name = "restoresOrigins={0}")
@ValueSource(booleans = {false, true})
class IncompleteCopyTest {
  private static final int SEGMENT_COUNT = 6;

  @Parameter boolean restoresOrigins;

  enum Defect {
    ABSENT_WITH_INDEX,
    TRUNCATED,
    STALE_TAIL_WITHOUT_INDEX
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void marksEachReplicaThatLacksBatchesOfAnyCheckpointedFile(Defect defect) throws IOException {
    var fixture = new StoreFixture(1).openStore();
    fixture.disk.setRestoresOrigins(restoresOrigins);
    for (int round = 0; round < 150; round++) {
      fixture.appendRecord(round % 2, 5000);
      fixture.appendRecord(2 + round / 40, 100);
      fixture.awaitDurability();
      if (round == 70) {
        fixture.simulator.runFor(Duration.ofSeconds(30));
      }
    }
    fixture.closeStore();
    SimulatedDisk.Snapshot snapshot = fixture.disk.createSnapshot();
    var directory = new StoreDirectory(fixture.disk, "segments-0");
    StoreDirectory.Listing listing = directory.listFiles();
    long replayFileNumber =
        new CatalogFiles(directory, listing, 0)
            .readCatalog()
            .orElseThrow()
            .catalog()
            .header()
            .replayFileNumber();
    int damagedCount = 0;

    for (DataFileName name : listing.dataFiles()) {
      if (name.lastLogNumber() < replayFileNumber) {
        fixture.machine.cutPower();
        fixture.disk.restoreSnapshot(snapshot);
        applyDefect(directory, name, defect);
        fixture.openStore();
        for (int index = 0; index < SEGMENT_COUNT; index++) {
          StoredSegment segment = fixture.getSegment(index);
          boolean marked = segment.isDamaged();
          boolean unreadable = fixture.readSegment(segment).isFailure();
          assertThat(marked).as("file=%s, segment=%d", name, index).isEqualTo(unreadable);
          damagedCount += unreadable ? 1 : 0;
        }
      }
    }

    assertThat(damagedCount).isGreaterThan(10);
  }

  private static void applyDefect(StoreDirectory directory, DataFileName name, Defect defect)
      throws IOException {
    try (DiskFile file = directory.openDataFile(name)) {
      int halfBytes = (int) (file.getSizeBytes() / 2) & -Disk.BLOCK_SIZE_BYTES;
      switch (defect) {
        case ABSENT_WITH_INDEX -> directory.disk().deleteFile(directory.getDataFilePath(name));
        case TRUNCATED -> file.truncate(halfBytes);
        case STALE_TAIL_WITHOUT_INDEX ->
            file.write(ByteBuffer.allocate((int) file.getSizeBytes() - halfBytes), halfBytes);
      }
    }
    if (defect != Defect.TRUNCATED) {
      directory.deleteFile(name.number(), StoreDirectory.FileType.INDEX);
    }
  }
}
