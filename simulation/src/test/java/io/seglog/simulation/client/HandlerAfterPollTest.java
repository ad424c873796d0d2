package io.seglog.simulation.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.SeglogClient;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.RecordHandler;
import io.seglog.client.consumer.StartPosition;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.simulation.fixture.ClusterFixture;
import org.junit.jupiter.api.Test;

/**
 * An assignment with a handler needs no {@code poll}, also if it replaces one without a handler.
 */
class HandlerAfterPollTest implements RecordHandler {
  private static final int RECORD_COUNT = 100;
  private static final int TOTAL_BYTES = RECORD_COUNT * ClusterFixture.RECORD_BYTES;

  private int deliveredCount;

  @Test
  void deliversToHandlerIfPollBufferHadSpace() {
    replaceAssignment(/* bufferBytes= */ TOTAL_BYTES * 4);

    assertThat(deliveredCount).isEqualTo(RECORD_COUNT);
  }

  @Test
  void deliversToHandlerIfPollBufferWasFull() {
    replaceAssignment(/* bufferBytes= */ TOTAL_BYTES / 4);

    assertThat(deliveredCount).isEqualTo(RECORD_COUNT);
  }

  @Override
  public void onRecord(TopicRange range, RecordCursor record) {
    deliveredCount++;
  }

  @Override
  public void onFailure(TopicRange range, Failure failure) {
    throw new IllegalStateException("reading range=" + range + " failed with " + failure);
  }

  private void replaceAssignment(int bufferBytes) {
    var fixture = new ClusterFixture(3, settings -> settings);
    fixture.appendRecords(RECORD_COUNT);
    Consumer consumer =
        SeglogClient.connect(
                fixture.client.getConfig(), fixture.simulator.createEnvironment("reader"))
            .createConsumer(new ConsumerConfig(bufferBytes));
    var range = new TopicRange(ClusterFixture.TOPIC, 0);
    consumer.assign(range, StartPosition.EARLIEST);
    fixture.runSeconds(5);
    consumer.assign(range, StartPosition.EARLIEST, this);
    fixture.runSeconds(60);
  }
}
