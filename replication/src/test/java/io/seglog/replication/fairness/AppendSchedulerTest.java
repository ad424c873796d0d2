package io.seglog.replication.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Environment;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AppendSchedulerTest {
  private static final int LARGE_BATCH_BYTES = 1 << 20;

  /** Always slow, and replicates only on request. */
  private static final class ManualPipeline implements AppendScheduler.Pipeline {
    long lastWriteSequence;
    long replicatedSequence;

    @Override
    public long getLastWriteSequence() {
      return lastWriteSequence;
    }

    @Override
    public long getReplicatedSequence() {
      return replicatedSequence;
    }

    @Override
    public long getLastLatencyNanos() {
      return Duration.ofSeconds(1).toNanos();
    }

    @Override
    public long takeMinLatencyNanos() {
      return getLastLatencyNanos();
    }

    @Override
    public boolean isBacklogged() {
      return false;
    }
  }

  private final Simulator simulator = new Simulator(1);
  private final Environment environment = simulator.createEnvironment("broker");
  private final ManualPipeline pipeline = new ManualPipeline();
  private final AppendScheduler scheduler =
      new AppendScheduler(
          environment,
          pipeline,
          new SharingDetector(
              environment.clock(), new BrokerTenants(environment.clock().getNanoTime())),
          8 << 20);
  private final List<AppendSender> resumedSenders = new ArrayList<>();

  @Test
  void sharesByPrincipalWhateverThePrefixes() {
    startLimits();

    assertThat(sendBatch(new AppendSender("heavy"), "first.", LARGE_BATCH_BYTES)).isTrue();

    assertThat(sendBatch(new AppendSender("heavy"), "second.", 100)).isTrue();
    assertThat(sendBatch(new AppendSender("light"), "first.", 100)).isFalse();
    assertThat(readPauseCounts()).containsOnlyKeys(List.of("heavy"));
  }

  @Test
  void resumesSenderBehindOthersThatNeverSendAgain() {
    startLimits();
    for (int index = 0; index < 20; index++) {
      assertThat(sendBatch(new AppendSender("heavy"), "", LARGE_BATCH_BYTES)).isTrue();
    }
    var lastSender = new AppendSender("heavy");
    assertThat(sendBatch(lastSender, "", 2 * LARGE_BATCH_BYTES)).isTrue();

    pipeline.replicatedSequence = pipeline.lastWriteSequence;
    simulator.runFor(Duration.ofMillis(250));

    assertThat(resumedSenders).hasSize(21).endsWith(lastSender);
  }

  @Test
  void endsLimitsAfterTheLightTenantHasLeft() {
    startLimits();
    var sender = new AppendSender("heavy");
    assertThat(sendBatch(sender, "", LARGE_BATCH_BYTES)).isTrue();

    assertThat(runTicks(11, () -> sendBatch(sender, "", LARGE_BATCH_BYTES))).isFalse();

    assertThat(resumedSenders).containsExactly(sender);
  }

  @Test
  void boundsTheMetricLabels() {
    startLimits();

    for (int index = 0; index < 5000; index++) {
      assertThat(sendBatch(new AppendSender(null), index + ".", LARGE_BATCH_BYTES)).isTrue();
    }

    assertThat(readPauseCounts()).hasSize(101);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 1.2})
  void neverLimitsLoopThatManyTenantsOverloadTogether(double zipfExponent) {
    Runnable load =
        () -> {
          for (int index = 1; index <= 1000; index++) {
            sendBatch(
                new AppendSender(null),
                index + ".",
                (int) (LARGE_BATCH_BYTES / Math.pow(index, zipfExponent)));
          }
        };

    assertThat(runTicks(3, load)).isFalse();
  }

  /** The last team's other ranges are led elsewhere. */
  @Test
  void neverLimitsEqualTeamsBesideSmallPartOfAnother() {
    Runnable load =
        () -> {
          for (String prefix : List.of("first.", "second.", "third.")) {
            sendBatch(new AppendSender(null), prefix, LARGE_BATCH_BYTES);
          }
          sendBatch(new AppendSender(null), "fourth.", LARGE_BATCH_BYTES / 10);
        };

    assertThat(runTicks(3, load)).isFalse();
  }

  @Test
  void limitsEqualTeamsBesideLightOne() {
    Runnable load =
        () -> {
          for (String prefix : List.of("first.", "second.", "third.")) {
            sendBatch(new AppendSender(null), prefix, LARGE_BATCH_BYTES);
          }
          sendBatch(new AppendSender(null), "light.", 100);
        };

    assertThat(runTicks(3, load)).isTrue();
  }

  private void startLimits() {
    Runnable load =
        () -> {
          sendBatch(new AppendSender("heavy"), "", 10_000);
          sendBatch(new AppendSender("light"), "", 100);
          pipeline.replicatedSequence = pipeline.lastWriteSequence;
          scheduler.onProgress();
        };
    assertThat(runTicks(2, load)).isTrue();
  }

  /** Returns whether the scheduler limits its senders after the last tick. */
  private boolean runTicks(int durationSeconds, Runnable load) {
    boolean isLimiting = false;
    for (int index = 0; index < 20 * durationSeconds; index++) {
      load.run();
      isLimiting = scheduler.onTick();
      simulator.runFor(Duration.ofMillis(50));
    }
    return isLimiting;
  }

  /** Returns whether {@code sender} must pause. */
  private boolean sendBatch(AppendSender sender, String topicPrefix, int sizeBytes) {
    pipeline.lastWriteSequence++;
    scheduler.recordBatch(sender, topicPrefix, sizeBytes);
    return scheduler.completeRequest(sender, () -> resumedSenders.add(sender));
  }

  private Map<List<String>, Long> readPauseCounts() {
    return environment
        .metrics()
        .registerLabeledCounter("fair_share_pauses", "", List.of(), 0)
        .readCounts();
  }
}
