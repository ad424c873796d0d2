package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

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
  void sharesOneCommitPerIntervalAmongConcurrentWriters() {
    for (int step = 0; step < 1000; step++) {
      fixture.appendRecord(step % 50, 10);
      fixture.appendRecord(50 + step % 50, 10);
      fixture.simulator.runFor(Duration.ofNanos(200_000));
    }

    assertThat(commitCount).isBetween(90, 105);
  }

  @Test
  void doesNotDelaySingleWriter() {
    long startNanos = fixture.simulator.getNanoTime();

    fixture.appendRounds(100, 1, 10);

    assertThat(fixture.simulator.getNanoTime() - startNanos)
        .isLessThan(100 * 3 * WRITE_DURATION.toNanos());
  }
}
