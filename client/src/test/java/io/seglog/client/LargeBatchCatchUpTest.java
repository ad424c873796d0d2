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

/** A catch-up over batches that are larger than a read, and smaller than the buffer. */
class LargeBatchCatchUpTest implements RecordHandler {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int BATCH_COUNT = 10;
  private static final int BATCH_RECORD_COUNT = 200;
  private static final int RECORD_BYTES = 1000;

  private long downloadedBytes;
  private long deliveredCount;
  private long firstDeliveryDownloadedBytes;

  @Test
  void downloadsAboutBufferBytesBeforeFirstDelivery() throws IOException {
    var cluster = new ScriptedCluster(1);
    cluster.simulator.getNetwork().setLatency(Duration.ofMillis(10), Duration.ofMillis(10));
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      var builder = new BatchBuilder(0);
      for (int i = 0; i < BATCH_RECORD_COUNT; i++) {
        builder.appendRecord(0, null, new byte[RECORD_BYTES], List.of());
      }
      cluster.addBatch(builder.buildBatch(1, (short) 0, 0));
    }
    cluster.readScript = (_, response) -> downloadedBytes += response.readableBytes();

    new ConsumerCore(cluster.client, new ConsumerConfig(BUFFER_BYTES), this)
        .assign(new TopicRange(ScriptedCluster.TOPIC, 0), StartPosition.ofOffset(0));
    cluster.simulator.runUntil(
        () -> deliveredCount == BATCH_COUNT * BATCH_RECORD_COUNT, Duration.ofMinutes(1));

    assertThat(firstDeliveryDownloadedBytes).isLessThanOrEqualTo(2 * BUFFER_BYTES);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    if (deliveredCount++ == 0) {
      firstDeliveryDownloadedBytes = downloadedBytes;
    }
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new IllegalStateException("reading range=" + range + " failed with " + failure);
  }
}
