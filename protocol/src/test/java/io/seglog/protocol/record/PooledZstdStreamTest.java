package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class PooledZstdStreamTest {
  @Test
  void decodesEachFrameAfterCompleteAbandonedAndTruncatedOnes() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] content = new byte[1 + random.nextInt(300_000)];
      for (int index = 0; index < content.length; index += 7) {
        content[index] = (byte) random.nextInt();
      }
      ByteBuf frame = Compression.ZSTD.compressBytes(Unpooled.wrappedBuffer(content));
      int choice = random.nextInt(4);
      if (choice == 0) {
        frame.writerIndex(frame.writerIndex() - 1);
      }

      try (InputStream stream = PooledZstdStream.openDecompressor(frame)) {
        switch (choice) {
          case 0 -> assertThatIOException().isThrownBy(stream::readAllBytes);
          case 1 -> assertThat(stream.readNBytes(1)).containsExactly(content[0]);
          default -> assertThat(stream.readAllBytes()).isEqualTo(content);
        }
      }
    }
  }

  /** A reused decoder has a larger buffer than a consumer's, in which it would find the match. */
  @Test
  void refusesMatchBeyondDeclaredWindowAfterFrameWithLargerWindow() throws IOException {
    byte[] content = new byte[20_000];
    new Random(1).nextBytes(content);
    System.arraycopy(content, 0, content, 19_000, 1000);
    var output = new ByteArrayOutputStream();
    try (var compressor = new ZstdOutputStream(output)) {
      for (int index = 0; index < content.length; index += 1000) {
        compressor.write(content, index, 1000);
        compressor.flush();
      }
    }
    byte[] frame = output.toByteArray();
    // Every idle decoder gets the buffer of the default window.
    for (int round = 0; round < 32; round++) {
      assertThat(decodeStrictly(frame)).isEqualTo(content);
    }

    // The window descriptor for 1 KiB.
    frame[5] = 0;

    assertThatIOException()
        .isThrownBy(() -> new ZstdInputStream(new ByteArrayInputStream(frame)).readAllBytes());
    assertThatIOException().isThrownBy(() -> decodeStrictly(frame));
  }

  private static byte[] decodeStrictly(byte[] frame) throws IOException {
    try (InputStream stream =
        PortablePayloads.openDecompressor(Compression.ZSTD, Unpooled.wrappedBuffer(frame))) {
      return stream.readAllBytes();
    }
  }
}
