package io.seglog.runtime.disk;

import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * An {@link AtomicFile} that nothing else can rebuild, stored as {@code path} and {@code
 * path-copy}. Either may be damaged or unreadable. Calls block.
 */
public record MirroredFile(Disk disk, String path, int version) {
  public List<String> listPaths() {
    return List.of(path, path + "-copy");
  }

  /** Replaces both files, one after the other. */
  public void writePayload(byte[] payload) throws IOException {
    for (String filePath : listPaths()) {
      new AtomicFile(disk, filePath, version).writePayload(payload);
    }
  }

  /**
   * Returns the contents of the first intact file, or nothing if neither exists.
   *
   * @throws MalformedDataException if every existing file is damaged
   * @throws IOException if no file is intact and one cannot be read, or if the version is not in
   *     [oldestVersion, version]
   */
  public Optional<AtomicFile.Contents> readContents(int oldestVersion) throws IOException {
    IOException readError = null;
    MalformedDataException damage = null;
    for (String filePath : listPaths()) {
      var file = new AtomicFile(disk, filePath, version);
      Optional<AtomicFile.Contents> contents = Optional.empty();
      try {
        contents = file.readContents();
      } catch (IOException e) {
        readError = e;
      } catch (MalformedDataException e) {
        damage = e;
      }
      if (contents.isPresent()) {
        file.checkVersion(contents.get(), oldestVersion);
        return contents;
      }
    }
    if (readError != null) {
      throw readError;
    }
    if (damage != null) {
      throw damage;
    }
    return Optional.empty();
  }

  /** Reads like {@link #readContents}, and rewrites a file that differs from the result. */
  public Optional<byte[]> readAndRepairPayload(int oldestVersion) throws IOException {
    Optional<AtomicFile.Contents> contents = readContents(oldestVersion);
    if (contents.isPresent()) {
      for (String filePath : listPaths()) {
        var file = new AtomicFile(disk, filePath, contents.get().version());
        if (!hasPayload(file, contents.get().payload())) {
          file.writePayload(contents.get().payload());
        }
      }
    }
    return contents.map(AtomicFile.Contents::payload);
  }

  private static boolean hasPayload(AtomicFile file, byte[] payload) {
    try {
      return file.readPayload().filter(stored -> Arrays.equals(stored, payload)).isPresent();
    } catch (IOException | MalformedDataException e) {
      return false;
    }
  }
}
