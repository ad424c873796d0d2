package io.seglog.storage.recovery;

import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.MarkerFiles;
import io.seglog.storage.format.StoreDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Detects that a store's directory is a copy, whose files can be from different times. The name of
 * a marker file contains that file's own {@linkplain Disk.FileOrigin fingerprint}, which no copy
 * preserves. Calls block.
 */
final class CopyDetector {
  private static final String MARKER_PREFIX = "origin-";
  private static final Pattern MARKER_NAME =
      Pattern.compile(MARKER_PREFIX + "([0-9]{1,18})-[0-9a-f]+");
  private static final String UNVERIFIED_MARKER_NAME = MARKER_PREFIX + "unverified";
  private static final String TEMPORARY_NAME = "origin.tmp";
  private static final long NO_MARKER = -1;

  private final StoreDirectory directory;
  private final List<String> markerNames = new ArrayList<>();
  private long firstOriginalFileNumber = NO_MARKER;
  private boolean isCopy;

  CopyDetector(StoreDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.disk().listDirectory(directory.path())) {
      if (name.startsWith(MARKER_PREFIX)) {
        checkMarker(name);
      }
    }
    // Two runs reuse file numbers, segment numbers and offsets, so no check can separate their
    // files.
    if (listOriginNames().size() > 1) {
      throw new IOException(
          "directory %s mixes the files of several runs (markers=%s); restore the backup into an empty directory"
              .formatted(directory.path(), listOriginNames()));
    }
  }

  boolean isCopy() {
    return isCopy;
  }

  /**
   * Detects a restore that replaced only the changed files, and kept the marker. The next start
   * must not pass the same files, or it would verify the store again.
   */
  void checkFiles(List<String> paths) throws IOException {
    for (String path : paths) {
      if (directory.disk().exists(path) && directory.disk().readOrigin(path).isKnownCopy()) {
        markAsCopy();
      }
    }
  }

  /** Makes the finding durable, because the recovery may remove the evidence for it. */
  void markAsCopy() throws IOException {
    if (!isCopy) {
      isCopy = true;
      addUnverifiedMarker();
    }
  }

  /**
   * Makes the directory an original. The catalog must have all damage marks by then.
   *
   * @return the number from which no data file is the result of a copy
   */
  long markAsOriginal(long nextFileNumber) throws IOException {
    if (!isCopy && firstOriginalFileNumber != NO_MARKER) {
      return firstOriginalFileNumber;
    }
    Disk disk = directory.disk();
    // A crash must leave neither two origins nor a copy without a marker.
    for (String name : listOriginNames()) {
      addUnverifiedMarker();
      disk.deleteFile(getPath(name));
      markerNames.remove(name);
      directory.syncEntries();
    }
    disk.deleteFile(getPath(TEMPORARY_NAME));
    createFile(TEMPORARY_NAME);
    String newName = formatMarkerName(nextFileNumber, TEMPORARY_NAME);
    disk.renameFile(getPath(TEMPORARY_NAME), getPath(newName));
    for (String name : markerNames) {
      disk.deleteFile(getPath(name));
    }
    directory.syncEntries();
    return nextFileNumber;
  }

  private List<String> listOriginNames() {
    return markerNames.stream().filter(MARKER_NAME.asMatchPredicate()).toList();
  }

  private void addUnverifiedMarker() throws IOException {
    if (!markerNames.contains(UNVERIFIED_MARKER_NAME)) {
      createFile(UNVERIFIED_MARKER_NAME);
      markerNames.add(UNVERIFIED_MARKER_NAME);
      directory.syncEntries();
    }
  }

  private void checkMarker(String name) throws IOException {
    markerNames.add(name);
    Matcher matcher = MARKER_NAME.matcher(name);
    firstOriginalFileNumber = matcher.matches() ? Long.parseLong(matcher.group(1)) : NO_MARKER;
    isCopy |= !name.equals(formatMarkerName(firstOriginalFileNumber, name));
  }

  private String formatMarkerName(long fileNumber, String currentName) throws IOException {
    long fingerprint = directory.disk().readOrigin(getPath(currentName)).fingerprint();
    return MARKER_PREFIX + fileNumber + "-" + Long.toHexString(fingerprint);
  }

  private void createFile(String name) throws IOException {
    MarkerFiles.createFile(directory.disk(), getPath(name));
  }

  private String getPath(String name) {
    return directory.path() + "/" + name;
  }
}
