package io.seglog.security;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.DatagramSocket;
import io.seglog.runtime.network.Network;
import io.seglog.security.policy.GossipKeys;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Signs the datagrams of {@code network}, and discards received ones that no broker signed. */
record SignedNetwork(Network network, WatchedFiles<GossipKeys> keys, SecurityEvents events)
    implements Network {
  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return network.connect(address, handler);
  }

  @Override
  public Cancellable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    return network.listen(address, acceptor);
  }

  @Override
  public DatagramSocket bindDatagramSocket(Address address, BiConsumer<Address, ByteBuf> receiver)
      throws IOException {
    DatagramSocket socket =
        network.bindDatagramSocket(
            address,
            (sender, datagram) -> {
              ByteBuf payload = keys.getValue().verifyDatagram(datagram);
              if (payload == null) {
                events.reportAuthenticationFailure(
                    sender, "its datagram is signed with no key in gossip.keys");
              } else {
                receiver.accept(sender, payload);
              }
            });
    return new DatagramSocket() {
      @Override
      public void sendDatagram(Address destination, ByteBuf datagram) {
        socket.sendDatagram(destination, keys.getValue().signDatagram(datagram));
      }

      @Override
      public void close() {
        socket.close();
      }
    };
  }
}
