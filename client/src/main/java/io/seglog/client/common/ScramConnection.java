package io.seglog.client.common;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A connection that holds its frames back until a SCRAM exchange has succeeded. */
final class ScramConnection implements Connection {
  private static final String MECHANISM = "SCRAM-SHA-256";

  private final ConnectionHandler handler;
  private final ScramClient scram;
  private final Connection transport;
  private final List<ByteBuf> heldFrames = new ArrayList<>();
  private long heldBytes;
  private boolean proofSent;
  private boolean holding = true;
  private @Nullable Failure refusal;

  ScramConnection(
      Network network,
      Address address,
      ConnectionHandler handler,
      String username,
      String password) {
    this.handler = handler;
    scram =
        ScramClient.builder()
            .advertisedMechanisms(List.of(MECHANISM))
            .username(username)
            .password(password.toCharArray())
            .build();
    transport = network.connect(address, new TransportHandler());
    sendSaslMessage(scram.clientFirstMessage().toString());
  }

  @Override
  public ByteBuf allocateFrame(int initialCapacityBytes) {
    return transport.allocateFrame(initialCapacityBytes);
  }

  @Override
  public void sendFrame(ByteBuf frame) {
    if (holding) {
      heldFrames.add(frame);
      heldBytes += frame.readableBytes();
    } else {
      transport.sendFrame(frame);
    }
  }

  @Override
  public long getUnsentBytes() {
    return heldBytes + transport.getUnsentBytes();
  }

  @Override
  public int getUndeliveredBytes() {
    return transport.getUndeliveredBytes();
  }

  @Override
  public boolean isWritable() {
    return heldBytes <= WRITE_LIMIT_BYTES && transport.isWritable();
  }

  @Override
  public void setReadingPaused(boolean paused) {
    transport.setReadingPaused(paused);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    transport.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public Address getRemoteAddress() {
    return transport.getRemoteAddress();
  }

  @Override
  public void transferTo(EventLoop eventLoop, Function<Connection, ConnectionHandler> acceptor) {
    throw new UnsupportedOperationException("a client's connection stays on its loop");
  }

  @Override
  public void closeOutput() {
    transport.closeOutput();
  }

  @Override
  public void close() {
    transport.close();
  }

  private void sendSaslMessage(String text) {
    ByteBuf frame = transport.allocateFrame(Frames.HEADER_SIZE_BYTES);
    Frames.writeHeader(
        frame, Frames.KIND_ONE_WAY, MessageType.AUTHENTICATE.getCode(), Frames.NO_CALL_ID);
    Frames.writeMessage(
        frame, SaslMessage.newBuilder().setMechanism(MECHANISM).setText(text).build());
    transport.sendFrame(frame);
  }

  private void drainHeldFrames(Consumer<ByteBuf> action) {
    holding = false;
    heldBytes = 0;
    heldFrames.forEach(action);
    heldFrames.clear();
  }

  private final class TransportHandler implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) {
      if (!holding) {
        handler.onFrame(frame);
      } else if (Frames.readHeader(frame).kind() == Frames.KIND_FAILURE) {
        refusal = Frames.readMessage(frame, Failure.parser());
        close();
      } else {
        handleChallenge(Frames.readMessage(frame, SaslMessage.parser()).getText());
      }
    }

    @Override
    public void onWritable() {
      handler.onWritable();
    }

    @Override
    public void onClose(Failure cause) {
      Failure failure =
          holding && Failures.isOutcomeUnknown(cause)
              ? cause.toBuilder().setCode(ErrorCode.UNREACHABLE).build()
              : cause;
      drainHeldFrames(ByteBuf::release);
      handler.onClose(refusal != null ? refusal : failure);
    }

    private void handleChallenge(String text) {
      try {
        if (!proofSent) {
          proofSent = true;
          scram.serverFirstMessage(text);
          sendSaslMessage(scram.clientFinalMessage().toString());
          return;
        }
        scram.serverFinalMessage(text);
      } catch (ScramException | IllegalArgumentException e) {
        // The exception's message may quote a character of the password.
        refusal =
            Failures.create(
                ErrorCode.AUTHENTICATION_FAILED,
                "the password has a prohibited character, or "
                    + getRemoteAddress()
                    + " sent an invalid SCRAM message");
        close();
        return;
      }
      drainHeldFrames(transport::sendFrame);
      handler.onWritable();
    }
  }
}
