package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Frames;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import net.jpountz.xxhash.StreamingXXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/**
 * LZ4 frames with independent blocks. The library's streams allocate twice the maximum block size,
 * 128 KiB to 8 MiB, for each frame, which costs more than all other work for a small batch. See
 * journal/wide-workloads.md.
 */
final class Lz4Frames {
  static final int MAGIC = 0x184d2204;
  static final int BLOCK_CHECKSUM_FLAG = 0x10;
  static final int CONTENT_SIZE_FLAG = 0x08;
  static final int CONTENT_CHECKSUM_FLAG = 0x04;

  /** The magic number, the flags, the block descriptor and the header's checksum. */
  static final int MIN_HEADER_BYTES = 7;

  /** Version 1, independent blocks of 64 KiB, no content size and no data checksums. */
  private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

  /** Version 1, independent blocks and no dictionary. */
  private static final int REQUIRED_FLAGS = 0x60;

  private static final int OPTIONAL_FLAGS =
      BLOCK_CHECKSUM_FLAG | CONTENT_SIZE_FLAG | CONTENT_CHECKSUM_FLAG;

  /** The block descriptors 0x40, 0x50, 0x60 and 0x70 stand for 64 KiB to 4 MiB. */
  private static final int MIN_BLOCK_DESCRIPTOR = 0x40;

  private static final int BLOCK_SIZE_MASK = 0x30;

  /** The last four bits of a skippable frame's magic number are free. */
  private static final int SKIPPABLE_MAGIC = 0x184d2a50;

  private static final int UNCOMPRESSED_FLAG = 1 << 31;
  private static final int END_MARK = 0;
  private static final XXHashFactory HASHES = XXHashFactory.safeInstance();

  private final ByteBuf frame;
  private final boolean hasBlockChecksums;
  private final @Nullable StreamingXXHash32 contentHash;
  private final int maxBlockBytes;
  private final boolean isStrict;

  private Lz4Frames(ByteBuf frame, int flags, int maxBlockBytes, boolean isStrict) {
    this.frame = frame;
    this.maxBlockBytes = maxBlockBytes;
    this.isStrict = isStrict;
    hasBlockChecksums = (flags & BLOCK_CHECKSUM_FLAG) != 0;
    contentHash = (flags & CONTENT_CHECKSUM_FLAG) == 0 ? null : HASHES.newStreamingHash32(0);
  }

  static void writeFrame(ByteBuf input, ByteBuf output) {
    output.writeBytes(HEADER);
    while (input.isReadable()) {
      byte[] block =
          ByteBufUtil.getBytes(
              input.readSlice(Math.min(Lz4Blocks.DEFAULT_MAX_BYTES, input.readableBytes())));
      byte[] compressed = Lz4Blocks.compressBlock(block);
      if (compressed.length < block.length) {
        output.writeIntLE(compressed.length).writeBytes(compressed);
      } else {
        output.writeIntLE(block.length | UNCOMPRESSED_FLAG).writeBytes(block);
      }
    }
    output.writeIntLE(END_MARK);
  }

  /** Reads the first frame with content. {@code isStrict} is as in {@link Lz4Blocks}. */
  static InputStream openDecompressor(ByteBuf frame, boolean isStrict) throws IOException {
    int magic = readInt(frame, "LZ4 magic number");
    // Releases 0.1 and 0.2 stored payloads that start with skippable frames.
    while (magic >>> 4 == SKIPPABLE_MAGIC >>> 4) {
      readBytes(frame, readInt(frame, "LZ4 skippable frame"), "LZ4 skippable frame");
      magic = readInt(frame, "LZ4 magic number");
    }
    Frames.requireReadable(frame, MIN_HEADER_BYTES - Integer.BYTES, "LZ4 frame header");
    int startIndex = frame.readerIndex();
    int flags = frame.readUnsignedByte();
    int descriptor = frame.readUnsignedByte();
    if (magic != MAGIC
        || (flags & ~OPTIONAL_FLAGS) != REQUIRED_FLAGS
        || (descriptor & ~BLOCK_SIZE_MASK) != MIN_BLOCK_DESCRIPTOR) {
      throw new IOException(
          "LZ4 header with magic=0x%x, flags=0x%x and descriptor=0x%x must have version 1, independent blocks and no dictionary"
              .formatted(magic, flags, descriptor));
    }
    boolean hasContentSize = (flags & CONTENT_SIZE_FLAG) != 0;
    Frames.requireReadable(frame, (hasContentSize ? Long.BYTES : 0) + 1, "LZ4 frame header");
    long contentBytes = hasContentSize ? frame.readLongLE() : 0;
    byte[] header = ByteBufUtil.getBytes(frame, startIndex, frame.readerIndex() - startIndex);
    requireChecksum(frame.readByte(), (byte) (hashBytes(header) >> Byte.SIZE), "header");
    int maxBlockBytes = Lz4Blocks.DEFAULT_MAX_BYTES << (2 * ((descriptor & BLOCK_SIZE_MASK) >> 4));
    var content =
        new BlockInputStream(new Lz4Frames(frame, flags, maxBlockBytes, isStrict)::readBlock);
    return hasContentSize ? new DeclaredSizeStream(content, contentBytes) : content;
  }

  private byte @Nullable [] readBlock() throws IOException {
    int header = readInt(frame, "LZ4 block header");
    int sizeBytes = header & ~UNCOMPRESSED_FLAG;
    if (sizeBytes == END_MARK) {
      if (contentHash != null) {
        requireChecksum(readInt(frame, "LZ4 content checksum"), contentHash.getValue(), "content");
      }
      return null;
    }
    if (sizeBytes > maxBlockBytes) {
      throw new IOException(
          "LZ4 block has sizeBytes=%d, above %d".formatted(sizeBytes, maxBlockBytes));
    }
    byte[] block = readBytes(frame, sizeBytes, "LZ4 block");
    if (hasBlockChecksums) {
      requireChecksum(readInt(frame, "LZ4 block checksum"), hashBytes(block), "block");
    }
    byte[] content =
        (header & UNCOMPRESSED_FLAG) != 0
            ? block
            : Lz4Blocks.decompressBlock(block, maxBlockBytes, isStrict);
    if (contentHash != null) {
      contentHash.update(content, 0, content.length);
    }
    return content;
  }

  private static int hashBytes(byte[] bytes) {
    return HASHES.hash32().hash(bytes, 0, bytes.length, 0);
  }

  private static void requireChecksum(int declared, int actual, String part) throws IOException {
    if (declared != actual) {
      throw new IOException("LZ4 " + part + " does not match its checksum");
    }
  }

  private static int readInt(ByteBuf frame, String fieldName) {
    Frames.requireReadable(frame, Integer.BYTES, fieldName);
    return frame.readIntLE();
  }

  private static byte[] readBytes(ByteBuf frame, int sizeBytes, String fieldName) {
    Frames.requireReadable(frame, sizeBytes, fieldName);
    return ByteBufUtil.getBytes(frame.readSlice(sizeBytes));
  }
}
