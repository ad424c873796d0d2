package io.seglog.runtime.simulated;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection. */
final class SimulatedConnection implements Connection {
  private final Address remoteAddress;
  private final SimulatedProcess process;
  private final Queue<byte[]> unsentFrames = new ArrayDeque<>(2);
  private SimulatedEventLoop eventLoop;

  /** Null until the connection is accepted, and during a transfer. */
  private @Nullable ConnectionHandler handler;

  private @Nullable TcpStream output;
  private @Nullable TcpStream input;
  private @Nullable Failure unreportedCloseCause;
  private int maxFrameBytes = Frames.MAX_SIZE_BYTES;
  private long unsentBytes;
  private boolean writable = true;
  private boolean writableEventPending;
  private boolean flushRequested;
  private boolean readingPaused;
  private boolean outputClosed;
  private boolean closed;

  SimulatedConnection(
      SimulatedEventLoop eventLoop, Address remoteAddress, @Nullable ConnectionHandler handler) {
    this.eventLoop = eventLoop;
    this.remoteAddress = remoteAddress;
    this.handler = handler;
    process = eventLoop.process;
    closed = !process.isAlive();
    process.getSockets().connections().add(this);
  }

  @Override
  public ByteBuf allocateFrame(int initialCapacityBytes) {
    return PoisoningAllocator.INSTANCE
        .heapBuffer(LENGTH_PREFIX_BYTES + initialCapacityBytes)
        .writerIndex(LENGTH_PREFIX_BYTES);
  }

  @Override
  public void sendFrame(ByteBuf frame) {
    if (!closed && !outputClosed) {
      int payloadBytes = frame.writerIndex() - LENGTH_PREFIX_BYTES;
      unsentFrames.add(ByteBufUtil.getBytes(frame, LENGTH_PREFIX_BYTES, payloadBytes));
      unsentBytes += frame.writerIndex();
      writable &= unsentBytes <= WRITE_LIMIT_BYTES;
      requestFlush();
    }
    frame.release();
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes;
  }

  @Override
  public boolean isWritable() {
    return writable && !closed;
  }

  @Override
  public void setReadingPaused(boolean paused) {
    if (readingPaused && !paused) {
      requestDelivery();
    }
    readingPaused = paused;
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public Address getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public void transferTo(EventLoop targetLoop, Function<Connection, ConnectionHandler> acceptor) {
    handler = null;
    readingPaused = false;
    eventLoop = (SimulatedEventLoop) targetLoop;
    eventLoop.execute(() -> attachHandler(acceptor));
  }

  @Override
  public void closeOutput() {
    if (!closed && !outputClosed) {
      outputClosed = true;
      flushFrames();
    }
  }

  @Override
  public void close() {
    closeWithCause(
        ErrorCode.OUTCOME_UNKNOWN, "connection to " + remoteAddress + " was closed locally");
  }

  SimulatedMachine getMachine() {
    return process.getMachine();
  }

  boolean isClosed() {
    return closed;
  }

  void attachStreams(TcpStream output, TcpStream input) {
    this.output = output;
    this.input = input;
    requestFlush();
  }

  void attachHandler(Function<Connection, ConnectionHandler> acceptor) {
    handler = acceptor.apply(this);
    deliverEvents();
  }

  void failConnect(ErrorCode code, String reason) {
    closeWithCause(code, "cannot connect to " + remoteAddress + ": " + reason);
  }

  void abortConnection() {
    closeWithCause(ErrorCode.OUTCOME_UNKNOWN, remoteAddress + " closed the connection");
  }

  void injectReset() {
    if (output != null && input != null) {
      output.injectReset();
      input.injectReset();
    }
  }

  void sendEndOfStream() {
    requireNonNull(output).sendEndOfStream();
  }

  /** Closes the socket without an event for the handler. */
  void closeSocket(boolean notifyPeer) {
    closed = true;
    unsentFrames.clear();
    unsentBytes = 0;
    process.getSockets().connections().remove(this);
    if (output != null && notifyPeer) {
      output.sendEndOfStream();
    } else if (output != null) {
      output.markSenderPoweredOff();
    }
  }

  void requestFlush() {
    if (!flushRequested && output != null && !unsentFrames.isEmpty()) {
      flushRequested = true;
      eventLoop.execute(this::flushFrames);
    }
  }

  void requestDelivery() {
    SimulatedEventLoop requestedLoop = eventLoop;
    requestedLoop.addNetworkEvent(() -> {
      if (requestedLoop.equals(eventLoop)) {
        deliverEvents();
      }
    });
  }

  private void flushFrames() {
    flushRequested = false;
    if (output != null && !closed) {
      eventLoop.chargeCpu(unsentFrames.isEmpty() ? 0 : SimulatedCpu.SOCKET_CALL_NANOS);
      unsentBytes -= output.sendFrames(unsentFrames);
      if (outputClosed && unsentFrames.isEmpty()) {
        output.sendEndOfStream();
      }
      if (!writable && unsentBytes < WRITE_LIMIT_BYTES / 2) {
        writable = true;
        writableEventPending = true;
        requestDelivery();
      }
    }
  }

  private void deliverEvents() {
    if (handler != null && writableEventPending && !closed) {
      writableEventPending = false;
      handler.onWritable();
    }
    long socketCallNanos = SimulatedCpu.SOCKET_CALL_NANOS;
    while (handler != null && input != null && !closed) {
      byte[] nextPayload = readingPaused ? null : input.peekFrame();
      if (nextPayload != null
          && nextPayload.length <= maxFrameBytes
          && !handler.admitFrame(nextPayload.length)) {
        break;
      }
      byte[] payload = readingPaused ? null : input.pollFrame();
      if (payload != null) {
        eventLoop.chargeCpu(
            socketCallNanos + SimulatedCpu.FRAME_NANOS + SimulatedCpu.BYTE_NANOS * payload.length);
        socketCallNanos = 0;
        eventLoop.getPacing().recordInput(payload.length);
        deliverFrame(handler, payload);
      } else if (input.isAtEnd()) {
        abortConnection();
      } else {
        break;
      }
    }
    reportClose();
  }

  private void deliverFrame(ConnectionHandler frameHandler, byte[] payload) {
    Consumer<ByteBuf> receiver =
        frame -> {
          if (payload.length > maxFrameBytes) {
            throw new MalformedDataException(
                "frame size=%d exceeds maxFrameBytes=%d".formatted(payload.length, maxFrameBytes));
          }
          frameHandler.onFrame(frame);
        };
    if (!eventLoop.simulator.getNetwork().deliverMessage(payload, receiver)) {
      closeWithCause(ErrorCode.OUTCOME_UNKNOWN, "cannot handle a frame from " + remoteAddress);
    }
  }

  private void closeWithCause(ErrorCode code, String message) {
    if (!closed) {
      flushFrames();
      closeSocket(true);
      unreportedCloseCause = Failures.create(code, message);
      reportClose();
    }
  }

  private void reportClose() {
    ConnectionHandler currentHandler = handler;
    Failure cause = unreportedCloseCause;
    if (currentHandler != null && cause != null) {
      unreportedCloseCause = null;
      eventLoop.execute(() -> currentHandler.onClose(cause));
    }
  }
}
