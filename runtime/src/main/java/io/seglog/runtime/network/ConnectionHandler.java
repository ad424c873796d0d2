package io.seglog.runtime.network;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.Failure;

/** Receives the events of one connection. */
public interface ConnectionHandler {
  /**
   * Returns whether the next frame, of {@code sizeBytes}, may be buffered and delivered. It can be
   * called repeatedly for one frame. A handler that returns false must have paused reading, and is
   * asked again once it resumes.
   */
  default boolean admitFrame(int sizeBytes) {
    return true;
  }

  /**
   * Handles a frame without its length prefix. The handler may modify {@code frame}, which is valid
   * only during the call. A {@link RuntimeException} closes this connection; an {@link Error} is
   * fatal to the process.
   */
  void onFrame(ByteBuf frame);

  /** Called when {@link Connection#isWritable} becomes true again. */
  default void onWritable() {}

  /**
   * Called once, last. The code is {@code OUTCOME_UNKNOWN} if the peer may have received frames,
   * and otherwise {@code CONNECTION_REFUSED}, {@code UNREACHABLE} or {@code AUTHENTICATION_FAILED}.
   */
  void onClose(Failure cause);
}
