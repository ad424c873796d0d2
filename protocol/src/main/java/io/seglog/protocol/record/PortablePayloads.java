package io.seglog.protocol.record;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.zip.GZIPInputStream;

/**
 * Decompresses only payloads that the decoders of all clients read alike: exactly one gzip member,
 * snappy stream or block, LZ4 frame or zstd frame. With more, some clients fail, and others skip
 * records without an error.
 */
final class PortablePayloads {
  private static final int GZIP_DEFLATE_PREFIX = 0x1f8b08;
  private static final int SNAPPY_VERSION = 1;

  private PortablePayloads() {}

  /**
   * As {@link Compression#openDecompressor}. A read may report a violation, at the latest the last.
   */
  static InputStream openDecompressor(Compression compression, ByteBuf payload) throws IOException {
    if (compression == Compression.GZIP) {
      return new GzipMemberStream(payload.slice());
    }
    checkFraming(compression, payload);
    if (compression != Compression.ZSTD) {
      return compression.openDecompressor(payload, /* isStrict= */ true);
    }
    OptionalLong declaredBytes = ZstdFrames.findContentSize(payload);
    InputStream content =
        ZstdFrames.suitsPooledDecoder(payload, declaredBytes)
            ? PooledZstdStream.openDecompressor(payload)
            : compression.openDecompressor(payload, /* isStrict= */ true);
    return declaredBytes.isEmpty()
        ? content
        : new DeclaredSizeStream(content, declaredBytes.getAsLong());
  }

  /** Decompresses only a gzip payload that contains the first bytes of a second member. */
  static boolean hasOneFrame(Compression compression, ByteBuf payload) {
    try {
      checkFraming(compression, payload);
      if (compression == Compression.GZIP && containsLaterGzipHeader(payload)) {
        try (var member = new GzipMemberStream(payload.slice())) {
          member.transferTo(OutputStream.nullOutputStream());
        }
      }
      return true;
    } catch (IOException | MalformedDataException _) {
      return false;
    }
  }

  private static boolean containsLaterGzipHeader(ByteBuf payload) {
    int endIndex = payload.writerIndex() - Short.BYTES;
    for (int index = payload.readerIndex() + 1; index < endIndex; index++) {
      index = payload.indexOf(index, endIndex, (byte) (GZIP_DEFLATE_PREFIX >> Short.SIZE));
      if (index < 0) {
        return false;
      }
      if (payload.getUnsignedMedium(index) == GZIP_DEFLATE_PREFIX) {
        return true;
      }
    }
    return false;
  }

  /** Only decompression finds the end of a gzip member. */
  private static void checkFraming(Compression compression, ByteBuf payload) throws IOException {
    try {
      switch (compression) {
        case NONE, GZIP -> {}
        case SNAPPY -> checkSnappyStream(payload.slice());
        case LZ4 -> checkLz4Frame(payload.slice());
        case ZSTD -> ZstdFrames.checkFrame(payload);
      }
    } catch (LinkageError e) {
      throw new CodecUnavailableException(compression, e);
    }
  }

  /** A raw block has no framing, and its decoder refuses trailing bytes. */
  private static void checkSnappyStream(ByteBuf payload) throws IOException {
    if (!payload.isReadable(SnappyStreams.STREAM_HEADER_BYTES)
        || payload.readLong() != SnappyStreams.STREAM_MAGIC) {
      return;
    }
    int version = payload.readInt();
    int compatibleVersion = payload.readInt();
    if (version != SNAPPY_VERSION || compatibleVersion != SNAPPY_VERSION) {
      throw new IOException("snappy stream must have version=" + SNAPPY_VERSION);
    }
    while (payload.isReadable()) {
      Frames.requireReadable(payload, Integer.BYTES, "snappy block header");
      int blockBytes = payload.readInt();
      if (blockBytes < 0) {
        throw new IOException("payload must be exactly one snappy stream");
      }
      skipBytes(payload, blockBytes, "snappy block");
    }
  }

