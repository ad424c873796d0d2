package io.seglog.runtime.system;

import io.netty.util.NetUtil;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Resolves host names on a worker, because a DNS lookup blocks. The JDK caches the results. */
record HostResolver(Executor worker) {
  /**
   * Runs {@code callback} on {@code eventLoop}, inline for an IP address. It gets an unresolved
   * address if the name is unknown.
   */
  void resolveAddress(Address address, EventLoop eventLoop, Consumer<InetSocketAddress> callback) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      callback.accept(new InetSocketAddress(literal, address.port()));
      return;
    }
    worker.execute(() -> {
      var resolved = new InetSocketAddress(address.host(), address.port());
      eventLoop.execute(() -> callback.accept(resolved));
    });
  }
}
