package io.seglog.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerCore;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.server.BrokerSettings;
import io.seglog.simulation.fixture.ClusterFixture;
import io.seglog.storage.StorageSettings;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FramePacingTest {
  private static final int BUSY_RANGE_COUNT = 60;
  private static final int QUIET_RANGE_COUNT = 20;
  private static final int STEP_COUNT = 8000;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3,
          1,
          settings ->
              settings
                  .withValue(BrokerSettings.DATA_LOOP_COUNT, 1)
                  .withValue(StorageSettings.FILE_BYTES, "4MiB"));
  private final ProducerCore producer =
      new ProducerCore(fixture.client, ProducerConfig.DEFAULT.withBatchBytes(1024));

  /** Full batches start frames more often than the interval of their link. */
  @Test
  void fullBatchesDoNotPostponeOtherRanges() {
    fixture.<TopicInfo>requireSuccess(callback ->
        fixture.admin.createTopic(
            "mixed", BUSY_RANGE_COUNT + QUIET_RANGE_COUNT, Map.of(), callback));
    var busyLatencies = new LongSummaryStatistics();
    var quietLatencies = new LongSummaryStatistics();
    for (int index = 0; index < BUSY_RANGE_COUNT + QUIET_RANGE_COUNT; index++) {
      sendRecord(index, busyLatencies);
    }
    fixture.runSeconds(2);
    for (var broker : fixture.cluster.getBrokers()) {
      broker.getMachine().getDisk().setLatency(Duration.ofMillis(50), Duration.ofMillis(60));
    }

    for (int step = 0; step < STEP_COUNT; step++) {
      int index = step % BUSY_RANGE_COUNT;
      sendRecord(index, busyLatencies);
      sendRecord(index, busyLatencies);
      if (step % (STEP_COUNT / QUIET_RANGE_COUNT) == 0) {
        sendRecord(BUSY_RANGE_COUNT + step / (STEP_COUNT / QUIET_RANGE_COUNT), quietLatencies);
      }
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    fixture.waitUntil(() -> quietLatencies.getCount() == QUIET_RANGE_COUNT);

    assertThat(Duration.ofNanos(quietLatencies.getMax())).isLessThan(Duration.ofSeconds(1));
  }

  private void sendRecord(int rangeIndex, LongSummaryStatistics latenciesNanos) {
    long startNanos = fixture.simulator.getNanoTime();
    producer.send(
        ProducerRecord.of("mixed", new byte[600]).withRangeIndex(rangeIndex),
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            latenciesNanos.accept(fixture.simulator.getNanoTime() - startNanos);
          }

          @Override
          public void onFailed(Failure failure) {
            throw new AssertionError("append failed with " + failure);
          }
        });
  }
}
