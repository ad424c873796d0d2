package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.MarkerFiles;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker starts before the volume of one of its subdirectories is mounted. */
class UnmountedSubdirectoryTest {
  private static final StorageIdentity NEW_IDENTITY =
      StorageIdentity.newBuilder()
          .setClusterId("test")
          .setBrokerId(1)
          .setStorageId(7)
          .setDataLoopCount(2)
          .setInitializationId(Initialization.NONE)
          .build();

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "segments-0"})
  void formatsDirectoryThatHasOnlyEmptyMountPoint(String name) throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      disk.createDirectory(name + "/lost+found");

      assertThat(IdentityFile.loadIdentity(disk, NEW_IDENTITY)).isEqualTo(NEW_IDENTITY);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "segments-0", "segments-1"})
  void refusesEmptySubdirectoryOnceBrokerHasMetCluster(String name) throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      IdentityFile.loadIdentity(disk, NEW_IDENTITY);
      disk.createDirectory(name.equals("segments-1") ? name + "/lost+found" : name);
      assertThat(IdentityFile.loadIdentity(disk, NEW_IDENTITY)).isEqualTo(NEW_IDENTITY);

      IdentityFile.writeIdentity(disk, NEW_IDENTITY.toBuilder().setInitializationId(99).build());

      assertThatIOException()
          .isThrownBy(() -> IdentityFile.loadIdentity(disk, NEW_IDENTITY))
          .withMessageContaining(name + " is empty")
          .withMessageContaining("Mount its volume");
    }
  }

  @Test
  void advisesCorrectionOfWrongClusterId() throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      IdentityFile.writeIdentity(disk, NEW_IDENTITY);

      assertThatIOException()
          .isThrownBy(() ->
              IdentityFile.loadIdentity(
                  disk, NEW_IDENTITY.toBuilder().setClusterId("other").build()))
          .withMessageContaining("Correct cluster.id")
          .withMessageNotContaining("empty");
    }
  }

  @Test
  void refusesBackupOfEarlierReleaseOverUsedDirectory() throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      IdentityFile.writeIdentity(disk, NEW_IDENTITY);
      for (String name : BrokerContext.listSubdirectories(2)) {
        disk.createDirectory(name);
      }
      VolumeGuard.markVolumes(disk, NEW_IDENTITY.getStorageId(), 2);
      assertThat(IdentityFile.loadIdentity(disk, NEW_IDENTITY)).isEqualTo(NEW_IDENTITY);

      new AtomicFile(disk, "identity", 1).writePayload(NEW_IDENTITY.toByteArray());

      assertThatIOException()
          .isThrownBy(() -> IdentityFile.loadIdentity(disk, NEW_IDENTITY))
          .withMessageContaining("restore the backup into an empty directory");
    }
  }

  @Test
  void advisesStepsThatKeepRecordsIfVolumeIsLost() throws IOException {
    try (var disk = new FileSystemDisk(root)) {
      IdentityFile.writeIdentity(disk, NEW_IDENTITY.toBuilder().setInitializationId(99).build());
      for (String store : List.of("segments-0", "segments-1")) {
        disk.createDirectory(store);
        MarkerFiles.createFile(disk, store + "/catalog");
      }
      disk.createDirectory("raft");
      assertThatIOException()
          .isThrownBy(() -> IdentityFile.loadIdentity(disk, NEW_IDENTITY))
          .withMessageContainingAll("remove only that empty directory", "seglog shard recover");

      disk.deleteFile("raft");
      assertThat(IdentityFile.loadIdentity(disk, NEW_IDENTITY).getInitializationId()).isEqualTo(99);

      disk.deleteFile("segments-0/catalog");
      assertThatIOException()
          .isThrownBy(() -> IdentityFile.loadIdentity(disk, NEW_IDENTITY))
          .withMessageContaining("Keep the old files");
    }
  }
}
