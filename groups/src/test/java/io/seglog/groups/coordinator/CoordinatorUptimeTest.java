package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CoordinatorUptimeTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess process = simulator.addMachine("broker").startProcess();
  private final CoordinatorUptime uptime =
      new CoordinatorUptime(process.createEnvironment("control"));
  private final long startNanos = uptime.addGroup();

  @Test
  void continuesAcrossShortPause() {
    process.setPaused(true);
    simulator.runFor(Duration.ofSeconds(3));
    process.setPaused(false);
    simulator.runFor(Duration.ofSeconds(7));

    assertThat(uptime.getRunningNanos(startNanos)).isEqualTo(Duration.ofSeconds(10).toNanos());
  }

  /** The timer does not run during one long iteration of the loop. */
  @Test
  void detectsPauseDuringWhichOtherGroupsCall() {
    process.setPaused(true);
    simulator.runFor(Duration.ofSeconds(3));
    uptime.getRunningNanos(uptime.addGroup());
    simulator.runFor(Duration.ofSeconds(3));

    assertThat(uptime.getRunningNanos(startNanos)).isZero();

    process.setPaused(false);
    simulator.runFor(Duration.ofSeconds(10));
    assertThat(uptime.getRunningNanos(startNanos)).isEqualTo(Duration.ofSeconds(10).toNanos());
  }
}
