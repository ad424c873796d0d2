package io.seglog.cli.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.seglog.protocol.ShardBackups;
import io.seglog.protocol.message.ShardBackupHeader;
import io.seglog.protocol.message.ShardInfo;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The backup of one shard: a magic string, the size and the checksum of the header, the header, and
 * the state.
 */
public record BackupFile(Path path, ShardBackupHeader header, int stateOffset) {
  static final String SUFFIX = ".backup";

  /** Ends with the version of the file format. */
  private static final byte[] MAGIC = "SEGLOG-SHARD-BACKUP-1\n".getBytes(US_ASCII);

  private static final int PREFIX_SIZE_BYTES = MAGIC.length + 2 * Integer.BYTES;
  private static final int MAX_HEADER_SIZE_BYTES = 64 << 10;

  /** Among files that overlap, a narrower one follows a split. */
  private static final Comparator<ShardBackupHeader> OLDEST_FIRST =
      Comparator.comparingInt(
              (ShardBackupHeader header) -> header.getFirstHash() - header.getLastHash())
          .thenComparingLong(header -> header.getPosition().getTerm())
          .thenComparingLong(header -> header.getPosition().getIndex());

  /**
   * Returns the verified file at {@code path}, or the newest one for {@code shard} in that
   * directory. {@code warningListener} learns of each file there whose header is unreadable.
   */
  public static BackupFile selectFile(Path path, ShardInfo shard, Consumer<String> warningListener)
      throws IOException {
    if (!Files.isReadable(path)) {
      throw new IOException("the backup %s does not exist or is not readable".formatted(path));
    }
    BackupFile file =
        Files.isDirectory(path) ? searchDirectory(path, shard, warningListener) : readHeader(path);
    file.verifyState();
    return file;
  }

  /** Returns the bytes that precede the state. */
  static ByteString encodeHeader(ShardBackupHeader header) {
    ByteString bytes = header.toByteString();
    return ByteString.copyFrom(
            ByteBuffer.allocate(PREFIX_SIZE_BYTES)
                .put(MAGIC)
                .putInt(bytes.size())
                .putInt(ShardBackups.computeChecksum(bytes))
                .flip())
        .concat(bytes);
  }

  static BackupFile readHeader(Path path) throws IOException {
    if (!Files.isReadable(path)) {
      throw new IOException("%s is not readable".formatted(path));
    }
    try (var input = new DataInputStream(Files.newInputStream(path))) {
      if (!Arrays.equals(input.readNBytes(MAGIC.length), MAGIC)) {
        throw new IOException("%s is not a shard backup of this release".formatted(path));
      }
      int sizeBytes = input.readInt();
      int checksum = input.readInt();
      byte[] bytes = new byte[Math.clamp(sizeBytes, 0, MAX_HEADER_SIZE_BYTES)];
      input.readFully(bytes);
      if (bytes.length != sizeBytes
          || ShardBackups.computeChecksum(ByteString.copyFrom(bytes)) != checksum) {
        throw new IOException("%s is damaged: its header has a wrong checksum".formatted(path));
      }
      return new BackupFile(
          path, ShardBackupHeader.parseFrom(bytes), PREFIX_SIZE_BYTES + sizeBytes);
    } catch (EOFException e) {
      throw new IOException("%s is truncated: it ends within its header".formatted(path), e);
    }
  }

  /** Returns the chunk of the state that starts at {@code offset}. */
  public ByteString readChunk(int offset) {
    try (InputStream input = Files.newInputStream(path)) {
      input.skipNBytes((long) stateOffset + offset);
      return ByteString.copyFrom(input.readNBytes(ShardBackups.CHUNK_SIZE_BYTES));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void verifyState() throws IOException {
    long actualBytes = Files.size(path) - stateOffset;
    if (actualBytes != header.getSizeBytes()) {
      throw new IOException(
          "%s is %s: its state has sizeBytes=%d, and its header has %d"
              .formatted(
                  path,
                  actualBytes < header.getSizeBytes() ? "truncated" : "damaged",
                  actualBytes,
                  header.getSizeBytes()));
    }
    var checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(path)) {
      input.skipNBytes(stateOffset);
      new CheckedInputStream(input, checksum).transferTo(OutputStream.nullOutputStream());
    }
    if ((int) checksum.getValue() != header.getChecksum()) {
      throw new IOException(
          "%s is damaged: its state has checksum=%08x, and its header has %08x"
              .formatted(path, checksum.getValue(), header.getChecksum()));
    }
  }

  private static BackupFile searchDirectory(
      Path directory, ShardInfo shard, Consumer<String> warningListener) throws IOException {
    List<Path> paths;
    try (Stream<Path> entries = Files.list(directory)) {
      paths = entries.filter(path -> path.toString().endsWith(SUFFIX)).sorted().toList();
    }
    var files = new ArrayList<BackupFile>();
    for (Path path : paths) {
      try {
        files.add(readHeader(path));
      } catch (IOException e) {
        warningListener.accept("Skipping a file: " + e.getMessage());
      }
    }
    return files.stream()
        .filter(file -> ShardBackups.coversShard(file.header(), shard))
        .max(Comparator.comparing(BackupFile::header, OLDEST_FIRST))
        .orElseThrow(() ->
            new IOException(
                "none of the %d readable backups in %s has the hashes [%d, %d] of shard %d"
                    .formatted(
                        files.size(),
                        directory,
                        shard.getFirstHash(),
                        shard.getLastHash(),
                        shard.getShardId())));
  }
}
