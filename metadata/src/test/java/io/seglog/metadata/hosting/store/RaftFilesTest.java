package io.seglog.metadata.hosting.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.HardState;
import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.raft.LogPositions;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.StoredState;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftFilesTest {
  @Test
  void replacesJournalWithoutBufferingTheLog(@TempDir Path directory) throws IOException {
    var random = new SplittableRandom(1);
    var checkpoint =
        RaftRecord.newBuilder().setBasePosition(LogPosition.getDefaultInstance()).setFirstIndex(1);
    for (int index = 0; index < 150; index++) {
      var command = new byte[50_000];
      random.nextBytes(command);
      checkpoint.addEntries(
          RaftEntry.newBuilder().setTerm(1).setCommand(ByteString.copyFrom(command)));
    }
    var checkpoints = new TreeMap<>(Map.of(0, checkpoint.build()));
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var disk = new FileSystemDisk(directory)) {
      var files = new RaftFiles(disk, random, Assertions::fail);
      files.readStates();
      // The first call loads classes.
      files.replaceJournal(checkpoints);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();

      files.replaceJournal(checkpoints);

      // The disk copies each write, and releases the copies at its early syncs.
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes)
          .isLessThan(checkpoint.build().getSerializedSize() + (1L << 20));
      assertThat(files.readStates().get(0).checkpoint().getEntriesList())
          .isEqualTo(checkpoint.getEntriesList());
    }
  }

  @Test
  void replaysJournalLargerThanHeap(@TempDir Path directory) throws Exception {
    writeJournalAndSnapshot(directory, 800, 790);
    Path outputPath = directory.resolve("output");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx24m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                ReplayProcess.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputPath.toFile())
            .start();

    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    assertThat(Files.readString(outputPath)).contains("firstIndex=791 entryCount=10");
  }

  @Test
  void returnsCommandsAfterSnapshot(@TempDir Path directory) throws IOException {
    List<RaftEntry> entries = writeJournalAndSnapshot(directory, 20, 12);

    StoredState state = readState(directory, Assertions::fail);

    assertThat(state.checkpoint().getEntriesList()).isEqualTo(entries.subList(12, 20));
  }

  @Test
  void returnsCommandsThatDamagedSnapshotCovered(@TempDir Path directory) throws IOException {
    List<RaftEntry> entries = writeJournalAndSnapshot(directory, 20, 12);
    // The snapshot's header stays intact.
    flipBit(directory.resolve(RaftFiles.getSnapshotPath(0)), 2 * Disk.BLOCK_SIZE_BYTES + 20);
    List<String> damagedPaths = new ArrayList<>();

    StoredState state = readState(directory, damagedPaths::add);

    assertThat(damagedPaths).containsExactly(RaftFiles.getSnapshotPath(0));
    assertThat(state.checkpoint().getEntriesList()).isEqualTo(entries);
  }

  @Test
  void findsLaterBlocksInAllWindowsAfterDamage(@TempDir Path directory) throws IOException {
    List<RaftEntry> entries = writeJournalAndSnapshot(directory, 20, 2);
    // The block of the fifth entry crosses the first window's end.
    flipBit(directory.resolve(RaftFiles.JOURNAL_PATH), (256 << 10) + 1);
    List<String> damagedPaths = new ArrayList<>();

    StoredState state = readState(directory, damagedPaths::add);

    assertThat(damagedPaths).containsExactly(RaftFiles.JOURNAL_PATH);
    assertThat(state.checkpoint().getEntriesList()).isEqualTo(entries.subList(2, 4));
    assertThat(state.checkpoint().getFragmentsList())
        .extracting(RaftRecord::getEntriesList)
        .containsExactly(entries.subList(5, 20));
  }

  @Test
  void keepsNoEntryAfterDamageThatSnapshotCovers(@TempDir Path directory) throws IOException {
    List<RaftEntry> entries = writeJournalAndSnapshot(directory, 20, 12);
    flipBit(directory.resolve(RaftFiles.JOURNAL_PATH), (256 << 10) + 1);

    StoredState state = readState(directory, _ -> {});

    assertThat(state.checkpoint().getFragmentsList())
        .singleElement()
        .satisfies(fragment -> {
          assertThat(fragment.getBasePosition()).isEqualTo(state.snapshot().lastPosition());
          assertThat(fragment.getEntriesCount()).isEqualTo(8);
          assertThat(fragment.getEntriesList()).isEqualTo(entries.subList(12, 20));
        });
  }

  /** Prints the log of shard 0 in the directory that its argument names. */
  static final class ReplayProcess {
    private ReplayProcess() {}

    public static void main(String[] arguments) throws IOException {
      RaftRecord checkpoint = readState(Path.of(arguments[0]), System.out::println).checkpoint();
      System.out.printf(
          "firstIndex=%s entryCount=%s%n",
          checkpoint.getFirstIndex(), checkpoint.getEntriesCount());
    }
  }

  private static StoredState readState(Path directory, Consumer<String> damageListener)
      throws IOException {
    try (var disk = new FileSystemDisk(directory)) {
      var files = new RaftFiles(disk, new SplittableRandom(1), damageListener);
      return Objects.requireNonNull(files.readStates().get(0));
    }
  }

  /** Writes one block per entry of shard 0, and returns the entries. */
  private static List<RaftEntry> writeJournalAndSnapshot(
      Path directory, int entryCount, long snapshotIndex) throws IOException {
    var random = new SplittableRandom(1);
    List<RaftEntry> entries = new ArrayList<>();
    try (var disk = new FileSystemDisk(directory)) {
      var files = new RaftFiles(disk, random, Assertions::fail);
      files.readStates();
      HardState hardState = HardState.newBuilder().setTerm(1).setComplete(true).build();
      files.replaceJournal(
          new TreeMap<>(Map.of(0, RaftRecord.newBuilder().setHardState(hardState).build())));
      for (int index = 1; index <= entryCount; index++) {
        var command = new byte[50_000];
        random.nextBytes(command);
        entries.add(
            RaftEntry.newBuilder().setTerm(1).setCommand(ByteString.copyFrom(command)).build());
        RaftRecord record =
            RaftRecord.newBuilder().setFirstIndex(index).addEntries(entries.getLast()).build();
        files.appendBatch(RaftFiles.addRecord(JournalBatch.newBuilder(), 0, record).build(), 0);
      }
      files.writeSnapshot(
          0,
          new RaftSnapshot(
              LogPositions.create(1, snapshotIndex),
              Configuration.getDefaultInstance(),
              List.of(),
              List.of(ByteString.copyFrom(new byte[100]))));
    }
    return entries;
  }

  private static void flipBit(Path path, int position) throws IOException {
    byte[] bytes = Files.readAllBytes(path);
    bytes[position] ^= 1;
    Files.write(path, bytes);
  }
}