  private static void checkLz4Frame(ByteBuf payload) throws IOException {
    if (!payload.isReadable(Lz4Frames.MIN_HEADER_BYTES) || payload.getIntLE(0) != Lz4Frames.MAGIC) {
      throw new IOException("payload must start with the header of an LZ4 frame");
    }
    int flags = payload.getByte(Integer.BYTES);
    int contentSizeBytes = (flags & Lz4Frames.CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES;
    int blockChecksumBytes = (flags & Lz4Frames.BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES;
    skipBytes(payload, Lz4Frames.MIN_HEADER_BYTES + contentSizeBytes, "LZ4 frame header");
    while (true) {
      Frames.requireReadable(payload, Integer.BYTES, "LZ4 block header");
      int header = payload.readIntLE();
      if (header == 0) {
        break;
      }
      // Some decoders end the frame at a block without content, raw or compressed.
      if (header == Integer.MIN_VALUE || header == 1) {
        throw new IOException("LZ4 block must not be empty");
      }
      skipBytes(payload, (header & Integer.MAX_VALUE) + blockChecksumBytes, "LZ4 block");
    }
    if (payload.readableBytes()
        != ((flags & Lz4Frames.CONTENT_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES)) {
      throw new IOException("payload must be exactly one LZ4 frame");
    }
  }

  private static void skipBytes(ByteBuf payload, int sizeBytes, String fieldName) {
    Frames.requireReadable(payload, sizeBytes, fieldName);
    payload.skipBytes(sizeBytes);
  }

  private static final class GzipMemberStream extends GZIPInputStream {
    private static final int MAX_BUFFER_BYTES = 8 << 10;
    private static final int FLAGS_INDEX = 3;
    private static final int RESERVED_FLAGS = 0xe0;
    private static final int TRAILER_BYTES = 8;

    private final boolean hasReservedFlags;
    private final int expectedDeflateBytes;

    GzipMemberStream(ByteBuf payload) throws IOException {
      // This consumes the header, and nothing more.
      super(
          new ByteBufInputStream(payload),
          Math.clamp(payload.readableBytes(), 1, MAX_BUFFER_BYTES));
      hasReservedFlags = (payload.getByte(FLAGS_INDEX) & RESERVED_FLAGS) != 0;
      expectedDeflateBytes = payload.readableBytes() - TRAILER_BYTES;
    }

    @Override
    public int read(byte[] destination, int index, int maxBytes) throws IOException {
      int readBytes = super.read(destination, index, maxBytes);
      // The inflater counts only the input of the last member.
      if (readBytes < 0 && (hasReservedFlags || inf.getBytesRead() != expectedDeflateBytes)) {
        throw new IOException("payload must be exactly one gzip member, without reserved flags");
      }
      return readBytes;
    }
  }

  // The JVM links the optional library on the first use of this class.
  private static final class ZstdFrames {
    private static final int MAGIC = 0xfd2fb528;
    private static final int MAX_HEADER_BYTES = 18;
    private static final int DESCRIPTOR_INDEX = 4;
    private static final int WINDOW_INDEX = 5;
    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int CONTENT_SIZE_FLAGS = 0xc0 | SINGLE_SEGMENT_FLAG;

    /**
     * Encodes 128 MiB, the reference decoder's default limit. A greater byte is a larger window.
     */
    private static final int MAX_WINDOW_DESCRIPTOR = (27 - 10) << 3;

    /** The library does not check this size if the last block is empty. Requires a whole frame. */
    static OptionalLong findContentSize(ByteBuf frame) {
      if ((frame.getByte(frame.readerIndex() + DESCRIPTOR_INDEX) & CONTENT_SIZE_FLAGS) == 0) {
        return OptionalLong.empty();
      }
      int headerBytes = Math.min(MAX_HEADER_BYTES, frame.readableBytes());
      return OptionalLong.of(
          Zstd.getFrameContentSize(ByteBufUtil.getBytes(frame, frame.readerIndex(), headerBytes)));
    }

    /**
     * A reused decoder keeps its buffer, so it would accept a match beyond a smaller window, which
     * consumers refuse. Requires a whole frame, and the result of {@link #findContentSize}.
     */
    static boolean suitsPooledDecoder(ByteBuf frame, OptionalLong contentBytes) {
      int startIndex = frame.readerIndex();
      if ((frame.getByte(startIndex + DESCRIPTOR_INDEX) & SINGLE_SEGMENT_FLAG) != 0) {
        return Long.compareUnsigned(contentBytes.orElseThrow(), PooledZstdStream.MAX_WINDOW_BYTES)
            <= 0;
      }
      int maxExponent = Integer.numberOfTrailingZeros(PooledZstdStream.MAX_WINDOW_BYTES);
      return frame.getUnsignedByte(startIndex + WINDOW_INDEX) == (maxExponent - 10) << 3;
    }

    /** Every fetch checks the frames of its batches, so this avoids a copy if it can. */
    private static long measureFrame(ByteBuf payload) {
      ByteBuffer view = payload.nioBuffer().slice();
      return view.isDirect()
          ? Zstd.findFrameCompressedSize(view)
          : Zstd.findFrameCompressedSize(ByteBufUtil.getBytes(payload));
    }

    static void checkFrame(ByteBuf payload) throws IOException {
      try {
        if (!payload.isReadable(Integer.BYTES)
            || payload.getIntLE(payload.readerIndex()) != MAGIC
            || measureFrame(payload) != payload.readableBytes()) {
          throw new IOException("payload must be exactly one zstd frame");
        }
      } catch (ZstdException e) {
        throw new IOException(e);
      }
      // A single segment has no window descriptor: its window is its content.
      int startIndex = payload.readerIndex();
      if ((payload.getByte(startIndex + DESCRIPTOR_INDEX) & SINGLE_SEGMENT_FLAG) == 0
          && payload.getUnsignedByte(startIndex + WINDOW_INDEX) > MAX_WINDOW_DESCRIPTOR) {
        throw new IOException("zstd frame must have a window of at most 128 MiB");
      }
    }
  }
}
