package io.seglog.protocol.record;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** The concatenation of blocks that are decompressed one at a time. */
final class BlockInputStream extends InputStream {
  interface BlockSource {
    /** Returns the next decompressed block, or null after the last one. */
    byte @Nullable [] readBlock() throws IOException;
  }

  private final BlockSource source;
  private InputStream block = InputStream.nullInputStream();
  private boolean ended;

  BlockInputStream(BlockSource source) {
    this.source = source;
  }

  @Override
  public int read() throws IOException {
    return findReadableBlock().read();
  }

  @Override
  public int read(byte[] destination, int index, int maxBytes) throws IOException {
    return findReadableBlock().read(destination, index, maxBytes);
  }

  private InputStream findReadableBlock() throws IOException {
    while (!ended && block.available() == 0) {
      byte[] bytes = source.readBlock();
      if (bytes == null) {
        ended = true;
      } else {
        block = new ByteArrayInputStream(bytes);
      }
    }
    return block;
  }
}
