package io.seglog.runtime.system;

import io.netty.util.NetUtil;
import io.seglog.runtime.Address;
import io.seglog.runtime.Clock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names on a worker, because a DNS lookup blocks. Only the first use of a name waits
 * for it. Later uses get the last address that was found and refresh it in the background, so a
 * slow or failed DNS server delays no gossip between healthy brokers. Thread-safe.
 */
final class HostResolver {
  /** The JDK's own cache decides how often a refresh reaches the DNS server. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A blocking lookup, such as {@link InetAddress#getByName}. */
  interface NameService {
    InetAddress lookUpHost(String hostName) throws UnknownHostException;
  }

  private final NameService nameService;
  private final Executor worker;
  private final Clock clock;
  private final Map<String, CachedHost> hostsByName = new ConcurrentHashMap<>();

  HostResolver(NameService nameService, Executor worker, Clock clock) {
    this.nameService = nameService;
    this.worker = worker;
    this.clock = clock;
  }

  /**
   * Runs {@code callback} inline or on {@code eventLoop}, which must be the calling loop. It gets
   * an unresolved address if the name is unknown.
   */
  void resolveAddress(Address address, Executor eventLoop, Consumer<InetSocketAddress> callback) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      callback.accept(new InetSocketAddress(literal, address.port()));
      return;
    }
    CachedHost host = hostsByName.computeIfAbsent(address.host(), CachedHost::new);
    host.refreshIfDue();
    Runnable report = () -> callback.accept(host.getSocketAddress(address.port()));
    if (host.firstLookup.isDone()) {
      report.run();
    } else {
      var _ = host.firstLookup.thenRun(() -> eventLoop.execute(report));
    }
  }

  private final class CachedHost {
    private final String name;
    private final CompletableFuture<Boolean> firstLookup = new CompletableFuture<>();
    private volatile @Nullable InetAddress lastAddress;
    private boolean refreshing;
    private long nextRefreshNanos = clock.getNanoTime();

    CachedHost(String name) {
      this.name = name;
    }

    InetSocketAddress getSocketAddress(int port) {
      InetAddress address = lastAddress;
      return address == null
          ? InetSocketAddress.createUnresolved(name, port)
          : new InetSocketAddress(address, port);
    }

    synchronized void refreshIfDue() {
      if (!refreshing && clock.getNanoTime() - nextRefreshNanos >= 0) {
        refreshing = true;
        worker.execute(this::refreshAddress);
      }
    }

    private void refreshAddress() {
      try {
        lastAddress = nameService.lookUpHost(name);
      } catch (UnknownHostException e) {
        // The JDK reports a DNS outage like an unknown name, so the last address stays in use.
      }
      synchronized (this) {
        refreshing = false;
        nextRefreshNanos = clock.getNanoTime() + REFRESH_INTERVAL_NANOS;
      }
      firstLookup.complete(true);
    }
  }
}
