package io.seglog.client.common;

import static java.util.Objects.requireNonNull;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.SaltedPasswords;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.runtime.Address;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection that holds its frames back until a SCRAM exchange has succeeded. A user may have the
 * verifier of only one mechanism, which a broker does not reveal, so it tries each.
 */
final class ScramConnection implements Connection {
  private final Network network;
  private final Address address;
  private final ConnectionHandler handler;
  private final String username;
  private final String password;
  private final AtomicReference<String> acceptedMechanism;
  private final Deque<String> untriedMechanisms = new ArrayDeque<>(SaltedPasswords.MECHANISM_NAMES);
  private final List<ByteBuf> heldFrames = new ArrayList<>();
  private Connection transport;
  private long heldBytes;
  private boolean holding = true;
  private boolean closed;
  private boolean readingPaused;
  private OptionalInt maxFrameBytes = OptionalInt.empty();

  /** {@code acceptedMechanism} is tried first, and is set to the one that succeeds. */
  ScramConnection(
      Network network,
      Address address,
      ConnectionHandler handler,
      String username,
      String password,
      AtomicReference<String> acceptedMechanism) {
    this.network = network;
    this.address = address;
    this.handler = handler;
    this.username = username;
    this.password = password;
    this.acceptedMechanism = acceptedMechanism;
    transport = startExchange(requireNonNull(acceptedMechanism.get()));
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
    readingPaused = paused;
    transport.setReadingPaused(paused);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = OptionalInt.of(maxFrameBytes);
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
    closed = true;
    transport.closeOutput();
  }

  @Override
  public void close() {
    closed = true;
    transport.close();
  }

  private Connection startExchange(String mechanism) {
    untriedMechanisms.remove(mechanism);
    var exchange = new TransportHandler(mechanism);
    Connection connection = network.connect(address, exchange);
    exchange.sendSaslMessage(connection, exchange.firstMessage.toString());
    return connection;
  }

  private void drainHeldFrames(Consumer<ByteBuf> action) {
    holding = false;
    heldBytes = 0;
    heldFrames.forEach(action);
    heldFrames.clear();
  }

  private final class TransportHandler implements ConnectionHandler {
    private final String mechanism;
    private final ClientFirstMessage firstMessage;

    /** Null until the proof is sent. */
    private @Nullable ScramClient scram;

    private @Nullable Failure refusal;

    TransportHandler(String mechanism) {
      this.mechanism = mechanism;
      firstMessage = createBuilder().password(password.toCharArray()).build().clientFirstMessage();
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (!holding) {
        handler.onFrame(frame);
      } else if (Frames.readHeader(frame).kind() == Frames.KIND_FAILURE) {
        refusal = Frames.readMessage(frame, Failure.parser());
        transport.close();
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
      if (refusal != null
          && refusal.getCode() == ErrorCode.AUTHENTICATION_FAILED
          && !untriedMechanisms.isEmpty()
          && !closed) {
        transport = startExchange(untriedMechanisms.getFirst());
        transport.setReadingPaused(readingPaused);
        maxFrameBytes.ifPresent(transport::setMaxFrameBytes);
        return;
      }
      Failure failure =
          holding && Failures.isOutcomeUnknown(cause)
              ? cause.toBuilder().setCode(ErrorCode.UNREACHABLE).build()
              : cause;
      drainHeldFrames(ByteBuf::release);
      handler.onClose(refusal != null ? refusal : failure);
    }

    private void handleChallenge(String text) {
      try {
        if (scram == null) {
          scram = createClient(ServerFirstMessage.parseFrom(text, firstMessage.getClientNonce()));
          scram.clientFirstMessage();
          scram.serverFirstMessage(text);
          sendSaslMessage(transport, scram.clientFinalMessage().toString());
          return;
        }
        scram.serverFinalMessage(text);
      } catch (ScramException | IllegalArgumentException _) {
        refusal =
            Failures.create(
                ErrorCode.AUTHENTICATION_FAILED,
                getRemoteAddress() + " sent an invalid SCRAM message");
        close();
        return;
      }
      acceptedMechanism.set(mechanism);
      drainHeldFrames(transport::sendFrame);
      handler.onWritable();
    }

    /** The library would apply SASLprep to the password, unlike the tool that has stored it. */
    private ScramClient createClient(ServerFirstMessage challenge) {
      return createBuilder()
          .saltedPassword(
              SaltedPasswords.deriveKey(
                  mechanism,
                  password,
                  Base64.getDecoder().decode(challenge.getSalt()),
                  challenge.getIterationCount()))
          .nonceSupplier(firstMessage::getClientNonce)
          .build();
    }

    private ScramClient.PasswordBuildStage createBuilder() {
      return ScramClient.builder().advertisedMechanisms(List.of(mechanism)).username(username);
    }

    private void sendSaslMessage(Connection connection, String text) {
      ByteBuf frame = connection.allocateFrame(Frames.HEADER_SIZE_BYTES);
      Frames.writeHeader(
          frame, Frames.KIND_ONE_WAY, MessageType.AUTHENTICATE.getCode(), Frames.NO_CALL_ID);
      Frames.writeMessage(
          frame, SaslMessage.newBuilder().setMechanism(mechanism).setText(text).build());
      connection.sendFrame(frame);
    }
  }
}
