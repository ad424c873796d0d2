package io.seglog.runtime.network;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.Address;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.tls.TlsPolicy;
import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The sockets of one event loop. Handlers run on that loop, never inside these methods. */
public interface Network {
  int CONNECT_TIMEOUT_MILLIS = 3000;

  /** Starts connecting. Frames sent meanwhile are queued; a failure is reported as a close. */
  Connection connect(Address address, ConnectionHandler handler);

  /** Accepts connections until cancelled. {@code acceptor} returns the handler of each. */
  Cancellable listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException;

  /** Binds a UDP socket. {@code receiver} gets the sender and a buffer valid during the call. */
  DatagramSocket bindDatagramSocket(Address address, BiConsumer<Address, ByteBuf> receiver)
      throws IOException;

  /** Returns a view of this network whose connections and listeners use TLS. */
  default Network withTls(TlsPolicy policy) {
    throw new UnsupportedOperationException("only a real network supports TLS");
  }
}
