package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.EventLoop;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The effect of {@code storage.commit.interval}, on a disk whose writes take 0.1 ms. */
final class CommitPacingTest {
  private static final Duration WRITE_DURATION = Duration.ofNanos(100_000);

  private final StoreFixture fixture = new StoreFixture(1);
  private int commitCount;

  @BeforeEach
  void openStore() {
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, "1MiB")
            .withValue(StorageSettings.FILE_BYTES, "16MiB");
    fixture.disk.setLatency(WRITE_DURATION, WRITE_DURATION);
    fixture.openStore().store.addCommitListener(() -> commitCount++);
  }

  @Test
  void sharesOneCommitPerIntervalAmongConcurrentWritersOnBusyLoop() {
    fixture.machine.getCpu().setCoreCount(1);
    EventLoop eventLoop = fixture.environment.eventLoop();
    for (int step = 0; step < 5000; step++) {
      if (step == 4000) {
        commitCount = 0;
      }
      eventLoop.getPacing().recordAppend(true);
      eventLoop.getPacing().addConcurrency(2);
      // Keeps the loop over half busy, at which the interval is 1 ms.
      for (int task = 0; task < 30; task++) {
        eventLoop.execute(() -> {});
      }
      fixture.appendRecord(step % 50, 10);
      fixture.appendRecord(50 + step % 50, 10);
      fixture.simulator.runFor(Duration.ofNanos(200_000));
    }

    assertThat(commitCount).isBetween(160, 205);
  }

  @Test
  void doesNotDelaySingleWriter() {
    long startNanos = fixture.simulator.getNanoTime();

    fixture.appendRounds(100, 1, 10);

    assertThat(fixture.simulator.getNanoTime() - startNanos)
        .isLessThan(100 * 3 * WRITE_DURATION.toNanos());
  }
}
