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
import java.util.stream.IntStream;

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
    return parseRuns(path, bytes).getFirst();
  }

  /**
   * Returns the valid prefix, and each later run of consecutive valid blocks. A later run includes
   * its trailer.
   */
  static List<Contents> parseRuns(String path, byte[] bytes) throws IOException {
    ByteBuffer file = ByteBuffer.wrap(bytes);
    if (bytes.length < FILE_HEADER_BYTES
        || !file.slice(0, FILE_HEADER_BYTES)
            .equals(encodeFileHeader(file.getInt(4), file.getLong(8)))) {
      List<Contents> runs = new ArrayList<>(List.of(new Contents(List.of(), true)));
      recoverChecksumMask(file)
          .ifPresent(mask -> addRuns(bytes, mask, Disk.BLOCK_SIZE_BYTES, runs));
      return runs;
    }
    int version = file.getInt(4);
    if (version != UNALIGNED_VERSION && version != VERSION) {
      throw new IOException(
          "file %s has version=%d; expected %d or %d"
              .formatted(path, version, UNALIGNED_VERSION, VERSION));
    }
    int alignmentBytes = version == UNALIGNED_VERSION ? 1 : Disk.BLOCK_SIZE_BYTES;
    List<Contents> runs = new ArrayList<>();
    addRuns(bytes, getChecksumMask(encodeEndMarker(file.getLong(8), 0), 0), alignmentBytes, runs);
    return runs;
  }

  private static void addRuns(
      byte[] bytes, int checksumMask, int alignmentBytes, List<Contents> runs) {
    ByteBuffer file = ByteBuffer.wrap(bytes);
    int position = alignUp(FILE_HEADER_BYTES, alignmentBytes);
    while (position >= 0) {
      List<ByteString> blocks = new ArrayList<>();
      while (isValidBlock(file, checksumMask, position)) {
        blocks.add(getPayload(bytes, position));
        position = alignUp(position + BLOCK_HEADER_BYTES + blocks.getLast().size(), alignmentBytes);
      }
      if (!runs.isEmpty() && hasTrailer(file, checksumMask, position)) {
        blocks.add(getPayload(bytes, position + BLOCK_HEADER_BYTES));
      }
      // A header is written only after all earlier blocks are synced, so a later one proves damage.
      position =
          IntStream.iterate(
                  position + alignmentBytes,
                  laterPosition -> laterPosition < bytes.length,
                  laterPosition -> laterPosition + alignmentBytes)
              .filter(laterPosition -> isValidHeader(file, checksumMask, laterPosition))
              .findFirst()
              .orElse(-1);
      runs.add(new Contents(blocks, position >= 0));
    }
  }

  static int alignUp(int position, int alignmentBytes) {
    return Math.ceilDiv(position, alignmentBytes) * alignmentBytes;
  }

  /** A CRC is affine, so a salt changes the checksum of every header by the same XOR mask. */
  private static int getChecksumMask(ByteBuffer file, int headerPosition) {
    ByteBuffer unsalted =
        encodeHeader(
            0, headerPosition, file.getInt(headerPosition), file.getInt(headerPosition + 4));
    return unsalted.getInt(8) ^ file.getInt(headerPosition + 8);
  }

  /** Returns the mask on which the last end marker and its trailer agree. */
  private static OptionalInt recoverChecksumMask(ByteBuffer file) {
    for (int sectorIndex = file.limit() / Disk.BLOCK_SIZE_BYTES - 1;
        sectorIndex > 0;
        sectorIndex--) {
      int position = sectorIndex * Disk.BLOCK_SIZE_BYTES;
      int checksumMask = getChecksumMask(file, position);
      if (hasTrailer(file, checksumMask, position)) {
        return OptionalInt.of(checksumMask);
      }
    }
    return OptionalInt.empty();
  }

  private static boolean hasTrailer(ByteBuffer file, int checksumMask, int position) {
    return isValidHeader(file, checksumMask, position)
        && file.getInt(position) == END_MARKER_LENGTH
        && isValidBlock(file, checksumMask, position + BLOCK_HEADER_BYTES);
  }

  private static ByteString getPayload(byte[] bytes, int position) {
    return UnsafeByteOperations.unsafeWrap(
        bytes, position + BLOCK_HEADER_BYTES, ByteBuffer.wrap(bytes).getInt(position));
  }

  private static boolean isValidBlock(ByteBuffer file, int checksumMask, int position) {
    if (!isValidHeader(file, checksumMask, position)) {
      return false;
    }
    int length = file.getInt(position);
    int payloadPosition = position + BLOCK_HEADER_BYTES;
    return length >= 0
        && length <= file.limit() - payloadPosition
        && computeChecksum(file.slice(payloadPosition, length)) == file.getInt(position + 4);
  }

  private static boolean isValidHeader(ByteBuffer file, int checksumMask, int position) {
    return position <= file.limit() - BLOCK_HEADER_BYTES
        && file.getInt(position) >= END_MARKER_LENGTH
        // Skips the checksum for each position of the preallocated zeros.
        && (file.getLong(position) != 0 || file.getInt(position + Long.BYTES) != 0)
        && getChecksumMask(file, position) == checksumMask;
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
