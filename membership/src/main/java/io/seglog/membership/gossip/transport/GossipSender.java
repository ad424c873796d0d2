package io.seglog.membership.gossip.transport;

import io.seglog.protocol.message.GossipDatagram;
import io.seglog.runtime.Address;

/** Sends datagrams in the name of the local member. */
public interface GossipSender {
  /** Adds the sender's record and state checksum. Sends nothing until the broker has joined. */
  void sendDatagram(Address destination, GossipDatagram.Builder datagram);
}
