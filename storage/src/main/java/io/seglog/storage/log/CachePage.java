package io.seglog.storage.log;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One allocation of the {@link TailCache}. The parts of the store count as holders, so a reference
 * count above 1 shows that a reader has a slice. Only the loop changes the holders.
 */
final class CachePage {
  final ByteBuf buffer;

  /** The whole buffer in the native byte order, for absolute access from any thread. */
  final ByteBuffer view;

  // The state of PageLender.
  boolean lent;
  boolean evictedWhileLent;

  private int holderCount = 1;

  CachePage(ByteBuf buffer) {
    this.buffer = buffer;
    view = buffer.nioBuffer(0, buffer.capacity()).slice().order(ByteOrder.nativeOrder());
  }

  int getCapacityBytes() {
    return view.capacity();
  }

  boolean hasOneHolder() {
    return holderCount == 1;
  }

  void addHolder() {
    holderCount++;
  }

  void removeHolder() {
    if (--holderCount == 0) {
      buffer.release();
    }
  }
}
