package io.seglog.storage;

import static io.seglog.storage.StoreFixture.RESERVED_BYTES;
import static io.seglog.storage.StoreFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.UnsyncedDataPolicy;
import io.seglog.storage.SegmentStore.Health;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Power loss, I/O errors, and full and hung disks. */
final class DiskFaultTest {
  private final StoreFixture fixture = new StoreFixture(1).openStore();

  /** A synced file disappears if its directory entry was not synced. */
  @ParameterizedTest
  @EnumSource(UnsyncedDataPolicy.class)
  void keepsDurableBatchesAfterPowerLossAtEveryPositionOfLogFile(UnsyncedDataPolicy policy) {
    int recordCount = 0;
    for (int roundCount = 1; roundCount < 20; roundCount++) {
      fixture.appendRounds(roundCount, 2, 100);
      recordCount += roundCount;

      fixture.machine.cutPower(policy);
      fixture.openStore();

      fixture.assertContents(0, recordCount);
      fixture.assertContents(1, recordCount);
    }
  }

  /** After a process kill, unsynced bytes are readable, and a power loss then drops them. */
  @Test
  void syncsUnsyncedFrameBeforeReportingIt() {
    fixture.appendRounds(1, 1, 100);
    fixture.disk.runAfterModifications(1, fixture.machine::killProcess);
    fixture.appendRecord(0, 100);
    fixture.simulator.runUntil(() -> !fixture.machine.isProcessRunning(), TIMEOUT);
    fixture.openStore().assertContents(0, 2);

    fixture.machine.cutPower(UnsyncedDataPolicy.DROP_ALL);

    fixture.openStore().assertContents(0, 2);
  }

  /** A failed fsync that is retried can succeed although the data is gone. */
  @Test
  void reportsNothingDurableAfterWriteError() {
    fixture.appendRounds(50, 1, 500);
    long durableSequence = fixture.store.getDurableSequence();
    List<Health> reportedHealth = recordHealthChanges();
    fixture.disk.setErrorProbabilities(0, 1);
    fixture.appendRecord(0, 100);
    assertThat(fixture.awaitDurability().hasErrorCode(ErrorCode.STORAGE_FAILED)).isTrue();

    fixture.disk.setErrorProbabilities(0, 0);
    fixture.appendRecord(0, 100);
    fixture.simulator.runFor(Duration.ofMinutes(1));

    assertThat(fixture.store.getDurableSequence()).isEqualTo(durableSequence);
    assertThat(reportedHealth).containsExactly(Health.HEALTHY, Health.FAILED);
    assertThat(fixture.readSegment(fixture.getSegment(0)).isSuccess()).isTrue();
    fixture.closeStore();
    assertThat(fixture.openStore().getSegment(0).getEndOffset()).isBetween(50L, 51L);
  }

  /** A read error is neither data nor damage. */
  @Test
  void stopsAfterReadError() {
    fixture.appendRounds(50, 1, 500);
    fixture.disk.setErrorProbabilities(1, 0);

    assertThat(fixture.readSegment(fixture.getSegment(0)).hasErrorCode(ErrorCode.STORAGE_FAILED))
        .isTrue();
    assertThat(fixture.store.getHealth()).isEqualTo(Health.FAILED);

    fixture.machine.cutPower();
    assertThat(fixture.tryOpenStore().hasErrorCode(ErrorCode.STORAGE_FAILED)).isTrue();
    fixture.disk.setErrorProbabilities(0, 0);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(0, 50);
  }

  @Test
  void doesNotMistakeIntermittentReadErrorsForDamage() {
    fixture.appendRounds(200, 2, 500);
    fixture.machine.cutPower();
    fixture.disk.setErrorProbabilities(0.2, 0);

    Result<SegmentStore> result = fixture.tryOpenStore();
    // Each catalog copy is read once, so the reads of both fail in 4% of the attempts.
    for (int retryCount = 0;
        retryCount < 3 && result.hasErrorCode(ErrorCode.STORAGE_FAILED);
        retryCount++) {
      assertThat(result.getFailure().getMessage()).contains("catalog-copy");
      fixture.machine.cutPower();
      result = fixture.tryOpenStore();
    }

    fixture.store = result.getValue();
    fixture.assertContents(0, 200);
  }

  /** A pack file whose rename may have succeeded must not be followed by a different one. */
  @Test
  void stopsIfErrorLeavesUnusedPackFile() {
    int stoppedCount = 0;
    for (int stepCount = 0; stepCount < 30; stepCount++) {
      StoreFixture trial = new StoreFixture(stepCount).openStore();
      trial.appendRounds(20, 1, 500);
      trial.disk.runAfterModifications(stepCount, () -> trial.disk.setErrorProbabilities(0, 1));
      trial.simulator.runFor(Duration.ofMinutes(2));

      if (trial.listFiles(".pack").size() > trial.getMetric("cleaner_passes")) {
        assertThat(trial.store.getHealth()).isEqualTo(Health.FAILED);
        stoppedCount++;
      }
    }
    assertThat(stoppedCount).isPositive();
  }

