package io.seglog.runtime.system;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.io.IOException;
import java.net.ConnectException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} over a Netty channel. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures arrive as channel events.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(WRITE_LIMIT_BYTES / 2, WRITE_LIMIT_BYTES);
  private static final short TLS_ALERT_PREFIX = 0x1503;

  /** Under overload, long iterations would accept more appends than they push to consumers. */
  private static final int MAX_READS_PER_ITERATION = 4;

  /**
   * This much is sent without waiting for the end of the iteration, while it is in the CPU cache.
   */
  private static final int EAGER_FLUSH_BYTES = 64 << 10;

  private final Address remoteAddress;
  private final FrameAssembler assembler = new FrameAssembler();
  private final List<ByteBuf> framesBeforeConnect = new ArrayList<>(0);
  private final Runnable flushTask = this::flushFrames;
  private long bytesBeforeConnect;
  private volatile NettyEventLoop eventLoop;
  private @Nullable Channel channel;
  private @Nullable ConnectionHandler handler;
  private @Nullable BufferMonitor bufferMonitor;
  private @Nullable OutageMonitor outageMonitor;
  private @Nullable Runnable firstDataListener;
  private int maxFrameBytes = Frames.MAX_SIZE_BYTES;
  private int unflushedBytes;
  private boolean flushRequested;
  private boolean readingPaused;
  private volatile boolean transferring;
  private boolean dataReceived;
  private boolean drainEnabled;
  private boolean peerCloseDeferred;

  /** Whether the socket is closed, and received frames wait for reading to resume. */
  private boolean draining;

  private boolean outputClosed;
  private boolean resetsOnExit;
  private boolean closed;

  NettyConnection(NettyEventLoop eventLoop, Address remoteAddress) {
    this.eventLoop = eventLoop;
    this.remoteAddress = remoteAddress;
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  /** Counts the buffers of this connection toward the limit of {@code memory}. */
  void limitMemory(ConnectionMemory memory) {
    bufferMonitor = new BufferMonitor(this, memory);
  }

  /** Starts using a registered, connected channel. */
  void attachChannel(Channel connectedChannel) {
    if (closed) {
      connectedChannel.close();
      return;
    }
    // Netty closes a channel whose registration fails, as it does on a loop that is stopping.
    if (!connectedChannel.isOpen()) {
      reportPeerClose();
      return;
    }
    channel = connectedChannel;
    connectedChannel.config().setOption(ChannelOption.TCP_NODELAY, true);
    Transport.enableKeepAlive(connectedChannel);
    connectedChannel
        .config()
        .setWriteBufferWaterMark(WATER_MARK)
        .setAutoRead(!readingPaused)
        .setRecvByteBufAllocator(
            new ReadSizePolicy(this::isUnderMemoryPressure)
                .maxMessagesPerRead(MAX_READS_PER_ITERATION));
    connectedChannel.pipeline().addLast(this);
    framesBeforeConnect.forEach(this::sendFrame);
    framesBeforeConnect.clear();
  }

  void failConnect(Throwable cause) {
    boolean refused =
        cause instanceof ConnectException && String.valueOf(cause.getMessage()).contains("refused");
    reportClose(
        refused ? ErrorCode.CONNECTION_REFUSED : ErrorCode.UNREACHABLE,
        "cannot connect to "
            + remoteAddress
            + ": "
            + (refused ? "connection refused" : cause.getMessage()));
  }

  @Override
  public ByteBuf allocateFrame(int initialCapacityBytes) {
    return ByteBufAllocator.DEFAULT
        .directBuffer(LENGTH_PREFIX_BYTES + initialCapacityBytes)
        .writerIndex(LENGTH_PREFIX_BYTES);
  }

  @Override
  public void sendFrame(ByteBuf frame) {
    if (closed || draining || outputClosed) {
      frame.release();
    } else if (channel == null) {
      framesBeforeConnect.add(frame);
      bytesBeforeConnect += frame.readableBytes();
    } else {
      unflushedBytes += frame.readableBytes();
      channel.write(
          frame.setInt(0, frame.writerIndex() - LENGTH_PREFIX_BYTES), channel.voidPromise());
      if (unflushedBytes >= EAGER_FLUSH_BYTES) {
        unflushedBytes = 0;
        channel.flush();
      }
      if (!flushRequested) {
        flushRequested = true;
        eventLoop.execute(flushTask);
      }
      if (isUnderMemoryPressure()) {
        // One iteration may write to thousands of connections before the first of them is flushed.
        channel.flush();
      }
      reportMemoryUsage();
    }
  }

  @Override
  public long getUnsentBytes() {
    if (channel == null) {
      return bytesBeforeConnect;
    }
    ChannelOutboundBuffer outboundBuffer = channel.unsafe().outboundBuffer();
    return outboundBuffer == null ? 0 : outboundBuffer.totalPendingWriteBytes();
  }

  @Override
  public int getUndeliveredBytes() {
    return assembler.getBufferedBytes();
  }

  @Override
  public boolean isWritable() {
    return !closed
        && (channel == null
            ? bytesBeforeConnect <= WRITE_LIMIT_BYTES
            : draining || outputClosed || channel.isWritable());
  }

  @Override
  public void setReadingPaused(boolean paused) {
    if (readingPaused == paused) {
      return;
    }
    readingPaused = paused;
    if (channel != null && !closed) {
      if (peerCloseDeferred && paused) {
        Transport.setEdgeTriggered(channel, true);
      } else if (drainEnabled && paused) {
        Transport.setPeerCloseEventEnabled(channel, true);
      }
      channel.config().setAutoRead(!paused);
      if (peerCloseDeferred && !paused) {
        Transport.setEdgeTriggered(channel, false);
      } else if (drainEnabled && !paused) {
        Transport.setPeerCloseEventEnabled(channel, false);
      }
      if (!paused) {
        eventLoop.execute(this::deliverFrames);
      }
    }
  }

  @Override
  public void enableDrainOnPeerClose() {
    drainEnabled = true;
    // Only a pause needs the event. If it arrived together with the first frames, it would be too
    // late for their handler to defer the close.
    if (channel != null && !readingPaused) {
      disablePeerCloseEvent(channel);
    }
  }

  @Override
  public void deferPeerClose() {
    peerCloseDeferred = true;
    Transport.setEdgeTriggered(requireNonNull(channel), readingPaused);
    disablePeerCloseEvent(channel);
  }

  private void disablePeerCloseEvent(Channel connectedChannel) {
    // A transfer delivers its first frames before it enables reading.
    connectedChannel.config().setAutoRead(!readingPaused);
    Transport.setPeerCloseEventEnabled(connectedChannel, false);
  }

  @Override
  public void monitorOutages() {
    if (channel != null) {
      outageMonitor = new OutageMonitor();
      Transport.enableOutageProbes(channel);
      sampleOutage();
    }
  }

  private void sampleOutage() {
    Transport.sampleOutage(requireNonNull(channel), requireNonNull(outageMonitor))
        .ifPresent(delayNanos -> scheduleTask(delayNanos, this::sampleOutage));
  }

  @Override
  public boolean mayBeDelayedByOutage() {
    return outageMonitor != null && outageMonitor.mayBeDelayed(System.nanoTime());
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void setFirstDataListener(Runnable listener) {
    firstDataListener = listener;
  }

  @Override
  public Address getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public List<X509Certificate> getPeerChain() {
    return TlsHandshaker.getPeerChain(requireNonNull(channel));
  }

  @Override
  public void transferTo(EventLoop targetLoop, Function<Connection, ConnectionHandler> acceptor) {
    var target = (NettyEventLoop) targetLoop;
    Channel movedChannel = requireNonNull(channel);
    transferring = true;
    if (target.equals(eventLoop)) {
      eventLoop.execute(() -> completeTransfer(movedChannel, acceptor));
      return;
    }
    movedChannel.config().setAutoRead(false);
    Runnable registration =
        () -> {
          eventLoop = target;
          if (movedChannel.isOpen()) {
            target.getIoLoop().register(movedChannel);
          }
          completeTransfer(movedChannel, acceptor);
        };
    // The task runs after any flush or delivery that this connection has queued on the old loop.
    eventLoop.execute(
        () -> movedChannel.deregister().addListener(_ -> target.execute(registration)));
  }

  @Override
  public void enableResetOnExit() {
    resetsOnExit = true;
    setLingerSeconds(0);
  }

  @Override
  public void closeWithReset() {
    resetsOnExit = false;
    setLingerSeconds(0);
    close();
  }

  @Override
  public void closeOutput() {
    if (!closed && !draining && !outputClosed) {
      outputClosed = true;
      var socket = (DuplexChannel) requireNonNull(channel);
      socket.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> shutdownOutput(socket));
      eventLoop.execute(this::reportWritable);
    }
  }

  /**
   * A peer that has already closed answers {@code close_notify} with a reset, which discards its
   * unsent bytes. So a peer that may have a backlog gets only the end of the TCP stream.
   */
  private void shutdownOutput(DuplexChannel socket) {
    SslHandler tlsHandler = socket.pipeline().get(SslHandler.class);
    if (tlsHandler == null || resetsOnExit || readingPaused || assembler.getBufferedBytes() > 0) {
      socket.shutdownOutput();
    } else {
      tlsHandler.closeOutbound().addListener(_ -> socket.shutdownOutput());
    }
  }

  @Override
  public void close() {
    if (!closed) {
      reportClose(
          channel == null ? ErrorCode.UNREACHABLE : ErrorCode.OUTCOME_UNKNOWN,
          "connection to " + remoteAddress + " was closed locally");
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closed) {
      ((ByteBuf) message).release();
    } else if (!dataReceived && isTlsAlert((ByteBuf) message)) {
      ((ByteBuf) message).release();
      reportClose(ErrorCode.AUTHENTICATION_FAILED, remoteAddress + " requires TLS and credentials");
    } else {
      if (!dataReceived && firstDataListener != null) {
        firstDataListener.run();
      }
      dataReceived = true;
      if (outageMonitor != null) {
        outageMonitor.recordData(System.nanoTime());
      }
      eventLoop.getPacing().recordInput(((ByteBuf) message).readableBytes());
      assembler.addChunk((ByteBuf) message);
      deliverFrames();
      reportMemoryUsage();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!transferring && isWritable()) {
      eventLoop.execute(this::reportWritable);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!transferring) {
      handlePeerClose();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      eventLoop.failProcess(cause);
    } else if (cause.getCause() instanceof SSLHandshakeException refusal && !dataReceived) {
      // In TLS 1.3, a client learns only after its handshake that its certificate was refused.
      reportClose(
          ErrorCode.AUTHENTICATION_FAILED,
          remoteAddress + " refused the TLS handshake: " + refusal.getMessage());
    } else if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
      LOG.warn("closing the connection to {}: {}", remoteAddress, cause.toString());
    }
    context.close();
  }

  /** No frame starts with these bytes, because its length would exceed the limit. */
  private static boolean isTlsAlert(ByteBuf chunk) {
    return chunk.readableBytes() >= Short.BYTES
        && chunk.getShort(chunk.readerIndex()) == TLS_ALERT_PREFIX;
  }

  private void completeTransfer(
      Channel movedChannel, Function<Connection, ConnectionHandler> acceptor) {
    transferring = false;
    readingPaused = false;
    handler = acceptor.apply(this);
    deliverFrames();
    if (transferring) {
      return;
    }
    if (movedChannel.isActive()) {
      movedChannel.config().setAutoRead(!readingPaused);
    } else {
      handlePeerClose();
    }
  }

  private void flushFrames() {
    flushRequested = false;
    unflushedBytes = 0;
    requireNonNull(channel).flush();
    reportMemoryUsage();
  }

  private void deliverFrames() {
    try {
      boolean delivered = true;
      while (delivered && !closed && !readingPaused && !transferring) {
        delivered = assembler.deliverFrame(maxFrameBytes, requireNonNull(handler));
      }
    } catch (RuntimeException e) {
      LOG.atWarn()
          .setCause(e instanceof MalformedDataException ? null : e)
          .log("closing the connection to {}: {}", remoteAddress, e.getMessage());
      reportClose(
          ErrorCode.OUTCOME_UNKNOWN,
          "cannot handle a frame from " + remoteAddress + ": " + e.getMessage());
    }
    if (draining && !hasPausedFrames()) {
      reportPeerClose();
    }
  }

  void reportMemoryUsage() {
    if (bufferMonitor != null) {
      bufferMonitor.updateUsage(closed);
    }
  }

  private boolean isUnderMemoryPressure() {
    return bufferMonitor != null && bufferMonitor.isUnderMemoryPressure();
  }

  private boolean hasPausedFrames() {
    return readingPaused && assembler.getBufferedBytes() > 0;
  }

  private void handlePeerClose() {
    if (!drainEnabled || assembler.getBufferedBytes() == 0) {
      reportPeerClose();
      return;
    }
    draining = true;
    // The handler may have paused because the closed socket was not writable.
    eventLoop.execute(this::reportWritable);
    eventLoop.execute(this::deliverFrames);
  }

  private void reportWritable() {
    if (!transferring && !closed) {
      requireNonNull(handler).onWritable();
    }
  }

  private void reportPeerClose() {
    reportClose(ErrorCode.OUTCOME_UNKNOWN, remoteAddress + " closed the connection");
  }

  void reportClose(ErrorCode code, String message) {
    if (closed) {
      return;
    }
    closed = true;
    assembler.discardChunks();
    reportMemoryUsage();
    framesBeforeConnect.forEach(ByteBuf::release);
    framesBeforeConnect.clear();
    if (channel != null) {
      if (resetsOnExit) {
        setLingerSeconds(-1);
      }
      channel.flush().close();
    }
    eventLoop.execute(() -> requireNonNull(handler).onClose(Failures.create(code, message)));
  }

  private void setLingerSeconds(int lingerSeconds) {
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, lingerSeconds);
    }
  }

  boolean isFlushRequested() {
    return flushRequested;
  }

  /** Returns the bytes of incomplete and unsent frames. */
  long getHeldBytes() {
    return assembler.getRetainedBytes() + getUnsentBytes();
  }

  /** Follows the connection if it moves to another loop before {@code task} runs. */
  void runOnCurrentLoop(Runnable task) {
    if (!transferring && eventLoop.getIoLoop().inEventLoop()) {
      task.run();
    } else {
      eventLoop.execute(() -> runOnCurrentLoop(task));
    }
  }

  void scheduleTask(long delayNanos, Runnable task) {
    eventLoop.schedule(delayNanos, () -> runOnCurrentLoop(task));
  }
}
