package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class Lz4FramesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 600, 65_536, 65_537, 300_000})
  void matchesLibraryOnCompressibleAndIncompressibleBlocks(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    new Random(1).nextBytes(content);
    Arrays.fill(content, sizeBytes / 2, sizeBytes, (byte) 0);
    var expectedFrame = new ByteArrayOutputStream();
    try (var output = new LZ4FrameOutputStream(expectedFrame, BLOCKSIZE.SIZE_64KB)) {
      output.write(content);
    }

    ByteBuf frame = Compression.LZ4.compressBytes(Unpooled.wrappedBuffer(content));

    assertThat(ByteBufUtil.getBytes(frame)).isEqualTo(expectedFrame.toByteArray());
    assertThat(Lz4Frames.openDecompressor(frame, /* isStrict= */ true).readAllBytes())
        .isEqualTo(content);
  }

  @Test
  void rejectsBlockAboveDeclaredMaximum() {
    ByteBuf frame = Compression.LZ4.compressBytes(Unpooled.EMPTY_BUFFER);
    frame.setIntLE(frame.writerIndex() - Integer.BYTES, 65_537).writeZero(70_000);

    assertThatIOException()
        .isThrownBy(() -> Lz4Frames.openDecompressor(frame, /* isStrict= */ true).readAllBytes())
        .withMessageContaining("sizeBytes=65537");
  }

  @ParameterizedTest
  @EnumSource
  void readsEveryBlockSizeAndDetectsDamageInEveryField(BLOCKSIZE blockSize) throws IOException {
    byte[] content = new byte[5 << 20];
    new Random(1).ints(1000, 0, content.length).forEach(index -> content[index] = 1);
    assertThat(readFrame(writeWithChecksums(content, blockSize))).isEqualTo(content);

    byte[] frame = writeWithChecksums(new byte[100], blockSize);
    for (int index = 0; index < frame.length; index++) {
      byte[] damaged = frame.clone();
      damaged[index] ^= 1;
      assertThatThrownBy(() -> readFrame(damaged), "index=%d", index)
          .isInstanceOfAny(IOException.class, MalformedDataException.class);
    }
  }

  @Test
  void allocatesForContentInsteadOfMaximumBlockSize() throws IOException {
    byte[] frame = writeWithChecksums(new byte[100], BLOCKSIZE.SIZE_4MB);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    readFrame(frame);
    long initialBytes = threads.getCurrentThreadAllocatedBytes();

    readFrame(frame);

    assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(64 << 10);
  }

  private static byte[] readFrame(byte[] frame) throws IOException {
    return Lz4Frames.openDecompressor(Unpooled.wrappedBuffer(frame), /* isStrict= */ true)
        .readAllBytes();
  }

  private static byte[] writeWithChecksums(byte[] content, BLOCKSIZE blockSize) throws IOException {
    var frame = new ByteArrayOutputStream();
    try (var output =
        new LZ4FrameOutputStream(
            frame,
            blockSize,
            content.length,
            FLG.Bits.BLOCK_INDEPENDENCE,
            FLG.Bits.BLOCK_CHECKSUM,
            FLG.Bits.CONTENT_SIZE,
            FLG.Bits.CONTENT_CHECKSUM)) {
      output.write(content);
    }
    return frame.toByteArray();
  }
}
