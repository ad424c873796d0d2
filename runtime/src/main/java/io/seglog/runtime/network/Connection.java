package io.seglog.runtime.network;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Function;

/**
 * An ordered, reliable stream of frames. Each frame has a 4-byte big-endian length prefix, in both
 * the native and the Kafka protocol. No method calls the handler inline.
 */
public interface Connection {
  int LENGTH_PREFIX_BYTES = 4;

  /** Unsent bytes above which {@link #isWritable} is false, until half of them are sent. */
  int WRITE_LIMIT_BYTES = 1 << 20;

  /** Returns a growable buffer whose writer index is after the space for the length prefix. */
  ByteBuf allocateFrame(int initialCapacityBytes);

  /**
   * Takes ownership of a buffer from {@link #allocateFrame}, or of a composite that starts with
   * one, and queues it, even if the connection is not writable. Frames queued in one loop iteration
   * share a system call. A closed connection discards the frame.
   */
  void sendFrame(ByteBuf frame);

  /** Returns the queued bytes that the operating system has not accepted. */
  long getUnsentBytes();

  /** Returns the received bytes that have not been delivered as a frame. */
  default int getUndeliveredBytes() {
    return 0;
  }

  boolean isWritable();

  /** Stops or resumes delivery after the current frame, which applies backpressure to the peer. */
  void setReadingPaused(boolean paused);

  /**
   * Defers the close event until the frames that the peer sent before it closed are delivered.
   * Without this call, they may be discarded if reading is paused at that moment.
   */
  default void enableDrainOnPeerClose() {}

  /**
   * Leaves unread bytes in the socket while reading is paused, even after the peer has closed.
   * Without this call they are buffered at once, so that the close is noticed during the pause.
   */
  default void deferPeerClose() {}

  /** Makes the peer get a TCP reset if this process exits before it calls {@link #close}. */
  default void enableResetOnExit() {}

  /** As {@link #close}, but with a TCP reset, which makes the peer's next write fail. */
  default void closeWithReset() {
    close();
  }

  /**
   * Starts detecting network outages, which needs a probe every 2 s while the connection is idle.
   */
  default void monitorOutages() {}

  /**
   * Returns whether the current frame may have waited in an outage of 5 s or more. This needs
   * {@link #monitorOutages}, and Linux.
   */
  default boolean mayBeDelayedByOutage() {
    return false;
  }

  /** Sets the size above which a received frame closes the connection before it is buffered. */
  void setMaxFrameBytes(int maxFrameBytes);

  Address getRemoteAddress();

  /** Sets a listener that runs after the TLS handshake, before any frame's size is checked. */
  default void setFirstDataListener(Runnable listener) {}

  /**
   * Returns the certificate chain that the peer presented, if any. Call it once data has arrived.
   */
  default List<X509Certificate> getPeerChain() {
    return List.of();
  }

  /**
   * Moves the connection to {@code eventLoop}, where {@code acceptor} returns its new handler. The
   * old handler gets no further call, and the caller must not use the connection again.
   */
  void transferTo(EventLoop eventLoop, Function<Connection, ConnectionHandler> acceptor);

  /**
   * Ends the outgoing stream after the queued frames, and discards later ones. Frames are still
   * received until the peer closes, so none that it has sent is lost. The connection must be
   * established. TLS sends {@code close_notify}, except after {@link #enableResetOnExit} or while
   * received bytes are pending.
   */
  void closeOutput();

  /** Tries once to send the queued frames, then closes. The handler gets only its close event. */
  void close();
}
