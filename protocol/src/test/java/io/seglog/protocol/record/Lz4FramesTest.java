package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Lz4FramesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 600, 65_536, 65_537, 300_000})
  void matchesLibraryOnCompressibleAndIncompressibleBlocks(int sizeBytes) throws IOException {
    byte[] content = new byte[sizeBytes];
    new Random(1).nextBytes(content);
    Arrays.fill(content, sizeBytes / 2, sizeBytes, (byte) 0);
    var expectedFrame = new ByteArrayOutputStream();
    try (var output =
        new LZ4FrameOutputStream(expectedFrame, LZ4FrameOutputStream.BLOCKSIZE.SIZE_64KB)) {
      output.write(content);
    }

    ByteBuf frame = Compression.LZ4.compressBytes(Unpooled.wrappedBuffer(content));

    assertThat(ByteBufUtil.getBytes(frame)).isEqualTo(expectedFrame.toByteArray());
    assertThat(Lz4Frames.openDecompressor(frame).readAllBytes()).isEqualTo(content);
  }

  @Test
  void rejectsBlockAboveDeclaredMaximum() {
    ByteBuf frame = Compression.LZ4.compressBytes(Unpooled.EMPTY_BUFFER);
    frame.setIntLE(frame.writerIndex() - Integer.BYTES, 65_537).writeZero(70_000);

    assertThatIOException()
        .isThrownBy(() -> Lz4Frames.openDecompressor(frame).readAllBytes())
        .withMessageContaining("sizeBytes=65537");
  }
}
