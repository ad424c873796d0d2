package io.seglog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.epoll.Native;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Selects Netty's epoll transport where its native library loads, and NIO elsewhere. */
final class Transport {
  private static final int TCP_ESTABLISHED = 1;
  private static final boolean USES_EPOLL = Epoll.isAvailable();
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  /** Initialized on first use, which needs epoll. */
  private static final class EpollFlagMethods {
    static final Method SET = findMethod("setFlag");
    static final Method CLEAR = findMethod("clearFlag");

    private static Method findMethod(String name) {
      try {
        Method method =
            Class.forName("io.netty.channel.epoll.AbstractEpollChannel")
                .getDeclaredMethod(name, int.class);
        method.setAccessible(true);
        return method;
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("Netty's epoll channel lacks method=" + name, e);
      }
    }
  }

  private Transport() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** The connecting side always sends first, so its first bytes also end the TCP handshake. */
  static Channel createSocketChannel() {
    if (!USES_EPOLL) {
      return new NioSocketChannel();
    }
    var socket = new EpollSocketChannel();
    socket.config().setTcpQuickAck(false);
    return socket;
  }

  static ServerChannel createServerChannel() {
    return USES_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static Channel createDatagramChannel() {
    return USES_EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }

  /**
   * With Linux's defaults, a client that lost power would count as connected for over two hours.
   */
  static void enableKeepAlive(Channel channel) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(KEEPALIVE_INTERVAL_SECONDS);
    }
  }

  /**
   * Makes an idle channel probe its peer for {@link OutageMonitor}. Only Linux reports the answers.
   */
  static void enableOutageProbes(Channel channel) {
    if (channel instanceof EpollSocketChannel socket) {
      socket
          .config()
          .setTcpKeepIdle(OutageMonitor.KEEPALIVE_IDLE_SECONDS)
          .setTcpKeepIntvl(OutageMonitor.KEEPALIVE_INTERVAL_SECONDS)
          .setTcpKeepCnt(OutageMonitor.KEEPALIVE_PROBE_COUNT);
    }
  }

  /**
   * Passes the TCP state to {@code monitor}, and returns the delay until the next sample, if any.
   */
  static OptionalLong sampleOutage(Channel channel, OutageMonitor monitor) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return OptionalLong.empty();
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      return OptionalLong.of(
          monitor.recordSample(
              TimeUnit.MILLISECONDS.toNanos(Math.min(info.lastAckRecv(), info.lastDataRecv())),
              Math.max(info.probes(), info.retransmits()),
              System.nanoTime()));
    } catch (ChannelException e) {
      return OptionalLong.empty(); // The next read reports the error.
    }
  }

  /**
   * Sets the subscription to EPOLLRDHUP, at which Netty reads the whole socket buffer although
   * reading is paused. Netty has no option for that. Without it, a read still reports the end of
   * the stream, as with NIO.
   */
  static void setPeerCloseEventEnabled(Channel channel, boolean enabled) {
    setEpollFlag(channel, () -> Native.EPOLLRDHUP, enabled);
  }

  /**
   * A channel without EPOLLRDHUP must be edge-triggered while it is paused. Otherwise EPOLLHUP
   * would wake its loop continuously, and Netty cannot resume a channel that has no flag.
   */
  static void setEdgeTriggered(Channel channel, boolean enabled) {
    setEpollFlag(channel, () -> Native.EPOLLET, enabled);
  }

  /** {@code flag} is evaluated only with epoll, because it needs the native library. */
  private static void setEpollFlag(Channel channel, IntSupplier flag, boolean enabled) {
    if (channel instanceof EpollSocketChannel && channel.isActive()) {
      try {
        (enabled ? EpollFlagMethods.SET : EpollFlagMethods.CLEAR).invoke(channel, flag.getAsInt());
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot change the epoll flags of channel=" + channel, e);
      }
    }
  }

  /**
   * Makes the kernel ignore connection attempts while {@code backlog} connections wait to be
   * accepted. It applies {@code somaxconn} instead if that is lower.
   */
  static void setBacklog(Channel listener, int backlog) {
    if (listener instanceof EpollServerSocketChannel socket && socket.isOpen()) {
      try {
        ((Socket) socket.fd()).listen(backlog);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot set backlog=" + backlog + " of " + listener, e);
      }
    }
  }

  /** Applies {@code policy} to a channel that was just accepted. Only Linux reports its wait. */
  static boolean shouldDiscard(Channel channel, AcceptQueuePolicy policy) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return false;
    }
    try {
      EpollTcpInfo info = socket.tcpInfo();
      return policy.shouldDiscard(
          info.state() != TCP_ESTABLISHED, info.lastDataRecv(), System.nanoTime());
    } catch (ChannelException e) {
      return false; // The first read reports the error.
    }
  }
}