  /**
   * Guards against this: a checkpoint passes data that is not yet durable elsewhere, or names a
   * removed file.
   */
  @ParameterizedTest
  @EnumSource(UnsyncedDataPolicy.class)
  void losesNothingAtAnyStepOfCheckpointAndCleaning(UnsyncedDataPolicy policy) {
    for (int stepCount = 0; ; stepCount++) {
      StoreFixture trial = new StoreFixture(stepCount).openStore();
      trial.appendRounds(62, 4, 500);
      trial.disk.runAfterModifications(stepCount, () -> trial.machine.cutPower(policy));
      trial.appendRecord(3, 20_000);
      trial.store.deleteSegment(trial.getSegment(2));
      trial.store.deleteSegment(trial.getSegment(3));
      trial.simulator.runFor(Duration.ofMinutes(2));
      if (trial.machine.isProcessRunning()) {
        assertThat(trial.getMetric("cleaner_passes")).isPositive();
        assertThat(trial.getMetric("reclaimed_files")).isPositive();
        return;
      }

      trial.openStore().assertContents(0, 62);
      trial.assertContents(1, 62);
      assertThat(trial.store.listSegments()).noneMatch(StoredSegment::isDamaged);
    }
  }

  /** The disk hangs without an error while the process keeps running. */
  @Test
  void reportsHungDiskAndBacklogUntilCommitCompletes() {
    List<Health> reportedHealth = recordHealthChanges();
    fixture.disk.setHung(true);
    for (int i = 0; i < 20; i++) {
      fixture.appendRecord(0, 500);
    }

    fixture.simulator.runFor(Duration.ofSeconds(4));
    assertThat(reportedHealth).containsExactly(Health.HEALTHY, Health.HUNG);
    assertThat(fixture.store.isBacklogged()).isTrue();

    fixture.disk.setHung(false);
    assertThat(fixture.awaitDurability().isSuccess()).isTrue();
    assertThat(reportedHealth).containsExactly(Health.HEALTHY, Health.HUNG, Health.HEALTHY);
    assertThat(fixture.store.isBacklogged()).isFalse();
  }

  @Test
  void refusesReadsThatWouldWaitForHungRead() {
    fixture.appendRounds(100, 3, 500);
    fixture.disk.setHung(true);
    var errorCodes = new TreeMap<String, ErrorCode>();
    ObjIntConsumer<String> startRead =
        (name, rangeIndex) ->
            fixture
                .getSegment(rangeIndex)
                .readBatches(
                    0,
                    1,
                    1,
                    result -> {
                      if (result.isFailure()) {
                        errorCodes.put(name, result.getFailure().getCode());
                      }
                    });

    startRead.accept("first worker", 0);
    fixture.simulator.runFor(Duration.ofSeconds(4));
    startRead.accept("same replica", 0);
    startRead.accept("second worker", 1);
    startRead.accept("queued", 2);
    fixture.simulator.runFor(Duration.ofSeconds(4));

    assertThat(errorCodes)
        .isEqualTo(Map.of("same replica", ErrorCode.OVERLOADED, "queued", ErrorCode.OVERLOADED));
    fixture.disk.setHung(false);
    fixture.simulator.runFor(Duration.ofSeconds(1));
    fixture.assertContents(0, 100);
  }

  @Test
  void doesNotReportProcessPauseAsHungDisk() {
    fixture.appendRecord(0, 500);
    fixture.simulator.runFor(Duration.ofNanos(50_000));

    fixture.machine.getProcess().setPaused(true);
    fixture.simulator.runFor(Duration.ofMinutes(1));
    fixture.machine.getProcess().setPaused(false);

    assertThat(fixture.awaitDurability().isSuccess()).isTrue();
    assertThat(fixture.getMetric("hung_commits")).isZero();
  }

  @Test
  void freesSpaceOnFullDiskAlthoughEveryFileHasLiveData() {
    fixture.disk.setTotalBytes(10 * RESERVED_BYTES);
    List<Health> reportedHealth = recordHealthChanges();
    int recordCount = 0;
    for (; fixture.store.getHealth() != Health.FULL; recordCount++) {
      fixture.appendRounds(1, 4, 900);
      fixture.simulator.runFor(Duration.ofMillis(20));
    }
    assertThat(reportedHealth).containsSubsequence(Health.HEALTHY, Health.NEARLY_FULL, Health.FULL);

    fixture.store.deleteSegment(fixture.getSegment(3));
    fixture.simulator.runUntil(() -> fixture.store.getHealth() == Health.HEALTHY, TIMEOUT);

    fixture.assertContents(0, recordCount);
  }

  @Test
  void rejectsReserveInWhichCleanerCannotRunAndRaisesDefault() {
    assertThatThrownBy(() -> StorageSettings.resolveReservedBytes(fixture.settings, 3))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("storage.reserved.bytes=524288 must be at least 589824");
    assertThat(
            StorageSettings.resolveReservedBytes(Settings.DEFAULTS, 16)
                .getValue(StorageSettings.RESERVED_BYTES))
        .isEqualTo(3L << 30);
  }

  @Test
  void keepsDurableBatchesWhenAnotherProgramFillsDisk() {
    fixture.appendRounds(5, 1, 100);
    fixture.disk.setFull(true);
    fixture.appendRecord(0, 100);

    assertThat(fixture.awaitDurability().hasErrorCode(ErrorCode.STORAGE_FAILED)).isTrue();

    fixture.disk.setFull(false);
    fixture.restartAfterPowerLoss();
    fixture.assertContents(0, 5);
  }

  private List<Health> recordHealthChanges() {
    List<Health> changes = new ArrayList<>(List.of(fixture.store.getHealth()));
    fixture.store.addCommitListener(() -> {
      if (changes.getLast() != fixture.store.getHealth()) {
        changes.add(fixture.store.getHealth());
      }
    });
    return changes;
  }
}
