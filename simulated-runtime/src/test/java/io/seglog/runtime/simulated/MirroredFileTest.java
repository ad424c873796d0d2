package io.seglog.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.MirroredFile;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MirroredFileTest {
  private final SimulatedDisk disk = new Simulator(1).addMachine("host").getDisk();
  private final MirroredFile file = new MirroredFile(disk, "state", 1);

  @Test
  void survivesSuccessiveBadSectorsIfReadInBetween() throws IOException {
    // Release 0.1.0 wrote no copy.
    new AtomicFile(disk, "state", 1).writePayload(new byte[] {7});
    assertThat(file.readAndRepairPayload(1).orElseThrow()).containsExactly(7);

    for (String path : file.listPaths()) {
      disk.createBadSector(path, 0);
      assertThat(file.readAndRepairPayload(1).orElseThrow()).containsExactly(7);
    }
  }

  @Test
  void reportsReadErrorInsteadOfDamageOrAbsence() throws IOException {
    file.writePayload(new byte[] {7});
    disk.flipRandomBit("state");
    disk.createBadSector("state-copy", 0);

    assertThatThrownBy(() -> file.readContents(1)).isInstanceOf(IOException.class);
  }

  @Test
  void doesNotFallBackFromNewerVersion() throws IOException {
    file.writePayload(new byte[] {7});
    new AtomicFile(disk, "state", 2).writePayload(new byte[] {8});

    assertThatThrownBy(() -> file.readContents(1)).hasMessageContaining("version=2");
  }
}
