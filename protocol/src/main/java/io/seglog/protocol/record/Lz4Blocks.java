package io.seglog.protocol.record;

import java.io.IOException;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/** The LZ4 block format: sequences of a token, literals and a match. The last has no match. */
final class Lz4Blocks {
  static final int DEFAULT_MAX_BYTES = 64 << 10;

  private static final int LENGTH_MASK = 0x0f;
  private static final int LENGTH_CONTINUATION = 0xff;
  private static final int MIN_MATCH_BYTES = 4;

  /** The decoder refuses a match that is closer than this to the end of its output buffer. */
  private static final int OUTPUT_MARGIN_BYTES = 12;

  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

  // A block does not declare its decompressed size.
  private static final ThreadLocal<byte[]> SCRATCH_BUFFER =
      ThreadLocal.withInitial(() -> new byte[DEFAULT_MAX_BYTES]);

  private final byte[] block;
  private int index;

  private Lz4Blocks(byte[] block) {
    this.block = block;
  }

  static byte[] compressBlock(byte[] content) {
    return FACTORY.fastCompressor().compress(content);
  }

  /** {@code isStrict} refuses a match offset of 0, which only some decoders accept. */
  static byte[] decompressBlock(byte[] block, int maxBytes, boolean isStrict) throws IOException {
    byte[] output = SCRATCH_BUFFER.get();
    if (isStrict || maxBytes > output.length) {
      long requiredBytes =
          Math.min(maxBytes, new Lz4Blocks(block).measureContent(isStrict) + OUTPUT_MARGIN_BYTES);
      output = requiredBytes > output.length ? new byte[(int) requiredBytes] : output;
    }
    return Arrays.copyOf(output, FACTORY.safeDecompressor().decompress(block, output));
  }

  /** Returns the decompressed size. The decoder refuses a block that ends within a sequence. */
  private long measureContent(boolean isStrict) throws IOException {
    long contentBytes = 0;
    while (index < block.length) {
      int token = block[index++];
      int literalBytes = readLength((token >> 4) & LENGTH_MASK);
      contentBytes += literalBytes;
      if (literalBytes > block.length - index - Short.BYTES) {
        break;
      }
      index += literalBytes + Short.BYTES;
      if (isStrict && (block[index - 2] | block[index - 1]) == 0) {
        throw new IOException("LZ4 match must not have offset=0");
      }
      contentBytes += MIN_MATCH_BYTES + readLength(token & LENGTH_MASK);
    }
    return contentBytes;
  }

  /** A block has at most 4 MiB, so the sum cannot overflow. */
  private int readLength(int tokenLength) {
    int length = tokenLength;
    int addend = tokenLength == LENGTH_MASK ? LENGTH_CONTINUATION : 0;
    while (addend == LENGTH_CONTINUATION && index < block.length) {
      addend = Byte.toUnsignedInt(block[index++]);
      length += addend;
    }
    return length;
  }
}
