package io.seglog.runtime.simulated;

import static io.seglog.runtime.disk.Disk.OpenOption.CREATE;
import static io.seglog.runtime.disk.Disk.OpenOption.DIRECT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("host");
  private final SimulatedDisk disk = machine.getDisk();

  @Test
  void killKeepsUnsyncedDataUntilPowerLoss() throws IOException {
    createDurableFile("old");
    machine.startProcess();
    writeText("newer");
    disk.openFile("unlinked", CREATE).sync();
    machine.killProcess();
    assertThat(readText()).isEqualTo("newer");
    machine.cutPower(UnsyncedDataPolicy.DROP_ALL);
    assertThat(readText()).isEqualTo("old");
    assertThat(disk.listDirectory("")).containsExactly("file");
  }

  @Test
  void tornWriteMixesWholeSectors() throws IOException {
    createDurableFile("a".repeat(1 << 16));
    writeText("b".repeat(1 << 16));
    machine.cutPower(UnsyncedDataPolicy.TEAR);
    String sectors = readText().replace("a".repeat(512), "0").replace("b".repeat(512), "1");
    assertThat(sectors).matches("[01]{128}").contains("010");
  }

  @Test
  void powerLossInterruptsAWorkerTaskAtEachModification() throws IOException {
    var file = new AtomicFile(disk, "file", 1);
    Set<Byte> outcomes = new TreeSet<>();
    for (int i = 0; i < 120; i++) {
      file.writePayload(new byte[] {1});
      disk.runAfterModifications(i % 6, machine::cutPower);
      machine
          .startProcess()
          .createWorker("worker")
          .execute(() -> {
            try {
              file.writePayload(new byte[] {2});
              outcomes.add((byte) 3);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      simulator.runFor(Duration.ofSeconds(1));
      outcomes.add(file.readPayload().orElseThrow()[0]);
    }
    assertThat(outcomes).containsExactly((byte) 1, (byte) 2);
  }

  @Test
  void hungDiskBlocksWorkers() {
    List<Integer> completed = new ArrayList<>();
    Executor worker = machine.startProcess().createWorker("worker");
    disk.setHung(true);
    worker.execute(() -> completed.add(1));
    worker.execute(() -> completed.add(2));
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(completed).isEmpty();
    disk.setHung(false);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(completed).containsExactly(1, 2);
  }

  @Test
  void snapshotSurvivesCorruptionAndWipe() throws IOException {
    createDurableFile("old");
    SimulatedDisk.Snapshot snapshot = disk.createSnapshot();
    disk.flipRandomBit("file");
    assertThat(readText()).hasSize(3).isNotEqualTo("old");
    disk.wipeContents();
    assertThat(disk.listFiles()).isEmpty();
    disk.restoreSnapshot(snapshot);
    assertThat(readText()).isEqualTo("old");
  }

  @Test
  void keepsLimitedFreeBytesAfterRestoringLargerSnapshot() throws IOException {
    createDurableFile("a".repeat(1 << 16));
    SimulatedDisk.Snapshot snapshot = disk.createSnapshot();
    disk.wipeContents();
    disk.limitFreeBytes(1 << 14);

    disk.restoreSnapshot(snapshot);

    writeText("b".repeat((1 << 16) + (1 << 14)));
    assertThatThrownBy(() -> writeText("c".repeat((1 << 16) + (1 << 15))))
        .hasMessageContaining("No space");
  }

  @Test
  void fullDiskRefusesOnlyGrowth() throws IOException {
    createDurableFile("old");
    disk.setFull(true);
    writeText("new");
    assertThatThrownBy(() -> writeText("longer")).hasMessageContaining("No space");
    assertThat(readText()).isEqualTo("new");
  }

  @Test
  void unalignedDirectWriteIsAnAssertionError() throws IOException {
    DiskFile file = disk.openFile("file", CREATE, DIRECT);
    assertThatThrownBy(() -> file.write(ByteBuffer.allocate(512), 0))
        .isInstanceOf(AssertionError.class);
  }

  private void createDurableFile(String text) throws IOException {
    writeText(text);
    disk.openFile("file").sync();
    disk.syncDirectory("");
  }

  private void writeText(String text) throws IOException {
    disk.openFile("file", CREATE).write(ISO_8859_1.encode(text), 0);
  }

  private String readText() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 << 17);
    disk.openFile("file").read(buffer, 0);
    return ISO_8859_1.decode(buffer.flip()).toString();
  }
}
