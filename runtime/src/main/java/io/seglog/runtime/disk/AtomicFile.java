package io.seglog.runtime.disk;

import static io.seglog.protocol.Hashes.computeChecksum;

import io.seglog.protocol.ChunkedOutputStream;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * A small file that is replaced atomically and durably. Calls block.
 *
 * <pre>
 * i32 magic "SGLF" | i32 version | payload | i32 CRC-32C of the preceding bytes
 * </pre>
 */
public record AtomicFile(Disk disk, String path, int version) {
  private static final int MAGIC = 0x53474c46;
  private static final int HEADER_SIZE_BYTES = 8;
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** The source of a payload. */
  public interface PayloadWriter {
    void writeTo(OutputStream output) throws IOException;
  }

  /** A payload, and the version with which it was written. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Contents(int version, byte[] payload) {}

  public void writePayload(byte[] payload) throws IOException {
    writePayload(output -> output.write(payload), payload.length);
  }

  /** Streams a payload of {@code sizeBytes}, so that the heap holds no whole copy of it. */
  public void writePayload(PayloadWriter writer, int sizeBytes) throws IOException {
    String temporaryPath = path + ".tmp";
    try (DiskFile file = disk.openFile(temporaryPath, Disk.OpenOption.CREATE)) {
      file.truncate(0);
      var chunks =
          new ChunkedOutputStream(
              Math.min(HEADER_SIZE_BYTES + sizeBytes + Integer.BYTES, MAX_CHUNK_BYTES),
              file::write);
      var checksum = new CRC32C();
      var output = new CheckedOutputStream(chunks, checksum);
      output.write(ByteBuffer.allocate(HEADER_SIZE_BYTES).putInt(MAGIC).putInt(version).array());
      writer.writeTo(output);
      chunks.write(ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
      chunks.close();
      file.sync();
    }
    disk.renameFile(temporaryPath, path);
    disk.syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  /**
   * Returns the payload, or nothing if the file is absent.
   *
   * @throws MalformedDataException if the file is damaged
   * @throws IOException if it cannot be read or has another version
   */
  public Optional<byte[]> readPayload() throws IOException {
    return readPayload(version);
  }

  /** Also accepts the versions from {@code oldestVersion}, whose payloads have the same layout. */
  public Optional<byte[]> readPayload(int oldestVersion) throws IOException {
    Optional<Contents> contents = readContents();
    if (contents.isPresent()) {
      checkVersion(contents.get(), oldestVersion);
    }
    return contents.map(Contents::payload);
  }

  void checkVersion(Contents contents, int oldestVersion) throws IOException {
    if (contents.version < oldestVersion || contents.version > version) {
      throw new IOException(
          "file %s has version=%d; this release reads version=%d"
              .formatted(path, contents.version, version));
    }
  }

  Optional<Contents> readContents() throws IOException {
    if (!disk.exists(path)) {
      return Optional.empty();
    }
    byte[] bytes;
    try (DiskFile file = disk.openFile(path)) {
      bytes = new byte[Math.toIntExact(file.getSizeBytes())];
      file.read(ByteBuffer.wrap(bytes), 0);
    }
    ByteBuffer contents = ByteBuffer.wrap(bytes);
    int checksumIndex = bytes.length - Integer.BYTES;
    if (checksumIndex < HEADER_SIZE_BYTES
        || contents.getInt() != MAGIC
        || contents.getInt(checksumIndex) != computeChecksum(contents.slice(0, checksumIndex))) {
      throw new MalformedDataException("file " + path + " is damaged: its checksum does not match");
    }
    return Optional.of(
        new Contents(
            contents.getInt(), Arrays.copyOfRange(bytes, HEADER_SIZE_BYTES, checksumIndex)));
  }
}
