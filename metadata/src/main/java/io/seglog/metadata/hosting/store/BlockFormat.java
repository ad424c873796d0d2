package io.seglog.metadata.hosting.store;

import static io.seglog.protocol.Hashes.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.seglog.runtime.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The container format of the journal and of snapshot files.
 *
 * <pre>
 * file:       i32 magic "SGLR" | i32 version | i64 salt | i32 checksum | block* | end marker
 * block:      i32 length | i32 payload checksum | i32 header checksum | payload
 * end marker: a block header with length -1 | optional trailer block
 * </pre>
 *
 * A header checksum also covers the salt and the header's position, so neither payload bytes nor
 * bytes of an earlier file can be mistaken for a header. Each block and the end marker start at a
 * sector boundary, because a power loss can destroy the whole sector that is being written. Version
 * 1 has no such padding.
 */
final class BlockFormat {
  static final int FILE_HEADER_BYTES = 20;
  static final int BLOCK_HEADER_BYTES = 12;
  static final int VERSION = 2;

  private static final int UNALIGNED_VERSION = 1;
  private static final int MAGIC = 0x53474c52;
  private static final int END_MARKER_LENGTH = -1;

  /**
   * The valid prefix of a file.
   *
   * @param damaged whether a block that had been synced is invalid, as opposed to a torn tail
   */
  record Contents(List<ByteString> blocks, boolean damaged) {}

  /** The bytes of a file. */
  interface Source {
    int getSizeBytes();

    /** Returns a region inside the file as a heap buffer at position 0, which never changes. */
    ByteBuffer readRegion(int position, int sizeBytes) throws IOException;
  }

  /** Receives the runs of consecutive valid blocks in file order. */
  interface RunConsumer {
    void acceptBlock(ByteString block);

    /** Ends a run after which a block that had been synced is invalid. */
    void acceptDamage();
  }

  private record ArraySource(ByteBuffer bytes) implements Source {
    @Override
    public int getSizeBytes() {
      return bytes.limit();
    }

    @Override
    public ByteBuffer readRegion(int position, int sizeBytes) {
      return bytes.slice(position, sizeBytes);
    }
  }

  private static final class PrefixCollector implements RunConsumer {
    private final List<ByteString> blocks = new ArrayList<>();
    private boolean damaged;

    @Override
    public void acceptBlock(ByteString block) {
      if (!damaged) {
        blocks.add(block);
      }
    }

    @Override
    public void acceptDamage() {
      damaged = true;
    }
  }

  private BlockFormat() {}

  static ByteBuffer encodeFileHeader(int version, long salt) {
    ByteBuffer header = ByteBuffer.allocate(FILE_HEADER_BYTES);
    header.putInt(MAGIC).putInt(version).putLong(salt);
    return header.putInt(computeChecksum(header.slice(0, header.position()))).flip();
  }

  static ByteBuffer encodeBlockHeader(long salt, long position, ByteBuffer payload) {
    return encodeHeader(salt, position, payload.remaining(), computeChecksum(payload));
  }

  static ByteBuffer encodeEndMarker(long salt, long position) {
    return encodeHeader(salt, position, END_MARKER_LENGTH, 0);
  }

  /**
   * Parses a file. The blocks share {@code bytes}, which must not change afterwards.
   *
   * @throws IOException if the file has an unsupported version
   */
  static Contents parseFile(String path, byte[] bytes) throws IOException {
    var prefix = new PrefixCollector();
    parseRuns(path, new ArraySource(ByteBuffer.wrap(bytes)), prefix);
    return new Contents(prefix.blocks, prefix.damaged);
  }

  /**
   * Passes the valid prefix, and each later run of consecutive valid blocks, to {@code consumer}. A
   * later run includes its trailer.
   */
  static void parseRuns(String path, Source file, RunConsumer consumer) throws IOException {
    ByteBuffer header = file.readRegion(0, Math.min(FILE_HEADER_BYTES, file.getSizeBytes()));
    if (header.limit() < FILE_HEADER_BYTES
        || !header.equals(encodeFileHeader(header.getInt(4), header.getLong(8)))) {
      consumer.acceptDamage();
      OptionalInt mask = recoverChecksumMask(file);
      if (mask.isPresent()) {
        scanRuns(file, mask.getAsInt(), Disk.BLOCK_SIZE_BYTES, /* followsDamage= */ true, consumer);
      }
      return;
    }
    int version = header.getInt(4);
    if (version != UNALIGNED_VERSION && version != VERSION) {
      throw new IOException(
          "file %s has version=%d; expected %d or %d"
              .formatted(path, version, UNALIGNED_VERSION, VERSION));
    }
    int alignmentBytes = version == UNALIGNED_VERSION ? 1 : Disk.BLOCK_SIZE_BYTES;
    int mask = getChecksumMask(encodeEndMarker(header.getLong(8), 0), 0);
    scanRuns(file, mask, alignmentBytes, /* followsDamage= */ false, consumer);
  }

