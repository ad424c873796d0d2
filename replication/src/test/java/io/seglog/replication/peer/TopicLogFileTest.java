package io.seglog.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ObservedTopicName;
import io.seglog.protocol.message.TopicLogEntry;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopicLogFileTest {
  private static final String PATH = "topics-0";

  private final SimulatedDisk disk = new Simulator(1).addMachine("broker").getDisk();
  private final TopicLogFile file = new TopicLogFile(disk, PATH);

  @Test
  void readsEntriesOfManyBlocksNewestFirst() throws IOException {
    List<TopicLogEntry> entries =
        IntStream.range(0, 100).mapToObj(id -> createName(id, 1)).toList();

    file.appendEntries(entries);

    assertThat(readEntries()).isEqualTo(entries.reversed());
  }

  @Test
  void losesOnlyEntriesOfDamagedAndTornBlocks() throws IOException {
    for (int id = 0; id < 3; id++) {
      file.appendEntries(List.of(createName(id, 1)));
    }
    disk.flipBit(PATH, 100);
    disk.createBadSector(PATH, Disk.BLOCK_SIZE_BYTES);
    try (DiskFile contents = disk.openFile(PATH)) {
      contents.write(ByteBuffer.allocate(100), contents.getSizeBytes());
    }

    file.appendEntries(List.of(createName(3, 1)));

    assertThat(readEntries()).containsExactly(createName(3, 1), createName(2, 1));
  }

  @Test
  void keepsNewestNamesOfStoredTopicsAndNewestTombstonesInCompaction() throws IOException {
    List<TopicLogEntry> tombstones =
        IntStream.rangeClosed(0, TopicLogFile.MAX_TOMBSTONE_COUNT)
            .mapToObj(id -> createEntry(id).setDeletedInFirstEpoch(Integer.MAX_VALUE).build())
            .toList();
    file.appendEntries(List.of(createName(1, 1), createName(2, 1), createName(1, 2)));
    file.appendEntries(tombstones);

    file.compactEntries(Set.of(new TopicId(1, 1)));

    var expected = new ArrayList<>(tombstones.subList(1, tombstones.size()).reversed());
    expected.add(createName(1, 2));
    assertThat(readEntries()).isEqualTo(expected);
    assertThat(file.appendEntries(List.of())).isLessThan(TopicLogFile.getMaxBytes(1) * 3 / 5);
  }

  private List<TopicLogEntry> readEntries() throws IOException {
    var entries = new ArrayList<TopicLogEntry>();
    file.readEntries(entries::add);
    return entries;
  }

  private static TopicLogEntry createName(int id, int rangeCount) {
    return createEntry(id)
        .setName(ObservedTopicName.newBuilder().setName("n".repeat(249)).setRangeCount(rangeCount))
        .build();
  }

  private static TopicLogEntry.Builder createEntry(int id) {
    return TopicLogEntry.newBuilder().setTopicId(new TopicId(id, id).toKey());
  }
}
