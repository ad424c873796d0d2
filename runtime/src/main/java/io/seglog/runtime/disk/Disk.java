package io.seglog.runtime.disk;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A broker's data directory. Paths are relative and separated by '/'; the root is "". Thread-safe.
 * Every call blocks, so after startup it belongs on a {@linkplain
 * io.seglog.runtime.Host#createWorker worker}. Creations, renames and deletions are durable only
 * after {@link #syncDirectory} of the parent.
 */
public interface Disk {
  /** Alignment of the position, length and buffer address of each direct read and write. */
  int BLOCK_SIZE_BYTES = 4096;

  /** A temporary file in a subdirectory that tests its volume. A crash can leave it behind. */
  String PROBE_FILE_NAME = "probe.tmp";

  /** Options of {@link #openFile}. */
  enum OpenOption {
    /** Creates the file if it is absent. */
    CREATE,
    /** Bypasses the page cache where the file system supports it ({@code O_DIRECT}). */
    DIRECT,
    /** Makes each write durable before it returns ({@code O_DSYNC}). */
    SYNC_WRITES,
    /** Makes a write fail if the disk is full, instead of waiting for space. */
    FAIL_IF_FULL
  }

  /**
   * Distinguishes a file from its copies.
   *
   * @param fingerprint differs for each copy, and may change with a write. A rename, a change of
   *     owner or mode, and a snapshot of the block device preserve it.
   * @param isKnownCopy whether the file was created after its last modification, as by a tool that
   *     copies modification times
   */
  record FileOrigin(long fingerprint, boolean isKnownCopy) {}

  /** Returns whether an operation failed for lack of disk space or file descriptors. */
  static boolean isExhaustion(IOException error) {
    // The JDK exposes ENOSPC, EDQUOT, EMFILE and ENFILE only as the text of strerror.
    return Stream.of("No space left on device", "Disk quota exceeded", "Too many open files")
        .anyMatch(String.valueOf(error.getMessage())::contains);
  }

  /** Opens a file for reading and writing. */
  DiskFile openFile(String path, OpenOption... options) throws IOException;

  boolean exists(String path) throws IOException;

  boolean isDirectory(String path);

  FileOrigin readOrigin(String path) throws IOException;

  /** Returns the sorted names of the entries of {@code directory}. */
  List<String> listDirectory(String directory) throws IOException;

  /** Creates {@code directory} if it is absent. Its parent must exist. */
  void createDirectory(String directory) throws IOException;

  /** Atomically renames a file, replacing {@code targetPath}. Open handles stay valid. */
  void renameFile(String sourcePath, String targetPath) throws IOException;

  /** Deletes a file or an empty directory if it exists. Open handles stay valid. */
  void deleteFile(String path) throws IOException;

  void syncDirectory(String directory) throws IOException;

  long getFreeBytes() throws IOException;

  long getTotalBytes() throws IOException;
}
