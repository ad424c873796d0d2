package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.seglog.protocol.MalformedDataException;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.Checksums;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.StoreDirectory;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.IndexFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Malformed files. Header checksums are recomputed, so that the input reaches the code behind them.
 */
final class FileParsersTest {
  private static final int MIN_INPUT_BYTES = 48;
  private static final int MUTATED_PREFIX_BYTES = 300;

  @Test
  void parsesOrRejectsTruncatedAndModifiedFiles() throws IOException {
    StoreFixture fixture = new StoreFixture(1).openStore();
    fixture.appendRounds(2, 2, 20);
    fixture.restartAfterPowerLoss();

    for (String path : fixture.disk.listFiles()) {
      try (DiskFile file = fixture.disk.openFile(path)) {
        byte[] contents = new byte[(int) file.getSizeBytes()];
        file.read(ByteBuffer.wrap(contents), 0);
        for (int index = 0; index < Math.min(contents.length, MUTATED_PREFIX_BYTES); index++) {
          parsesOrRejectsInput(Arrays.copyOf(contents, index));
          for (int value : List.of(0x00, 0x7f, 0xff)) {
            parsesOrRejectsInput(
                ByteBuffer.wrap(contents.clone()).put(index, (byte) value).array());
          }
        }
      }
    }
  }

  @FuzzTest(maxDuration = "60s")
  void parsesOrRejectsInput(byte[] input) throws IOException {
    ByteBuffer contents =
        ByteBuffer.wrap(Arrays.copyOf(input, Math.max(input.length, MIN_INPUT_BYTES)));
    List<DiskWorker.Task> parsers =
        List.of(
            () -> parseCatalog(2, input),
            () -> parseCatalog(3, input),
            () -> parseCatalog(4, input),
            () -> parseDataFile(contents),
            () -> parseIndexFile(contents));
    for (DiskWorker.Task parser : parsers) {
      try {
        parser.run();
      } catch (MalformedDataException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }
  }

  private static void parseCatalog(int version, byte[] payload) throws IOException {
    var directory = new StoreDirectory(new StoreFixture(1).disk, "");
    Catalog catalog =
        new CatalogFiles(directory, directory.listFiles(), 0)
            .parseRoot(new AtomicFile.Contents(version, payload))
            .catalog();
    assertThat(catalog.segments().size() + catalog.files().size()).isLessThan(payload.length);
  }

  private static void parseDataFile(ByteBuffer contents) {
    long eventCount = (long) contents.getInt(28) + contents.getInt(32);
    updateChecksum(contents, 48 + 41 * eventCount + 16L * contents.getInt(36));
    for (Frame frame : Frame.parseFrames(contents, contents.getLong(12))) {
      assertThat(frame.chunks())
          .filteredOn(Frame.Chunk::intact)
          .allMatch(chunk -> chunk.position() + chunk.payloadBytes() < contents.limit());
    }
  }

  private static void parseIndexFile(ByteBuffer contents) throws IOException {
    updateChecksum(contents, 28 + 8L * Math.ceilDiv(contents.getInt(24), 64));
    try (DiskFile file = new StoreFixture(1).disk.openFile("index", Disk.OpenOption.CREATE)) {
      file.write(contents.duplicate(), 0);
      var index = new IndexFile(file, contents.getLong(12));
      for (Extent extent : index.listExtents(_ -> true)) {
        assertThat(index.findExtents(extent.segmentNumber()))
            .allMatch(found -> found.segmentNumber() == extent.segmentNumber());
        assertThat(index.readTable(extent).advanceCursor()).isTrue();
      }
    }
  }

  private static void updateChecksum(ByteBuffer contents, long headerBytes) {
    if (headerBytes >= 8 && headerBytes <= contents.limit()) {
      contents.putInt(4, new Checksums(contents).computeChecksum(8, (int) headerBytes - 8));
    }
  }
}
