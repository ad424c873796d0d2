package io.seglog.metadata.hosting.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.RaftEntry;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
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
}
