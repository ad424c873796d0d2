package io.seglog.runtime.system;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Selects Netty's epoll transport where its native library loads, and NIO elsewhere. */
final class Transport {
  private static final boolean USES_EPOLL = Epoll.isAvailable();

  private Transport() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return USES_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  static Channel createSocketChannel() {
    return USES_EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel createServerChannel() {
    return USES_EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static Channel createDatagramChannel() {
    return USES_EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }
}
