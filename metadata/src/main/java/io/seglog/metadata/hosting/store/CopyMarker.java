package io.seglog.metadata.hosting.store;

import io.seglog.protocol.message.raft.CopyState;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.MarkerFiles;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/**
 * A file that records that the data directory is restored or copied, until a start has completed.
 * Calls block.
 */
public final class CopyMarker {
  /** In the order of precedence. */
  private static final List<CopyState> MARKED_STATES =
      List.of(CopyState.RESTORED, CopyState.COPIED);

  private CopyMarker() {}

  public static void writeState(Disk disk, CopyState state) throws IOException {
    disk.createDirectory(RaftStore.DIRECTORY);
    MarkerFiles.createFile(disk, getPath(state));
    disk.syncDirectory("");
    disk.syncDirectory(RaftStore.DIRECTORY);
  }

  public static CopyState readState(Disk disk) throws IOException {
    for (CopyState state : MARKED_STATES) {
      if (disk.exists(getPath(state))) {
        return state;
      }
    }
    return CopyState.ORIGINAL;
  }

  public static void clearState(Disk disk) throws IOException {
    for (CopyState state : MARKED_STATES) {
      if (disk.exists(getPath(state))) {
        disk.deleteFile(getPath(state));
        disk.syncDirectory(RaftStore.DIRECTORY);
      }
    }
  }

  private static String getPath(CopyState state) {
    return RaftStore.DIRECTORY + "/" + state.name().toLowerCase(Locale.ROOT);
  }
}
