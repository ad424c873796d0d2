package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.TemporaryCluster;
import io.seglog.simulation.cluster.Sampler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Damages the data directory of one local broker. */
record DataDirectory(Path path) {
  private static final int FLIPS_PER_FILE = 3;

  void deleteContents() {
    TemporaryCluster.deleteDirectory(path);
  }

  /** Copies the directory, whose broker must be paused. */
  void saveSnapshot() throws IOException {
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.toList()) {
        Files.copy(file, getSnapshotPath().resolve(path.relativize(file)));
      }
    }
  }

  /**
   * Exchanges the directory and its snapshot, which is empty if absent. The broker must be down.
   */
  void swapWithSnapshot() throws IOException {
    Path temporaryPath = Files.move(path, path.resolveSibling(path.getFileName() + "-swap"));
    Files.move(Files.createDirectories(getSnapshotPath()), path);
    Files.move(temporaryPath, getSnapshotPath());
  }

  void deleteSnapshot() {
    TemporaryCluster.deleteDirectory(getSnapshotPath());
  }

  /** Overwrites both roots of the first store's catalog. The broker must be stopped. */
  void damageCatalog() throws IOException {
    for (String name : List.of("catalog", "catalog-copy")) {
      Files.writeString(path.resolve("segments-0").resolve(name), "damaged");
    }
  }

  void restoreSnapshot() throws IOException {
    deleteContents();
    Files.move(getSnapshotPath(), path);
  }

  /** Flips bits in random files. The broker must be paused, so that it deletes no file. */
  void flipBits(Sampler sampler) throws IOException {
    List<Path> files;
    try (Stream<Path> paths =
        Files.find(
            path,
            Integer.MAX_VALUE,
            (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
      files = paths.sorted().toList();
    }
    for (Path file : sampler.drawElements(files, sampler.drawInteger(1, 8))) {
      byte[] contents = Files.readAllBytes(file);
      // The zeros at the end of a preallocated file hold no data.
      int lastIndex = contents.length - 1;
      while (lastIndex > 0 && contents[lastIndex] == 0) {
        lastIndex--;
      }
      try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
        for (int i = 0; i < FLIPS_PER_FILE; i++) {
          int index = sampler.drawInteger(0, lastIndex);
          output.seek(index);
          output.write(contents[index] ^ (1 << sampler.drawInteger(0, Byte.SIZE - 1)));
        }
      }
    }
  }

  private Path getSnapshotPath() {
    return path.resolveSibling(path.getFileName() + "-snapshot");
  }
}
