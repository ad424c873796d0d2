package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The zeros that a new log file gets ahead of small frames. */
final class PreallocationTest {
  private static final int PREALLOCATION_BYTES = 64 << 10;

  @Test
  void extendsFileOncePerSixteenSmallFrames() throws IOException {
    StoreFixture fixture = openStore(1);
    Set<Long> fileSizes = new HashSet<>();
    for (int round = 0; round < 40; round++) {
      fixture.appendRounds(1, 1, 10);
      fileSizes.add(getLogFileBytes(fixture));
    }

    assertThat(fileSizes).hasSize(3).allMatch(sizeBytes -> sizeBytes % PREALLOCATION_BYTES == 0);
  }

  @Test
  void writesNoZerosAheadOfLargeFrames() throws IOException {
    StoreFixture fixture = openStore(1);

    fixture.appendRounds(1, 1, 10_000);

    assertThat(getLogFileBytes(fixture)).isEqualTo(12 << 10);
  }

  /** The first round count ends before a preallocation, and the others at it and after it. */
  @ParameterizedTest
  @ValueSource(ints = {15, 16, 17})
  void keepsDurableRecordsAfterPowerLossDuringNextWrite(int roundCount) {
    for (int seed = 1; seed <= 8; seed++) {
      StoreFixture fixture = openStore(seed);
      fixture.appendRounds(roundCount, 1, 10);
      fixture.disk.runAfterModifications(1, fixture.machine::cutPower);
      fixture.appendRecord(0, 10);
      fixture.simulator.runFor(Duration.ofMillis(100));

      fixture.restartAfterPowerLoss();

      long endOffset = fixture.getSegment(0).getEndOffset();
      assertThat(endOffset).isBetween((long) roundCount, roundCount + 1L);
      fixture.assertContents(0, endOffset);
    }
  }

  private static StoreFixture openStore(long seed) {
    var fixture = new StoreFixture(seed);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "1MiB")
            .withValue(StorageSettings.FILE_BYTES, "16MiB");
    return fixture.openStore();
  }

  private static long getLogFileBytes(StoreFixture fixture) throws IOException {
    try (DiskFile file = fixture.disk.openFile(fixture.listFiles(".log").getLast())) {
      return file.getSizeBytes();
    }
  }
}
