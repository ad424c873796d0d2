package io.seglog.runtime.system;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * An open directory. Paths below {@link #getPath} stay inside it after a volume is mounted over it,
 * or after it is renamed. That needs Linux's {@code /proc}; elsewhere they are ordinary paths.
 */
final class PinnedDirectory implements Closeable {
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");

  private final Path originalPath;
  private final Path path;
  private int descriptor;

  PinnedDirectory(Path directory) {
    this(directory, directory);
  }

  /** Errors name {@code originalPath} instead of {@code directory}. */
  PinnedDirectory(Path directory, Path originalPath) {
    this.originalPath = originalPath;
    descriptor =
        Files.isDirectory(DESCRIPTOR_DIRECTORY) ? NativeFileCalls.openDirectory(directory) : -1;
    path = descriptor < 0 ? directory : DESCRIPTOR_DIRECTORY.resolve(descriptor + "/.");
  }

  /** The result is invalid after {@link #close}. */
  Path getPath() {
    return path;
  }

  /** Returns {@code error} with the path that the operator knows. */
  IOException translateError(FileSystemException error) {
    String file = String.valueOf(error.getFile()).replace(path.toString(), originalPath.toString());
    FileSystemException translated =
        switch (error) {
          case NoSuchFileException _ -> new NoSuchFileException(file);
          case AccessDeniedException _ -> new AccessDeniedException(file);
          default ->
              new FileSystemException(
                  file,
                  null,
                  Objects.requireNonNullElse(error.getReason(), error.getClass().getSimpleName()));
        };
    translated.initCause(error);
    return translated;
  }

  @Override
  public synchronized void close() {
    if (descriptor >= 0) {
      NativeFileCalls.closeDescriptor(descriptor);
      descriptor = -1;
    }
  }
}