  private static void scanRuns(
      Source file,
      int checksumMask,
      int alignmentBytes,
      boolean followsDamage,
      RunConsumer consumer)
      throws IOException {
    int position = alignUp(FILE_HEADER_BYTES, alignmentBytes);
    while (true) {
      ByteString block = readValidBlock(file, checksumMask, position);
      if (block != null) {
        consumer.acceptBlock(block);
        position = alignUp(position + BLOCK_HEADER_BYTES + block.size(), alignmentBytes);
        continue;
      }
      ByteString trailer = followsDamage ? readTrailer(file, checksumMask, position) : null;
      if (trailer != null) {
        consumer.acceptBlock(trailer);
      }
      // A header is written only after all earlier blocks are synced, so a later one proves damage.
      do {
        position += alignmentBytes;
        if (position >= file.getSizeBytes()) {
          return;
        }
      } while (readValidHeader(file, checksumMask, position) == null);
      consumer.acceptDamage();
      followsDamage = true;
    }
  }

  static int alignUp(int position, int alignmentBytes) {
    return Math.ceilDiv(position, alignmentBytes) * alignmentBytes;
  }

  /** A CRC is affine, so a salt changes the checksum of every header by the same XOR mask. */
  private static int getChecksumMask(ByteBuffer header, int position) {
    return encodeHeader(0, position, header.getInt(0), header.getInt(4)).getInt(8)
        ^ header.getInt(8);
  }

  /** Returns the mask on which the last end marker and its trailer agree. */
  private static OptionalInt recoverChecksumMask(Source file) throws IOException {
    for (int sectorIndex = file.getSizeBytes() / Disk.BLOCK_SIZE_BYTES - 1;
        sectorIndex > 0;
        sectorIndex--) {
      int position = sectorIndex * Disk.BLOCK_SIZE_BYTES;
      int checksumMask = getChecksumMask(file.readRegion(position, BLOCK_HEADER_BYTES), position);
      if (readTrailer(file, checksumMask, position) != null) {
        return OptionalInt.of(checksumMask);
      }
    }
    return OptionalInt.empty();
  }

  private static @Nullable ByteString readTrailer(Source file, int checksumMask, int position)
      throws IOException {
    ByteBuffer header = readValidHeader(file, checksumMask, position);
    return header != null && header.getInt(0) == END_MARKER_LENGTH
        ? readValidBlock(file, checksumMask, position + BLOCK_HEADER_BYTES)
        : null;
  }

  private static @Nullable ByteString readValidBlock(Source file, int checksumMask, int position)
      throws IOException {
    ByteBuffer header = readValidHeader(file, checksumMask, position);
    if (header == null) {
      return null;
    }
    int length = header.getInt(0);
    int payloadPosition = position + BLOCK_HEADER_BYTES;
    if (length < 0 || length > file.getSizeBytes() - payloadPosition) {
      return null;
    }
    ByteBuffer payload = file.readRegion(payloadPosition, length);
    return computeChecksum(payload) == header.getInt(4)
        ? UnsafeByteOperations.unsafeWrap(payload.array(), payload.arrayOffset(), length)
        : null;
  }

  private static @Nullable ByteBuffer readValidHeader(Source file, int checksumMask, int position)
      throws IOException {
    if (position > file.getSizeBytes() - BLOCK_HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = file.readRegion(position, BLOCK_HEADER_BYTES);
    boolean isValid =
        header.getInt(0) >= END_MARKER_LENGTH
            // Skips the checksum for each position of the preallocated zeros.
            && (header.getLong(0) != 0 || header.getInt(Long.BYTES) != 0)
            && getChecksumMask(header, position) == checksumMask;
    return isValid ? header : null;
  }

  static ByteBuffer encodeHeader(long salt, long position, int length, int payloadChecksum) {
    ByteBuffer covered = ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES);
    covered.putLong(salt).putLong(position).putInt(length).putInt(payloadChecksum).flip();
    return ByteBuffer.allocate(BLOCK_HEADER_BYTES)
        .putInt(length)
        .putInt(payloadChecksum)
        .putInt(computeChecksum(covered))
        .flip();
  }
}
