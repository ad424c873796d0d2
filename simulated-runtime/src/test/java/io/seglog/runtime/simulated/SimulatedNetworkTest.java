package io.seglog.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.ConnectionHandler;
import io.seglog.runtime.network.DatagramSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedNetworkTest {
  private static final Address SERVER_ADDRESS = new Address("server", 1);
  private static final Duration SETTLE_TIME = Duration.ofSeconds(5);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedMachine machine = simulator.addMachine("server");
  private final Environment server = machine.startProcess().createEnvironment("main");
  private final Environment client = simulator.createEnvironment("client");
  private final RecordingHandler serverHandler = new RecordingHandler();
  private final RecordingHandler clientHandler = new RecordingHandler();
  private Connection accepted;
  private Connection connection;

  private static final class RecordingHandler implements ConnectionHandler {
    final List<Object> events = new ArrayList<>();
    Consumer<ByteBuf> frameAction = _ -> {};

    @Override
    public void onFrame(ByteBuf frame) {
      events.add(frame.getInt(frame.readerIndex()));
      frameAction.accept(frame);
    }

    @Override
    public void onWritable() {
      events.add("writable");
    }

    @Override
    public void onClose(Failure cause) {
      events.add(cause.getCode());
    }
  }

  @BeforeEach
  void openConnection() throws IOException {
    server
        .network()
        .listen(
            SERVER_ADDRESS,
            incoming -> {
              accepted = incoming;
              return serverHandler;
            });
    connection = client.network().connect(SERVER_ADDRESS, clientHandler);
    simulator.runFor(SETTLE_TIME);
  }

  @Test
  void partitionStallsFramesAndPreservesTheirOrder() {
    simulator.getNetwork().blockLink("client", "server");
    sendFrames(1, 2, 3);
    connection.close();
    assertThat(serverHandler.events).isEmpty();
    simulator.getNetwork().healPartitions();
    simulator.runFor(SETTLE_TIME);
    assertThat(serverHandler.events).containsExactly(1, 2, 3, ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void killedProcessClosesAndRefusesConnections() {
    machine.killProcess();
    simulator.runFor(SETTLE_TIME);
    client.network().connect(SERVER_ADDRESS, clientHandler);
    simulator.runFor(SETTLE_TIME);
    assertThat(clientHandler.events)
        .containsExactly(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.CONNECTION_REFUSED);
  }

  @Test
  void powerLossIsSilentUntilTheMachineRestarts() {
    machine.cutPower();
    client.network().connect(SERVER_ADDRESS, clientHandler);
    sendFrames(1);
    assertThat(clientHandler.events).containsExactly(ErrorCode.UNREACHABLE);
    machine.startProcess();
    simulator.runFor(SETTLE_TIME);
    assertThat(clientHandler.events)
        .containsExactly(ErrorCode.UNREACHABLE, ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void zeroWindowProbeDetectsRestartAfterPowerLoss() {
    fillReceiveWindow();
    machine.cutPower();
    simulator.runFor(SETTLE_TIME);
    assertThat(clientHandler.events).isEmpty();
    machine.startProcess();
    simulator.runFor(SETTLE_TIME);
    assertThat(clientHandler.events).containsExactly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void pausedReaderAppliesBackpressure() {
    fillReceiveWindow();
    assertThat(connection.isWritable()).isFalse();
    assertThat(serverHandler.events).isEmpty();
    accepted.setReadingPaused(false);
    simulator.runFor(SETTLE_TIME);
    assertThat(serverHandler.events).hasSize(32);
    assertThat(clientHandler.events).containsExactly("writable");
    assertThat(connection.getUnsentBytes()).isZero();
  }

  @Test
  void transferMovesRemainingFramesToTheNewHandler() {
    var newHandler = new RecordingHandler();
    EventLoop dataLoop = machine.getProcess().createEnvironment("data").eventLoop();
    serverHandler.frameAction = _ -> accepted.transferTo(dataLoop, _ -> newHandler);
    sendFrames(1, 2, 3);
    simulator.getNetwork().resetConnections("server", 1);
    simulator.runFor(SETTLE_TIME);
    assertThat(serverHandler.events).containsExactly(1);
    assertThat(newHandler.events).containsExactly(2, 3, ErrorCode.OUTCOME_UNKNOWN);
    assertThat(clientHandler.events).containsExactly(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void pauseDefersFramesAndCollapsesRepeatingTimers() {
    server.eventLoop().scheduleRepeating(1_000_000_000, () -> serverHandler.events.add("tick"));
    machine.getProcess().setPaused(true);
    sendFrames(1);
    assertThat(serverHandler.events).isEmpty();
    machine.getProcess().setPaused(false);
    simulator.runFor(Duration.ofMillis(500));
    assertThat(serverHandler.events).containsExactly(1, "tick");
  }

  @Test
  void frameIsOverwrittenAfterItsCallback() {
    List<ByteBuffer> views = new ArrayList<>();
    serverHandler.frameAction = frame -> views.add(frame.nioBuffer());
    sendFrames(7);
    assertThat(views.getFirst().getInt()).isNotEqualTo(7);
  }

  @Test
  void handlerExceptionFailsTheSimulation() {
    serverHandler.frameAction = ByteBuf::readLong;
    assertThatThrownBy(() -> sendFrames(1))
        .isInstanceOf(AssertionError.class)
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void expectedMalformedDataClosesOnlyTheConnection() {
    simulator.getNetwork().setMalformedDataExpected(true);
    accepted.setMaxFrameBytes(3);
    sendFrames(1);
    assertThat(serverHandler.events).containsExactly(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(machine.isProcessRunning()).isTrue();
  }

  @Test
  void datagramsAreLostDuplicatedAndReordered() throws IOException {
    List<Integer> received = new ArrayList<>();
    server.network().bindDatagramSocket(SERVER_ADDRESS, (_, data) -> received.add(data.readInt()));
    DatagramSocket socket =
        client.network().bindDatagramSocket(new Address("client", 1), (_, _) -> {});
    simulator.getNetwork().setDatagramFaults(0.2, 0.2, 0.2);
    for (int i = 0; i < 100; i++) {
      socket.sendDatagram(SERVER_ADDRESS, client.allocator().buffer().writeInt(i));
      simulator.runFor(Duration.ofMillis(10));
    }
    simulator.runFor(SETTLE_TIME);
    assertThat(new TreeSet<>(received)).hasSizeBetween(60, 99).hasSizeLessThan(received.size());
    assertThat(received).isNotEqualTo(received.stream().sorted().toList());
  }

  private void fillReceiveWindow() {
    accepted.setReadingPaused(true);
    for (int i = 0; i < 32; i++) {
      connection.sendFrame(connection.allocateFrame(0).writeInt(i).writeZero(64 << 10));
    }
    simulator.runFor(SETTLE_TIME);
  }

  private void sendFrames(int... values) {
    for (int value : values) {
      connection.sendFrame(connection.allocateFrame(Integer.BYTES).writeInt(value));
    }
    simulator.runFor(SETTLE_TIME);
  }
}
