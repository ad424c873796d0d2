package io.seglog.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded from files, and again when they change. One thread polls; any may read.
 */
final class WatchedFiles<T> {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

  interface Loader<T> {
    T loadValue() throws IOException;
  }

  private final List<Path> files;
  private final Loader<T> loader;
  private volatile T value;
  private volatile boolean invalid;
  private List<String> loadedVersions;
  private List<String> polledVersions;

  WatchedFiles(List<Path> files, Loader<T> loader) throws IOException {
    this.files = files;
    this.loader = loader;
    loadedVersions = readVersions(files);
    polledVersions = loadedVersions;
    value = loader.loadValue();
  }

  T getValue() {
    return value;
  }

  /** Returns whether the last reload failed, so that the value is older than the files. */
  boolean isInvalid() {
    return invalid;
  }

  /**
   * Returns whether the value was replaced. A change must be equal in two consecutive polls, so
   * that a file is not read while it is being written.
   */
  boolean pollFiles() {
    List<String> previousVersions = polledVersions;
    polledVersions = readVersions(files);
    boolean changed = !polledVersions.equals(loadedVersions);
    if (!polledVersions.equals(previousVersions) || !(changed || invalid)) {
      return false;
    }
    loadedVersions = polledVersions;
    try {
      value = loader.loadValue();
      invalid = false;
      LOG.info("reloaded {}", files);
    } catch (IOException e) {
      // Later polls retry, because permissions or a certificate's validity change without the file.
      invalid = true;
      if (changed) {
        LOG.error("keeping the previous content of {}: {}", files, e.toString());
      }
    }
    return !invalid;
  }

  private static List<String> readVersions(List<Path> files) {
    return files.stream().map(WatchedFiles::readVersion).toList();
  }

  private static String readVersion(Path file) {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
    } catch (IOException e) {
      return e.toString();
    }
  }
}
