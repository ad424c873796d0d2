package io.seglog.cli.launcher;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Reserves port ranges among a user's processes, as byte-range locks on an empty file. */
final class PortReservations {
  private static final Path LOCK_FILE =
      Path.of(
          System.getProperty("java.io.tmpdir"),
          "seglog-ports-" + System.getProperty("user.name") + ".lock");

  /** Never closed, because that would release the locks. */
  private static @Nullable FileChannel lockChannel;

  private PortReservations() {}

  /** Reserves the ports until the process exits. Returns false if one of them is reserved. */
  static synchronized boolean tryReserve(int firstPort, int portCount) {
    try {
      if (lockChannel == null) {
        lockChannel = FileChannel.open(LOCK_FILE, CREATE, WRITE, NOFOLLOW_LINKS);
      }
      return lockChannel.tryLock(firstPort, portCount, /* shared= */ false) != null;
    } catch (OverlappingFileLockException e) {
      return false;
    } catch (IOException e) {
      // Without a usable lock file, only the caller's probe of the ports prevents a conflict.
      return true;
    }
  }
}
