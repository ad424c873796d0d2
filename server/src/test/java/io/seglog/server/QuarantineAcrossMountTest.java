package io.seglog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.StorageIdentity;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.system.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store and a directory of the operator are mount points, out of which no file can be renamed.
 */
class QuarantineAcrossMountTest {
  private static final Set<String> MOUNT_POINTS = Set.of("segments-0", "security");

  @TempDir Path directory;

  @Test
  void quarantinesStoreInsideItsVolumeAndFormatsDirectory() throws IOException {
    try (var realDisk = new FileSystemDisk(directory)) {
      Disk disk = refuseRenamesAcrossMounts(realDisk);
      StorageIdentity oldIdentity = StorageIdentity.newBuilder().setStorageId(1).build();
      IdentityFile.loadIdentity(disk, oldIdentity);
      for (String path : List.of("segments-0/catalog", "segments-1/catalog", "security/ca.pem")) {
        Files.createDirectory(directory.resolve(path).getParent());
        Files.createFile(directory.resolve(path));
      }
      Quarantine.requestMove(disk, 1);

      Quarantine.completeRequestedMove(disk);

      StorageIdentity newIdentity = oldIdentity.toBuilder().setStorageId(2).build();
      assertThat(IdentityFile.loadIdentity(disk, newIdentity)).isEqualTo(newIdentity);
      assertThat(disk.listDirectory("segments-0")).containsExactly("damaged-1");
      assertThat(directory.resolve("segments-0/damaged-1/catalog")).exists();
      assertThat(directory.resolve("damaged-1/segments-1/catalog")).exists();
      Quarantine.deleteBrokerFiles(disk, "damaged-1");
      assertThat(directory.resolve("segments-0")).isEmptyDirectory();
      assertThat(directory.resolve("security/ca.pem")).exists();
    }
  }

  private static Disk refuseRenamesAcrossMounts(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("renameFile")
                  && !findMountPoint(arguments[0]).equals(findMountPoint(arguments[1]))) {
                throw new FileSystemException(
                    arguments[0].toString(), null, "Invalid cross-device link");
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static Optional<String> findMountPoint(Object path) {
    return MOUNT_POINTS.stream().filter(name -> path.toString().startsWith(name + "/")).findFirst();
  }
}
