package io.seglog.cli.backup;

import io.seglog.client.admin.Admin;
import io.seglog.client.common.SeglogException;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.ReadShardBackupRequest;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Copies the state of every shard to a directory. It advances by hash and not by shard id, so the
 * files cover every hash also if a shard splits meanwhile.
 */
public final class ClusterBackup {
  /** The holder of a state can restart, or discard it while this command is paused. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** A complete, verified and durable file. */
  public record SavedShard(
      int id, int firstHash, int lastHash, long index, long bytes, String file) {}

  /** A shard that did not deliver its state. */
  public record MissingShard(int id, String reason) {}

  /** The result of one backup. */
  public record Report(
      String directory, List<SavedShard> shards, List<MissingShard> missingShards) {
    public String formatSummary() {
      return "Wrote %d of %d shards, %d bytes, to %s."
          .formatted(
              shards.size(),
              shards.size() + missingShards.size(),
              shards.stream().mapToLong(SavedShard::bytes).sum(),
              directory);
    }

    public List<String> describeFailures() {
      return missingShards.stream()
          .map(shard -> "shard %d has no file (%s)".formatted(shard.id(), shard.reason()))
          .toList();
    }
  }

  private final Admin admin;
  private final Path outputDirectory;
  private final List<SavedShard> savedShards = new ArrayList<>();
  private final List<MissingShard> missingShards = new ArrayList<>();

  public ClusterBackup(Admin admin, Path outputDirectory) {
    this.admin = admin;
    this.outputDirectory = outputDirectory.toAbsolutePath();
  }

  /** Continues after an unavailable shard, and ends at any other failure. Call it once. */
  public Report writeFiles() throws IOException {
    createDirectory();
    long nameHash = 0;
    while (nameHash <= Integer.MAX_VALUE) {
      nameHash = backUpShard((int) nameHash) + 1L;
    }
    syncPath(outputDirectory);
    syncPath(outputDirectory.resolve(".."));
    return new Report(outputDirectory.toString(), savedShards, missingShards);
  }

  /** A backup never replaces an earlier one, which may be the last from before a loss. */
  private void createDirectory() throws IOException {
    try {
      Files.createDirectories(
          outputDirectory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException e) {
      throw new IOException("cannot create the directory %s: %s".formatted(outputDirectory, e), e);
    }
    try (Stream<Path> entries = Files.list(outputDirectory)) {
      if (entries.findAny().isPresent()) {
        throw new IOException(
            "the directory %s is not empty; a backup replaces no file".formatted(outputDirectory));
      }
    }
  }

  /** Returns the last hash of the shard that owns {@code nameHash}. */
  private int backUpShard(int nameHash) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return writeFile(nameHash).getLastHash();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof SeglogException cause)) {
          throw e;
        }
        Failure failure = cause.getFailure();
        boolean isDiscarded = failure.getCode() == ErrorCode.STALE_EPOCH;
        if (!isDiscarded && !Failures.isRetryable(failure)) {
          throw e;
        }
        if (!isDiscarded || attemptCount == MAX_ATTEMPT_COUNT) {
          ShardInfo shard =
              admin.describeCluster().join().getShardsList().stream()
                  .filter(info -> info.getFirstHash() <= nameHash && nameHash <= info.getLastHash())
                  .findFirst()
                  .orElseThrow(() -> e);
          missingShards.add(new MissingShard(shard.getShardId(), Failures.formatFailure(failure)));
          return shard.getLastHash();
        }
      }
    }
  }

  private ShardBackupHeader writeFile(int nameHash) throws IOException {
    var request =
        ReadShardBackupRequest.newBuilder()
            .setNameHash(nameHash)
            .setBackupId(ThreadLocalRandom.current().nextLong());
    ShardBackupChunk first = admin.readShardBackup(request.build()).join();
    ShardBackupHeader header = first.getHeader();
    Path file = outputDirectory.resolve("shard-" + header.getShardId() + BackupFile.SUFFIX);
    Path temporaryFile =
        Files.createTempFile(
            outputDirectory,
            "shard-",
            ".partial",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        BackupFile.encodeHeader(header).concat(first.getData()).writeTo(output);
        request.setBrokerId(first.getBrokerId()).setOffset(first.getData().size());
        while (request.getOffset() < header.getSizeBytes()) {
          ShardBackupChunk chunk = admin.readShardBackup(request.build()).join();
          chunk.getData().writeTo(output);
          request.setOffset(request.getOffset() + chunk.getData().size());
        }
      }
      syncPath(temporaryFile);
      BackupFile.readHeader(temporaryFile).verifyState();
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    savedShards.add(
        new SavedShard(
            header.getShardId(),
            header.getFirstHash(),
            header.getLastHash(),
            header.getPosition().getIndex(),
            Files.size(file),
            file.toString()));
    return header;
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }
}
