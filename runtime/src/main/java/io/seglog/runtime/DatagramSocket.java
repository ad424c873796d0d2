package io.seglog.runtime;

import io.netty.buffer.ByteBuf;

/** A UDP socket. Datagrams may be lost, duplicated or reordered. */
public interface DatagramSocket {
  /** Sends the readable bytes, and takes ownership of {@code datagram}. */
  void sendDatagram(Address destination, ByteBuf datagram);

  void close();
}
