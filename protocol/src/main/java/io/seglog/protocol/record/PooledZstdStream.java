package io.seglog.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;

/**
 * A zstd decoder that serves a later frame once it has read one to its end. Creating its native
 * context costs as much as decoding a small batch.
 */
final class PooledZstdStream extends FilterInputStream {
  /** The largest window that an idle decoder keeps, which is that of the default level. */
  static final int MAX_WINDOW_BYTES = 2 << 20;

  private static final Queue<PooledZstdStream> IDLE_STREAMS = new ArrayBlockingQueue<>(16);

  private static final class Source extends FilterInputStream {
    Source() {
      super(InputStream.nullInputStream());
    }

    void setInput(InputStream input) {
      in = input;
    }
  }

  private final Source source;
  private boolean ended;

  private PooledZstdStream(Source source) throws IOException {
    super(Compression.ZstdStreams.openDecompressor(source));
    this.source = source;
  }

  /** {@code frame} is exactly one frame. The caller closes the result exactly once. */
  static InputStream openDecompressor(ByteBuf frame) throws IOException {
    PooledZstdStream idleStream = IDLE_STREAMS.poll();
    PooledZstdStream stream = idleStream != null ? idleStream : new PooledZstdStream(new Source());
    stream.source.setInput(new ByteBufInputStream(frame));
    stream.ended = false;
    return stream;
  }

  @Override
  public int read(byte[] destination, int index, int maxBytes) throws IOException {
    int readBytes = in.read(destination, index, maxBytes);
    ended = readBytes < 0;
    return readBytes;
  }

  @Override
  public void close() throws IOException {
    source.setInput(InputStream.nullInputStream());
    if (!ended || !IDLE_STREAMS.offer(this)) {
      in.close();
    }
  }
}
