package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.Disk.OpenOption;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pass of the cleaner that finds the disk full must free its partial files for the log. */
class PackAbortTest {
  private final StoreFixture fixture = new StoreFixture(1);
  private final List<OpenOption> failedOptions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {".partial_pack", ".partial_index"})
  void deletesPartialFilesInsteadOfWaitingForSpace(String extension) {
    fixture.diskWrapper = disk -> failFirstPackOutput(disk, extension);
    fixture.openStore().appendRounds(100, 4, 1000);
    fixture.simulator.runUntil(() -> !failedOptions.isEmpty(), StoreFixture.TIMEOUT);
    fixture.simulator.runFor(Duration.ofSeconds(1));

    assertThat(failedOptions).contains(OpenOption.FAIL_IF_FULL);
    assertThat(fixture.listFiles(".partial_pack")).isEmpty();
    assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.HEALTHY);

    fixture.simulator.runUntil(() -> !fixture.listFiles(".pack").isEmpty(), StoreFixture.TIMEOUT);
    fixture.assertContents(0, 100);
  }

  /** Fails once to open the file with {@code extension} of an incomplete pack. */
  private Disk failFirstPackOutput(Disk disk, String extension) {
    return StoreFixture.observeOpenedFiles(
        disk,
        (path, options) -> {
          if (failedOptions.isEmpty()
              && path.endsWith(extension)
              && disk.exists(path.replace(extension, ".partial_pack"))) {
            failedOptions.addAll(options);
            throw new IOException("No space left on device");
          }
        });
  }
}
