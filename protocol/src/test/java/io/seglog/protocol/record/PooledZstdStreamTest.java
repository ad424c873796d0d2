package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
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
}
