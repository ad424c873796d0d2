package io.seglog.protocol.record;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The compression of a batch's records, with Kafka's codes and stream formats. */
public enum Compression {
  NONE(0, "java.base"),
  GZIP(1, "java.base"),
  SNAPPY(2, "org.xerial.snappy:snappy-java"),
  LZ4(3, "at.yawk.lz4:lz4-java"),
  ZSTD(4, "com.github.luben:zstd-jni");

  /** The bits of a batch's attributes that hold the code. */
  static final int ATTRIBUTE_MASK = 0x07;

  private static final int GZIP_BUFFER_BYTES = 8 << 10;
  // Their setup takes 5 to 25 microseconds per batch in the producer, the broker and each consumer.
  private static final int MIN_GZIP_AND_ZSTD_INPUT_BYTES = 1 << 10;
  private static final Compression[] VALUES = values();

  private final int code;
  private final String libraryName;

  Compression(int code, String libraryName) {
    this.code = code;
    this.libraryName = libraryName;
  }

  /** Throws {@link CodecUnavailableException} unless this codec's library works. */
  public void requireAvailable() {
    compressBytes(Unpooled.wrappedBuffer(new byte[1]));
  }

  /** Returns this codec, or {@link #NONE} if its setup costs too much for {@code sizeBytes}. */
  public Compression selectForSize(int sizeBytes) {
    return (this == GZIP || this == ZSTD) && sizeBytes < MIN_GZIP_AND_ZSTD_INPUT_BYTES
        ? NONE
        : this;
  }

  public static Compression fromAttributes(int attributes) {
    for (Compression compression : VALUES) {
      if (compression.code == (attributes & ATTRIBUTE_MASK)) {
        return compression;
      }
    }
    throw new MalformedDataException(
        "compression code=" + (attributes & ATTRIBUTE_MASK) + " is unknown");
  }

  int getCode() {
    return code;
  }

  String getLibraryName() {
    return libraryName;
  }

  /** Consumes {@code input}, and returns its compressed form. */
  ByteBuf compressBytes(ByteBuf input) {
    ByteBuf output = Unpooled.buffer(input.readableBytes() / 2);
    var stream = new ByteBufOutputStream(output);
    try {
      switch (this) {
        case NONE -> output.writeBytes(input);
        case GZIP -> writeAndClose(input, new GZIPOutputStream(stream, GZIP_BUFFER_BYTES));
        case SNAPPY -> writeAndClose(input, SnappyStreams.openCompressor(stream));
        case LZ4 -> Lz4Frames.writeFrame(input, output);
        case ZSTD -> writeAndClose(input, ZstdStreams.openCompressor(stream));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (LinkageError e) {
      throw new CodecUnavailableException(this, e);
    }
    return output;
  }

  /**
   * {@code isStrict} refuses LZ4 blocks that their format forbids, but that releases have stored.
   */
  InputStream openDecompressor(ByteBuf input, boolean isStrict) throws IOException {
    try {
      return switch (this) {
        case NONE -> new ByteBufInputStream(input);
        case GZIP ->
            new GZIPInputStream(
                new ByteBufInputStream(input),
                Math.clamp(input.readableBytes(), 1, GZIP_BUFFER_BYTES));
        case SNAPPY -> SnappyStreams.openDecompressor(input);
        case LZ4 -> Lz4Frames.openDecompressor(input, isStrict);
        case ZSTD -> ZstdStreams.openDecompressor(new ByteBufInputStream(input));
      };
    } catch (LinkageError e) {
      throw new CodecUnavailableException(this, e);
    }
  }

  private static void writeAndClose(ByteBuf input, OutputStream compressor) throws IOException {
    try (compressor) {
      input.readBytes(compressor, input.readableBytes());
    }
  }

  // Each optional library is referenced from its own class, which the JVM links on first use.
  static final class ZstdStreams {
    static OutputStream openCompressor(OutputStream output) throws IOException {
      return new ZstdOutputStreamNoFinalizer(output, RecyclingBufferPool.INSTANCE);
    }

    static InputStream openDecompressor(InputStream input) throws IOException {
      return new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE);
    }
  }
}
