package io.seglog.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrameGateTest {
  private static final int FRAME_BYTES = 1 << 20;
  private static final int MEDIUM_FRAME_BYTES = 250_000;
  private static final int SMALL_FRAME_BYTES = 20_000;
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
  void boundsMediumFramesOfManyConnections() {
    int frameBytes = 200_000;

    long admittedCount = createGates().stream().filter(gate -> gate.admitFrame(frameBytes)).count();

    assertAll(() ->
        assertThat(admittedCount * frameBytes)
            .isLessThanOrEqualTo(memory.getBudget().getLimitBytes()));
  }

  @Test
  void admitsSmallAndMediumFramesWhileSlowSendersOfLargeFramesQueue() {
    startFrames(createGates());

    assertThat(createGate().admitFrame(MEDIUM_FRAME_BYTES)).isTrue();
    assertThat(createGate().admitFrame(SMALL_FRAME_BYTES)).isTrue();
  }

  @Test
  void admitsSmallFramesWhileOthersWaitForRequestMemory() {
    for (FrameGate gate : createGates()) {
      if (gate.admitFrame(MEDIUM_FRAME_BYTES)) {
        gate.completeFrame();
        assertThat(gate.tryRetainFrame(MEDIUM_FRAME_BYTES)).isTrue();
      }
    }
    assertThat(createGate().admitFrame(MEDIUM_FRAME_BYTES)).isFalse();

    for (FrameGate gate : createGates()) {
      assertThat(gate.admitFrame(SMALL_FRAME_BYTES)).isTrue();
      gate.completeFrame();
      assertThat(gate.tryRetainFrame(SMALL_FRAME_BYTES)).isTrue();
    }
  }

  @Test
  void admitsAndRetainsAllMediumFramesOfStalledSenders() {
    List<FrameGate> gates = createGates();
    gates.forEach(gate -> gate.admitFrame(MEDIUM_FRAME_BYTES));
    assertThat(gates).anyMatch(FrameGate::isAwaitingMemory);

    simulator.runFor(Duration.ofSeconds(5));

    assertThat(gates).noneMatch(FrameGate::isAwaitingMemory);
    gates.forEach(FrameGate::completeFrame);
    assertThat(gates).allMatch(gate -> gate.tryRetainFrame(MEDIUM_FRAME_BYTES));
  }

  @Test
  void estimatesSpeedOfLargeFramesWithoutSmallOnes() {
    FrameGate fastGate = createGate();
    receiveFrame(fastGate);
    List<FrameGate> slowGates = createGates();
    for (FrameGate gate : slowGates) {
      gate.admitFrame(SMALL_FRAME_BYTES);
      gate.completeFrame();
    }
    startFrames(slowGates);

    receiveFrame(fastGate);
  }

  @Test
  void admitsLargeFrameWhileItsPrincipalKeepsSendingMediumFrames() {
    List<FrameGate> mediumGates = createGates();
    mediumGates.forEach(gate -> gate.setPrincipal("team"));
    mediumGates.forEach(gate -> gate.admitFrame(MEDIUM_FRAME_BYTES));
    FrameGate largeGate = createGate();
    largeGate.setPrincipal("team");
    assertThat(largeGate.admitFrame(FRAME_BYTES)).isFalse();
    FrameGate otherGate = createGate();
    otherGate.setPrincipal("other");
    receiveFrame(otherGate);

    for (int round = 0; round < 3; round++) {
      for (FrameGate gate : mediumGates) {
        if (gate.isReceivingReservedFrame()) {
          gate.completeFrame();
          gate.releaseFrame();
          gate.admitFrame(MEDIUM_FRAME_BYTES);
        }
      }
    }

    assertThat(largeGate.isReceivingReservedFrame()).isTrue();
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
