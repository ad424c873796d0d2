package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.DataFileName;
import io.seglog.storage.format.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup's root overrides one entry of a newer page, which omits a replaced log file. */
@ParameterizedClass(name = "restoresOrigins={0}")
@ValueSource(booleans = {false, true})
final class OverriddenPageEntryTest {
  private static final String PAGE_PATH = "segments-0/000000000001.catalog";

  private final StoreFixture fixture = new StoreFixture(1).openStore();

  /** With {@code restoresOrigins}, only the contents of the files show that they are a copy. */
  OverriddenPageEntryTest(boolean restoresOrigins) {
    fixture.disk.setRestoresOrigins(restoresOrigins);
  }

  @Test
  void marksReplicaIfRootOverridesFirstEntry() throws IOException {
    restoreBackup(/* overriddenFileNumber= */ 0);

    assertThat(fixture.getSegment(0).isDamaged()).as("isDamaged").isTrue();
  }

  @Test
  void marksReplicaIfRootOverridesSecondEntry() throws IOException {
    restoreBackup(/* overriddenFileNumber= */ 1);

    assertThat(fixture.getSegment(0).isDamaged()).as("isDamaged").isTrue();
  }

  private void restoreBackup(long overriddenFileNumber) throws IOException {
    for (int round = 0; round < 200; round++) {
      fixture.appendRecord(0, 10);
      fixture.appendRecord(1, 10_000);
      fixture.awaitDurability();
    }
    fixture.restartAfterPowerLoss();
    fixture.closeStore();
    var directory = new StoreDirectory(fixture.disk, "segments-0");
    DataFileName replacedFile = directory.listFiles().dataFiles().get(15);
    var catalogFiles = new CatalogFiles(directory, directory.listFiles(), 0);
    Catalog catalog = catalogFiles.readCatalog().orElseThrow().catalog();
    Catalog.Header header = catalog.header();
    Catalog.FileState overriddenState =
        catalog.files().stream()
            .filter(state -> state.number() == overriddenFileNumber)
            .findFirst()
            .orElseThrow();
    catalogFiles.writeChanges(createChanges(header, List.of(), List.of()), true);
    catalogFiles.writeChanges(createChanges(header, List.of(overriddenState), List.of()), false);
    SimulatedDisk.Snapshot backup = fixture.disk.createSnapshot();

    // The pack file's entry is in a later page, which the backup's root does not list.
    var laterHeader =
        new Catalog.Header(
            header.salt(), 5000, header.nextFrameSequence(), header.nextSegmentNumber());
    catalogFiles.writeChanges(
        createChanges(laterHeader, List.of(), List.of(replacedFile.number())), true);
    ByteBuffer newerPage;
    try (DiskFile file = fixture.disk.openFile(PAGE_PATH)) {
      newerPage = ByteBuffer.allocate((int) file.getSizeBytes());
      file.read(newerPage, 0);
    }

    fixture.disk.restoreSnapshot(backup);
    try (DiskFile file = fixture.disk.openFile(PAGE_PATH)) {
      file.truncate(0);
      file.write(newerPage.clear(), 0);
      file.sync();
    }
    fixture.disk.deleteFile(directory.getDataFilePath(replacedFile));
    fixture.openStore();
    if (fixture.getSegment(0).getEndOffset() != 200) {
      throw new IllegalStateException("the restored replica does not have endOffset=200");
    }
  }

  private static CatalogFiles.Changes createChanges(
      Catalog.Header header, List<Catalog.FileState> files, List<Long> deletedFileNumbers) {
    return new CatalogFiles.Changes(
        new Catalog(header, List.of(), files), List.of(), deletedFileNumbers);
  }
}
