package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class FrameGateTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int LIMIT_FRAME_COUNT = 32;

  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.createEnvironment("broker");
  private final FrameMemory memory = new FrameMemory((long) LIMIT_FRAME_COUNT * FRAME_BYTES);

  @Test
  void admitsFastSenderWhileNewSlowSendersQueue() {
    FrameGate fastGate = createGate();
    receiveFrame(fastGate);
    startFrames(createGates());

    for (int count = 0; count < 50; count++) {
      receiveFrame(fastGate);
      simulator.runFor(Duration.ofMillis(200));
    }
  }

  @Test
  void admitsNewSenderWhileKnownSlowSendersQueue() {
    List<FrameGate> slowGates = createGates();
    startFrames(slowGates);
    simulator.runFor(Duration.ofMinutes(1));
    slowGates.forEach(FrameGate::completeFrame);
    startFrames(slowGates);

    receiveFrame(createGate());
  }

  @Test
  void boundsFramesOfFastSenders() {
    List<FrameGate> gates = createGates();
    gates.forEach(FrameGateTest::receiveFrame);

    startFrames(gates);

    assertThat(gates.stream().filter(FrameGate::isReceivingReservedFrame).count())
        .isLessThanOrEqualTo(LIMIT_FRAME_COUNT * 7 / 8);
  }

  /** Frames beyond the limit make the host close connections, which loses batches with acks=0. */
  @Test
  @ExpectedToFail(withExceptions = MultipleFailuresError.class)
  void boundsMediumFramesOfManyConnections() {
    int frameBytes = 200_000;

    long admittedCount = createGates().stream().filter(gate -> gate.admitFrame(frameBytes)).count();

    assertAll(() ->
        assertThat(admittedCount * frameBytes)
            .isLessThanOrEqualTo(memory.getBudget().getLimitBytes()));
  }

  private FrameGate createGate() {
    return new FrameGate(environment, memory, () -> {});
  }

  private List<FrameGate> createGates() {
    return Stream.generate(this::createGate).limit(200).toList();
  }

  private static void startFrames(List<FrameGate> gates) {
    gates.forEach(gate -> gate.admitFrame(FRAME_BYTES));
  }

  private static void receiveFrame(FrameGate gate) {
    assertThat(gate.admitFrame(FRAME_BYTES)).isTrue();
    gate.completeFrame();
    assertThat(gate.tryRetainFrame(FRAME_BYTES)).isTrue();
    gate.releaseFrame();
  }
}
