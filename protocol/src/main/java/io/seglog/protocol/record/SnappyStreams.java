package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.Frames;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;
import org.xerial.snappy.SnappyOutputStream;

/**
 * Snappy as Kafka clients write it: either snappy-java's stream of blocks, or one raw block. The
 * library's own input stream is not used, because it allocates whatever size a block declares.
 */
final class SnappyStreams {
  /** The bytes {@code 0x82 "SNAPPY" 0x00}, which two version numbers follow. */
  static final long STREAM_MAGIC = 0x82534e4150505900L;

  static final int STREAM_HEADER_BYTES = 16;

  private SnappyStreams() {}

  static OutputStream openCompressor(OutputStream output) {
    loadNativeCode();
    return new SnappyOutputStream(output);
  }

  static InputStream openDecompressor(ByteBuf compressed) {
    loadNativeCode();
    boolean framed = skipStreamHeader(compressed);
    return new BlockInputStream(() -> {
      while (framed && skipStreamHeader(compressed)) {
        // Release 0.2 stored concatenated streams. No block size has the magic's sign bit.
      }
      return compressed.isReadable() ? readBlock(compressed, framed) : null;
    });
  }

  private static boolean skipStreamHeader(ByteBuf compressed) {
    boolean found =
        compressed.isReadable(STREAM_HEADER_BYTES)
            && compressed.getLong(compressed.readerIndex()) == STREAM_MAGIC;
    compressed.skipBytes(found ? STREAM_HEADER_BYTES : 0);
    return found;
  }

  private static void loadNativeCode() {
    try {
      Snappy.maxCompressedLength(0);
    } catch (SnappyError e) {
      throw new CodecUnavailableException(Compression.SNAPPY, e);
    }
  }

  private static byte[] readBlock(ByteBuf compressed, boolean framed) throws IOException {
    int compressedBytes = framed ? compressed.readInt() : compressed.readableBytes();
    Frames.requireReadable(compressed, compressedBytes, "snappy block");
    byte[] input = ByteBufUtil.getBytes(compressed.readSlice(compressedBytes));
    int sizeBytes = Snappy.uncompressedLength(input);
    if (sizeBytes < 0 || sizeBytes > BatchView.MAX_SIZE_BYTES) {
      throw new IOException(
          "snappy block has sizeBytes=%d, outside [0, %d]"
              .formatted(sizeBytes, BatchView.MAX_SIZE_BYTES));
    }
    return Snappy.uncompress(input);
  }
}
