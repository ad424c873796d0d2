package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Frames;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.jspecify.annotations.Nullable;

/**
 * LZ4 frames with the parameters that Kafka's clients use. The library's streams allocate 128 KiB
 * for each frame, which costs more than all other work for a small batch; they read only frames
 * with other parameters. See journal/wide-workloads.md.
 */
final class Lz4Frames {
  /** Version 1, independent blocks of 64 KiB, no content size and no data checksums. */
  private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final int UNCOMPRESSED_FLAG = 1 << 31;
  private static final int END_MARK = 0;
  private static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
  // A block does not declare its decompressed size.
  private static final ThreadLocal<byte[]> SCRATCH_BUFFER =
      ThreadLocal.withInitial(() -> new byte[MAX_BLOCK_BYTES]);

  private Lz4Frames() {}

  static void writeFrame(ByteBuf input, ByteBuf output) {
    output.writeBytes(HEADER);
    while (input.isReadable()) {
      byte[] block =
          ByteBufUtil.getBytes(input.readSlice(Math.min(MAX_BLOCK_BYTES, input.readableBytes())));
      byte[] compressed = FACTORY.fastCompressor().compress(block);
      if (compressed.length < block.length) {
        output.writeIntLE(compressed.length).writeBytes(compressed);
      } else {
        output.writeIntLE(block.length | UNCOMPRESSED_FLAG).writeBytes(block);
      }
    }
    output.writeIntLE(END_MARK);
  }

  static InputStream openDecompressor(ByteBuf frame) throws IOException {
    if (frame.isReadable(HEADER.length)
        && Arrays.equals(HEADER, ByteBufUtil.getBytes(frame, frame.readerIndex(), HEADER.length))) {
      frame.skipBytes(HEADER.length);
      return new BlockInputStream(() -> readBlock(frame));
    }
    return new LZ4FrameInputStream(new ByteBufInputStream(frame), /* readSingleFrame= */ true);
  }

  private static byte @Nullable [] readBlock(ByteBuf frame) throws IOException {
    Frames.requireReadable(frame, Integer.BYTES, "LZ4 block header");
    int header = frame.readIntLE();
    int sizeBytes = header & ~UNCOMPRESSED_FLAG;
    if (sizeBytes == END_MARK) {
      return null;
    }
    if (sizeBytes > MAX_BLOCK_BYTES) {
      throw new IOException(
          "LZ4 block has sizeBytes=%d, above %d".formatted(sizeBytes, MAX_BLOCK_BYTES));
    }
    Frames.requireReadable(frame, sizeBytes, "LZ4 block");
    byte[] block = ByteBufUtil.getBytes(frame.readSlice(sizeBytes));
    if ((header & UNCOMPRESSED_FLAG) != 0) {
      return block;
    }
    byte[] output = SCRATCH_BUFFER.get();
    return Arrays.copyOf(output, FACTORY.safeDecompressor().decompress(block, output));
  }
}
