package io.seglog.runtime.network;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.Address;

/** A UDP socket. Datagrams may be lost, duplicated or reordered. */
public interface DatagramSocket {
  /** Sends the readable bytes, and takes ownership of {@code datagram}. */
  void sendDatagram(Address destination, ByteBuf datagram);

  void close();
}
