package io.seglog.simulation.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A native producer maps keys to added ranges within about a minute. */
class AddedRangesTest {
  private final ClusterFixture fixture = new ClusterFixture(3, settings -> settings);
  private final KeyedSender sender = new KeyedSender(fixture);

  @BeforeEach
  void addRangesAfterFirstSend() {
    sender.sendKeys();
    sender.setRangeCount(4);
  }

  @Test
  void usesAddedRangesAfterRegularSends() {
    for (int i = 0; i < 7; i++) {
      fixture.runSeconds(10);
      sender.sendKeys();
    }

    assertThat(sender.sendKeys()).containsOnly(0, 1, 2, 3);
  }

  @Test
  void usesAddedRangesAfterEightIdleMinutes() {
    fixture.runSeconds(8 * 60);

    assertThat(sender.sendKeys()).containsOnly(0, 1, 2, 3);
  }
}
