package io.seglog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerCore;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.protocol.record.RecordCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A default consumer catches up over one link that the responses of all brokers share. */
class SlowLinkTest implements RecordHandler {
  private static final int RECORD_BYTES = 50_000;
  private static final int RECORD_COUNT = 1000;
  private static final int LOCAL_BROKER_ID = 1;

  private ScriptedCluster cluster;
  private long deliveredCount;
  private long linkIdleNanos;

  @ParameterizedTest
  @ValueSource(ints = {20_000, 50_000, 100_000})
  void usesMostOfTheLinkForRecords(int bytesPerSecond) throws IOException {
    startConsumer();
    limitBandwidth(bytesPerSecond);
    // The first four reads of 1 MB and their retries precede any measurement of the link.
    cluster.simulator.runFor(Duration.ofSeconds(7_000_000 / bytesPerSecond));
    long initialCount = deliveredCount;
    cluster.simulator.runFor(Duration.ofSeconds(100));

    assertThat((deliveredCount - initialCount) * RECORD_BYTES / 100)
        .as("delivered bytes per second")
        .isGreaterThan(bytesPerSecond * 3L / 4);
  }

  @Test
  void pipelinesReadsAgainOnceTheLinkIsFast() throws IOException {
    startConsumer();
    limitBandwidth(20_000);
    cluster.simulator.runFor(Duration.ofMinutes(5));
    cluster.readDelayScript = (_, _) -> Duration.ofMillis(200);

    // Without pipelining, reads of 1 MiB would need 10 s.
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(deliveredCount).isEqualTo(RECORD_COUNT);
  }

  @Test
  void leavesReplicaThatAnswersOnlyPingsAtTheReadTimeout() throws IOException {
    startConsumer();
    cluster.readDelayScript =
        (brokerId, _) -> brokerId == LOCAL_BROKER_ID ? Duration.ofHours(1) : Duration.ZERO;
    cluster.simulator.runFor(Duration.ofMillis(10_100));

    assertThat(deliveredCount).isGreaterThanOrEqualTo(60);
  }

  @Test
  void leavesSilentReplicaWithinOneSecond() throws IOException {
    startConsumer();
    cluster.simulator.runUntil(() -> deliveredCount > 100, Duration.ofSeconds(1));
    cluster.simulator.getNetwork().isolateHost("broker" + LOCAL_BROKER_ID);
    cluster.simulator.runFor(Duration.ofSeconds(1));

    assertThat(deliveredCount).isEqualTo(RECORD_COUNT);
  }

  @Test
  void deliversBatchThatTakesLongerThanTheReadTimeout() throws IOException {
    startConsumer();
    limitBandwidth(RECORD_BYTES / 12);
    cluster.simulator.runFor(Duration.ofMinutes(30));

    assertThat(deliveredCount).isPositive();
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    assertThat(record.getOffset()).isEqualTo(deliveredCount++);
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new IllegalStateException("reading " + range + " failed with " + failure);
  }

  private void startConsumer() throws IOException {
    cluster = new ScriptedCluster(1);
    for (int index = 0; index < RECORD_COUNT; index++) {
      var builder = new BatchBuilder(0);
      builder.appendRecord(index, null, new byte[RECORD_BYTES], List.of());
      cluster.addBatch(builder.buildBatch(1, (short) 0, 0));
    }
    new ConsumerCore(cluster.client, ConsumerConfig.DEFAULT, this)
        .assign(new TopicRange(ScriptedCluster.TOPIC, 0), StartPosition.ofOffset(0));
  }

  /** A response uses the link even if its read has timed out. */
  private void limitBandwidth(int bytesPerSecond) {
    cluster.readDelayScript =
        (_, sizeBytes) -> {
          long nowNanos = cluster.simulator.getNanoTime();
          linkIdleNanos =
              Math.max(nowNanos, linkIdleNanos) + sizeBytes * 1_000_000_000L / bytesPerSecond;
          return Duration.ofNanos(linkIdleNanos - nowNanos);
        };
  }
}
