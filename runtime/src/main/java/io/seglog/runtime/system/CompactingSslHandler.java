package io.seglog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;

/**
 * Keeps an incomplete TLS record in a buffer of its own size. Otherwise it would retain the whole
 * receive buffer for as long as reading is paused, which {@link ConnectionMemory} does not count.
 */
final class CompactingSslHandler extends SslHandler {
  CompactingSslHandler(SSLEngine engine, Executor worker) {
    super(engine, worker);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    ByteBuf undecodedBytes = internalBuffer();
    if (undecodedBytes.isReadable()) {
      // The copy consumes the old buffer, so the decoder releases that and keeps the copy.
      channelRead(
          context,
          context.alloc().ioBuffer(undecodedBytes.readableBytes()).writeBytes(undecodedBytes));
    }
    super.channelReadComplete(context);
  }
}
