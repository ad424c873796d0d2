package io.seglog.protocol.record;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import net.jpountz.lz4.LZ4FrameInputStream;
import net.jpountz.lz4.LZ4FrameOutputStream;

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
  private static final Compression[] VALUES = values();

  private final int code;
  private final String libraryName;

  Compression(int code, String libraryName) {
    this.code = code;
    this.libraryName = libraryName;
  }

  /** Throws {@link CodecUnavailableException} unless this codec's library works. */
  public void requireAvailable() {
    try (OutputStream compressor = openCompressor(OutputStream.nullOutputStream())) {
      compressor.write(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Compression fromAttributes(int attributes) {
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

  OutputStream openCompressor(OutputStream output) throws IOException {
    try {
      return switch (this) {
        case NONE -> output;
        case GZIP -> new GZIPOutputStream(output, GZIP_BUFFER_BYTES);
        case SNAPPY -> SnappyStreams.openCompressor(output);
        case LZ4 -> Lz4Streams.openCompressor(output);
        case ZSTD -> ZstdStreams.openCompressor(output);
      };
    } catch (LinkageError e) {
      throw new CodecUnavailableException(this, e);
    }
  }

  InputStream openDecompressor(InputStream input) throws IOException {
    try {
      return switch (this) {
        case NONE -> input;
        case GZIP -> new GZIPInputStream(input, GZIP_BUFFER_BYTES);
        case SNAPPY -> SnappyStreams.openDecompressor(input);
        case LZ4 -> Lz4Streams.openDecompressor(input);
        case ZSTD -> ZstdStreams.openDecompressor(input);
      };
    } catch (LinkageError e) {
      throw new CodecUnavailableException(this, e);
    }
  }

  // Each optional library is referenced from its own class, which the JVM links on first use.
  private static final class Lz4Streams {
    static OutputStream openCompressor(OutputStream output) throws IOException {
      return new LZ4FrameOutputStream(output, LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB);
    }

    static InputStream openDecompressor(InputStream input) throws IOException {
      return new LZ4FrameInputStream(input, /* readSingleFrame= */ true);
    }
  }

  private static final class ZstdStreams {
    static OutputStream openCompressor(OutputStream output) throws IOException {
      return new ZstdOutputStreamNoFinalizer(output, RecyclingBufferPool.INSTANCE);
    }

    static InputStream openDecompressor(InputStream input) throws IOException {
      return new ZstdInputStreamNoFinalizer(input, RecyclingBufferPool.INSTANCE);
    }
  }
}
